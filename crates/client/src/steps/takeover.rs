//! A node's start: it merges the voters' reports into its log, and then resumes every slot in the
//! background, so that a later step finds its promises and points. See `journal/step-decisions.md`.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_protocol::{Phase, Slot, SlotReport};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::timeout_at;
use tokio_util::sync::CancellationToken;

use crate::Client;
use crate::error::{ClientError, Result};
use crate::slots::{SlotData, SlotEntry};
use crate::steps::driver::StepDriver;

/// The slots whose promises are requested at one time in the background, and as many for callers.
/// They share frames, and on each voter a sync and signatures.
const PROMISE_WINDOW: usize = 2048;

/// How far the start has come.
pub(super) struct Takeover {
    /// Cancelled once an update quorum has reported.
    reported: CancellationToken,
    resumption_permits: Semaphore,
}

impl Default for Takeover {
    fn default() -> Self {
        Self {
            reported: CancellationToken::new(),
            resumption_permits: Semaphore::new(PROMISE_WINDOW),
        }
    }
}

impl Client {
    /// Reads the reports of an update quorum, and resumes the slots. A close quorum shares an honest
    /// voter with the voters of every certified step, so its reports give the latest states.
    pub(crate) async fn run_takeover(self) {
        let voters = self.list_voters().iter();
        let mut readers =
            FuturesUnordered::from_iter(voters.map(|voter| self.read_whole_report(voter)));
        let quorums = self.cluster().quorums();
        for reporter_count in 0..quorums.update {
            if reporter_count == quorums.close {
                self.shared.recovered.cancel();
            }
            self.record_pending_steps(readers.next().await.unwrap_or_default());
        }
        drop(readers);
        self.shared.steps.takeover.reported.cancel();
        self.shared.recovered.cancel();
        self.update_availability();
        let window = Arc::new(Semaphore::new(PROMISE_WINDOW));
        let mut availability = self.subscribe_availability();
        for (slot, entry) in self.list_slots_by_priority() {
            let permit = window.clone().acquire_owned().await.ok();
            availability
                .wait_for(|is_available| *is_available)
                .await
                .ok();
            if let Some(driver) = StepDriver::try_lock_entry(&self, slot, entry) {
                self.spawn(|_| driver.resume_in_background(permit));
            }
        }
        self.warm_points(self.list_slots_by_priority()).await;
    }

    /// Tells whether an update quorum has accepted this process's epoch and reported under it.
    pub(crate) fn has_quorum_reports(&self) -> bool {
        self.shared.log.is_none() || self.shared.steps.takeover.reported.is_cancelled()
    }

    /// Waits for [`Self::has_quorum_reports`], up to the request timeout.
    pub(crate) async fn wait_for_quorum_reports(&self) -> Result<()> {
        let reported = self.shared.steps.takeover.reported.cancelled();
        if self.has_quorum_reports()
            || (timeout_at(self.compute_deadline(), reported).await).is_ok()
        {
            return Ok(());
        }
        self.check_availability()
    }

    /// Bounds the calls that collect a slot's first promises, because a node resumes all its channels
    /// at once. Returns `None` once the background has resumed the slot.
    pub(super) async fn acquire_resumption_permit(
        &self,
        entry: &SlotEntry,
    ) -> Result<Option<SemaphorePermit<'_>>> {
        let permit = self.shared.steps.takeover.resumption_permits.acquire();
        tokio::select! {
            biased;
            _ = entry.resumed.wait() => Ok(None),
            permit = timeout_at(self.compute_deadline(), permit) => match permit {
                Ok(permit) => Ok(permit.ok()),
                Err(_) => Err(ClientError::from_unavailable("other slots are still being resumed")),
            },
        }
    }

    /// Keeps the uncertified steps of `reports` that the current node key has signed. One that too few
    /// voters have to show in the promises is finished too, so that its locks end.
    pub(crate) fn record_pending_steps(&self, reports: Vec<SlotReport>) {
        let node_key = self.get_settings().node_key;
        let pending = reports.into_iter().flat_map(|report| report.pending);
        for signed in pending.filter(|signed| signed.signature.key == node_key) {
            let header = signed.step.header;
            let entry = self.shared.slots.get_or_insert_entry(header.slot);
            let mut data = entry.data.lock();
            if header.sequence >= data.get_step_count()
                && data.pending_steps.iter().all(|step| step.header != header)
            {
                data.pending_steps.push(signed.step.clone());
            }
        }
    }

    /// Lists the slots that will probably have another step, the most urgent first.
    pub(crate) fn list_slots_by_priority(&self) -> Vec<(Slot, Arc<SlotEntry>)> {
        let mut entries = self.shared.slots.list_entries();
        entries.retain(|(_, entry)| compute_priority(&entry.data.lock()).is_some());
        entries.sort_by_cached_key(|(_, entry)| Reverse(compute_priority(&entry.data.lock())));
        entries
    }
}

impl StepDriver {
    /// Holds `permit` only for the promises, because a pending step can wait for other slots.
    async fn resume_in_background(mut self, permit: Option<OwnedSemaphorePermit>) {
        if let Err(error) = self.obtain_promises(&[]).await {
            return tracing::debug!(slot = self.slot, "cannot obtain promises: {error}");
        }
        drop(permit);
        if let Err(error) = self.finish_pending_steps().await {
            tracing::warn!(slot = self.slot, "cannot finish a pending step: {error}");
        }
    }
}

/// Ranks a slot by its pending steps, its HTLCs and its step count. Returns `None` if it is closing.
fn compute_priority(data: &SlotData) -> Option<(bool, usize, u64)> {
    let channel = (data.certified.as_ref()).and_then(|certified| certified.state.channel.as_ref());
    let has_pending_step = !data.pending_steps.is_empty();
    let is_closing = data.close_request.is_some()
        || channel.is_some_and(|channel| channel.phase == Phase::Shutdown);
    let htlc_count = channel.map_or(0, |channel| channel.htlcs.len());
    (has_pending_step || !is_closing).then_some((
        has_pending_step,
        htlc_count,
        data.get_step_count(),
    ))
}
