//! The wallet's key, and the transactions that pay out of the wallet.

use bitcoin::absolute::LockTime;
use bitcoin::{Amount, OutPoint, Script, ScriptBuf, Sequence, Transaction, TxOut};
use lnquorum_channel::Side;

use super::{Account, Draft, SpendRequest, WalletInput, compute_wallet_spend_weight};
use crate::{
    AdminOperation, Approval, Cluster, InvalidRequest, Limits, Missing, RecoveryPlan, Refusal,
    Rule, Slot, ValidationContext, Withdrawal, WithdrawalPart, check_expiry,
};

/// The most channels that one transaction funds. With the node's 128 inputs and a child, that is
/// under 96,000 vB, and the standard limit is 100,000.
pub const MAX_FUNDED_CHANNEL_COUNT: usize = 2048;

impl Limits {
    /// Returns the fee cap of the child that spends `change`, which follows one output for each channel.
    pub fn compute_max_funding_child_fee_sat(&self, change: &WalletInput) -> u64 {
        let channel_count = (change.outpoint.vout).clamp(1, MAX_FUNDED_CHANNEL_COUNT as u32);
        self.max_funding_fee_sat
            .saturating_mul(channel_count.into())
    }
}

/// Returns the unsigned transaction that [`super::Purpose::Funding`] signs once the channels with
/// `funding_outputs` are open. Output `i` is `funding_outputs[i]`, and the change is last.
pub fn build_funding_transaction(
    cluster: &Cluster,
    funding_outputs: Vec<TxOut>,
    wallet_inputs: &[WalletInput],
    fee_sat: u64,
) -> Result<Transaction, Refusal> {
    Ok(draft_payment(
        cluster,
        Account::Wallet,
        funding_outputs,
        wallet_inputs,
        fee_sat,
    )?
    .0
    .transaction)
}

/// Returns the draft and the amount of its change.
fn draft_payment(
    cluster: &Cluster,
    account: Account,
    outputs: Vec<TxOut>,
    wallet_inputs: &[WalletInput],
    fee_sat: u64,
) -> Result<(Draft, u64), Refusal> {
    let mut draft = Draft::new();
    draft.transaction.output = outputs;
    let change_sat = draft.complete(cluster, account, wallet_inputs, fee_sat, None)?;
    Ok((draft, change_sat))
}

pub(super) fn draft_funding(
    request: &SpendRequest,
    slots: &[Slot],
    validation_context: &ValidationContext,
) -> Result<Draft, Refusal> {
    let limits = &validation_context.settings.limits;
    Rule::Funding.require_within("channel count", slots.len(), 1..=MAX_FUNDED_CHANNEL_COUNT)?;
    Rule::Funding.require_at_most(
        "fee_sat",
        request.fee_sat,
        limits
            .max_funding_fee_sat
            .saturating_mul(slots.len() as u64),
    )?;
    let (mut outputs, mut outpoints) = (Vec::new(), Vec::new());
    let mut has_timelock = false;
    for &slot in slots {
        let state = validation_context.get_state(slot)?;
        let channel = state.get_channel()?;
        Rule::Funding.require(
            channel.parameters().funder == Side::Local,
            "a channel that we fund",
            format_args!("slot {slot}"),
        )?;
        Rule::Funding.require(
            !validation_context.cluster.is_resolved_before_rotation(slot),
            "a channel that we can close",
            format_args!("slot {slot}, which a rotation has abandoned"),
        )?;
        if state.get_next_local_number() == 0 {
            // Without a certified commitment the peer could hold the funds forever. Its step has also
            // checked the expiry of a push's approval.
            return Err(Missing::State(slot).into());
        }
        has_timelock |= channel.extension.has_funding_timelock;
        outputs.push(channel.setup.context.build_funding_output());
        outpoints.push(channel.parameters().funding_outpoint);
    }
    let (mut draft, change_sat) = draft_payment(
        validation_context.cluster,
        request.account,
        outputs,
        &request.wallet_inputs,
        request.fee_sat,
    )?;
    Rule::Funding.require_at_least("change_sat", change_sat, limits.anchor_reserve_sat)?;
    if !has_timelock {
        for input in &mut draft.transaction.input {
            input.sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
        }
    }
    let txid = draft.transaction.compute_txid();
    for (vout, certified_outpoint) in (0..).zip(outpoints) {
        Rule::Funding.require_equal(
            "funding outpoint",
            OutPoint::new(txid, vout),
            certified_outpoint,
        )?;
    }
    Ok(draft)
}

/// The only input is an output of the funding transaction, so one bump confirms for each channel.
pub(super) fn draft_funding_bump(
    request: &SpendRequest,
    slot: Slot,
    validation_context: &ValidationContext,
) -> Result<Draft, Refusal> {
    let (state, limits) = (
        validation_context.get_state(slot)?,
        &validation_context.settings.limits,
    );
    let parameters = state.get_channel()?.parameters();
    let txid = parameters.funding_outpoint.txid;
    Rule::Funding.require(
        parameters.funder == Side::Local
            && matches!(request.wallet_inputs[..], [input] if input.outpoint.txid == txid),
        format_args!("only the change of our funding transaction {txid}"),
        "other inputs",
    )?;
    for change in &request.wallet_inputs {
        let max_fee_sat = limits.compute_max_funding_child_fee_sat(change);
        Rule::Funding.require_at_most("fee_sat", request.fee_sat, max_fee_sat)?;
    }
    let (draft, change_sat) = draft_payment(
        validation_context.cluster,
        request.account,
        Vec::new(),
        &request.wallet_inputs,
        request.fee_sat,
    )?;
    Rule::Funding.require_at_least(
        "change_sat",
        change_sat,
        limits.get_watchtower_reserve_sat(),
    )?;
    Ok(draft)
}

