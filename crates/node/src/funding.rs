//! Our unconfirmed funding transactions. The channels of one share its inputs and its broadcasts.
//!
//! Nothing here is stored. Each channel's certified state has the inputs and the fee, and the funding
//! outpoints tell which channels belong together.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bitcoin::Txid;
use lnquorum_channel::Side;
use lnquorum_onchain::{FundingPlan, OnChainError};
use lnquorum_protocol::Slot;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::build_funding_transaction;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::channel::{ChannelHandle, ChannelMetadata};
use crate::node::Node;

/// How long the channels share the error of a broadcast.
const ERROR_VALIDITY: Duration = Duration::from_millis(900);
/// How long a funding keeps a feerate that the operator has chosen. Its peers wait 2,016 blocks.
const CHOSEN_FEERATE_BLOCKS: u32 = 144;

#[derive(Default)]
pub(crate) struct Fundings {
    by_txid: Mutex<HashMap<Txid, Weak<SharedFunding>>>,
    /// Held while a batch is being opened.
    pub batch_lock: tokio::sync::Mutex<()>,
}

/// A funding transaction, whose inputs are reserved until its last channel drops it.
pub(crate) struct SharedFunding {
    node: Arc<Node>,
    pub plan: FundingPlan,
    /// The slots in the order of their outputs, once each is known to hold our first commitment.
    slots: OnceLock<Vec<Slot>>,
    last_attempt: tokio::sync::Mutex<Option<Attempt>>,
}

struct Attempt {
    height: Option<u32>,
    ended_at: Instant,
    result: Result<(), FundingError>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum FundingError {
    /// No device ever signs the transaction.
    #[error("another channel of the funding transaction has no first commitment")]
    Incomplete,
    /// A later attempt can succeed.
    #[error(transparent)]
    Broadcast(#[from] OnChainError),
}

impl SharedFunding {
    /// Returns the funding of `plan`, and reserves its inputs.
    pub fn acquire(node: &Arc<Node>, plan: &FundingPlan) -> Arc<Self> {
        let mut fundings = node.fundings.by_txid.lock();
        node.onchain.get_wallet().restore_funding(plan);
        let entry = fundings.entry(plan.txid).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let funding = Arc::new(Self {
                node: node.clone(),
                plan: plan.clone(),
                slots: OnceLock::new(),
                last_attempt: tokio::sync::Mutex::default(),
            });
            *entry = Arc::downgrade(&funding);
            funding
        })
    }

    /// Signs and broadcasts the funding of `slots`, which have just been opened in the order of their outputs.
    pub async fn broadcast_first(&self, slots: Vec<Slot>) -> Result<(), OnChainError> {
        self.broadcast_slots(self.slots.get_or_init(|| slots)).await
    }

    /// Broadcasts the funding for its channel `handle`, unless another channel has done that at `height`.
    pub async fn broadcast(
        &self,
        handle: &ChannelHandle,
        height: Option<u32>,
    ) -> Result<(), FundingError> {
        let mut last_attempt = self.last_attempt.lock().await;
        if let Some(attempt) = last_attempt.as_ref().filter(|last| last.height == height)
            && (attempt.result.is_ok() || attempt.ended_at.elapsed() < ERROR_VALIDITY)
        {
            return attempt.result.clone();
        }
        let result = match self.find_slots(handle) {
            Ok(slots) => (self.broadcast_slots(slots).await).map_err(FundingError::from),
            Err(error) => Err(error),
        };
        // A hostile node's terms can name any inputs, so a force close must free them.
        if result.is_err() && self.are_all_channels_closing(handle) {
            self.node.onchain.get_wallet().cancel_funding(&self.plan);
        }
        if let Err(error) = &result {
            tracing::warn!(txid = %self.plan.txid, channel_id = %handle.id, %error, "cannot broadcast the funding transaction");
        }
        *last_attempt = Some(Attempt {
            height,
            ended_at: Instant::now(),
            result: result.clone(),
        });
        result
    }

    async fn broadcast_slots(&self, slots: &[Slot]) -> Result<(), OnChainError> {
        let node = &self.node;
        let keeps_feerate = |&slot: &Slot| {
            let handle = node.registry.find_by_slot(slot);
            let open_height = handle.map_or(0, |handle| handle.setup.open_height);
            ChannelMetadata::load(&node.client, slot).has_chosen_funding_feerate
                && node.chain_tracker.get_height()
                    < Some(open_height.saturating_add(CHOSEN_FEERATE_BLOCKS))
        };
        (node.onchain.get_wallet())
            .broadcast_shared_funding(&self.plan, slots, slots.first().is_some_and(keeps_feerate))
            .await
    }

    fn are_all_channels_closing(&self, handle: &ChannelHandle) -> bool {
        let is_closing = |&slot: &Slot| {
            (self.node.registry.find_by_slot(slot)).is_none_or(|other| other.is_closing())
        };
        handle.is_closing() && self.slots.get().into_iter().flatten().all(is_closing)
    }

    /// Returns the slots of all outputs, if each holds our first commitment.
    fn find_slots(&self, handle: &ChannelHandle) -> Result<&[Slot], FundingError> {
        if let Some(slots) = self.slots.get() {
            return Ok(slots);
        }
        let slots = match self.is_only_channel(handle) {
            true => vec![handle.slot],
            false => self.search_slots()?,
        };
        Ok(self.slots.get_or_init(|| slots))
    }

    fn is_only_channel(&self, handle: &ChannelHandle) -> bool {
        let outputs = vec![handle.setup.context.build_funding_output()];
        let (cluster, plan) = (self.node.client.cluster(), &self.plan);
        build_funding_transaction(cluster, outputs, &plan.inputs, plan.fee_sat)
            .is_ok_and(|transaction| transaction.compute_txid() == plan.txid)
    }

    /// Reads all states. Each `Open` is certified before the first commitment of any channel is held.
    fn search_slots(&self) -> Result<Vec<Slot>, FundingError> {
        let node = &self.node;
        let build_waiting_error = || {
            OnChainError::Unavailable("another channel of the funding is still being opened".into())
        };
        // Read first: a resumed channel is registered before this count falls.
        if node.unresumed_slot_count.load(Ordering::SeqCst) > 0 {
            return Err(build_waiting_error().into());
        }
        let (mut slots, mut is_waiting) = (BTreeMap::new(), false);
        for state in node.client.list_states() {
            let parameters = state.channel.as_ref().map(|channel| channel.parameters());
            let Some(parameters) = parameters.filter(|parameters| {
                parameters.funder == Side::Local
                    && parameters.funding_outpoint.txid == self.plan.txid
            }) else {
                continue;
            };
            if state.get_next_local_number() == 0 {
                // Its task unregisters it once no host's log can certify a commitment.
                let handle = node.registry.find_by_slot(state.slot);
                if handle.is_none_or(|handle| handle.is_closing()) {
                    return Err(FundingError::Incomplete);
                }
                is_waiting = true;
            }
            slots.insert(parameters.funding_outpoint.vout, state.slot);
        }
        match is_waiting {
            true => Err(build_waiting_error().into()),
            false => Ok(slots.into_values().collect()),
        }
    }
}

impl Drop for SharedFunding {
    fn drop(&mut self) {
        let mut fundings = self.node.fundings.by_txid.lock();
        // A restored channel may have acquired the plan again.
        if (fundings.get(&self.plan.txid)).is_some_and(|current| current.strong_count() == 0) {
            fundings.remove(&self.plan.txid);
            self.node.onchain.get_wallet().cancel_funding(&self.plan);
        }
    }
}
