//! The peer's commitment broadcasts, honest or not, and its HTLC claims.

use std::sync::Arc;

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid};
use lnquorum_channel::{
    Claim, Commitment, Htlc, OutputKind, Side, SpendPlan, attach_funding_signature,
};
use lnquorum_crypto::Point;
use secp256k1::{Keypair, schnorr};

use super::{LocalCommitment, Outbox, PeerChannel, Violation};
use crate::peers::{CommitmentChoice, TransactionKind, UNKNOWN_PAYMENT_ID};

/// An output that the peer can spend. An extra input pays the fee.
pub struct OutputClaim {
    plan: SpendPlan,
    keypair: Keypair,
    outpoint: OutPoint,
    spent_output: TxOut,
    payout_script: ScriptBuf,
}

impl OutputClaim {
    pub fn get_value_sat(&self) -> u64 {
        self.spent_output.value.to_sat()
    }

    /// Returns the signed transaction. `fee_input` has its witness, and spends `fee_output`, which
    /// also pays for the outputs `padding`.
    pub fn build_transaction(
        self,
        fee_input: TxIn,
        fee_output: TxOut,
        padding: Vec<TxOut>,
    ) -> Result<Transaction, Violation> {
        let script_pubkey = self
            .plan
            .second_level_script
            .clone()
            .unwrap_or(self.payout_script);
        let mut transaction = Transaction {
            version: self.plan.version,
            lock_time: self.plan.lock_time.get_minimum(),
            input: vec![self.plan.build_input(self.outpoint), fee_input],
            output: vec![TxOut {
                value: self.spent_output.value,
                script_pubkey,
            }],
        };
        transaction.output.extend(padding);
        let sighash =
            self.plan
                .compute_sighash(&transaction, 0, &[self.spent_output, fee_output])?;
        let signature = schnorr::sign_no_aux_rand(&sighash, &self.keypair);
        transaction.input[0].witness = self.plan.build_witness(&signature.to_byte_array());
        Ok(transaction)
    }
}

impl PeerChannel {
    /// Returns the claims that are valid at `height` on the commitment with `txid`.
    pub fn plan_htlc_claims(&self, txid: Txid, height: u32) -> Result<Vec<OutputClaim>, Violation> {
        let (commitment, point, local) = self.find_commitment(txid)?;
        let mut claims = Vec::new();
        for (index, entry) in commitment.htlcs.iter().enumerate() {
            let remote_signature = local.map(|local| local.htlc_signatures[index]);
            let Some(claim) = self.select_claim(&entry.htlc, remote_signature, height) else {
                continue;
            };
            claims.push(self.plan_claim(&commitment, point, entry.output_index, &claim)?);
        }
        Ok(claims)
    }

    /// Returns the claim of the peer's keyed anchor on the commitment with `txid`, if it has one.
    pub fn plan_anchor_claim(&self, txid: Txid) -> Result<Option<OutputClaim>, Violation> {
        let (commitment, point, local) = self.find_commitment(txid)?;
        let claim = local.map_or(Claim::RemoteCommitmentAnchor, |_| {
            Claim::LocalCommitmentAnchor
        });
        let index = (commitment.output_kinds.iter())
            .position(|kind| *kind == OutputKind::Anchor(Side::Local));
        index
            .map(|index| self.plan_claim(&commitment, point, index as u32, &claim))
            .transpose()
    }

    fn plan_claim(
        &self,
        commitment: &Commitment,
        point: Point,
        output_index: u32,
        claim: &Claim,
    ) -> Result<OutputClaim, Violation> {
        let plan = claim.resolve(&self.context, point)?;
        let secret = self
            .keys
            .derive_basepoint_secret(plan.signing_key.basepoint);
        Ok(OutputClaim {
            keypair: plan.signing_key.derive_keypair(&secret, None)?,
            plan,
            outpoint: OutPoint::new(commitment.txid, output_index),
            spent_output: commitment.transaction.output[output_index as usize].clone(),
            payout_script: self.keys.build_payout_script(),
        })
    }

