//! The requests and faults that the adversary can direct at a voter.

use crate::config::{Config, Mutation, Rollback};
use crate::proposal::Proposal;
use crate::state::{Record, State, Voter};

/// A voter's role and its index in the current state. Each transition sorts the voters again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A voter with key shares.
    Device(usize),
    /// A voter without key shares.
    Witness(usize),
}

/// One atomic transition of one voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Records the proposal and sends a vote.
    Vote(Role, Proposal),
    /// Sends the secret's terms for a certified revocation, or a signature share for a certified close.
    Output(Role, Proposal),
    /// Loses the whole record, then runs Restart with the honest reporters in the bit mask.
    RollBack(Role, u32),
    /// Loses the unsynced write, then runs Restart with the honest reporters in the bit mask.
    Crash(Role, u32),
}

pub(crate) fn list_actions(config: &Config, state: &State, actions: &mut Vec<Action>) {
    for (index, voter) in state.voters.iter().enumerate() {
        if state.voters[..index].last() == Some(voter) {
            continue; // Symmetric to the previous voter.
        }
        let role = if voter.is_device {
            Role::Device(index)
        } else {
            Role::Witness(index)
        };
        for proposal in Proposal::list_all(config.last_commitment) {
            if !proposal.is_in(state.certified | state.unreachable)
                && state.is_valid(config, proposal)
                && voter.record.can_vote(config, proposal)
            {
                actions.push(Action::Vote(role, proposal));
            }
            if proposal.is_in(state.certified & !state.assembled)
                && can_output(config, voter, proposal)
            {
                actions.push(Action::Output(role, proposal));
            }
        }
        if (voter.is_rolled_back || state.count_remaining_rollbacks(config) > 0)
            && (config.rollback == Rollback::Unrestricted || voter.votes == 0)
        {
            let masks = list_reporter_masks(config, state, index);
            actions.extend(masks.map(|mask| Action::RollBack(role, mask)));
        }
        if voter.synced_record.is_some() {
            let masks = list_reporter_masks(config, state, index);
            actions.extend(masks.map(|mask| Action::Crash(role, mask)));
        }
    }
}

pub(crate) fn apply_action(config: &Config, state: &State, action: Action) -> State {
    let (Action::Vote(role, _)
    | Action::Output(role, _)
    | Action::RollBack(role, _)
    | Action::Crash(role, _)) = action;
    let (Role::Device(index) | Role::Witness(index)) = role;
    let mut next_state = state.clone();
    let voter = &mut next_state.voters[index];
    // Every later write syncs the previous one.
    let synced_record = voter.synced_record.take().unwrap_or(voter.record);
    match action {
        Action::Vote(_, proposal) => {
            if config.has_mutation(Mutation::VoteBeforeSync) {
                voter.synced_record = Some(voter.record);
            }
            voter.record.record_proposal(config, proposal);
            voter.votes |= proposal.to_set();
        }
        Action::Output(_, proposal) => {
            voter.record.record_proposal(config, proposal);
            voter.outputs |= proposal.to_set();
            if matches!(proposal, Proposal::Close { .. }) {
                next_state.sessions |= proposal.to_set();
            }
        }
        Action::RollBack(_, reporter_mask) => {
            voter.is_rolled_back = true;
            voter.record = merge_reports(state, Record::EMPTY, reporter_mask);
        }
        Action::Crash(_, reporter_mask) => {
            voter.record = merge_reports(state, synced_record, reporter_mask);
        }
    }
    next_state.canonicalize(config);
    next_state
}

fn can_output(config: &Config, voter: &Voter, proposal: Proposal) -> bool {
    voter.is_device
        && match proposal {
            Proposal::Hold { .. } => false,
            Proposal::Revoke { number } => voter.record.can_revoke(config, number),
            Proposal::Close { number, .. } => voter.record.can_close(config, number),
        }
}

/// The minimal sets of honest voters that, with empty reports from all Byzantine voters, give the
/// voter at `index` its `close_quorum - 1` reports.
fn list_reporter_masks(config: &Config, state: &State, index: usize) -> impl Iterator<Item = u32> {
    let reporter_count = if config.has_mutation(Mutation::NoRestart) {
        0
    } else {
        (config.close_quorum() - 1).saturating_sub(config.byzantine_count())
    };
    (0..1u32 << state.voters.len()).filter(move |mask| {
        mask & (1 << index) == 0 && mask.count_ones() as usize == reporter_count
    })
}

fn merge_reports(state: &State, mut record: Record, reporter_mask: u32) -> Record {
    for (index, reporter) in state.voters.iter().enumerate() {
        if reporter_mask & (1 << index) != 0 {
            record.merge_report(&reporter.record);
        }
    }
    record
}
