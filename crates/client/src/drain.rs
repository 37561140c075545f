//! Brings the node's log and the voters to one state with no unfinished step, before a rotation.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use futures::future::join_all;
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::history::{HistoryRequest, HistoryResponse};
use lnquorum_protocol::{Epoch, Refusal, Request, Response, Slot, VoterIndex};
use tokio::time::{sleep, timeout};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::steps::driver::StepDriver;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The length of one attempt on a step. The client retries a step that voters refuse without end.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);

/// The slots whose steps a drain has attempted, and leaves to the check of the seals.
type SkippedSlots = BTreeSet<Slot>;

impl Client {
    /// Finishes every pending step, waits until all voters but the `replaced` ones have all states,
    /// amendments and peer secrets, and shuts down. Returns this process's epoch. Nothing else may
    /// submit steps. After `timeout`, the error names what remains.
    ///
    /// A step that gets no certificate is skipped if it is on a table, if its channel is not ready, or if the ledger view
    /// shows it as closed. That view should watch the fundings of [`Self::list_unfinished_slots`].
    pub async fn drain(&self, replaced: VoterSet, timeout: Duration) -> Result<Epoch> {
        // The client would otherwise start steps of its own, which end budgets.
        self.shared.steps.gate.close_channel_steps();
        let voters = self.list_voters().difference(replaced);
        let result = self.wait_until_drained(voters, voters, timeout).await;
        self.shut_down().await;
        result.and_then(|(_, skipped_slots)| self.check_steps_finished(&skipped_slots))?;
        Ok(self.get_proposal_epoch()?.epoch)
    }

    /// First reads the reports of `unread_voters`. A start reads only those of an update quorum, and
    /// another voter can have a step that the log lacks.
    pub(crate) async fn wait_until_drained(
        &self,
        voters: VoterSet,
        mut unread_voters: VoterSet,
        duration: Duration,
    ) -> Result<(Option<StepDriver>, SkippedSlots)> {
        let mut last_error = ClientError::from_unavailable(format_args!(
            "the drain did not finish within {duration:?}; slots with an unfinished step: {:?}",
            self.list_unfinished_slots()
        ));
        let attempts = async {
            let mut skipped_slots = SkippedSlots::new();
            loop {
                match (self.try_drain(voters, &mut unread_voters, &mut skipped_slots)).await {
                    Ok(table_driver) => return Ok((table_driver, skipped_slots)),
                    Err(error) => last_error = error,
                }
                sleep(POLL_INTERVAL).await;
                self.check_unfenced()?;
            }
        };
        let result = timeout(duration, attempts).await;
        result.unwrap_or(Err(last_error))
    }

    /// Returns the driver of the allowance table, without which its upkeep takes no further step.
    async fn try_drain(
        &self,
        voters: VoterSet,
        unread_voters: &mut VoterSet,
        skipped_slots: &mut SkippedSlots,
    ) -> Result<Option<StepDriver>> {
        self.check_voters_ready(voters).await?;
        if !self.shared.recovered.is_cancelled() {
            self.check_availability()?;
        }
        let reads = (mem::take(unread_voters).iter())
            .map(async |voter| self.record_pending_steps(self.read_whole_report(voter).await));
        join_all(reads).await;
        let mut slots = self.list_unfinished_slots();
        slots.retain(|slot| !skipped_slots.contains(slot));
        let attempts = slots.into_iter().map(async |slot| {
            if let Ok(Err(error)) = timeout(STEP_TIMEOUT, self.finish_steps(slot)).await {
                tracing::debug!(slot, "cannot finish a step: {error}");
            }
            slot
        });
        // An attempt counts only with an update quorum, unless `voters` cannot form one.
        let lacks_quorum = voters.len() < self.cluster().quorums().update;
        let is_final = self.is_available() || lacks_quorum;
        let slots = join_all(attempts).await.into_iter();
        skipped_slots.extend(slots.filter(|slot| is_final && self.can_skip_steps(*slot)));
        let table_slot = self.get_settings().limits.allowance_slot;
        let entry = self.shared.slots.get_or_insert_entry(table_slot);
        let table_driver = StepDriver::try_lock_entry(self, table_slot, entry);
        if table_driver.is_none() && self.is_available() {
            return Err(ClientError::from_unavailable(
                "the allowance table is being updated",
            ));
        }
        self.check_steps_finished(skipped_slots)?;
        self.list_preimages_from(voters.len()).await?;
        let checks = voters.iter().map(|voter| self.check_voter_current(voter));
        join_all(checks).await.into_iter().collect::<Result<()>>()?;
        self.relay_close_requests(voters).await;
        Ok(table_driver)
    }

