//! Signing, broadcast and replacement of commitments and claims.
//!
//! Nothing here remembers a broadcast. The mempool says what spends each output and at what
//! feerate, whichever process sent it, so a node and watchtowers can work on the same channel.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_chain::{RpcClient, error_code};
use lnquorum_channel::{ANCHOR_SAT, Claim, OutputKind, Side};
use lnquorum_client::SignedClose;
use lnquorum_protocol::spend::{
    Account, ChannelClaims, ClaimInput, ClaimTerms, CommitmentKey, Purpose, SpendRequest,
    WALLET_INPUT_WEIGHT,
};
use lnquorum_protocol::{Limits, compute_reserve_fee_sat};

use crate::coins::Unconfirmed;
use crate::fees::{FeeEstimator, FeeTarget, compute_fee_sat, is_urgent};
use crate::outputs::{ClaimClass, Claimable};
use crate::wallet::DUST_LIMIT_SAT;
use crate::{Backend, ChannelRecord, OnChainError, Wallet};

/// The most channel inputs of one transaction.
const MAX_BATCH_SIZE: usize = 100;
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
struct FeePayment<'a> {
    claims: ChannelClaims,
    target: FeeTarget,
    deadline: Option<u32>,
    /// The mempool transaction that it replaces, whose wallet inputs are used again.
    replaced: Option<Txid>,
    /// The commitment of an anchor spend.
    parent: Option<&'a Transaction>,
    /// The total of the forwards that it protects.
    forward_sat: u64,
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
    /// Whether requests are signed with the node's key, which may not spend the reserves.
    pub has_node_key: bool,
}

