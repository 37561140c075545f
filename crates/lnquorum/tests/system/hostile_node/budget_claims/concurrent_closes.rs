//! Forwards beside other closes, among them those of circuits that no device has signed.

use lnquorum_protocol::{Backing, IncomingHtlcId, Operation, PaymentCircuit, Rule};
use lnquorum_testkit::cluster::Process;

use super::*;
use crate::hostile_node::reserve_attacks::lock_wallet_in_channel;

const INCOMING_SLOT: Slot = 4;
const DECOY_SLOTS: Range<Slot> = 5..12;

/// The node routes an HTLC of `amount_sat` into each of `slots`, and has no forward signed. A circuit gets
/// budgets if there are free outputs.
fn add_unsigned_forwards(testbed: &mut Testbed, slots: Range<Slot>, amount_sat: u64) {
    (testbed.open_channel(INCOMING_SLOT, build_terms_without_balance())).unwrap();
    for (htlc_id, slot) in (0..).zip(slots) {
        open_channels(testbed, [slot]);
        let circuit = PaymentCircuit {
            amount_msat: amount_sat * 1000,
            ..build_circuit(slot)
        };
        let addition = build_add(1 + htlc_id, circuit.amount_msat, INCOMING_EXPIRY + 100, ());
        testbed.receive_update(INCOMING_SLOT, addition).unwrap();
        (testbed.submit(INCOMING_SLOT, Operation::RouteHtlc { htlc_id, circuit })).unwrap();
    }
}

fn are_closed(testbed: &Testbed, mut slots: Range<Slot>) -> bool {
    slots.all(|slot| find_close(testbed, slot).is_some_and(|closing| closing.height.is_some()))
}

/// The watchtower restarts before those closes.
#[test]
fn unsigned_forwards_without_budgets_spend_no_fee_output() {
    let testbed = &mut start_paid_forward();
    add_unsigned_forwards(testbed, DECOY_SLOTS, AMOUNT_SAT);
    testbed.cluster.restart(Process::Watchtower).unwrap();
    testbed.set_feerate(400);
    testbed.mine_to_height(OUTGOING_CLOSE_HEIGHTS.start);
    mine_between_passes(testbed, 2);
    assert_eq!(get_balance_sat(testbed, Account::FeeOutput), 2 * BUDGET_SAT);
    assert_incoming_htlc_is_claimed(testbed);
}

/// Each of their seven closes costs 45% of a forward, which is almost its whole budget.
#[test]
fn unsigned_forwards_that_spend_their_budgets_leave_that_of_a_signed_one() {
    let testbed = &mut start_paid_forward();
    deposit_outputs(testbed, &[BUDGET_SAT; 14]);
    add_unsigned_forwards(testbed, DECOY_SLOTS, AMOUNT_SAT);
    for slot in [1].into_iter().chain(DECOY_SLOTS) {
        fill_commitment(testbed, slot);
    }
    testbed.cluster.restart(Process::Watchtower).unwrap();
    testbed.set_feerate(85);
    testbed.mine_to_height(OUTGOING_CLOSE_HEIGHTS.start);
    mine_between_passes(testbed, 1);
    assert!(
        are_closed(testbed, DECOY_SLOTS),
        "an unsigned forward's channel is still open"
    );
    assert_eq!(get_balance_sat(testbed, Account::FeeOutput), 9 * BUDGET_SAT);
    assert_incoming_htlc_is_claimed(testbed);
}

/// The other close pays more than half of the paid forward, and never confirms.
#[test]
fn forward_is_claimed_in_its_last_blocks_beside_a_close_that_holds_a_higher_fee() {
    const DECOY_SAT: u64 = 1_200_000;
    check_variants(POLICIES, |policy| {
        let testbed = &mut start_paid_forward();
        set_policy(testbed, policy);
        deposit_outputs(testbed, &[DECOY_SAT / 2 + BUDGET_CHANGE_SAT; 2]);
        add_unsigned_forwards(testbed, 5..6, DECOY_SAT);
        fill_commitment(testbed, 5);
        set_feerates(testbed, 150, 150);
        testbed.mine_to_height(OUTGOING_CLOSE_HEIGHTS.start);
        testbed.wait_for_watchtower_pass();
        testbed.cluster.kill(Process::Watchtower);
        testbed.mine_to_height(INCOMING_EXPIRY - 2);
        testbed.cluster.start(Process::Watchtower).unwrap();
        assert_htlc_is_claimed(testbed, 1, INCOMING_EXPIRY);
        let child = find_anchor_spend(testbed, 5).unwrap();
        assert!(
            child.height.is_none() && child.fee.to_sat() > BUDGET_SAT,
            "{child:?}"
        );
    });
}

