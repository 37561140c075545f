//! The simulated peers, and what they have observed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use bitcoin::hex::DisplayHex;
use bitcoin::{OutPoint, Txid};
use lnquorum_channel::Side;
use lnquorum_channel::wire::{ChannelId, Message};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

use super::nodes::Nodes;
use crate::Property;
use crate::simulation::Simulation;
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::peers::{
    ChannelAction, ChannelEvent, ChannelSnapshot, Command, ConnectionAction, Dialer, Event,
    EventKind, HtlcChange, PeerOptions, PeerSeed, Peers, PeersConfig, TransactionKind,
};

pub(super) const PEER_COUNT: u32 = 2;

pub(super) struct PeerDriver {
    pub seed: PeerSeed,
    pub observed: RefCell<Observations>,
    commands: mpsc::Sender<Command>,
    snapshot_requests: RefCell<BTreeMap<ChannelId, Vec<oneshot::Sender<ChannelSnapshot>>>>,
}

#[derive(Default)]
pub(super) struct Observations {
    pub funded_channels: BTreeMap<ChannelId, FundedChannel>,
    pub failed_open_ids: Vec<u32>,
    /// The last irrevocable change of each HTLC, by payment id and offerer. `Side::Local` is a peer.
    pub htlcs: BTreeMap<(u64, Side), HtlcChange>,
    /// Every transaction of a peer that the ledger accepted.
    pub transactions: Vec<(Txid, TransactionKind)>,
    /// The channels whose peer has broadcast a commitment.
    pub abandoned_channels: BTreeSet<ChannelId>,
    /// The channels whose `channel_reestablish` has no answer on the current connection, with their peers.
    pub unanswered_channels: BTreeMap<ChannelId, u32>,
    /// The events that a workload has not yet given to its model.
    pub unread_events: Vec<(ChannelId, ChannelEvent)>,
}

#[derive(Clone, Copy)]
pub(super) struct FundedChannel {
    pub peer_index: u32,
    /// `None` if the node opened the channel.
    pub request_id: Option<u32>,
    pub funding_outpoint: OutPoint,
}

impl PeerDriver {
    pub fn start(simulation: &Rc<Simulation>, nodes: &Rc<Nodes>) -> Rc<Self> {
        let options = PeerOptions {
            uses_shachain: simulation.draw_bool(0.3),
            defers_funding: true,
            reports_messages: simulation.plan.is_workload,
            formats: [(); 2].map(|()| simulation.draw_format()),
            ..PeerOptions::new(simulation.plan.seed)
        };
        let ledger = LedgerClient::from_rpc(simulation.connect_ledger_reliably());
        Self::start_with(simulation, nodes, options, ledger, &simulation.stopped)
    }

    /// Starts peers that run until `process` is cancelled.
    pub fn start_with(
        simulation: &Rc<Simulation>,
        nodes: &Rc<Nodes>,
        options: PeerOptions,
        ledger: LedgerClient,
        process: &CancellationToken,
    ) -> Rc<Self> {
        let (dial_sender, mut dials) = mpsc::unbounded_channel::<(u32, oneshot::Sender<_>)>();
        let mut peers = Peers::start(PeersConfig {
            dialer: Dialer::new(move |peer_index| {
                let (reply, stream) = oneshot::channel();
                drop(dial_sender.send((peer_index, reply)));
                async {
                    stream
                        .await
                        .map_err(|_| io::ErrorKind::ConnectionRefused.into())
                }
            }),
            node_id: nodes.get_node_id(),
            ledger,
            peer_count: PEER_COUNT,
            options,
        });
        let driver = Rc::new(Self {
            seed: options.seed,
            observed: RefCell::default(),
            commands: peers.commands.clone(),
            snapshot_requests: RefCell::default(),
        });
        let (task_simulation, task_driver, nodes) =
            (simulation.clone(), driver.clone(), nodes.clone());
        simulation.spawn(process, async move {
            // The whole value moves here, because dropping any part of it stops the peers.
            let peers = &mut peers;
            loop {
                tokio::select! {
                    Some((peer_index, reply)) = dials.recv() => {
                        drop(nodes.connect_peer(peer_index).map(|stream| reply.send(stream)));
                    }
                    Some(event) = peers.events.recv() => task_driver.record_event(&task_simulation, event),
                }
            }
        });
        driver
    }

    pub fn send_command(&self, command: Command) {
        tracing::debug!("{command:?}");
        (self.commands.try_send(command)).expect("the peers keep up with a run's few commands");
    }

    pub fn send_action(&self, channel_id: ChannelId, action: ChannelAction) {
        self.send_command(Command::Channel { channel_id, action });
    }

    pub fn control_connection(&self, peer_index: u32, action: ConnectionAction) {
        let peer_index = Some(peer_index);
        self.send_command(Command::Connection { peer_index, action });
    }