impl Broadcaster<'_> {
    /// Groups `claimable` by class and by mempool spend, so that a transaction of the peer on one
    /// output cannot block the claim of another. Forwards that the fee reserve can pay for are kept
    /// apart, so that small HTLCs cannot lower the feerate that their budget buys.
    pub async fn group_claims(
        &self,
        claimable: Vec<Claimable>,
    ) -> Result<Vec<Batch>, OnChainError> {
        let outpoints: Vec<_> = claimable
            .iter()
            .map(|output| output.input.outpoint)
            .collect();
        let mut groups: BTreeMap<_, Vec<Claimable>> = BTreeMap::new();
        for (output, incumbent) in claimable
            .into_iter()
            .zip(self.rpc.get_mempool_spenders(&outpoints).await?)
        {
            let budget_sat = self.compute_reserve_budget_sat(output.forward_sat);
            let is_backed = budget_sat > 0 && {
                let estimate = (self.fee_estimator).estimate_feerate(self.height, output.deadline);
                budget_sat >= compute_fee_sat(estimate.await?, HTLC_WEIGHT)
            };
            groups
                .entry((output.class, incumbent, is_backed))
                .or_default()
                .push(output);
        }
        let batches = groups.iter().flat_map(|(&(class, incumbent, _), group)| {
            group.chunks(MAX_BATCH_SIZE).map(move |chunk| Batch {
                class,
                inputs: chunk.iter().map(|output| output.input.clone()).collect(),
                deadline: chunk.iter().filter_map(|output| output.deadline).min(),
                incumbent,
                forward_sat: chunk.iter().map(|output| output.forward_sat).sum(),
            })
        });
        Ok(batches.collect())
    }

    /// Returns what a transaction must pay, or `None` if `incumbent` pays enough.
    pub async fn compute_fee_target(
        &self,
        incumbent: Option<Txid>,
        deadline: Option<u32>,
    ) -> Result<Option<FeeTarget>, OnChainError> {
        let entry = match incumbent {
            Some(txid) => Some(self.rpc.get_mempool_entry(txid).await?),
            None => None,
        };
        let estimate = self
            .fee_estimator
            .estimate_feerate(self.height, deadline)
            .await?;
        Ok(FeeTarget::new(
            estimate,
            entry.as_ref(),
            self.height,
            deadline,
        ))
    }

    /// Brings a spend of `batch` into the mempool at a sufficient feerate. Returns the batch's value
    /// if that would cost more than it gains, or more than the devices allow; else 0.
    pub async fn claim_batch(&self, batch: Batch, key: CommitmentKey) -> Result<u64, OnChainError> {
        let Some(target) = self
            .compute_fee_target(batch.incumbent, batch.deadline)
            .await?
        else {
            return Ok(0);
        };
        let value_sat: u64 = batch.inputs.iter().map(|input| input.value_sat).sum();
        let claims = ChannelClaims {
            slot: self.record.state.slot,
            key,
            inputs: batch.inputs,
        };
        let terms = claims.compute_terms(&self.record.state, self.limits)?;
        let estimated_fee_sat = compute_fee_sat(target.get_feerate(), terms.weight);
        if batch.incumbent.is_none() && estimated_fee_sat + DUST_LIMIT_SAT > value_sat {
            return Ok(value_sat);
        }
        let (result, wallet_weight) = match batch.class {
            ClaimClass::SecondLevel(_) => (
                self.pay_fee(FeePayment {
                    claims,
                    target,
                    deadline: batch.deadline,
                    replaced: batch.incumbent,
                    parent: None,
                    forward_sat: batch.forward_sat,
                })
                .await,
                WALLET_INPUT_WEIGHT,
            ),
            _ => match target
                .compute_claim_fee_sat(&terms, 0)
                .filter(|fee_sat| fee_sat + DUST_LIMIT_SAT <= value_sat)
            {
                Some(fee_sat) => (self.broadcast_sweep(claims, fee_sat, batch.class).await, 0),
                None => return Ok(0),
            },
        };
        let is_capped = batch.incumbent.is_none()
            && compute_fee_sat(target.get_feerate(), terms.weight + wallet_weight)
                > terms.max_fee_sat;
        match result {
            Err(OnChainError::Ledger(error))
                if is_capped && error.get_code() == Some(error_code::REJECTED) =>
            {
                Ok(value_sat)
            }
            result => result.map(|()| 0),
        }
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

    /// Brings our commitment into the mempool, with an anchor spend if its own fee is too low.
    /// `spender` is the mempool's spend of the funding output.
    pub async fn broadcast_commitment(
        &self,
        signed: &SignedClose,
        spender: Option<Txid>,
        deadline: Option<u32>,
    ) -> Result<(), OnChainError> {
        let commitment = self
            .record
            .state
            .get_channel()?
            .setup
            .context
            .build_commitment(&signed.certificate.commitment.content)?;
        let Some(vout) = commitment
            .output_kinds
            .iter()
            .position(|kind| *kind == OutputKind::Anchor(Side::Local))
        else {
            // We have no balance and no HTLC at stake.
            return Ok(self.rpc.send_transaction(&signed.transaction).await?);
        };
        let outpoint = OutPoint::new(commitment.txid, vout as u32);
        let is_in_mempool = spender == Some(commitment.txid);
        let child = if is_in_mempool {
            self.rpc
                .get_mempool_spenders(&[outpoint])
                .await?
                .pop()
                .flatten()
        } else {
            None
        };
        let Some(mut target) = self.compute_fee_target(child.or(spender), deadline).await? else {
            return Ok(());
        };
        if is_in_mempool && child.is_none() {
            target = target.without_eviction();
        }
        let input = ClaimInput {
            outpoint,
            value_sat: ANCHOR_SAT,
            claim: Claim::LocalCommitmentAnchor,
        };
        let claims = ChannelClaims {
            slot: self.record.state.slot,
            key: CommitmentKey::Close(signed.certificate.clone()),
            inputs: vec![input],
        };
        if spender.is_none() {
            let terms = claims.compute_terms(&self.record.state, self.limits)?;
            let result = self.rpc.send_transaction(&signed.transaction).await;
            if terms.parent_fee_sat >= compute_fee_sat(target.get_feerate(), terms.parent_weight) {
                return Ok(result?);
            }
        }
        self.pay_fee(FeePayment {
            claims,
            target,
            deadline,
            replaced: child,
            parent: Some(&signed.transaction),
            forward_sat: self.record.sum_forwards_sat(),
        })
        .await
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
    async fn pay_fee(&self, payment: FeePayment<'_>) -> Result<(), OnChainError> {
        let terms = (payment.claims).compute_terms(&self.record.state, self.limits)?;
        let budget_sat = self.compute_reserve_budget_sat(payment.forward_sat);
        let reserve_terms = ClaimTerms {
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
            Err(OnChainError::InsufficientFunds { .. }) if budget_sat > 0 => {
                (self.pay_fee_from(&payment, fallback_account, &fallback_terms)).await
            }
            result => result,
        }
    }

    async fn pay_fee_from(
        &self,
        payment: &FeePayment<'_>,
        account: Account,
        terms: &ClaimTerms,
    ) -> Result<(), OnChainError> {
        let compute_fee = |input_count: usize| {
            (payment.target).compute_claim_fee_sat(terms, WALLET_INPUT_WEIGHT * input_count as u64)
        };
        let coins = self.wallet.get_coins(account);
        let mut lease = match payment.replaced {
            Some(txid) => coins.lease_inputs_of(txid).await?,
            None => coins.lease_inputs([]),
        };
        let unconfirmed = if payment.parent.is_some() || payment.replaced.is_some() {
            Unconfirmed::Never
        } else {
            Unconfirmed::Any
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
        lease.record_broadcast(&transaction, false);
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
            Some(parent) => self.rpc.submit_package(&[parent, &transaction]).await?,
            None => self.rpc.send_transaction(&transaction).await?,
        }
        Ok(transaction)
    }

    fn log_broadcast(&self, transaction: &Transaction, fee_sat: u64, class: impl std::fmt::Debug) {
        tracing::info!(slot = self.record.state.slot, txid = %transaction.compute_txid(), fee_sat, ?class, "broadcast a claim");
    }
}
