//! The invariants, and reachability properties that show that the model is not vacuous.

use stateright::Property;

use crate::config::{Config, Rollback};
use crate::proposal::{Proposal, get_base_nonce_sessions};
use crate::state::{State, Voter};

/// The adversary never assembles both the secret and a signature of one commitment number.
pub const NO_SECRET_WITH_SIGNATURE: &str = "no secret with its signature";
/// All honest devices together output shares for at most one session of each base nonce pair.
pub const ONE_SESSION_PER_BASE_NONCE: &str = "one session per base nonce";
/// Honest voters alone can certify a close and sign a commitment whose revocation is not certified.
pub const BROADCASTABLE_STATE: &str = "a state that honest voters can broadcast";

pub(crate) fn list_properties() -> Vec<Property<Config>> {
    vec![
        Property::always(NO_SECRET_WITH_SIGNATURE, |config: &Config, state| {
            !(0..config.last_commitment)
                .any(|number| has_secret(state, number) && has_signature(state, number))
        }),
        Property::always(ONE_SESSION_PER_BASE_NONCE, |_, state: &State| {
            (0..2)
                .all(|number| (state.sessions & get_base_nonce_sessions(number)).count_ones() <= 1)
        }),
        Property::always(BROADCASTABLE_STATE, |config: &Config, state| {
            (0..=config.last_commitment)
                .any(|number| (0..2).any(|version| can_broadcast(config, state, number, version)))
        }),
        Property::sometimes(
            "the last commitment is signed after all revocations",
            |config: &Config, state| {
                has_signature(state, config.last_commitment)
                    && (0..config.last_commitment).all(|number| has_secret(state, number))
            },
        ),
        Property::sometimes("consecutive commitments are both signed", |_, state| {
            has_signature(state, 0) && has_signature(state, 1)
        }),
        Property::sometimes(
            "every permitted rollback occurs",
            |config, state: &State| state.count_remaining_rollbacks(config) == 0,
        ),
    ]
}

fn has_secret(state: &State, number: u8) -> bool {
    Proposal::Revoke { number }.is_in(state.assembled)
}

fn has_signature(state: &State, number: u8) -> bool {
    (0..2).any(|version| Proposal::Close { number, version }.is_in(state.assembled))
}

/// Evaluated in the worst case: every voter has also adopted every valid revocation, certified or
/// pending (as at Restart), and every device has recorded every session that any device signed.
fn can_broadcast(config: &Config, state: &State, number: u8, version: u8) -> bool {
    let close = Proposal::Close { number, version };
    let is_revocable = (number..config.last_commitment)
        .map(|number| Proposal::Revoke { number })
        .any(|revocation| revocation.is_in(state.certified) || state.is_valid(config, revocation));
    let other_sessions = state.sessions & get_base_nonce_sessions(number) & !close.to_set();
    let is_available = |voter: &Voter| {
        (!voter.is_rolled_back || config.rollback == Rollback::AfterCertification)
            && voter.record.can_close(config, number)
    };
    state.is_valid(config, close)
        && !is_revocable
        && other_sessions == 0
        && state.count_voters(is_available) >= config.close_quorum()
        && state.count_voters(|voter| voter.is_device && is_available(voter)) >= config.threshold
}
