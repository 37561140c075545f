//! Models of budgets, with 7 voters and quorums of 5. Two voters sign everything, so a quorum needs 3 of
//! the 5 honest ones. The node orders all messages, hides certificates and keeps statements forever.
//!
//! [`binding`] assumes what [`closing`] checks: a budget that a watchtower can select does not end off chain.

pub mod binding;
pub mod closing;
pub mod early_offer;

const HONEST_VOTER_COUNT: usize = 5;

/// An update or a close quorum, less K-1.
const HONEST_QUORUM: usize = 3;

/// Returns `voters` with `voter` at `index`, sorted so that permutations are one state.
fn replace_voter<V: Ord>(
    mut voters: [V; HONEST_VOTER_COUNT],
    index: usize,
    voter: V,
) -> [V; HONEST_VOTER_COUNT] {
    voters[index] = voter;
    voters.sort_unstable();
    voters
}

fn count_voters<V>(voters: &[V], predicate: impl Fn(&V) -> bool) -> usize {
    voters.iter().filter(|voter| predicate(voter)).count()
}
