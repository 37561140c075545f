//! Votes on steps, certificates, and the release of terms.

use std::sync::Arc;

use lnquorum_crypto::Terms;

use super::budgets::UnsignedVerdicts;
use super::promises::VoteAuthority;
use super::records::{RecordKey, Records, encode_value};
use super::signing::AdmittedSigning;
use super::slot_record::{Output, VoterSlot};
use super::{Context, Reply, StoredStep, Voter};
use crate::memory_budget::check_step_above_budget;
use crate::{
    Certificate, CertifiedState, Missing, OutputRequest, Refusal, Response, RuleSet, SignedStep,
    Slot, SlotState, StateSource, Step, StepCheck, StepOutputs, StepVote, Transition, Vote,
};

/// A vote whose records are all written to memory. What remains needs curve operations and changes
/// no stored record, so it can run during the sync: see [`Voter::finish_vote`].
pub struct RecordedVote {
    transition: Arc<Transition>,
    /// Whether an earlier request has passed all checks of this step.
    is_validated: bool,
    outputs: Option<PlannedOutputs>,
    verdicts: UnsignedVerdicts,
    pub(super) required_writes: super::WriteNumber,
}

/// The outputs of a vote, with the shares still to be computed.
struct PlannedOutputs {
    terms: Option<Terms>,
    signing: Option<Result<AdmittedSigning, Refusal>>,
}

impl Voter {
    /// Makes all checks of a step except those of the peer's signatures, and locks on it. Like a
    /// witness, a device can so be locked on a step that it gives no vote for. Its channel then
    /// takes no further step, and closes.
    pub(super) fn start_vote(
        &self,
        signed: Arc<SignedStep>,
        outputs: Option<OutputRequest>,
        statements: &[Vote],
        authority: VoteAuthority,
        context: &Context,
    ) -> Result<RecordedVote, Refusal> {
        let header = signed.step.header;
        if signed.signature.key != context.sender {
            return Err(Refusal::Unauthorized);
        }
        signed.signature.verify(&self.cluster, &header)?;
        signed.step.check_size()?;
        let (is_above_budget, (parent, validated)) = {
            let mut records = self.lock_for_update()?;
            records.admit_vote(&signed, authority)?;
            let limits = &records.administration.get_current_settings().limits;
            let is_above_budget =
                records.memory_usage.is_above_budget(limits) && !records.is_locked_on(&header);
            let record = records.slots.get(&header.slot);
            let known = record.map(|record| (record.certified.clone(), record.validated.clone()));
            (is_above_budget, known.unwrap_or_default())
        };
        let validated = validated.filter(|transition| transition.header == header);
        let is_validated = validated.is_some();
        let transition = match validated {
            Some(transition) => transition,
            None => {
                let transition =
                    self.apply_proposed_step(&signed.step, parent.as_deref(), statements)?;
                transition.check_size()?;
                self.check_own_evidence(&transition)?;
                self.check_links(&signed.step, &transition, context)?;
                if is_above_budget {
                    let parent = parent.as_ref().map(|parent| &*parent.state);
                    self.with_validation_context(context, |validation_context| {
                        check_step_above_budget(
                            &signed.step,
                            parent,
                            &transition.state,
                            validation_context,
                        )
                    })?;
                }
                self.record_vote(signed, &transition, statements, authority)?;
                Arc::new(transition)
            }
        };
        let outputs = outputs
            .map(|request| self.plan_outputs(&transition, request, context))
            .transpose()?;
        Ok(RecordedVote {
            verdicts: self.judge_new_requests(&transition, context),
            transition,
            is_validated,
            outputs,
            required_writes: self.write_counter.get_next_number(),
        })
    }

    /// States that `step` is valid for this voter's keys, states and ledger view. It records nothing.
    pub(super) fn check_step(&self, step: &Step, context: &Context) -> Result<Reply, Refusal> {
        let header = step.header;
        step.check_size()?;
        (self.lock_for_update()?).check_sequence(header.slot, header.sequence)?;
        let parent = self.get_certified(header.slot);
        let transition = self.compute_transition(step, parent.as_deref())?;
        self.check_own_evidence(&transition)?;
        self.check_links(step, &transition, context)?;
        let digest = self.cluster.hash_statement(&StepCheck(header));
        Ok(Reply::from_vote(digest, Response::StepCheck))
    }

