use bitcoin::OutPoint;

use super::*;

const TOTAL_SAT: u64 = 10_000_000;

fn build_outputs(values_sat: impl IntoIterator<Item = u64>) -> Vec<WalletInput> {
    Vec::from_iter((0..).zip(values_sat).map(|(vout, value_sat)| WalletInput {
        outpoint: OutPoint {
            vout,
            ..OutPoint::null()
        },
        value_sat,
    }))
}

fn build_default_plan(total_sat: u64) -> (FeeOutputPlan, Vec<WalletInput>) {
    let plan = FeeOutputPlan::default().scale_to_total(total_sat, &[]);
    let outputs = build_outputs(plan.list_missing_values_sat(&[]));
    (plan, outputs)
}

fn list_counts(plan: &FeeOutputPlan) -> Vec<u32> {
    plan.classes.iter().map(|class| class.count).collect()
}

fn sum_values_sat(plan: &FeeOutputPlan) -> u64 {
    plan.list_missing_values_sat(&[]).iter().sum()
}

fn build_demand(peak_counts: &[(u64, u32)], refused_shares_sat: &[u64]) -> Demand {
    Demand {
        peak_counts: peak_counts.iter().copied().collect(),
        refused_shares_sat: refused_shares_sat.into(),
    }
}

#[test]
fn counts_scale_to_the_total() {
    let (plan, outputs) = build_default_plan(TOTAL_SAT);
    assert_eq!(list_counts(&plan), DEFAULT_COUNTS);
    let doubled = plan.scale_to_total(2 * TOTAL_SAT, &outputs);
    assert_eq!(list_counts(&doubled), DEFAULT_COUNTS.map(|count| 2 * count));
    assert_eq!(doubled.scale_to_total(TOTAL_SAT, &outputs), plan);
    for total_sat in [0, 7_999, 8_000, 100_000, 1_234_567, 999_999_999] {
        let planned_sat = sum_values_sat(&plan.scale_to_total(total_sat, &outputs));
        assert!(total_sat - planned_sat < MIN_VALUE_SAT, "{total_sat}");
    }
    let largest = plan.scale_to_total(u64::MAX, &outputs);
    assert_eq!(
        list_counts(&largest).iter().sum::<u32>(),
        MAX_PLANNED_OUTPUT_COUNT
    );
}

#[test]
fn idle_cluster_changes_nothing() {
    let (plan, outputs) = build_default_plan(TOTAL_SAT);
    assert_eq!(
        plan.adapt(TOTAL_SAT, 1_000, &outputs, &Demand::default()),
        plan
    );
    assert_eq!(plan.select_surplus(&outputs, |_| true), []);
    assert_eq!(plan.list_missing_values_sat(&outputs), [0; 0]);
}

#[test]
fn first_plan_keeps_existing_outputs() {
    let outputs = build_outputs([16_000; 600]);
    let plan = FeeOutputPlan::default().scale_to_total(TOTAL_SAT, &outputs);
    assert_eq!(plan.select_surplus(&outputs, |_| true), []);
    assert_eq!(sum_values_sat(&plan), TOTAL_SAT);
}

#[test]
fn refused_amount_at_most_doubles_its_value_until_those_outputs_exist() {
    let (plan, outputs) = build_default_plan(TOTAL_SAT);
    let demand = build_demand(&[(16_000, 32)], &[15_000; 500]);
    let adapted = plan.adapt(TOTAL_SAT, 1, &outputs, &demand);
    assert_eq!(adapted.classes[1].count, 64);
    assert_eq!(sum_values_sat(&adapted), TOTAL_SAT);
    assert_eq!(adapted.adapt(TOTAL_SAT, 2, &outputs, &demand), adapted);
    let outputs = build_outputs(adapted.list_missing_values_sat(&[]));
    let adapted = adapted.adapt(TOTAL_SAT, 3, &outputs, &demand);
    assert_eq!(adapted.classes[1].count, 128);
}

#[test]
fn refused_amount_removes_no_output_below_the_peak_use_of_144_blocks() {
    let (plan, outputs) = build_default_plan(TOTAL_SAT);
    let peaks = Vec::from_iter((plan.classes.iter()).map(|class| (class.value_sat, class.count)));
    let busy = plan.adapt(TOTAL_SAT, 143, &outputs, &build_demand(&peaks, &[]));
    // A budget for it needs three outputs of 1,024,000 sat.
    let demand = build_demand(&[], &[2_100_000]);
    let later = busy.adapt(TOTAL_SAT, 143 + 144, &outputs, &demand);
    assert_eq!(list_counts(&later), DEFAULT_COUNTS);
    let expired = later.adapt(TOTAL_SAT, 288, &outputs, &demand);
    let largest = expired.classes[7];
    assert_eq!((largest.value_sat, largest.count), (1_024_000, 6));
    assert!(list_counts(&expired).iter().all(|&count| count >= 2));
    assert!(sum_values_sat(&expired) <= TOTAL_SAT);
}

#[test]
fn amount_that_the_total_cannot_back_changes_nothing() {
    let (plan, outputs) = build_default_plan(TOTAL_SAT);
    let demand = build_demand(&[], &[6_000_000, u64::MAX]);
    assert_eq!(plan.adapt(TOTAL_SAT, 1, &outputs, &demand), plan);
}

#[test]
fn hostile_plan_is_corrected() {
    let classes = [1, 8_000, 8_000, MIN_VALUE_SAT << 19, u64::MAX].map(|value_sat| OutputClass {
        value_sat,
        count: u32::MAX,
        peak_counts: [u32::MAX; 2],
    });
    let hostile = FeeOutputPlan {
        classes: classes.into(),
        period: u32::MAX,
    };
    let adapted = hostile.adapt(TOTAL_SAT, 1, &[], &Demand::default());
    assert_eq!(sum_values_sat(&adapted), TOTAL_SAT);
    assert_eq!(hostile.scale_to_total(0, &[]).classes, []);
}

#[test]
fn surplus_has_only_free_outputs() {
    let (plan, _) = build_default_plan(16_000);
    assert_eq!(list_counts(&plan), [2]);
    let outputs = build_outputs([8_000, 8_000, 8_000, 8_000, 5_000, 16_000]);
    let surplus = plan.select_surplus(&outputs, |output| ![3, 5].contains(&output.outpoint.vout));
    assert_eq!(surplus, [outputs[1], outputs[2], outputs[4]]);
}
