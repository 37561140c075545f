//! A voter's promises and acceptances, and what they mean for its votes. See [`StepDecision`].

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::records::{RecordKey, Records};
use super::slot_record::{VoterSlot, omit_oversized_operations};
use super::{Context, Reply, Voter};
use crate::memory_budget::check_step_above_budget;
use crate::{
    Attested, Missing, PromiseReport, ProposalEpoch, Refusal, Response, Rule, RuleSet, SignedStep,
    Slot, StateSource, Step, StepDecision, StepPromise, StepProposal,
};

/// What a voter has promised and stored for a slot's next sequence number. That sequence number's
/// certificate deletes it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PromiseRecord {
    /// The sequence number.
    pub sequence: u64,
    /// The voter accepts no proposal of a lower epoch.
    pub promised_epoch: ProposalEpoch,
    /// The first proposal that the voter has seen of the highest epoch.
    pub proposal: Option<Arc<StepProposal>>,
}

/// Why a step may get a vote.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum VoteAuthority {
    /// The node claims to own the sequence number, which a promise overrides.
    Owner,
    /// A verified decision.
    Decision,
    /// The voter is locked on a step that only an earlier format allowed. It adopts no such lock from a
    /// report, so the vote repeats one that it was free to give.
    Format2Lock,
}

impl Voter {
    /// Promises `epoch`, and states what the voter has stored for `sequence`.
    pub(super) fn promise_step(
        &self,
        slot: Slot,
        sequence: u64,
        epoch: ProposalEpoch,
    ) -> Result<Reply, Refusal> {
        // A starting node asks for every slot, so only a refusal reads an archived state.
        let is_superseded = sequence < self.records.lock().count_steps(slot);
        let _held_state = is_superseded
            .then(|| self.restore_state(slot))
            .transpose()?;
        let mut records = self.lock_for_update()?;
        let administration = &records.administration;
        administration.get_settings(epoch.key_version)?;
        if epoch.key_version != administration.get_node_key_version() {
            return Err(Refusal::Unauthorized);
        }
        records.check_sequence(slot, sequence)?;
        if sequence == 0 {
            let max_slot_count = administration.get_current_settings().limits.max_slot_count;
            Rule::KeySlot.require_at_most(
                "slot count",
                u64::from(slot) + 1,
                max_slot_count.into(),
            )?;
        }
        let record = records.raise_promise(slot, epoch);
        if record.promised_epoch != epoch {
            return Err(Refusal::Conflict);
        }
        let proposal = record.proposal.clone();
        let (mut pending, headers) = match &proposal {
            Some(proposal) => (Vec::new(), vec![proposal.step.header]),
            None => (records.slots[&slot].votes.pending.iter())
                .map(|signed| (signed.clone(), signed.step.header))
                .unzip(),
        };
        drop(records);
        omit_oversized_operations(&mut pending);
        let statement = StepPromise {
            slot,
            sequence,
            epoch,
            headers,
        };
        let digest = self.cluster.hash_statement(&statement);
        Ok(Reply::from_vote(digest, |vote| {
            Response::Promise(Box::new(PromiseReport {
                promise: Attested { statement, vote },
                pending,
                proposal,
            }))
        }))
    }

    /// Stores `proposal`, and accepts it if it is then the stored one and of the promised epoch.
    pub(super) fn accept_step(
        &self,
        proposal: Arc<StepProposal>,
        context: &Context,
    ) -> Result<Reply, Refusal> {
        let acceptance = proposal.build_acceptance();
        let (slot, sequence) = (acceptance.header.slot, acceptance.header.sequence);
        self.lock_for_update()?.check_sequence(slot, sequence)?;
        self.verify_step_proposal(&proposal)?;
        self.check_proposal_budget(&proposal.step, context)?;
        let mut records = self.lock_for_update()?;
        records.check_sequence(slot, sequence)?;
        if !records.store_proposal(proposal) {
            return Err(Refusal::Conflict);
        }
        let digest = self.cluster.hash_statement(&acceptance);
        Ok(Reply::from_vote(digest, Response::Acceptance))
    }

    pub(super) fn verify_step_proposal(&self, proposal: &StepProposal) -> Result<(), Refusal> {
        let key_version = proposal.epoch.key_version;
        let settings = (self.records.lock().administration).get_settings(key_version)?;
        proposal.verify(&self.cluster, &settings)
    }

    /// Above the memory budget, a voter stores a proposal only if it would vote on its step.
    fn check_proposal_budget(&self, step: &Step, context: &Context) -> Result<(), Refusal> {
        let records = self.records.lock();
        let settings = records.administration.get_current_settings();
        let stored = (records.find_slot(step.header.slot)).and_then(VoterSlot::get_proposal);
        if records.memory_usage.admits_proposal(&settings.limits)
            || stored.is_some_and(|stored| stored.step.header == step.header)
            || records.is_locked_on(&step.header)
        {
            return Ok(());
        }
        drop(records);
        let parent = self.get_certified(step.header.slot);
        let transition = self.compute_transition_under(step, parent.as_deref(), RuleSet::STORED)?;
        self.with_validation_context(context, |validation_context| {
            let parent = parent.as_ref().map(|parent| &*parent.state);
            check_step_above_budget(step, parent, &transition.state, validation_context)
        })
    }

