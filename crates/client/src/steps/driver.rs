//! The exclusive right to propose on one slot, and the path of a new step.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::{Operation, Slot, Step, Transition};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, timeout};

use crate::error::{ClientError, Result};
use crate::ledger_views::LinkVerifier;
use crate::log::steps::SyncDeadline;
use crate::signing::nonce_pool::LARGE_JOB_COUNT;
use crate::signing::outputs::{CommitmentSubject, count_commitment_jobs};
use crate::signing::vote_lock::PlannedSession;
use crate::slots::SlotEntry;
use crate::steps::certification::VoteRequest;
use crate::steps::lagging_voters::has_budgeted_circuit;
use crate::steps::proposer::Proposer;
use crate::steps::request::{StepRequest, count_peer_signatures};
use crate::steps::standby::Standby;
use crate::{CertifiedStep, Client};

/// Runs the rounds that a slot's [`Proposer`] asks for. A slot has one driver at a time.
pub(crate) struct StepDriver {
    pub(super) client: Client,
    pub(super) slot: Slot,
    pub(super) entry: Arc<SlotEntry>,
    pub(super) proposer: OwnedMutexGuard<Proposer>,
}

/// When the client verifies the peer's signatures in a new step. Every device that votes does so too.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum PeerCheck {
    BeforeProposal,
    AfterFailure,
}

impl StepDriver {
    /// Waits for the earlier drivers of `slot`, in the order of the calls.
    pub async fn lock_slot(client: &Client, slot: Slot) -> Self {
        let entry = client.shared.slots.get_or_insert_entry(slot);
        Self::lock_entry(client, slot, entry).await
    }

    /// [`Self::lock_slot`] for a caller that has the slot's `entry`.
    pub async fn lock_entry(client: &Client, slot: Slot, entry: Arc<SlotEntry>) -> Self {
        Self {
            proposer: entry.proposer.clone().lock_owned().await,
            client: client.clone_for_task(),
            slot,
            entry,
        }
    }

    /// Returns `None` if `slot` has a driver.
    pub fn try_lock_entry(client: &Client, slot: Slot, entry: Arc<SlotEntry>) -> Option<Self> {
        Some(Self {
            proposer: entry.proposer.clone().try_lock_owned().ok()?,
            client: client.clone_for_task(),
            slot,
            entry,
        })
    }

    /// Checks, logs and certifies a new step. Call it after [`Self::finish_pending_steps`].
    pub async fn run_step(&mut self, request: StepRequest) -> Result<CertifiedStep> {
        self.run_step_with(request, PeerCheck::BeforeProposal).await
    }

    pub(super) async fn run_step_with(
        &mut self,
        request: StepRequest,
        peer_check: PeerCheck,
    ) -> Result<CertifiedStep> {
        let (client, entry) = (self.client.clone(), self.entry.clone());
        let StepRequest {
            slot,
            mut operations,
            step_metadata,
            peer_nonce,
        } = request;
        let (_admission, started_at) = (client.admit_step(slot)?, Instant::now());
        let timer = client.time_ownership_step(&entry, &operations);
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
        let statements = (client.obtain_statements(&entry, parent.as_deref(), &operations)).await?;
        // Such a step takes a channel's ownership or shortens its lists, and announces no update.
        if !matches!(operations[..], [] | [Operation::RaiseOfferIdFloor(_)]) {
            client.prefetch_points(slot);
        }
        if has_budgeted_circuit(&operations) {
            Box::pin(client.wait_for_fresh_quorum()).await;
        }
        let _requests = (parent.as_ref())
            .and_then(|parent| client.add_budget_operations(&parent.state, &mut operations));
        client.shared.steps.rate.lock().count_step(Instant::now());
        let mut permit = client.shared.steps.permits.acquire().await.ok();
        let peer_signature_count = count_peer_signatures(&operations);
        let is_signing = peer_nonce.is_some();
        tracing::trace!(slot, peer_signature_count, is_signing, "checking a step");
        let transition = client.compute(peer_signature_count / 8, move |client| {
            let (transition, verifier) =
                client.check_operations(slot, parent.as_deref(), &operations)?;
            let header = transition.header;
            let step = Step { header, operations };
            step.check_size()?;
            transition.check_size()?;
            Ok::<_, ClientError>((step, transition, verifier))
        });
        let (mut step, mut transition, verifier) = transition.await?;
        if transition.has_volatile_links() || verifier == LinkVerifier::Voters {
            Box::pin(self.attach_checks(&mut step, verifier)).await?;
            transition.header = step.header;
        }
        tracing::trace!(slot, "logging a step");
        let checked_at = Instant::now();
        let job_count = is_signing
            .then(|| count_commitment_jobs(&transition.state))
            .transpose()?;
        client.check_availability()?;
        let is_locking = client.shared.options.vote_locked_outputs;
        let check_peer_signatures = |transition: Transition| {
            client.compute(peer_signature_count, move |_| {
                transition.check_peer_signatures().map(|()| transition)
            })
        };
        // Lost step metadata fails a forward back, but would fail a payment of ours for no reason of its circuit.
        let deadline = match peer_check {
            PeerCheck::AfterFailure if !transition.state.has_new_payment() => {
                SyncDeadline::Certificate
            }
            _ => SyncDeadline::Proposal,
        };
        let preferred =
            (entry.data.lock().points).get_summing_devices(transition.effects.revoked_number);
        let prepare = async {
            let transition = match peer_check {
                PeerCheck::BeforeProposal => check_peer_signatures(transition).await?,
                PeerCheck::AfterFailure => transition,
            };
            client.prepare_table(&transition.state);
            let planned = match job_count {
                Some(job_count) if is_locking && !transition.state.has_new_payment() => {
                    client.plan_session(job_count, preferred).await
                }
                _ => None,
            };
            Ok((transition, planned))
        };
        let (step, sync, (transition, planned)) = client
            .log_step(step, step_metadata, deadline, prepare)
            .await?;
        let state = transition.state.clone();
        let outputs = client.build_output_requests(
            is_locking && transition.effects.revoked_number.is_some(),
            peer_nonce.zip(planned.as_ref()),
        );
        let standby = self
            .plan_standby(&step.step, planned.as_ref(), preferred)
            .unwrap_or_default();
        tracing::trace!(slot, "proposing a step");
        let proposed_at = Instant::now();
        let request = VoteRequest {
            step,
            sync,
            statements,
            outputs,
            standby,
        };
        let certification = self.certify_step(request, &state);
        let (proposal, locked) = match hold_permit_during(&mut permit, certification).await {
            Err(error) if peer_check == PeerCheck::AfterFailure => {
                // Byzantine voters can choose the refusal, so it does not tell whether the peer is at fault.
                check_peer_signatures(transition).await?;
                return Err(error);
            }
            result => result?,
        };
        tracing::trace!(
            target: "timing",
            slot,
            check_us = (checked_at - started_at).as_micros(),
            log_us = (proposed_at - checked_at).as_micros(),
            vote_us = proposed_at.elapsed().as_micros(),
            "step"
        );
        entry.data.lock().has_own_step = true;
        if let Some(mut timer) = timer {
            timer.is_certified = true;
        }
        let effects = transition.effects;

        let secret = effects.revoked_number.map(|_| {
            entry.data.lock().points.record_revocation();
            let (opened, state) = (client.open_secret(&state, &locked), state.clone());
            client.spawn_output(async move |client| match opened? {
                Some(secret) => Ok(secret),
                None => client.collect_secret(&state).await,
            })
        });
        let signatures = peer_nonce.map(|peer_nonce| {
            let state = state.clone();
            client.spawn_output(async move |client| {
                let commitment = CommitmentSubject::new(state, peer_nonce)?;
                let first = planned
                    .map(|planned| client.continue_session(&commitment, planned, proposal, locked));
                client.sign_commitment(&commitment, first).await
            })
        });
        Ok(CertifiedStep {
            state,
            effects,
            secret,
            signatures,
        })
    }

