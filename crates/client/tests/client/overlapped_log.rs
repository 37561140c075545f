//! Steps that are sent while the log syncs them.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use lnquorum_client::{
    CertifiedStep, Client, ClientError, LogError, LogWrite, MemoryLog, StepLog, StepRequest,
};
use lnquorum_protocol::Operation;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::byzantine_voters::list_named_voters;
use crate::channel::TestChannel;
use crate::cluster::{TestCluster, wait_until};

/// Simulated time, far longer than a round.
const STALL_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq)]
enum Disk {
    #[default]
    Working,
    Stalled,
    Failed,
}

#[derive(Default)]
struct FaultyLog {
    records: Arc<MemoryLog>,
    disk: watch::Sender<Disk>,
}

impl StepLog for FaultyLog {
    fn load(&self) -> BoxStream<'_, Result<Vec<Vec<u8>>, LogError>> {
        self.records.load()
    }

    fn commit(&self, writes: Vec<LogWrite>) -> BoxFuture<'_, Result<(), LogError>> {
        Box::pin(async move {
            let mut changes = self.disk.subscribe();
            let disk = *(changes.wait_for(|disk| *disk != Disk::Stalled).await).unwrap();
            match disk {
                Disk::Failed => Err(LogError("the disk has failed".into())),
                _ => self.records.commit(writes).await,
            }
        })
    }
}

async fn start_node(cluster: &TestCluster, records: MemoryLog) -> (Arc<FaultyLog>, Client) {
    let log = Arc::new(FaultyLog {
        records: Arc::new(records),
        ..FaultyLog::default()
    });
    let mut options = cluster.build_options(&cluster.node_key, None);
    options.log = Some(log.clone());
    let client = cluster.start_client(options).await;
    wait_until(|| client.is_available()).await;
    (log, client)
}

/// Returns a channel with the step metadata of its state, whose log has just stalled.
async fn start_with_stalled_log(
    witness_count: usize,
) -> (TestCluster, Arc<FaultyLog>, TestChannel) {
    let cluster = TestCluster::new(witness_count);
    let (log, client) = start_node(&cluster, MemoryLog::default()).await;
    let channel = TestChannel::open(&cluster, &client).await;
    channel.run_update().await;
    log.disk.send_replace(Disk::Stalled);
    (cluster, log, channel)
}

/// Holds the peer's next commitment and revokes ours, with the step metadata `[0]`.
async fn submit_update(channel: &TestChannel) -> Result<CertifiedStep, ClientError> {
    let (client, slot) = (&channel.client, channel.slot);
    let operations = vec![channel.build_hold(), client.prepare_revocation(slot).await?];
    let request = StepRequest {
        slot,
        operations,
        step_metadata: vec![0],
        peer_nonce: None,
    };
    client.submit_with_deferred_check(request).await
}

fn count_locked_voters(cluster: &TestCluster, channel: &TestChannel) -> usize {
    let is_locked = |voter: &u8| !(cluster.read_record(*voter, channel.slot).pending).is_empty();
    (0..7).filter(is_locked).count()
}

