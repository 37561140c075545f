//! Votes on steps, certificates, and the release of terms.

use std::sync::Arc;

use lnquorum_crypto::Terms;

use super::records::{RecordKey, Records, encode_value};
use super::slot_record::{Output, SlotRecord};
use super::{CertifiedStep, Context, Reply, Voter};
use crate::{
    Certificate, CertifiedState, Facts, Missing, OutputRequest, Refusal, Response, Rule,
    SignedStep, Slot, SlotState, StateSource, Step, StepOutputs, StepVote, Transition,
};

impl Voter {
    pub(super) fn vote_on_step(
        &self,
        signed: Arc<SignedStep>,
        outputs: Option<OutputRequest>,
        context: &mut Context,
    ) -> Result<Reply, Refusal> {
        let header = signed.step.header;
        if signed.signature.key != context.sender {
            return Err(Refusal::Unauthorized);
        }
        signed.signature.verify(&self.cluster, &header)?;
        let (parent, validated) = {
            let records = self.lock_for_update()?;
            check_vote(&records, &signed)?;
            records
                .slots
                .get(&header.slot)
                .map_or((None, None), |record| {
                    (record.certified.clone(), record.validated.clone())
                })
        };
        let transition = match validated.filter(|transition| transition.header == header) {
            Some(transition) => transition,
            None => {
                let transition = self.compute_transition(&signed.step, parent.as_deref())?;
                self.check_cryptography(&transition)?;
                self.check_links(&transition, context)?;
                let transition = Arc::new(transition);
                self.record_vote(signed, &transition)?;
                transition
            }
        };

        let digest = self.cluster.hash_statement(&header);
        let outputs = outputs
            .map(|request| self.produce_outputs(&transition, &request, context))
            .transpose()?;
        let outputs = outputs.map(|outputs| {
            self.lock_keys
                .lock_output(&digest, &encode_value(&outputs), &mut context.rng)
        });
        let masks = self.lock_keys.derive_masks(&digest);
        Ok(Reply::from_vote(digest, |vote| {
            Response::StepVote(Box::new(StepVote {
                vote,
                masks,
                outputs,
            }))
        }))
    }

    /// Checks the lock and the sign watermark, and records the vote, in one critical section.
    fn record_vote(
        &self,
        signed: Arc<SignedStep>,
        transition: &Arc<Transition>,
    ) -> Result<(), Refusal> {
        let slot = transition.header.slot;
        let mut records = self.lock_for_update()?;
        check_vote(&records, &signed)?;
        if let Some((record, number)) = records
            .slots
            .get(&slot)
            .zip(transition.effects.revoked_number)
        {
            record.votes.check_revocable(number)?;
        }
        records.lock_on_step(signed, transition);
        records.modify_votes(slot).validated = Some(transition.clone());
        Ok(())
    }

    /// Applies `step` to `parent`, and requires the header that follows from that.
    pub(super) fn compute_transition(
        &self,
        step: &Step,
        parent: Option<&CertifiedState>,
    ) -> Result<Transition, Refusal> {
        let settings = self
            .records
            .lock()
            .administration
            .get_settings(step.header.settings_version)?;
        let parent = parent.map(|parent| (&*parent.state, parent.certificate.header.state));
        let transition = Transition::compute(
            &self.cluster,
            &settings,
            step.header.slot,
            parent,
            &step.operations,
        )?;
        if transition.header != step.header {
            return Err(Refusal::from_invalid(
                "the header does not follow from the parent and the operations",
            ));
        }
        Ok(transition)
    }

    pub(super) fn check_cryptography(&self, transition: &Transition) -> Result<(), Refusal> {
        let Some(keys) = &self.keys.group_keys else {
            return Ok(());
        };
        transition.check_cryptography(&self.cluster, keys, &self.sighashes, |number| {
            self.take_term_digest(transition.header.slot, number)
        })
    }

    fn check_links(&self, transition: &Transition, context: &Context) -> Result<(), Refusal> {
        let settings = self
            .records
            .lock()
            .administration
            .get_settings(transition.header.settings_version)?;
        self.with_facts(context, |facts| {
            transition.check_links(&Facts {
                settings: &settings,
                ..*facts
            })
        })
    }

    /// Produces the outputs of a step that this device has just voted for. They leave it locked.
    fn produce_outputs(
        &self,
        transition: &Transition,
        request: &OutputRequest,
        context: &Context,
    ) -> Result<StepOutputs, Refusal> {
        let revoked_number = transition.effects.revoked_number.filter(|_| request.terms);
        let terms = revoked_number
            .map(|number| {
                self.release_terms(&transition.state, number, |terms| Output::Locked {
                    number,
                    terms,
                })
            })
            .transpose()?;
        let shares = request.signing.as_ref().map(|(peer_nonce, plan)| {
            let number = transition
                .state
                .get_channel()?
                .next_remote_number
                .saturating_sub(1);
            self.sign_remote_commitment(&transition.state, number, *peer_nonce, plan, context)
        });
        Ok(StepOutputs { terms, shares })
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
            let (records, unknown) = (self.records.lock(), SlotRecord::default());
            let record = records.slots.get(&header.slot).unwrap_or(&unknown);
            if header.sequence < record.count_steps() {
                return Ok(Response::Recorded);
            }
            let signed = record
                .votes
                .pending
                .iter()
                .chain(supplied)
                .find(|signed| signed.step.header == *header);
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
                let transition = self.compute_transition(&signed.step, parent.as_deref())?;
                self.records.lock().append_history(&transition);
                Arc::new(transition)
            }
        };
        let certified = Arc::new(CertifiedState {
            certificate: Certificate::clone(certificate),
            state: transition.state.clone(),
        });
        let step = CertifiedStep {
            certificate: certificate.clone(),
            operations: signed.step.operations.clone(),
        };
        if self.records.lock().install_step(step, certified) {
            self.credit_allowance(&transition, context);
        }
        Ok(Response::Recorded)
    }

    pub(super) fn adopt_state(&self, certified: Arc<CertifiedState>) -> Result<Response, Refusal> {
        if certified.state.sequence >= self.records.lock().count_steps(certified.state.slot) {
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
        Rule::CommitmentOrder.require_equal(
            "last revoked commitment",
            number,
            revoked_count - 1,
        )?;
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
    /// Records a step as pending, with the revocation and the peer's secret in it.
    pub(super) fn lock_on_step(&mut self, signed: Arc<SignedStep>, transition: &Transition) {
        let slot = transition.header.slot;
        let votes = &mut self.modify_votes(slot).votes;
        votes.raise_revoke_watermark(transition.state.revoked_count);
        // Two conflicting steps already exclude every vote, so a third need not be kept.
        if votes.pending.len() < 2
            && votes
                .pending
                .iter()
                .all(|locked| locked.step.header != transition.header)
        {
            votes.pending.push(signed);
        }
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

/// A vote needs the certified parent, and no lock on another step.
fn check_vote(records: &Records, signed: &SignedStep) -> Result<(), Refusal> {
    let header = &signed.step.header;
    let record = records.slots.get(&header.slot);
    if let Some(certified) = record
        .and_then(|record| record.certified.as_ref())
        .filter(|certified| certified.state.sequence >= header.sequence)
    {
        return Err(Refusal::Superseded(certified.clone()));
    }
    // A slot can be archived again after its request has restored it.
    if header.sequence != records.count_steps(header.slot) || records.is_archived(header.slot) {
        return Err(Missing::State(header.slot).into());
    }
    record.map_or(Ok(()), |record| record.votes.check_lock(signed))
}
