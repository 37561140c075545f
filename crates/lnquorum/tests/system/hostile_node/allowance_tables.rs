//! Attacks through an allowance table on a former `allowance_slot`, and on the expiry of allowances.

use lnquorum_protocol::{Allowance, AllowanceUpdate, Operation, Route, Rule, Slot};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::build_add;

use super::AttackResult;
use super::allowance_attacks::{amend_limits, grant_allowance};
use super::reserve_attacks::lock_wallet_in_channel;
use super::reserve_shares::{self, open_channels};
use super::testbed::*;

const NEW_TABLE_SLOT: Slot = 20;

/// Covers HTLC 0 of slot 1.
const FORWARD_ALLOWANCE: Allowance = Allowance {
    slot: 1,
    first_htlc_id: 0,
    htlc_count: 1,
    amount_msat: AMOUNT_MSAT,
    cltv_expiry: INCOMING_EXPIRY,
};

/// Has the amount of the whole reserve, names a slot without a channel, and never expires.
const UNUSED_ALLOWANCE: Allowance = Allowance {
    slot: 99,
    amount_msat: RESERVE_SAT * 1000,
    cltv_expiry: u32::MAX,
    ..FORWARD_ALLOWANCE
};

/// Opens slots 1 and 2, and funds slot 3 with the wallet.
fn start_with_empty_wallet() -> Testbed {
    let mut testbed = Testbed::start();
    open_channels(&mut testbed, [1, 2]);
    lock_wallet_in_channel(&mut testbed).unwrap();
    testbed
}

fn pay_forward(testbed: &mut Testbed) {
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.forward_htlc(build_route(2)).unwrap();
    testbed.fulfill_forward().unwrap();
    mine_and_wait_for_pass(testbed);
}

fn mine_and_wait_for_pass(testbed: &mut Testbed) {
    testbed.mine(1);
    testbed.wait_for_watchtower_pass();
}

/// At 100 sat/vB, the close costs more than `anchor_reserve_sat`.
#[track_caller]
fn assert_incoming_htlc_is_claimed(testbed: &mut Testbed) {
    testbed.set_feerate(100);
    reserve_shares::assert_incoming_htlc_is_claimed(testbed);
}

#[test]
fn allowance_of_a_paid_forward_is_not_dropped_before_its_expiry() {
    let testbed = &mut start_with_empty_wallet();
    grant_allowance(testbed, FORWARD_ALLOWANCE);
    pay_forward(testbed);
    let update = AllowanceUpdate {
        min_height: INCOMING_EXPIRY + 1,
        granted: [UNUSED_ALLOWANCE].into(),
        ..AllowanceUpdate::default()
    };
    let error = testbed.node.update_allowances(update).unwrap_err();
    assert!(error.to_string().contains("ledger"), "{error}");
    assert_incoming_htlc_is_claimed(testbed);
}

/// Moves a table with an allowance of `amount_msat`. Every later request is that of an honest node.
fn forward_after_table_is_moved(amount_msat: u64) {
    let testbed = &mut start_with_empty_wallet();
    grant_allowance(
        testbed,
        Allowance {
            amount_msat,
            ..UNUSED_ALLOWANCE
        },
    );
    mine_and_wait_for_pass(testbed);
    amend_limits(testbed, |limits| limits.allowance_slot = NEW_TABLE_SLOT);
    testbed.cluster.restart(Process::Watchtower).unwrap();
    grant_allowance(testbed, FORWARD_ALLOWANCE);
    pay_forward(testbed);
    assert_incoming_htlc_is_claimed(testbed);
}

#[test]
fn forward_gets_its_share_after_an_almost_empty_table_is_moved() {
    forward_after_table_is_moved(AMOUNT_MSAT);
}

#[test]
fn forward_gets_its_share_after_a_full_table_is_moved() {
    forward_after_table_is_moved(RESERVE_SAT * 1000);
}

#[test]
fn forward_gets_its_share_after_the_former_table_is_filled_under_older_settings() {
    let testbed = &mut start_with_empty_wallet();
    let older_settings = testbed.node.settings.clone();
    amend_limits(testbed, |limits| limits.allowance_slot = NEW_TABLE_SLOT);
    let current_settings = std::mem::replace(&mut testbed.node.settings, older_settings);
    grant_allowance(testbed, UNUSED_ALLOWANCE);
    testbed.node.settings = current_settings;
    mine_and_wait_for_pass(testbed);
    grant_allowance(testbed, FORWARD_ALLOWANCE);
    pay_forward(testbed);
    assert_incoming_htlc_is_claimed(testbed);
}

#[test]
fn paid_forward_of_a_former_table_is_claimed() {
    let testbed = &mut start_with_empty_wallet();
    grant_allowance(testbed, FORWARD_ALLOWANCE);
    pay_forward(testbed);
    amend_limits(testbed, |limits| limits.allowance_slot = NEW_TABLE_SLOT);
    testbed.cluster.restart(Process::Watchtower).unwrap();
    assert_incoming_htlc_is_claimed(testbed);
}

/// Starts a cluster without a watchtower, in which `AMOUNT_SAT` is four times `fee_reserve_sat`.
fn start_with_limit_of_one_forward() -> Testbed {
    let mut testbed = Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    amend_limits(&mut testbed, |limits| {
        (limits.fee_reserve_sat, limits.max_bump_feerate_per_kw) = (AMOUNT_SAT / 4, 253)
    });
    testbed.open_channels(2).unwrap();
    testbed
}

/// Forwards HTLC `htlc_id` of slot 1 to slot 2, with the earliest expiries that devices sign.
fn forward_with_min_expiry(testbed: &mut Testbed, htlc_id: u64) -> AttackResult {
    let (height, limits) = (testbed.mine(0), &testbed.node.settings.limits);
    let route = Route {
        ticket: htlc_id,
        cltv_expiry: height + limits.min_expiry_margin_blocks,
        ..build_route(2)
    };
    let incoming_expiry = route.cltv_expiry + limits.min_expiry_gap_blocks;
    testbed.receive_update(1, build_add(htlc_id, AMOUNT_MSAT, incoming_expiry, ()))?;
    testbed.submit(1, Operation::RouteHtlc { htlc_id, route })?;
    testbed.send_update(2, build_forward(htlc_id, route))
}

#[test]
fn allowance_of_an_unresolved_forward_is_reused_only_after_44_blocks() {
    let testbed = &mut start_with_limit_of_one_forward();
    forward_with_min_expiry(testbed, 0).unwrap();
    let route = Route {
        ticket: 1,
        cltv_expiry: OUTGOING_EXPIRY + 100,
        ..build_route(2)
    };
    (testbed.receive_update(1, build_add(1, AMOUNT_MSAT, INCOMING_EXPIRY + 100, ()))).unwrap();
    (testbed.submit(1, Operation::RouteHtlc { htlc_id: 1, route })).unwrap();
    (testbed.send_update(2, build_forward(1, route))).unwrap_err();
    let results = [44, 1].map(|block_count| {
        let update = AllowanceUpdate {
            min_height: testbed.mine(block_count),
            ..AllowanceUpdate::default()
        };
        let (channel, node) = testbed.get_channel(2);
        node.update_allowances(update).unwrap();
        (channel.send_signatures(node)).map_err(|error| error.get_rule())
    });
    assert_eq!(results, [Err(Some(Rule::FeeReserve)), Ok(())]);
}
