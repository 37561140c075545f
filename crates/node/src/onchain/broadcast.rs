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
    ChannelClaims, ClaimInput, CommitmentKey, Purpose, SpendRequest, WALLET_INPUT_WEIGHT,
};
use lnquorum_protocol::{Limits, SlotState};

use super::coins::Unconfirmed;
use super::fees::{FeeEstimator, FeeTarget, compute_fee_sat};
use super::outputs::{ClaimClass, Claimable};
use super::wallet::DUST_LIMIT_SAT;
use super::{Backend, OnChainError, Wallet};

/// The most channel inputs of one transaction.
const MAX_BATCH_SIZE: usize = 100;

/// Claims that share one transaction.
pub(super) struct Batch {
    pub class: ClaimClass,
    inputs: Vec<ClaimInput>,
    deadline: Option<u32>,
    /// The mempool transaction that spends the inputs.
    incumbent: Option<Txid>,
}

/// The context of the broadcasts for one channel at one height.
pub(super) struct Broadcaster<'a> {
    pub backend: &'a dyn Backend,
    pub rpc: &'a RpcClient,
    pub wallet: &'a Wallet,
    pub fee_estimator: &'a FeeEstimator,
    pub state: &'a SlotState,
    pub limits: &'a Limits,
    pub height: u32,
    /// The change that devices require of this coordinator when the wallet pays a fee.
    pub min_change_sat: u64,
}

impl Broadcaster<'_> {
    /// Groups `claimable` by class and by mempool spend, so that a transaction of the peer on one
    /// output cannot block the claim of another.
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
            groups
                .entry((output.class, incumbent))
                .or_default()
                .push(output);
        }
        let batches = groups.iter().flat_map(|(&(class, incumbent), group)| {
            group.chunks(MAX_BATCH_SIZE).map(move |chunk| Batch {
                class,
                inputs: chunk.iter().map(|output| output.input.clone()).collect(),
                deadline: chunk.iter().filter_map(|output| output.deadline).min(),
                incumbent,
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
            slot: self.state.slot,
            key,
            inputs: batch.inputs,
        };
        let terms = claims.compute_terms(self.state, self.limits)?;
        let estimated_fee_sat = compute_fee_sat(target.get_feerate(), terms.weight);
        if batch.incumbent.is_none() && estimated_fee_sat + DUST_LIMIT_SAT > value_sat {
            return Ok(value_sat);
        }
        let (result, wallet_weight) = match batch.class {
            ClaimClass::SecondLevel(_) => (
                self.broadcast_with_wallet_inputs(claims, target, batch.incumbent, None)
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
        };
        let transaction = self.backend.sign_spend(request).await?;
        self.rpc.send_transaction(&transaction).await?;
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
            slot: self.state.slot,
            key: CommitmentKey::Close(signed.certificate.clone()),
            inputs: vec![input],
        };
        if spender.is_none() {
            let terms = claims.compute_terms(self.state, self.limits)?;
            let result = self.rpc.send_transaction(&signed.transaction).await;
            if terms.parent_fee_sat >= compute_fee_sat(target.get_feerate(), terms.parent_weight) {
                return Ok(result?);
            }
        }
        self.broadcast_with_wallet_inputs(claims, target, child, Some(&signed.transaction))
            .await
    }

    /// Broadcasts an HTLC transaction, or an anchor spend with its `parent`. The wallet inputs of
    /// `replaced` are used again.
    async fn broadcast_with_wallet_inputs(
        &self,
        claims: ChannelClaims,
        target: FeeTarget,
        replaced: Option<Txid>,
        parent: Option<&Transaction>,
    ) -> Result<(), OnChainError> {
        let terms = claims.compute_terms(self.state, self.limits)?;
        let compute_fee = |input_count: usize| {
            target.compute_claim_fee_sat(&terms, WALLET_INPUT_WEIGHT * input_count as u64)
        };
        let mut lease = match replaced {
            Some(txid) => {
                self.wallet
                    .coins
                    .lease_inputs_of(txid, self.wallet.get_script())
                    .await?
            }
            None => self.wallet.coins.lease_inputs([]),
        };
        let unconfirmed = if parent.is_some() || replaced.is_some() {
            Unconfirmed::Never
        } else {
            Unconfirmed::Any
        };
        lease
            .select_inputs(unconfirmed, |input_count| {
                compute_fee(input_count).unwrap_or(0) + self.min_change_sat.max(DUST_LIMIT_SAT)
            })
            .await?;
        let Some(fee_sat) = compute_fee(lease.inputs.len()) else {
            return Ok(());
        };
        let request = SpendRequest {
            purpose: Purpose::Claims(Box::new(claims)),
            wallet_inputs: lease.inputs.clone(),
            fee_sat,
        };
        let transaction = self.backend.sign_spend(request).await?;
        match parent {
            Some(parent) => self.rpc.submit_package(&[parent, &transaction]).await?,
            None => self.rpc.send_transaction(&transaction).await?,
        }
        lease.record_broadcast(&transaction, false);
        self.log_broadcast(
            &transaction,
            fee_sat,
            format_args!(
                "{}",
                if parent.is_some() {
                    "Anchor"
                } else {
                    "SecondLevel"
                }
            ),
        );
        Ok(())
    }

    fn log_broadcast(&self, transaction: &Transaction, fee_sat: u64, class: impl std::fmt::Debug) {
        tracing::info!(slot = self.state.slot, txid = %transaction.compute_txid(), fee_sat, ?class, "broadcast a claim");
    }
}
