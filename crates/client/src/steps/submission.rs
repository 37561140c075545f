//! The calls that submit a step or resume a slot, and the checks of a step without I/O.

use std::sync::Arc;

use lnquorum_protocol::{
    CertifiedState, CoordinatorSignature, Effects, InvalidRequest, Missing, Operation, Phase,
    Refusal, RuleSet, Settings, Slot, SlotState, Statement, Step, Transition,
};
use tokio::time::Instant;

use crate::client::flatten_task_result;
use crate::error::{ClientError, Result};
use crate::ledger_views::LinkVerifier;
use crate::steps::driver::{PeerCheck, StepDriver};
use crate::steps::request::StepRequest;
use crate::{Client, CommitmentSignatures, PendingOutput, RevocationSecret};

/// The maximum size of step metadata.
const MAX_STEP_METADATA_BYTES: usize = 16 << 20;

/// A step that an update quorum has durably recorded.
#[derive(Debug)]
pub struct CertifiedStep {
    /// The resulting state.
    pub state: Arc<SlotState>,
    /// What else follows from the operations.
    pub effects: Effects,
    /// The secret, if the step revokes a commitment of ours.
    pub secret: Option<PendingOutput<RevocationSecret>>,
    /// The signatures, if the request has a `peer_nonce`.
    pub signatures: Option<PendingOutput<CommitmentSignatures>>,
}

/// A slot without a pending step, or with one that a force close blocks.
#[derive(Clone, Debug)]
pub struct ResumedSlot {
    /// The latest certified state.
    pub state: Arc<SlotState>,
    /// The last step metadata in the log.
    pub step_metadata: Option<StepMetadata>,
    /// Whether a coordinator has requested a force close.
    pub is_closing: bool,
}

/// The metadata of a logged step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StepMetadata {
    /// The step's sequence number.
    pub sequence: u64,
    /// Whether that step produced the latest state. If not, the log is old.
    pub is_current: bool,
    /// The step metadata.
    pub bytes: Vec<u8>,
}

impl Client {
    /// Checks, logs and certifies a step, and starts to collect its outputs.
    ///
    /// Steps on one slot run in the order of the calls. The call waits through the loss of a quorum,
    /// and a logged step continues if the future is dropped. A step that an amendment or a block can
    /// invalidate is logged only with an update quorum's checks, and then stays valid. If the voters refuse
    /// another, the next call withdraws it, provided that a promise quorum has not voted for it.
    pub async fn submit(&self, request: StepRequest) -> Result<CertifiedStep> {
        self.submit_with(request, PeerCheck::BeforeProposal).await
    }

    /// [`Self::submit`] at less CPU time and latency. Once the channel is ready, the client verifies the
    /// peer's signatures only if the step fails; the devices verify them before they vote. It also sends
    /// the step while it syncs the log, and returns after both. A crash during the call can therefore
    /// leave the step certified, and the log with the previous step metadata.
    ///
    /// Invalid signatures give the same error, but the voters are then locked on the step. The
    /// channel takes no further step, and the caller must force close it.
    pub async fn submit_with_deferred_check(&self, request: StepRequest) -> Result<CertifiedStep> {
        // The step stays in the voters' memory, so it must cost the peer a funded channel.
        let is_funded = self.get_state(request.slot).is_some_and(|state| {
            (state.channel.as_ref()).is_some_and(|channel| channel.phase == Phase::Ready)
        });
        let peer_check = match is_funded {
            true => PeerCheck::AfterFailure,
            false => PeerCheck::BeforeProposal,
        };
        self.submit_with(request, peer_check).await
    }

    async fn submit_with(
        &self,
        request: StepRequest,
        peer_check: PeerCheck,
    ) -> Result<CertifiedStep> {
        self.check_proposing()?;
        if request.step_metadata.len() > MAX_STEP_METADATA_BYTES {
            let length = request.step_metadata.len();
            return Err(ClientError::from(InvalidRequest::StepMetadataLength {
                length,
                limit_bytes: MAX_STEP_METADATA_BYTES,
            }));
        }
        let submitted_at = Instant::now();
        let entry = self.require_entry(request.slot)?;
        // Before the lock: it can need a step of the incoming channel, which may be waiting likewise.
        self.obtain_offer_backing(&request.operations).await?;
        let mut driver = StepDriver::lock_entry(self, request.slot, entry).await;
        let task = self.spawn(async move |client| {
            if driver.finish_pending_steps().await? {
                return Err(ClientError::Superseded);
            }
            // `request` may repeat the refused step, and would now get a decision.
            if driver.proposer.has_refusal(driver.get_step_count())
                && let Some(operation) = client.plan_ownership_step(request.slot)
                && request.operations != [operation]
            {
                Box::pin(driver.run_ownership_step()).await?;
                return Err(ClientError::Superseded);
            }
            let step = driver.run_step_with(request, peer_check).await?;
            client.record_step(step.state.slot, &step.effects, submitted_at.elapsed());
            Ok(step)
        });
        flatten_task_result(task.await)
    }

