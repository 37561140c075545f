//! Conflicts that a comparison of feerates does not resolve: the peer's timeout of an HTLC that we
//! can claim, and transactions that an unreadable mempool hides.

use bitcoin::{OutPoint, Txid};
use lnquorum_channel::{Claim, compute_payment_hash, extract_preimage};
use lnquorum_ledger::error_code;
use lnquorum_protocol::spend::{ClaimCosts, ClaimInput};

use crate::OnChainError;
use crate::broadcast::Broadcaster;
use crate::fees::FeeTarget;
use crate::mempool::{find_entry, find_transaction};

/// Tells whether the mempool has rejected a transaction.
pub(super) fn is_rejection(error: &OnChainError) -> bool {
    matches!(error, OnChainError::Ledger(error) if error.get_code() == Some(error_code::REJECTED))
}

impl Broadcaster<'_> {
    /// Returns what replaces `original`, if that spends one of `inputs` without its preimage.
    pub async fn compute_timeout_eviction(
        &self,
        original: Option<Txid>,
        inputs: &[ClaimInput],
        deadline: Option<u32>,
    ) -> Option<FeeTarget> {
        let (outpoint, payment_hash) = inputs.iter().find_map(|input| match &input.claim {
            Claim::HtlcSuccess { preimage, .. } | Claim::RemoteHtlcPreimage { preimage } => {
                Some((input.outpoint, compute_payment_hash(preimage)))
            }
            _ => None,
        })?;
        let transaction = find_transaction(self.rpc, original?).await?;
        let input = (transaction.input.iter()).find(|input| input.previous_output == outpoint)?;
        if extract_preimage(&input.witness, &payment_hash).is_some() {
            return None;
        }
        let entry = find_entry(self.rpc, original).await?;
        let feerate = self.estimate_feerate(deadline).await.get_feerate();
        Some(FeeTarget::new(feerate, None, None)?.with_eviction(entry))
    }

    /// Counts a claim of `outpoints` that failed with `error` as an attempt, if the mempool may have
    /// rejected it for an unknown minimum feerate or a conflict of unknown fee. Escalation then finds that fee.
    pub async fn record_rejection(
        &self,
        error: &OnChainError,
        outpoints: &[OutPoint],
        terms: &ClaimCosts,
        wallet_weight: u64,
        fee_sat: u64,
    ) {
        // Each repetition within a block would round the feerate up.
        let last_attempt = self.fee_estimator.attempts.find_highest(outpoints);
        if is_rejection(error)
            && last_attempt.is_none_or(|attempt| attempt.height < self.height)
            && self.is_rejection_unexplained(outpoints).await
        {
            self.record_attempt(outpoints, terms, wallet_weight, fee_sat);
        }
    }

    /// Tells whether the mempool's minimum feerate, or its spend of `outpoints`, cannot be read.
    pub async fn is_rejection_unexplained(&self, outpoints: &[OutPoint]) -> bool {
        if self.rpc.get_min_feerate().await.is_ok()
            && let Ok(spenders) = self.rpc.get_mempool_spenders(outpoints).await
        {
            let spender = spenders.into_iter().flatten().next();
            return spender.is_some() && find_entry(self.rpc, spender).await.is_none();
        }
        true
    }
}
