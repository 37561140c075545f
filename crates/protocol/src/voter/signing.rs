//! A device's shares for transactions that it has built and checked itself.

use lnquorum_channel::Side;
use lnquorum_crypto::{PublicNonce, SecretNonce, SignatureShare, SignatureTemplate, SigningJob};
use rayon::prelude::*;

use super::offers::OfferEvidence;
use super::{Context, Reply, Voter};
use crate::settings_version::{check_funded_terms, check_settings_versions};
use crate::sign_checks::run_sign_checks_at;
use crate::spend::Purpose;
use crate::{
    Charge, InvalidRequest, Missing, OfferStatement, Refusal, Response, SigningPlan, SigningTarget,
    SlotState, StateSource,
};

/// Jobs that are worth a task of their own.
const JOBS_PER_TASK: usize = lnquorum_channel::HTLCS_PER_TASK;

/// A share and a template for each job.
type SignedJobs = (Vec<SignatureShare>, Vec<SignatureTemplate>);

/// A commitment of the peer that has passed the sign checks, with the nonces for it.
pub(super) struct AdmittedSigning {
    number: u64,
    peer_nonce: PublicNonce,
    plan: SigningPlan,
    nonces: Vec<SecretNonce>,
    /// The statement that accompanies the shares. It is recorded.
    pub statement: Option<OfferStatement>,
}

impl Voter {
    pub(super) fn sign_subject(
        &self,
        subject: &SigningTarget,
        plan: &SigningPlan,
        context: &Context,
    ) -> Result<Reply, Refusal> {
        drop(self.lock_for_close()?);
        let mut statement = None;
        let (shares, _) = match subject {
            &SigningTarget::RemoteCommitment {
                slot,
                sequence,
                number,
                peer_nonce,
            } => {
                let certified = self
                    .get_certified(slot)
                    .filter(|certified| certified.state.sequence >= sequence)
                    .ok_or(Missing::State(slot))?;
                let state = &certified.state;
                if number < state.get_channel()?.next_remote_number.saturating_sub(1) {
                    return Err(Refusal::Superseded(certified));
                }
                let signing =
                    self.admit_checked_signing(state, number, peer_nonce, plan.clone(), context)?;
                statement = signing.statement;
                self.compute_shares(state, signing)
            }
            SigningTarget::Closing(closing) => {
                let (_, job) = self.with_validation_context(context, |validation_context| {
                    closing.build_job(validation_context)
                })?;
                let nonces = match closing.proposal.closer {
                    Side::Local => self.nonces.lock().take_nonces(&plan.nonce_ids, context)?,
                    Side::Remote => vec![
                        self.nonces
                            .lock()
                            .take_closing_nonce(closing.slot, plan.signers)?,
                    ],
                };
                self.sign_jobs(&[job], plan, nonces)
            }
            SigningTarget::Spend(request) => {
                if matches!(request.purpose, Purpose::RemoteBalance(_)) {
                    self.check_recovery_coordinator(context)?;
                }
                let prepared = self.with_validation_context(context, |validation_context| {
                    let is_node = context.sender == validation_context.settings.node_key;
                    if is_node {
                        request.check_node_claim(validation_context)?;
                    }
                    let prepared = request.prepare(validation_context)?;
                    validation_context.check_funding_is_countable(request)?;
                    check_funded_terms(request, validation_context, |version| {
                        self.records.lock().administration.get_settings(version)
                    })?;
                    if let Some(charge) =
                        Charge::from_spend(request, validation_context, validation_context.now_s)?
                    {
                        charge.check_in_table(validation_context, 0, |_| 0)?;
                    }
                    if is_node && let Some(slot) = request.get_shared_anchor_slot() {
                        (self.records.lock()).charge_node_fee(
                            slot,
                            request.fee_sat,
                            validation_context,
                        )?;
                    }
                    if (validation_context.settings.watchtower_keys).contains(&context.sender) {
                        (self.records.lock()).charge_watchtower_fee(
                            context.sender,
                            request,
                            validation_context,
                        )?;
                    }
                    Ok::<_, Refusal>(prepared)
                })?;
                let nonces = self.nonces.lock().take_nonces(&plan.nonce_ids, context)?;
                self.sign_jobs(&prepared.jobs, plan, nonces)
            }
        }?;
        Ok(match statement {
            Some(statement) => Reply::from_vote(self.cluster.hash_statement(&statement), |vote| {
                Response::Shares(shares, Some(vote))
            }),
            None => Response::Shares(shares, None).into(),
        })
    }

