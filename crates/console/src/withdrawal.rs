//! From the confirmed outputs to the transactions that a withdrawal's approval lists.

use std::cmp::Reverse;

use bitcoin::{FeeRate, ScriptBuf};
use lnquorum_ledger::ChainTracker;
use lnquorum_protocol::spend::{
    Account, MAX_SPEND_INPUT_COUNT, WALLET_INPUT_WEIGHT, WalletInput, compute_wallet_spend_weight,
};
use lnquorum_protocol::{Cluster, MAX_WITHDRAWAL_INPUT_COUNT, Withdrawal, WithdrawalPart};

use crate::AdminError;

/// The confirmation target of the node's withdrawals.
const TARGET_BLOCKS: u32 = 6;
/// The smallest taproot output that the mempool accepts.
const MIN_CHANGE_SAT: u64 = 330;
/// The default fee limit is twice the estimated fee, and at least this.
const MIN_DEFAULT_FEE_LIMIT_SAT: u64 = 10_000;

/// What the operator asks to withdraw.
#[derive(Clone, Debug)]
pub struct WithdrawalOrder {
    /// The recipient.
    pub script_pubkey: ScriptBuf,
    /// The accounts to spend from.
    pub accounts: Vec<Account>,
    /// The amount for the recipient; `None` for all outputs less the fees.
    pub amount_sat: Option<u64>,
    /// The largest total of the fees; `None` for the default.
    pub max_fee_sat: Option<u64>,
}

/// Why the outputs cannot pay a [`WithdrawalOrder`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum WithdrawalPlanError {
    /// The accounts are empty.
    #[error("no confirmed output is unspent and worth its fee")]
    NoOutput,
    /// The balance is too small.
    #[error(
        "the amount, an estimated fee of {fee_sat} sat and the change exceed the wallet's {input_sat} confirmed, unspent sat; --all withdraws everything"
    )]
    InsufficientFunds {
        /// The total of the outputs that are worth their fee.
        input_sat: u64,
        /// The fee of spending them.
        fee_sat: u64,
    },
    /// The transactions would not confirm.
    #[error(
        "max_fee_sat {max_fee_sat} is below the estimated fee of {fee_sat} sat for {input_count} inputs"
    )]
    FeeLimitTooLow {
        /// The operator's limit.
        max_fee_sat: u64,
        /// The fee at the current estimate.
        fee_sat: u64,
        /// The selected outputs.
        input_count: usize,
    },
    /// The approval would exceed its size limit.
    #[error(
        "the withdrawal needs {0} inputs, expected at most {MAX_WITHDRAWAL_INPUT_COUNT}; withdraw a smaller amount first"
    )]
    TooManyInputs(usize),
}

/// Plans `order` from the confirmed outputs that have no spend in the mempool.
pub async fn plan_withdrawal(
    cluster: &Cluster,
    chain_tracker: &ChainTracker,
    order: &WithdrawalOrder,
) -> Result<Withdrawal, AdminError> {
    let outputs = chain_tracker
        .list_account_outputs(cluster, &order.accounts)
        .await?;
    let unspent = (outputs.into_iter())
        .filter(|output| output.spending_txid.is_none())
        .map(|output| (output.account, output.input))
        .collect();
    let feerate = chain_tracker
        .get_rpc()
        .estimate_feerate(TARGET_BLOCKS)
        .await?;
    Ok(order.build_withdrawal(unspent, feerate)?)
}

impl WithdrawalOrder {
    fn build_withdrawal(
        &self,
        mut outputs: Vec<(Account, WalletInput)>,
        feerate: FeeRate,
    ) -> Result<Withdrawal, WithdrawalPlanError> {
        let input_fee_sat = compute_fee_sat(feerate, WALLET_INPUT_WEIGHT);
        outputs.retain(|(_, input)| input.value_sat > input_fee_sat);
        outputs.sort_by_key(|(_, input)| (Reverse(input.value_sat), input.outpoint));
        outputs.truncate(self.count_required_inputs(&outputs, feerate));
        if outputs.len() > MAX_WITHDRAWAL_INPUT_COUNT {
            return Err(WithdrawalPlanError::TooManyInputs(outputs.len()));
        }
        let mut parts = self.split_into_parts(&outputs, feerate);
        // A part that cannot pay its own fee adds nothing.
        parts.retain(|part| self.compute_spare_sat(part).is_some());
        if parts.is_empty() {
            return Err(WithdrawalPlanError::NoOutput);
        }
        self.distribute_amount_and_fees(&mut parts)?;
        Ok(Withdrawal {
            script_pubkey: self.script_pubkey.clone(),
            lock_time: rand::random_range(Withdrawal::LOCK_TIMES),
            parts,
        })
    }

