//! The steps that the client makes without a call.

use std::sync::Arc;

use lnquorum_protocol::{Operation, Slot, SlotState};

use crate::error::Result;
use crate::steps::driver::StepDriver;
use crate::{Client, StepRequest};

impl StepDriver {
    /// Locks `slot`, finishes its pending steps, and returns its driver with its latest state.
    pub async fn prepare_own_step(client: &Client, slot: Slot) -> Result<(Self, Arc<SlotState>)> {
        client.check_proposing()?;
        let mut driver = Self::lock_entry(client, slot, client.require_entry(slot)?).await;
        driver.finish_pending_steps().await?;
        Ok((driver, client.require_state(slot)?))
    }

    /// Certifies `operations`, which leave the commitments unchanged. The caller's step metadata describes those
    /// and its messages, so the step keeps a current one.
    pub async fn run_own_step(&mut self, operations: Vec<Operation>) -> Result<()> {
        let step_metadata = {
            let data = self.entry.data.lock();
            let current = (data.certified.as_ref()).map(|certified| certified.certificate.header);
            (data.step_metadata.clone()).filter(|(header, _)| Some(*header) == current)
        };
        let request = StepRequest {
            slot: self.slot,
            operations,
            step_metadata: step_metadata.map(|(_, bytes)| bytes).unwrap_or_default(),
            peer_nonce: None,
        };
        self.run_step(request).await.map(drop)
    }
}

/// Returns an operation that leaves `state` unchanged.
pub(crate) fn build_empty_operation(state: &SlotState) -> Operation {
    match &state.channel {
        Some(channel) => Operation::RaiseOfferIdFloor(channel.offer_ids.floor),
        None => Operation::AttachChecks(Vec::new()),
    }
}