    pub(super) fn verify_authority(
        &self,
        step: &Step,
        decision: Option<&StepDecision>,
    ) -> Result<VoteAuthority, Refusal> {
        if let Some(decision) = decision {
            decision.verify(&self.cluster, step.header)?;
            return Ok(VoteAuthority::Decision);
        }
        let is_locked = self.records.lock().is_locked_on(&step.header);
        let is_earlier_format = is_locked
            && (self.compute_transition(step, self.get_certified(step.header.slot).as_deref()))
                .is_ok_and(|transition| transition.rules != RuleSet::Current);
        Ok(match is_earlier_format {
            true => VoteAuthority::Format2Lock,
            false => VoteAuthority::Owner,
        })
    }
}

impl VoterSlot {
    pub(super) fn get_proposal(&self) -> Option<&Arc<StepProposal>> {
        self.promise.as_ref()?.proposal.as_ref()
    }
}

impl Records {
    /// A vote needs the certified parent, and either a decision, which drops the other pending steps,
    /// or neither a promise nor a lock on another step.
    pub(super) fn admit_vote(
        &mut self,
        signed: &SignedStep,
        authority: VoteAuthority,
    ) -> Result<(), Refusal> {
        let header = signed.step.header;
        self.check_sequence(header.slot, header.sequence)?;
        let Some(record) = self.slots.get_mut(&header.slot) else {
            return Ok(());
        };
        // A slot can be archived again after its request has restored it.
        if record.archived.is_some() {
            return Err(Missing::State(header.slot).into());
        }
        match (record.votes.check_lock(signed), authority) {
            (Ok(()), VoteAuthority::Owner) if record.promise.is_some() => Err(Refusal::Conflict),
            (Err(Refusal::Conflict), VoteAuthority::Decision) => {
                (record.votes.pending).retain(|pending| pending.step.header == header);
                record.validated = None;
                record.reconcile_votes();
                self.dirty_keys.insert(RecordKey::Votes(header.slot));
                self.update_memory_usage(header.slot, None);
                Ok(())
            }
            (result, _) => result,
        }
    }

    /// Stores a verified `proposal` for its slot's next sequence number if its epoch exceeds the stored
    /// one's. It does so even below the promise, so that one relay makes all honest voters list the
    /// same step. Returns whether the voter may sign its acceptance.
    pub(super) fn store_proposal(&mut self, proposal: Arc<StepProposal>) -> bool {
        let acceptance = proposal.build_acceptance();
        let (slot, epoch) = (acceptance.header.slot, acceptance.epoch);
        let record = self.raise_promise(slot, epoch);
        record.proposal.take_if(|stored| stored.epoch < epoch);
        let stored = record.proposal.get_or_insert(proposal);
        let is_accepted = stored.build_acceptance() == acceptance && record.promised_epoch == epoch;
        self.update_memory_usage(slot, None);
        is_accepted
    }

    /// Takes over a promise that is on disk, after the slot's states.
    pub(super) fn load_promise(&mut self, slot: Slot, promise: PromiseRecord) {
        if promise.sequence == self.count_steps(slot) {
            self.slots.entry(slot).or_default().promise = Some(Box::new(promise));
            self.update_memory_usage(slot, None);
        }
    }

    /// Raises the promise for the next sequence number of `slot` to at least `epoch`.
    fn raise_promise(&mut self, slot: Slot, epoch: ProposalEpoch) -> &mut PromiseRecord {
        self.dirty_keys.insert(RecordKey::Promise(slot));
        let record = self.slots.entry(slot).or_default();
        let initial = PromiseRecord {
            sequence: record.count_steps(),
            promised_epoch: epoch,
            proposal: None,
        };
        let promise = record.promise.get_or_insert_with(|| Box::new(initial));
        promise.promised_epoch = promise.promised_epoch.max(epoch);
        promise
    }

    /// Requires that `sequence` is the next sequence number of `slot`.
    pub(super) fn check_sequence(&self, slot: Slot, sequence: u64) -> Result<(), Refusal> {
        let record = self.find_slot(slot);
        if let Some(certified) = record
            .and_then(|record| record.certified.as_ref())
            .filter(|certified| certified.state.sequence >= sequence)
        {
            return Err(Refusal::Superseded(certified.clone()));
        }
        if sequence != record.map_or(0, VoterSlot::count_steps) {
            return Err(Missing::State(slot).into());
        }
        Ok(())
    }
}