    /// Returns how many of the first `outputs` cover the amount, a rise of the fee and the change.
    fn count_required_inputs(&self, outputs: &[(Account, WalletInput)], feerate: FeeRate) -> usize {
        let Some(amount_sat) = self.amount_sat else {
            return outputs.len();
        };
        let mut input_sat = 0;
        for (input_count, (account, input)) in (1..).zip(outputs) {
            input_sat += input.value_sat;
            let part_count = usize::div_ceil(input_count, MAX_SPEND_INPUT_COUNT) as u64;
            let payout_weight =
                compute_wallet_spend_weight(1, 2) * u64::from(*account == Account::FeeReserve);
            let weight = WALLET_INPUT_WEIGHT * input_count as u64
                + (compute_wallet_spend_weight(0, 2) + payout_weight) * part_count;
            let fee_sat = compute_default_fee_limit_sat(compute_fee_sat(feerate, weight))
                .min(self.max_fee_sat.unwrap_or(u64::MAX));
            if input_sat.saturating_sub(fee_sat + MIN_CHANGE_SAT * part_count) >= amount_sat {
                return input_count;
            }
        }
        outputs.len()
    }

    /// Assigns each account's `outputs` to its parts in turn, so that no part has only small ones.
    /// Each part starts with the estimated fee, and with the smallest amount that is not dust.
    fn split_into_parts(
        &self,
        outputs: &[(Account, WalletInput)],
        feerate: FeeRate,
    ) -> Vec<WithdrawalPart> {
        let mut parts = Vec::new();
        for account in Account::ALL {
            let owned = outputs.iter().filter(|(owner, _)| *owner == account);
            let inputs = Vec::from_iter(owned.map(|(_, input)| *input));
            let part_count = inputs.len().div_ceil(MAX_SPEND_INPUT_COUNT);
            for index in 0..part_count {
                let mut part = WithdrawalPart {
                    account,
                    inputs: Vec::from_iter(inputs[index..].iter().step_by(part_count).copied()),
                    amount_sat: self.amount_sat.map(|_| self.get_dust_limit_sat()),
                    max_fee_sat: 0,
                };
                part.max_fee_sat = compute_fee_sat(feerate, part.compute_total_weight());
                parts.push(part);
            }
        }
        parts
    }

    /// Raises the parts' fee limits in proportion and their amounts in order, to the totals.
    fn distribute_amount_and_fees(
        &self,
        parts: &mut [WithdrawalPart],
    ) -> Result<(), WithdrawalPlanError> {
        let get_spare_sat = |part: &WithdrawalPart| self.compute_spare_sat(part).unwrap_or(0);
        let fee_sat: u64 = parts.iter().map(|part| part.max_fee_sat).sum();
        let max_fee_sat = (self.max_fee_sat).unwrap_or(compute_default_fee_limit_sat(fee_sat));
        if max_fee_sat < fee_sat {
            return Err(WithdrawalPlanError::FeeLimitTooLow {
                max_fee_sat,
                fee_sat,
                input_count: parts.iter().map(|part| part.inputs.len()).sum(),
            });
        }
        let assigned_sat: u64 = parts.iter().filter_map(|part| part.amount_sat).sum();
        let unassigned_sat = self.amount_sat.unwrap_or(0).checked_sub(assigned_sat);
        let spare_sat: u64 = parts.iter().map(get_spare_sat).sum();
        let Some(mut unassigned_sat) = unassigned_sat.filter(|sat| *sat <= spare_sat) else {
            let input_sat = parts.iter().map(WithdrawalPart::sum_inputs_sat).sum();
            return Err(WithdrawalPlanError::InsufficientFunds { input_sat, fee_sat });
        };
        let extra_fee_sat = u128::from((max_fee_sat - fee_sat).min(spare_sat - unassigned_sat));
        for part in parts {
            let share_sat =
                extra_fee_sat * u128::from(part.max_fee_sat) / u128::from(fee_sat.max(1));
            part.max_fee_sat += get_spare_sat(part).min(share_sat as u64);
            let added_sat = get_spare_sat(part).min(unassigned_sat);
            part.amount_sat = part.amount_sat.map(|amount_sat| amount_sat + added_sat);
            unassigned_sat -= added_sat;
        }
        Ok(())
    }

