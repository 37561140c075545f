//! Received payments without a budget, for which the pool pays.

use lnquorum_testkit::cluster::Process;

use super::*;
use crate::command::wait_until;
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

/// The limit allows one close. A directory in place of the file makes each write fail.
#[test]
fn failed_write_and_restart_do_not_exceed_the_daily_limit() {
    let testbed = &mut start_with_daily_limit(5_000);
    open_channels(testbed, [1, 2]);
    set_feerates(testbed, 10, 10);
    let path = (testbed.cluster.get_data_directory(Process::Watchtower)).join("fee-budget.db");
    std::fs::create_dir_all(&path).unwrap();
    testbed.node.force_close(1).unwrap();
    let log_path = testbed.cluster.get_log_path(Process::Watchtower);
    wait_until("the failed write", || {
        (std::fs::read_to_string(&log_path).unwrap()).contains("cannot store the daily fees")
    });
    testbed.cluster.kill(Process::Watchtower);
    std::fs::remove_dir(&path).unwrap();
    testbed.mine(1);
    testbed.node.force_close(2).unwrap();
    let count_closes = |testbed: &Testbed| {
        [1, 2]
            .iter()
            .flat_map(|slot| find_close(testbed, *slot))
            .count()
    };
    for _ in 0..2 {
        testbed.cluster.start(Process::Watchtower).unwrap();
        wait_until("a close", || count_closes(testbed) > 0);
        mine_between_passes(testbed, 2);
        testbed.cluster.kill(Process::Watchtower);
    }
    assert_eq!(count_closes(testbed), 1);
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

/// Returns once a claim of one of 16 payments of 100,000 sat splits the pool's only output at 100 sat/vB, for
/// more than its own cap. Slot 26 has a payment of `last_sat`, which is due two blocks later.
fn start_split_above_cap(policy: MempoolPolicy, last_sat: u64) -> Testbed {
    let mut testbed = start_with_daily_limit(RESERVE_SAT);
    set_policy(&testbed, policy);
    lock_wallet_in_channel(&mut testbed).unwrap();
    let payments = (10..26).map(|slot| (slot, 100_000, INCOMING_EXPIRY));
    for (slot, amount_sat, expiry) in payments.chain([(26, last_sat, INCOMING_EXPIRY + 2)]) {
        (testbed.open_channel(slot, build_terms_without_balance())).unwrap();
        (testbed.receive_update(slot, build_add(0, amount_sat * 1000, expiry, ()))).unwrap();
        record_preimage(&mut testbed, slot, 0);
    }
    set_feerates(&testbed, 100, 100);
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    mine_between_passes(&mut testbed, 1);
    wait_until("a split above the cap", || {
        (10..26)
            .flat_map(|slot| {
                [
                    find_anchor_spend(&testbed, slot),
                    find_claim(&testbed, slot, 100_000),
                ]
            })
            .flatten()
            .any(|spend| spend.fee.to_sat() > 50_000)
    });
    testbed
}

#[test]
fn split_above_the_cap_of_its_claim_follows_a_fee_rise() {
    check_variants(POLICIES, |policy| {
        let testbed = &mut start_split_above_cap(policy, 100_000);
        set_feerates(testbed, 140, 140);
        mine_between_passes(testbed, 12);
        assert!((10..=26).all(|slot| is_claimed(testbed, slot, 100_000)));
    });
}

/// No claim of 100,000 sat can pay 230 sat/vB, and the split's fee exceeds half of the larger payment.
#[test]
fn larger_claim_replaces_a_split_whose_fee_exceeds_its_cap() {
    check_variants(POLICIES, |policy| {
        let testbed = &mut start_split_above_cap(policy, 170_000);
        set_feerates(testbed, 230, 230);
        mine_between_passes(testbed, 14);
        assert!(is_claimed(testbed, 26, 170_000));
    });
}
