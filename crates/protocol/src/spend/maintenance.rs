//! The transaction that creates fee outputs, returns retired ones and their change to the pool, or splits
//! an output of the pool.

use bitcoin::{Amount, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    Account, Draft, MIN_EXTRA_CHANGE_SAT, SpendRequest, WalletInput, compute_wallet_spend_weight,
};
use crate::fee_outputs::MIN_FEE_OUTPUT_SAT;
use crate::{Limits, Refusal, Rule, ValidationContext};

/// The most outputs that one transaction creates. With all inputs it stays below 100,000 vB.
pub const MAX_CREATED_OUTPUT_COUNT: usize = 1_024;
/// The least change of a maintenance transaction: the dust limit of a taproot output.
pub const MIN_MAINTENANCE_CHANGE_SAT: u64 = 330;
/// The least ratio of a created or collected output's value to what is paid for it.
pub const MAINTENANCE_FEE_DIVISOR: u64 = 10;

/// What a maintenance transaction moves. [`SpendRequest::wallet_inputs`] are its inputs from the pool.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Maintenance {
    /// The values of the new fee outputs.
    pub created_values_sat: Vec<u64>,
    /// The inputs from [`Account::FeeOutput`].
    pub retired_inputs: Vec<WalletInput>,
    /// The inputs from [`Account::FeeChange`].
    pub change_inputs: Vec<WalletInput>,
    /// The values of the outputs to the pool, besides the change.
    pub pool_values_sat: Vec<u64>,
}

impl Maintenance {
    /// Yields the inputs that are not from the pool.
    pub fn iter_collected_inputs(&self) -> impl Iterator<Item = &WalletInput> {
        self.retired_inputs.iter().chain(&self.change_inputs)
    }

    fn count_created_outputs(&self) -> usize {
        self.created_values_sat.len() + self.pool_values_sat.len()
    }

    /// Returns an upper bound on the weight with `pool_input_count` further inputs.
    pub fn compute_weight(&self, pool_input_count: usize) -> u64 {
        compute_wallet_spend_weight(
            pool_input_count + self.retired_inputs.len() + self.change_inputs.len(),
            self.count_created_outputs() + 1,
        )
    }

    /// Returns the cap on the fee with `pool_input_count` further inputs.
    pub fn compute_max_fee_sat(&self, pool_input_count: usize, limits: &Limits) -> u64 {
        let moved_sat = (self.iter_collected_inputs().map(|input| &input.value_sat))
            .chain(&self.created_values_sat)
            .chain(&self.pool_values_sat)
            .fold(0u64, |total_sat, value_sat| {
                total_sat.saturating_add(*value_sat)
            });
        (moved_sat / MAINTENANCE_FEE_DIVISOR)
            .min(limits.compute_max_bump_fee_sat(self.compute_weight(pool_input_count)))
    }

    /// Every output pays the reserve, so no third party can add a descendant. A device does not check
    /// that an input is retired: the same key can spend any fee output on a claim.
    pub(super) fn draft_transaction(
        &self,
        request: &SpendRequest,
        validation_context: &ValidationContext,
    ) -> Result<Draft, Refusal> {
        let (rule, cluster) = (Rule::FeeReserve, validation_context.cluster);
        let (inputs, fee_sat) = (&request.wallet_inputs, request.fee_sat);
        rule.require_equal(
            "account of a maintenance",
            request.account,
            Account::FeeReserve,
        )?;
        // It would conflict with the recovery's payout.
        rule.require(
            validation_context.recovery_plan.is_none(),
            "a maintenance outside a recovery",
            "an active recovery plan",
        )?;
        let output_count = self.count_created_outputs();
        rule.require_at_most("created outputs", output_count, MAX_CREATED_OUTPUT_COUNT)?;
        let limits = &validation_context.settings.limits;
        let max_fee_sat = self.compute_max_fee_sat(inputs.len(), limits);
        rule.require_at_most("fee_sat of a maintenance", fee_sat, max_fee_sat)?;
        let mut draft = Draft::new();
        draft.add_account_inputs(cluster, Account::FeeOutput, &self.retired_inputs);
        draft.add_account_inputs(cluster, Account::FeeChange, &self.change_inputs);
        for (account, values_sat, min_sat) in [
            (
                Account::FeeOutput,
                &self.created_values_sat,
                MIN_FEE_OUTPUT_SAT,
            ),
            (
                Account::FeeReserve,
                &self.pool_values_sat,
                MIN_EXTRA_CHANGE_SAT,
            ),
        ] {
            for &value_sat in values_sat {
                rule.require_at_least("value_sat of a created output", value_sat, min_sat)?;
                draft.transaction.output.push(TxOut {
                    value: Amount::from_sat(value_sat),
                    script_pubkey: cluster.get_script(account).clone(),
                });
            }
        }
        let change_sat = draft.complete(cluster, request.account, inputs, fee_sat, None)?;
        rule.require_at_least("change_sat", change_sat, MIN_MAINTENANCE_CHANGE_SAT)?;
        Ok(draft)
    }
}
