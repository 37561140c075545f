//! What an honest coordinator achieves once it reaches the honest voters, and nobody else answers.
//!
//! It knows only what those voters store, and has no signature of the peer beyond that.

use super::channel::{StepIndex, VersionIndex};
use super::config::Mutation;
use super::record::Proposal;
use super::state::{State, Voter};
use super::{BallotModel, recovery};
use crate::Rollback;

/// Returns the version that gets signed: by a plain close, in a new ballot or, once a device is
/// frozen, by a recovery with the K devices alone.
pub(super) fn find_closing_version(model: &BallotModel, state: &State) -> Option<VersionIndex> {
    if (state.voters.iter()).any(|voter| voter.frozen_entry.is_some()) {
        return recovery::find_recovered_version(model, state);
    }
    let mut voters = state.voters.clone();
    voters.retain(|voter| {
        !voter.is_rolled_back || model.config.rollback == Rollback::AfterCertification
    });
    let latest = install_latest_state(model, &mut voters)?;
    let proposal = select_proposal(model, &voters)?;
    let version = proposal.get_version();
    let has_quorum = |ballot, predicate: &dyn Fn(&Voter) -> bool| {
        voters.iter().filter(|voter| predicate(voter)).count()
            >= model.config.get_ballot_quorum(ballot)
    };
    let certified_version = model.tree.get_step(latest).proposals[0].version;
    if has_quorum(0, &|voter| {
        voter.record.ballot == 0 && voter.record.is_signable(model, certified_version)
    }) {
        return Some(certified_version);
    }
    let is_committed = !model.has_mutation(Mutation::NoBallots)
        && has_quorum(1, &|voter| {
            proposal.is_justified_by(model, &voter.record.build_entry(model))
        })
        && has_quorum(1, &|voter| voter.record.is_signable(model, version));
    is_committed.then_some(version)
}

/// Gives all `voters` the latest certified state that one of them has, and returns it.
pub(super) fn install_latest_state(model: &BallotModel, voters: &mut [Voter]) -> Option<StepIndex> {
    let latest = (voters.iter().map(|voter| voter.record.certified))
        .max_by_key(|&index| model.tree.get_step(index).step_count)?;
    (voters.iter_mut()).for_each(|voter| voter.record.install_state(model, latest));
    Some(latest)
}

/// Takes the highest number, and on it the highest lock, else the highest rank. All `voters` have
/// the same certified state.
pub(super) fn select_proposal(model: &BallotModel, voters: &[Voter]) -> Option<Proposal> {
    let records = || voters.iter().map(|voter| &voter.record);
    let holds = records()
        .flat_map(|record| record.list_pending(model))
        .filter(|step| step.is_valid)
        .filter_map(|step| step.merged_hold);
    let fresh = (holds.max_by_key(|hold| hold.rank))
        .unwrap_or(model.tree.get_step(records().next()?.certified).proposals[0]);
    let lock = records()
        .flat_map(|record| record.locks.into_iter().flatten())
        .max_by_key(|lock| (model.tree.get_number(lock.version), lock.ballot))
        .filter(|lock| model.tree.get_number(lock.version) >= model.tree.get_number(fresh.version));
    Some(lock.map_or(Proposal::Fresh(fresh), Proposal::Locked))
}
