//! The broadcast of a claim with an input that another mempool transaction holds, or with its change.

use bitcoin::FeeRate;
use lnquorum_protocol::spend::{Account, WALLET_INPUT_WEIGHT};

use super::priority::HolderStatus;
use super::{InputHolder, compute_preemption_feerate};
use crate::broadcast::Broadcaster;
use crate::coins::SpendingLimit;
use crate::fee_payment::{Attempt, FeePayment};
use crate::fees::compute_package_feerate;
use crate::{OnChainError, Role, mempool};

/// The most replacements of holders, and the most children, that one pass signs for one transaction.
const MAX_PREEMPTION_COUNT: usize = 4;

impl Broadcaster<'_> {
    /// Broadcasts `payment` with the input of a maintenance transaction that has missed a block, and
    /// returns whether it has. That one may be at its fee limit, and a recovery cannot bump it.
    pub async fn replace_maintenance(
        &self,
        payment: &FeePayment<'_>,
        attempts: &[Attempt],
    ) -> bool {
        let is_pool = |attempt: &&Attempt| attempt.account == Account::FeeReserve;
        let Some(attempt) = attempts.iter().find(is_pool) else {
            return false;
        };
        let feerate = self.estimate_urgent_feerate().await;
        for holder in self.list_holders(Account::FeeReserve).await {
            let target = (attempt.target)
                .with_min_feerate(feerate.max(holder.paid.feerate))
                .with_preemption(holder.entry);
            let attempt = Attempt { target, ..*attempt };
            if holder.is_maintenance
                && holder.paid.height < self.height
                && holder.entry.fees.descendant == holder.entry.fees.base
                && matches!(
                    self.replace_holder(payment, attempt, &holder).await,
                    Ok(true)
                )
            {
                return true;
            }
        }
        false
    }

    /// Frees an input for one of `attempts`, which have found none. Returns whether `payment` is
    /// broadcast. Otherwise it requests a higher feerate for each holder that pays too little.
    pub async fn preempt_holders(&self, payment: &FeePayment<'_>, attempts: &[Attempt]) -> bool {
        let priorities = &self.fee_estimator.claim_priorities;
        let Some(priority) = priorities.find_priority(&payment.contested) else {
            return false;
        };
        let spending_limit = Some(match priority.is_critical(self.height) {
            true => SpendingLimit::All,
            false => SpendingLimit::HalfOrOne,
        });
        // The limit on slow claims may have excluded a free output.
        for &attempt in attempts {
            let attempt = Attempt {
                spending_limit,
                ..attempt
            };
            if priority.forward_sat > 0
                && let Some(fee_sat) = attempt.compute_fee_sat(1)
                && let Ok((lease, _)) = self.lease_fee_inputs(payment, &attempt, fee_sat).await
                && self
                    .pay_fee_from(payment, attempt, lease, false)
                    .await
                    .is_ok()
            {
                return true;
            }
        }
        // The node cannot spend the reserve, from which a watchtower can still pay in time.
        let may_replace_withdrawal = self.role != Role::Node || priority.is_critical(self.height);
        let bump_requests = &self.fee_estimator.bump_requests;
        let estimate = self.estimate_feerate(payment.deadline).await.get_feerate();
        let (mut requests, mut replacements, mut children) = (Vec::new(), Vec::new(), Vec::new());
        for attempt in attempts {
            let terms = &attempt.terms;
            let max_feerate =
                compute_package_feerate(terms, WALLET_INPUT_WEIGHT, terms.max_fee_sat);
            for holder in self.list_holders(attempt.account).await {
                if Some(holder.txid) == payment.replaced {
                    continue;
                }
                let (entry, paid) = (holder.entry, holder.paid);
                if payment.replaced.is_some() && holder.child_txid == payment.replaced {
                    let target = attempt.target.with_fee_parent(entry);
                    children.push((Attempt { target, ..*attempt }, holder));
                    continue;
                }
                let feerate = compute_preemption_feerate(paid, estimate, max_feerate, self.height);
                requests.extend(feerate.map(|feerate| (holder.txid, feerate)));
                // No pass raises the feerate of a withdrawal.
                let is_capped = !holder.is_claim && holder.child_txid.is_none()
                    || bump_requests.has_timed_out(holder.txid, self.height);
                let status = match feerate {
                    None => HolderStatus::Sufficient,
                    Some(_) if is_capped => HolderStatus::Capped {
                        has_missed_block: paid.height < self.height,
                    },
                    Some(_) => HolderStatus::Underpaying,
                };
                let target = (attempt.target).with_min_feerate(feerate.unwrap_or(FeeRate::ZERO));
                if (holder.is_claim || may_replace_withdrawal)
                    && priority.may_replace(holder.priority, status, self.height)
                {
                    let target = target.with_min_feerate(paid.feerate).with_preemption(entry);
                    replacements.push((Attempt { target, ..*attempt }, holder.clone()));
                }
                if matches!(status, HolderStatus::Capped { .. }) {
                    let target = target.with_fee_parent(entry);
                    children.push((Attempt { target, ..*attempt }, holder));
                }
            }
        }
        // Claims that can wait come first, then withdrawals, then critical claims by rank.
        replacements.sort_by_key(|(_, holder)| {
            let critical = holder
                .priority
                .filter(|priority| priority.is_critical(self.height));
            let rank = critical.map(|priority| priority.compute_rank(self.height));
            (rank, !holder.is_claim)
        });
        for (candidates, is_replacement) in [(replacements, true), (children, false)] {
            let mut failure_count = 0;
            for (attempt, holder) in candidates {
                let result = match is_replacement {
                    true => self.replace_holder(payment, attempt, &holder).await,
                    false => self.spend_holder_change(payment, attempt, &holder).await,
                };
                match result {
                    Ok(true) => return true,
                    // Nothing was signed.
                    Ok(false)
                    | Err(
                        OnChainError::InsufficientFunds { .. } | OnChainError::DailyFeeLimit { .. },
                    ) => {}
                    Err(error) => {
                        tracing::debug!(txid = %holder.txid, is_replacement, %error, "cannot take a fee input from a mempool transaction");
                        failure_count += 1;
                    }
                }
                if failure_count == MAX_PREEMPTION_COUNT {
                    break;
                }
            }
        }
        bump_requests.insert_requests(requests.into_iter(), self.height);
        false
    }

    /// Broadcasts `payment` as a child of `holder`, which it could not replace: the fee of `holder`
    /// can exceed its cap, and before Core 31 a replacement may have no new unconfirmed parent, such
    /// as a commitment with keyed anchors. Returns false if the change of `holder` is not usable.
    async fn spend_holder_change(
        &self,
        payment: &FeePayment<'_>,
        attempt: Attempt,
        holder: &InputHolder,
    ) -> Result<bool, OnChainError> {
        let account = attempt.account;
        let format = self.record.state.get_channel()?.parameters().format;
        let Some(change) = holder.change.filter(|change| {
            account == Account::FeeReserve
                && !format.is_topology_restricted()
                && change.value_sat >= attempt.compute_required_sat(1)
        }) else {
            return Ok(false);
        };
        let lease = self.wallet.get_coins(account).lease_inputs([change]);
        let spender = mempool::find_spender(self.rpc, change.outpoint).await;
        let is_usable = !lease.inputs.is_empty() && [None, payment.replaced].contains(&spender);
        if is_usable {
            self.pay_fee_from(payment, attempt, lease, false).await?;
        }
        Ok(is_usable)
    }

    /// Broadcasts `payment` with the largest fee input of `holder`. Returns false if that input or the
    /// cap of `attempt` is too small, or another transaction has taken the input.
    async fn replace_holder(
        &self,
        payment: &FeePayment<'_>,
        attempt: Attempt,
        holder: &InputHolder,
    ) -> Result<bool, OnChainError> {
        let coins = self.wallet.get_coins(attempt.account);
        let attempt = attempt.with_replaced_split(holder.extra_change_count);
        let required_sat = attempt
            .compute_fee_sat(1)
            .map(|_| attempt.compute_required_sat(1));
        let largest = holder.inputs.iter().max_by_key(|input| input.value_sat);
        let lease = coins.lease_inputs(
            largest
                .copied()
                .filter(|input| required_sat.is_some_and(|sat| input.value_sat >= sat)),
        );
        let [input] = lease.inputs[..] else {
            return Ok(false);
        };
        let is_held = mempool::find_spender(self.rpc, input.outpoint).await == Some(holder.txid);
        if is_held {
            self.pay_fee_from(payment, attempt, lease, false).await?;
            if !holder.is_claim {
                tracing::warn!(txid = %holder.txid, "an urgent claim replaced a withdrawal, a payout or a maintenance");
            }
        }
        coins.remove_holder(holder.txid).await;
        Ok(is_held)
    }
}
