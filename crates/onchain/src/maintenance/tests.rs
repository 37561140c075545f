use lnquorum_protocol::Limits;
use lnquorum_protocol::fee_outputs::FeeOutputPlan;
use lnquorum_protocol::spend::{MAX_SPEND_INPUT_COUNT, Maintenance, WalletInput};

use super::*;

const TOTAL_SAT: u64 = 10_000_000;
const DAILY_LIMIT_SAT: u64 = TOTAL_SAT / 100;

/// Returns outputs that differ from those of any other `first_vout`.
fn build_outputs(first_vout: u32, values_sat: &[u64]) -> Vec<WalletInput> {
    Vec::from_iter(
        (first_vout..)
            .zip(values_sat)
            .map(|(vout, &value_sat)| WalletInput {
                outpoint: OutPoint {
                    vout,
                    ..OutPoint::null()
                },
                value_sat,
            }),
    )
}

fn list_default_values_sat() -> Vec<u64> {
    (FeeOutputPlan::default().scale_to_total(TOTAL_SAT, &[])).list_missing_values_sat(&[])
}

fn build_view(pool_values_sat: &[u64]) -> ReserveView {
    ReserveView {
        pool_outputs: build_outputs(0, pool_values_sat),
        ..ReserveView::default()
    }
}

fn build_terms(sat_per_vb: u32) -> FeeTerms {
    FeeTerms {
        feerate: FeeRate::from_sat_per_vb_u32(sat_per_vb),
        replaced_fee_sat: None,
        max_fee_sat: DAILY_LIMIT_SAT,
    }
}

/// Returns the maintenance, its inputs from the pool and its fee, after checking that it is valid.
fn plan_with_total(
    view: &ReserveView,
    terms: FeeTerms,
    fee_reserve_sat: u64,
) -> Option<(Maintenance, Vec<WalletInput>, u64)> {
    let limits = Limits {
        fee_reserve_sat,
        ..Limits::default()
    };
    let request = plan_maintenance(view, &terms, &limits)?;
    assert!(request.count_jobs() <= MAX_SPEND_INPUT_COUNT);
    assert_eq!(list_inputs(&request).len(), request.count_jobs());
    let (Purpose::Maintenance(maintenance), fee_sat) = (request.purpose, request.fee_sat) else {
        panic!("expected a maintenance");
    };
    let inputs = (maintenance.iter_collected_inputs()).chain(&request.wallet_inputs);
    let input_sat: u64 = inputs.map(|input| input.value_sat).sum();
    assert!(input_sat >= maintenance.created_values_sat.iter().sum::<u64>() + fee_sat + 330);
    let vsize = maintenance.compute_weight(request.wallet_inputs.len()) / 4;
    assert!((vsize * terms.feerate.to_sat_per_vb_floor()..=terms.max_fee_sat).contains(&fee_sat));
    Some((*maintenance, request.wallet_inputs, fee_sat))
}

fn list_created_values_sat(view: &ReserveView, sat_per_vb: u32) -> Vec<u64> {
    plan_with_total(view, build_terms(sat_per_vb), TOTAL_SAT)
        .map_or(Vec::new(), |(maintenance, ..)| {
            maintenance.created_values_sat
        })
}

#[test]
fn first_transaction_creates_the_default_plan_from_the_smallest_sufficient_output() {
    let mut view = build_view(&[50_000_000, 11_000_000, 9_000_000]);
    let (maintenance, inputs, _) = plan_with_total(&view, build_terms(14), TOTAL_SAT).unwrap();
    assert_eq!(maintenance.created_values_sat, list_default_values_sat());
    assert_eq!(inputs, [view.pool_outputs[1]]);
    view.active_outputs = build_outputs(100, &maintenance.created_values_sat);
    assert_eq!(plan_with_total(&view, build_terms(1), TOTAL_SAT), None);
}

#[test]
fn pool_keeps_a_twentieth() {
    for deposit_sat in [200_000, 1_000_000, TOTAL_SAT] {
        let created_values_sat = list_created_values_sat(&build_view(&[deposit_sat]), 1);
        let pool_sat = deposit_sat - created_values_sat.iter().sum::<u64>();
        assert!(
            (deposit_sat / 20..deposit_sat / 8).contains(&pool_sat),
            "{pool_sat}"
        );
    }
}

#[test]
fn fee_is_within_the_daily_limit_and_a_tenth_of_each_output() {
    let view = build_view(&[2 * TOTAL_SAT]);
    let created_values_sat = list_created_values_sat(&view, 40);
    // An output of 43 vB costs 1,720 sat.
    assert_eq!(created_values_sat.iter().min(), Some(&32_000));
    assert_eq!(created_values_sat.len(), 55);
    assert_eq!(list_created_values_sat(&view, 2_000), [0; 0]);
}

#[test]
fn retired_outputs_count_toward_the_total_until_they_are_collected() {
    let mut view = build_view(&[2 * TOTAL_SAT]);
    view.active_outputs = build_outputs(100, &list_default_values_sat());
    view.plan = FeeOutputPlan::default().scale_to_total(TOTAL_SAT, &[]);
    view.retired_outputs = view.active_outputs.split_off(150);
    let (maintenance, inputs, _) = plan_with_total(&view, build_terms(1), TOTAL_SAT).unwrap();
    let counts = (
        maintenance.retired_inputs.len(),
        maintenance.created_values_sat.len(),
    );
    assert_eq!((counts, inputs.len()), ((4, 4), 1));
    view.held_outpoints = view
        .retired_outputs
        .iter()
        .map(|input| input.outpoint)
        .collect();
    assert_eq!(list_created_values_sat(&view, 1), [0; 0]);
}

