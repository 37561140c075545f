//! The peers' snapshots that the checker compares with the voters' records.

use std::time::Instant;

use lnquorum_testkit::peers::{ChannelSnapshot, Command, ConnectionAction};

use super::BenchError;
use super::load::{SETTLE_TIMEOUT, list_unsettled_channels, settle_channels};
use super::session::Session;

/// Disconnects the peers after [`settle_channels`], so that its snapshots stay current until the voters'
/// records are read. On-chain resolution can remove an HTLC of an open channel at any time. If a commitment
/// has changed before the disconnection, the peers reconnect and settle again, for at most [`SETTLE_TIMEOUT`].
pub async fn disconnect_settled_peers(session: &mut Session) -> Result<(), BenchError> {
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    loop {
        // A reconnection could end a stall before the checker has reported it.
        let has_stall = !list_unsettled_channels(session).is_empty();
        let channels = session.list_channels(|_, state| state.is_open());
        let snapshots: Vec<_> = (channels.iter())
            .map(|channel| session.channels[*channel as usize].snapshot.clone())
            .collect();
        // A peer handles its commands in order, so it is offline when it takes the next snapshot.
        send_connection_action(session, ConnectionAction::GoOffline).await?;
        session.refresh_snapshots(&channels).await?;
        let mut changed_count = 0;
        for (channel, settled) in channels.iter().zip(snapshots) {
            // Only the snapshot of the connected peer tells whether the channel is usable.
            let snapshot = &mut session.channels[*channel as usize].snapshot;
            let offline = std::mem::replace(snapshot, settled);
            let pair = snapshot.as_deref().zip(offline.as_deref());
            changed_count += usize::from(pair.is_some_and(has_new_commitment));
        }
        if changed_count == 0 || has_stall {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(BenchError::Timeout {
                subject: "channels without new commitments",
                remaining_count: changed_count,
            });
        }
        tracing::debug!(changed_count, "channels have changed after they settled");
        send_connection_action(session, ConnectionAction::Reconnect).await?;
        settle_channels(session).await?;
    }
}

/// Tells whether a party has signed or revoked a commitment between the two snapshots.
fn has_new_commitment((settled, offline): (&ChannelSnapshot, &ChannelSnapshot)) -> bool {
    (settled.local_number, settled.remote_number) != (offline.local_number, offline.remote_number)
        || (settled.is_idle && !offline.is_idle)
}

async fn send_connection_action(
    session: &mut Session,
    action: ConnectionAction,
) -> Result<(), BenchError> {
    let peer_index = None;
    (session.send_command(Command::Connection { peer_index, action })).await
}

#[cfg(test)]
mod tests {
    use bitcoin::OutPoint;
    use lnquorum_channel::wire::ChannelId;
    use lnquorum_testkit::clock::Timestamp;
    use lnquorum_testkit::peers::{
        ChannelEvent, CommitmentSecrets, Event, EventKind, PeerSeed, Peers,
    };
    use tokio::sync::mpsc;

    use super::*;
    use crate::load::{LoadGenerator, plan_channels};
    use crate::run::node_link::NodeLink;
    use crate::run::session::ChannelState;
    use crate::workload::Workload;

    const CHANNEL_ID: ChannelId = ChannelId::ALL;
    const FINAL_NUMBER: u64 = 2;

    /// Runs a peer whose commitment number rises after each of its first [`FINAL_NUMBER`] snapshots
    /// while it is connected. It reports no other event. Returns its last state.
    async fn run_peer(
        mut commands: mpsc::Receiver<Command>,
        events: mpsc::Sender<Event>,
    ) -> ChannelSnapshot {
        let mut snapshot = ChannelSnapshot {
            is_usable: true,
            is_idle: true,
            local_number: 0,
            remote_number: 0,
            local_balance_msat: 0,
            remote_balance_msat: 0,
            htlcs: Vec::new(),
            feerate_per_kw: 253,
            verified_htlc_signature_count: 0,
            secrets: CommitmentSecrets::new(PeerSeed::new(0), false),
            next_nonce: [0; 66],
        };
        while let Some(command) = commands.recv().await {
            if let Command::Connection { action, .. } = command {
                snapshot.is_usable = matches!(action, ConnectionAction::Reconnect);
                continue;
            }
            let kind = EventKind::Channel {
                channel_id: CHANNEL_ID,
                event: ChannelEvent::Snapshot(Box::new(snapshot.clone())),
            };
            let event = Event {
                time: Timestamp::now(),
                peer_index: 0,
                kind,
            };
            events.send(event).await.unwrap();
            if snapshot.is_usable && snapshot.remote_number < FINAL_NUMBER {
                snapshot.remote_number += 1;
            }
        }
        snapshot
    }

    fn build_session(peers: Peers) -> Session {
        let workload = Workload::parse_toml(
            "seed = 1\nchannel_count = 2\nduration_s = 1\nthreshold = 2\ndevice_count = 3\n\
             [traffic]\nupdates_per_s = 0\nzipf_exponent = 1\npending_htlcs = 0",
        )
        .unwrap();
        let (input_sender, inputs) = mpsc::channel(1);
        Session {
            peers,
            node: NodeLink::new(Vec::new(), input_sender).0,
            inputs,
            chain_requests: mpsc::unbounded_channel().0,
            tasks: Default::default(),
            channels: vec![ChannelState {
                funding: Some((CHANNEL_ID, OutPoint::null())),
                ..ChannelState::default()
            }],
            generator: LoadGenerator::new(&workload, &plan_channels(&workload, 0), 1),
            indexes: [(CHANNEL_ID, 0)].into(),
            early_node_events: Default::default(),
            connected_peers: Default::default(),
            peer_addresses: Default::default(),
            node_openings: Default::default(),
            failed_openings: Vec::new(),
            due_faults: Vec::new(),
            committed_htlc_count: 0,
        }
    }

    #[tokio::test]
    async fn update_after_the_settled_snapshot_is_in_the_final_snapshot() {
        let ((command_sender, commands), (event_sender, events)) =
            (mpsc::channel(8), mpsc::channel(8));
        let peer = tokio::spawn(run_peer(commands, event_sender));
        let mut session = build_session(Peers::from_queues(command_sender, events));
        settle_channels(&mut session).await.unwrap();
        disconnect_settled_peers(&mut session).await.unwrap();
        let snapshot = session.channels[0].snapshot.take().unwrap();
        drop(session);
        let last_state = peer.await.unwrap();
        assert_eq!(snapshot.remote_number, last_state.remote_number);
        assert_eq!(snapshot.remote_number, FINAL_NUMBER);
        assert!(snapshot.is_usable && !last_state.is_usable);
    }
}
