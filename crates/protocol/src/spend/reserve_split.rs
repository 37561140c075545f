//! The transaction that divides one output of the fee reserve into several.

use bitcoin::{Amount, TxOut};

use super::{Account, Draft, MIN_EXTRA_CHANGE_SAT, SpendRequest, compute_wallet_spend_weight};
use crate::{Limits, Refusal, Rule, ValidationContext};

/// The most outputs of a split besides its change.
const MAX_SPLIT_OUTPUT_COUNT: usize = 32;
/// The most that a split pays, relative to its input.
const MAX_SPLIT_FEE_PERCENT: u64 = 2;

impl Limits {
    /// Returns the cap on the fee of a split of `input_sat` into `output_count` outputs and the change.
    pub fn compute_max_split_fee_sat(&self, input_sat: u64, output_count: usize) -> u64 {
        self.compute_max_bump_fee_sat(compute_wallet_spend_weight(1, output_count + 1))
            .min(input_sat / 100 * MAX_SPLIT_FEE_PERCENT)
    }
}

/// Every output pays the reserve, so no third party can add a descendant.
pub(super) fn draft_split(
    request: &SpendRequest,
    values_sat: &[u64],
    validation_context: &ValidationContext,
) -> Result<Draft, Refusal> {
    let (rule, cluster) = (Rule::FeeReserve, validation_context.cluster);
    rule.require_equal("account of a split", request.account, Account::FeeReserve)?;
    rule.require_equal("input count of a split", request.wallet_inputs.len(), 1)?;
    // It would conflict with the recovery's payout.
    rule.require(
        validation_context.recovery_plan.is_none(),
        "a split outside a recovery",
        "an active recovery plan",
    )?;
    rule.require_within(
        "output count of a split",
        values_sat.len(),
        1..=MAX_SPLIT_OUTPUT_COUNT,
    )?;
    let max_fee_sat = (validation_context.settings.limits)
        .compute_max_split_fee_sat(request.wallet_inputs[0].value_sat, values_sat.len());
    rule.require_at_most("fee_sat", request.fee_sat, max_fee_sat)?;
    let mut draft = Draft::new();
    for &value_sat in values_sat {
        rule.require_at_least("value_sat", value_sat, MIN_EXTRA_CHANGE_SAT)?;
        draft.transaction.output.push(TxOut {
            value: Amount::from_sat(value_sat),
            script_pubkey: cluster.get_script(request.account).clone(),
        });
    }
    let (inputs, fee_sat) = (&request.wallet_inputs, request.fee_sat);
    let change_sat = draft.complete(cluster, request.account, inputs, fee_sat, None)?;
    rule.require_at_least("change_sat", change_sat, MIN_EXTRA_CHANGE_SAT)?;
    Ok(draft)
}
