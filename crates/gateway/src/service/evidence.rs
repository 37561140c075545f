//! Tells evidence that the gateway has not read yet from evidence that does not exist.
//!
//! The rules that span slots report both as "not yet". A caller repeats `UNAVAILABLE` and makes no
//! other call on that channel meanwhile, so only the first may get that status.

use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_client::{Action, ClientError};
use lnquorum_protocol::{Channel, Missing, Operation, Refusal, Slot};

use super::Service;
use crate::error::{CallError, CallResult};

/// How long a call waits for the pending steps of another slot.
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
            let earlier_tip = std::mem::replace(&mut tip, self.follower.get_tip());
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

    /// Returns whether the client's state of `slot` is the latest.
    async fn refresh_state(&self, slot: Slot) -> bool {
        match tokio::time::timeout(PENDING_STEP_TIMEOUT, self.client.finish_steps(slot)).await {
            Ok(Ok(_) | Err(ClientError::UnknownSlot(_))) => true,
            // A close can block a pending step for good.
            _ => self.client.has_close_request(slot),
        }
    }
}

/// Returns the slot whose close can be the evidence for `operation` on `channel`.
pub(super) fn find_linked_slot(channel: &Channel, operation: &Operation) -> Option<Slot> {
    match *operation {
        Operation::UnrouteHtlc { htlc_id, .. } => {
            Some(channel.find_htlc(Side::Remote, htlc_id)?.get_route()?.slot)
        }
        Operation::ForgetPreimage { ticket, .. } => (channel.tickets.fulfilled.iter())
            .find(|fulfillment| fulfillment.ticket == ticket)
            .map(|fulfillment| fulfillment.source.slot),
        _ => None,
    }
}
