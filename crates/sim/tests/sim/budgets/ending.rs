//! When a request leaves its state, which frees its outputs.

use bitcoin::hashes::Hash;
use lnquorum_protocol::{END_DEPTH, Update};
use lnquorum_testkit::script::build_preimage;

use super::*;
use crate::lagging_ledger::close_channel;

#[test]
fn budget_of_a_live_htlc_does_not_end() {
    let mut fixture = Fixture::start();
    let [(incoming_id, _), (outgoing_id, _)] = fixture.back_forward();
    let assert_live = |node: &mut Coordinator, id, slot| {
        assert_withheld(
            node.collect_end_statements(INCOMING_SLOT, id),
            build_conflict(slot),
        );
    };
    assert_live(&mut fixture.node, outgoing_id, OUTGOING_SLOT);
    fixture.offer_forward(0).unwrap();
    let (node, [incoming, outgoing, _]) = (&mut fixture.node, &mut fixture.channels);
    // The peer's failure is revocable until it has revoked the commitment with the HTLC.
    (outgoing.store_local_commitment(node, vec![Update::Fail { htlc_id: 0 }])).unwrap();
    assert_live(node, outgoing_id, OUTGOING_SLOT);
    outgoing.settle(node).unwrap();
    node.end_budget(INCOMING_SLOT, outgoing_id).unwrap();

    let (htlc_id, evidence) = (0, lnquorum_protocol::Evidence::Certified);
    node.submit(
        INCOMING_SLOT,
        vec![Operation::UnrouteHtlc { htlc_id, evidence }],
    )
    .unwrap();
    assert_live(node, incoming_id, INCOMING_SLOT);

    let preimage = build_preimage(0);
    (incoming.sign_remote(node, vec![Update::Fulfill { htlc_id, preimage }])).unwrap();
    assert_live(node, incoming_id, INCOMING_SLOT);
    incoming.settle(node).unwrap();
    node.end_budget(INCOMING_SLOT, incoming_id).unwrap();
    assert_eq!(node.get_state(INCOMING_SLOT).unwrap().budgets, []);
}

#[test]
fn only_a_certified_state_makes_a_budget_obsolete() {
    let mut fixture = Fixture::start();
    let id = fixture.request_output(INCOMING_SLOT, fixture.create_output(OUTPUT_SAT));
    let operations = vec![Operation::BarCircuits { htlc_id: 0 }];
    fixture.propose_step(&HONEST_VOTERS, INCOMING_SLOT, operations.clone());
    let ballot = fixture.node.collect_end_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, build_conflict(INCOMING_SLOT));
    let state = fixture.node.submit(INCOMING_SLOT, operations).unwrap();
    assert_eq!(state.budgets.len(), 1);
    let mut statements = (fixture.node)
        .collect_end_statements(INCOMING_SLOT, id)
        .statements;
    statements.votes.truncate(4);
    let operations = vec![Operation::EndBudgets(vec![statements])];
    assert_refused(
        fixture.node.submit(INCOMING_SLOT, operations),
        "invalid request",
    );
    fixture.node.end_budget(INCOMING_SLOT, id).unwrap();
}

/// A watchtower may have signed a spend of the outputs before the offer id was cancelled.
#[test]
fn obsolete_budget_of_a_closed_channel_does_not_end() {
    let mut fixture = Fixture::start();
    let [_, (id, _)] = fixture.back_forward();
    let node = &mut fixture.node;
    node.record_close(OUTGOING_SLOT).unwrap();
    node.submit(OUTGOING_SLOT, vec![Operation::CancelOfferId(0)])
        .unwrap();
    assert_withheld(
        node.collect_end_statements(INCOMING_SLOT, id),
        "sign watermark",
    );
    close_channel(&fixture.cluster, &fixture.channels[1]);
    fixture.mine_to_height(INCOMING_EXPIRY + END_DEPTH);
    let ballot = fixture.node.collect_end_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, "sign watermark");
}

#[test]
fn close_after_the_end_statements_stalls_no_other_channel() {
    let mut fixture = Fixture::start();
    let [_, (id, _)] = fixture.back_forward();
    let node = &mut fixture.node;
    node.submit(OUTGOING_SLOT, vec![Operation::CancelOfferId(0)])
        .unwrap();
    let statements = node.collect_end_statements(INCOMING_SLOT, id).statements;
    node.record_close(OUTGOING_SLOT).unwrap();
    node.submit(INCOMING_SLOT, vec![Operation::EndBudgets(vec![statements])])
        .unwrap();
}

#[test]
fn spent_budget_ends_at_100_confirmations() {
    let mut fixture = Fixture::start();
    let [(id, output), _] = fixture.back_forward();
    fixture.node.record_close(INCOMING_SLOT).unwrap();
    fixture.spend_output(output.outpoint);
    fixture.cluster.ledger.mine(END_DEPTH - 2);
    let ballot = fixture.node.collect_end_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, build_conflict(INCOMING_SLOT));
    fixture.cluster.ledger.mine(1);
    fixture.node.end_budget(INCOMING_SLOT, id).unwrap();
}

