//! The requests and faults that the adversary can direct at the voters.

use super::config::Mutation;
use super::record::{Lock, Record};
use super::state::{IndexSet, Role, State, Voter, list_indexes};
use super::{BallotModel, recovery};
use crate::{Rollback, decisions};

/// One atomic transition. `voter` is an index into the current state, which each transition sorts
/// again. `step` and `version` are indexes into the model's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Locks on a step and votes for it. A device gives no vote for an invalid one.
    /// If the step is decided, the voter first drops its siblings.
    VoteStep { voter: usize, step: u8 },
    /// Promises an epoch for the voter's next sequence number.
    Promise { voter: usize, epoch: u8 },
    /// Receives a justified proposal.
    Accept { voter: usize, epoch: u8, step: u8 },
    /// Restarts with an intact disk, and adopts a step from a report.
    AdoptStep { voter: usize, step: u8 },
    /// Installs a certified state.
    Install { voter: usize, step: u8 },
    /// Gives a plain close vote.
    VoteClose { voter: usize, version: u8 },
    /// Enters the next ballot, and sends an entry.
    EnterBallot { voter: usize },
    /// A quorum prepares a justified proposal.
    Prepare { ballot: u8, version: u8 },
    /// Adopts a prepare certificate, and commits it if the rules allow that.
    Commit {
        voter: usize,
        ballot: u8,
        version: u8,
    },
    /// Loses the whole record, then runs Restart with the honest reporters in the bit mask.
    RollBack { voter: usize, reporter_mask: u32 },
    /// Freezes a device, which stores its entry.
    Freeze { voter: usize },
    /// The honest tool pins its choice on one device, and is interrupted.
    Pin { voter: usize, version: u8 },
    /// All K frozen devices approve a plan with a version, which they first pin if `is_pinned`.
    ApprovePlan { version: u8, is_pinned: bool },
    /// Signs under a plan.
    SignPlan { voter: usize, version: u8 },
}

pub(super) fn list_actions(model: &BallotModel, state: &State, actions: &mut Vec<Action>) {
    for (index, voter) in state.voters.iter().enumerate() {
        // A voter that equals the previous one has symmetric actions.
        if state.voters[..index].last() != Some(voter) {
            list_step_actions(model, state, index, actions);
            list_close_actions(model, state, index, actions);
            list_rollbacks(model, state, index, actions);
        }
    }
    for ballot in 1..=model.config.ballot_count {
        let versions = list_indexes(find_preparable_versions(model, state, ballot));
        actions.extend(versions.map(|version| Action::Prepare { ballot, version }));
    }
    recovery::list_actions(model, state, actions);
}

fn list_step_actions(model: &BallotModel, state: &State, voter: usize, actions: &mut Vec<Action>) {
    let Voter {
        record,
        frozen_entry,
        ..
    } = &state.voters[voter];
    let own = model.tree.get_step(record.certified);
    let epochs = (1..=model.config.epoch_count)
        .filter(|_| frozen_entry.is_none() && !own.children.is_empty());
    actions.extend(epochs.clone().map(|epoch| Action::Promise { voter, epoch }));
    for &step in &own.children {
        let justified = epochs
            .clone()
            .filter(|&epoch| state.signatures.is_justified(epoch, step));
        actions.extend(justified.map(|epoch| Action::Accept { voter, epoch, step }));
        let is_decided = state.signatures.is_decided(step);
        if frozen_entry.is_none()
            && (is_decided || state.signatures.admits_owner(&record.acceptor))
            && record.can_vote_on_step(model, step, is_decided)
        {
            actions.push(Action::VoteStep { voter, step });
        }
        if model.config.has_restarts && model.tree.get_step(step).is_valid {
            actions.push(Action::AdoptStep { voter, step });
        }
    }
    let later = list_indexes(state.certified)
        .filter(|&step| model.tree.get_step(step).step_count > own.step_count);
    actions.extend(later.map(|step| Action::Install { voter, step }));
}

fn list_close_actions(model: &BallotModel, state: &State, voter: usize, actions: &mut Vec<Action>) {
    let record = &state.voters[voter].record;
    if state.voters[voter].is_voting(model) {
        if record.ballot == 0 || model.has_mutation(Mutation::PlainCloseInBallot) {
            let versions = (model.tree.get_step(record.certified).held_versions.iter())
                .filter(|&&version| record.is_signable(model, version));
            actions.extend(versions.map(|&version| Action::VoteClose { voter, version }));
        }
        if record.ballot < model.config.ballot_count {
            actions.push(Action::EnterBallot { voter });
        }
    }
    // The adversary loses nothing if it lets a voter enter the lock's ballot first.
    let locks = state.list_locks().filter(|lock| {
        if state.voters[voter].is_voting(model) {
            lock.ballot <= record.ballot
        } else {
            model.has_mutation(Mutation::UnpinnedRecovery)
        }
    });
    actions.extend(locks.map(|Lock { ballot, version }| Action::Commit {
        voter,
        ballot,
        version,
    }));
}