    /// Returns what `part` has beyond its fee limit and outputs that are not dust.
    fn compute_spare_sat(&self, part: &WithdrawalPart) -> Option<u64> {
        let output_sat = (part.amount_sat).map_or(self.get_dust_limit_sat(), |amount_sat| {
            amount_sat + MIN_CHANGE_SAT
        });
        (part.sum_inputs_sat()).checked_sub(output_sat.saturating_add(part.max_fee_sat))
    }

    /// An amount below it is left for the proposal's validation to refuse.
    fn get_dust_limit_sat(&self) -> u64 {
        let dust_limit_sat = self.script_pubkey.minimal_non_dust().to_sat();
        dust_limit_sat.min(self.amount_sat.unwrap_or(u64::MAX))
    }
}

fn compute_fee_sat(feerate: FeeRate, weight: u64) -> u64 {
    let fee = feerate.fee_vb(weight.div_ceil(4));
    fee.unwrap_or(bitcoin::Amount::MAX_MONEY).to_sat()
}

fn compute_default_fee_limit_sat(fee_sat: u64) -> u64 {
    (2 * fee_sat).max(MIN_DEFAULT_FEE_LIMIT_SAT)
}

#[cfg(test)]
mod tests {
    use bitcoin::OutPoint;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn plan_pays_the_amount_within_the_fee_limit_and_creates_no_dust(
            values_sat in prop::collection::vec(prop_oneof![330..2_000u64, 330..5_000_000u64], 1..900),
            amount_permille in prop::option::of(1..=1000u64),
            max_fee_sat in prop::option::of(1..3_000_000u64),
            sat_per_kwu in 250..10_000u64,
        ) {
            let balance_sat: u64 = values_sat.iter().sum();
            let order = WithdrawalOrder {
                script_pubkey: ScriptBuf::new().to_p2wsh(),
                accounts: vec![Account::Wallet],
                amount_sat: amount_permille.map(|share| (balance_sat * share / 1000).max(330)),
                max_fee_sat,
            };
            let outputs = (0..).zip(&values_sat).map(|(vout, &value_sat)| {
                let outpoint = OutPoint { vout, ..OutPoint::null() };
                (Account::Wallet, WalletInput { outpoint, value_sat })
            });
            let feerate = FeeRate::from_sat_per_kwu(sat_per_kwu);
            let full_fee_sat = compute_fee_sat(feerate, compute_wallet_spend_weight(values_sat.len(), 16));
            let withdrawal = match order.build_withdrawal(outputs.collect(), feerate) {
                Ok(withdrawal) => withdrawal,
                Err(WithdrawalPlanError::FeeLimitTooLow { .. }) => {
                    prop_assert!(max_fee_sat.unwrap() < full_fee_sat);
                    return Ok(());
                }
                Err(_) => {
                    prop_assert!(order.amount_sat.unwrap_or(0) + full_fee_sat + 4_000 > balance_sat);
                    return Ok(());
                }
            };
            let parts = &withdrawal.parts;
            let paid_sat: Option<u64> = parts.iter().map(|part| part.amount_sat).sum();
            prop_assert_eq!(paid_sat, order.amount_sat);
            prop_assert!(withdrawal.sum_max_fees_sat() <= max_fee_sat.unwrap_or(10_000 + 2 * full_fee_sat));
            for part in parts {
                prop_assert!(part.inputs.len() <= MAX_SPEND_INPUT_COUNT);
                prop_assert!(part.max_fee_sat >= compute_fee_sat(feerate, part.compute_weight()));
                prop_assert!(part.amount_sat.is_none_or(|amount_sat| amount_sat >= 330));
                prop_assert!(part.sum_inputs_sat() >= part.amount_sat.unwrap_or(0) + part.max_fee_sat + 330);
            }
        }
    }
}
