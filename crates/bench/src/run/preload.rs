//! The set-up step for `preloaded_secrets`.

use std::time::Instant;

use lnquorum_client::Client;
use lnquorum_setup::CoordinatorDirectory;

use super::BenchError;
use super::session::{IDLE_TIMEOUT, Session};
use super::target::TestbedHandle;
use crate::checker::RecordReader;
use crate::preload::preload_secrets;
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::peers::ChannelAction;

/// Waits until voter 0 has the certificate of each channel's `Ready` step. The node sends it after
/// it reports the channel usable, and [`preload_secrets`] reads only certified states.
pub async fn wait_for_ready_certificates(
    session: &mut Session,
    operator: &CoordinatorDirectory,
) -> Result<(), BenchError> {
    let reader = RecordReader::new(Client::connect(operator).await?);
    let deadline = Instant::now() + IDLE_TIMEOUT;
    loop {
        let ready_count = reader.count_ready_channels(0).await?;
        match session.channels.len().saturating_sub(ready_count) {
            0 => return Ok(()),
            remaining_count if Instant::now() >= deadline => {
                return Err(BenchError::Timeout {
                    subject: "certificates of channel_ready",
                    remaining_count,
                });
            }
            _ => session.process_events().await?,
        }
    }
}

/// Stops the node and the voters, gives every channel `secret_count` revoked commitments of its
/// peer, and waits until the channels are usable again. No channel may have had an update.
pub async fn preload_channels(
    session: &mut Session,
    testbed: &TestbedHandle,
    secret_count: u64,
) -> Result<(), BenchError> {
    let voter_directories = testbed
        .call(|testbed| {
            let cluster = &mut testbed.cluster;
            cluster.stop(Process::Node)?;
            let voters = (0..cluster.voter_count()).map(Process::Voter);
            voters
                .map(|voter| cluster.stop(voter).map(|_| cluster.get_directory(voter)))
                .collect::<Result<Vec<_>, _>>()
        })
        .await?;
    let indexes = session.list_channels(|_, _| true);
    session.refresh_snapshots(&indexes).await?;
    let channels: Option<Vec<_>> = (session.channels.iter())
        .map(|state| Some((state.funding?.0, state.snapshot.as_deref()?.clone())))
        .collect();
    let channels = channels.ok_or(BenchError::PeersStopped)?;
    let skipped = tokio::task::spawn_blocking(move || {
        preload_secrets(&voter_directories, &channels, secret_count)
    })
    .await??;
    for (&channel, skipped) in indexes.iter().zip(skipped) {
        session
            .send_action(channel, ChannelAction::SkipCommitments(Box::new(skipped)))
            .await?;
    }
    session.refresh_snapshots(&indexes).await?;
    let unchanged = session.list_channels(|_, state| {
        state
            .snapshot
            .as_ref()
            .is_none_or(|snapshot| snapshot.local_number != secret_count)
    });
    if let Some(channel) = unchanged.first() {
        return Err(BenchError::Setup(format!(
            "the peer of channel {channel} refused the preloaded commitments"
        )));
    }
    let restarted_at = Timestamp::now();
    testbed.call(|testbed| testbed.cluster.start_all()).await?;
    let count_unusable = |session: &Session| {
        session
            .list_channels(|_, state| state.find_usable_time(restarted_at).is_none())
            .len()
    };
    session
        .wait_for_all("channel_reestablish exchanges", count_unusable)
        .await
}