fn list_rollbacks(model: &BallotModel, state: &State, index: usize, actions: &mut Vec<Action>) {
    let (config, voter) = (&model.config, &state.voters[index]);
    let is_settled = voter.step_votes == 0
        && voter.close_votes.iter().all(|&votes| votes == 0)
        && voter.record.ballot <= state.closed_ballot;
    if voter.role != Role::RecoveryDevice
        && (voter.is_rolled_back || state.count_remaining_rollbacks(model) > 0)
        && (config.rollback == Rollback::Unrestricted || is_settled)
    {
        // All Byzantine voters give empty reports.
        let reporter_count = config.get_close_quorum() - 1 - config.count_byzantine_voters();
        let masks = (0..1u32 << state.voters.len())
            .filter(|mask| mask & 1 << index == 0 && mask.count_ones() as usize == reporter_count);
        actions.extend(masks.map(|reporter_mask| Action::RollBack {
            voter: index,
            reporter_mask,
        }));
    }
}

/// Prepare votes change no other rule, so a certificate forms in one action. Without a mutation it
/// may form even after its voters have left the ballot, which over-approximates. With one it may
/// not, so that a counterexample is a real execution.
fn find_preparable_versions(model: &BallotModel, state: &State, ballot: u8) -> IndexSet {
    let quorum = model.config.get_ballot_quorum(ballot);
    let has_preparers = model.config.mutation.is_none()
        || state.has_quorum(model, quorum, |voter| {
            voter.is_voting(model) && voter.record.ballot <= ballot
        });
    let proposals = state.list_proposals(model).filter(|proposal| {
        has_preparers
            && state.can_prepare(model, ballot, model.tree.get_number(proposal.get_version()))
            && state.has_quorum(model, quorum, |voter| {
                (voter.entries[usize::from(ballot) - 1].as_ref())
                    .is_some_and(|entry| proposal.is_justified_by(model, entry))
            })
    });
    proposals.fold(0, |set, proposal| set | 1 << proposal.get_version())
}

pub(super) fn apply_action(model: &BallotModel, state: &State, action: Action) -> State {
    let mut next = state.clone();
    match action {
        Action::VoteStep { voter, step } => {
            let voter = &mut next.voters[voter];
            if state.signatures.is_decided(step) {
                voter.record.drop_siblings(step);
            }
            voter.record.lock_on_step(model, step);
            if model.tree.get_step(step).is_valid || voter.role == Role::Witness {
                voter.step_votes |= 1 << step;
            }
        }
        Action::Promise { voter, epoch } => {
            let record = &mut next.voters[voter].record;
            let pending = record
                .pending
                .iter()
                .flatten()
                .fold(0, |set, step| set | 1 << step);
            let siblings = &model.tree.get_step(record.certified).children;
            (next.signatures).promise_epoch(&mut record.acceptor, pending, siblings, epoch);
        }
        Action::Accept { voter, epoch, step } => {
            let record = &mut next.voters[voter].record;
            if next
                .signatures
                .accept_step(&mut record.acceptor, epoch, step)
                && state
                    .signatures
                    .has_mutation(decisions::Mutation::UnlockAtAcceptance)
            {
                record.drop_siblings(step);
            }
        }
        Action::AdoptStep { voter, step } => next.voters[voter].record.lock_on_step(model, step),
        Action::Install { voter, step } => next.voters[voter].record.install_state(model, step),
        Action::VoteClose { voter, version } => {
            let voter = &mut next.voters[voter];
            (voter.record).lower_sign_watermark(model.tree.get_number(version));
            voter.close_votes[0] |= 1 << version;
        }
        Action::EnterBallot { voter } => {
            next.voters[voter].record.ballot += 1;
            next.voters[voter].send_entry(model);
        }
        Action::Prepare { ballot, version } => {
            next.prepared[usize::from(ballot) - 1] |= 1 << version;
        }
        Action::Commit {
            voter,
            ballot,
            version,
        } => {
            let voter = &mut next.voters[voter];
            if voter.record.commit_lock(model, Lock { ballot, version }) && voter.is_voting(model) {
                voter.close_votes[usize::from(ballot)] |= 1 << version;
            }
        }
        Action::RollBack {
            voter,
            reporter_mask,
        } => {
            let reports = Vec::from_iter(
                list_indexes(reporter_mask.into())
                    .map(|reporter| state.voters[usize::from(reporter)].record),
            );
            let voter = &mut next.voters[voter];
            voter.is_rolled_back = true;
            voter.has_lost_prepares |= voter.record.ballot > 0;
            voter.record = Record::from_reports(model, &reports);
            voter.send_entry(model);
        }
        Action::Freeze { voter } => {
            let voter = &mut next.voters[voter];
            voter.frozen_entry = Some(voter.record.build_entry(model));
        }
        Action::ApprovePlan { version, is_pinned } => {
            next.planned |= 1 << version;
            for voter in &mut next.voters {
                if is_pinned && voter.role == Role::RecoveryDevice {
                    voter.pinned |= 1 << version;
                }
            }
        }
        Action::Pin { voter, version } => {
            next.voters[voter].pinned |= 1 << version;
            if let Some(proposal) = recovery::select_plan(model, state)
                && !next.pin_proposals.contains(&proposal)
            {
                next.pin_proposals.push(proposal);
            }
        }
        Action::SignPlan { voter, version } => {
            next.voters[voter].pinned |= 1 << version;
            next.closed |= 1 << version;
        }
    }
    next.canonicalize(model);
    next
}
