//! The state that all tasks of the node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use bitcoin::constants::ChainHash;
use lnquorum_channel::wire::NodeKey;
use lnquorum_client::{Client, HtlcRefusal, PaymentReceiver};
use lnquorum_ledger::ChainTracker;
use lnquorum_onchain::OnChain;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Backing, IncomingHtlcId, MAX_TIP_AGE_S, OfferId, Settings, Slot};
use lnquorum_setup::NodeLimits;
use tokio::sync::{broadcast, watch};

use crate::accounting::Accounting;
use crate::channel::{Input, Outcome};
use crate::close_requests::CloseRequests;
use crate::control::Event;
use crate::data_log::DataLogKeeper;
use crate::failure_reason::FailureReason;
use crate::fee_policy::FeePolicies;
use crate::funding::Fundings;
use crate::invoices::Invoices;
use crate::load::StepLoad;
use crate::payment_history::PaymentHistory;
use crate::payments::Payments;
use crate::peer_addresses::PeerAddresses;
use crate::registry::Registry;
use crate::replay_log::ReplayLog;
use crate::reservations::Reservations;
use crate::rotation::UpdateGate;

/// How far the node stays from the devices' limits on a new HTLC's expiry, so that a device on
/// another block still signs.
const EXTRA_EXPIRY_MARGIN_BLOCKS: u32 = 10;
/// How far it stays from their limit on the age of the tip, so that a device with a later clock signs.
const TIP_AGE_MARGIN_S: u64 = 600;

pub(crate) struct Node {
    pub client: Client,
    pub chain_tracker: ChainTracker,
    pub onchain: OnChain,
    pub limits: NodeLimits,
    pub node_key: NodeKey,
    pub registry: Registry,
    pub replay_log: ReplayLog,
    pub reservations: Reservations,
    pub fundings: Fundings,
    pub invoices: Invoices,
    pub receiver: PaymentReceiver,
    pub payments: Payments,
    pub payment_history: PaymentHistory,
    pub fee_policies: FeePolicies,
    pub peer_addresses: PeerAddresses,
    pub close_requests: CloseRequests,
    pub data_log: DataLogKeeper,
    pub accounting: Arc<Accounting>,
    pub events: broadcast::Sender<Event>,
    /// Notifies the channels that wait for their funding output.
    pub ledger_changes: watch::Sender<()>,
    /// The commitment feerate for the channels that we fund; 0 before the first estimate.
    pub target_feerate_per_kw: AtomicU32,
    pub step_load: Arc<StepLoad>,
    pub update_gate: UpdateGate,
    /// Slots whose circuits are not registered since the start. Until it is 0, no offer id is forgotten.
    pub unrebuilt_slot_count: AtomicUsize,
    /// Slots without a channel at the start, which a pending step may still open.
    pub unresumed_slot_count: AtomicUsize,
}

impl Node {
    /// Returns the higher of `height` and K voters' height, because the node's bitcoind can lag.
    pub fn raise_to_voter_height(&self, height: u32) -> u32 {
        height.max(self.client.get_confirmed_height().unwrap_or(0))
    }

    pub fn get_chain_hash(&self) -> ChainHash {
        self.client.cluster().manifest().roster.chain_hash.into()
    }

    /// Tells whether new work must be refused for now.
    pub fn find_overload(&self) -> Option<HtlcRefusal> {
        if !self.client.is_available() {
            Some(HtlcRefusal::NoQuorum)
        } else if self.step_load.is_full() {
            Some(HtlcRefusal::StepLimit)
        } else {
            None
        }
    }

    /// Tells whether new forwards and payments must be refused for now.
    pub fn find_htlc_overload(&self) -> Option<HtlcRefusal> {
        if self.client.check_watchtowers().is_err() {
            return Some(HtlcRefusal::NoWatchtower);
        }
        let is_congested = self.step_load.is_congested();
        self.find_overload()
            .or(is_congested.then_some(HtlcRefusal::SlowSteps))
    }

    /// Returns the metrics that only the node knows, each a name with its help text and its value.
    pub fn read_gauges(&self) -> Vec<(&'static str, &'static str, i64)> {
        let handles = self.registry.list_channels();
        let usable_count = handles.iter().filter(|handle| handle.is_usable()).count();
        let peer_count = self.registry.list_connections().len();
        vec![
            (
                "connected_peers",
                "Peers with a connection",
                peer_count as i64,
            ),
            (
                "usable_channels",
                "Ready channels whose peer is connected",
                usable_count as i64,
            ),
        ]
    }

    pub fn publish_event(&self, event: Event) {
        // Sending fails only if nobody is subscribed.
        let _ = self.events.send(event);
    }

