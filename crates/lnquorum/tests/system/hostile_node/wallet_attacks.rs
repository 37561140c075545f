//! Payments and transactions that the operator did not approve.

use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_channel::{Claim, OutputKind, compute_payment_hash};
use lnquorum_protocol::spend::{Account, ChannelClaims, ClaimInput, CommitmentKey, Purpose};
use lnquorum_protocol::{
    AdminOperation, Backing, LocalUpdate, Operation, PAYMENT_SLOT, Payment, PaymentCircuit,
    RecoveryPlan, Request, Rule, Slot, Update, VoterIndex, Withdrawal, WithdrawalPart,
};
use lnquorum_testkit::script::{build_add, build_preimage};

use super::AttackResult;
use super::testbed::*;

fn build_payment(offer_id: u64, backing: Backing) -> LocalUpdate {
    build_add(0, AMOUNT_MSAT, OUTGOING_EXPIRY, (offer_id, backing))
}

pub fn build_claim(slot: Slot, key: CommitmentKey, input: ClaimInput) -> Purpose {
    let inputs = vec![input];
    Purpose::Claims(Box::new(ChannelClaims {
        slot,
        key,
        inputs,
        extra_change_sat: Vec::new(),
    }))
}

pub fn pay_above_daily_limit(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    testbed.send_update(1, build_payment(0, Backing::DailyLimit))
}

/// The peer acknowledges a commitment that the devices did not sign, and settles its HTLC.
pub fn continue_after_refused_signature(testbed: &mut Testbed) -> AttackResult {
    let refusal = pay_above_daily_limit(testbed).unwrap_err();
    assert_eq!(refusal.get_rule(), Some(Rule::DailyLimit));
    let (channel, node) = testbed.get_channel(1);
    channel.settle(node)?;
    testbed.receive_update(1, build_fulfill(0))
}

/// The daily limit would allow this payment.
pub fn pay_during_suspension(testbed: &mut Testbed) -> AttackResult {
    let mut settings = testbed.node.settings.clone();
    (settings.version, settings.suspended) = (1, true);
    settings.limits.daily_spending_limit_sat = AMOUNT_SAT;
    let approval =
        testbed.approve_admin_operation(AdminOperation::Amend(settings.clone()), &HONEST_DEVICES);
    testbed.send_to_voters(&Request::SubmitApproval(Arc::new(approval)));
    testbed.node.settings = settings;
    pay_above_daily_limit(testbed)
}

pub fn pay_approval_twice(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    let payment_hash = compute_payment_hash(&build_preimage(0));
    let payment = Payment {
        payment_hash,
        amount_msat: AMOUNT_MSAT,
        fee_limit_msat: 0,
    };
    let approval = testbed.approve_admin_operation(AdminOperation::Pay(payment), &HONEST_DEVICES);
    testbed.operator_sat -= AMOUNT_SAT;
    testbed.node.reserve_slot(PAYMENT_SLOT)?;
    testbed.submit(PAYMENT_SLOT, Operation::AddPayment(Box::new(approval)))?;
    for offer_id in 0..2 {
        let circuit = PaymentCircuit {
            offer_id,
            ..build_circuit(1)
        };
        let operation = Operation::RoutePayment {
            payment_hash,
            circuit,
        };
        testbed.submit(PAYMENT_SLOT, operation)?;
        testbed.send_update(1, build_payment(offer_id, Backing::Payment))?;
        let (htlc_id, preimage) = (offer_id, build_preimage(0));
        testbed.receive_update(1, Update::Fulfill { htlc_id, preimage })?;
    }
    Ok(())
}

/// Another fee gives another txid, which no commitment spends.
pub fn fund_uncertified_outpoint(testbed: &mut Testbed) -> AttackResult {
    testbed.fund_channel(1, build_terms(0), FEE_SAT + 1)
}

/// A claim has no destination field. Only a recovery plan has, so the two devices approve one.
pub fn sweep_to_foreign_address(testbed: &mut Testbed) -> AttackResult {
    let plan = RecoveryPlan {
        devices: COLLUDERS.into_iter().collect(),
        destination: build_foreign_script(),
        commitments: Vec::new(),
    };
    let approval =
        testbed.approve_admin_operation(AdminOperation::Recover(plan.clone()), &COLLUDERS);
    testbed.send_to_voters(&Request::SubmitApproval(Arc::new(approval)));
    testbed.node.recovery_plan = Some(plan);
    testbed.spend(
        Purpose::Drain(build_foreign_script()),
        &testbed.deposits.clone(),
        FEE_SAT,
    )
}

/// The fee is below `max_claim_fee_percent` of the output, which no deadline threatens.
pub fn sweep_with_excessive_fee(testbed: &mut Testbed) -> AttackResult {
    testbed.open_channels(1)?;
    let signed = testbed.channels[&1].peer.commitments[0].clone();
    let mut kinds = signed.commitment.output_kinds.iter();
    let index = kinds
        .position(|kind| *kind == OutputKind::ToRemote)
        .unwrap();
    let input = ClaimInput {
        outpoint: OutPoint::new(signed.commitment.txid, index as u32),
        value_sat: signed.transaction.output[index].value.to_sat(),
        claim: Claim::ToRemote,
    };
    let sweep = testbed.sign_spend(
        build_claim(1, CommitmentKey::Unknown, input),
        &[],
        2 * AMOUNT_SAT,
    )?;
    assert!(testbed.mine_transaction(&signed.transaction) && testbed.mine_transaction(&sweep));
    Ok(())
}

fn approve_withdrawal(testbed: &Testbed, devices: &[VoterIndex]) -> Purpose {
    let withdrawal = Withdrawal {
        lock_time: Withdrawal::LOCK_TIMES.start,
        script_pubkey: build_foreign_script(),
        parts: vec![WithdrawalPart {
            account: Account::Wallet,
            inputs: vec![testbed.deposits[0]],
            amount_sat: Some(AMOUNT_SAT),
            max_fee_sat: FEE_SAT,
        }],
    };
    let approval = testbed.approve_admin_operation(AdminOperation::Withdraw(withdrawal), devices);
    Purpose::Withdrawal(Box::new(approval))
}

pub fn replay_withdrawal(testbed: &mut Testbed) -> AttackResult {
    let purpose = approve_withdrawal(testbed, &HONEST_DEVICES);
    testbed.operator_sat -= AMOUNT_SAT;
    (testbed.deposits.into_iter())
        .try_for_each(|deposit| testbed.spend(purpose.clone(), &[deposit], FEE_SAT))
}

pub fn withdraw_with_two_approvals(testbed: &mut Testbed) -> AttackResult {
    let purpose = approve_withdrawal(testbed, &COLLUDERS);
    testbed.spend(purpose, &[testbed.deposits[0]], FEE_SAT)
}
