//! An urgent claim whose only possible fee input is spent by an unconfirmed withdrawal.

use bitcoin::{OutPoint, Transaction};
use lnquorum_protocol::spend::{Account, Purpose, SpendRequest, WalletInput};
use lnquorum_protocol::{AdminOperation, Approval, Rule, Withdrawal, WithdrawalPart};
use lnquorum_testkit::cluster::Process;
use lnquorum_testkit::ledger::{Behavior, Ledger, MempoolPolicy};
use lnquorum_testkit::script::ChannelOptions;

use super::budget_claims::record_preimage;
use super::mempool::build_keyless_output;
use super::reserve_attacks::lock_wallet_in_channel;
use super::testbed::*;
use super::watchtower_attacks::INCOMING_CLOSE_HEIGHT;
use crate::onchain::ledger_account::find_output;

const WITHDRAWN_SAT: u64 = 2_000_000;

/// The transfer and the payout each get half of `max_fee_sat`.
fn approve_withdrawal(testbed: &Testbed, max_fee_sat: u64) -> Approval {
    let withdrawal = Withdrawal {
        lock_time: Withdrawal::LOCK_TIMES.start,
        script_pubkey: build_keyless_output(0).script_pubkey,
        parts: vec![WithdrawalPart {
            account: Account::FeeReserve,
            inputs: vec![testbed.reserve],
            amount_sat: Some(WITHDRAWN_SAT),
            max_fee_sat,
        }],
    };
    testbed.approve_admin_operation(AdminOperation::Withdraw(withdrawal), &HONEST_DEVICES)
}

fn sign_transfer(testbed: &mut Testbed, approval: &Approval, fee_sat: u64) -> Transaction {
    let request = SpendRequest {
        purpose: Purpose::Withdrawal(Box::new(approval.clone())),
        wallet_inputs: vec![testbed.reserve],
        fee_sat,
        account: Account::FeeReserve,
    };
    testbed.node.sign_spend(request, &Ledger::new(), 0).unwrap()
}

/// Receives a payment without a budget on a channel with `terms`, and empties the wallet. At the height of
/// the close, it broadcasts and returns a withdrawal with `fee_sat` from the pool's only output.
fn start_with_withdrawal(terms: ChannelOptions, fee_sat: u64) -> (Testbed, Transaction) {
    let mut testbed = Testbed::start();
    testbed.cluster.kill(Process::Watchtower);
    testbed.open_channel(1, terms).unwrap();
    testbed.receive_htlc(INCOMING_EXPIRY).unwrap();
    record_preimage(&mut testbed, 1, 0);
    lock_wallet_in_channel(&mut testbed).unwrap();
    testbed.mine_to_height(INCOMING_CLOSE_HEIGHT);
    let approval = approve_withdrawal(&testbed, 2 * fee_sat);
    let transaction = sign_transfer(&mut testbed, &approval, fee_sat);
    assert!(testbed.broadcast_transaction(&transaction));
    (testbed, transaction)
}

/// Requires that the watchtower claims the payment by its expiry. Returns whether `withdrawal` has
/// kept its input.
fn claim_payment(testbed: &mut Testbed, withdrawal: &Transaction) -> bool {
    testbed.cluster.start(Process::Watchtower).unwrap();
    let is_claimed = (testbed.mine(0)..INCOMING_EXPIRY).any(|_| {
        testbed.wait_for_watchtower_pass();
        testbed.mine(1);
        (testbed.get_spend(testbed.get_funding_outpoint(1)))
            .and_then(|closing| testbed.get_spend(find_output(&closing, AMOUNT_SAT)))
            .is_some_and(|claim| claim.height.is_some())
    });
    assert!(is_claimed, "the payment is not claimed at its expiry");
    testbed.get_spend(testbed.reserve.outpoint).unwrap().txid == withdrawal.compute_txid()
}