#[tokio::test(start_paused = true)]
async fn voters_vote_during_the_sync_but_nothing_gets_the_certificate() {
    for disk in [Disk::Working, Disk::Failed] {
        let (cluster, log, channel) = start_with_stalled_log(2).await;
        let sequence = channel.get_state().sequence;
        let mut submission = pin!(submit_update(&channel));
        assert!(timeout(STALL_DURATION, &mut submission).await.is_err());
        assert!(count_locked_voters(&cluster, &channel) >= 5);
        assert_eq!(channel.get_state().sequence, sequence);
        assert!((0..7).all(|voter| cluster.get_sequence(voter, channel.slot) == Some(sequence)));

        log.disk.send_replace(disk);
        let result = submission.await;
        if disk == Disk::Working {
            result.unwrap().secret.unwrap().await.unwrap();
        } else {
            assert!(matches!(result, Err(ClientError::Log(_))), "{result:?}");
            assert_eq!(channel.get_state().sequence, sequence);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn plain_submission_reaches_no_voter_before_its_sync() {
    let (cluster, _log, channel) = start_with_stalled_log(2).await;
    let submission = channel.submit(vec![channel.build_hold()], None);
    assert!(timeout(STALL_DURATION, submission).await.is_err());
    assert_eq!(count_locked_voters(&cluster, &channel), 0);
}

#[tokio::test(start_paused = true)]
async fn successor_finishes_an_unlogged_step_and_logs_its_next_one_first() {
    let (cluster, log, mut channel) = start_with_stalled_log(2).await;
    let parent = channel.get_state();
    assert!(
        timeout(STALL_DURATION, submit_update(&channel))
            .await
            .is_err()
    );

    let (log, client) = start_node(&cluster, log.records.take_snapshot()).await;
    channel.client = client;
    let resumed = channel.client.resume_slot(channel.slot).await.unwrap();
    assert_eq!(resumed.state.revoked_count, parent.revoked_count + 1);
    let step_metadata = resumed.step_metadata.unwrap();
    assert_eq!(
        (step_metadata.sequence, step_metadata.is_current),
        (parent.sequence, false)
    );
    channel
        .client
        .fetch_last_secret(channel.slot)
        .await
        .unwrap();

    // Otherwise a second crash would leave the log two steps behind.
    log.disk.send_replace(Disk::Stalled);
    let floor = resumed.state.get_channel().unwrap().offer_ids.floor;
    let submission = channel.client.submit_with_deferred_check(StepRequest {
        slot: channel.slot,
        operations: vec![Operation::RaiseOfferIdFloor(floor)],
        step_metadata: vec![0],
        peer_nonce: None,
    });
    let mut submission = pin!(submission);
    assert!(timeout(STALL_DURATION, &mut submission).await.is_err());
    assert_eq!(count_locked_voters(&cluster, &channel), 0);
    log.disk.send_replace(Disk::Working);
    submission.await.unwrap();
}

/// With witnesses, the successor first reaches neither voter 0 nor voter 1, and then only with them a quorum.
#[tokio::test(start_paused = true)]
async fn channel_continues_after_any_number_of_votes_on_an_unlogged_step() {
    for (witness_count, vote_count) in [0, 2].into_iter().flat_map(|witness_count| {
        (1..=5 + witness_count).map(move |vote_count| (witness_count, vote_count))
    }) {
        let (cluster, log, mut channel) = start_with_stalled_log(witness_count.into()).await;
        let (voters, sequence) = (0..5 + witness_count, channel.get_state().sequence);
        for voter in voters.clone() {
            cluster.lock_host(voter).drops_proposals = voter >= vote_count;
        }
        let submission = channel.client.submit_with_deferred_check(StepRequest {
            slot: channel.slot,
            operations: vec![channel.build_hold()],
            step_metadata: vec![0],
            peer_nonce: None,
        });
        assert!(timeout(STALL_DURATION, submission).await.is_err());
        for voter in voters.clone() {
            let is_locked = !cluster.read_record(voter, channel.slot).pending.is_empty();
            assert_eq!(is_locked, voter < vote_count);
            let mut host = cluster.lock_host(voter);
            (host.drops_proposals, host.drops_requests) = (false, voter < witness_count);
        }

        let (_log, client) = start_node(&cluster, log.records.take_snapshot()).await;
        channel.client = client;
        let resumed = channel.client.resume_slot(channel.slot).await.unwrap();
        let is_finished = vote_count > witness_count;
        assert_eq!(resumed.state.sequence, sequence + u64::from(is_finished));
        if is_finished {
            channel.revoke_local().await.unwrap();
        }
        channel.run_update().await;
        for voter in voters {
            cluster.lock_host(voter).drops_requests = voter >= 5;
            if voter < witness_count {
                cluster.connect_node(&channel.client, voter);
            }
        }
        sleep(STALL_DURATION).await;
        channel.run_update().await;
        assert_eq!(list_named_voters(&channel.client), [0u8; 0]);
    }
}
