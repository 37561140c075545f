//! Getting a commitment confirmed, ours or the peer's, with a spend of our anchor.

use bitcoin::{OutPoint, Transaction, Txid};
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{ANCHOR_SAT, Claim, OutputKind, Side};
use lnquorum_client::SignedClose;
use lnquorum_ledger::error_code;
use lnquorum_protocol::spend::{ChannelClaims, ClaimInput, CommitmentKey};

use crate::OnChainError;
use crate::broadcast::{Broadcaster, FeePayment};
use crate::fees::compute_fee_sat;
use crate::mempool::{find_spender, find_transaction};

impl Broadcaster<'_> {
    /// Brings our commitment into the mempool, with an anchor spend if its own fee is too low.
    /// `spender` is the mempool's spend of the funding output.
    pub async fn broadcast_commitment(
        &self,
        signed: &SignedClose,
        spender: Option<Txid>,
        deadline: Option<u32>,
    ) -> Result<(), OnChainError> {
        let context = &self.record.state.get_channel()?.setup.context;
        let commitment = context.build_commitment(&signed.certificate.commitment.content)?;
        let mut kinds = commitment.output_kinds.iter();
        let Some(vout) = kinds.position(|kind| *kind == OutputKind::Anchor(Side::Local)) else {
            // We have no balance and no HTLC at stake.
            return Ok(self.rpc.send_transaction(&signed.transaction).await?);
        };
        let claims = self.build_anchor_claims(
            CommitmentKey::Close(signed.certificate.clone()),
            OutPoint::new(commitment.txid, vout as u32),
            Claim::LocalCommitmentAnchor,
        );
        self.spend_anchor(&signed.transaction, claims, spender, deadline)
            .await
    }

    /// Raises the feerate of the mempool's `txid` if it is a commitment of the peer, of any version,
    /// with an anchor of ours. A child costs less than a replacement, which would have to pay for
    /// the peer's descendants. Returns false if only a replacement is left, as on a mempool without
    /// the carve-out.
    pub async fn bump_remote_commitment(
        &self,
        txid: Txid,
        deadline: Option<u32>,
    ) -> Result<bool, OnChainError> {
        let Some(commitment) = find_transaction(self.rpc, txid).await else {
            return Ok(false);
        };
        let context = &self.record.state.get_channel()?.setup.context;
        let script = context.build_counterparty_anchor_script(Side::Remote);
        let mut outputs = commitment.output.iter();
        let Some(vout) = outputs.position(|output| output.script_pubkey == script) else {
            return Ok(false);
        };
        let claims = self.build_anchor_claims(
            CommitmentKey::RemoteCommitment(Consensus(commitment.clone())),
            OutPoint::new(txid, vout as u32),
            Claim::RemoteCommitmentAnchor,
        );
        // The peer can give that script to an output of a mutual close or of our commitment.
        if claims
            .compute_terms(&self.record.state, self.limits)
            .is_err()
        {
            return Ok(false);
        }
        match self
            .spend_anchor(&commitment, claims, Some(txid), deadline)
            .await
        {
            Err(OnChainError::Ledger(error)) if error.get_code() == Some(error_code::REJECTED) => {
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    fn build_anchor_claims(
        &self,
        key: CommitmentKey,
        outpoint: OutPoint,
        claim: Claim,
    ) -> ChannelClaims {
        ChannelClaims {
            slot: self.record.state.slot,
            key,
            inputs: vec![ClaimInput {
                outpoint,
                value_sat: ANCHOR_SAT,
                claim,
            }],
        }
    }

    async fn spend_anchor(
        &self,
        commitment: &Transaction,
        claims: ChannelClaims,
        spender: Option<Txid>,
        deadline: Option<u32>,
    ) -> Result<(), OnChainError> {
        let anchor = claims.inputs[0].outpoint;
        let is_in_mempool = spender == Some(anchor.txid);
        let child = match is_in_mempool {
            true => find_spender(self.rpc, anchor).await,
            false => None,
        };
        // A bid is for the funding output, because the peer can switch to another commitment.
        let contested = vec![commitment.input[0].previous_output];
        let Some(mut target) = self
            .compute_fee_target(child, spender, &contested, deadline)
            .await
        else {
            return Ok(());
        };
        if is_in_mempool && child.is_none() {
            target = target.without_eviction();
        }
        if spender.is_none() {
            let terms = claims.compute_terms(&self.record.state, self.limits)?;
            let result = self.rpc.send_transaction(commitment).await;
            let feerate = target.compute_feerate(&terms, 0);
            if terms.parent_fee_sat >= compute_fee_sat(feerate, terms.parent_weight) {
                return Ok(result?);
            }
        }
        self.pay_fee(FeePayment {
            claims,
            contested,
            target,
            deadline,
            replaced: child,
            parent: Some(commitment),
            forward_sat: self.forward_sat,
        })
        .await
    }
}
