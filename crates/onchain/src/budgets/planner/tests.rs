use bitcoin::{Amount, OutPoint};
use lnquorum_ledger::MempoolFees;

use super::*;

const HEIGHT: u32 = 100;
/// A commitment of 1,000 vB with a shared anchor.
const CLOSE_TERMS: ClaimCosts = ClaimCosts {
    weight: 395,
    parent_weight: 4_000,
    parent_fee_sat: 0,
    max_fee_sat: u64::MAX,
};
const MAX_COMMITMENT_WEIGHT: u64 = 12_000;

fn build_budgets(values_sat: &[u64]) -> Vec<BudgetOutputs> {
    let build_budget = |(vout, &value_sat)| {
        let outpoint = OutPoint {
            vout,
            ..OutPoint::null()
        };
        vec![WalletInput {
            outpoint,
            value_sat,
        }]
    };
    (0..).zip(values_sat).map(build_budget).collect()
}

fn build_schedule(estimate_sat_per_vb: u32, cap_height: u32) -> FeeSchedule {
    FeeSchedule {
        height: HEIGHT,
        estimate: FeeRate::from_sat_per_vb_u32(estimate_sat_per_vb),
        max_feerate: FeeRate::from_sat_per_vb_u32(500),
        cap_height,
        step_count: 4,
        escalation: None,
    }
}

/// Returns a child of the commitment under Core 29.
fn build_child(vsize: u64, fee_sat: u64, height: u32) -> PendingClaim {
    let fee = Amount::from_sat(fee_sat);
    let entry = MempoolEntry {
        height,
        vsize,
        ancestor_vsize: vsize + CLOSE_TERMS.parent_weight / 4,
        descendant_vsize: vsize,
        chunk_weight: None,
        fees: MempoolFees {
            base: fee,
            ancestor: fee,
            descendant: fee,
            chunk: None,
        },
    };
    let feerate = entry.compute_feerate();
    PendingClaim {
        paid: Some(FeeAttempt { feerate, height }),
        conflicts: vec![entry],
    }
}

fn plan_close(values_sat: &[u64], schedule: FeeSchedule, pending: &PendingClaim) -> Plan {
    let budgets = build_budgets(values_sat);
    plan_anchor_spend(
        &budgets,
        &CLOSE_TERMS,
        MAX_COMMITMENT_WEIGHT,
        &schedule,
        pending,
    )
}

fn plan_capped_close(values_sat: &[u64], pending: &PendingClaim) -> BudgetSpend {
    match plan_close(values_sat, build_schedule(1, HEIGHT), pending) {
        Plan::Broadcast(spend) => spend,
        plan => panic!("expected a broadcast, got {plan:?}"),
    }
}

fn list_values_sat(spend: &BudgetSpend) -> Vec<u64> {
    spend.inputs.iter().map(|input| input.value_sat).collect()
}

#[test]
fn feerate_rises_from_the_estimate_to_the_cap_in_four_blocks() {
    let cap = FeeRate::from_sat_per_vb_u32(160);
    let feerates = [200, 110, 105, 104, 103, 102, 101, 90].map(|cap_height| {
        build_schedule(10, cap_height)
            .compute_feerate(cap)
            .to_sat_per_vb_ceil()
    });
    assert_eq!(feerates, [10, 10, 10, 20, 40, 80, 160, 160]);
    assert_eq!(build_schedule(900, 110).compute_feerate(cap), cap);
    let schedule = build_schedule(900, HEIGHT);
    assert_eq!(schedule.compute_feerate(FeeRate::MAX), schedule.max_feerate);
}

#[test]
fn close_takes_the_largest_budgets_while_they_raise_its_cap() {
    for (values_sat, expected_sat) in [
        (&[8_000, 128_000, 64_000][..], &[128_000, 64_000][..]),
        (&[16_000; 12], &[16_000; 9]),
        (&[512_000, 1_024_000, 512_000], &[1_024_000]),
    ] {
        let spend = plan_capped_close(values_sat, &PendingClaim::default());
        assert_eq!(list_values_sat(&spend), expected_sat);
    }
}

