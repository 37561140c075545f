//! Submitting steps, and finishing those that a restart left pending.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join;
use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{
    CertifiedState, CoordinatorSignature, Effects, InvalidRequest, Missing, Operation, Refusal,
    RuleSet, Settings, SignedStep, Slot, SlotState, Statement, Step, Transition,
};
use tokio::time::Instant;

use crate::client::flatten_task_result;
use crate::error::{ClientError, Result};
use crate::signing::nonce_pool::LARGE_JOB_COUNT;
use crate::signing::outputs::count_commitment_jobs;
use crate::signing::vote_lock::PlannedSession;
use crate::slots::SlotEntry;
use crate::steps::request::{StepRequest, count_peer_signatures};
use crate::steps::standby::Standby;
use crate::{Client, CommitmentSignatures, PendingOutput, RevocationSecret};

/// The largest note.
const MAX_NOTE_BYTES: usize = 16 << 20;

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
    /// The last note in the log.
    pub note: Option<Note>,
    /// Whether a coordinator has requested a force close.
    pub is_closing: bool,
}

/// The note of a logged step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Note {
    /// The step's sequence number.
    pub sequence: u64,
    /// Whether that step produced the latest state. If not, the log is old.
    pub is_current: bool,
    /// The note.
    pub bytes: Vec<u8>,
}

impl Client {
    /// Checks, logs and certifies a step, and starts to collect its outputs.
    ///
    /// Steps on one slot run in the order of the calls. A logged step is never abandoned: the call
    /// waits through the loss of a quorum, and the step continues if the future is dropped.
    pub async fn submit(&self, request: StepRequest) -> Result<CertifiedStep> {
        self.check_proposing()?;
        if request.note.len() > MAX_NOTE_BYTES {
            let length = request.note.len();
            return Err(ClientError::from(InvalidRequest::NoteLength {
                length,
                limit_bytes: MAX_NOTE_BYTES,
            }));
        }
        let entry = self.require_entry(request.slot)?;
        let step_guard = entry.step_lock.clone().lock_owned().await;
        let task = self.spawn(async move |client| {
            let _step_guard = step_guard;
            if client.finish_pending_steps(&entry).await? {
                return Err(ClientError::Superseded);
            }
            client.run_step(&entry, request).await
        });
        flatten_task_result(task.await)
    }

