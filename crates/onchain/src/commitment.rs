//! Getting a commitment confirmed, ours or the peer's, with a spend of our anchor.

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{Claim, Side};
use lnquorum_crypto::Point;
use lnquorum_protocol::spend::{ChannelClaims, ClaimInput, CommitmentKey, WALLET_INPUT_WEIGHT};

use crate::OnChainError;
use crate::broadcast::Broadcaster;
use crate::fee_payment::FeePayment;
use crate::fees::{compute_fee_sat, compute_package_feerate};
use crate::mempool::{find_spenders, find_transaction};
use crate::preemption::priority::ClaimPriority;
use crate::value_at_risk::ValueAtRisk;

/// A close whose commitment is in no block.
#[derive(Clone, Copy)]
pub(super) struct PendingClose {
    /// The mempool's spend of the funding output.
    pub spender: Option<Txid>,
    pub deadline: Option<u32>,
    pub value_at_risk: ValueAtRisk,
}

impl Broadcaster<'_> {
    /// Returns the claim of our anchor, if `transaction` is a commitment that has one. `local_point`
    /// is its point if it is ours.
    pub fn find_anchor(
        &self,
        transaction: &Transaction,
        local_point: Option<Point>,
    ) -> Option<ChannelClaims> {
        let context = &self.record.state.channel.as_ref()?.setup.context;
        // The peer can give the anchor's script to an output of a mutual close.
        context.extract_commitment_number(transaction)?;
        let owner = local_point.map_or(Side::Remote, |_| Side::Local);
        let claim = Claim::from_anchor(context.parameters().format, owner);
        let script = claim.build_script(context, local_point).ok()?;
        let mut outputs = (0..).zip(&transaction.output);
        let (vout, output) = outputs.find(|(_, output)| output.script_pubkey == script)?;
        Some(ChannelClaims {
            slot: self.record.state.slot,
            key: CommitmentKey::Commitment {
                transaction: Consensus(transaction.clone()),
                local_point,
            },
            inputs: vec![ClaimInput {
                outpoint: OutPoint::new(transaction.compute_txid(), vout),
                value_sat: output.value.to_sat(),
                claim,
            }],
            extra_change_sat: Vec::new(),
        })
    }

    /// Tells whether the mempool's `txid` is a commitment, and no mutual close.
    pub async fn is_commitment(&self, txid: Txid) -> bool {
        let transaction = find_transaction(self.rpc, txid).await;
        (self.record.state.channel.as_ref().zip(transaction)).is_some_and(
            |(channel, transaction)| {
                (channel
                    .setup
                    .context
                    .extract_commitment_number(&transaction))
                .is_some()
            },
        )
    }

    /// Asks the ledger, because the view may lack the block that took a commitment out of the mempool.
    pub async fn is_confirmed(&self, anchor: OutPoint) -> bool {
        let outputs = self.rpc.get_unspent_outputs(&[anchor]).await;
        outputs.is_ok_and(|outputs| outputs.iter().any(Option::is_some))
    }

    /// Brings `commitment` into the mempool, with a spend of `anchor` if its own fee is too low and
    /// the value at risk is worth the difference.
    pub async fn confirm_commitment(
        &self,
        commitment: &Transaction,
        anchor: ChannelClaims,
        close: PendingClose,
    ) -> Result<(), OnChainError> {
        let outpoint = anchor.inputs[0].outpoint;
        let is_in_mempool = close.spender == Some(outpoint.txid);
        let format = self.record.state.get_channel()?.parameters().format;
        // Under BIP 431 our child must replace that of any output.
        let vouts = match format.is_topology_restricted() {
            true => 0..commitment.output.len() as u32,
            false => outpoint.vout..outpoint.vout + 1,
        };
        let outpoints = Vec::from_iter(vouts.map(|vout| OutPoint { vout, ..outpoint }));
        let child = match is_in_mempool {
            true => find_spenders(self.rpc, &outpoints)
                .await
                .into_iter()
                .flatten()
                .next(),
            false => None,
        };
        // An attempt is for the funding output, because the peer can switch to another commitment.
        let contested = vec![commitment.input[0].previous_output];
        let priority = ClaimPriority::from_close(&close, self.limits);
        let value_at_risk_cap_sat = self
            .limits
            .compute_max_claim_fee_sat(close.value_at_risk.total_sat);
        (self.fee_estimator.claim_priorities).record_priority(contested[0], priority, self.height);
        if (self.pay_close_from_budgets(commitment, &anchor, &close, child)).await? {
            return Ok(());
        }
        let Some(mut target) = self
            .compute_fee_target(child, close.spender, &contested, close.deadline)
            .await
        else {
            return Ok(());
        };
        if is_in_mempool && child.is_none() {
            target = target.without_eviction();
        }
        let mut terms = anchor.compute_terms(&self.record.state, self.limits)?;
        terms.max_fee_sat = terms.max_fee_sat.min(value_at_risk_cap_sat);
        let mut result = Ok(());
        if close.spender.is_none() {
            result = self.broadcast_commitment(commitment).await;
            let feerate = target.compute_feerate(&terms, 0);
            if terms.parent_fee_sat >= compute_fee_sat(feerate, terms.parent_weight) {
                let result = result.map_err(OnChainError::from);
                if let Err(error) = &result {
                    // The attempt has the commitment's own feerate.
                    let fee_sat = terms.parent_fee_sat * terms.weight / terms.parent_weight.max(1);
                    (self.record_rejection(error, &contested, &terms, 0, fee_sat)).await;
                }
                return result;
            }
        }
        // Before a deadline any rise is worth a try. Without one, only the estimate is.
        let max_feerate = compute_package_feerate(&terms, WALLET_INPUT_WEIGHT, terms.max_fee_sat);
        let is_worth_fee = match close.deadline {
            Some(_) => compute_fee_sat(max_feerate, terms.parent_weight) > terms.parent_fee_sat,
            // A recovery ends without a channel that it abandons, so only its value at risk may decide that.
            None if self.role == crate::Role::Recovery => {
                compute_package_feerate(&terms, WALLET_INPUT_WEIGHT, value_at_risk_cap_sat)
                    >= target.compute_feerate(&terms, WALLET_INPUT_WEIGHT)
            }
            None => max_feerate >= target.compute_feerate(&terms, WALLET_INPUT_WEIGHT),
        };
        if !is_worth_fee && !format.has_commitment_fee() {
            let has_mutual_close = match close.spender.filter(|_| !is_in_mempool) {
                Some(txid) => close.deadline.is_none() && !self.is_commitment(txid).await,
                None => false,
            };
            if result.is_err() || has_mutual_close {
                let value_at_risk_sat = close.value_at_risk.total_sat;
                return Err(OnChainError::NotWorthFee { value_at_risk_sat });
            }
        }
        if !is_worth_fee || !is_in_mempool && self.is_confirmed(outpoint).await {
            return Ok(result?);
        }
        self.pay_fee(FeePayment {
            claims: anchor,
            terms,
            contested,
            target,
            deadline: close.deadline,
            replaced: child,
            parent: Some(commitment),
        })
        .await
    }
}
