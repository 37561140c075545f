//! Tells evidence that the gateway has not read yet from evidence that does not exist.
//!
//! The rules that span slots report both as "not yet". A caller repeats `UNAVAILABLE` and makes no
//! other call on that channel meanwhile, so only the first may get that status.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use lnquorum_channel::Side;
use lnquorum_client::{Action, ClientError};
use lnquorum_protocol::{Channel, Missing, Operation, PAYMENT_SLOT, Refusal, Slot, SlotState};
use tokio::time::timeout;

use super::Service;
use super::slot::require_channel;
use crate::error::{CallError, CallResult};

/// How long a call waits for the pending steps of a slot that it has not locked.
const PENDING_STEP_TIMEOUT: Duration = Duration::from_secs(1);

impl Service {
    /// Returns the result of `dry_run`, or `FAILED_PRECONDITION` if it lacks evidence in current states
    /// and a current ledger view. `linked_slots` are the channels whose closes it reads.
    pub(super) async fn require_evidence<T>(
        &self,
        linked_slots: &[Slot],
        dry_run: impl Fn() -> Result<T, ClientError>,
    ) -> CallResult<Result<T, ClientError>> {
        let (mut refreshed, mut tip) = (Vec::new(), None);
        loop {
            let missing = match dry_run() {
                Err(ClientError::Rejected(Refusal::NotYet(missing))) => missing,
                result => return Ok(result),
            };
            let error = ClientError::Rejected(missing.into());
            // A view that has changed since its check, as in a reorganization, is checked again.
            let earlier_tip = std::mem::replace(&mut tip, self.chain_tracker.get_tip());
            if refreshed.contains(&missing) && (missing != Missing::Ledger || earlier_tip == tip) {
                return Err(CallError::from_action(&error, Action::DropUpdate));
            }
            let is_current = match missing {
                Missing::State(slot) | Missing::Evidence(_, slot) => self.refresh_state(slot).await,
                Missing::Ledger => {
                    let is_current =
                        self.wait_for_channels(linked_slots).await && self.has_voters_height();
                    self.client.wait_for_voter_views().await && is_current
                }
                _ => false,
            };
            if !is_current {
                return Ok(Err(error));
            }
            refreshed.push(missing);
        }
    }

    /// Returns the state of `slot` if it passes `check`, without the slot's lock.
    ///
    /// An earlier process may have answered a call and then lost the certificate, so that this one
    /// has that step only as pending. A refusal is therefore returned only for the latest state.
    pub(super) async fn read_checked_state(
        &self,
        slot: Slot,
        check: impl Fn(&SlotState) -> CallResult<()>,
    ) -> CallResult<Arc<SlotState>> {
        let read_state =
            || (self.require_state(slot)).and_then(|state| check(&state).map(|()| state));
        if let Ok(state) = read_state() {
            return Ok(state);
        }
        match self.refresh_state(slot).await {
            true => read_state(),
            false => Err(build_pending_error(slot).into()),
        }
    }

    /// [`Self::read_checked_state`] of a slot that must be reserved.
    pub(super) async fn read_reserved_state(&self, slot: Slot) -> CallResult<Arc<SlotState>> {
        self.read_checked_state(slot, |_| Ok(())).await
    }

    /// [`Self::read_checked_state`] of a slot that must have a channel.
    pub(super) async fn read_channel_state(&self, slot: Slot) -> CallResult<Arc<SlotState>> {
        (self.read_checked_state(slot, |state| require_channel(state).map(drop))).await
    }

    /// Finishes each pending step that may set up a channel. One that the voters refuse has no
    /// certificate, so no call has reported its effect.
    pub(super) async fn finish_setup_steps(&self) -> CallResult<()> {
        let finish_steps = async |slot| match timeout(
            PENDING_STEP_TIMEOUT,
            self.client.finish_steps(slot),
        )
        .await
        {
            Ok(Err(error)) if error.is_retryable() => Err(error),
            Ok(_) => Ok(()),
            Err(_) => Err(build_pending_error(slot)),
        };
        let slots = (self.client.list_states().into_iter())
            .filter(|state| state.channel.is_none() && state.slot != PAYMENT_SLOT)
            .map(|state| state.slot);
        try_join_all(slots.map(finish_steps)).await?;
        Ok(())
    }

    /// Returns whether the client's state of `slot` is the latest.
    async fn refresh_state(&self, slot: Slot) -> bool {
        match timeout(PENDING_STEP_TIMEOUT, self.client.finish_steps(slot)).await {
            Ok(Ok(_) | Err(ClientError::UnknownSlot(_))) => true,
            // A close can block a pending step for good.
            _ => self.client.has_close_request(slot),
        }
    }
}

fn build_pending_error(slot: Slot) -> ClientError {
    ClientError::Unavailable(format!("slot {slot} may have a pending step"))
}

/// Returns the slot whose close can be the evidence for `operation` on `channel`.
pub(super) fn find_linked_slot(channel: &Channel, operation: &Operation) -> Option<Slot> {
    match *operation {
        Operation::UnrouteHtlc { htlc_id, .. } => Some(
            channel
                .find_htlc(Side::Remote, htlc_id)?
                .get_circuit()?
                .slot,
        ),
        Operation::ForgetPreimage { offer_id, .. } => (channel.offer_ids.fulfilled.iter())
            .find(|fulfillment| fulfillment.offer_id == offer_id)
            .map(|fulfillment| fulfillment.incoming_htlc_id.slot),
        _ => None,
    }
}