    /// Applies `step`, and checks the offer `statements` that it needs. For a step that only an earlier
    /// format allowed, they can instead be K votes on it: an honest voter has then stored and checked it.
    fn apply_proposed_step(
        &self,
        step: &Step,
        parent: Option<&CertifiedState>,
        statements: &[Vote],
    ) -> Result<Transition, Refusal> {
        let has_votes = || self.includes_honest_vote(step, statements);
        match self.compute_transition(step, parent) {
            Ok(transition) if transition.rules != RuleSet::Current && has_votes() => Ok(transition),
            Ok(transition) => {
                if let Some(offer) = &transition.effects.checked_offer {
                    offer.verify(&self.cluster, statements)?;
                }
                Ok(transition)
            }
            Err(_) if has_votes() => self.compute_transition_under(step, parent, RuleSet::STORED),
            Err(refusal) => Err(refusal),
        }
    }

    /// Tells whether `votes` are those of K voters on `step`.
    fn includes_honest_vote(&self, step: &Step, votes: &[Vote]) -> bool {
        let digest = self.cluster.hash_statement(&step.header);
        let vote_count = self.cluster.threshold().k().into();
        (self.cluster.verify_quorum(&digest, votes, vote_count)).is_ok()
    }

    /// Checks the peer's signatures and computes the shares. The reply depends on no write that
    /// follows the [`Voter::start_request`] that returned `vote`.
    pub fn finish_vote(&self, vote: RecordedVote, context: &mut Context) -> Reply {
        let required_writes = vote.required_writes;
        let mut reply = self.compute_vote(vote, context);
        reply.required_writes = required_writes;
        reply
    }

    fn compute_vote(&self, vote: RecordedVote, context: &mut Context) -> Reply {
        let transition = vote.transition;
        if !vote.is_validated {
            if let Err(refusal) = self.check_peer_signatures(&transition) {
                return Response::Refused(refusal).into();
            }
            self.records.lock().mark_validated(&transition);
        }
        let digest = self.cluster.hash_statement(&transition.header);
        let mut offer = None;
        let outputs = vote.outputs.map(|PlannedOutputs { terms, signing }| {
            let mut templates = Vec::new();
            let shares = signing.map(|signing| {
                let signing = signing?;
                let statement = signing.statement;
                let shares;
                (shares, templates) = self.compute_shares(&transition.state, signing)?;
                offer = statement;
                Ok(shares)
            });
            let outputs = encode_value(&StepOutputs {
                terms,
                shares,
                templates,
            });
            self.lock_keys
                .lock_output(&digest, &outputs, &mut context.rng)
        });
        let masks = self.lock_keys.derive_masks(&digest);
        let offer_digest = offer.map(|offer| self.cluster.hash_statement(&offer));
        let verdicts = vote.verdicts;
        let digests = ([digest].into_iter().chain(offer_digest)).chain(verdicts.iter_digests());
        Reply::from_votes(digests.collect(), move |mut votes| {
            let vote = votes.remove(0);
            let mut votes = votes.into_iter();
            Response::StepVote(Box::new(StepVote {
                vote,
                masks,
                outputs,
                statement: offer_digest.and_then(|_| votes.next()),
                budget_statements: verdicts.attach_votes(votes),
            }))
        })
    }

    /// Checks the lock and the sign watermark, and records the vote, in one critical section.
    fn record_vote(
        &self,
        signed: Arc<SignedStep>,
        transition: &Transition,
        statements: &[Vote],
        authority: VoteAuthority,
    ) -> Result<(), Refusal> {
        let slot = transition.header.slot;
        let mut records = self.lock_for_update()?;
        records.admit_vote(&signed, authority)?;
        if let Some((record, number)) = records
            .slots
            .get(&slot)
            .zip(transition.effects.revoked_number)
        {
            record.votes.check_revocable(number)?;
        }
        records.check_step_after_close(&signed.step, transition)?;
        records.lock_on_step(signed, transition, statements);
        Ok(())
    }

