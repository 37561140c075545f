//! The table of channels, from which [`triggers`] and [`queue`] run the resolver.

mod preimages;
mod queue;
mod triggers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{OutPoint, Txid};
use lnquorum_ledger::{ChainTracker, LedgerView, SearchStage};
use lnquorum_protocol::{
    Backing, IncomingHtlcId, Limits, OfferId, PaymentCircuit, RemoteSecret, Slot, SlotState,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use crate::circuits::CircuitIndex;
use crate::deadlines::{Deadline, compute_deadline};
use crate::fees::FeeEstimator;
use crate::preimages::{IncomingPreimages, ReportedPreimages};
use crate::resolver::PassCache;
use crate::slot_index::{SlotIndex, compute_min_expiry};
use crate::value_at_risk::ClaimableHtlcs;
use crate::{
    Backend, ChannelRecord, CloseReason, OnChainConfig, OnChainError, OnChainEvent,
    ResolutionStatus, Wallet,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);

type CloseResult = Result<Txid, OnChainError>;

pub(super) struct Scheduler {
    pub backend: Arc<dyn Backend>,
    pub chain_tracker: ChainTracker,
    pub wallet: Wallet,
    pub fee_estimator: FeeEstimator,
    pub events: mpsc::Sender<OnChainEvent>,
    pub config: OnChainConfig,
    /// Has no empty value. It is locked after `table`.
    pub claimable_htlcs: Mutex<BTreeMap<Slot, ClaimableHtlcs>>,
    /// Held by [`Self::update_free_outputs`], so that no result for an older table replaces a newer one.
    pub free_outputs_lock: Mutex<()>,
    table: Mutex<Table>,
    wakeup: Notify,
    pass_finished: Notify,
}

#[derive(Default)]
struct Table {
    entries: BTreeMap<Slot, Entry>,
    index: SlotIndex,
    /// The slots whose entry has a task.
    closing_slots: BTreeSet<Slot>,
    /// The slots that wait for a pass, each with the deadline of its HTLC claims.
    queue: BTreeSet<(Priority, Slot, Option<u32>)>,
    timers: BTreeSet<(Instant, Slot)>,
    /// The running calls of [`Scheduler::update_records`].
    load_count: usize,
    /// The circuits as of the last [`Scheduler::update_records`]. A node has none: it cancels the
    /// offer ids that it does not use.
    circuits: CircuitIndex,
    /// The slots whose record may have changed since `circuits` was updated.
    unindexed_slots: BTreeSet<Slot>,
}

/// The order of passes; the lowest is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Priority {
    /// Whether the ledger shows nothing left to claim.
    is_settled: bool,
    /// Consecutive failed passes. Channels that keep failing take turns, whatever their deadlines.
    failure_count: u32,
    /// The height of the first HTLC deadline, or of the end of a breach's contest delay.
    deadline: u32,
}

struct Entry {
    record: ChannelRecord,
    funding_outpoint: OutPoint,
    /// The key of the slot in [`Table::index`].
    min_expiry: Option<u32>,
    preimages: ReportedPreimages,
    /// The last secret that the peer sent, unverified.
    remote_secret: Option<RemoteSecret>,
    /// Set once the channel needs passes.
    task: Option<Box<ResolutionTask>>,
}

struct ResolutionTask {
    reason: CloseReason,
    /// `None` while a pass runs.
    cache: Option<PassCache>,
    /// Whether the slot is in the queue, or enters it after the running pass.
    is_due: bool,
    timer: Option<Instant>,
    retry_delay: Duration,
    failure_count: u32,
    finished_pass_count: u64,
    waiters: Vec<oneshot::Sender<CloseResult>>,
    status: Option<ResolutionStatus>,
    abandoned_value_at_risk_sat: Option<u64>,
    /// Whether the record has gained an offered HTLC since the start of the last pass.
    has_unreported_offer: bool,
    /// Whether the channel is resolved too deeply for a reorganization.
    is_final: bool,
}

