//! A forward is in flight when an amendment changes `allowance_slot`.

use lnquorum_protocol::{Allowance, AllowanceUpdate};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::script::ChannelOptions;

use super::allowance_attacks::amend_limits;
use super::reserve_attacks::lock_wallet_in_channel;
use super::testbed::*;
use super::watchtower_attacks::INCOMING_CLOSE_HEIGHT;
use crate::onchain::ledger_account::find_output;

fn mine_and_wait_for_pass(testbed: &mut Testbed) {
    testbed.mine(1);
    testbed.wait_for_watchtower_pass();
}

/// At 100 sat/vB, the close costs more than `anchor_reserve_sat`.
#[track_caller]
fn assert_incoming_htlc_is_claimed(testbed: &mut Testbed) {
    testbed.set_feerate(100);
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    testbed.wait_for_watchtower_pass();
    let is_claimed = (INCOMING_CLOSE_HEIGHT..INCOMING_EXPIRY).any(|_| {
        mine_and_wait_for_pass(testbed);
        (testbed.get_spend(testbed.get_funding_outpoint(1)))
            .and_then(|closing| testbed.get_spend(find_output(&closing, AMOUNT_SAT)))
            .is_some_and(|claim| claim.height.is_some())
    });
    let [_, reserve_sat] = testbed.get_balances_sat();
    assert!(
        is_claimed,
        "slot 1 has an HTLC at height {INCOMING_EXPIRY}, with {reserve_sat} sat in the reserve"
    );
}

/// Pays a forward, moves the table, and grants an unused allowance of `amount_msat` in the new table.
fn move_table_after_forward(amount_msat: u64) {
    let testbed = &mut Testbed::start();
    for slot in [1, 2] {
        (testbed.open_channel(slot, ChannelOptions::default().with_zero_fee())).unwrap();
    }
    lock_wallet_in_channel(testbed).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    testbed.forward_htlc(build_route(2)).unwrap();
    testbed.fulfill_forward().unwrap();
    mine_and_wait_for_pass(testbed);
    amend_limits(testbed, |limits| limits.allowance_slot = 20);
    testbed.cluster.restart(Process::Watchtower).unwrap();
    let allowance = Allowance {
        slot: 99,
        first_htlc_id: 0,
        htlc_count: 1,
        amount_msat,
        cltv_expiry: u32::MAX,
    };
    let update = AllowanceUpdate {
        granted: [allowance].into(),
        ..AllowanceUpdate::default()
    };
    testbed.node.update_allowances(update).unwrap();
    mine_and_wait_for_pass(testbed);
    assert_incoming_htlc_is_claimed(testbed);
}

#[test]
fn paid_forward_keeps_its_share_if_the_new_table_is_almost_empty() {
    move_table_after_forward(AMOUNT_MSAT);
}

#[test]
#[ignore = "known loss: a later allowance in the new table takes the share of a paid forward"]
fn paid_forward_keeps_its_share_if_the_new_table_is_full() {
    move_table_after_forward(RESERVE_SAT * 1000);
}
