//! What the client keeps for each slot.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{
    CertifiedState, CloseCertificate, CloseRequest, OfferStatement, SignedStep, Slot, SlotState,
    StateSource, Step, StepHeader, Vote, VoterIndex,
};
use parking_lot::{Mutex, RwLock};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::points::PointQueue;
use crate::steps::proposer::Proposer;

#[derive(Default)]
pub(crate) struct SlotTable {
    entries: RwLock<BTreeMap<Slot, Arc<SlotEntry>>>,
    /// The same entries. A step looks up its slot about 20 times, and each level of a tree misses the cache.
    index: RwLock<HashMap<Slot, Arc<SlotEntry>>>,
    funding_key_slots: RwLock<BTreeMap<[u8; 32], Slot>>,
    step_count: AtomicU64,
}

#[derive(Default)]
pub(crate) struct SlotEntry {
    /// Held while a step is prepared, logged and certified.
    pub proposer: Arc<tokio::sync::Mutex<Proposer>>,
    /// Set once no earlier process can have certified a step that this one does not know of.
    pub resumed: tokio::sync::SetOnce<()>,
    /// Signalled when the request for one of the slot's points ends.
    pub points_changed: tokio::sync::Notify,
    /// Signalled when the slot gets a later certified state.
    state_changed: tokio::sync::Notify,
    pub data: Mutex<SlotData>,
}

#[derive(Default)]
pub(crate) struct SlotData {
    pub certified: Option<Arc<CertifiedState>>,
    /// Follows from `certified`. A scan of all slots reads it without a cache miss on each state.
    step_count: u64,
    /// Steps that voters may have voted for. Of those with one sequence number, the first is preferred.
    pub pending_steps: Vec<Step>,
    /// What remains of the pending steps that were fetched apart from a record, with their sources.
    pub oversized_steps: Vec<(VoterIndex, Arc<SignedStep>)>,
    /// The last logged step's header and metadata.
    pub step_metadata: Option<(StepHeader, Vec<u8>)>,
    /// Outdated step metadata that one of the client's own steps has replaced, until the caller logs new metadata.
    pub dropped_step_metadata: Option<Vec<u8>>,
    /// The statements that came with our last signature on newly offered HTLCs.
    pub checked_offer: Option<CheckedOffer>,
    pub points: PointQueue,
    pub close_request: Option<Arc<CloseRequest>>,
    /// The certificate under which this client signed our commitment.
    pub close_certificate: Option<Arc<CloseCertificate>>,
    pub is_checkpoint_scheduled: bool,
    /// The position of the last logged step in the stream to the standby.
    pub stream_position: u64,
    /// Whether this process has certified a step that it planned itself.
    pub has_own_step: bool,
    /// When the voters last did not pass a step that the client's ledger view could not check.
    pub links_refused_at: Option<tokio::time::Instant>,
}

/// A statement with the verified signatures of K devices, in index order.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct CheckedOffer {
    pub statement: OfferStatement,
    pub votes: Arc<Vec<Vote>>,
}

impl SlotData {
    /// Tells whether the slot has a pending step, or no request to force close.
    pub fn expects_step(&self) -> bool {
        !self.pending_steps.is_empty() || self.close_request.is_none()
    }

    /// Returns the number of certified steps, which is the sequence number of the next one.
    pub fn get_step_count(&self) -> u64 {
        self.step_count
    }
}

impl SlotTable {
    pub fn find_entry(&self, slot: Slot) -> Option<Arc<SlotEntry>> {
        self.index.read().get(&slot).cloned()
    }

    pub fn get_or_insert_entry(&self, slot: Slot) -> Arc<SlotEntry> {
        self.find_entry(slot).unwrap_or_else(|| {
            let mut entries = self.entries.write();
            let entry = entries.entry(slot).or_default().clone();
            self.index.write().insert(slot, entry.clone());
            entry
        })
    }

    pub fn list_entries(&self) -> Vec<(Slot, Arc<SlotEntry>)> {
        self.entries
            .read()
            .iter()
            .map(|(slot, entry)| (*slot, entry.clone()))
            .collect()
    }

    pub fn count_entries(&self) -> usize {
        self.entries.read().len()
    }

    /// Returns the highest slot that has an entry.
    pub fn get_last_slot(&self) -> Option<Slot> {
        self.entries.read().last_key_value().map(|(slot, _)| *slot)
    }

    /// Tells whether `slot` has a certified or a pending step.
    pub fn is_used(&self, slot: Slot) -> bool {
        self.find_entry(slot).is_some_and(|entry| {
            let data = entry.data.lock();
            data.certified.is_some() || !data.pending_steps.is_empty()
        })
    }

    /// Returns the number of certified steps over all slots.
    pub fn get_step_count(&self) -> u64 {
        self.step_count.load(Ordering::Relaxed)
    }

    /// Returns the number of certified steps of each of `slots`, without trailing zeros.
    pub fn list_step_counts(&self, slots: Range<Slot>) -> Vec<u64> {
        let mut step_counts = Vec::new();
        for (slot, entry) in self.entries.read().range(slots.clone()) {
            step_counts.resize((slot - slots.start) as usize, 0);
            step_counts.push(entry.data.lock().get_step_count());
        }
        step_counts
    }

