//! Received payments without a budget, for which the pool pays.

use super::*;
use crate::hostile_node::reserve_attacks::lock_wallet_in_channel;

/// The close of the idle slot 2 takes the pool's only output at 7 sat/vB, and the wallet cannot pay.
/// Requires that the payment is claimed by its expiry with `feerates` for the blocks and the estimate.
fn claim_beside_slow_close(terms: ChannelOptions, policy: MempoolPolicy, feerates: [u32; 2]) {
    let testbed = &mut start_with_daily_limit(RESERVE_SAT);
    set_policy(testbed, policy);
    testbed.open_channel(1, terms).unwrap();
    let idle_terms = ChannelOptions {
        push_msat: 100_000_000,
        ..terms
    };
    testbed.open_channel(2, idle_terms).unwrap();
    lock_wallet_in_channel(testbed).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    record_preimage(testbed, 1, 0);
    set_feerates(testbed, feerates[0], 7);
    testbed.node.force_close(2).unwrap();
    mine_between_passes(testbed, 1);
    testbed.wait_for_watchtower_pass();
    assert_eq!(
        testbed.get_spend(testbed.reserve.outpoint).unwrap().height,
        None
    );
    set_feerates(testbed, feerates[0], feerates[1]);
    assert_incoming_htlc_is_claimed(testbed);
}

/// The close's cap buys about 150 sat/vB, so only its replacement frees the output.
#[test]
fn urgent_claim_replaces_a_capped_close_after_a_fee_rise() {
    check_variants(POLICIES, |policy| {
        claim_beside_slow_close(
            ChannelOptions::default().with_zero_fee(),
            policy,
            [200, 200],
        );
    });
}

/// Core 29 refuses the replacement, whose commitment is a new unconfirmed parent, so the close's fee rises.
#[test]
fn urgent_claim_frees_the_input_of_a_close_that_pays_a_low_estimate() {
    check_variants(POLICIES, |policy| {
        claim_beside_slow_close(ChannelOptions::default(), policy, [100, 70]);
    });
}

/// The sender deposits 125 outputs of 1,150 sat to the pool and to the wallet.
#[test]
fn small_deposits_do_not_make_a_claim_too_large_to_replace() {
    let testbed = &mut start_with_daily_limit(RESERVE_SAT);
    testbed.open_channel(1, ChannelOptions::default()).unwrap();
    lock_wallet_in_channel(testbed).unwrap();
    let deposits = Account::WITHDRAWABLE.map(|account| TxOut {
        value: Amount::from_sat(1_150),
        script_pubkey: testbed.node.cluster.get_script(account).clone(),
    });
    let deposits = deposits.map(|deposit| vec![deposit; 125]).concat();
    (testbed.runtime.block_on(testbed.ledger.fund(&deposits))).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    record_preimage(testbed, 1, 0);
    testbed.set_feerate(250);
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    assert_htlc_is_claimed(testbed, 1, INCOMING_CLOSE_HEIGHT + 2);
    assert_eq!(
        list_fee_inputs(&find_claim(testbed, 1, AMOUNT_SAT).unwrap()).len(),
        1
    );
}
