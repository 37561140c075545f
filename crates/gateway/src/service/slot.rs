//! Exclusive access to one slot for one call, and the status code of that call's errors.

use std::sync::Arc;

use lnquorum_client::{
    Action, CertifiedStep, Client, ClientError, ErrorPolicy, HtlcRefusal, Origin, StepRequest,
};
use lnquorum_crypto::PublicNonce;
use lnquorum_onchain::OnChain;
use lnquorum_protocol::{Backing, Channel, Operation, Refusal, Rule, Slot, SlotState, Update};
use tokio::sync::OwnedMutexGuard;

use super::Service;
use super::closing::Closee;
use super::replay::{Call, CallLog};
use crate::error::{CallError, CallResult};
use crate::format::format_channel;
use crate::proto;

/// What the gateway keeps about a slot between calls.
#[derive(Default)]
pub(super) struct SlotMemory {
    pub closee: Closee,
    policy: ErrorPolicy,
}

/// A slot with no step pending, in this process or in an earlier one.
pub(super) struct LockedSlot<'a> {
    client: &'a Client,
    onchain: &'a OnChain,
    pub state: Arc<SlotState>,
    pub memory: OwnedMutexGuard<SlotMemory>,
    calls: CallLog,
    /// Whether this call has had an effect.
    has_changed: bool,
}

impl Service {
    /// Returns the known state. A call's first read uses [`Self::read_checked_state`] instead.
    pub(super) fn require_state(&self, slot: Slot) -> CallResult<Arc<SlotState>> {
        (self.client.get_state(slot))
            .ok_or_else(|| CallError::from_argument(format!("slot {slot} is not reserved")))
    }

    pub(super) async fn lock_slot(&self, slot: Slot) -> CallResult<LockedSlot<'_>> {
        self.read_reserved_state(slot).await?;
        let lock = self.slots.lock().entry(slot).or_default().clone();
        let mut locked = LockedSlot {
            memory: lock.lock_owned().await,
            state: self.require_state(slot)?,
            client: &self.client,
            onchain: &self.onchain,
            calls: CallLog::default(),
            has_changed: false,
        };
        let resumed = (self.client).run_while_available(self.client.take_ownership(slot));
        let resumed = locked.check_result(resumed.await, Origin::OwnUpdate)?;
        self.onchain.update_state(resumed.state.clone());
        locked.state = resumed.state;
        locked.calls = CallLog::from_step_metadata(resumed.step_metadata);
        Ok(locked)
    }
}

pub(super) fn require_channel(state: &SlotState) -> CallResult<&Channel> {
    state.channel.as_ref().ok_or_else(|| {
        CallError::from_argument(format!(
            "slot {} has no channel; call SetupChannel first",
            state.slot
        ))
    })
}

pub(super) fn require_commitment(state: &SlotState) -> CallResult<()> {
    let has_commitment = state.get_newest_local_commitment().is_some();
    Ok(Rule::CommitmentOrder.require(has_commitment, "a validated commitment", "none")?)
}

impl LockedSlot<'_> {
    pub fn get_channel(&self) -> CallResult<&Channel> {
        require_channel(&self.state)
    }

    /// Only a certified step, or a confirmed epoch, shows that the state is the latest.
    pub async fn confirm_state(&self) -> CallResult<()> {
        if !self.has_changed {
            self.client.confirm_epoch().await?;
        }
        Ok(())
    }

    pub async fn describe_channel(&self) -> CallResult<proto::Channel> {
        self.confirm_state().await?;
        format_channel(&self.state, self.get_channel()?)
    }

    /// Tells whether `call` was the last of its kind to take effect.
    pub fn has_call(&self, call: Call) -> bool {
        self.calls.contains(call)
    }

    /// Tells whether the log has any call of the kind of `call`.
    pub fn has_call_kind(&self, call: Call) -> bool {
        self.calls.contains_kind(call)
    }

    /// Logs `call` with the next step.
    pub fn add_call(&mut self, call: Call) {
        self.calls.insert(call);
    }

    pub fn mark_changed(&mut self) {
        self.has_changed = true;
    }

    /// Gives an error the status of the client's decision. After a change, "drop the update" would
    /// claim that nothing changed, so the caller is told to retry, and the replay gets that status.
    pub fn check_result<T>(
        &mut self,
        result: Result<T, ClientError>,
        origin: Origin,
    ) -> CallResult<T> {
        result.map_err(|error| {
            let policy = &mut self.memory.policy;
            let action = match policy.decide_action(&error, origin, self.state.sequence) {
                Action::DropUpdate if self.has_changed => Action::Retry,
                action => action,
            };
            CallError::from_action(&error, action)
        })
    }

    pub async fn submit_step(
        &mut self,
        operations: Vec<Operation>,
        peer_nonce: Option<PublicNonce>,
        origin: Origin,
    ) -> CallResult<CertifiedStep> {
        let result = self.submit(operations, peer_nonce).await;
        self.check_result(result, origin)
    }

    /// Returns at the loss of the quorum. The step then continues, and a replay finds it.
    pub async fn submit(
        &mut self,
        operations: Vec<Operation>,
        peer_nonce: Option<PublicNonce>,
    ) -> Result<CertifiedStep, ClientError> {
        let has_forward = operations.iter().any(starts_forward);
        let submission = self.client.submit(StepRequest {
            slot: self.state.slot,
            operations,
            step_metadata: self.calls.encode(),
            peer_nonce,
        });
        let result = self.client.run_while_available(submission).await;
        if has_forward && let Err(ClientError::Rejected(refusal @ Refusal::Policy(_))) = &result {
            let reason = HtlcRefusal::from_rejection(refusal);
            self.client.record_refused_forward(self.state.slot, reason);
        }
        let step = result?;
        self.state = step.state.clone();
        self.onchain.update_state(step.state.clone());
        self.mark_changed();
        Ok(step)
    }
}

/// Tells whether `operation` routes or offers a forward.
fn starts_forward(operation: &Operation) -> bool {
    match operation {
        Operation::SignRemote { updates, .. } => updates.iter().any(|update| {
            matches!(
                update,
                Update::Add {
                    funding: (_, Backing::Forward(_)),
                    ..
                }
            )
        }),
        other => matches!(other, Operation::RouteHtlc { .. }),
    }
}