#[test]
fn each_budget_keeps_what_its_htlc_transaction_costs_at_the_cap() {
    let spend = plan_capped_close(&[128_000, 64_000], &PendingClaim::default());
    let kept_sat = compute_fee_sat(spend.cap, HTLC_TRANSACTION_WEIGHT) + BUDGET_CHANGE_SAT;
    assert_eq!(spend.cap.to_sat_per_vb_floor(), 105);
    assert!(
        (spend.change_sat.iter()).all(|change_sat| change_sat.abs_diff(kept_sat) < 5),
        "{spend:?}"
    );
}

#[test]
fn low_fee_comes_from_the_largest_budget() {
    let plan = plan_close(
        &[64_000, 128_000],
        build_schedule(10, 110),
        &PendingClaim::default(),
    );
    assert!(
        matches!(&plan, Plan::Broadcast(spend) if spend.change_sat == [115_430, 64_000]),
        "{plan:?}"
    );
}

#[test]
fn value_at_risk_that_caps_the_fee_gets_the_lightest_anchor_spend() {
    let terms = ClaimCosts {
        max_fee_sat: 50_000,
        ..CLOSE_TERMS
    };
    let (budgets, schedule) = (build_budgets(&[128_000; 3]), build_schedule(1, HEIGHT));
    let plan = plan_anchor_spend(
        &budgets,
        &terms,
        MAX_COMMITMENT_WEIGHT,
        &schedule,
        &PendingClaim::default(),
    );
    assert!(
        matches!(&plan, Plan::Broadcast(spend) if (spend.inputs.len(), spend.fee_sat) == (1, 50_000)),
        "{plan:?}"
    );
}

#[test]
fn only_a_pin_takes_from_the_part_of_the_htlc_transaction() {
    let unpinned = plan_capped_close(&[128_000], &PendingClaim::default());
    let pinned = plan_capped_close(&[128_000], &build_child(1_000, 110_000, HEIGHT));
    assert!(
        unpinned.fee_sat < 110_000 && pinned.fee_sat > 110_000,
        "{pinned:?}"
    );
    let own_version = build_child(157, unpinned.fee_sat - 100, HEIGHT);
    assert_eq!(
        plan_close(&[128_000], build_schedule(1, HEIGHT), &own_version),
        Plan::Keep
    );
}

/// Before Core 31, a replacement must exceed the feerate of the child alone.
#[test]
fn small_child_is_replaced_with_fewer_inputs() {
    let mut values_sat = [64_000; 9];
    values_sat[0] = 128_000;
    assert_eq!(
        plan_capped_close(&values_sat, &PendingClaim::default())
            .inputs
            .len(),
        9
    );
    let spend = plan_capped_close(&values_sat, &build_child(110, 48_000, HEIGHT));
    assert!((1..9).contains(&spend.inputs.len()), "{spend:?}");
}

#[test]
fn other_sources_pay_only_after_a_missed_block_at_the_cap_or_if_no_budget_can() {
    let fee_sat = plan_capped_close(&[128_000], &PendingClaim::default()).fee_sat;
    for (pending, expected) in [
        (build_child(157, fee_sat, HEIGHT), Plan::Keep),
        (build_child(157, fee_sat, HEIGHT - 1), Plan::Exhausted),
        (build_child(1_000, 130_000, HEIGHT), Plan::Exhausted),
    ] {
        let plan = plan_close(&[128_000], build_schedule(400, 110), &pending);
        assert_eq!(plan, expected, "{pending:?}");
    }
    let below_cap = build_child(157, 20_000, HEIGHT - 1);
    assert_eq!(
        plan_close(&[128_000], build_schedule(10, 110), &below_cap),
        Plan::Keep
    );
}

#[test]
fn htlc_transaction_spends_its_best_budget_and_leaves_change() {
    let terms = ClaimCosts {
        weight: HTLC_TRANSACTION_WEIGHT - WALLET_INPUT_WEIGHT,
        parent_weight: 0,
        parent_fee_sat: 0,
        max_fee_sat: 50_000,
    };
    for (values_sat, expected_sat) in [([8_000, 32_000], 31_670), ([64_000, 8_000], 50_000)] {
        let (budgets, schedule) = (build_budgets(&values_sat), build_schedule(1, HEIGHT));
        let plan = plan_htlc_transaction(&budgets, &terms, &schedule, &PendingClaim::default());
        assert!(
            matches!(&plan, Plan::Broadcast(spend) if spend.fee_sat.abs_diff(expected_sat) <= 1),
            "{plan:?}"
        );
    }
}