#[test]
fn urgent_claim_waits_for_a_withdrawal_that_pays_the_estimate() {
    let (mut testbed, withdrawal) =
        start_with_withdrawal(ChannelOptions::default().with_zero_fee(), 20_000);
    testbed.set_feerate(100);
    assert!(claim_payment(&mut testbed, &withdrawal));
}

#[test]
fn urgent_claim_replaces_a_slow_withdrawal_at_an_estimate_above_its_cap() {
    let (mut testbed, withdrawal) =
        start_with_withdrawal(ChannelOptions::default().with_zero_fee(), FEE_SAT);
    let behavior = Behavior {
        mining_sat_per_vb: 100,
        estimate_sat_per_vb: Some(600),
        ..Behavior::default()
    };
    (testbed
        .runtime
        .block_on(testbed.ledger.set_behavior(&behavior)))
    .unwrap();
    assert!(!claim_payment(&mut testbed, &withdrawal));
}

/// Core 29 refuses the replacement, whose commitment is a new unconfirmed parent.
#[test]
fn keyed_anchor_spend_pays_for_a_withdrawal_that_it_cannot_replace() {
    let (mut testbed, withdrawal) = start_with_withdrawal(ChannelOptions::default(), FEE_SAT);
    (testbed
        .runtime
        .block_on(testbed.ledger.set_policy(MempoolPolicy::Core29)))
    .unwrap();
    testbed.set_feerate(100);
    assert!(claim_payment(&mut testbed, &withdrawal));
}

/// No fee within the cap would pay for the recipient's child of 99 kvB at 5 sat/vB, and
/// BIP 431 allows the anchor spend no unconfirmed fee input.
#[test]
fn zero_fee_claim_frees_an_input_that_the_recipient_of_a_withdrawal_pins() {
    let (mut testbed, withdrawal) =
        start_with_withdrawal(ChannelOptions::default().with_zero_fee(), FEE_SAT);
    // The recipient has no output yet, and the wallet's output 0 allows no unconfirmed child.
    let scripts = withdrawal.output.iter().map(|output| &output.script_pubkey);
    let cluster = &testbed.node.cluster;
    assert_eq!(
        Vec::from_iter(scripts),
        [Account::Wallet, Account::FeeReserve].map(|account| cluster.get_script(account))
    );
    testbed.set_feerate(100);
    testbed.mine_to_height(INCOMING_EXPIRY - 4);
    assert!(!claim_payment(&mut testbed, &withdrawal));
}

#[test]
fn payout_spends_only_its_transfer_within_the_rest_of_the_fee_limit() {
    let testbed = &mut Testbed::start();
    let approval = approve_withdrawal(testbed, 2 * FEE_SAT);
    let transfer = sign_transfer(testbed, &approval, FEE_SAT);
    let input = WalletInput {
        outpoint: OutPoint::new(transfer.compute_txid(), 0),
        value_sat: WITHDRAWN_SAT + FEE_SAT,
    };
    let build_purpose = |part_index, transfer_fee_sat| Purpose::WithdrawalPayout {
        approval: Box::new(approval.clone()),
        part_index,
        transfer_fee_sat,
    };
    for (purpose, input, fee_sat) in [
        (build_purpose(0, FEE_SAT), testbed.deposits[0], FEE_SAT),
        (build_purpose(0, FEE_SAT), input, FEE_SAT + 1),
        (build_purpose(0, FEE_SAT - 1), input, FEE_SAT),
        (build_purpose(1, FEE_SAT), input, FEE_SAT),
    ] {
        let error = testbed.sign_spend(purpose, &[input], fee_sat).unwrap_err();
        assert_eq!(error.get_rule(), Some(Rule::Withdrawal), "{error}");
    }
    let payout = testbed
        .sign_spend(build_purpose(0, FEE_SAT), &[input], FEE_SAT)
        .unwrap();
    assert_eq!(payout.output, [build_keyless_output(WITHDRAWN_SAT)]);
    assert!(testbed.broadcast_transaction(&transfer));
    assert!(!testbed.broadcast_transaction(&payout));
    testbed.mine(1);
    assert!(testbed.broadcast_transaction(&payout));
}