    /// A force close ends with the votes of a close quorum, but the seals need it on all `voters`.
    /// The check of the seals reports one that a voter refuses.
    async fn relay_close_requests(&self, voters: VoterSet) {
        let entries = self.shared.slots.list_entries().into_iter();
        let requests = entries
            .filter(|(slot, _)| !self.cluster().is_resolved_before_rotation(*slot))
            .filter_map(|(_, entry)| entry.data.lock().close_request.clone());
        let calls = requests.flat_map(|request| {
            (voters.iter())
                .map(move |voter| self.request(voter, Request::VoteClose(request.clone())))
        });
        join_all(Vec::from_iter(calls)).await;
    }

    async fn check_voters_ready(&self, voters: VoterSet) -> Result<()> {
        let unready = VoterSet::from_iter(voters.iter().filter(|voter| {
            let link = self.lock_link(*voter);
            !link.is_started() || !link.epoch.is_claimed()
        }));
        let Some(first_voter) = unready.iter().next() else {
            return Ok(());
        };
        let connected = self.list_connected_voters();
        for voter in unready.iter().filter(|voter| connected.contains(*voter)) {
            // A sealed voter refuses every request that only the node may send.
            let response = self.call(voter, Request::GetTermPoints(Vec::new().into()));
            if let Some(Response::Refused(Refusal::Frozen)) = response.await {
                return Err(ClientError::from_unavailable(format_args!(
                    "voter {voter} is sealed; repeat `rotation switch` on every voter with the \
                     existing node.drain, or else run `rotation abort` on every voter"
                )));
            }
        }
        Err(ClientError::from_unavailable(format_args!(
            "voter {first_voter} is not ready; start it, or replace it"
        )))
    }

    /// Tells whether the seals may exempt a step of `slot`, because its channel is not ready or is closed,
    /// or because it has a table.
    fn can_skip_steps(&self, slot: Slot) -> bool {
        let ledger = &self.shared.options.ledger;
        self.get_state(slot).is_none_or(|state| {
            let limits = &self.get_settings().limits;
            state.is_unopened(limits)
                || state.is_table(limits)
                || (state.channel.as_ref()).is_some_and(|channel| {
                    ledger
                        .get_spend(&channel.parameters().funding_outpoint)
                        .is_found()
                })
        })
    }

    /// Lists the slots with a pending step. A channel that is being force closed needs no further one.
    pub fn list_unfinished_slots(&self) -> Vec<Slot> {
        let entries = self.shared.slots.list_entries().into_iter();
        let unfinished = entries.filter(|(_, entry)| {
            let data = entry.data.lock();
            !data.pending_steps.is_empty() && data.close_request.is_none()
        });
        unfinished.map(|(slot, _)| slot).collect()
    }

    fn check_steps_finished(&self, skipped_slots: &SkippedSlots) -> Result<()> {
        let mut slots = self.list_unfinished_slots();
        slots.retain(|slot| !skipped_slots.contains(slot));
        let Some(first_slot) = slots.first() else {
            return Ok(());
        };
        Err(ClientError::from_unavailable(format_args!(
            "{} slots have a step that gets no certificate, first slot {first_slot}",
            slots.len()
        )))
    }

    async fn check_voter_current(&self, voter: VoterIndex) -> Result<()> {
        let history_request = Request::History(HistoryRequest::GetProgress);
        let (Response::Status(status), Response::History(HistoryResponse::Progress(history))) = (
            self.request(voter, Request::GetStatus).await?,
            self.request(voter, history_request).await?,
        ) else {
            let reason = format_args!("voter {voter} does not report its status");
            return Err(ClientError::from_unavailable(reason));
        };
        let settings_version = self.get_settings().version.into();
        for (name, actual, expected) in [
            (
                "step_count",
                status.step_count,
                self.shared.slots.get_step_count(),
            ),
            (
                "settings_version",
                status.settings_version.into(),
                settings_version,
            ),
            ("count of missing peer secrets", history.missing_count, 0),
        ] {
            if actual != expected {
                return Err(ClientError::from_unavailable(format_args!(
                    "the {name} of voter {voter} is {actual}, expected {expected}"
                )));
            }
        }
        Ok(())
    }
}
