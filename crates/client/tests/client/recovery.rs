//! Restarts of the node.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use lnquorum_client::{ClientError, LogError, LogWrite, MemoryLog, StepLog, StoreLog};
use lnquorum_crypto::IdentityKey;
use lnquorum_protocol::{
    AdminOperation, ChargeSubject, CoordinatorSignature, Operation, PAYMENT_SLOT, Response,
    Settings, SignedStep, SlotState, Step, StoredRecord, Update, VoteRecord, hash_operations,
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::channel::{TestChannel, build_offer, start_with_channel};
use crate::cluster::{HEIGHT, TestCluster, wait_until};

/// Logs a step that only the first `voter_count` voters receive, and stops the node. Returns the
/// log as a crash leaves it.
async fn crash_during_step(
    cluster: &TestCluster,
    log: &MemoryLog,
    channel: &TestChannel,
    voter_count: u8,
) -> Arc<MemoryLog> {
    for voter in 0..7 {
        cluster.lock_host(voter).drops_requests = voter >= voter_count;
        cluster.set_hook(voter, |_, _| None);
    }
    let step = channel.sign_remote(vec![build_offer(100, HEIGHT + 100)]);
    timeout(Duration::from_millis(50), step).await.unwrap_err();
    let snapshot = Arc::new(log.take_snapshot());
    channel.client.shut_down().await;
    for voter in 0..7 {
        let mut host = cluster.lock_host(voter);
        (host.drops_requests, host.hook) = (false, None);
    }
    snapshot
}

#[tokio::test(start_paused = true)]
async fn logged_step_is_finished_after_a_crash_with_its_step_metadata() {
    for voter_count in [0, 2, 7] {
        let (cluster, log, channel) = start_with_channel(2).await;
        let sequence = channel.get_state().sequence + 1;
        let log = crash_during_step(&cluster, &log, &channel, voter_count).await;
        let channel = TestChannel {
            client: cluster.start_node(&log).await,
            ..channel
        };
        let resumed = channel.client.resume_slot(channel.slot).await.unwrap();
        let step_metadata = resumed.step_metadata.unwrap();
        assert_eq!(
            (
                resumed.state.sequence,
                step_metadata.sequence,
                step_metadata.is_current
            ),
            (sequence, sequence, true)
        );
        assert_eq!(step_metadata.bytes, [sequence as u8]);
        // The signature proof was never made, so the client signs the commitment again.
        channel.store_secret_and_hold().await;
        channel.revoke_local().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn channel_continues_however_many_voters_have_a_pending_step_of_format_2() {
    for voter_count in 0..=7 {
        resume_after_step_of_format_2(voter_count, Duration::ZERO).await;
    }
}

/// Without voter 0, the node cannot tell whether two or three voters have stored the step.
#[tokio::test(start_paused = true)]
async fn pending_step_of_format_2_is_kept_while_a_voter_that_may_have_it_is_down() {
    for voter_count in 0..=7 {
        resume_after_step_of_format_2(voter_count, Duration::from_secs(120)).await;
    }
}

/// Format 2 recorded no peak of the peer's fee, so the step has another digest than it would now.
/// Voter 0 drops all requests for `outage` after the node's start.
async fn resume_after_step_of_format_2(voter_count: u8, outage: Duration) {
    let (cluster, log, channel) = start_with_channel(2).await;
    let updates = vec![Update::Fee {
        feerate_per_kw: 40_000,
    }];
    let hold = channel.build_hold_with(&[], updates);
    channel.submit(vec![hold], None).await.unwrap();
    channel.revoke_local().await.unwrap();
    let operations = vec![Operation::SignRemote {
        number: 1,
        updates: Vec::new(),
        dropped_htlc_ids: Vec::new(),
    }];
    let transition = channel.client.dry_run(channel.slot, &operations).unwrap();
    let (mut header, mut state) = (transition.header, SlotState::clone(&transition.state));
    let parent = Arc::unwrap_or_clone(channel.client.get_state(channel.slot).unwrap());
    state.channel.as_mut().unwrap().extension = parent.channel.unwrap().extension;
    header.state = state.compute_digest();
    assert_ne!(header, transition.header);
    channel.client.shut_down().await;

    let step = Step { header, operations };
    store_pending_step(&cluster, &log, step, voter_count).await;
    cluster.lock_host(0).drops_requests = !outage.is_zero();
    let channel = TestChannel {
        client: cluster.start_node(&log).await,
        ..channel
    };
    sleep(outage).await;
    cluster.lock_host(0).drops_requests = false;
    sleep(outage).await;
    let resumed = channel.client.resume_slot(channel.slot).await.unwrap();
    if voter_count < 3 {
        assert_eq!(resumed.state.sequence + 1, header.sequence);
        channel.sign_remote(Vec::new()).await.unwrap();
    } else {
        assert_eq!(*resumed.state, state);
    }
    channel.store_secret_and_hold().await;
    channel.revoke_local().await.unwrap();
}

/// Leaves `step` in the node's `log` and on the disks of the first `voter_count` voters.
async fn store_pending_step(cluster: &TestCluster, log: &MemoryLog, step: Step, voter_count: u8) {
    let header = step.header;
    let signature = CoordinatorSignature {
        key: cluster.node_key.public_identity(),
        attestation: (cluster.node_key).attest(&cluster.cluster.hash_request(&header)),
    };
    let votes = VoteRecord {
        pending: vec![Arc::new(SignedStep {
            step: step.clone(),
            signature,
        })],
        ..VoteRecord::default()
    };
    sleep(Duration::from_secs(1)).await;
    for voter in 0..voter_count {
        let record = StoredRecord::Votes(header.slot, votes.clone());
        cluster.lock_host(voter).disk.extend([record.encode()]);
        cluster.crash_voter(voter, true);
    }
    // The key of a step, and the variant `StepV2` with empty step metadata.
    let key = [&[1], &header.slot.to_be_bytes()[..]].concat();
    let record = (4u8, step, Vec::<u8>::new());
    let write = (
        key.try_into().unwrap(),
        Some(borsh::to_vec(&record).unwrap()),
    );
    log.commit(vec![write]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn allowance_table_continues_however_many_voters_have_a_pending_update_of_format_3() {
    for voter_count in 0..=7 {
        let (cluster, log) = (TestCluster::new(2), Arc::default());
        let client = cluster.start_node(&log).await;
        client.reserve_payment_slot().await.unwrap();
        let build_operations = |build: fn(_) -> Operation| vec![build(Box::default())];
        let transition = client
            .dry_run(PAYMENT_SLOT, &build_operations(Operation::UpdateAllowances))
            .unwrap();
        let (mut header, mut state) = (transition.header, SlotState::clone(&transition.state));
        // An empty table of version 1 follows its marker.
        let bytes = borsh::to_vec(&(0u64, u32::MAX, [0u8; 32])).unwrap();
        state.payments = borsh::from_slice(&bytes).unwrap();
        let operations = build_operations(Operation::UpdateLegacyAllowances);
        (header.state, header.operations) = (state.compute_digest(), hash_operations(&operations));
        client.shut_down().await;
        store_pending_step(&cluster, &log, Step { header, operations }, voter_count).await;

        // With two stored votes, the node waits for voter 6.
        cluster.lock_host(6).drops_requests = true;
        let client = cluster.start_node(&log).await;
        sleep(Duration::from_secs(120)).await;
        cluster.lock_host(6).drops_requests = voter_count != 2;
        sleep(Duration::from_secs(120)).await;
        client
            .obtain_charge(ChargeSubject::Funding(1), 1)
            .await
            .unwrap();
        assert_eq!(
            client.get_state(PAYMENT_SLOT).unwrap().sequence,
            header.sequence + u64::from(voter_count >= 3),
            "voter_count {voter_count}"
        );
    }
}

/// Keeps a copy of the log after each commit.
struct RecordingLog(Arc<MemoryLog>, Mutex<Vec<Arc<MemoryLog>>>);

impl StepLog for RecordingLog {
    fn load(&self) -> BoxStream<'_, Result<Vec<Vec<u8>>, LogError>> {
        self.0.load()
    }

    fn commit(&self, writes: Vec<LogWrite>) -> BoxFuture<'_, Result<(), LogError>> {
        let result = self.0.commit(writes);
        self.1.lock().push(Arc::new(self.0.take_snapshot()));
        result
    }
}

#[tokio::test(start_paused = true)]
async fn step_with_an_invalid_peer_signature_is_not_proposed_after_a_crash() {
    // The first commit has the step, and the second one restores the previous step metadata.
    for commit_index in [0, 1] {
        let cluster = TestCluster::new(2);
        let log = Arc::new(RecordingLog(Arc::default(), Mutex::default()));
        let mut options = cluster.build_options(&cluster.node_key, None);
        options.log = Some(log.clone());
        let client = cluster.start_client(options).await;
        wait_until(|| client.is_available()).await;
        let channel = TestChannel::open(&cluster, &client).await;
        sleep(Duration::from_secs(2)).await;
        let (state, mut hold) = (channel.get_state(), channel.build_hold());
        if let Operation::StoreLocalCommitment { signatures, .. } = &mut hold {
            Arc::make_mut(signatures).partial_signature.0[31] ^= 1;
        }
        log.1.lock().clear();
        channel.submit(vec![hold], None).await.unwrap_err();
        client.shut_down().await;

        let snapshot = log.1.lock()[commit_index].clone();
        let channel = TestChannel {
            client: cluster.start_node(&snapshot).await,
            ..channel
        };
        let resumed = channel.client.resume_slot(channel.slot).await.unwrap();
        assert_eq!(resumed.state, state);
        assert_eq!(resumed.step_metadata.unwrap().is_current, commit_index == 1);
        channel.run_update().await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_or_empty_log_is_completed_from_the_voters() {
    for is_empty in [false, true] {
        let (cluster, log, channel) = start_with_channel(2).await;
        sleep(Duration::from_secs(2)).await;
        let backup = Arc::new(if is_empty {
            MemoryLog::default()
        } else {
            log.take_snapshot()
        });
        let later = TestChannel::open(&cluster, &channel.client).await;
        channel.run_update().await;
        let sequence = channel.get_state().sequence + 1;
        crash_during_step(&cluster, &log, &channel, 3).await;

        let channel = TestChannel {
            client: cluster.start_node(&backup).await,
            ..channel
        };
        let resumed = channel.client.resume_slot(channel.slot).await.unwrap();
        assert_eq!(resumed.state.sequence, sequence);
        assert_eq!(
            resumed
                .step_metadata
                .map(|step_metadata| step_metadata.is_current),
            (!is_empty).then_some(false)
        );
        assert_eq!(
            channel.client.get_state(later.slot),
            Some(later.get_state())
        );
        assert!(channel.client.reserve_slot().await.unwrap().slot > later.slot);
    }
}

#[tokio::test(start_paused = true)]
async fn new_node_key_finishes_the_pending_step() {
    let (mut cluster, log, channel) = start_with_channel(2).await;
    let sequence = channel.get_state().sequence + 1;
    crash_during_step(&cluster, &log, &channel, 3).await;
    cluster.node_key = IdentityKey::from_seed(&[3; 32]);
    let watchtower = cluster.start_watchtower().await;
    let settings = Settings {
        version: 1,
        node_key: cluster.node_key.public_identity(),
        ..Settings::clone(&watchtower.get_settings())
    };
    watchtower
        .submit_approval(cluster.approve_admin_operation(AdminOperation::Amend(settings)))
        .await
        .unwrap();

    let channel = TestChannel {
        client: cluster.start_node(&Arc::default()).await,
        ..channel
    };
    assert_eq!(
        channel
            .client
            .resume_slot(channel.slot)
            .await
            .unwrap()
            .state
            .sequence,
        sequence
    );
    channel.store_secret_and_hold().await;
}

#[tokio::test(start_paused = true)]
async fn slot_pool_and_states_survive_in_the_log() {
    let (cluster, log, channel) = start_with_channel(2).await;
    channel.client.shut_down().await;
    let offline =
        lnquorum_client::Client::start(cluster.build_options(&cluster.node_key, Some(log.clone())))
            .await
            .unwrap();
    assert_eq!(offline.list_states(), channel.client.list_states());
    assert!(matches!(
        offline.resume_slot(channel.slot).await,
        Err(ClientError::Unavailable(_))
    ));
    drop(offline);

    cluster.set_hook(4, |_, response| {
        (!matches!(response, Response::SlotPoints(_))).then_some(response)
    });
    let client = cluster.start_node(&log).await;
    assert_eq!(client.reserve_slot().await.unwrap().slot, channel.slot + 1);
}

#[tokio::test(start_paused = true)]
async fn voter_that_missed_steps_of_an_earlier_node_is_brought_up_to_date() {
    let (cluster, log, channel) = start_with_channel(2).await;
    drop(channel.client.connect_voter(6));
    channel.run_update().await;
    channel.client.shut_down().await;
    let _client = cluster.start_node(&log).await;
    wait_until(|| cluster.get_sequence(6, channel.slot) == Some(channel.get_state().sequence))
        .await;
}

#[tokio::test(start_paused = true)]
async fn watchtower_sees_pending_states_and_proposes_nothing() {
    let (cluster, log, channel) = start_with_channel(2).await;
    crash_during_step(&cluster, &log, &channel, 3).await;
    let watchtower = cluster.start_watchtower().await;
    for _ in 0..2 {
        let [_, record] = &watchtower.list_records().await.unwrap()[..] else {
            panic!("expected the records of the payment slot and of the channel")
        };
        assert_eq!(
            record.certified.as_ref().unwrap().state,
            channel.get_state()
        );
        assert_eq!(
            record.pending_states[0].get_channel().unwrap().htlcs.len(),
            1
        );
    }
    let channel = TestChannel {
        client: watchtower,
        ..channel
    };
    assert_eq!(
        channel
            .submit(vec![Operation::Shutdown], None)
            .await
            .unwrap_err(),
        ClientError::ReadOnly
    );
}

#[tokio::test]
async fn store_log_keeps_the_last_value_of_each_key_in_key_order() {
    let directory = tempfile::tempdir().unwrap();
    let log = StoreLog::open(directory.path().to_owned()).await.unwrap();
    log.commit(vec![
        ([2; 5], Some(vec![2])),
        ([1; 5], Some(vec![9])),
        ([3; 5], Some(vec![3])),
    ])
    .await
    .unwrap();
    log.commit(vec![([1; 5], Some(vec![1])), ([3; 5], None)])
        .await
        .unwrap();
    drop(log);
    let log = StoreLog::open(directory.path().to_owned()).await.unwrap();
    assert_eq!(log.load().try_concat().await.unwrap(), [[1], [2]]);
}
