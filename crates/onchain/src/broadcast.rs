//! Signing, broadcast and replacement of claims.
//!
//! The mempool says what spends each output and at what feerate, whichever process sent it, so a
//! node and watchtowers can work on the same channel.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_ledger::{FeeEstimate, RpcClient, error_code};
use lnquorum_protocol::spend::{
    Account, ChannelClaims, ClaimCosts, ClaimInput, CommitmentKey, MAX_NODE_CLAIM_INPUT_COUNT,
    Purpose, SpendRequest, WALLET_INPUT_WEIGHT,
};
use lnquorum_protocol::{Limits, compute_reserve_fee_sat};

use crate::coins::{Lease, Share, Unconfirmed};
use crate::escalation::{Bid, Escalation, URGENT_BLOCKS, is_urgent};
use crate::fees::{
    FeeEstimator, FeeTarget, compute_descendant_budget_sat, compute_fee_sat,
    compute_package_feerate,
};
use crate::mempool::{broadcast_child, find_entry, find_spenders, find_transaction};
use crate::outputs::{ClaimClass, Claimable};
use crate::wallet::DUST_LIMIT_SAT;
use crate::{Backend, ChannelRecord, OnChainError, Wallet};

/// The most channel inputs of one transaction, which leaves the node room for four wallet inputs.
/// A watchtower has the same batches, so that each process replaces the other's one for one.
const MAX_BATCH_SIZE: usize = MAX_NODE_CLAIM_INPUT_COUNT - 4;
/// An upper bound on the weight that one HTLC adds to an HTLC transaction.
const HTLC_WEIGHT: u64 = 706;

/// Claims that share one transaction.
pub(super) struct Batch {
    pub class: ClaimClass,
    inputs: Vec<ClaimInput>,
    deadline: Option<u32>,
    /// The mempool transaction that spends the inputs.
    incumbent: Option<Txid>,
    /// The total of the forwards that the claims protect.
    forward_sat: u64,
}

/// An HTLC transaction or an anchor spend, which has no funds of its own for a fee.
pub(super) struct FeePayment<'a> {
    pub claims: ChannelClaims,
    /// The outputs for which it competes with the peer.
    pub contested: Vec<OutPoint>,
    pub target: FeeTarget,
    pub deadline: Option<u32>,
    /// The mempool transaction that it replaces, whose wallet inputs are used again.
    pub replaced: Option<Txid>,
    /// The commitment of an anchor spend.
    pub parent: Option<&'a Transaction>,
    /// The total of the forwards that it protects.
    pub forward_sat: u64,
}

/// The context of the broadcasts for one channel at one height.
pub(super) struct Broadcaster<'a> {
    pub backend: &'a dyn Backend,
    pub rpc: &'a RpcClient,
    pub wallet: &'a Wallet,
    pub fee_estimator: &'a FeeEstimator,
    pub record: &'a ChannelRecord,
    pub limits: &'a Limits,
    pub height: u32,
    /// What the fee reserve protects by a timely close of the channel.
    pub forward_sat: u64,
    /// Whether requests are signed with the node's key, which may not spend the reserves.
    pub has_node_key: bool,
}

