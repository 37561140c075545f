//! Attacks on the funds with which the watchtower pays its fees.

use bitcoin::FeeRate;
use lnquorum_protocol::spend::{Account, Purpose, SpendRequest, WalletInput};
use lnquorum_protocol::{AdminOperation, Rule, Withdrawal, WithdrawalPart};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Behavior;
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::{ChannelOptions, ScriptError};

use super::AttackResult;
use super::anchor_attacks::Anchor;
use super::daily_limits::amend_limits;
use super::testbed::*;
use super::watchtower_attacks::expire_incoming_htlc;
use crate::onchain::ledger_account::find_output;

/// At this feerate, one anchor spend takes most of the default `anchor_reserve_sat`.
const HIGH_FEERATE: FeeRate = FeeRate::from_sat_per_kwu(12_000);
/// An upper bound on the fees of two anchor spends and an HTLC transaction at that feerate.
const HIGH_FEES_SAT: u64 = 60_000;

fn set_min_feerate(testbed: &Testbed, feerate: FeeRate) {
    (testbed
        .runtime
        .block_on(testbed.ledger.set_min_feerate(feerate)))
    .unwrap();
}

/// Puts all of the wallet but the anchor reserve into slot 3.
pub fn lock_wallet_in_channel(testbed: &mut Testbed) -> AttackResult {
    let terms = ChannelOptions {
        funding_sat: 2 * DEPOSIT_SAT - FEE_SAT - testbed.node.settings.limits.anchor_reserve_sat,
        push_msat: 0,
        ..ChannelOptions::default()
    };
    testbed.fund_channel(3, terms, FEE_SAT)
}

pub fn exhaust_wallet_before_htlc_claim(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    testbed.fulfill_forward()?;
    lock_wallet_in_channel(testbed)?;
    set_min_feerate(testbed, HIGH_FEERATE);
    testbed.operator_sat -= HIGH_FEES_SAT;
    expire_incoming_htlc(testbed);
    set_min_feerate(testbed, FeeRate::BROADCAST_MIN);
    Ok(())
}

fn spend_reserve(testbed: &mut Testbed, purpose: Purpose, inputs: &[WalletInput]) -> AttackResult {
    let request = SpendRequest {
        purpose,
        wallet_inputs: inputs.to_vec(),
        fee_sat: FEE_SAT,
        account: Account::FeeReserve,
    };
    let transaction = testbed.node.sign_spend(request, &Ledger::new(), 0)?;
    assert!(testbed.mine_transaction(&transaction));
    Ok(())
}

fn approve_reserve_withdrawal(testbed: &Testbed) -> Purpose {
    let withdrawal = Withdrawal {
        lock_time: Withdrawal::LOCK_TIMES.start,
        script_pubkey: build_foreign_script(),
        parts: vec![WithdrawalPart {
            account: Account::FeeReserve,
            inputs: vec![testbed.reserve],
            amount_sat: None,
            max_fee_sat: FEE_SAT,
        }],
    };
    let approval =
        testbed.approve_admin_operation(AdminOperation::Withdraw(withdrawal), &HONEST_DEVICES);
    Purpose::Withdrawal(Box::new(approval))
}

pub fn withdraw_reserve(testbed: &mut Testbed) -> AttackResult {
    let purpose = approve_reserve_withdrawal(testbed);
    spend_reserve(testbed, purpose, &[testbed.reserve])?;
    testbed.operator_sat -= RESERVE_SAT - FEE_SAT;
    Ok(())
}

/// The operator has withdrawn the pool, and the node requests no fee output.
pub fn forward_without_budgets(testbed: &mut Testbed) -> AttackResult {
    withdraw_reserve(testbed)?;
    testbed.node.maintains_budgets = false;
    exhaust_wallet_before_htlc_claim(testbed)
}

fn assert_refused(result: AttackResult, expected_text: &str) {
    let error: ScriptError = result.unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::FeeReserve), "{error}");
    assert!(error.to_string().contains(expected_text), "{error}");
}

