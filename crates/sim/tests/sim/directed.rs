//! Fixed interleavings of the real node, voters and watchtower, on the virtual clock.

use lnquorum_channel::CommitmentFormat;
use lnquorum_sim::{DirectedRun, SeedOutcome, run_directed_seed};

const SEED_COUNT: u64 = 4;

/// Runs `run` with each seed, and panics on a violation.
fn check_run(run: DirectedRun) -> Vec<SeedOutcome> {
    let check_seed = |seed| {
        let outcome = run_directed_seed(run, seed);
        if let Some(violation) = &outcome.violation {
            panic!("{run:?}, seed {seed}: {violation}");
        }
        outcome
    };
    (0..SEED_COUNT).map(check_seed).collect()
}

#[test]
fn logged_revocation_from_before_a_rotation_closes_no_channel() {
    for outcome in check_run(DirectedRun::RotationAfterLoggedRevocation) {
        assert_eq!(outcome.event_counts.get("rotations/completed"), Some(&1));
    }
}

#[test]
fn next_roster_replaces_a_hidden_table_step() {
    for outcome in check_run(DirectedRun::RotationAfterHiddenTableStep) {
        assert_eq!(
            outcome.event_counts.get("rotations/void table steps"),
            Some(&1)
        );
    }
}

#[test]
fn rotation_keeps_the_record_of_an_offered_part() {
    check_run(DirectedRun::RotationAfterHiddenPaymentRecord);
}

#[test]
fn peer_of_a_stopped_host_reconnects_to_the_restarted_one() {
    check_run(DirectedRun::RestartWithSplitPeers);
}

#[test]
fn failed_payment_is_not_reported_as_possibly_paid_after_a_rotation() {
    check_run(DirectedRun::RotationAfterHiddenPaymentFailure);
}

#[test]
fn close_request_to_a_stopping_node_is_pending() {
    check_run(DirectedRun::CloseRequestDuringShutdown);
}

#[test]
fn htlc_right_after_a_start_is_resolved_without_a_close_or_a_loss() {
    check_run(DirectedRun::HtlcAfterStart);
}

#[test]
fn htlc_right_after_a_block_is_forwarded() {
    check_run(DirectedRun::HtlcAfterBlock);
}

#[test]
fn opening_step_on_fewer_than_three_voters_blocks_no_later_opening() {
    for (voter_count, are_reachable) in [(1, false), (1, true), (2, false), (2, true)] {
        check_run(DirectedRun::FailoverDuringOpening {
            voter_count,
            are_reachable,
        });
    }
}

#[test]
fn small_forwards_after_a_fee_rise_lose_at_most_the_dust_exposure() {
    check_run(DirectedRun::SmallForwards {
        is_feerate_known: true,
    });
}

/// A known loss: the bound uses the feerate at which a forward is admitted.
#[test]
#[should_panic(expected = "unclaimed forwards exceed max_dust_exposure_sat")]
fn small_forwards_before_a_fee_rise_lose_at_most_the_dust_exposure() {
    check_run(DirectedRun::SmallForwards {
        is_feerate_known: false,
    });
}

#[test]
fn forward_is_claimed_on_a_peer_commitment_that_replaces_ours_even_without_a_watchtower() {
    for has_watchtower in [true, false] {
        check_run(DirectedRun::PeerCommitmentReplacesOurs { has_watchtower });
    }
}

#[test]
fn missed_blocks_far_from_the_deadline_raise_no_fee() {
    check_run(DirectedRun::EarlyCensorship);
}

/// Every method that the product calls, except `getblockchaininfo`, `getblockhash` and `getblock`,
/// without which no process has a view. Only a close by us needs `submitpackage`.
const DISPENSABLE_METHODS: [&str; 13] = [
    "estimatesmartfee",
    "getblockheader",
    "getmempoolentry",
    "getmempoolinfo",
    "getnetworkinfo",
    "getrawmempool",
    "getrawtransaction",
    "gettxout",
    "gettxspendingprevout",
    "scantxoutset",
    "sendrawtransaction",
    "submitpackage",
    "waitforblockheight",
];

fn check_failing_methods(is_hanging: bool, does_peer_close: bool) {
    let mut violations = Vec::new();
    for method in DISPENSABLE_METHODS {
        if method == "submitpackage" && !does_peer_close {
            continue;
        }
        for format in CommitmentFormat::ALL {
            let run = DirectedRun::FailingMethod {
                method,
                is_hanging,
                does_peer_close,
                format,
                estimate_sat_per_vb: None,
            };
            let violation = run_directed_seed(run, 0).violation;
            violations
                .extend(violation.map(|violation| format!("{method}, {format}: {violation}")));
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}

#[test]
fn failing_method_blocks_no_claim_on_our_commitment() {
    check_failing_methods(false, false);
}

#[test]
fn failing_method_blocks_no_claim_on_the_peer_commitment() {
    check_failing_methods(false, true);
}

#[test]
fn hanging_method_blocks_no_claim_on_our_commitment() {
    check_failing_methods(true, false);
}

#[test]
fn hanging_method_blocks_no_claim_on_the_peer_commitment() {
    check_failing_methods(true, true);
}

/// The commitment's own fee meets the estimate, but not the mempool's minimum.
#[test]
fn keyed_anchor_commitment_below_an_unknown_minimum_gets_a_child() {
    check_run(DirectedRun::FailingMethod {
        method: "getmempoolinfo",
        is_hanging: false,
        does_peer_close: false,
        format: CommitmentFormat::Anchors,
        estimate_sat_per_vb: Some(1),
    });
}