impl Scheduler {
    pub fn new(
        backend: Arc<dyn Backend>,
        chain_tracker: ChainTracker,
        config: OnChainConfig,
        events: mpsc::Sender<OnChainEvent>,
    ) -> Self {
        Self {
            wallet: Wallet::new(backend.clone(), chain_tracker.clone()),
            fee_estimator: FeeEstimator::new(chain_tracker.get_rpc().clone()),
            backend,
            chain_tracker,
            events,
            config,
            claimable_htlcs: Mutex::default(),
            free_outputs_lock: Mutex::default(),
            table: Mutex::default(),
            wakeup: Notify::new(),
            pass_finished: Notify::new(),
        }
    }

    /// Starts no pass until all `records` are in the table. The last pass on a channel can find a
    /// preimage that only a later record needs.
    pub fn update_records(&self, records: impl IntoIterator<Item = ChannelRecord>) {
        self.table.lock().load_count += 1;
        for record in records {
            self.update_record(record);
        }
        self.update_free_outputs();
        let mut table = self.table.lock();
        table.update_routes();
        table.load_count -= 1;
        self.wakeup.notify_one();
    }

    pub fn update_record(&self, record: ChannelRecord) {
        let Some(channel) = &record.state.channel else {
            return;
        };
        let (slot, funding_outpoint, is_close_requested) = (
            record.state.slot,
            channel.parameters().funding_outpoint,
            record.is_close_requested,
        );
        let min_funding_height = channel.setup.get_min_funding_height();
        let mut table = self.table.lock();
        let is_new = !table.entries.contains_key(&slot);
        let is_changed = match table.entries.get_mut(&slot) {
            Some(entry) => entry.update_record(record),
            None => {
                self.chain_tracker
                    .watch_funding(funding_outpoint, min_funding_height);
                table.index.insert_funding_outpoint(slot, funding_outpoint);
                table.entries.insert(
                    slot,
                    Entry {
                        record,
                        funding_outpoint,
                        min_expiry: None,
                        preimages: ReportedPreimages::default(),
                        remote_secret: None,
                        task: None,
                    },
                );
                true
            }
        };
        if !self.config.has_current_states {
            table.unindexed_slots.insert(slot);
        }
        if is_changed {
            table.update_min_expiry(slot);
        }
        let is_closing = table.closing_slots.contains(&slot);
        let is_new_request =
            is_close_requested && table.record_close_reason(slot, CloseReason::Requested);
        if (is_closing && is_changed) || is_new_request {
            self.schedule_pass(&mut table, slot, CloseReason::Requested);
        } else if is_new && self.chain_tracker.get_spend(&funding_outpoint).is_found() {
            // The chain tracker announces no change for a spend that it knew before the record arrived.
            self.schedule_pass(&mut table, slot, CloseReason::FundingSpent);
        }
    }

    pub fn add_remote_secret(&self, slot: Slot, secret: RemoteSecret) {
        let mut table = self.table.lock();
        if let Some(entry) = table.entries.get_mut(&slot)
            && entry.remote_secret.replace(secret) != Some(secret)
            && entry.task.is_some()
        {
            self.schedule_pass(&mut table, slot, CloseReason::Requested);
        }
    }

    pub fn get_remote_secret(&self, slot: Slot) -> Option<RemoteSecret> {
        self.table.lock().entries.get(&slot)?.remote_secret
    }

    pub fn get_abandoned_value_at_risk_sat(&self, slot: Slot) -> Option<u64> {
        let mut table = self.table.lock();
        let task = table.get_task(slot)?;
        // A pass that is due or running may have a new preimage or a lower estimate.
        (task.abandoned_value_at_risk_sat).filter(|_| !task.is_due && task.cache.is_some())
    }

    pub fn get_resolution(&self, slot: Slot) -> Option<ResolutionStatus> {
        let mut table = self.table.lock();
        let task = table.get_task(slot)?;
        let mut status = task.status.clone()?;
        // A pass that is due or running may have a new preimage.
        let is_current = !task.is_due && task.cache.is_some();
        status.awaits_only_preimages &= status.is_resolved || is_current;
        Some(status)
    }