/// Nine small budgets must not keep a large one out of the close. Twelve equal ones exceed a child's size.
#[test]
fn close_takes_the_largest_budgets_that_fit_its_anchor_spend() {
    let unequal_sat = [vec![6_000; 9], vec![AMOUNT_SAT]].concat();
    check_variants(
        [(unequal_sat, 300), (vec![100_000; 12], 100)],
        |(amounts_sat, sat_per_vb)| {
            let last_sat = amounts_sat[amounts_sat.len() - 1];
            let values_sat = (amounts_sat.iter().chain(&amounts_sat))
                .map(|amount_sat| amount_sat / 2 + BUDGET_CHANGE_SAT);
            let testbed = &mut start_with_outputs(&Vec::from_iter(values_sat));
            testbed
                .open_channel(1, build_terms_without_balance())
                .unwrap();
            open_channels(testbed, [2]);
            for (htlc_id, amount_sat) in (0..).zip(amounts_sat) {
                let circuit = PaymentCircuit {
                    offer_id: htlc_id,
                    amount_msat: amount_sat * 1000,
                    ..build_circuit(2)
                };
                (testbed.receive_update(
                    1,
                    build_add(htlc_id, circuit.amount_msat, INCOMING_EXPIRY, ()),
                ))
                .unwrap();
                (testbed.submit(1, Operation::RouteHtlc { htlc_id, circuit })).unwrap();
                testbed
                    .send_update(2, build_forward(htlc_id, circuit))
                    .unwrap();
                testbed.receive_update(2, build_fulfill(htlc_id)).unwrap();
            }
            testbed.set_feerate(sat_per_vb);
            testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
            mine_between_passes(testbed, 2);
            assert!(
                is_claimed(testbed, 1, last_sat),
                "the HTLC of {last_sat} sat is unclaimed"
            );
        },
    );
}

/// Pays nine forwards of `amount_sat`, each from a channel of its own, and mines to their close height.
fn pay_nine_forwards(testbed: &mut Testbed, amount_sat: u64) {
    let terms = ChannelOptions {
        funding_sat: 10 * AMOUNT_SAT,
        push_msat: 9_500_000_000,
        ..ChannelOptions::default().with_zero_fee()
    };
    testbed.open_channel(2, terms).unwrap();
    open_channels(testbed, 4..13);
    for (offer_id, slot) in (0..).zip(4..13) {
        let (htlc_id, amount_msat) = (0, amount_sat * 1000);
        let circuit = PaymentCircuit {
            offer_id,
            amount_msat,
            ..build_circuit(2)
        };
        let funding = (offer_id, Backing::Forward(IncomingHtlcId { slot, htlc_id }));
        (testbed.receive_update(slot, build_add(offer_id, amount_msat, INCOMING_EXPIRY, ())))
            .unwrap();
        (testbed.submit(slot, Operation::RouteHtlc { htlc_id, circuit })).unwrap();
        (testbed.send_update(
            2,
            build_add(offer_id, amount_msat, OUTGOING_EXPIRY, funding),
        ))
        .unwrap();
        testbed.receive_update(2, build_fulfill(offer_id)).unwrap();
    }
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT - 1);
}

#[track_caller]
pub fn assert_nine_forwards_are_claimed(testbed: &mut Testbed, amount_sat: u64, deadline: u32) {
    let mut unclaimed_slots = Vec::from_iter(4..13);
    while !unclaimed_slots.is_empty() && testbed.mine(0) < deadline {
        mine_between_passes(testbed, 1);
        unclaimed_slots.retain(|slot| !is_claimed(testbed, *slot, amount_sat));
    }
    assert!(
        unclaimed_slots.is_empty(),
        "unclaimed HTLCs on slots {unclaimed_slots:?}"
    );
}

/// The outgoing budget of each forward is free again for the next one.
#[test]
fn nine_forwards_are_claimed_in_two_blocks_after_a_rise_to_the_feerate_cap() {
    let testbed = &mut start_with_outputs(&[BUDGET_SAT; 10]);
    pay_nine_forwards(testbed, AMOUNT_SAT);
    set_feerates(testbed, 495, 440);
    mine_between_passes(testbed, 2);
    set_feerates(testbed, 495, 495);
    assert_nine_forwards_are_claimed(testbed, AMOUNT_SAT, INCOMING_CLOSE_HEIGHT + 4);
}

#[test]
fn smallest_budgets_pay_for_nine_forwards() {
    let testbed = &mut start_with_outputs(&[3_330; 10]);
    pay_nine_forwards(testbed, 6_000);
    testbed.set_feerate(2);
    assert_nine_forwards_are_claimed(testbed, 6_000, INCOMING_CLOSE_HEIGHT + 2);
}

/// They need 18 transactions in 13 blocks.
#[test]
fn only_output_of_the_pool_is_split_for_nine_forwards_without_budgets() {
    let testbed = &mut start_with_daily_limit(RESERVE_SAT);
    lock_wallet_in_channel(testbed).unwrap();
    pay_nine_forwards(testbed, 5_000);
    testbed.set_feerate(2);
    assert_nine_forwards_are_claimed(testbed, 5_000, INCOMING_EXPIRY - 4);
}

/// Without a budget, at 20 sat/vB a watchtower pays for no close that rescues only HTLCs below 11,240 sat.
#[test]
fn devices_bound_every_forward_that_a_watchtower_abandons() {
    let testbed = &mut Testbed::start();
    testbed.set_feerate(20);
    // A device reads the estimate when it starts.
    for device in HONEST_DEVICES {
        testbed.cluster.restart(Process::Voter(device)).unwrap();
    }
    testbed.relay_reports();
    open_channels(testbed, [1, 2]);
    let results = [0, 1, 2].map(|htlc_id| {
        let circuit = PaymentCircuit {
            offer_id: htlc_id,
            amount_msat: 11_239_000,
            ..build_circuit(2)
        };
        let addition = build_add(htlc_id, circuit.amount_msat, INCOMING_EXPIRY, ());
        testbed.receive_update(1, addition).unwrap();
        (testbed.submit(1, Operation::RouteHtlc { htlc_id, circuit })).unwrap();
        (testbed.send_update(2, build_forward(htlc_id, circuit))).map_err(|error| error.get_rule())
    });
    assert_eq!(results, [Ok(()), Ok(()), Err(Some(Rule::DustExposure))]);
}