#[test]
fn spent_budget_ends_100_blocks_after_the_voters_have_rebuilt_their_views() {
    let mut fixture = Fixture::start();
    let [(id, output), (unspent_id, _)] = fixture.back_forward();
    fixture.node.record_close(INCOMING_SLOT).unwrap();
    fixture.mine_to_height(INCOMING_EXPIRY + 2 * END_DEPTH);
    fixture.replace_views(output.outpoint, true);
    fixture.cluster.ledger.mine(END_DEPTH - 2);
    let ballot = fixture.node.collect_end_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, build_conflict(INCOMING_SLOT));
    fixture.cluster.ledger.mine(1);
    let ballot = (fixture.node).collect_end_statements(INCOMING_SLOT, unspent_id);
    assert_withheld(ballot, build_conflict(OUTGOING_SLOT));
    fixture.node.end_budget(INCOMING_SLOT, id).unwrap();
}

/// Each view has a recent tip and an old scan, but lacks the block that has created the output.
#[test]
fn views_that_precede_an_output_do_not_end_its_live_budget() {
    let mut fixture = Fixture::start();
    let scan_height = fixture.cluster.ledger.get_height() - END_DEPTH;
    let [_, (id, output)] = fixture.back_forward();
    fixture.offer_forward(0).unwrap();
    fixture.replace_views_from_height(output.outpoint, true, scan_height);
    let ballot = fixture.node.collect_end_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, build_conflict(OUTGOING_SLOT));
}

/// Its outputs could otherwise back a forward while a signed maintenance transaction spends them.
#[test]
fn views_that_precede_an_output_do_not_end_its_retirement() {
    let (mut fixture, id) = start_with_unknown_retired_output();
    assert_withheld(fixture.node.collect_end_statements(0, id), Missing::Ledger);
}

/// A retirement has no expiry, so a view cannot tell a forgotten spend from a later creation.
#[test]
#[should_panic(expected = "known issue: the retirement stays")]
fn retirement_ends_after_the_voters_have_forgotten_its_spend() {
    let (mut fixture, id) = start_with_unknown_retired_output();
    fixture.cluster.ledger.mine(4 * END_DEPTH);
    (fixture.node.end_budget(0, id)).expect("known issue: the retirement stays");
}

/// Returns an admitted retirement of an output that no view has, [`END_DEPTH`] blocks after their scans.
fn start_with_unknown_retired_output() -> (Fixture, BudgetId) {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    let node = &mut fixture.node;
    let id = (node.request_budget(0, BudgetTarget::Retirement, vec![output])).unwrap();
    node.admit_budget(0, id).unwrap();
    fixture.replace_views(output.outpoint, true);
    fixture.cluster.ledger.mine(END_DEPTH);
    (fixture, id)
}

#[test]
fn unadmitted_request_with_a_forgotten_spend_ends_200_blocks_after_its_expiry() {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    let id = fixture.request_output(INCOMING_SLOT, output);
    fixture.replace_views(output.outpoint, true);
    fixture.mine_to_height(INCOMING_EXPIRY + 2 * END_DEPTH - 1);
    let ballot = fixture.node.collect_end_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, build_conflict(INCOMING_SLOT));
    fixture.cluster.ledger.mine(1);
    fixture.node.end_budget(INCOMING_SLOT, id).unwrap();
}

/// Otherwise the output could confirm after the end statements of views that lacked it.
#[test]
fn budget_is_not_admitted_100_blocks_after_its_expiry() {
    let mut fixture = Fixture::start();
    let output = fixture.create_output(OUTPUT_SAT);
    let id = fixture.request_output(INCOMING_SLOT, output);
    fixture.mine_to_height(INCOMING_EXPIRY + END_DEPTH);
    let ballot = fixture.node.collect_admission_statements(INCOMING_SLOT, id);
    assert_withheld(ballot, "since the expiry");
}

/// The node knows the outpoint of an unconfirmed output. It could keep end statements until that backs a
/// forward.
#[test]
fn request_for_a_future_output_does_not_end() {
    let mut fixture = Fixture::start();
    let output = FeeOutput {
        outpoint: OutPoint::new(bitcoin::Txid::from_byte_array([1; 32]), 0),
        value_sat: OUTPUT_SAT,
    };
    let id = fixture.request_output(INCOMING_SLOT, output);
    let node = &mut fixture.node;
    let retirement_id = (node.request_budget(0, BudgetTarget::Retirement, vec![output])).unwrap();
    fixture.replace_views(output.outpoint, true);
    fixture.cluster.ledger.mine(END_DEPTH);
    let node = &mut fixture.node;
    assert_withheld(
        node.collect_end_statements(INCOMING_SLOT, id),
        build_conflict(INCOMING_SLOT),
    );
    assert_withheld(
        node.collect_end_statements(0, retirement_id),
        Missing::Ledger,
    );
}
