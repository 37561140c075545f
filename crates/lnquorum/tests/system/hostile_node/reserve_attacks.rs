//! Attacks on the funds with which the watchtower pays its fees.

use bitcoin::{FeeRate, OutPoint};
use lnquorum_channel::{ANCHOR_SAT, Claim};
use lnquorum_protocol::spend::{
    Account, ClaimInput, CommitmentKey, Purpose, SpendRequest, WalletInput,
};
use lnquorum_protocol::{Act, Rule, Slot, Withdrawal, WithdrawalPart};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::Ledger;
use lnquorum_testkit::script::{ChannelOptions, ScriptError};

use super::AttackResult;
use super::allowance_attacks::amend_limits;
use super::testbed::*;
use super::wallet_attacks::build_claim;
use super::watchtower_attacks::{INCOMING_CLOSE_HEIGHT, expire_incoming_htlc};
use crate::command::wait_until;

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

/// Puts all of the wallet but the anchor reserve into slot 3, and requests its close at a high
/// feerate. The watchtower finishes the close, with an anchor spend.
fn exhaust_wallet(testbed: &mut Testbed) -> AttackResult {
    let terms = ChannelOptions {
        funding_sat: 2 * DEPOSIT_SAT - FEE_SAT - testbed.node.settings.limits.anchor_reserve_sat,
        push_msat: 0,
        ..ChannelOptions::default()
    };
    testbed.fund_channel(3, terms, FEE_SAT)?;
    set_min_feerate(testbed, HIGH_FEERATE);
    testbed.node.force_close(3)?;
    let change = OutPoint::new(testbed.get_funding_outpoint(3).txid, 1);
    testbed.mine(1);
    wait_until("the watchtower has spent the wallet", || {
        testbed.get_spend(change).is_some()
    });
    testbed.mine(1);
    testbed.operator_sat -= HIGH_FEES_SAT;
    Ok(())
}

pub fn exhaust_wallet_before_htlc_claim(testbed: &mut Testbed) -> AttackResult {
    testbed.start_forward()?;
    testbed.fulfill_forward()?;
    exhaust_wallet(testbed)?;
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
        script_pubkey: build_foreign_script(),
        parts: vec![WithdrawalPart {
            account: Account::FeeReserve,
            inputs: vec![testbed.reserve],
            amount_sat: None,
            max_fee_sat: FEE_SAT,
        }],
    };
    let approval = testbed.approve_act(Act::Withdraw(withdrawal), &HONEST_DEVICES);
    Purpose::Withdrawal(Box::new(approval))
}

/// The operator's withdrawal stands for any spend that leaves the reserve short.
pub fn forward_after_reserve_is_spent(testbed: &mut Testbed) -> AttackResult {
    let purpose = approve_reserve_withdrawal(testbed);
    spend_reserve(testbed, purpose, &[testbed.reserve])?;
    testbed.operator_sat -= RESERVE_SAT - FEE_SAT;
    exhaust_wallet_before_htlc_claim(testbed)
}

pub fn amend_reserve(testbed: &mut Testbed, fee_reserve_sat: u64) {
    amend_limits(testbed, |limits| limits.fee_reserve_sat = fee_reserve_sat);
}

fn assert_refused(result: AttackResult, expected_text: &str) {
    let error: ScriptError = result.unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::FeeReserve), "{error}");
    assert!(error.to_string().contains(expected_text), "{error}");
}

/// Closes `slot` as the node, and returns the claim of the anchor.
pub fn close_with_anchor(testbed: &mut Testbed, slot: Slot) -> Result<Purpose, ScriptError> {
    let (commitment, certificate) = testbed.node.force_close(slot)?;
    assert!(testbed.mine_transaction(&commitment));
    let mut outputs = commitment.output.iter();
    let index = outputs.position(|output| output.value.to_sat() == ANCHOR_SAT);
    let input = ClaimInput {
        outpoint: OutPoint::new(commitment.compute_txid(), index.unwrap() as u32),
        value_sat: ANCHOR_SAT,
        claim: Claim::LocalCommitmentAnchor,
    };
    Ok(build_claim(slot, CommitmentKey::Close(certificate), input))
}

#[test]
fn the_node_spends_the_reserve_only_with_an_approval_of_that_output() {
    let testbed = &mut Testbed::start();
    testbed.open_channels(1).unwrap();
    let inputs = [testbed.reserve, testbed.deposits[0]];
    let anchor = close_with_anchor(testbed, 1).unwrap();
    let withdrawal = approve_reserve_withdrawal(testbed);
    for (purpose, input_count, expected_text) in [
        (anchor, 1, "got the node's key"),
        (Purpose::Funding(vec![1]), 1, "got another spend"),
    ] {
        let result = spend_reserve(testbed, purpose, &inputs[..input_count]);
        assert_refused(result, expected_text);
    }
    let error = spend_reserve(testbed, withdrawal, &inputs).unwrap_err();
    assert_eq!(error.get_rule(), Some(Rule::Withdrawal), "{error}");
}

#[test]
fn a_low_reserve_pays_for_htlc_transactions_but_not_for_anchor_spends() {
    let testbed = &mut Testbed::start();
    testbed.start_forward().unwrap();
    testbed.fulfill_forward().unwrap();
    // The balance is now 22% of the limit, as if anchor spends had taken the rest.
    amend_reserve(testbed, 40_000_000);
    exhaust_wallet(testbed).unwrap();
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    let log_path = testbed.cluster.get_log_path(Process::Watchtower);
    wait_until("the watchtower lacks 10,000,000 sat and a fee", || {
        (std::fs::read_to_string(&log_path).unwrap()).contains("no usable outputs for 100")
    });
    assert!(testbed.get_spend(testbed.reserve.outpoint).is_none());

    testbed.close_as_operator(1);
    testbed.wait_for_claims(1);
    assert!(testbed.get_spend(testbed.reserve.outpoint).is_some());
}