    /// Makes sure that the incoming HTLC `incoming_htlc_id` is claimed, also if this process is lost.
    pub fn keep_preimage(&self, incoming_htlc_id: IncomingHtlcId, preimage: [u8; 32]) {
        self.onchain.add_preimage(
            incoming_htlc_id.slot,
            Some(incoming_htlc_id.htlc_id),
            preimage,
        );
        self.client
            .record_preimage_if_unsettled(incoming_htlc_id, preimage);
    }

    /// Tells the channel of the incoming HTLC `incoming_htlc_id` how to resolve it.
    pub fn send_outcome(&self, incoming_htlc_id: IncomingHtlcId, outcome: Outcome) {
        if let Some(incoming) = self.registry.find_by_slot(incoming_htlc_id.slot) {
            let htlc_id = incoming_htlc_id.htlc_id;
            incoming.send_input(Input::Outcome { htlc_id, outcome });
        }
    }

    /// Sets the `reason` that is sent if the incoming HTLC `incoming_htlc_id` is failed.
    pub fn set_failure_reason(&self, incoming_htlc_id: IncomingHtlcId, reason: FailureReason) {
        if let Some(incoming) = self.registry.find_by_slot(incoming_htlc_id.slot) {
            incoming.set_failure_reason(incoming_htlc_id.htlc_id, reason);
        }
    }

    /// Tells what pays for an offered HTLC of `slot` why the peer fails that HTLC.
    pub fn report_failure_reason(
        &self,
        slot: Slot,
        offer_id: OfferId,
        backing: Backing,
        reason: FailureReason,
    ) {
        match backing {
            Backing::Forward(incoming_htlc_id) => self.set_failure_reason(incoming_htlc_id, reason),
            Backing::Payment | Backing::DailyLimit => {
                self.payments.record_failure_reason(slot, offer_id, reason)
            }
            Backing::PaddingHtlc => {}
        }
    }

    /// Tells what pays for an offered HTLC of `slot` how that HTLC ended. It can be repeated.
    pub fn report_outcome(
        &self,
        slot: Slot,
        offer_id: OfferId,
        backing: Backing,
        outcome: Outcome,
    ) {
        match backing {
            Backing::Forward(incoming_htlc_id) => {
                if let Outcome::Fulfilled(preimage) = outcome {
                    self.keep_preimage(incoming_htlc_id, preimage);
                }
                self.send_outcome(incoming_htlc_id, outcome);
            }
            Backing::Payment | Backing::DailyLimit => {
                self.payments.report_outcome(slot, offer_id, outcome)
            }
            Backing::PaddingHtlc => {}
        }
    }
}

/// Returns the ledger's height, unless the devices sign no new HTLC with any expiry.
pub(crate) fn get_offer_height(node: &Node, settings: &Settings) -> Result<u32, HtlcRefusal> {
    if settings.suspended {
        return Err(HtlcRefusal::Suspended);
    }
    (node.client.check_allowance_slot()).map_err(|_| HtlcRefusal::UnreservedAllowanceSlot)?;
    let height = node
        .chain_tracker
        .get_height()
        .ok_or(HtlcRefusal::StaleLedger)?;
    let tip_time_s = node.chain_tracker.get_tip_time_s().unwrap_or(0);
    if node.client.get_time_s().saturating_sub(tip_time_s) > MAX_TIP_AGE_S - TIP_AGE_MARGIN_S {
        return Err(HtlcRefusal::OldTip);
    }
    Ok(height)
}

/// Checks with the node's wider margins what the devices check before they sign a new HTLC.
pub(crate) fn check_offer_expiry(node: &Node, cltv_expiry: u32) -> Result<(), HtlcRefusal> {
    let settings = node.client.get_settings();
    let height = get_offer_height(node, &settings)?;
    let max_distance = settings
        .limits
        .max_expiry_distance_blocks
        .saturating_sub(EXTRA_EXPIRY_MARGIN_BLOCKS);
    if is_expiry_too_soon(node, cltv_expiry) || cltv_expiry.saturating_sub(height) > max_distance {
        return Err(HtlcRefusal::InvalidExpiry);
    }
    Ok(())
}

/// Tells whether `cltv_expiry` is below the lower bound of [`check_offer_expiry`].
pub(crate) fn is_expiry_too_soon(node: &Node, cltv_expiry: u32) -> bool {
    let height = node.raise_to_voter_height(node.chain_tracker.get_height().unwrap_or(0));
    let margin_blocks = node.client.get_settings().limits.min_expiry_margin_blocks;
    cltv_expiry.saturating_sub(height) < margin_blocks.saturating_add(EXTRA_EXPIRY_MARGIN_BLOCKS)
}