    /// Returns what `operations` would do to the latest certified state of `slot`, without
    /// checking the peer's signatures.
    pub fn dry_run(&self, slot: Slot, operations: &[Operation]) -> Result<Transition> {
        let parent = self
            .get_certified(slot)
            .ok_or(ClientError::UnknownSlot(slot))?;
        self.check_operations(slot, Some(&parent), operations)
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
        let _step_guard = entry.step_lock.lock().await;
        match self.finish_pending_steps(&entry).await {
            Ok(_) | Err(ClientError::Closing) => {}
            Err(error) => return Err(error),
        }
        let data = entry.data.lock();
        let certified = data
            .certified
            .as_ref()
            .ok_or(ClientError::UnknownSlot(slot))?;
        Ok(ResumedSlot {
            state: certified.state.clone(),
            note: data.note.as_ref().map(|(header, bytes)| Note {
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

    /// Runs one step. The caller holds the slot's step lock, and the slot has no pending step.
    pub(crate) async fn run_step(
        &self,
        entry: &SlotEntry,
        request: StepRequest,
    ) -> Result<CertifiedStep> {
        let StepRequest {
            slot,
            operations,
            note,
            peer_nonce,
        } = request;
        let (parent, is_closing) = {
            let data = entry.data.lock();
            (data.certified.clone(), data.close_request.is_some())
        };
        if is_closing
            && operations
                .iter()
                .any(|operation| matches!(operation, Operation::RevokeLocal { .. }))
        {
            return Err(ClientError::Closing);
        }
        let statements = (self.obtain_statements(entry, parent.as_deref(), &operations)).await?;
        self.prefetch_points(slot);
        self.shared.step_rate.lock().count_step(Instant::now());
        let _permit = self.shared.step_permits.acquire().await;
        let peer_signature_count = count_peer_signatures(&operations);
        let is_signing = peer_nonce.is_some();
        tracing::trace!(slot, peer_signature_count, is_signing, "checking a step");
        let transition = self.compute(peer_signature_count / 8, move |client| {
            let transition = client.check_operations(slot, parent.as_deref(), &operations)?;
            let header = transition.header;
            let step = Step { header, operations };
            step.check_size()?;
            transition.check_size()?;
            Ok::<_, ClientError>((step, transition))
        });
        let (step, transition) = transition.await?;
        tracing::trace!(slot, "logging a step");
        let job_count = is_signing
            .then(|| count_commitment_jobs(&transition.state))
            .transpose()?;
        self.check_availability()?;
        let is_locking = self.shared.options.vote_locked_outputs;
        let prepare = async {
            let checked = self.compute(peer_signature_count, move |_| {
                transition.check_peer_signatures().map(|()| transition)
            });
            let transition = checked.await?;
            let has_allowances = self.prepare_allowances(&transition.state);
            let planned = match job_count {
                Some(job_count) if is_locking && has_allowances => {
                    self.plan_session(job_count).await
                }
                _ => None,
            };
            Ok((transition, planned))
        };
        let (step, (Transition { state, effects, .. }, mut planned)) =
            self.log_step(step, note, prepare).await?;
        let outputs = self.build_output_requests(
            is_locking && effects.revoked_number.is_some(),
            peer_nonce.zip(planned.as_ref()),
        );
        let standby = self.plan_step_standby(&step.step, planned.as_ref());
        tracing::trace!(slot, "proposing a step");
        let certification = self.certify_step(entry, step, &state, statements, outputs, standby);
        // The devices build the jobs themselves, so ours are needed only once they have voted.
        // If the jobs cannot be built, the step still goes on.
        let (certified, jobs) = join(certification, async {
            let peer_nonce = peer_nonce?;
            // The links' writers were woken on this thread.
            tokio::task::yield_now().await;
            let jobs = self.build_commitment_jobs(state.clone(), peer_nonce).await;
            if let (Ok(jobs), Some(planned)) = (&jobs, &mut planned) {
                self.prepare_combination(jobs, planned).await;
            }
            Some(jobs)
        })
        .await;
        let (proposal, locked) = certified?;

        let secret = effects.revoked_number.map(|_| {
            entry.data.lock().points.record_revocation();
            let (opened, state) = (self.open_secret(&state, &locked), state.clone());
            self.spawn_output(async move |client| match opened? {
                Some(secret) => Ok(secret),
                None => client.collect_secret(&state).await,
            })
        });
        let signatures = jobs.map(|jobs| {
            self.spawn_output(async move |client| {
                let jobs = jobs?;
                let first = planned
                    .map(|planned| client.continue_session(&jobs, planned, proposal, locked));
                client.sign_commitment(&jobs, first).await
            })
        });
        Ok(CertifiedStep {
            state,
            effects,
            secret,
            signatures,
        })
    }

    fn plan_step_standby(&self, step: &Step, planned: Option<&PlannedSession>) -> Standby {
        let signers = planned.map_or(DeviceSet::EMPTY, PlannedSession::signers);
        let is_large = count_peer_signatures(&step.operations) >= LARGE_JOB_COUNT;
        self.plan_standby(signers, is_large).unwrap_or_default()
    }

    /// Certifies the steps that the log or the voters hold, and returns whether there were any.
    /// The caller holds the slot's step lock.
    pub(crate) async fn finish_pending_steps(&self, entry: &SlotEntry) -> Result<bool> {
        let (mut has_changed, mut has_switched) = (false, false);
        loop {
            let (parent, step) = {
                let mut data = entry.data.lock();
                let sequence = data.get_step_count();
                let Some(step) = data
                    .pending_steps
                    .iter()
                    .find(|step| step.header.sequence == sequence)
                    .cloned()
                else {
                    // The parent of a later step was certified, so a close quorum reported it.
                    data.pending_steps.clear();
                    return Ok(has_changed);
                };
                (data.certified.clone(), step)
            };
            let (header, certified) = (step.header, parent.clone());
            self.check_decided(header.slot)?;
            let checked = self.compute(count_peer_signatures(&step.operations), move |client| {
                let transition = client.replay_step(parent.as_deref(), &step)?;
                transition.check_peer_signatures()?;
                Ok::<_, Refusal>((step, transition.state, transition.rules))
            });
            let drop_step =
                || (entry.data.lock().pending_steps).retain(|step| step.header != header);
            let (step, state, rules) = match checked.await {
                Ok(checked) => checked,
                Err(Refusal::NotYet(missing)) => {
                    return Err(ClientError::from_unavailable(missing));
                }
                Err(refusal) => {
                    tracing::warn!(
                        header.slot,
                        header.sequence,
                        "a pending step does not follow from its parent: {refusal}"
                    );
                    drop_step();
                    continue;
                }
            };
            let obtained = self.obtain_statements(entry, certified.as_deref(), &step.operations);
            // The step cannot be replaced, but a voter that has validated it needs no statements.
            let (mut statements, sign_check) = match obtained.await {
                Err(error @ ClientError::SignCheck { .. }) => (Arc::default(), Some(error)),
                result => (result?, None),
            };
            let signature = self.sign_request(&header);
            let signed = Arc::new(SignedStep { step, signature });
            if rules == RuleSet::Format2
                && let Some(votes) = self.collect_stored_votes(&signed, &statements).await?
            {
                statements = votes;
            }
            let _permit = self.shared.step_permits.acquire().await;
            match self
                .certify_step(
                    entry,
                    signed,
                    &state,
                    statements,
                    BTreeMap::new(),
                    Standby::default(),
                )
                .await
            {
                Ok(_) | Err(ClientError::Superseded) => has_changed = true,
                // Fewer than K voters have stored the step, so the others can certify another.
                Err(ClientError::Refused(_)) if rules == RuleSet::Format2 => drop_step(),
                Err(ClientError::Refused(_)) if let Some(error) = sign_check => {
                    return Err(ClientError::from_unavailable(error));
                }
                Err(error @ ClientError::Refused(Refusal::Conflict)) if !has_switched => {
                    let step = self.find_quorum_step(&header).await.ok_or(error)?;
                    let pending_steps = &mut entry.data.lock().pending_steps;
                    pending_steps.retain(|other| other.header != step.header);
                    pending_steps.insert(0, step);
                    has_switched = true;
                }
                Err(error) => return Err(error),
            }
        }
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
    fn check_operations(
        &self,
        slot: Slot,
        parent: Option<&CertifiedState>,
        operations: &[Operation],
    ) -> Result<Transition> {
        let settings = self.get_settings();
        let transition = self.compute_transition(&settings, slot, parent, operations)?;
        // Only a commitment of the parent can have been signed.
        if let Some(offer) = transition.effects.checked_offer
            && parent.and_then(|parent| parent.state.build_offer_statement()) != Some(offer)
        {
            offer.verify(self.cluster(), &[])?;
        }
        self.with_validation_context(&settings, |validation_context| {
            transition.check_links(validation_context)
        })?;
        Ok(transition)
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