    pub(super) fn broadcast_commitment(
        &mut self,
        choice: CommitmentChoice,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        let old = &self.old_commitments;
        let oldest_unrevoked = old.unrevoked.as_ref().unwrap_or(&self.local);
        let selected = match choice {
            CommitmentChoice::Latest => Some(&self.local),
            CommitmentChoice::OldestUnrevoked => Some(oldest_unrevoked),
            CommitmentChoice::NewestRevoked => old.newest_revoked.as_ref(),
            CommitmentChoice::RandomRevoked => old.random_revoked.as_ref(),
            CommitmentChoice::OldestRevoked => old.oldest_revoked.as_ref(),
            CommitmentChoice::Saved => old.saved.as_ref(),
        };
        let (local, (remote_signature, remote_nonce)) = selected
            .and_then(|local| Some((local, local.remote_signature?)))
            .ok_or_else(|| Violation(format!("no signed commitment matches {choice:?}")))?;
        let commitment = self.build_local_commitment(&local.state)?;
        let signature = (self.build_session(commitment.funding_sighash, local.nonce, remote_nonce))
            .complete_signature(&self.keys, &remote_signature)?;
        let number = local.state.number;
        let revocable_output_indexes = (0..)
            .zip(&commitment.output_kinds)
            .filter(|(_, kind)| matches!(kind, OutputKind::ToLocal | OutputKind::Htlc(_)))
            .map(|(index, _)| index)
            .collect();
        let kind = TransactionKind::Commitment {
            revocable_output_indexes,
            number,
            is_revoked: number < oldest_unrevoked.state.number,
        };
        let transaction = attach_funding_signature(&commitment.transaction, &signature);
        outbox.transactions.push((self.id, transaction, kind));
        self.is_abandoned = true;
        Ok(())
    }

    /// Returns the commitment with `txid`, its point, and its signatures if it is the peer's.
    fn find_commitment(
        &self,
        txid: Txid,
    ) -> Result<(Commitment, Point, Option<&Arc<LocalCommitment>>), Violation> {
        let old = &self.old_commitments;
        let old_commitments = [
            &old.unrevoked,
            &old.newest_revoked,
            &old.random_revoked,
            &old.oldest_revoked,
            &old.saved,
        ];
        let local_candidates = old_commitments
            .into_iter()
            .flatten()
            .chain([&self.local])
            .map(|local| {
                let point = self.keys.derive_commitment_point(local.state.number);
                (Side::Local, &local.state, point, Some(local))
            });
        let remote_candidates = (self.remote_pending.iter().zip(self.remote_next_point))
            .chain([(&self.remote, self.remote_point)])
            .map(|(state, point)| (Side::Remote, state, point, None));
        for (owner, state, point, local) in local_candidates.chain(remote_candidates) {
            let commitment = self.build_commitment(owner, state, point)?;
            if commitment.txid == txid {
                return Ok((commitment, point, local));
            }
        }
        Err(Violation(format!(
            "transaction {txid} is not a known commitment"
        )))
    }

    /// `remote_signature` is present on the peer's own commitments.
    fn select_claim(
        &self,
        htlc: &Htlc,
        remote_signature: Option<[u8; 64]>,
        height: u32,
    ) -> Option<Claim> {
        let Htlc {
            payment_hash,
            cltv_expiry,
            ..
        } = *htlc;
        if htlc.offerer == Side::Local {
            return (height >= cltv_expiry).then_some(match remote_signature {
                Some(remote_signature) => Claim::HtlcTimeout {
                    payment_hash,
                    cltv_expiry,
                    remote_signature,
                },
                None => Claim::RemoteHtlcTimeout {
                    payment_hash,
                    cltv_expiry,
                },
            });
        }
        let payment_id = self.get_instruction(htlc).payment_id;
        let preimage = self.options.seed.derive_preimage(payment_id);
        (payment_id != UNKNOWN_PAYMENT_ID).then_some(match remote_signature {
            Some(remote_signature) => Claim::HtlcSuccess {
                preimage,
                cltv_expiry,
                remote_signature,
            },
            None => Claim::RemoteHtlcPreimage { preimage },
        })
    }
}
