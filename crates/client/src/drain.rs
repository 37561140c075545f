//! Brings the node's log and the voters to one state with no unfinished step, before a rotation.

use std::time::Duration;

use futures::future::join_all;
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::history::{HistoryRequest, HistoryResponse};
use lnquorum_protocol::{Epoch, Request, Response, Slot, VoterIndex};
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::error::{ClientError, Result};
use crate::steps::driver::StepDriver;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Client {
    /// Finishes every pending step, waits until all voters but the `replaced` ones have all states,
    /// amendments and peer secrets, and shuts down. Returns this process's epoch. Nothing else may
    /// submit steps. After `timeout`, the error names what remains.
    pub async fn drain(&self, replaced: VoterSet, timeout: Duration) -> Result<Epoch> {
        let voters = self.list_voters().difference(replaced);
        let result = self.wait_until_drained(voters, timeout).await;
        self.shut_down().await;
        result.and_then(|_| self.check_steps_finished())?;
        Ok(self.get_proposal_epoch()?.epoch)
    }

    pub(crate) async fn wait_until_drained(
        &self,
        voters: VoterSet,
        timeout: Duration,
    ) -> Result<Option<StepDriver>> {
        let started_at = Instant::now();
        loop {
            match self.try_drain(voters).await {
                Err(_) if started_at.elapsed() < timeout => sleep(POLL_INTERVAL).await,
                result => return result,
            }
            self.check_unfenced()?;
        }
    }

    /// Returns the driver of the allowance table, without which its upkeep takes no further step.
    async fn try_drain(&self, voters: VoterSet) -> Result<Option<StepDriver>> {
        if let Some(voter) = voters.iter().find(|voter| {
            let link = self.lock_link(*voter);
            !link.is_started() || !link.epoch.is_claimed()
        }) {
            return Err(ClientError::from_unavailable(format_args!(
                "voter {voter} is not ready; start it, or replace it"
            )));
        }
        if !self.shared.recovered.is_cancelled() {
            self.check_availability()?;
        }
        for slot in self.list_unfinished_slots() {
            if let Err(error) = self.finish_steps(slot).await {
                tracing::debug!(slot, "cannot finish a step: {error}");
            }
        }
        let table_slot = self.get_settings().limits.allowance_slot;
        let entry = self.shared.slots.get_or_insert_entry(table_slot);
        let table_driver = StepDriver::try_lock_entry(self, table_slot, entry);
        if table_driver.is_none() && self.is_available() {
            return Err(ClientError::from_unavailable(
                "the allowance table is being updated",
            ));
        }
        self.check_steps_finished()?;
        self.list_preimages_from(voters.len()).await?;
        let checks = voters.iter().map(|voter| self.check_voter_current(voter));
        join_all(checks).await.into_iter().collect::<Result<()>>()?;
        Ok(table_driver)
    }

    /// A channel that is being force closed needs no further step.
    fn list_unfinished_slots(&self) -> Vec<Slot> {
        let entries = self.shared.slots.list_entries().into_iter();
        let unfinished = entries.filter(|(_, entry)| {
            let data = entry.data.lock();
            !data.pending_steps.is_empty() && data.close_request.is_none()
        });
        unfinished.map(|(slot, _)| slot).collect()
    }

    fn check_steps_finished(&self) -> Result<()> {
        let slots = self.list_unfinished_slots();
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