    /// Returns what `operations` would do to the latest certified state of `slot`, without
    /// checking the peer's signatures.
    pub fn dry_run(&self, slot: Slot, operations: &[Operation]) -> Result<Transition> {
        let parent = self
            .get_certified(slot)
            .ok_or(ClientError::UnknownSlot(slot))?;
        Ok(self.check_operations(slot, Some(&parent), operations)?.0)
    }

    /// Finishes the pending steps of `slot`. Call it before every `channel_reestablish`, once the
    /// peer has connected: it includes [`Self::confirm_epoch`].
    pub async fn resume_slot(&self, slot: Slot) -> Result<ResumedSlot> {
        if !self.shared.recovered.is_cancelled() {
            self.check_availability()?;
        }
        self.confirm_epoch().await?;
        self.finish_steps(slot).await
    }

    /// [`Self::resume_slot`] without the round that confirms the epoch, so the state may be stale.
    /// It suffices before a step, which the voters fence.
    pub async fn finish_steps(&self, slot: Slot) -> Result<ResumedSlot> {
        self.check_unfenced()?;
        self.wait_for_quorum_reports().await?;
        let entry = self.require_entry(slot)?;
        let permit = self.acquire_resumption_permit(&entry).await?;
        let mut driver = StepDriver::lock_entry(self, slot, entry.clone()).await;
        // A close must not wait for promises, which need an update quorum.
        if self.shared.log.is_some() && entry.data.lock().expects_step() {
            driver.obtain_promises(&[]).await?;
            drop(permit);
            match driver.finish_pending_steps().await {
                Ok(_) | Err(ClientError::Closing) => {}
                Err(error) => return Err(error),
            }
        }
        let data = entry.data.lock();
        let certified = data
            .certified
            .as_ref()
            .ok_or(ClientError::UnknownSlot(slot))?;
        Ok(ResumedSlot {
            state: certified.state.clone(),
            step_metadata: data
                .step_metadata
                .as_ref()
                .map(|(header, bytes)| StepMetadata {
                    sequence: header.sequence,
                    is_current: *header == certified.certificate.header,
                    bytes: bytes.clone(),
                }),
            is_closing: data.close_request.is_some(),
        })
    }

    pub(crate) fn check_proposing(&self) -> Result<()> {
        self.shared.log.as_ref().ok_or(ClientError::ReadOnly)?;
        self.check_availability()
    }

    /// Applies an existing `step` to `parent`, and checks that the result is the step's header.
    pub(crate) fn replay_step(
        &self,
        parent: Option<&CertifiedState>,
        step: &Step,
    ) -> Result<Transition, Refusal> {
        let version = step.header.settings_version;
        let settings = self
            .shared
            .approvals
            .read()
            .get_version(version)
            .ok_or(Missing::Settings(version))?;
        let parent = parent.map(|parent| (&*parent.state, parent.certificate.header.state));
        Transition::replay_step(self.cluster(), &settings, parent, step, RuleSet::STORED)
    }

    /// Signs a request for votes on `statement`.
    pub(crate) fn sign_request(&self, statement: &impl Statement) -> CoordinatorSignature {
        let identity = &self.shared.options.identity;
        CoordinatorSignature {
            key: identity.public_identity(),
            attestation: identity.attest(&self.cluster().hash_request(statement)),
        }
    }

    /// Runs the voters' checks that need no curve operation, under the latest settings.
    pub(super) fn check_operations(
        &self,
        slot: Slot,
        parent: Option<&CertifiedState>,
        operations: &[Operation],
    ) -> Result<(Transition, LinkVerifier)> {
        self.check_slot_unretired(slot)?;
        let settings = self.get_settings();
        let transition = self.compute_transition(&settings, slot, parent, operations)?;
        // Only a commitment of the parent can have been signed.
        if let Some(offer) = transition.effects.checked_offer
            && parent.and_then(|parent| parent.state.build_offer_statement()) != Some(offer)
        {
            offer.verify(self.cluster(), &[])?;
        }
        let verifier = self.check_links(&settings, &transition)?;
        self.check_voter_views(&settings, operations, &transition)?;
        Ok((transition, verifier))
    }

    fn compute_transition(
        &self,
        settings: &Settings,
        slot: Slot,
        parent: Option<&CertifiedState>,
        operations: &[Operation],
    ) -> Result<Transition, Refusal> {
        let parent = parent.map(|parent| (&*parent.state, parent.certificate.header.state));
        Transition::compute(self.cluster(), settings, slot, parent, operations)
    }
}
