//! The rules by which the pool pays for payments without a budget: its inputs, its fees and preemption.

use lnquorum_testkit::cluster::Process;

use super::*;
use crate::command::wait_until;
use crate::hostile_node::reserve_attacks::{lock_wallet_in_channel, withdraw_reserve};

/// Starts with an empty wallet, and a pool of `output_count` equal outputs that total `total_sat`.
fn start_with_pool(total_sat: u64, output_count: u64) -> Testbed {
    let mut testbed = start_with_daily_limit(RESERVE_SAT);
    withdraw_reserve(&mut testbed).unwrap();
    deposit_to_pool(&mut testbed, total_sat / output_count, output_count);
    lock_wallet_in_channel(&mut testbed).unwrap();
    testbed
}

fn deposit_to_pool(testbed: &mut Testbed, value_sat: u64, output_count: u64) {
    let output = TxOut {
        value: Amount::from_sat(value_sat),
        script_pubkey: testbed.node.cluster.get_script(Account::FeeReserve).clone(),
    };
    let outputs = vec![output; output_count as usize];
    (testbed.runtime.block_on(testbed.ledger.fund(&outputs))).unwrap();
    testbed.mine(1);
}

/// Opens `slot` without a balance, and gives the voters the preimage of its one HTLC.
fn receive_payment(testbed: &mut Testbed, slot: Slot, amount_sat: u64, cltv_expiry: u32) {
    (testbed.open_channel(slot, build_terms_without_balance())).unwrap();
    let payment_id = 200 + u64::from(slot);
    let addition = build_add(payment_id, amount_sat * 1000, cltv_expiry, ());
    testbed.receive_update(slot, addition).unwrap();
    record_preimage(testbed, slot, payment_id);
}

/// The close costs 32% of the payment, and each output of the pool has 25%.
#[test]
fn several_outputs_of_the_pool_pay_for_a_close() {
    let testbed = &mut start_with_pool(AMOUNT_SAT, 4);
    testbed
        .open_channel(1, ChannelOptions::default().with_zero_fee())
        .unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    record_preimage(testbed, 1, 0);
    fill_commitment(testbed, 1);
    testbed.set_feerate(60);
    assert_incoming_htlc_is_claimed(testbed);
}

/// The close pays 10 sat/vB, and misses three blocks at 12 sat/vB while the watchtower is stopped.
#[test]
fn close_that_paid_below_the_estimate_rises_to_at_most_twice_that() {
    let testbed = &mut start_with_pool(AMOUNT_SAT, 1);
    receive_payment(testbed, 1, AMOUNT_SAT, INCOMING_EXPIRY);
    set_feerates(testbed, 10, 10);
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    wait_until("an anchor spend", || {
        find_anchor_spend(testbed, 1).is_some()
    });
    testbed.wait_for_watchtower_pass();
    testbed.cluster.kill(Process::Watchtower);
    let first_fee = find_anchor_spend(testbed, 1).unwrap().fee;
    set_feerates(testbed, 12, 12);
    testbed.mine(3);
    testbed.cluster.start(Process::Watchtower).unwrap();
    // A starting watchtower reports passes while it still looks for the close with the preimage.
    wait_until("a replacement of the anchor spend", || {
        find_anchor_spend(testbed, 1).is_some_and(|spend| spend.fee > first_fee)
    });
    mine_between_passes(testbed, 1);
    // The commitment and its anchor spend have less than 400 vB.
    let fee_sat = find_anchor_spend(testbed, 1).unwrap().fee.to_sat();
    assert!((12 * 300..=2 * 12 * 400).contains(&fee_sat), "{fee_sat}");
}

/// Nine payments on their own channels expire together, and need 18 transactions in 13 blocks.
fn claim_nine_payments(sat_per_vb: u64, small_output_count: u64) {
    let testbed = &mut start_with_pool(RESERVE_SAT, 1);
    testbed.cluster.kill(Process::Watchtower);
    (4..13).for_each(|slot| receive_payment(testbed, slot, AMOUNT_SAT, INCOMING_EXPIRY));
    if small_output_count > 0 {
        deposit_to_pool(testbed, 25_000, small_output_count);
    }
    testbed.set_feerate(sat_per_vb);
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    testbed.cluster.start(Process::Watchtower).unwrap();
    wait_until("the first close", || {
        (4..13).any(|slot| find_close(testbed, slot).is_some())
    });
    super::concurrent_closes::assert_nine_forwards_are_claimed(
        testbed,
        AMOUNT_SAT,
        INCOMING_EXPIRY,
    );
}

#[test]
fn one_output_pays_for_nine_payments_near_the_feerate_cap() {
    check_variants([300, 480], |sat_per_vb| claim_nine_payments(sat_per_vb, 0));
}

#[test]
fn outputs_below_the_fee_do_not_prevent_a_split() {
    claim_nine_payments(400, 9);
}

/// Two watchtowers give both outputs to closes with distant deadlines, at 5 sat/vB. The feerate then rises, and
/// the second estimate exceeds every cap.
#[test]
fn urgent_claim_frees_an_output_that_closes_with_distant_deadlines_hold() {
    check_variants(
        [(20, 20), (100, 600)],
        |(mining_sat_per_vb, estimate_sat_per_vb)| {
            let testbed = &mut start_with_pool(RESERVE_SAT, 2);
            testbed.cluster.start(Process::SecondWatchtower).unwrap();
            receive_payment(testbed, 1, AMOUNT_SAT, INCOMING_EXPIRY);
            (4..8).for_each(|slot| receive_payment(testbed, slot, 50_000, INCOMING_EXPIRY + 400));
            set_feerates(testbed, mining_sat_per_vb, 5);
            for slot in 4..8 {
                testbed.node.force_close(slot).unwrap();
            }
            testbed.mine(1);
            wait_until("the closes hold both outputs", || {
                (4..8)
                    .filter(|&slot| find_close(testbed, slot).is_some())
                    .count()
                    >= 2
            });
            set_feerates(testbed, mining_sat_per_vb, estimate_sat_per_vb);
            assert_incoming_htlc_is_claimed(testbed);
        },
    );
}