    /// Returns 0 and the first slots of the further pages of `slot_count` slots that cover all
    /// certified states. Other entries do not count: a lying voter can create one for any slot.
    pub fn list_page_starts(&self, slot_count: u32) -> Vec<Slot> {
        let entries = self.entries.read();
        let find_next = |first_slot: &Slot| {
            (entries.range(first_slot.checked_add(slot_count)?..))
                .find(|(_, entry)| entry.data.lock().certified.is_some())
                .map(|(slot, _)| *slot)
        };
        std::iter::successors(Some(0), find_next).collect()
    }

    /// Stores a trusted state, unless the slot is already that far. Returns whether it did.
    pub fn insert_state(&self, certified: Arc<CertifiedState>) -> bool {
        let entry = self.get_or_insert_entry(certified.state.slot);
        let mut data = entry.data.lock();
        let step_count = certified.state.sequence + 1;
        let added_count = step_count.saturating_sub(data.get_step_count());
        if data.certified.is_none() {
            let state = &certified.state;
            (self.funding_key_slots.write()).insert(state.get_x_only_funding_key(), state.slot);
        }
        if added_count > 0 {
            self.step_count.fetch_add(added_count, Ordering::Relaxed);
            data.pending_steps
                .retain(|step| step.header.sequence >= step_count);
            data.pending_steps.shrink_to_fit();
            data.oversized_steps = Vec::new();
            (data.certified, data.step_count) = (Some(certified), step_count);
            entry.state_changed.notify_waiters();
        }
        added_count > 0
    }
}

impl StateSource for SlotTable {
    fn get_certified(&self, slot: Slot) -> Option<Arc<CertifiedState>> {
        self.find_entry(slot)?.data.lock().certified.clone()
    }

    fn find_funding_key_slot(&self, funding_key: &[u8; 32]) -> Option<Slot> {
        self.funding_key_slots.read().get(funding_key).copied()
    }
}

impl Client {
    /// Returns the latest known state of `slot` with its certificate.
    pub fn get_certified(&self, slot: Slot) -> Option<Arc<CertifiedState>> {
        self.shared.slots.get_certified(slot)
    }

    /// Returns the latest known certified state of `slot`.
    pub fn get_state(&self, slot: Slot) -> Option<Arc<SlotState>> {
        Some(self.get_certified(slot)?.state.clone())
    }

    /// Waits until the client knows a certified state of `slot` after `sequence`, and returns it.
    /// It sends no request.
    pub async fn wait_for_state_after(&self, slot: Slot, sequence: u64) -> Arc<SlotState> {
        let entry = self.shared.slots.get_or_insert_entry(slot);
        loop {
            let changed = entry.state_changed.notified();
            let certified = entry.data.lock().certified.clone();
            match certified.map(|certified| certified.state.clone()) {
                Some(state) if state.sequence > sequence => return state,
                _ => changed.await,
            }
        }
    }

    /// Returns the latest known certified state of every slot, in slot order.
    pub fn list_states(&self) -> Vec<Arc<SlotState>> {
        let entries = self.shared.slots.list_entries().into_iter();
        entries
            .filter_map(|(_, entry)| Some(entry.data.lock().certified.as_ref()?.state.clone()))
            .collect()
    }

    /// Returns the nonce that the peer needs to sign our commitment `number`.
    pub fn compute_verification_nonce(&self, slot: Slot, number: u64) -> Result<PublicNonce> {
        let state = self.require_state(slot)?;
        Ok(state
            .keys
            .to_public_keys()
            .compute_verification_nonce(&state.nonce_salt, number)?)
    }

    pub(crate) fn require_state(&self, slot: Slot) -> Result<Arc<SlotState>> {
        self.get_state(slot).ok_or(ClientError::UnknownSlot(slot))
    }

    pub(crate) fn require_entry(&self, slot: Slot) -> Result<Arc<SlotEntry>> {
        self.shared
            .slots
            .find_entry(slot)
            .ok_or(ClientError::UnknownSlot(slot))
    }

    /// Stores a verified state, and schedules its checkpoint.
    pub(crate) fn install_state(&self, certified: Arc<CertifiedState>) {
        let slot = certified.state.slot;
        let is_due =
            (certified.state.sequence).is_multiple_of(certified.state.get_checkpoint_interval());
        if !self.shared.slots.insert_state(certified) {
            return;
        }
        if is_due {
            self.schedule_checkpoint(slot);
        }
        self.observe_budgets(slot);
    }

    /// Verifies and stores a state from `voter`, unless it is not newer. Returns `false` if the
    /// state is newer and invalid.
    pub(crate) fn adopt_state(&self, voter: VoterIndex, certified: &Arc<CertifiedState>) -> bool {
        let known = self.get_state(certified.state.slot);
        if known.is_some_and(|known| known.sequence >= certified.state.sequence) {
            return true;
        }
        let result = certified.verify(self.cluster());
        match &result {
            Ok(()) => self.install_state(certified.clone()),
            Err(refusal) => {
                self.report_fault(voter, format_args!("invalid certified state: {refusal}"))
            }
        }
        result.is_ok()
    }
}