    pub fn get_record(&self, slot: Slot) -> Option<ChannelRecord> {
        Some(self.table.lock().entries.get(&slot)?.record.clone())
    }

    pub fn list_states(&self) -> Vec<Arc<SlotState>> {
        let table = self.table.lock();
        Vec::from_iter(
            table
                .entries
                .values()
                .map(|entry| entry.record.state.clone()),
        )
    }

    /// Lists the circuits into `slot` whose forward is neither in its state nor in a pending step.
    pub fn list_circuits_into(&self, slot: Slot) -> Vec<PaymentCircuit> {
        let table = self.table.lock();
        let Some(Entry { record, .. }) = table.entries.get(&slot) else {
            return Vec::new();
        };
        let is_unlisted = |circuit: &PaymentCircuit| {
            !record.list_offered_htlcs().any(|offered| {
                (offered.offer_id, offered.amount_msat) == (circuit.offer_id, circuit.amount_msat)
                    && matches!(offered.backing, Backing::Forward(_))
            })
        };
        Vec::from_iter(
            table
                .circuits
                .list_unused_circuits(record)
                .filter(is_unlisted),
        )
    }

    /// Lists the incoming HTLC, the offer id and the payment hash of each certified circuit into `slot`.
    pub fn list_incoming_htlcs_with_circuits(
        &self,
        slot: Slot,
    ) -> Vec<(IncomingHtlcId, OfferId, [u8; 32])> {
        let mut incoming_htlc_ids = Vec::new();
        for (&incoming_slot, entry) in &self.table.lock().entries {
            let circuits =
                (entry.record.state.list_circuits()).filter(|(_, circuit)| circuit.slot == slot);
            incoming_htlc_ids.extend(circuits.map(|(live, circuit)| {
                let incoming_htlc_id = IncomingHtlcId {
                    slot: incoming_slot,
                    htlc_id: live.htlc.id,
                };
                (incoming_htlc_id, circuit.offer_id, live.htlc.payment_hash)
            }));
        }
        incoming_htlc_ids
    }

    /// Returns the known preimages of the incoming HTLCs of `slot`.
    pub fn collect_preimages(&self, slot: Slot) -> IncomingPreimages {
        self.table.lock().collect_preimages(slot)
    }

    pub fn count_channels(&self) -> usize {
        self.table.lock().entries.len()
    }

    /// Lists the slot and the funding outpoint of each funded channel that is not closing.
    pub fn list_open_channels(&self) -> Vec<(Slot, OutPoint)> {
        let mut channels = Vec::from_iter(
            (self.table.lock().entries.iter())
                .filter(|(_, entry)| entry.task.is_none())
                .map(|(&slot, entry)| (slot, entry.funding_outpoint)),
        );
        channels.retain(|(_, outpoint)| self.may_be_open(outpoint));
        channels
    }

    /// A failed look-up counts as unspent: a needless close attempt is cheaper than a missed deadline.
    fn may_be_open(&self, funding_outpoint: &OutPoint) -> bool {
        self.chain_tracker.get_search_stage(funding_outpoint) == Some(SearchStage::Failed)
            || self
                .chain_tracker
                .get_unspent_output(funding_outpoint)
                .is_found()
    }

    fn compute_deadline(&self, table: &Table, slot: Slot, limits: &Limits) -> Option<Deadline> {
        let record = &table.entries.get(&slot)?.record;
        compute_deadline(
            record,
            &table.collect_preimages(slot),
            table.circuits.list_unused_circuits(record),
            limits,
            &self.config,
        )
    }
}

impl Table {
    fn update_routes(&mut self) {
        for slot in std::mem::take(&mut self.unindexed_slots) {
            let record = &self.entries[&slot].record;
            let certified = record.state.list_circuits().map(|(_, circuit)| circuit);
            let circuits = certified.chain(record.pending_circuits.iter().copied());
            self.circuits.replace_circuits(slot, circuits);
        }
    }

