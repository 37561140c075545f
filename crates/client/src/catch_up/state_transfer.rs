//! Brings a starting or lagging voter up to date. See `journal/catch-up.md`.
//!
//! A starting voter needs the reports of other voters, and a report holds every state that the
//! voter lacks. So the coordinator first sends its own copy of each missing state, once, and the
//! reports follow behind with only what has changed since.

use std::future::{pending, ready};
use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{Stream, StreamExt, stream};
use lnquorum_protocol::{
    MAX_REPORT_BYTES, REPORT_SLOT_COUNT, Refusal, Request, Response, Slot, VoterIndex, check_size,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::Client;

/// States in flight to a starting voter, which has no votes to delay: about 3 MB.
const STARTING_WINDOW: usize = 512;

/// States in flight to a lagging voter, few enough not to delay its votes.
const LAGGING_WINDOW: usize = 32;

/// Pages of step counts that are requested ahead.
const STEP_COUNT_WINDOW: usize = 8;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(10);
const REPORT_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A voter that has fewer steps than were certified this long ago lags on an unknown slot.
const LAG_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// One item of the comparison of a voter's slots with the coordinator's, in slot order.
enum Comparison {
    /// The voter lacks this slot's latest state.
    Missing(Slot),
    /// The slots below this one are compared.
    PageEnd(Slot),
    /// The voter has not answered.
    Failed,
}

impl Client {
    /// Completes each start of `voter`. `challenge` is `Some` while it is starting.
    pub(crate) async fn run_report_relay(
        &self,
        voter: VoterIndex,
        mut challenge: watch::Receiver<Option<[u8; 32]>>,
    ) {
        loop {
            let is_starting = challenge.borrow_and_update().is_some();
            let relay = async {
                if is_starting {
                    self.complete_start(voter).await;
                }
                pending::<()>().await
            };
            tokio::select! {
                biased;
                result = challenge.changed() => if result.is_err() { return },
                () = relay => {}
            }
        }
    }

    /// Sends a voting `voter` the certified states that it has missed. It never returns.
    pub(crate) async fn run_catch_up(&self, voter: VoterIndex) {
        self.wait_until_recovered().await;
        let mut lag_check = Some((Instant::now(), self.shared.slots.get_step_count()));
        loop {
            if self.send_missed_states(voter).await {
                continue;
            }
            sleep(POLL_INTERVAL).await;
            if let Some((time, step_count)) = lag_check
                && time.elapsed() >= LAG_CHECK_INTERVAL
            {
                // A byzantine voter could claim to lack everything, so a connection gets one transfer.
                lag_check = (!self.mark_unknown_lag(voter, step_count).await)
                    .then(|| (Instant::now(), self.shared.slots.get_step_count()));
            }
        }
    }

    async fn complete_start(&self, voter: VoterIndex) {
        let (sender, receiver) = watch::channel(0);
        let reporters = self.list_voters().iter().filter(|other| *other != voter);
        let relays = reporters.map(async |reporter| {
            loop {
                while !self.lock_link(reporter).is_connected() {
                    sleep(CONNECTION_POLL_INTERVAL).await;
                }
                if let Some(()) = self.relay_reports(reporter, voter, receiver.clone()).await {
                    return self.request_status(voter);
                }
                sleep(REPORT_RETRY_INTERVAL).await;
            }
        });
        let transfer = async {
            self.transfer_states(voter, &sender).await;
            sender.send_replace(Slot::MAX);
        };
        join(transfer, join_all(relays)).await;
    }

    /// Sends a starting `voter` the states that it lacks, and publishes in `transferred_end` the
    /// slot below which it has them. It stops at the first failure, and leaves the rest to the reports.
    async fn transfer_states(&self, voter: VoterIndex, transferred_end: &watch::Sender<Slot>) {
        let transfers = self.compare_slots(voter).map(async |comparison| {
            let slot = match comparison {
                Comparison::Missing(slot) => slot,
                Comparison::PageEnd(end) => return Some(end),
                Comparison::Failed => return None,
            };
            // Unmarked before the state is read, so that a later step marks the slot again.
            self.lock_link(voter).lagging_slots.remove(&slot);
            let response = self.start_transfer(voter, Request::Adopt(self.get_certified(slot)?));
            matches!(response.await, Some(Response::Recorded)).then_some(slot)
        });
        let mut transfers = pin!(transfers.buffered(STARTING_WINDOW));
        while let Some(Some(end)) = transfers.next().await {
            transferred_end.send_replace(end);
        }
    }

    /// Compares the step counts of `voter` with the coordinator's, one page after another.
    fn compare_slots(&self, voter: VoterIndex) -> impl Stream<Item = Comparison> {
        let slots = &self.shared.slots;
        let end = slots
            .get_last_slot()
            .map_or(0, |slot| slot.saturating_add(1));
        let end = end.min(self.get_settings().limits.max_slot_count);
        stream::iter((0..end).step_by(REPORT_SLOT_COUNT as usize))
            .map(move |first_slot| {
                let response = self.start_transfer(voter, Request::GetStepCounts { first_slot });
                async move { (first_slot, response.await) }
            })
            .buffered(STEP_COUNT_WINDOW)
            .flat_map(move |(first_slot, response)| {
                let Some(Response::StepCounts(voter_counts)) = response else {
                    return stream::iter(vec![Comparison::Failed]);
                };
                let page = first_slot..first_slot.saturating_add(REPORT_SLOT_COUNT);
                let voter_counts = voter_counts.into_iter().chain(std::iter::repeat(0));
                let counts = slots.list_step_counts(page.clone()).into_iter();
                let missing = (page.clone().zip(counts.zip(voter_counts)))
                    .filter(|(_, (own_count, voter_count))| voter_count < own_count)
                    .map(|(slot, _)| Comparison::Missing(slot));
                stream::iter(Vec::from_iter(
                    missing.chain([Comparison::PageEnd(page.end)]),
                ))
            })
    }

    /// Carries all pages of the report of `reporter` to the starting `voter`, which verifies them.
    /// A page is requested only once its slots are below `transferred_end`.
    async fn relay_reports(
        &self,
        reporter: VoterIndex,
        voter: VoterIndex,
        mut transferred_end: watch::Receiver<Slot>,
    ) -> Option<()> {
        let (mut previous_slot, mut expected_slot) = (None, Some(0));
        loop {
            if let Some(first_slot) = expected_slot {
                let page_end = Slot::saturating_add(first_slot, REPORT_SLOT_COUNT);
                transferred_end
                    .wait_for(|end| *end >= page_end)
                    .await
                    .ok()?;
            }
            let request = match self
                .start_transfer(voter, Request::GetReportRequest(reporter))
                .await?
            {
                Response::ReportRequest(None) => return Some(()),
                Response::ReportRequest(Some(request))
                    if Some(request.first_slot) > previous_slot
                        && request.step_counts.len() <= REPORT_SLOT_COUNT as usize =>
                {
                    request
                }
                _ => return None,
            };
            previous_slot = Some(request.first_slot);
            let Response::Report(report) = self
                .start_transfer(reporter, Request::GetReport(request))
                .await?
            else {
                return None;
            };
            if let Err(refusal) = check_size("report", &report, MAX_REPORT_BYTES) {
                self.report_fault(reporter, refusal);
                return None;
            }
            expected_slot = report.statement.next_slot;
            if let Response::Refused(refusal) = self
                .start_transfer(voter, Request::DeliverReport(report))
                .await?
            {
                tracing::debug!(voter, reporter, "a report was refused: {refusal}");
            }
        }
    }

    /// Sends one window of states. Returns whether it was non-empty and none needs a retry.
    async fn send_missed_states(&self, voter: VoterIndex) -> bool {
        let slots: Vec<_> = {
            let mut link = self.lock_link(voter);
            let window = if link.is_started() { LAGGING_WINDOW } else { 0 };
            (0..window)
                .map_while(|_| link.lagging_slots.pop_first())
                .collect()
        };
        let calls = slots.iter().filter_map(|&slot| {
            let certified = self.get_certified(slot)?;
            if certified.state.payments.is_transferred_by_steps() {
                self.send_state(&mut self.lock_link(voter), certified);
                return None;
            }
            let response = self.start_transfer(voter, Request::Adopt(certified));
            Some(async move { (slot, response.await) })
        });
        let calls = Vec::from_iter(calls);
        let mut is_delivered = !calls.is_empty();
        for (slot, response) in join_all(calls).await {
            if matches!(response, None | Some(Response::Refused(Refusal::NotYet(_)))) {
                self.lock_link(voter).lagging_slots.insert(slot);
                is_delivered = false;
            }
        }
        is_delivered
    }

    /// Marks the slots on which the voter lags if it has fewer than `step_count` steps for no known
    /// reason, which happens when it missed steps before this node started. Returns whether it
    /// has compared all slots.
    async fn mark_unknown_lag(&self, voter: VoterIndex, step_count: u64) -> bool {
        let is_lagging = {
            let link = self.lock_link(voter);
            self.shared.log.is_some()
                && link.is_started()
                && link.lagging_slots.is_empty()
                && link
                    .status
                    .as_ref()
                    .is_some_and(|status| status.step_count < step_count)
        };
        let mark_slot = |comparison| {
            if let Comparison::Missing(slot) = comparison {
                self.lock_link(voter).lagging_slots.insert(slot);
            }
            ready(!matches!(comparison, Comparison::Failed))
        };
        is_lagging && self.compare_slots(voter).all(mark_slot).await
    }
}
