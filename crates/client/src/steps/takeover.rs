//! A node's start: it merges the voters' reports into its log, and chooses among the steps that
//! earlier processes left pending. See `journal/failover.md`.
//!
//! A voter stays locked on a step until some step with that sequence number is certified. So a
//! process proposes a step only if an update quorum, after it has fenced all earlier processes,
//! reports no lock on another. Then one step can always be completed, however many processes fail.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{Operation, Route, Slot, SlotReport, Step, StepHeader, VoterIndex};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::Client;
use crate::error::{ClientError, Result};
use crate::slots::SlotEntry;

/// How long the reports of an update quorum wait for those of the other connected voters. These can
/// hold a lock that byzantine voters in the quorum hide.
const REPORT_GRACE_PERIOD: Duration = Duration::from_millis(50);

/// How far the start has come.
#[derive(Default)]
pub(crate) struct Takeover {
    /// Cancelled once an update quorum has reported.
    reported: CancellationToken,
    /// Slots with conflicting steps, of which no report so far shows one to be completable.
    undecided_slots: Mutex<BTreeSet<Slot>>,
}

/// The locks in the reports so far.
struct ReportedLocks {
    reporters: VoterSet,
    slots: BTreeMap<Slot, Vec<(VoterIndex, StepHeader)>>,
}

impl ReportedLocks {
    /// Lists the voters that are locked on a step of `slot` for which `is_selected` holds.
    fn list_locked(&self, slot: Slot, is_selected: impl Fn(&StepHeader) -> bool) -> VoterSet {
        let locks = self.slots.get(&slot).into_iter().flatten();
        let selected = locks.filter(|(_, header)| is_selected(header));
        selected.map(|(voter, _)| *voter).collect()
    }
}

impl Client {
    /// Reads the report of every voter, and finishes pending steps. A close quorum shares an honest
    /// voter with the voters of every certified step, so its reports give the latest states.
    pub(crate) async fn recover_records(self) {
        let read_reports = async |voter| (voter, self.read_whole_report(voter).await);
        let voters = self.list_voters().iter();
        let mut readers: FuturesUnordered<_> = voters.map(read_reports).collect();
        let mut locks = ReportedLocks {
            reporters: VoterSet::EMPTY,
            slots: BTreeMap::new(),
        };
        let (takeover, quorums) = (&self.shared.takeover, self.cluster().quorums());
        while let Some((voter, reports)) = readers.next().await {
            self.record_locks(&mut locks, voter, reports);
            if locks.reporters.len() >= quorums.update {
                let grace_end = Instant::now() + REPORT_GRACE_PERIOD;
                while !self.has_quorum_reports()
                    && self.list_connected_voters().difference(locks.reporters) != VoterSet::EMPTY
                    && let Ok(Some((voter, reports))) = timeout_at(grace_end, readers.next()).await
                {
                    self.record_locks(&mut locks, voter, reports);
                }
                let entries = self.decide_slots(&locks);
                takeover.reported.cancel();
                self.shared.recovered.cancel();
                self.update_availability();
                entries
                    .into_iter()
                    .for_each(|entry| self.spawn_finisher(entry));
                if takeover.undecided_slots.lock().is_empty() {
                    return;
                }
            } else if locks.reporters.len() >= quorums.close {
                self.shared.recovered.cancel();
            }
        }
    }

    /// Tells whether the client knows enough of the voters' locks to propose steps.
    pub(crate) fn has_quorum_reports(&self) -> bool {
        self.shared.log.is_none() || self.shared.takeover.reported.is_cancelled()
    }

    /// Waits for [`Self::has_quorum_reports`], up to the request timeout.
    pub(crate) async fn wait_for_quorum_reports(&self) -> Result<()> {
        let reported = self.shared.takeover.reported.cancelled();
        if self.has_quorum_reports()
            || (tokio::time::timeout_at(self.compute_deadline(), reported).await).is_ok()
        {
            return Ok(());
        }
        self.check_availability()
    }

    /// Refuses to propose a pending step of `slot` before it is known to be completable.
    pub(crate) fn check_decided(&self, slot: Slot) -> Result<()> {
        if self.has_quorum_reports() && !self.shared.takeover.undecided_slots.lock().contains(&slot)
        {
            return Ok(());
        }
        Err(ClientError::from_unavailable(format_args!(
            "the pending step of slot {slot} needs the reports of more voters"
        )))
    }