impl Broadcaster<'_> {
    /// Groups `claimable` by class, by mempool spend and by whether the peer can spend it, so that a
    /// transaction of the peer on one output cannot block or evict the claim of another. Outputs of
    /// different magnitudes are kept apart, and so are forwards that the fee reserve can pay for, so
    /// that small HTLCs cannot lower the feerate that a cap buys. The largest outputs come first.
    pub async fn group_claims(&self, claimable: Vec<Claimable>) -> Vec<Batch> {
        let outpoints: Vec<_> = claimable
            .iter()
            .map(|output| output.input.outpoint)
            .collect();
        let mut groups: BTreeMap<_, Vec<Claimable>> = BTreeMap::new();
        for (output, incumbent) in claimable
            .into_iter()
            .zip(find_spenders(self.rpc, &outpoints).await)
        {
            let budget_sat = self.compute_reserve_budget_sat(output.forward_sat);
            let is_backed = budget_sat > 0 && {
                let estimate = self.estimate_feerate(output.deadline).await;
                budget_sat >= compute_fee_sat(estimate.get_feerate(), HTLC_WEIGHT)
            };
            groups
                .entry((
                    Reverse(output.compute_magnitude()),
                    output.class,
                    incumbent,
                    is_backed,
                    output.is_locked_for_peer(self.height),
                ))
                .or_default()
                .push(output);
        }
        let batches = groups
            .iter()
            .flat_map(|(&(_, class, incumbent, ..), group)| {
                group.chunks(MAX_BATCH_SIZE).map(move |chunk| Batch {
                    class,
                    inputs: chunk.iter().map(|output| output.input.clone()).collect(),
                    deadline: chunk.iter().filter_map(|output| output.deadline).min(),
                    incumbent,
                    forward_sat: chunk.iter().map(|output| output.forward_sat).sum(),
                })
            });
        batches.collect()
    }

    async fn estimate_feerate(&self, deadline: Option<u32>) -> FeeEstimate {
        (self.fee_estimator)
            .estimate_feerate(self.height, deadline)
            .await
    }

    /// Returns what a transaction must pay, or `None` if the mempool's `incumbent`, or without one
    /// its `parent`, pays enough. If the mempool shows no incumbent, the last bid for `contested` counts.
    pub async fn compute_fee_target(
        &self,
        incumbent: Option<Txid>,
        parent: Option<Txid>,
        contested: &[OutPoint],
        deadline: Option<u32>,
    ) -> Option<FeeTarget> {
        let entry = find_entry(self.rpc, incumbent.or(parent)).await;
        let unclaimed = match incumbent.and(entry) {
            Some(_) => &[],
            None => contested,
        };
        let estimate = self.estimate_feerate(deadline).await;
        let paid = entry.map(|entry| Bid {
            feerate: entry.compute_feerate(),
            height: entry.height,
        });
        let escalation =
            (paid.max(self.fee_estimator.bids.find_highest(unclaimed))).and_then(|bid| {
                Escalation::new(bid, self.height, deadline, estimate.estimate.is_some())
            });
        FeeTarget::new(estimate.get_feerate(), entry.as_ref(), escalation)
    }

    /// Brings a spend of `batch` into the mempool at a sufficient feerate. Returns the batch's value
    /// if that would cost more than it gains, or more than the devices allow; else 0.
    pub async fn claim_batch(&self, batch: Batch, key: CommitmentKey) -> Result<u64, OnChainError> {
        let Batch {
            class,
            inputs,
            deadline,
            incumbent,
            forward_sat,
        } = batch;
        let contested = Vec::from_iter(inputs.iter().map(|input| input.outpoint));
        let Some(target) = self
            .compute_fee_target(incumbent, None, &contested, deadline)
            .await
        else {
            return Ok(0);
        };
        let value_sat: u64 = inputs.iter().map(|input| input.value_sat).sum();
        let claims = ChannelClaims {
            slot: self.record.state.slot,
            key,
            inputs,
        };
        let terms = self.compute_terms(&claims)?;
        let min_feerate = self.estimate_feerate(deadline).await.get_lower_bound();
        if incumbent.is_none()
            && compute_fee_sat(min_feerate, terms.weight) + DUST_LIMIT_SAT > value_sat
        {
            return Ok(value_sat);
        }
        let (result, wallet_weight) = match class {
            ClaimClass::SecondLevel(_) => {
                let payment = FeePayment {
                    claims,
                    contested,
                    target,
                    deadline,
                    replaced: incumbent,
                    parent: None,
                    forward_sat,
                };
                (self.pay_fee(payment).await, WALLET_INPUT_WEIGHT)
            }
            _ => {
                let max_fee_sat = terms
                    .max_fee_sat
                    .min(value_sat.saturating_sub(DUST_LIMIT_SAT));
                let terms = ClaimCosts {
                    max_fee_sat,
                    ..terms
                };
                let Some(fee_sat) = target.compute_claim_fee_sat(&terms, 0) else {
                    return Ok(0);
                };
                let result = self.broadcast_sweep(claims, fee_sat, class).await;
                (
                    result.map(|()| self.record_bid(&contested, &terms, 0, fee_sat)),
                    0,
                )
            }
        };
        let is_capped = incumbent.is_none()
            && compute_fee_sat(min_feerate, terms.weight + wallet_weight) > terms.max_fee_sat;
        match result {
            Err(OnChainError::Ledger(error))
                if is_capped && error.get_code() == Some(error_code::REJECTED) =>
            {
                Ok(value_sat)
            }
            Err(OnChainError::InsufficientFunds { .. }) if is_capped => Ok(value_sat),
            result => result.map(|()| 0),
        }
    }

    /// Returns the terms of `claims` for this process's key.
    fn compute_terms(&self, claims: &ChannelClaims) -> Result<ClaimCosts, OnChainError> {
        let mut terms = claims.compute_terms(&self.record.state, self.limits)?;
        if self.has_node_key {
            let max_fee_sat = claims.compute_node_max_fee_sat(&self.record.state, self.limits)?;
            terms.max_fee_sat = terms.max_fee_sat.min(max_fee_sat);
        }
        Ok(terms)
    }

    async fn broadcast_sweep(
        &self,
        claims: ChannelClaims,
        fee_sat: u64,
        class: ClaimClass,
    ) -> Result<(), OnChainError> {
        let request = SpendRequest {
            purpose: Purpose::Claims(Box::new(claims)),
            wallet_inputs: Vec::new(),
            fee_sat,
            account: Account::Wallet,
        };
        let transaction = self.sign_and_broadcast(request, None).await?;
        self.log_broadcast(&transaction, fee_sat, class);
        Ok(())
    }

    fn record_bid(
        &self,
        outpoints: &[OutPoint],
        terms: &ClaimCosts,
        wallet_weight: u64,
        fee_sat: u64,
    ) {
        let feerate = compute_package_feerate(terms, wallet_weight, fee_sat);
        (self.fee_estimator.bids).record_bid(
            outpoints,
            Bid {
                feerate,
                height: self.height,
            },
        );
    }

    /// Returns what the fee reserve may pay for a transaction that protects `forward_sat`.
    fn compute_reserve_budget_sat(&self, forward_sat: u64) -> u64 {
        if self.has_node_key || self.limits.fee_reserve_sat == 0 {
            return 0;
        }
        compute_reserve_fee_sat(forward_sat)
    }

    /// Broadcasts `payment` with inputs of the wallet, or else of the fee reserve. Near the deadline
    /// the reserve comes first, because a hostile node can double-spend the wallet's outputs.
    pub async fn pay_fee(&self, payment: FeePayment<'_>) -> Result<(), OnChainError> {
        let terms = self.compute_terms(&payment.claims)?;
        let budget_sat = self.compute_reserve_budget_sat(payment.forward_sat);
        let reserve_terms = ClaimCosts {
            max_fee_sat: terms.max_fee_sat.min(budget_sat),
            ..terms
        };
        let mut attempts = [
            (Account::Wallet, terms),
            (Account::FeeReserve, reserve_terms),
        ];
        let fee_sat = (payment.target).compute_claim_fee_sat(&terms, WALLET_INPUT_WEIGHT);
        if is_urgent(self.height, payment.deadline) && budget_sat > 0 && fee_sat <= Some(budget_sat)
        {
            attempts.reverse();
        }
        let [(account, terms), (fallback_account, fallback_terms)] = attempts;
        match self.pay_fee_from(&payment, account, &terms).await {
            Err(error @ OnChainError::InsufficientFunds { .. }) if budget_sat > 0 => {
                match (self.pay_fee_from(&payment, fallback_account, &fallback_terms)).await {
                    // The reserve's shortage is the one that the operator has to act on.
                    Err(OnChainError::InsufficientFunds { .. })
                        if account == Account::FeeReserve =>
                    {
                        Err(error)
                    }
                    result => result,
                }
            }
            result => result,
        }
    }

    /// Leases the inputs of `payment`. Also tells whether its feerate is below that of an urgent
    /// claim: then it may stay unconfirmed, and must leave outputs for the claims that are urgent.
    async fn lease_fee_inputs(
        &self,
        payment: &FeePayment<'_>,
        account: Account,
        terms: &ClaimCosts,
        fee_sat: u64,
    ) -> (Lease, bool) {
        let urgent_deadline = Some(self.height + URGENT_BLOCKS);
        let urgent_feerate = self
            .estimate_feerate(urgent_deadline)
            .await
            .get_lower_bound();
        let is_slow = compute_package_feerate(terms, WALLET_INPUT_WEIGHT, fee_sat) < urgent_feerate;
        let coins = self.wallet.get_coins(account);
        let replaced = match payment.replaced {
            Some(txid) => find_transaction(self.rpc, txid).await,
            None => None,
        };
        let mut lease = coins.lease_inputs(
            replaced
                .iter()
                .flat_map(|replaced| coins.list_inputs_of(replaced)),
        );
        lease.share = match account {
            _ if !is_slow => Share::All,
            Account::Wallet => Share::HalfOrOne,
            Account::FeeReserve => Share::Half,
        };
        (lease, is_slow)
    }

    async fn pay_fee_from(
        &self,
        payment: &FeePayment<'_>,
        account: Account,
        terms: &ClaimCosts,
    ) -> Result<(), OnChainError> {
        let compute_fee = |input_count: usize| {
            (payment.target).compute_claim_fee_sat(terms, WALLET_INPUT_WEIGHT * input_count as u64)
        };
        let Some(fee_sat) = compute_fee(1) else {
            return Ok(());
        };
        let (mut lease, is_slow) = self
            .lease_fee_inputs(payment, account, terms, fee_sat)
            .await;
        // A slow claim delays its descendants, the peer can exhaust a commitment's limits, and the
        // wallet's inputs must be confirmed.
        let may_join_chain = !is_slow && payment.parent.is_none() && account == Account::FeeReserve;
        let unconfirmed = match may_join_chain && payment.replaced.is_none() {
            true => Unconfirmed::WithBudget { fee_sat },
            false => Unconfirmed::Never,
        };
        let min_change_sat = if self.has_node_key {
            self.limits.get_watchtower_reserve_sat().max(DUST_LIMIT_SAT)
        } else {
            DUST_LIMIT_SAT
        };
        lease
            .select_inputs(unconfirmed, |input_count| {
                compute_fee(input_count).unwrap_or(0) + min_change_sat
            })
            .await?;
        let wallet_weight = WALLET_INPUT_WEIGHT * lease.inputs.len() as u64;
        let Some(fee_sat) = compute_fee(lease.inputs.len()) else {
            return Ok(());
        };
        let request = SpendRequest {
            purpose: Purpose::Claims(Box::new(payment.claims.clone())),
            wallet_inputs: lease.inputs.clone(),
            fee_sat,
            account,
        };
        let (reserve, height) = (&self.wallet.reserve, self.height);
        let is_charged = account == Account::FeeReserve && payment.parent.is_some();
        if is_charged {
            (reserve.charge_anchor(height, fee_sat, self.limits.get_htlc_reserve_sat())).await?;
        }
        let result = self.sign_and_broadcast(request, payment.parent).await;
        if is_charged && result.is_err() {
            reserve.refund_anchor(height, fee_sat).await;
        }
        let transaction = result?;
        self.record_bid(&payment.contested, terms, wallet_weight, fee_sat);
        if may_join_chain {
            let budget_sat = compute_descendant_budget_sat(terms, wallet_weight, fee_sat);
            lease.record_claim(&transaction, fee_sat, budget_sat);
        } else {
            lease.record_spend();
        }
        let class = payment.parent.map_or("SecondLevel", |_| "Anchor");
        self.log_broadcast(
            &transaction,
            fee_sat,
            format_args!("{class} from {account:?}"),
        );
        Ok(())
    }

    async fn sign_and_broadcast(
        &self,
        request: SpendRequest,
        parent: Option<&Transaction>,
    ) -> Result<Transaction, OnChainError> {
        let transaction = self.backend.sign_spend(request).await?;
        match parent {
            Some(parent) => broadcast_child(self.rpc, parent, &transaction).await?,
            None => self.rpc.send_transaction(&transaction).await?,
        }
        Ok(transaction)
    }

    fn log_broadcast(&self, transaction: &Transaction, fee_sat: u64, class: impl std::fmt::Debug) {
        tracing::info!(slot = self.record.state.slot, txid = %transaction.compute_txid(), fee_sat, ?class, "broadcast a claim");
    }
}
