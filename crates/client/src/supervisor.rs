//! The background work of one connection: status polls, report relays and catch-up.

use std::time::Duration;

use futures::future::join_all;
use lnquorum_protocol::{Refusal, Request, Response, VoterIndex, VoterStatus};
use tokio::time::{Instant, sleep, timeout};

use crate::Client;

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const STARTING_STATUS_INTERVAL: Duration = Duration::from_millis(20);

/// States sent to a lagging voter at a time, few enough not to delay its votes.
const CATCH_UP_WINDOW: usize = 32;
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(50);

/// A voter that has fewer steps than were certified this long ago lags on an unknown slot.
const LAG_CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl Client {
    /// Runs until the connection with `connection_id` ends.
    pub(crate) async fn supervise_voter(self, voter: VoterIndex, connection_id: u64) {
        tokio::select! {
            biased;
            () = self.poll_status(voter, connection_id) => {}
            () = self.run_catch_up(voter) => {}
            () = self.run_history_relay(voter) => {}
        }
    }

    async fn poll_status(&self, voter: VoterIndex, connection_id: u64) {
        loop {
            let response = self.call(voter, Request::GetStatus).await;
            if self.lock_link(voter).connection_id != connection_id {
                return;
            }
            let mut interval = STATUS_INTERVAL;
            if let Some(Response::Status(status)) = response {
                self.handle_status(voter, connection_id, &status);
                if status.reporters.is_some() {
                    interval = STARTING_STATUS_INTERVAL;
                }
                self.exchange_amendments(voter, status.settings_version)
                    .await;
            }
            let status_requested = self.shared.links[usize::from(voter)]
                .status_requested
                .notified();
            timeout(interval, status_requested).await.ok();
        }
    }

    fn handle_status(&self, voter: VoterIndex, connection_id: u64, status: &VoterStatus) {
        let mut link = self.lock_link(voter);
        if link.connection_id != connection_id {
            return;
        }
        let previous = link.status.replace(status.clone());
        if previous.is_some_and(|previous| previous.challenge != status.challenge) {
            link.nonces.clear();
        }
        drop(link);
        self.update_availability();
        self.refill_nonces(voter);
        let Some(reporters) = &status.reporters else {
            return;
        };
        for reporter in self.list_voters().iter() {
            if reporter != voter
                && !reporters.contains(&reporter)
                && self.lock_link(reporter).is_connected()
                && self.lock_link(voter).relayed_reporters.insert(reporter)
            {
                self.spawn(async move |client| {
                    if client.relay_reports(reporter, voter).await.is_some() {
                        client.shared.links[usize::from(voter)]
                            .status_requested
                            .notify_one();
                    }
                    sleep(STATUS_INTERVAL).await;
                    client.lock_link(voter).relayed_reporters.remove(reporter);
                });
            }
        }
    }

    /// Carries all pages of the report of `reporter` to the starting `voter`, which verifies them.
    async fn relay_reports(&self, reporter: VoterIndex, voter: VoterIndex) -> Option<()> {
        let mut previous_slot = None;
        loop {
            let request = match self
                .call(voter, Request::GetReportRequest(reporter))
                .await?
            {
                Response::ReportRequest(None) => return Some(()),
                Response::ReportRequest(Some(request))
                    if Some(request.first_slot) > previous_slot =>
                {
                    request
                }
                _ => return None,
            };
            previous_slot = Some(request.first_slot);
            let Response::Report(report) = self.call(reporter, Request::GetReport(request)).await?
            else {
                return None;
            };
            if let Response::Refused(refusal) =
                self.call(voter, Request::DeliverReport(report)).await?
            {
                tracing::debug!(voter, reporter, "a report was refused: {refusal}");
            }
        }
    }

    /// Sends the voter the certified states that it has missed.
    async fn run_catch_up(&self, voter: VoterIndex) {
        self.wait_until_recovered().await;
        let mut lag_check = Some((Instant::now(), self.shared.slots.get_step_count()));
        loop {
            if self.send_missed_states(voter).await {
                continue;
            }
            sleep(CATCH_UP_INTERVAL).await;
            if let Some((time, step_count)) = lag_check
                && time.elapsed() >= LAG_CHECK_INTERVAL
            {
                // The full transfer is expensive, so a connection gets at most one.
                lag_check = (!self.mark_unknown_lag(voter, step_count))
                    .then(|| (Instant::now(), self.shared.slots.get_step_count()));
            }
        }
    }

    /// Sends one window of states. Returns whether it was non-empty and none needs a retry.
    async fn send_missed_states(&self, voter: VoterIndex) -> bool {
        let slots: Vec<_> = {
            let mut link = self.lock_link(voter);
            let window = if link.is_started() {
                CATCH_UP_WINDOW
            } else {
                0
            };
            (0..window)
                .map_while(|_| link.lagging_slots.pop_first())
                .collect()
        };
        let calls = slots.iter().filter_map(|&slot| {
            let response = self.call(voter, Request::Adopt(self.get_certified(slot)?));
            Some(async move { (slot, response.await) })
        });
        let mut is_delivered = !slots.is_empty();
        for (slot, response) in join_all(calls).await {
            if matches!(response, None | Some(Response::Refused(Refusal::NotYet(_)))) {
                self.lock_link(voter).lagging_slots.insert(slot);
                is_delivered = false;
            }
        }
        is_delivered
    }

    /// Marks all slots as lagging if the voter has fewer than `step_count` steps for no known
    /// reason, which happens when it missed steps before this node started.
    fn mark_unknown_lag(&self, voter: VoterIndex, step_count: u64) -> bool {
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
        if is_lagging {
            let states = self.list_states();
            self.lock_link(voter)
                .lagging_slots
                .extend(states.iter().map(|state| state.slot));
        }
        is_lagging
    }
}