    /// See [`Proposer::discard_promises`].
    pub fn discard_promises(&mut self) {
        self.proposer.discard_promises();
    }

    /// Returns the sequence number of the slot's next step.
    pub(super) fn get_step_count(&self) -> u64 {
        self.entry.data.lock().get_step_count()
    }

    /// Chooses the devices that stand by for `step`, whose outputs need the signers of `planned`. A
    /// large step is a high load by itself. Returns `None` if the step goes to all voters.
    fn plan_standby(
        &self,
        step: &Step,
        planned: Option<&PlannedSession>,
        preferred: DeviceSet,
    ) -> Option<Standby> {
        let client = &self.client;
        let signers = planned.map_or(DeviceSet::EMPTY, PlannedSession::signers);
        let (ranking, now) = (
            client.rank_devices().with_preference(preferred),
            Instant::now(),
        );
        let responds_within = |voter, max_latency| {
            client.is_responding(voter)
                && client.lock_link(voter).latency.estimate_latency(now) <= max_latency
        };
        let advance_rotation = || {
            client
                .shared
                .signer_rotation
                .fetch_add(1, Ordering::Relaxed)
        };
        let mut standby = Standby::plan(
            client.cluster(),
            &ranking,
            signers,
            now,
            responds_within,
            advance_rotation,
        )?;
        if count_peer_signatures(&step.operations) < LARGE_JOB_COUNT && !client.has_standby_rate() {
            standby.request_spare_votes();
        }
        Some(standby)
    }
}

/// Above their memory budget, the voters defer a step without a time limit. Such steps must not take
/// all permits from the channels whose steps the voters still admit.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs `certification`, and drops `permit` if that takes longer than [`PERMIT_TIMEOUT`].
pub(super) async fn hold_permit_during<P, T>(
    permit: &mut Option<P>,
    certification: impl Future<Output = T>,
) -> T {
    let mut certification = pin!(certification);
    if let Ok(result) = timeout(PERMIT_TIMEOUT, &mut certification).await {
        return result;
    }
    *permit = None;
    certification.await
}

#[cfg(test)]
mod tests {
    use tokio::sync::{Semaphore, oneshot};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn deferred_step_releases_its_permit_and_continues() {
        let (permits, start) = (Semaphore::new(1), Instant::now());
        let (mut permit, (sender, receiver)) = (permits.acquire().await.ok(), oneshot::channel());
        let other_step = async {
            let permit = timeout(2 * PERMIT_TIMEOUT, permits.acquire()).await;
            sender.send((permit.is_ok(), start.elapsed())).unwrap();
        };
        let (result, ()) = tokio::join!(hold_permit_during(&mut permit, receiver), other_step);
        assert_eq!(result, Ok((true, PERMIT_TIMEOUT)));
    }
}