    /// Applies `step` to `parent`, and requires the header that follows from that. The rules of
    /// earlier formats apply only if this voter is locked on the step already.
    pub(super) fn compute_transition(
        &self,
        step: &Step,
        parent: Option<&CertifiedState>,
    ) -> Result<Transition, Refusal> {
        let is_stored = self.records.lock().is_locked_on(&step.header);
        let rule_sets = if is_stored {
            RuleSet::STORED
        } else {
            &[RuleSet::Current]
        };
        self.compute_transition_under(step, parent, rule_sets)
    }

    pub(super) fn compute_transition_under(
        &self,
        step: &Step,
        parent: Option<&CertifiedState>,
        rule_sets: &[RuleSet],
    ) -> Result<Transition, Refusal> {
        let settings = self
            .records
            .lock()
            .administration
            .get_settings(step.header.settings_version)?;
        let parent = parent.map(|parent| (&*parent.state, parent.certificate.header.state));
        Transition::replay_step(&self.cluster, &settings, parent, step, rule_sets)
    }

    pub(super) fn check_own_evidence(&self, transition: &Transition) -> Result<(), Refusal> {
        let Some(keys) = &self.keys.group_keys else {
            return Ok(());
        };
        transition.check_own_evidence(&self.cluster, keys, |number| {
            self.take_term_digest(transition.header.slot, number)
        })
    }

    pub(super) fn check_peer_signatures(&self, transition: &Transition) -> Result<(), Refusal> {
        if self.keys.group_keys.is_none() {
            return Ok(());
        }
        transition.check_peer_signatures()
    }

    /// Applies the current limits. Under those of the version that the step names, a hostile node would
    /// keep every limit that was tightened.
    fn check_links(
        &self,
        step: &Step,
        transition: &Transition,
        context: &Context,
    ) -> Result<(), Refusal> {
        self.cluster.verify_budget_statements(&step.operations)?;
        let has_checks = step.has_valid_checks(&self.cluster);
        let predates_budgets =
            (self.records.lock().steps_before_budgets).contains(&step.header.state);
        self.with_validation_context(context, |validation_context| {
            transition.check_own_links(validation_context, has_checks, predates_budgets)
        })
    }

    /// Makes the checks and the records for the outputs of a step that this device is locked on.
    fn plan_outputs(
        &self,
        transition: &Transition,
        request: OutputRequest,
        context: &Context,
    ) -> Result<PlannedOutputs, Refusal> {
        let revoked_number = transition.effects.revoked_number.filter(|_| request.terms);
        let terms = revoked_number
            .map(|number| {
                self.release_terms(&transition.state, number, |terms| {
                    match transition.effects.is_merged {
                        true => Output::Merged { number, terms },
                        false => Output::Locked { number, terms },
                    }
                })
            })
            .transpose()?;
        let signing = request.signing.map(|(peer_nonce, plan)| {
            let number = transition
                .state
                .get_channel()?
                .next_remote_number
                .saturating_sub(1);
            self.admit_signing(&transition.state, number, peer_nonce, plan, context)
        });
        Ok(PlannedOutputs { terms, signing })
    }

    /// Records a certified step: `supplied`, or else the pending one. An honest device has run the
    /// step's remaining checks, because it is certified.
    pub(super) fn commit_step(
        &self,
        certificate: &Arc<Certificate>,
        supplied: Option<&Arc<SignedStep>>,
        context: &Context,
    ) -> Result<Response, Refusal> {
        let header = &certificate.header;
        let (parent, validated, signed) = {
            let (records, unknown) = (self.records.lock(), VoterSlot::default());
            let record = records.find_slot(header.slot).unwrap_or(&unknown);
            if header.sequence < record.count_steps() {
                return Ok(Response::Recorded);
            }
            let supplied = supplied.filter(|signed| signed.step.header == *header);
            let signed = record.votes.find_pending_step(header).or(supplied);
            let signed = signed
                .filter(|_| header.sequence == record.count_steps())
                .ok_or(Missing::State(header.slot))?;
            (
                record.certified.clone(),
                record.validated.clone(),
                signed.clone(),
            )
        };
        certificate.verify(&self.cluster)?;
        let transition = match validated.filter(|transition| transition.header == *header) {
            Some(transition) => transition,
            None => {
                let transition = self.compute_transition_under(
                    &signed.step,
                    parent.as_deref(),
                    RuleSet::STORED,
                )?;
                self.records.lock().append_history(&transition);
                Arc::new(transition)
            }
        };
        self.check_table_unsealed(&transition.state)?;
        let certified = Arc::new(CertifiedState {
            certificate: Certificate::clone(certificate),
            state: transition.state.clone(),
        });
        let step = StoredStep {
            certificate: certificate.clone(),
            operations: signed.step.operations.clone(),
        };
        if self.records.lock().install_step(step, certified) {
            self.credit_daily_limit(&transition, context);
        }
        Ok(Response::Recorded)
    }