    /// Returns the step that an update quorum is locked on instead of `refused`, which can then never
    /// be certified. Voters that restart take over the lock of a voter that the takeover did not read.
    pub(crate) async fn find_quorum_step(&self, refused: &StepHeader) -> Option<Step> {
        let mut reports: FuturesUnordered<_> = (self.list_connected_voters().iter())
            .map(|voter| self.fetch_slot_report(voter, refused.slot))
            .collect();
        let (mut headers, deadline) = (Vec::new(), self.compute_deadline());
        while let Some(report) = timeout_at(deadline, reports.next()).await.ok()? {
            if let Some(report) = report
                && let [signed] = &report.pending[..]
                && signed.step.header.sequence == refused.sequence
                && signed.step.header != *refused
            {
                headers.push(signed.step.header);
                let equal_headers = headers.iter().filter(|other| **other == signed.step.header);
                if equal_headers.count() >= self.cluster().quorums().update {
                    return Some(signed.step.clone());
                }
            }
        }
        None
    }

    fn record_locks(&self, locks: &mut ReportedLocks, voter: VoterIndex, reports: Vec<SlotReport>) {
        locks.reporters.insert(voter);
        let undecided_slots = self.shared.takeover.undecided_slots.lock().clone();
        // A decided slot may have a step in flight, which a late report must not displace.
        let is_open = |slot| !self.has_quorum_reports() || undecided_slots.contains(&slot);
        for report in reports.into_iter().filter(|report| is_open(report.slot)) {
            let entry = self.shared.slots.get_or_insert_entry(report.slot);
            let mut data = entry.data.lock();
            for signed in report.pending {
                let header = signed.step.header;
                locks
                    .slots
                    .entry(report.slot)
                    .or_default()
                    .push((voter, header));
                if data.pending_steps.iter().all(|step| step.header != header) {
                    data.pending_steps.push(signed.step.clone());
                }
            }
        }
    }

    /// Orders the pending steps of each undecided slot, and returns the slots that can now proceed.
    fn decide_slots(&self, locks: &ReportedLocks) -> Vec<Arc<SlotEntry>> {
        let mut undecided_slots = self.shared.takeover.undecided_slots.lock();
        let mut entries = self.shared.slots.list_entries();
        entries.retain(|(slot, entry)| {
            let is_open = undecided_slots.remove(slot) || !self.has_quorum_reports();
            if !is_open || entry.data.lock().pending_steps.is_empty() {
                return false;
            }
            self.order_steps(*slot, entry, locks) || !undecided_slots.insert(*slot)
        });
        entries.into_iter().map(|(_, entry)| entry).collect()
    }

    /// Puts first the step that the fewest locks block. Returns `false` if more reports must decide.
    fn order_steps(&self, slot: Slot, entry: &SlotEntry, locks: &ReportedLocks) -> bool {
        let (sequence, mut steps) = {
            let data = entry.data.lock();
            (data.get_step_count(), data.pending_steps.clone())
        };
        let quorum = self.cluster().quorums().update;
        // Counts the reporters that can vote for `header`, or for a new step.
        let count_free_voters = |header: Option<&StepHeader>| {
            let is_blocking =
                |locked: &StepHeader| locked.sequence == sequence && Some(locked) != header;
            locks
                .reporters
                .difference(locks.list_locked(slot, is_blocking))
                .len()
        };
        let can_abandon = count_free_voters(None) >= quorum;
        steps.retain(|step| {
            step.header.sequence >= sequence && !(can_abandon && self.has_expired_route(step))
        });
        steps.sort_by_key(|step| std::cmp::Reverse(count_free_voters(Some(&step.header))));
        let next_step = steps.iter().find(|step| step.header.sequence == sequence);
        let is_completable = count_free_voters(next_step.map(|step| &step.header)) >= quorum;
        entry.data.lock().pending_steps = steps;
        is_completable || locks.reporters == self.list_voters()
    }

    /// Tells whether `step` names a ticket that a process which never saw the step has used up.
    /// No state would ever prove that such a forward has failed.
    fn has_expired_route(&self, step: &Step) -> bool {
        let is_expired = |route: &Route| {
            let state = self.get_state(route.slot);
            let channel = state.as_ref().and_then(|state| state.channel.as_ref());
            channel.is_some_and(|channel| !channel.tickets.is_unused(route.ticket))
        };
        step.operations.iter().any(|operation| match operation {
            Operation::RouteHtlc { route, .. } | Operation::RoutePayment { route, .. } => {
                is_expired(route)
            }
            _ => false,
        })
    }

    fn spawn_finisher(&self, entry: Arc<SlotEntry>) {
        self.spawn(async move |client| {
            let _step_guard = entry.step_lock.lock().await;
            if let Err(error) = client.finish_pending_steps(&entry).await {
                tracing::warn!("cannot finish a pending step: {error}");
            }
        });
    }
}
