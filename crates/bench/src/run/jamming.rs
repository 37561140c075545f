//! The fault `jam`: new peers offer more than the fee reserve backs, and never resolve it.
//!
//! Each has one channel outside the workload's, and holds forwards to itself. Their amounts halve
//! down to `htlc_sat`, so they take all that the node grants.

use std::time::Duration;

use lnquorum_channel::wire::ChannelId;
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, Command, EventKind, Forward, HtlcChange, Payment, PeerSeed, Peers,
    PeersConfig, Resolution,
};
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::BenchError;
use super::session::{IDLE_TIMEOUT, Watchdog};
use crate::workload::{FaultKind, Workload};

const MINING_INTERVAL: Duration = Duration::from_millis(250);
const EXPIRY_DELTA_BLOCKS: u32 = 2000;
const EXPIRY_GAP_BLOCKS: u32 = 144;
/// The node's default `max_accepted_htlcs`.
const MAX_HTLC_COUNT: usize = 30;
/// Covers the commitment fee and a channel reserve.
const FUNDING_MARGIN_SAT: u64 = 100_000;

/// The amounts of the jamming peers' forwards.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct JamReport {
    /// What they have offered to the node.
    pub offered_sat: u64,
    /// What the node has forwarded, and they hold.
    pub held_sat: u64,
}

/// The peers of all `jam` faults of a workload.
pub struct JammingPeers {
    peers: Peers,
    /// By peer index, and so by `at_s`.
    channels: Vec<JammingChannel>,
    htlc_sat: u64,
    height: u32,
}

#[derive(Clone, Copy)]
struct JammingChannel {
    id: ChannelId,
    at_s: f64,
    largest_htlc_sat: u64,
}

impl JammingPeers {
    /// Opens the channels, if `workload` has such a fault. `config` is that of the workload's peers.
    pub async fn open_channels(
        workload: &Workload,
        mut config: PeersConfig,
        fee_reserve_sat: u64,
    ) -> Result<Option<Self>, BenchError> {
        let mut channels = Vec::new();
        for fault in &workload.faults {
            if let FaultKind::Jam { peer_count } = fault.kind {
                let channel = JammingChannel {
                    id: ChannelId::ALL,
                    at_s: fault.at_s,
                    largest_htlc_sat: fee_reserve_sat / u64::from(peer_count),
                };
                channels.extend((0..peer_count).map(|_| channel));
            }
        }
        if channels.is_empty() {
            return Ok(None);
        }
        channels.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
        config.peer_count = channels.len() as u32;
        config.options.seed = PeerSeed::new(!workload.seed);
        let (ledger, mut peers) = (config.ledger.clone(), Peers::start(config));

        let (mut remaining_count, mut watchdog) = (channels.len(), Watchdog::new(IDLE_TIMEOUT));
        while remaining_count > 0 {
            if watchdog.has_expired(remaining_count) {
                let subject = "the channels of the jamming peers";
                return Err(BenchError::Timeout {
                    subject,
                    remaining_count,
                });
            }
            let Ok(event) = timeout(MINING_INTERVAL, peers.events.recv()).await else {
                ledger.mine(1).await?;
                continue;
            };
            let event = event.ok_or(BenchError::PeersStopped)?;
            let channel = &mut channels[event.peer_index as usize];
            match event.kind {
                EventKind::Connected | EventKind::OpenFailed { .. } => {
                    let balance_sat = 3 * channel.largest_htlc_sat + FUNDING_MARGIN_SAT;
                    let command = Command::OpenChannel {
                        peer_index: event.peer_index,
                        request_id: event.peer_index,
                        funding_sat: 2 * balance_sat,
                        push_msat: balance_sat * 1000,
                    };
                    (peers.commands.send(command).await).map_err(|_| BenchError::PeersStopped)?;
                }
                EventKind::Channel {
                    channel_id,
                    event: ChannelEvent::Usable { .. },
                } => {
                    channel.id = channel_id;
                    remaining_count -= 1;
                }
                _ => {}
            }
        }
        Ok(Some(Self {
            peers,
            channels,
            htlc_sat: workload.traffic.htlc_sat,
            height: ledger.get_rpc().get_tip().await?.height,
        }))
    }

    /// Offers each peer's forwards at its time after `start`, and keeps `report` up to date.
    pub async fn run(
        mut self,
        start: Timestamp,
        report: watch::Sender<JamReport>,
    ) -> Result<(), BenchError> {
        let forwards = self.list_forwards();
        let offer_forwards = async {
            for (payment_id, (channel, amount_sat)) in (0..).zip(&forwards) {
                sleep((start + Duration::from_secs_f64(channel.at_s)).get_remaining()).await;
                let (channel_id, amount_msat) = (channel.id, amount_sat * 1000);
                let cltv_expiry = self.height + EXPIRY_DELTA_BLOCKS;
                let action = ChannelAction::AddHtlc(Payment {
                    payment_id,
                    payment_hash: None,
                    amount_msat,
                    cltv_expiry: cltv_expiry + EXPIRY_GAP_BLOCKS,
                    forward: Some(Forward {
                        channel_id,
                        amount_msat,
                        cltv_expiry,
                        resolution: Resolution::Hold,
                    }),
                });
                let sent = self
                    .peers
                    .commands
                    .send(Command::Channel { channel_id, action });
                sent.await.map_err(|_| BenchError::PeersStopped)?;
            }
            Ok(())
        };
        let count_forwards = async {
            while let Some(event) = self.peers.events.recv().await {
                if let EventKind::Channel { event, .. } = event.kind
                    && let ChannelEvent::HtlcCommitted {
                        payment_id,
                        offerer,
                        change: HtlcChange::Added,
                        ..
                    } = event
                {
                    report.send_modify(|report| {
                        *offerer.select(&mut report.offered_sat, &mut report.held_sat) +=
                            forwards[payment_id as usize].1
                    });
                }
            }
            Err::<(), _>(BenchError::PeersStopped)
        };
        tokio::try_join!(offer_forwards, count_forwards).map(drop)
    }

    /// Lists each forward's channel and amount in sat.
    fn list_forwards(&self) -> Vec<(JammingChannel, u64)> {
        let list_channel_forwards = |channel: JammingChannel| {
            (0..MAX_HTLC_COUNT)
                .map(move |index| (channel, channel.largest_htlc_sat >> index))
                .take_while(|(_, amount_sat)| *amount_sat >= self.htlc_sat / 2)
        };
        self.channels
            .iter()
            .copied()
            .flat_map(list_channel_forwards)
            .collect()
    }
}