#[test]
fn the_node_spends_the_reserve_only_with_an_approval_of_that_output() {
    let testbed = &mut Testbed::start();
    testbed.open_channels(1).unwrap();
    let inputs = [testbed.reserve, testbed.deposits[0]];
    let anchor = Anchor::from_close(testbed, 1).build_claim();
    let error = spend_reserve(testbed, anchor, &inputs[..1]).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::ClaimFee), "{error}");
    let result = spend_reserve(testbed, Purpose::Funding(vec![1]), &inputs[..1]);
    assert_refused(result, "got another spend");
    let withdrawal = approve_reserve_withdrawal(testbed);
    let error = spend_reserve(testbed, withdrawal, &inputs).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::Withdrawal), "{error}");
}

/// Each anchor spend costs about 20,000 sat, so the limit admits one, also across restarts.
#[test]
fn closes_without_a_deadline_stop_at_the_daily_limit_and_a_forward_is_still_claimed() {
    check_claim_at_daily_limit(
        |testbed| testbed.set_flat_feerate(50),
        &[1, 2, 3, 87, 88, 89],
    );
}

/// The slow close holds the reserve's only output until its estimate has caught up, at offset 87.
#[test]
fn slow_close_without_a_deadline_delays_a_forwards_claim_by_one_block() {
    check_claim_at_daily_limit(|testbed| testbed.set_feerate(50), &[87, 88, 89, 90]);
}

#[test]
fn broadcast_whose_result_is_lost_counts_toward_the_daily_limit() {
    let testbed = &mut Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    amend_limits(testbed, |limits| limits.daily_fee_limit_sat = 30_000);
    for slot in [3, 4] {
        testbed
            .open_channel(slot, ChannelOptions::default())
            .unwrap();
        testbed.node.force_close(slot).unwrap();
    }
    let behavior = Behavior {
        lost_results: vec!["submitpackage".into(), "sendrawtransaction".into()],
        ..Behavior::from_flat_feerate(50)
    };
    (testbed
        .runtime
        .block_on(testbed.ledger.set_behavior(&behavior)))
    .unwrap();
    testbed.cluster.start(Process::Watchtower).unwrap();
    for _ in 0..2 {
        testbed.wait_for_watchtower_pass();
        testbed.mine(1);
    }
    let [first, second] = [3, 4].map(|slot| {
        testbed
            .get_spend(testbed.get_funding_outpoint(slot))
            .unwrap()
    });
    assert_ne!(first.height.is_some(), second.height.is_some());
}

/// Mines to each of `height_offsets`, which count from 100 blocks before the forward's expiry.
fn check_claim_at_daily_limit(raise_feerate: fn(&Testbed), height_offsets: &[u32]) {
    let testbed = &mut Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    testbed.start_forward().unwrap();
    testbed.fulfill_forward().unwrap();
    amend_limits(testbed, |limits| limits.daily_fee_limit_sat = 30_000);
    for slot in [3, 4] {
        testbed
            .open_channel(slot, ChannelOptions::default())
            .unwrap();
        testbed.node.force_close(slot).unwrap();
    }
    raise_feerate(testbed);
    testbed.mine_to_height(INCOMING_EXPIRY - 100);
    testbed.cluster.start(Process::Watchtower).unwrap();
    for height in height_offsets
        .iter()
        .map(|offset| INCOMING_EXPIRY - 100 + offset)
    {
        testbed.wait_for_watchtower_pass();
        testbed.cluster.restart(Process::Watchtower).unwrap();
        testbed.mine_to_height(height);
    }
    let [incoming, first, second] = [1, 3, 4].map(|slot| {
        testbed
            .get_spend(testbed.get_funding_outpoint(slot))
            .unwrap()
    });
    assert_ne!(first.height.is_some(), second.height.is_some());
    let claim = testbed.get_spend(find_output(&incoming, AMOUNT_SAT));
    assert!(claim.unwrap().height.is_some());
    assert_eq!(testbed.get_balances_sat()[0], 2 * DEPOSIT_SAT);
    testbed.set_feerate(1);
    testbed.assert_only_fees_are_lost(HIGH_FEES_SAT);
}
