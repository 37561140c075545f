//! Retirements, which let a maintenance transaction spend fee outputs.

use super::*;
use crate::lagging_ledger::close_channel;

const TABLE_SLOT: Slot = 0;

fn request_retirement(fixture: &mut Fixture, output: FeeOutput) -> BudgetId {
    (fixture
        .node
        .request_budget(TABLE_SLOT, BudgetTarget::Retirement, vec![output]))
    .unwrap()
}

#[track_caller]
fn assert_needed(fixture: &mut Fixture, id: BudgetId) {
    let ballot = fixture.node.collect_admission_statements(TABLE_SLOT, id);
    assert_withheld(ballot, build_conflict(INCOMING_SLOT));
}

#[test]
fn retirement_conflicts_with_a_budget_but_not_with_another_retirement() {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    for _ in 0..2 {
        let id = request_retirement(&mut fixture, output);
        fixture.node.admit_budget(TABLE_SLOT, id).unwrap();
    }
    let id = fixture.request_output(INCOMING_SLOT, output);
    let node = &mut fixture.node;
    assert_withheld(
        node.collect_admission_statements(INCOMING_SLOT, id),
        build_conflict(TABLE_SLOT),
    );
    let result = node.request_budget(OTHER_SLOT, BudgetTarget::Retirement, vec![output]);
    assert_refused(result, "allowance_slot");
}

#[test]
fn budget_is_retired_once_its_incoming_htlc_has_expired_at_depth() {
    let mut fixture = Fixture::start();
    let [(_, output), _] = fixture.back_forward();
    // The incoming HTLC is an unspent output of this close.
    close_channel(&fixture.cluster, &fixture.channels[0]);
    let id = request_retirement(&mut fixture, output);
    fixture.mine_to_height(INCOMING_EXPIRY + 2);
    assert_needed(&mut fixture, id);
    fixture.cluster.ledger.mine(1);
    fixture.node.admit_budget(TABLE_SLOT, id).unwrap();
}

#[test]
fn outgoing_budget_is_retired_once_a_close_at_depth_lacks_its_htlc() {
    let mut fixture = Fixture::start();
    let budgets = fixture.back_forward();
    let [incoming_id, outgoing_id] =
        budgets.map(|(_, output)| request_retirement(&mut fixture, output));
    close_channel(&fixture.cluster, &fixture.channels[1]);
    fixture.cluster.ledger.mine(1);
    assert_needed(&mut fixture, outgoing_id);
    fixture.cluster.ledger.mine(1);
    fixture.node.admit_budget(TABLE_SLOT, outgoing_id).unwrap();
    assert_needed(&mut fixture, incoming_id);
}

/// The node may have the certificate and the statements of the pending step.
#[test]
fn pending_request_is_retired_only_once_it_is_resolved() {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    fixture.receive_htlc(INCOMING_SLOT, AMOUNT_MSAT, INCOMING_EXPIRY);
    let operations = vec![build_request(INCOMING_TARGET, output)];
    fixture.propose_step(&HONEST_VOTERS, INCOMING_SLOT, operations);
    let id = request_retirement(&mut fixture, output);
    assert_needed(&mut fixture, id);
    fixture.mine_to_height(INCOMING_EXPIRY + 3);
    fixture.node.admit_budget(TABLE_SLOT, id).unwrap();
}

#[test]
fn request_with_a_distant_expiry_blocks_no_retirement_and_is_never_admitted_after_it() {
    let mut fixture = Fixture::start_with_limits(Limits {
        max_expiry_distance_blocks: 50,
        ..build_test_limits()
    });
    let output = fixture.create_output(OUTPUT_SAT);
    let budget_id = fixture.request_output(INCOMING_SLOT, output);
    let [early_id, late_id] = [(); 2].map(|()| request_retirement(&mut fixture, output));
    fixture.mine_to_height(INCOMING_EXPIRY - 151);
    fixture.node.admit_budget(TABLE_SLOT, early_id).unwrap();
    fixture.cluster.ledger.mine(1);
    assert_needed(&mut fixture, late_id);
    fixture.mine_to_height(INCOMING_EXPIRY - 100);
    let ballot = (fixture.node).collect_admission_statements(INCOMING_SLOT, budget_id);
    assert_withheld(ballot, build_conflict(TABLE_SLOT));
}

#[test]
fn retirement_on_a_former_allowance_slot_still_conflicts() {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    request_retirement(&mut fixture, output);
    fixture.amend_settings(|settings| settings.limits.allowance_slot = 4);
    let id = fixture.request_output(INCOMING_SLOT, output);
    let ballot = fixture.node.collect_admission_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, build_conflict(TABLE_SLOT));
}
