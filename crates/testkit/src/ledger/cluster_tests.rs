//! The rules in which Bitcoin Core 31 differs from Core 29.

use std::sync::Arc;

use bitcoin::{Amount, FeeRate, OutPoint};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::MempoolPolicy::{Core29, Core31};
use super::linearization::{evaluate_diagram, split_into_chunks};
use super::policy_tests::{
    COIN_SAT, build_child, build_transaction, create_coins, submit_chain, submit_parent,
};
use super::tests::{build_output, get_first_outpoint, submit_transaction};
use super::{Rejection, consensus::Candidate};

#[test]
fn a_cluster_has_at_most_64_transactions_and_no_carve_out() {
    let (ledger, coins) = create_coins(Core31, 1);
    let parent = submit_parent(&ledger, coins[0]);
    let penultimate = submit_chain(&ledger, &parent, 62);
    submit_chain(&ledger, &penultimate, 1);
    let result = submit_transaction(&ledger, &build_child(&parent, 1, 100_000, 0));
    assert_eq!(result, Err(Rejection::ClusterLimit));
    // An evicted transaction does not count.
    submit_transaction(&ledger, &build_child(&penultimate, 0, 200, 0)).unwrap();
    assert_eq!(ledger.get_mempool_size(), 64);
}

#[test]
fn the_other_parent_of_a_sibling_counts_for_the_cluster_size() {
    let (ledger, coins) = create_coins(Core31, 2);
    let parent = submit_parent(&ledger, coins[0]);
    let large = build_transaction(&coins[1..], COIN_SAT, 100_000, 2_300);
    submit_transaction(&ledger, &large).unwrap();
    let sibling = build_transaction(&[&parent, &large].map(get_first_outpoint), COIN_SAT, 0, 0);
    submit_transaction(&ledger, &sibling).unwrap();
    let submit_child = |count| submit_transaction(&ledger, &build_child(&parent, 1, 9_000, count));
    assert_eq!(submit_child(37), Err(Rejection::ClusterLimit));
    submit_child(36).unwrap();
}

#[test]
fn relay_and_replacement_cost_a_tenth_of_a_sat_per_vb() {
    let (ledger, coins) = create_coins(Core31, 2);
    // The transaction has 96 vB.
    let submit_fee = |fee_sat| {
        submit_transaction(
            &ledger,
            &build_transaction(&coins[..1], COIN_SAT, fee_sat, 0),
        )
    };
    assert!(matches!(
        submit_fee(9),
        Err(Rejection::RelayFeeTooLow { .. })
    ));
    submit_fee(10).unwrap();
    assert!(matches!(
        submit_fee(19),
        Err(Rejection::ReplacementFeeTooLow { .. })
    ));
    submit_fee(20).unwrap();
    let parent = build_transaction(&coins[1..], COIN_SAT, 0, 0);
    (ledger.submit(&[parent.clone(), build_child(&parent, 0, 20, 0)])).unwrap();
}

/// The replacement pays more than both, at a feerate between those of the parent and of the pair.
#[test]
fn a_replacement_must_exceed_the_feerate_of_the_evicted_chunk() {
    for (policy, expected) in [(Core29, Ok(())), (Core31, Err(Rejection::FeerateDiagram))] {
        let (ledger, coins) = create_coins(policy, 1);
        let parent = submit_parent(&ledger, coins[0]);
        submit_transaction(&ledger, &build_child(&parent, 0, 10_000, 0)).unwrap();
        let submit_fee = |fee_sat| {
            submit_transaction(&ledger, &build_transaction(&coins, COIN_SAT, fee_sat, 10))
        };
        // The chunk pays 10,301 sat for 1,106 WU, and the replacement has 2,101 WU.
        assert_eq!(submit_fee(19_568), expected);
        assert_eq!(submit_fee(19_569).is_ok(), policy == Core31);
    }
}