    /// Returns `None` for a channel that the peer has dropped.
    pub async fn take_snapshot(&self, channel_id: ChannelId) -> Option<ChannelSnapshot> {
        let (reply, snapshot) = oneshot::channel();
        (self
            .snapshot_requests
            .borrow_mut()
            .entry(channel_id)
            .or_default())
        .push(reply);
        let action = ChannelAction::Describe;
        self.commands
            .send(Command::Channel { channel_id, action })
            .await
            .ok()?;
        snapshot.await.ok()
    }

    fn record_event(
        &self,
        simulation: &Simulation,
        Event {
            peer_index, kind, ..
        }: Event,
    ) {
        let observed = &mut *self.observed.borrow_mut();
        if let EventKind::Channel {
            channel_id,
            event: ChannelEvent::MessageExchanged { sender, message },
        } = &kind
        {
            if *sender == Side::Remote {
                observed.unanswered_channels.remove(channel_id);
            } else if matches!(**message, Message::ChannelReestablish(_)) {
                observed.unanswered_channels.insert(*channel_id, peer_index);
            }
            simulation.activity.notify_waiters();
            let sender = sender.select("the peer", "the node");
            tracing::debug!(%channel_id, "{sender} sends {}", describe_message(message));
        } else if !matches!(
            &kind,
            EventKind::Channel {
                event: ChannelEvent::Snapshot(_) | ChannelEvent::ClaimsFinished { .. },
                ..
            }
        ) {
            tracing::debug!(peer_index, "{kind:?}");
        }
        let (channel_id, event) = match kind {
            EventKind::Channel { channel_id, event } => (channel_id, event),
            EventKind::OpenFailed { request_id, .. } => {
                return observed.failed_open_ids.push(request_id);
            }
            EventKind::Connected | EventKind::Listening(_) | EventKind::ChannelCreated(..) => {
                return;
            }
            EventKind::Disconnected => {
                return (observed.unanswered_channels).retain(|_, index| *index != peer_index);
            }
        };
        if simulation.plan.is_workload && !matches!(event, ChannelEvent::Snapshot(_)) {
            observed.unread_events.push((channel_id, event.clone()));
        }
        match event {
            ChannelEvent::Funded {
                request_id,
                funding_outpoint,
            } => {
                let channel = FundedChannel {
                    peer_index,
                    request_id,
                    funding_outpoint,
                };
                observed.funded_channels.insert(channel_id, channel);
            }
            ChannelEvent::HtlcCommitted {
                payment_id,
                offerer,
                change,
                ..
            } => {
                let offerer_name = if offerer == Side::Local {
                    "peer"
                } else {
                    "node"
                };
                simulation.add_to_count(
                    &format!("htlcs/of the {offerer_name}/{change:?}").to_lowercase(),
                    1,
                );
                observed.htlcs.insert((payment_id, offerer), change);
            }
            ChannelEvent::TransactionAccepted { txid, kind } => {
                if matches!(kind, TransactionKind::Commitment { .. }) {
                    observed.abandoned_channels.insert(channel_id);
                }
                observed.transactions.push((txid, kind));
            }
            ChannelEvent::ErrorReceived { reason } => {
                let is_open = (observed.funded_channels.get(&channel_id)).is_some_and(|channel| {
                    let outpoint = channel.funding_outpoint;
                    !simulation.has_faulty_peer(outpoint)
                        && simulation.ledger.get_transaction(outpoint.txid).is_some()
                });
                simulation.record_result(Property::P4.require(
                    simulation.is_close_allowed.get() || !is_open,
                    format_args!("the node failed a channel of an honest peer: {reason}"),
                ));
            }
            ChannelEvent::ViolationDetected { reason } => {
                let detail = format_args!("peer {peer_index} failed a channel: {reason}");
                simulation.record_result(Err(Property::P4.build_violation(detail)));
            }
            ChannelEvent::Snapshot(snapshot) => {
                let requests = self.snapshot_requests.borrow_mut().remove(&channel_id);
                for reply in requests.into_iter().flatten() {
                    drop(reply.send((*snapshot).clone()));
                }
            }
            ChannelEvent::ActionFailed { reason } if reason == "unknown channel_id" => {
                self.snapshot_requests.borrow_mut().remove(&channel_id);
            }
            _ => {}
        }
    }
}

fn describe_message(message: &Message) -> String {
    let detail = match message {
        Message::UpdateAddHtlc(add) => {
            let hash = add.payment_hash[..4].as_hex();
            format!(
                "{} of {hash}, {} msat, expiry {}",
                add.id, add.amount_msat, add.cltv_expiry
            )
        }
        Message::UpdateFulfillHtlc(fulfill) => fulfill.id.to_string(),
        Message::UpdateFailHtlc(fail) => format!("{} {:.4}", fail.id, fail.reason.as_hex()),
        _ => String::new(),
    };
    format!("{} {detail}", message.get_name())
}