    /// Admits the signing of the peer's commitment `number` in a `state` that is not certified yet.
    pub(super) fn admit_signing(
        &self,
        state: &SlotState,
        number: u64,
        peer_nonce: PublicNonce,
        plan: SigningPlan,
        context: &Context,
    ) -> Result<AdmittedSigning, Refusal> {
        if state.has_new_payment() {
            return Err(Missing::State(state.slot).into());
        }
        self.admit_checked_signing(state, number, peer_nonce, plan, context)
    }

    /// Runs the sign checks on the peer's commitment `number`, takes the nonces, and records the
    /// offer statement.
    fn admit_checked_signing(
        &self,
        state: &SlotState,
        number: u64,
        peer_nonce: PublicNonce,
        plan: SigningPlan,
        context: &Context,
    ) -> Result<AdmittedSigning, Refusal> {
        let statement = state.build_offer_statement();
        let records = self.lock_for_update()?;
        let earlier_format =
            statement.and_then(|statement| records.find_earlier_format(&statement));
        let is_signed = statement.is_some_and(|statement| records.has_passed_checks(&statement));
        drop(records);
        self.with_validation_context(context, |validation_context| {
            run_sign_checks_at(
                state,
                validation_context,
                earlier_format,
                is_signed,
                |live| self.check_daily_limit(state.slot, live, validation_context),
            )?;
            // The node has this statement in any case, so a refusal would only block a retransmission.
            if !is_signed {
                check_settings_versions(state, validation_context, earlier_format, |version| {
                    self.records.lock().administration.get_settings(version)
                })?;
            }
            self.charge_unbudgeted_forwards(state, is_signed, validation_context)
        })?;
        let nonces = self.nonces.lock().take_nonces(&plan.nonce_ids, context)?;
        if let Some(statement) = statement {
            (self.records.lock()).insert_offer(statement, OfferEvidence::OwnCheck);
        }
        Ok(AdmittedSigning {
            number,
            peer_nonce,
            plan,
            nonces,
            statement,
        })
    }

    /// `state` is certified, or the shares leave the device locked to the votes on it.
    pub(super) fn compute_shares(
        &self,
        state: &SlotState,
        signing: AdmittedSigning,
    ) -> Result<SignedJobs, Refusal> {
        let jobs = state.build_remote_commitment_jobs(signing.number, signing.peer_nonce)?;
        self.sign_jobs(&jobs, &signing.plan, signing.nonces)
    }

    fn sign_jobs(
        &self,
        jobs: &[SigningJob],
        plan: &SigningPlan,
        nonces: Vec<SecretNonce>,
    ) -> Result<SignedJobs, Refusal> {
        let keys = self.get_group_keys()?;
        if nonces.len() != jobs.len() || plan.aggregate_nonces.len() != jobs.len() {
            return Err(Refusal::Invalid(InvalidRequest::PlanNonceCount {
                job_count: jobs.len(),
            }));
        }
        let inputs = jobs
            .iter()
            .zip(plan.aggregate_nonces.iter())
            .zip(nonces)
            .map(|((job, sum), nonce)| (job, sum, nonce));
        if jobs.len() <= JOBS_PER_TASK {
            return Ok(keys.sign_with_templates(plan.signers, inputs)?);
        }
        let chunks = inputs
            .collect::<Vec<_>>()
            .into_par_iter()
            .chunks(JOBS_PER_TASK);
        let (shares, templates): (Vec<_>, Vec<_>) = chunks
            .map(|chunk| keys.sign_with_templates(plan.signers, chunk))
            .collect::<Result<_, _>>()?;
        Ok((shares.concat(), templates.concat()))
    }
}