#[test]
fn a_replacement_may_add_an_unconfirmed_parent_and_conflict_with_100_clusters() {
    let (ledger, coins) = create_coins(Core31, 101);
    let children = Vec::from_iter(
        (coins.iter()).map(|coin| submit_chain(&ledger, &submit_parent(&ledger, *coin), 1)),
    );
    let submit_sweep = |outpoints: &[OutPoint]| {
        submit_transaction(&ledger, &build_transaction(outpoints, COIN_SAT, 0, 0))
    };
    assert_eq!(
        submit_sweep(&coins),
        Err(Rejection::TooManyReplacements(101))
    );
    submit_sweep(&[&coins[1..], &[get_first_outpoint(&children[0])]].concat()).unwrap();
    assert_eq!(ledger.get_mempool_size(), 3);
}

#[test]
fn a_package_replaces_a_full_cluster() {
    let (ledger, coins) = create_coins(Core31, 1);
    submit_chain(&ledger, &submit_parent(&ledger, coins[0]), 63);
    let parent = build_transaction(&coins, COIN_SAT, 100, 0);
    (ledger.submit(&[parent.clone(), build_child(&parent, 0, 7_000, 0)])).unwrap();
    assert_eq!(ledger.get_mempool_size(), 2);
}

#[test]
fn two_children_pay_for_their_parent_together() {
    for (policy, unconfirmed_count) in [(Core29, 3), (Core31, 0)] {
        let (ledger, coins) = create_coins(policy, 1);
        let parent = submit_parent(&ledger, coins[0]);
        for vout in 0..2 {
            submit_transaction(&ledger, &build_child(&parent, vout, 2_000, 0)).unwrap();
        }
        ledger.set_min_feerate(FeeRate::from_sat_per_vb_u32(10));
        ledger.mine(1);
        assert_eq!(ledger.get_mempool_size(), unconfirmed_count);
    }
}

#[test]
fn no_subset_with_its_ancestors_is_above_the_diagram() {
    const MEMBER_COUNT: u32 = 8;
    let mut rng = StdRng::seed_from_u64(0);
    for _ in 0..200 {
        let mut members: Vec<Candidate> = Vec::new();
        for vout in 0..MEMBER_COUNT {
            let parents = members.iter().filter(|_| rng.random_bool(0.3));
            let mut outpoints =
                Vec::from_iter(parents.map(|parent| OutPoint::new(parent.txid, vout)));
            outpoints.push(OutPoint {
                vout,
                ..OutPoint::null()
            });
            let transaction = build_transaction(
                &outpoints,
                COIN_SAT,
                rng.random_range(0..9_000),
                rng.random_range(0..9),
            );
            members
                .push(Candidate::new(Arc::new(transaction), vec![build_output(COIN_SAT)]).unwrap());
        }
        let contains_ancestors = |subset: &[&Candidate]| {
            members.iter().all(|parent| {
                subset.iter().any(|member| member.txid == parent.txid)
                    || !subset.iter().any(|member| member.has_parent(parent.txid))
            })
        };
        let chunks = split_into_chunks(members.iter().collect(), Core31);
        let order = Vec::from_iter(chunks.iter().flat_map(|chunk| chunk.members.clone()));
        assert_eq!(order.len(), members.len());
        assert!((0..order.len()).all(|count| contains_ancestors(&order[..count])));
        assert!(chunks.is_sorted_by(|left, right| left.compare_feerate(right).is_gt()));
        for mask in 0..1u32 << MEMBER_COUNT {
            let indexes = (0..members.len()).filter(|index| mask >> index & 1 == 1);
            let subset = Vec::from_iter(indexes.map(|index| &members[index]));
            let fee: Amount = subset.iter().map(|member| member.fee).sum();
            let weight: u64 = subset.iter().map(|member| member.weight.to_wu()).sum();
            assert!(
                evaluate_diagram(&chunks, weight.into()) >= fee.to_sat().into()
                    || !contains_ancestors(&subset)
            );
        }
    }
}