    pub(super) fn adopt_state(&self, certified: Arc<CertifiedState>) -> Result<Response, Refusal> {
        if certified.state.sequence >= self.records.lock().count_steps(certified.state.slot) {
            self.check_table_unsealed(&certified.state)?;
            certified.verify(&self.cluster)?;
            self.records.lock().install_state(certified);
        }
        Ok(Response::Recorded)
    }

    /// Terms leave a device in the clear only for a revocation that it has certified.
    pub(super) fn release_certified_terms(
        &self,
        slot: Slot,
        number: u64,
    ) -> Result<Terms, Refusal> {
        let certified = self.get_certified(slot).ok_or(Missing::State(slot))?;
        let revoked_count = certified.state.revoked_count;
        if number >= revoked_count {
            return Err(Missing::State(slot).into());
        }
        if number + 1 < revoked_count {
            return Err(Refusal::Superseded(certified));
        }
        self.release_terms(&certified.state, number, |terms| Output::Released {
            number,
            terms,
        })
    }

    /// Releases this device's part of secret `number`, in the sharing that `state` names.
    fn release_terms(
        &self,
        state: &SlotState,
        number: u64,
        build_output: impl FnOnce(Terms) -> Output,
    ) -> Result<Terms, Refusal> {
        let slot = state.slot;
        let point = state.get_point(number).ok_or(Missing::State(slot))?;
        let terms = point.derive_terms(self.get_group_keys()?, slot);
        let mut records = self.lock_for_update()?;
        let votes = &mut records
            .slots
            .get_mut(&slot)
            .ok_or(Missing::State(slot))?
            .votes;
        votes.check_revocable(number)?;
        if votes.log_output(build_output(terms.clone())) {
            records.dirty_keys.insert(RecordKey::Votes(slot));
        }
        Ok(terms)
    }
}

impl Records {
    /// Keeps `transition` for its certificate and for repeated requests, if its step is still pending.
    fn mark_validated(&mut self, transition: &Arc<Transition>) {
        let header = &transition.header;
        if let Some(record) = self.slots.get_mut(&header.slot)
            && record.votes.is_locked_on(header)
        {
            record.validated = Some(transition.clone());
        }
    }

    /// Records a step as pending, with the revocation and the peer's secret in it. If it is a merged
    /// step that needs `statements`, they are verified.
    pub(super) fn lock_on_step(
        &mut self,
        signed: Arc<SignedStep>,
        transition: &Transition,
        statements: &[Vote],
    ) {
        let slot = transition.header.slot;
        let votes = &mut self.modify_votes(slot).votes;
        let count_hold =
            |signed: &SignedStep| signed.step.find_merged_hold().map(|(hold, _)| hold.len());
        let hold_length = count_hold(&signed);
        if hold_length.is_none() {
            votes.raise_revoke_watermark(transition.state.revoked_count);
        } else if transition.effects.checked_offer.is_some() {
            votes.merged.get_or_insert_default().offer_statements = statements.to_vec();
        }
        if !votes.is_locked_on(&transition.header) {
            // Two conflicting steps already exclude every vote, so a third is kept only in place of
            // the second, which also came from a report, and only if its hold ranks higher.
            if votes.pending.len() < 2 {
                votes.pending.push(signed);
            } else if hold_length > count_hold(&votes.pending[1]) {
                votes.pending[1] = signed;
            }
        }
        self.update_memory_usage(slot, Some(&transition.state));
        self.append_history(transition);
    }

    /// Stores the peer's secret in `transition`, if it has one. Storing it again changes nothing.
    fn append_history(&mut self, transition: &Transition) {
        let slot = transition.header.slot;
        self.new_history.extend(
            transition
                .effects
                .history
                .iter()
                .map(|(previous, entry)| (slot, *previous, entry.clone())),
        );
    }
}
