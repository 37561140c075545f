//! Takes a running client through a rotation: it suspends its steps, and continues with the next roster.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{Cluster, Epoch, InvalidRequest, Slot};
use lnquorum_setup::CoordinatorDirectory;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::Client;
use crate::error::{ClientError, Result};
use crate::steps::driver::StepDriver;

/// How long the next roster may take to form an update quorum, before callers see its absence.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(60);
/// How long the ledger views of that quorum may take to become current.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(5);
const STEP_POLL_INTERVAL: Duration = Duration::from_millis(2);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A manifest and its successors. None is freed, because callers borrow them.
pub(crate) struct Rosters {
    cluster: Arc<Cluster>,
    next: OnceLock<Box<Rosters>>,
}

/// The new steps in progress. A closed tracker admits no further one.
#[derive(Default)]
pub(crate) struct StepGate {
    other_steps: TaskTracker,
    /// It closes last, because the other steps can wait for a charge.
    table_steps: TaskTracker,
}

impl StepGate {
    /// Admits no further step, except on the table's slot.
    pub fn close_channel_steps(&self) {
        self.other_steps.close();
    }
}

impl Rosters {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            next: OnceLock::new(),
        }
    }

    pub fn get_current(&self) -> &Arc<Cluster> {
        (self.next.get()).map_or(&self.cluster, |next| next.get_current())
    }

    fn append(&self, cluster: Arc<Cluster>) {
        if let Err(rejected) = self.next.set(Box::new(Self::new(cluster))) {
            self.next.wait().append(rejected.cluster);
        }
    }
}

impl Client {
    /// Like [`Self::drain`], but the client keeps running. It refuses every new step as unavailable
    /// until [`Self::switch_roster`] has succeeded, also after an error: a repeated drain needs the
    /// epoch of a new client.
    ///
    /// The caller must hold no result of [`Self::prepare_revocation`], whose point is of the old keys.
    pub async fn suspend_steps(&self, replaced: VoterSet, duration: Duration) -> Result<Epoch> {
        let (gate, started_at) = (&self.shared.steps.gate, Instant::now());
        let finish_steps = async {
            for tracker in [&gate.other_steps, &gate.table_steps] {
                tracker.close();
                tracker.wait().await;
            }
        };
        timeout(duration, finish_steps).await.map_err(|_| {
            ClientError::Unavailable(format!("the drain did not finish within {duration:?}"))
        })?;
        let voters = self.list_voters().difference(replaced);
        let remaining = duration.saturating_sub(started_at.elapsed());
        (self.wait_until_drained(voters, VoterSet::EMPTY, remaining)).await?;
        Ok(self.get_proposal_epoch()?.epoch)
    }

    /// Continues after [`Self::suspend_steps`] with the voters and addresses of `directory`, whose
    /// manifest is the next one. Returns once they vote, or after a minute.
    pub async fn switch_roster(&self, directory: &CoordinatorDirectory) -> Result<()> {
        let cluster = Cluster::new(directory.manifest.clone())
            .map_err(|error| InvalidRequest::Manifest(error.to_string()))?;
        if cluster.voters() == self.cluster().voters() {
            let reason = "`rotation drain` has ended without installing the next manifest";
            return Err(InvalidRequest::Manifest(reason.into()).into());
        }
        if !self.is_suspended() || !cluster.is_successor_of(self.cluster()) {
            let reason = "expected a suspended client, and the manifest that follows its own";
            return Err(InvalidRequest::Manifest(reason.into()).into());
        }
        self.shared.rosters.append(Arc::new(cluster));
        self.replace_links(directory);
        self.clear_slot_pool();
        let entries = self.shared.slots.list_entries();
        let discard_old_material = async {
            for (slot, entry) in entries {
                entry.data.lock().points.discard_points();
                let mut driver = StepDriver::lock_entry(self, slot, entry).await;
                driver.discard_promises();
            }
        };
        (timeout(QUORUM_TIMEOUT, discard_old_material).await)
            .map_err(|_| ClientError::from_unavailable("a slot is still being resumed"))?;
        self.wait_for_next_quorum().await;
        let gate = &self.shared.steps.gate;
        gate.table_steps.reopen();
        gate.other_steps.reopen();
        self.spawn(async |client| client.warm_points(client.list_slots_by_priority()).await);
        Ok(())
    }

    /// Tells whether [`Self::suspend_steps`] is in effect.
    pub fn is_suspended(&self) -> bool {
        self.shared.steps.gate.other_steps.is_closed()
    }

    /// Returns [`ClientError::RetiredSlot`] if a rotation has retired `slot`.
    pub fn check_slot_unretired(&self, slot: Slot) -> Result<()> {
        match self.cluster().is_retired_slot(slot) {
            true => Err(ClientError::RetiredSlot(slot)),
            false => Ok(()),
        }
    }

    /// Waits until no new step is in progress.
    pub async fn wait_for_steps(&self) {
        while !self.shared.steps.gate.other_steps.is_empty() {
            sleep(STEP_POLL_INTERVAL).await;
        }
    }

    /// Counts a new step on `slot` as in progress until the result is dropped.
    pub(crate) fn admit_step(&self, slot: Slot) -> Result<TaskTrackerToken> {
        let gate = &self.shared.steps.gate;
        let token = gate.other_steps.token();
        self.check_not_yielding()?;
        if !self.is_suspended() {
            return Ok(token);
        }
        let token = gate.table_steps.token();
        (slot == self.get_settings().limits.allowance_slot && !gate.table_steps.is_closed())
            .then_some(token)
            .ok_or_else(|| ClientError::from_unavailable("steps are suspended for a rotation"))
    }

    /// A restarted device signs no new HTLC until its ledger view is current.
    async fn wait_for_next_quorum(&self) {
        let mut availability = self.subscribe_availability();
        let is_available = availability.wait_for(|is_available| *is_available);
        if timeout(QUORUM_TIMEOUT, is_available).await.is_err() {
            return;
        }
        let is_current = |voter: &u8| {
            self.is_responding(*voter)
                && (self.lock_link(*voter).status.as_ref())
                    .is_some_and(|status| status.ledger_height.is_some())
        };
        let wait_for_ledgers = async {
            let voters = self.list_voters();
            while voters.iter().filter(is_current).count() < self.cluster().quorums().update {
                voters.iter().for_each(|voter| self.request_status(voter));
                sleep(STATUS_POLL_INTERVAL).await;
            }
        };
        timeout(LEDGER_TIMEOUT, wait_for_ledgers).await.ok();
    }
}
