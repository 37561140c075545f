//! The invariants, and reachability properties that show that the model is not vacuous.

use stateright::Property;

use super::BallotModel;
use super::channel::{Stage, VersionIndex};
use super::coordinator::find_closing_version;
use super::state::{State, list_indexes};
use crate::decisions::ONE_CERTIFICATE;
use crate::{BROADCASTABLE_STATE, NO_SECRET_WITH_SIGNATURE, ONE_SESSION_PER_BASE_NONCE};

/// A closing version has every update that a certified state shows as irrevocably committed.
/// Another channel accepts any such state as evidence to forward, fail back or forget a preimage.
pub const CERTIFIED_FACTS: &str = "the closing version agrees with certified facts";
/// No quorum fails a forward back on ledger evidence if the closing version has paid it.
pub const NO_FAIL_BACK_OF_PAID_FORWARD: &str = "no fail-back of a paid forward";

pub(super) fn list_properties() -> Vec<Property<BallotModel>> {
    vec![
        Property::always(ONE_CERTIFICATE, |model: &BallotModel, state: &State| {
            let step_counts =
                list_indexes(state.certified).map(|index| model.tree.get_step(index).step_count);
            step_counts.max() == Some(state.certified.count_ones() as u8 - 1)
        }),
        Property::always(NO_SECRET_WITH_SIGNATURE, |model, state: &State| {
            list_indexes(state.closed).all(|version| is_unrevoked(model, state, version))
        }),
        Property::always(ONE_SESSION_PER_BASE_NONCE, |model, state: &State| {
            list_indexes(state.closed).all(|version| is_only_session(model, state, version))
        }),
        Property::always(CERTIFIED_FACTS, |model, state: &State| {
            list_indexes(state.closed).all(|version| has_committed_updates(model, state, version))
        }),
        Property::always(
            NO_FAIL_BACK_OF_PAID_FORWARD,
            |model: &BallotModel, state: &State| {
                let quorum = model.config.get_update_quorum();
                !state.has_quorum(model, quorum, |voter| voter.has_fail_back_vote)
            },
        ),
        Property::always(BROADCASTABLE_STATE, |model: &BallotModel, state: &State| {
            // A hostile tool can block a recovery, as it can by doing nothing.
            (model.config.is_tool_hostile && state.planned != 0)
                || find_closing_version(model, state).is_some_and(|version| {
                    is_unrevoked(model, state, version)
                        && is_only_session(model, state, version)
                        && has_committed_updates(model, state, version)
                })
        }),
        Property::sometimes(
            "a permitted decision lets a voter vote for two siblings",
            |model: &BallotModel, state: &State| {
                model.config.epoch_count == 0
                    || state.count_voters(|voter| voter.step_votes.count_ones() > 1) > 0
            },
        ),
        Property::sometimes(
            "a version closes that no certified step holds",
            |model: &BallotModel, state: &State| {
                list_indexes(state.closed).any(|version| is_uncertified(model, state, version))
            },
        ),
        Property::sometimes(
            "a close follows every permitted step, ballot and rollback",
            |model: &BallotModel, state: &State| {
                let config = &model.config;
                state.closed != 0
                    && state.certified.count_ones() > config.step_count.into()
                    && state.prepared[usize::from(config.ballot_count) - 1] != 0
                    && state.count_remaining_rollbacks(model) == 0
            },
        ),
        Property::sometimes(
            "a permitted recovery plans an uncertified version",
            |model: &BallotModel, state: &State| {
                !model.config.has_recovery
                    || list_indexes(state.planned)
                        .any(|version| is_uncertified(model, state, version))
            },
        ),
    ]
}

/// A secret counts as released once its revocation has a quorum, which opens vote-locked terms.
fn is_unrevoked(model: &BallotModel, state: &State, version: VersionIndex) -> bool {
    list_indexes(state.certified).all(|index| {
        model.tree.get_step(index).channel.revoked_count <= model.tree.get_number(version)
    })
}

fn is_only_session(model: &BallotModel, state: &State, version: VersionIndex) -> bool {
    let commitment = model.tree.get_commitment(version);
    list_indexes(state.closed)
        .map(|other| model.tree.get_commitment(other))
        .all(|other| other == commitment || other.number % 2 != commitment.number % 2)
}

fn has_committed_updates(model: &BallotModel, state: &State, version: VersionIndex) -> bool {
    let commitment = model.tree.get_commitment(version);
    list_indexes(state.certified).all(|index| {
        let channel = &model.tree.get_step(index).channel;
        (channel.our_update != Some(Stage::Committed) || commitment.has_our_update)
            && channel.removal.is_none_or(|(update, stage)| {
                stage != Stage::Committed || commitment.removal == Some(update)
            })
    })
}

fn is_uncertified(model: &BallotModel, state: &State, version: VersionIndex) -> bool {
    list_indexes(state.certified)
        .flat_map(|index| &model.tree.get_step(index).held_versions)
        .all(|&held| model.tree.get_commitment(held) != model.tree.get_commitment(version))
}