#[test]
fn hostile_plan_creates_nothing_beyond_the_total() {
    let mut view = build_view(&[9 * TOTAL_SAT]);
    view.active_outputs = build_outputs(100, &[9_999_000]);
    view.plan = FeeOutputPlan::default().scale_to_total(8 * TOTAL_SAT, &[]);
    assert_eq!(list_created_values_sat(&view, 1), [0; 0]);
}

#[test]
fn all_retired_outputs_and_idle_change_return_to_an_empty_pool() {
    let view = ReserveView {
        retired_outputs: build_outputs(0, &list_default_values_sat()),
        idle_change: build_outputs(1_000, &[20_000, 330]),
        ..ReserveView::default()
    };
    let (maintenance, ..) = plan_with_total(&view, build_terms(5), 0).unwrap();
    assert_eq!(maintenance.retired_inputs.len(), view.retired_outputs.len());
    assert_eq!(maintenance.change_inputs, view.idle_change[..1]);
    assert_eq!(maintenance.created_values_sat, [0; 0]);
}

#[test]
fn outputs_that_back_older_htlcs_or_pay_for_a_claim_stay_unspent() {
    let mut view = build_view(&[5_000_000, 3_000_000, 2_000_000, 1_000_000]);
    view.backing_sat = 2_500_000;
    view.held_outpoints.insert(view.pool_outputs[2].outpoint);
    let (_, inputs, _) = plan_with_total(&view, build_terms(1), TOTAL_SAT).unwrap();
    assert_eq!(inputs, [view.pool_outputs[0], view.pool_outputs[3]]);

    view.pool_outputs.truncate(1);
    let created_sat: u64 = list_created_values_sat(&view, 1).iter().sum();
    assert!(
        (2_400_000..2_500_000).contains(&created_sat),
        "{created_sat}"
    );
}

#[test]
fn output_with_over_a_third_of_the_pool_is_split_while_a_channel_is_open() {
    for (pool_values_sat, has_open_channel, sat_per_vb, expected_count) in [
        (&[TOTAL_SAT][..], true, 1, 22),
        (&[TOTAL_SAT][..], true, 50, 8),
        (&[TOTAL_SAT][..], true, 110, 0),
        (&[TOTAL_SAT][..], false, 1, 0),
        (&[1_999_999][..], true, 1, 0),
        (&[TOTAL_SAT; 2][..], true, 1, 22),
        (&[TOTAL_SAT; 3][..], true, 1, 0),
    ] {
        let mut view = ReserveView {
            active_outputs: build_outputs(100, &list_default_values_sat()),
            has_open_channel,
            ..build_view(pool_values_sat)
        };
        let plan = plan_with_total(&view, build_terms(sat_per_vb), TOTAL_SAT);
        let mut values_sat = plan.map_or(Vec::new(), |(split, ..)| split.pool_values_sat);
        assert_eq!(values_sat.len(), expected_count, "{pool_values_sat:?}");
        assert_eq!(plan_with_total(&view, build_terms(1), 0), None);
        if let ([input_sat], 22) = (pool_values_sat, expected_count) {
            values_sat.push(input_sat - values_sat.iter().sum::<u64>());
            view.pool_outputs = build_outputs(0, &values_sat);
            assert_eq!(plan_with_total(&view, build_terms(1), TOTAL_SAT), None);
        }
    }
}

#[test]
fn replacement_pays_for_the_replaced_version() {
    let terms = FeeTerms {
        replaced_fee_sat: Some(50_000),
        ..build_terms(2)
    };
    let (maintenance, _, fee_sat) =
        plan_with_total(&build_view(&[2 * TOTAL_SAT]), terms, TOTAL_SAT).unwrap();
    assert_eq!(fee_sat, 50_000 + maintenance.compute_weight(1).div_ceil(4));
}

#[test]
fn confirmed_fees_count_for_144_blocks() {
    let mut fees = MaintenanceFees::default();
    let list_outpoints = |vout| BTreeSet::from([build_outputs(vout, &[0])[0].outpoint]);
    fees.record_fee(10, list_outpoints(0), 20_000, TOTAL_SAT);
    fees.record_fee(11, list_outpoints(0), 30_000, TOTAL_SAT);
    fees.record_fee(12, list_outpoints(1), 5_000, TOTAL_SAT);
    let mut compute_sat = |height, total_sat, unspent_vout| {
        fees.compute_available_sat(height, total_sat, |outpoint| outpoint.vout == unspent_vout)
    };
    assert_eq!(compute_sat(12, TOTAL_SAT, 1), 70_000);
    assert_eq!(compute_sat(154, 0, 2), 65_000);
    assert_eq!(compute_sat(155, TOTAL_SAT, 2), 95_000);
    assert_eq!(compute_sat(156, 0, 2), 10_000);
}
