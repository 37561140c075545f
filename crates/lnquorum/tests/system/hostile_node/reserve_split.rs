//! A watchtower's split of the fee reserve's only output.

use lnquorum_protocol::spend::{Account, Purpose, SpendRequest};
use lnquorum_protocol::{Act, Rule, Withdrawal, WithdrawalPart};
use lnquorum_setup::Name;
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::Coordinator;

use super::anchor_attacks::assert_broken_rule;
use super::reserve_shares::open_channels;
use super::testbed::*;
use crate::command::wait_until;

fn connect_watchtower(testbed: &Testbed) -> Coordinator {
    let directory = testbed.cluster.load_coordinator(Name::Watchtower(0));
    let mut watchtower = Coordinator::connect(&directory.unwrap()).unwrap();
    watchtower.targets = HONEST_VOTERS.into();
    watchtower
}

#[test]
fn devices_sign_only_a_watchtowers_split_within_the_caps() {
    let testbed = &mut Testbed::start();
    let mut watchtower = connect_watchtower(testbed);
    let valid = SpendRequest {
        purpose: Purpose::ReserveSplit(vec![25_000; 32]),
        wallet_inputs: vec![testbed.reserve],
        fee_sat: RESERVE_SAT / 50,
        account: Account::FeeReserve,
    };
    let result = testbed.node.sign_spend(valid.clone(), &Ledger::new(), 0);
    assert_broken_rule(result, Rule::FeeReserve);
    let modifications: [fn(&mut SpendRequest); 8] = [
        |request| request.fee_sat += 1,
        |request| request.account = Account::Wallet,
        |request| request.wallet_inputs.push(request.wallet_inputs[0]),
        |request| request.purpose = Purpose::ReserveSplit(Vec::new()),
        |request| request.purpose = Purpose::ReserveSplit(vec![25_000; 33]),
        |request| request.purpose = Purpose::ReserveSplit(vec![24_999; 32]),
        // The fee then exceeds `max_bump_feerate_per_kw`.
        |request| request.purpose = Purpose::ReserveSplit(vec![25_000]),
        |request| request.wallet_inputs[0].value_sat = 0,
    ];
    for modify_request in modifications {
        let mut request = valid.clone();
        modify_request(&mut request);
        let result = watchtower.sign_spend(request, &Ledger::new(), 0);
        assert_broken_rule(result, Rule::FeeReserve);
    }
    let transaction = watchtower.sign_spend(valid, &Ledger::new(), 0).unwrap();
    assert!(testbed.mine_transaction(&transaction));
    let expected_sat = RESERVE_SAT - RESERVE_SAT / 50;
    assert_eq!(testbed.get_balances_sat()[1], expected_sat);
}

#[test]
fn split_waits_for_a_channel_and_is_locked_and_bumped_until_it_confirms() {
    let testbed = &mut Testbed::start();
    testbed.accept_splits();
    let outpoint = testbed.reserve.outpoint;
    testbed.wait_for_watchtower_pass();
    assert!(testbed.get_spend(outpoint).is_none());

    testbed.set_flat_feerate(1_000);
    open_channels(testbed, [1]);
    testbed.set_flat_feerate(10);
    testbed.mine(1);
    testbed.wait_for_watchtower_pass();
    let first_fee_sat = testbed.get_spend(outpoint).unwrap().fee.to_sat();
    assert_eq!(testbed.node.read_max_locked_sat(), first_fee_sat);

    testbed.set_flat_feerate(20);
    testbed.mine(1);
    testbed.wait_for_watchtower_pass();
    let fee_sat = testbed.get_spend(outpoint).unwrap().fee.to_sat();
    assert_eq!(fee_sat, 2 * first_fee_sat);
    assert_eq!(testbed.node.read_max_locked_sat(), fee_sat);

    for _ in 0..testbed.node.settings.limits.confirmation_depth + 2 {
        testbed.mine(1);
        testbed.wait_for_watchtower_pass();
    }
    assert_eq!(testbed.get_balances_sat()[1], RESERVE_SAT - fee_sat);
    assert_eq!(testbed.node.read_max_locked_sat(), 0);
}

#[test]
fn split_returns_after_an_eviction_and_a_reorganization() {
    let testbed = &mut Testbed::start();
    testbed.set_flat_feerate(1_000);
    open_channels(testbed, [1]);
    testbed.wait_for_watchtower_pass();
    testbed.accept_splits();
    testbed.set_flat_feerate(10);
    testbed.mine(1);
    testbed.wait_for_watchtower_pass();
    let outpoint = testbed.reserve.outpoint;
    let evict_split = |testbed: &mut Testbed| {
        let eviction =
            (testbed.ledger).evict_transaction(testbed.get_spend(outpoint).unwrap().txid);
        testbed.runtime.block_on(eviction).unwrap();
        wait_until("the split has returned", || {
            testbed.get_spend(outpoint).is_some()
        });
    };
    evict_split(testbed);
    let height = testbed.mine(1);
    testbed.wait_for_watchtower_pass();
    assert_eq!(testbed.get_spend(outpoint).unwrap().height, Some(height));

    let reorganization = testbed.ledger.invalidate_blocks_from(height);
    testbed.runtime.block_on(reorganization).unwrap();
    for _ in 0..2 {
        (testbed
            .runtime
            .block_on(testbed.ledger.mine_transactions(&[])))
        .unwrap();
    }
    testbed.wait_for_watchtower_pass();
    evict_split(testbed);
    let split = testbed.get_spend(outpoint).unwrap();
    assert!(testbed.node.read_max_locked_sat() >= split.fee.to_sat());

    for _ in 0..testbed.node.settings.limits.confirmation_depth + 2 {
        testbed.mine(1);
        testbed.wait_for_watchtower_pass();
    }
    let fee_sat = testbed.get_spend(outpoint).unwrap().fee.to_sat();
    assert_eq!(testbed.get_balances_sat()[1], RESERVE_SAT - fee_sat);
    assert_eq!(testbed.node.read_max_locked_sat(), 0);
}

/// Like a split, it has one input and pays only the reserve.
#[test]
fn split_does_not_replace_a_withdrawal_to_the_reserve() {
    let testbed = &mut Testbed::start();
    testbed.accept_splits();
    testbed.set_flat_feerate(10);
    let account = Account::FeeReserve;
    let withdrawal = Withdrawal {
        lock_time: Withdrawal::LOCK_TIMES.start,
        script_pubkey: testbed.node.cluster.get_script(account).clone(),
        parts: vec![WithdrawalPart {
            account,
            inputs: vec![testbed.reserve],
            amount_sat: Some(AMOUNT_SAT),
            max_fee_sat: 2 * FEE_SAT,
        }],
    };
    let approval = testbed.approve_act(Act::Withdraw(withdrawal), &HONEST_DEVICES);
    let request = SpendRequest {
        purpose: Purpose::Withdrawal(Box::new(approval)),
        wallet_inputs: vec![testbed.reserve],
        fee_sat: FEE_SAT,
        account,
    };
    let transaction = testbed.node.sign_spend(request, &Ledger::new(), 0).unwrap();
    assert!(testbed.broadcast_transaction(&transaction));
    open_channels(testbed, [1]);
    testbed.mine(1);
    testbed.wait_for_watchtower_pass();
    let spend = testbed.get_spend(testbed.reserve.outpoint).unwrap();
    assert_eq!(spend.txid, transaction.compute_txid());
}
