//! The table of channels, and the queue that runs the resolver on them in order of deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{OutPoint, Txid};
use lnquorum_channel::Side;
use lnquorum_ledger::{FinalView, Follower, LedgerView, SearchStage};
use lnquorum_protocol::{
    Backing, Limits, LiveHtlc, PreimageHeights, RemoteSecret, Route, Slot, SlotState, Source,
    Ticket,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::deadlines::{Deadline, compute_deadline};
use crate::fees::FeeEstimator;
use crate::preimages::{IncomingPreimages, ReportedPreimages};
use crate::resolver::{Pass, PassCache, Progress};
use crate::routes::RouteIndex;
use crate::slot_index::{SlotIndex, compute_min_expiry};
use crate::stake::{ClaimableHtlcs, is_fulfillment_effective};
use crate::{
    Backend, ChannelRecord, CloseReason, OnChainConfig, OnChainError, OnChainEvent,
    ResolutionStatus, Role, Wallet,
};

const MAX_CONCURRENT_PASS_COUNT: usize = 256;
/// The rest of the passes are reserved for channels that have funds at stake and have not failed.
const MAX_BACKGROUND_PASS_COUNT: usize = 192;
const MAX_CLOSE_WAITER_COUNT: usize = 16;
/// How often a channel with unconfirmed transactions is checked for an eviction or a fee rise.
const MEMPOOL_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

type CloseResult = Result<Txid, OnChainError>;

pub(super) struct Scheduler {
    pub backend: Arc<dyn Backend>,
    pub follower: Follower,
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
    /// The routes as of the last [`Scheduler::update_records`]. A node has none: it cancels the
    /// tickets that it does not use.
    routes: RouteIndex,
    /// The slots whose record may have changed since `routes` was updated.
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

impl Priority {
    fn get_max_pass_count(&self) -> usize {
        match self.is_settled || self.failure_count > 0 {
            true => MAX_BACKGROUND_PASS_COUNT,
            false => MAX_CONCURRENT_PASS_COUNT,
        }
    }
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
    abandoned_stake_sat: Option<u64>,
    /// Whether the channel is resolved too deeply for a reorganization.
    is_final: bool,
}

impl Scheduler {
    pub fn new(
        backend: Arc<dyn Backend>,
        follower: Follower,
        config: OnChainConfig,
        events: mpsc::Sender<OnChainEvent>,
    ) -> Self {
        Self {
            wallet: Wallet::new(backend.clone(), follower.clone()),
            fee_estimator: FeeEstimator::new(follower.get_rpc().clone()),
            backend,
            follower,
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
            Some(entry) => entry.merge_record(record),
            None => {
                self.follower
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
        } else if is_new && self.follower.get_spend(&funding_outpoint).is_found() {
            // The follower announces no change for a spend that it knew before the record arrived.
            self.schedule_pass(&mut table, slot, CloseReason::FundingSpent);
        }
    }

    pub fn add_preimage(&self, slot: Slot, htlc_id: Option<u64>, preimage: [u8; 32]) {
        let mut table = self.table.lock();
        let Some(Entry {
            record,
            preimages,
            task,
            ..
        }) = table.entries.get_mut(&slot)
        else {
            return;
        };
        if task.is_none() {
            preimages.prune_preimages(record);
        }
        if preimages.insert_preimage(htlc_id, preimage) && task.is_some() {
            self.schedule_pass(&mut table, slot, CloseReason::Requested);
        }
    }

    /// Gives each of `preimages`, by payment hash, to every incoming HTLC on it.
    pub fn distribute_preimages(&self, preimages: &BTreeMap<[u8; 32], [u8; 32]>) {
        let mut matches = Vec::new();
        for (&slot, entry) in &self.table.lock().entries {
            let htlcs = entry.record.list_live_htlcs().map(|live| &live.htlc);
            let incoming = htlcs.filter(|htlc| htlc.offerer == Side::Remote);
            matches.extend(incoming.filter_map(|htlc| {
                Some((slot, Some(htlc.id), *preimages.get(&htlc.payment_hash)?))
            }));
        }
        for (slot, htlc_id, preimage) in matches {
            self.add_preimage(slot, htlc_id, preimage);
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

    pub fn request_close(
        &self,
        slot: Slot,
    ) -> Result<oneshot::Receiver<CloseResult>, OnChainError> {
        let mut table = self.table.lock();
        if table
            .entries
            .get(&slot)
            .is_none_or(|entry| entry.record.state.get_next_local_number() == 0)
        {
            return Err(OnChainError::Refused(format!(
                "slot {slot} holds no commitment"
            )));
        }
        table.record_close_reason(slot, CloseReason::Requested);
        self.schedule_pass(&mut table, slot, CloseReason::Requested);
        let (sender, receiver) = oneshot::channel();
        match table.get_task(slot) {
            Some(task) if task.is_final => drop(
                task.status
                    .as_ref()
                    .map(|status| sender.send(Ok(status.closing_txid))),
            ),
            Some(task) if task.waiters.len() < MAX_CLOSE_WAITER_COUNT => task.waiters.push(sender),
            _ => {
                return Err(OnChainError::Unavailable(format!(
                    "{MAX_CLOSE_WAITER_COUNT} closes of slot {slot} are pending"
                )));
            }
        }
        Ok(receiver)
    }

    pub fn get_abandoned_stake_sat(&self, slot: Slot) -> Option<u64> {
        let mut table = self.table.lock();
        let task = table.get_task(slot)?;
        // A pass that is due or running may have a new preimage or a lower estimate.
        (task.abandoned_stake_sat).filter(|_| !task.is_due && task.cache.is_some())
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

    /// Lists the routes into `slot` whose forward is neither in its state nor in a pending step.
    pub fn list_routes_into(&self, slot: Slot) -> Vec<Route> {
        let table = self.table.lock();
        let Some(Entry { record, .. }) = table.entries.get(&slot) else {
            return Vec::new();
        };
        let is_unlisted = |route: &Route| {
            !record.list_offered_htlcs().any(|offered| {
                (offered.ticket, offered.amount_msat) == (route.ticket, route.amount_msat)
                    && matches!(offered.backing, Backing::Forward(_))
            })
        };
        Vec::from_iter(table.routes.list_unused_routes(record).filter(is_unlisted))
    }

    /// Lists the source, the ticket and the payment hash of each certified route into `slot`.
    pub fn list_route_sources(&self, slot: Slot) -> Vec<(Source, Ticket, [u8; 32])> {
        let mut sources = Vec::new();
        for (&source_slot, entry) in &self.table.lock().entries {
            let routes = (entry.record.state.list_routes()).filter(|(_, route)| route.slot == slot);
            sources.extend(routes.map(|(live, route)| {
                let source = Source {
                    slot: source_slot,
                    htlc_id: live.htlc.id,
                };
                (source, route.ticket, live.htlc.payment_hash)
            }));
        }
        sources
    }

    /// Returns the known preimages of the incoming HTLCs of `slot`.
    pub fn collect_preimages(&self, slot: Slot) -> IncomingPreimages {
        self.table.lock().collect_preimages(slot)
    }

    pub fn has_preimage(&self, source: Source, payment_hash: [u8; 32]) -> bool {
        (self.table.lock().entries.get(&source.slot))
            .is_some_and(|entry| entry.preimages.has_preimage(source.htlc_id, payment_hash))
    }

    /// Records and returns the incoming HTLCs of `slot` that count toward its stake at `height`.
    pub fn update_claimable_htlcs(&self, slot: Slot, height: u32) -> ClaimableHtlcs {
        // The peer may not have timed an HTLC out, so only a process that distrusts the node
        // rejects a late preimage.
        let height = match self.config.role {
            Role::Node | Role::Recovery => 0,
            Role::Watchtower => height,
        };
        let table = self.table.lock();
        let mut by_slot = self.claimable_htlcs.lock();
        let mut claimable = by_slot.remove(&slot).unwrap_or_default();
        if let Some(Entry { record, .. }) = table.entries.get(&slot) {
            let is_paid = |live: &LiveHtlc| self.is_forward_paid(&table, slot, live);
            claimable.record_preimages(record, &table.collect_preimages(slot), height, is_paid);
        }
        if !claimable.htlcs.is_empty() {
            by_slot.insert(slot, claimable.clone());
        }
        claimable
    }

    /// Runs [`Self::update_claimable_htlcs`] on all channels, so that an outage before a close
    /// makes no known preimage late.
    pub fn record_claimable_htlcs(&self) {
        if let Some(height) = self.follower.get_height() {
            for state in self.list_states() {
                self.update_claimable_htlcs(state.slot, height);
            }
        }
    }

    /// Counts the incoming HTLCs of `slot` toward its stake if `heights` shows a timely record.
    pub fn record_preimage_heights(&self, slot: Slot, heights: &PreimageHeights) {
        if let Some(Entry { record, .. }) = self.table.lock().entries.get(&slot) {
            (self.claimable_htlcs.lock().entry(slot).or_default()).record_heights(record, heights);
        }
    }

    /// Tells whether the forward of `incoming`, an HTLC of `slot`, is claimed on the ledger, or has a
    /// fulfillment that [takes effect](is_fulfillment_effective).
    fn is_forward_paid(&self, table: &Table, slot: Slot, incoming: &LiveHtlc) -> bool {
        let Some(route) = incoming.get_route() else {
            return false;
        };
        let state = (table.entries.get(&route.slot)).map(|entry| &entry.record.state);
        let outgoing = state.and_then(|state| Some((state, state.channel.as_ref()?)));
        outgoing.is_some_and(|(state, channel)| {
            let payment_hash = &incoming.htlc.payment_hash;
            let is_claimed = (channel.find_offered_htlc(route.ticket)).is_some_and(|live| {
                live.htlc.amount_msat == route.amount_msat
                    && live.htlc.payment_hash == *payment_hash
            }) && channel.has_confirmed_claim(payment_hash, &self.follower);
            let mut sources = channel.tickets.fulfilled.iter().map(|item| item.source);
            is_claimed
                || sources.any(|source| (source.slot, source.htlc_id) == (slot, incoming.htlc.id))
                    && is_fulfillment_effective(state, channel, route, &self.follower)
        })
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

    /// Lists the channels that are closing or have a spent funding output.
    pub fn list_closing_slots(&self) -> BTreeSet<Slot> {
        let spent_outpoints = self.follower.list_spent_outpoints();
        let table = self.table.lock();
        let spent_slots =
            (spent_outpoints.into_iter()).flat_map(|spent| table.index.list_funded_slots(spent));
        BTreeSet::from_iter(spent_slots.chain(table.closing_slots.iter().copied()))
    }

    /// Lists a superset of the channels that have reached a deadline at `height`, whichever
    /// preimages are known.
    pub fn list_expiring_slots(&self, height: u32) -> BTreeSet<Slot> {
        let horizon = height.saturating_add(self.backend.get_limits().min_expiry_gap_blocks);
        let table = self.table.lock();
        let expiring_slots = table.index.list_expiring_slots(horizon);
        BTreeSet::from_iter(expiring_slots.chain(table.routes.list_expiring_slots(horizon)))
    }

    /// Schedules a pass on each of [`Self::list_closing_slots`].
    fn check_spends(&self) {
        for slot in self.list_closing_slots() {
            self.schedule_pass(&mut self.table.lock(), slot, CloseReason::FundingSpent);
        }
    }

    /// Runs a new pass on every closing channel, and returns the number of channels whose pass failed.
    pub async fn resolve_closing_channels(&self) -> u32 {
        self.check_spends();
        let expected_counts = {
            let table = self.table.lock();
            Vec::from_iter(table.closing_slots.iter().filter_map(|&slot| {
                let task = table.entries.get(&slot)?.task.as_ref()?;
                let pending_count = u64::from(task.is_due) + u64::from(task.cache.is_none());
                Some((slot, task.finished_pass_count + pending_count))
            }))
        };
        let mut failing_count = 0;
        for (slot, expected_count) in expected_counts {
            loop {
                let pass_finished = self.pass_finished.notified();
                if let Some(task) = self.table.lock().get_task(slot)
                    && (task.is_final || task.finished_pass_count >= expected_count)
                {
                    failing_count += u32::from(task.failure_count > 0);
                    break;
                }
                pass_finished.await;
            }
        }
        failing_count
    }

    /// Starts closing every open channel that has reached a deadline. The records must be current:
    /// an HTLC in an old one may have been settled since.
    pub fn check_deadlines(&self) {
        if let Some(height) = self.follower.get_height() {
            self.check_deadlines_at(height);
        }
    }

    /// Like [`Self::check_deadlines`], for records that were current at `height`.
    pub fn check_deadlines_at(&self, height: u32) {
        let limits = self.backend.get_limits();
        // The lock is taken for one channel at a time, so that updates are not delayed.
        for slot in self.list_expiring_slots(height) {
            // A step can be certified after its submitter has stopped waiting, or has restarted.
            if self.config.has_current_states
                && let Some(state) = self.backend.get_known_state(slot)
            {
                self.update_record(ChannelRecord::new(state));
            }
            let mut table = self.table.lock();
            if let Some(entry) = table.entries.get(&slot)
                && (entry.task.as_ref()).is_none_or(|task| task.reason == CloseReason::FundingSpent)
                && self.may_be_open(&entry.funding_outpoint)
                && self
                    .compute_deadline(&table, slot, &limits)
                    .is_some_and(|deadline| deadline.close_height <= height)
            {
                table.record_close_reason(slot, CloseReason::HtlcDeadline);
                self.schedule_pass(&mut table, slot, CloseReason::HtlcDeadline);
            }
        }
    }

    /// A failed look-up counts as unspent: a needless close attempt is cheaper than a missed deadline.
    fn may_be_open(&self, funding_outpoint: &OutPoint) -> bool {
        self.follower.get_search_stage(funding_outpoint) == Some(SearchStage::Failed)
            || self
                .follower
                .get_unspent_output(funding_outpoint)
                .is_found()
    }

    /// Runs passes until the future is dropped.
    pub async fn run(self: Arc<Self>) {
        let mut changes = self.follower.subscribe_changes();
        changes.mark_changed();
        let mut passes = JoinSet::new();
        loop {
            let next_timer = self.start_passes(&mut passes);
            tokio::select! {
                biased;
                Ok(()) = changes.changed() => {
                    self.update_free_outputs();
                    self.check_spends();
                    if self.config.has_current_states {
                        self.check_deadlines();
                    }
                }
                Some(result) = passes.join_next() => {
                    // A pass that panicked would leave its channel unwatched.
                    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
                }
                () = self.wakeup.notified() => {}
                () = tokio::time::sleep_until(next_timer) => {}
            }
        }
    }

    fn compute_deadline(&self, table: &Table, slot: Slot, limits: &Limits) -> Option<Deadline> {
        let record = &table.entries.get(&slot)?.record;
        compute_deadline(
            record,
            &table.collect_preimages(slot),
            table.routes.list_unused_routes(record),
            limits,
            &self.config,
        )
    }

    /// Queues a pass. `reason` counts only if the channel was not closing.
    fn schedule_pass(&self, table: &mut Table, slot: Slot, reason: CloseReason) {
        let Some(entry) = table.entries.get_mut(&slot) else {
            return;
        };
        table.closing_slots.insert(slot);
        let task = entry
            .task
            .get_or_insert_with(|| Box::new(ResolutionTask::new(reason)));
        if task.is_final || std::mem::replace(&mut task.is_due, true) || task.cache.is_none() {
            return;
        }
        let deadline = self.compute_deadline(table, slot, &self.backend.get_limits());
        let deadline = deadline.map(|deadline| deadline.claim_height);
        let priority = self.compute_priority(&table.entries[&slot], deadline);
        table.queue.insert((priority, slot, deadline));
        self.wakeup.notify_one();
    }

    fn compute_priority(&self, entry: &Entry, htlc_deadline: Option<u32>) -> Priority {
        let task = entry.task.as_deref();
        let status = task.and_then(|task| task.status.as_ref());
        let mut priority = Priority {
            is_settled: status.is_some_and(|status| status.is_resolved),
            failure_count: task.map_or(0, |task| task.failure_count),
            deadline: htlc_deadline.unwrap_or(u32::MAX),
        };
        if let Some(spend) = self
            .follower
            .get_spend(&entry.funding_outpoint)
            .into_found()
            && let Some(height) = self.follower.get_height()
            && let Some(channel) = &entry.record.state.channel
            && (channel
                .setup
                .context
                .extract_commitment_number(&spend.transaction))
            .is_some_and(|number| number < channel.history.count)
        {
            let view = FinalView {
                ledger: &self.follower,
                depth: 1,
                wallet_script: self.backend.get_cluster().wallet_script(),
            };
            let delay = u32::from(channel.parameters().get_contest_delay(Side::Remote));
            priority.is_settled = view.is_breach_settled(&spend.transaction);
            priority.deadline =
                (priority.deadline).min((height + delay).saturating_sub(spend.depth));
        }
        priority
    }

    /// Starts queued passes up to the concurrency limit, and returns when the next timer is due.
    fn start_passes(self: &Arc<Self>, passes: &mut JoinSet<()>) -> Instant {
        let (mut table, now) = (self.table.lock(), Instant::now());
        while let Some(&(_, slot)) = table.timers.first().filter(|(due, _)| *due <= now) {
            table.timers.pop_first();
            self.schedule_pass(&mut table, slot, CloseReason::Requested);
        }
        while let Some(&(priority, slot, deadline)) = table.queue.first()
            && table.load_count == 0
            && passes.len() < priority.get_max_pass_count()
        {
            table.queue.pop_first();
            let Some(task) = table.get_task(slot) else {
                continue;
            };
            let Some(mut cache) = task.cache.take() else {
                continue;
            };
            task.is_due = false;
            let (scheduler, reason, waiters) =
                (self.clone(), task.reason, std::mem::take(&mut task.waiters));
            passes.spawn(async move {
                let result = Pass {
                    scheduler: &scheduler,
                    slot,
                    reason,
                    deadline,
                    cache: &mut cache,
                }
                .run()
                .await;
                let reply = result.clone().map(|progress| progress.spending_txid);
                for waiter in waiters {
                    // The caller may have stopped waiting.
                    let _ = waiter.send(reply.clone());
                }
                scheduler.finish_pass(slot, cache, result);
            });
        }
        table
            .timers
            .first()
            .map_or(now + MEMPOOL_CHECK_INTERVAL, |(due, _)| *due)
    }

    fn finish_pass(&self, slot: Slot, cache: PassCache, result: Result<Progress, OnChainError>) {
        let mut table = self.table.lock();
        let Table {
            entries, timers, ..
        } = &mut *table;
        let Some(Entry {
            task: Some(task), ..
        }) = entries.get_mut(&slot)
        else {
            return;
        };
        task.finished_pass_count += 1;
        self.pass_finished.notify_waiters();
        task.status = cache.status.clone();
        task.cache = Some(cache);
        task.abandoned_stake_sat = None;
        let delay = match result {
            Err(OnChainError::NotWorthFee { stake_sat }) => {
                (task.abandoned_stake_sat, task.failure_count) = (Some(stake_sat), 0);
                None
            }
            Err(OnChainError::AwaitingBlock(_)) => {
                task.failure_count = 0;
                None
            }
            Ok(progress) => {
                (task.retry_delay, task.is_final) = (MIN_RETRY_DELAY, progress.is_final);
                task.failure_count = 0;
                if progress.is_final {
                    // The outpoint stays watched, so that a restart finds its spend in the index.
                    task.cache = None;
                    task.waiters
                        .drain(..)
                        .for_each(|waiter| drop(waiter.send(Ok(progress.spending_txid))));
                }
                progress
                    .has_unconfirmed_transactions
                    .then_some(MEMPOOL_CHECK_INTERVAL)
            }
            Err(error) => {
                task.failure_count = task.failure_count.saturating_add(1);
                let delay = task.retry_delay;
                task.retry_delay = MAX_RETRY_DELAY.min(delay * 2);
                if task.retry_delay == MAX_RETRY_DELAY && delay < MAX_RETRY_DELAY {
                    tracing::warn!(slot, %error, "on-chain resolution keeps failing; retrying");
                } else {
                    tracing::debug!(slot, %error, "on-chain resolution failed; retrying");
                }
                Some(delay)
            }
        };
        if let Some(due) =
            std::mem::replace(&mut task.timer, delay.map(|delay| Instant::now() + delay))
        {
            timers.remove(&(due, slot));
        }
        timers.extend(task.timer.map(|due| (due, slot)));
        if std::mem::take(&mut task.is_due) {
            self.schedule_pass(&mut table, slot, CloseReason::Requested);
        }
    }
}

impl Table {
    fn update_routes(&mut self) {
        for slot in std::mem::take(&mut self.unindexed_slots) {
            let record = &self.entries[&slot].record;
            let certified = record.state.list_routes().map(|(_, route)| route);
            let routes = certified.chain(record.pending_routes.iter().copied());
            self.routes.replace_routes(slot, routes);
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
        // A route can be new although its step is not, once the step's settings are known.
        if is_newer || !record.pending_routes.is_empty() {
            self.record.pending_routes = record.pending_routes;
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
            abandoned_stake_sat: None,
            is_final: false,
        }
    }
}
