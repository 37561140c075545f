//! A slot's first step in this process.
//!
//! Until that step is certified, an uncertified step of an earlier process survives on an unreachable
//! voter or in that process's log. A watchtower counts its deadlines, and a switch back certifies it.

use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_protocol::{Operation, Phase, Slot};

use crate::client::flatten_task_result;
use crate::error::{ClientError, Result};
use crate::steps::driver::StepDriver;
use crate::steps::own_steps::build_empty_operation;
use crate::{Client, ResumedSlot};

/// From this depth of its close, voters archive a resolved channel.
const RECENT_CLOSE_DEPTH: u32 = 100;
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Client {
    /// Returns an operation without effect, unless this process has certified a new step of `slot`,
    /// or a rotation has retired it.
    pub fn plan_ownership_step(&self, slot: Slot) -> Option<Operation> {
        self.check_slot_unretired(slot).ok()?;
        let entry = self.shared.slots.find_entry(slot)?;
        let data = entry.data.lock();
        let certified = data.certified.as_ref().filter(|_| !data.has_own_step)?;
        Some(build_empty_operation(&certified.state))
    }

    /// [`Self::finish_steps`], and then the step of [`Self::plan_ownership_step`], which keeps a
    /// current step metadata. Afterwards no step of an earlier process can take effect, so call it before you
    /// report that an update is refused or absent. A force-closing channel gets no such step.
    pub async fn take_ownership(&self, slot: Slot) -> Result<ResumedSlot> {
        loop {
            let resumed = self.finish_steps(slot).await?;
            if resumed.is_closing || self.plan_ownership_step(slot).is_none() {
                return Ok(resumed);
            }
            self.check_proposing()?;
            let mut driver = StepDriver::lock_slot(self, slot).await;
            match flatten_task_result(
                self.spawn(async move |_| driver.run_ownership_step().await)
                    .await,
            ) {
                Ok(()) | Err(ClientError::Superseded) => {}
                Err(ClientError::Closing) => return self.finish_steps(slot).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// Calls [`Self::spawn_ownership_step`] for each of [`Self::take_warmed_slots`].
    /// The caller must then call [`Self::take_ownership`] before it reads a slot's state.
    pub fn spawn_ownership_steps(&self) {
        self.spawn(async |client| {
            loop {
                for slot in client.take_warmed_slots().await {
                    client.spawn_ownership_step(slot);
                }
            }
        });
    }

    /// Calls [`Self::take_ownership`] in the background, if the channel of `slot` is open, recently
    /// closed or has an unrouted incoming HTLC. A pending step may hold or route an HTLC, and a watchtower
    /// would close the outgoing channel at the circuit's expiry, also after the close of the incoming one.
    pub fn spawn_ownership_step(&self, slot: Slot) {
        self.spawn(move |client| client.retry_ownership_step(slot));
    }

    async fn retry_ownership_step(self, slot: Slot) {
        while self.needs_ownership_step(slot)
            && let Err(error) = self.take_ownership(slot).await
            && error.is_retryable()
            && !self.is_fenced()
        {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    fn needs_ownership_step(&self, slot: Slot) -> bool {
        let (state, ledger) = (self.get_state(slot), &self.shared.options.ledger);
        (state.as_ref().and_then(|state| state.channel.as_ref())).is_some_and(|channel| {
            let has_unrouted_htlc = channel.htlcs.iter().any(|live| {
                live.htlc.offerer == Side::Remote
                    && live.removal.is_none()
                    && live.get_circuit().is_none()
            });
            let spend = ledger
                .get_spend(&channel.parameters().funding_outpoint)
                .into_found();
            has_unrouted_htlc
                || (channel.phase == Phase::Ready
                    && spend.is_none_or(|spend| spend.depth < RECENT_CLOSE_DEPTH))
        })
    }
}

impl StepDriver {
    pub(super) async fn run_ownership_step(&mut self) -> Result<()> {
        self.finish_pending_steps().await?;
        let Some(operation) = self.client.plan_ownership_step(self.slot) else {
            return Ok(());
        };
        self.run_own_step(vec![operation]).await
    }
}