    fn update_min_expiry(&mut self, slot: Slot) {
        if let Some(entry) = self.entries.get_mut(&slot) {
            let min_expiry = compute_min_expiry(&entry.record);
            let previous = std::mem::replace(&mut entry.min_expiry, min_expiry);
            self.index.replace_min_expiry(slot, previous, min_expiry);
        }
    }

    /// Replaces [`CloseReason::FundingSpent`], which requests no force close, with `reason`. Returns
    /// whether `reason` is the first request for `slot`.
    fn record_close_reason(&mut self, slot: Slot, reason: CloseReason) -> bool {
        let Some(task) = self.get_task(slot) else {
            return true;
        };
        let is_first_request = task.reason == CloseReason::FundingSpent;
        if is_first_request {
            task.reason = reason;
        }
        is_first_request
    }

    fn get_task(&mut self, slot: Slot) -> Option<&mut ResolutionTask> {
        self.entries.get_mut(&slot)?.task.as_deref_mut()
    }

    fn collect_preimages(&self, slot: Slot) -> IncomingPreimages {
        let Some(entry) = self.entries.get(&slot) else {
            return IncomingPreimages::default();
        };
        let find_record = |slot| Some(&self.entries.get(&slot)?.record);
        entry
            .preimages
            .collect_preimages(&entry.record, find_record)
    }
}

impl Entry {
    /// Merges `record`, and returns whether the entry changed. If that adds an offered HTLC to a closing
    /// channel, the task needs another pass, because only a pass reports the outcome of that HTLC.
    fn update_record(&mut self, record: ChannelRecord) -> bool {
        let collect_offer_ids = |record: &ChannelRecord| {
            BTreeSet::from_iter(record.list_offered_htlcs().map(|offered| offered.offer_id))
        };
        let known_offer_ids = self.task.is_some().then(|| collect_offer_ids(&self.record));
        let is_changed = self.merge_record(record);
        if let (Some(task), Some(known_offer_ids)) = (&mut self.task, known_offer_ids)
            && !collect_offer_ids(&self.record).is_subset(&known_offer_ids)
        {
            task.has_unreported_offer = true;
            if std::mem::take(&mut task.is_final) {
                task.cache = Some(PassCache::default());
            }
        }
        is_changed
    }

    /// Keeps the later state, the pending steps that may follow it, and the versions of ballots.
    /// Returns whether any of them changed.
    fn merge_record(&mut self, mut record: ChannelRecord) -> bool {
        let is_newer = record.state.sequence > self.record.state.sequence;
        if is_newer {
            self.record.state = record.state;
        }
        // A voter's lock on a step lasts until a later certificate, so a new report replaces the old.
        let sequence = self.record.state.sequence;
        record
            .pending_steps
            .retain(|signed| signed.step.header.sequence > sequence);
        let has_new_steps = record
            .pending_steps
            .iter()
            .any(|signed| !self.record.pending_steps.contains(signed));
        if is_newer || has_new_steps {
            self.record.pending_steps = record.pending_steps;
        }
        // A circuit can be new although its step is not, once the step's settings are known.
        if is_newer || !record.pending_circuits.is_empty() {
            self.record.pending_circuits = record.pending_circuits;
        }
        // Every read of a quorum has the version that closes, so new versions replace the old.
        let has_new_versions = (record.ballot_versions.iter())
            .any(|version| !self.record.ballot_versions.contains(version));
        if has_new_versions {
            self.record.ballot_versions = record.ballot_versions;
        }
        is_newer || has_new_steps || has_new_versions
    }
}

impl ResolutionTask {
    fn new(reason: CloseReason) -> Self {
        Self {
            reason,
            cache: Some(PassCache::default()),
            is_due: false,
            timer: None,
            retry_delay: MIN_RETRY_DELAY,
            failure_count: 0,
            finished_pass_count: 0,
            waiters: Vec::new(),
            status: None,
            abandoned_value_at_risk_sat: None,
            has_unreported_offer: false,
            is_final: false,
        }
    }
}