fn verify_withdrawal<'a>(
    approval: &'a Approval,
    validation_context: &ValidationContext,
) -> Result<&'a Withdrawal, Refusal> {
    let AdminOperation::Withdraw(withdrawal) = approval.verify(validation_context.cluster)? else {
        return Err(Rule::Withdrawal
            .build_violation("the approval of a withdrawal", "another act")
            .into());
    };
    check_expiry(approval.proposal.expires_at_s, validation_context.now_s)?;
    Rule::Withdrawal.require(
        (validation_context.settings).allows_withdrawal_to(&withdrawal.script_pubkey),
        "an address on the allowlist",
        format_args!("script {:x}", withdrawal.script_pubkey),
    )?;
    Ok(withdrawal)
}

pub(super) fn draft_withdrawal(
    request: &SpendRequest,
    approval: &Approval,
    validation_context: &ValidationContext,
) -> Result<Draft, Refusal> {
    let (withdrawal, cluster) = (
        verify_withdrawal(approval, validation_context)?,
        validation_context.cluster,
    );
    let index = (withdrawal.parts.iter())
        .position(|part| part.account == request.account && part.inputs == request.wallet_inputs);
    Rule::Withdrawal.require(
        index.is_some(),
        "the inputs of an approved transaction",
        "other inputs",
    )?;
    let part = (withdrawal.parts.get(index.unwrap_or_default()))
        .ok_or(Refusal::Invalid(InvalidRequest::EmptyWithdrawal))?;
    let part = WithdrawalPart {
        account: request.account,
        inputs: request.wallet_inputs.clone(),
        ..*part
    };
    let (part, script_pubkey) = match withdrawal.find_transfer(&part, cluster) {
        Some(transfer) => (transfer, cluster.wallet_script()),
        None => (part, &withdrawal.script_pubkey),
    };
    draft_withdrawal_part(
        cluster,
        &part,
        script_pubkey,
        withdrawal.lock_time,
        request.fee_sat,
    )
}

/// All transfers of a part conflict, and each has one payout, so the recipient is paid once.
pub(super) fn draft_withdrawal_payout(
    request: &SpendRequest,
    approval: &Approval,
    part_index: u32,
    transfer_fee_sat: u64,
    validation_context: &ValidationContext,
) -> Result<Draft, Refusal> {
    let (withdrawal, cluster) = (
        verify_withdrawal(approval, validation_context)?,
        validation_context.cluster,
    );
    let build_violation =
        || Rule::Withdrawal.build_violation("the output of an approved transfer", "other inputs");
    let part = withdrawal
        .parts
        .get(part_index as usize)
        .ok_or_else(build_violation)?;
    let transfer = withdrawal
        .find_transfer(part, cluster)
        .ok_or_else(build_violation)?;
    let lock_time = withdrawal.lock_time;
    let draft = draft_withdrawal_part(
        cluster,
        &transfer,
        cluster.wallet_script(),
        lock_time,
        transfer_fee_sat,
    )?;
    let payout = (part.build_payout(draft.transaction.compute_txid()))
        .filter(|payout| payout.inputs == request.wallet_inputs)
        .ok_or_else(build_violation)?;
    draft_withdrawal_part(
        cluster,
        &payout,
        &withdrawal.script_pubkey,
        lock_time,
        request.fee_sat,
    )
}

fn draft_withdrawal_part(
    cluster: &Cluster,
    part: &WithdrawalPart,
    script_pubkey: &ScriptBuf,
    lock_time: u32,
    fee_sat: u64,
) -> Result<Draft, Refusal> {
    Rule::Withdrawal.require_at_most("fee_sat", fee_sat, part.max_fee_sat)?;
    let mut draft = Draft::new();
    draft.transaction.lock_time = LockTime::from_consensus(lock_time);
    draft
        .transaction
        .output
        .extend(part.amount_sat.map(|amount_sat| TxOut {
            value: Amount::from_sat(amount_sat),
            script_pubkey: script_pubkey.clone(),
        }));
    draft.complete(
        cluster,
        part.account,
        &part.inputs,
        fee_sat,
        part.amount_sat.is_none().then_some(script_pubkey),
    )?;
    Ok(draft)
}

pub(super) fn draft_drain(
    request: &SpendRequest,
    destination: &Script,
    validation_context: &ValidationContext,
) -> Result<Draft, Refusal> {
    let plan = validation_context
        .recovery_plan
        .ok_or_else(|| Rule::ClaimDestination.build_violation("an active recovery plan", "none"))?;
    let limits = &validation_context.settings.limits;
    Rule::ClaimDestination.require(
        plan.destination == *destination,
        format_args!("script {:x} of the active recovery plan", plan.destination),
        format_args!("script {destination:x}"),
    )?;
    let mut draft = Draft::new();
    draft.transaction.lock_time = LockTime::from_consensus(RecoveryPlan::PAYOUT_LOCK_TIME);
    let remainder_sat = draft.complete(
        validation_context.cluster,
        request.account,
        &request.wallet_inputs,
        request.fee_sat,
        Some(&plan.destination),
    )?;
    let weight = compute_wallet_spend_weight(request.wallet_inputs.len(), 1);
    let max_fee_sat = super::claims::compute_max_fee_sat(
        limits,
        remainder_sat.saturating_add(request.fee_sat),
        Some(weight),
    );
    Rule::ClaimFee.require_at_most("fee_sat", request.fee_sat, max_fee_sat)?;
    Ok(draft)
}
