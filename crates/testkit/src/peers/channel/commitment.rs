//! `commitment_signed` and `revoke_and_ack` in both directions.

use std::sync::Arc;

use lnquorum_channel::single_signer::to_public_key;
use lnquorum_channel::wire::{
    CommitmentSigned, NextLocalNonces, PartialSignatureWithNonce, RevokeAndAck,
};
use lnquorum_channel::{
    ChannelError, Commitment, CommitmentContent, CommitmentHtlc, HTLCS_PER_TASK, Side,
};
use lnquorum_crypto::{Point, SchnorrSignature, SignatureBatch};
use rayon::prelude::*;
use secp256k1::musig::{PartialSignature, PublicNonce};
use secp256k1::schnorr;

use super::update_log::{CommitmentState, Update};
use super::{LocalCommitment, Outbox, PeerChannel, Violation, ensure};
use crate::peers::keys::NonceIndex;
use crate::peers::musig::FundingSession;
use crate::peers::{Misbehavior, SkippedCommitments};

/// From this many HTLCs on, a commitment takes milliseconds.
const LARGE_HTLC_COUNT: usize = 32;

impl PeerChannel {
    /// Tells whether building, signing or verifying a commitment can take milliseconds.
    pub fn has_large_commitments(&self) -> bool {
        self.local.state.htlcs.len() + self.local_log.len() + self.remote_log.len()
            >= LARGE_HTLC_COUNT
    }

    /// Tells whether there are updates to sign and no revocation is outstanding.
    pub fn is_commitment_due(&self) -> bool {
        let has_updates = self.local_log.get_end_index() > self.remote.local_update_count
            || self.local.state.remote_update_count > self.remote.remote_update_count;
        has_updates && self.remote_pending.is_none()
    }

    /// Returns the number of the commitment whose `revoke_and_ack` the node owes.
    pub fn get_awaited_number(&self) -> Option<u64> {
        let pending = self.remote_pending.as_ref().filter(|_| self.can_update());
        pending.map(|state| state.number)
    }

    /// Sends `commitment_signed` if one is due.
    pub(super) fn sign_updates(&mut self, outbox: &mut Outbox) -> Result<(), Violation> {
        if self.is_commitment_due() {
            self.remote_pending = Some(self.build_next_remote_state()?);
            self.is_revocation_last = false;
            self.send_commitment_signed(outbox)?;
        }
        Ok(())
    }

    /// Returns the node's next commitment: all of the peer's updates, and the acknowledged ones of
    /// the node.
    pub(super) fn build_next_remote_state(&self) -> Result<CommitmentState, Violation> {
        self.get_remote_tip().build_next(
            (&self.local_log, self.local_log.get_end_index()),
            (&self.remote_log, self.local.state.remote_update_count),
        )
    }

    /// Signs the pending commitment with a fresh nonce.
    pub(super) fn send_commitment_signed(&mut self, outbox: &mut Outbox) -> Result<(), Violation> {
        let point = self.get_remote_next_point()?;
        let commitment = self.build_commitment(Side::Remote, self.get_remote_tip(), point)?;
        let mut signature = self.sign_remote_commitment(&commitment)?;
        if self.take_misbehavior(Misbehavior::WrongSignature) {
            signature.partial_signature[31] ^= 1;
        }
        let mut htlc_signatures = Vec::new();
        if let Some(htlc_keys) = &commitment.htlc_keys {
            let signer = (self.keys.derive_htlc_signer(htlc_keys.local.tweak))
                .ok_or(ChannelError::InvalidDerivedKey)?;
            htlc_signatures = (commitment.htlcs.par_iter())
                .with_min_len(HTLCS_PER_TASK / 2)
                .map(|htlc| signer.sign_sighash(htlc.sighash))
                .collect();
        }
        let message = CommitmentSigned {
            channel_id: self.id,
            htlc_signatures,
            funding_txid: Some(self.get_funding_outpoint().txid),
            signature,
        };
        outbox.messages.push(message.into());
        Ok(())
    }

    pub(super) fn handle_commitment_signed(
        &mut self,
        signed: CommitmentSigned,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        let previous = Arc::clone(&self.local);
        let local_count = self.remote.local_update_count;
        let remote_indexes = previous.state.remote_update_count..self.remote_log.get_end_index();
        let has_updates =
            local_count > previous.state.local_update_count || !remote_indexes.is_empty();
        ensure(has_updates, "the commitment has no update")?;
        let state = (previous.state).build_next(
            (&self.local_log, local_count),
            (&self.remote_log, remote_indexes.end),
        )?;
        let is_add = |update: &Update| matches!(update, Update::Add { .. });
        if self
            .remote_log
            .iter_range(remote_indexes.clone())
            .any(is_add)
        {
            state.check_offer_limits(self.context.parameters(), Side::Remote)?;
        }
        self.local = self.verify_commitment(state, &signed.signature, signed.htlc_signatures)?;
        self.remote_log
            .set_local_number(remote_indexes, self.local.state.number);
        if self.take_misbehavior(Misbehavior::WithholdRevocation) {
            self.old_commitments.unrevoked = Some(previous);
            self.is_abandoned = true;
            return Ok(());
        }
        self.keep_revoked_commitment(previous);
        self.is_revocation_last = true;
        self.send_revocation(outbox);
        let entries = self.local_log.take_before(local_count);
        self.finish_updates(entries, outbox);
        Ok(())
    }

    /// Revokes the commitment before the current one.
    pub(super) fn send_revocation(&mut self, outbox: &mut Outbox) {
        let number = self.local.state.number;
        let mut per_commitment_secret = self.keys.secrets.derive_secret(number - 1);
        if self.take_misbehavior(Misbehavior::WrongSecret) {
            per_commitment_secret[31] ^= 1;
        }
        let message = RevokeAndAck {
            channel_id: self.id,
            per_commitment_secret,
            next_per_commitment_point: self.keys.announce_commitment_point(number + 1),
            next_local_nonces: self.build_nonce_list(),
        };
        outbox.messages.push(message.into());
    }

    pub(super) fn handle_revocation(
        &mut self,
        revocation: &RevokeAndAck,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        let secret = revocation.per_commitment_secret;
        ensure(
            self.remote_pending.is_some(),
            "no commitment_signed is outstanding",
        )?;
        ensure(
            self.remote_point.matches_secret(&secret),
            "the secret does not match its point",
        )?;
        self.set_remote_nonce(&revocation.next_local_nonces)?;
        self.remote_secrets.push(secret);
        self.remote_point = self.get_remote_next_point()?;
        self.remote_next_point = Some(revocation.next_per_commitment_point);
        if let Some(pending) = self.remote_pending.take() {
            self.remote = pending;
        }
        let entries = self.remote_log.take_before(self.remote.remote_update_count);
        self.finish_updates(entries, outbox);
        Ok(())
    }

    /// Verifies the node's signatures on the peer's commitment `state`, and replaces the nonce.
    pub(super) fn verify_commitment(
        &mut self,
        state: CommitmentState,
        signature: &PartialSignatureWithNonce,
        htlc_signatures: Vec<[u8; 64]>,
    ) -> Result<Arc<LocalCommitment>, Violation> {
        let commitment = self.build_local_commitment(&state)?;
        let (partial_signature, remote_nonce) = parse_signature(signature)?;
        let (nonce, public_nonce) = self.local_nonce;
        self.build_session(commitment.funding_sighash, nonce, remote_nonce)
            .verify_partial(&public_nonce, &partial_signature)
            .map_err(|error| Violation(format!("{error} on commitment {}", state.number)))?;
        ensure(
            htlc_signatures.len() == commitment.htlcs.len(),
            "wrong number of HTLC signatures",
        )?;
        if let Some(htlc_keys) = &commitment.htlc_keys {
            let is_valid = (commitment.htlcs.par_chunks(HTLCS_PER_TASK))
                .zip(htlc_signatures.par_chunks(HTLCS_PER_TASK))
                .all(|(htlcs, signatures)| {
                    verify_htlc_signatures(&htlc_keys.remote.key, htlcs, signatures)
                });
            ensure(is_valid, "invalid HTLC signature")?;
        }
        self.verified_htlc_signature_count += htlc_signatures.len() as u64;
        self.local_nonce = self.keys.generate_nonce();
        let remote_signature = Some((partial_signature, remote_nonce));
        Ok(Arc::new(LocalCommitment {
            state,
            nonce,
            remote_signature,
            htlc_signatures,
        }))
    }

    pub(super) fn sign_remote_commitment(
        &mut self,
        commitment: &Commitment,
    ) -> Result<PartialSignatureWithNonce, Violation> {
        let remote_nonce = self
            .remote_nonce
            .take()
            .ok_or(Violation("the node sent no nonce".into()))?;
        let nonce = self.keys.take_nonce_index();
        let session = self.build_session(commitment.funding_sighash, nonce, remote_nonce);
        Ok(serialize_signature(session.sign_partial(&self.keys)))
    }

    pub(super) fn build_local_commitment(
        &self,
        state: &CommitmentState,
    ) -> Result<Commitment, Violation> {
        self.build_commitment(
            Side::Local,
            state,
            self.keys.derive_commitment_point(state.number),
        )
    }

    pub(super) fn build_commitment(
        &self,
        owner: Side,
        state: &CommitmentState,
        per_commitment_point: Point,
    ) -> Result<Commitment, Violation> {
        Ok(self.context.build_commitment(&CommitmentContent {
            owner,
            number: state.number,
            per_commitment_point,
            feerate_per_kw: state.feerate_per_kw,
            local_balance_msat: state.local_balance_msat,
            remote_balance_msat: state.remote_balance_msat,
            htlcs: state.htlcs.clone(),
        })?)
    }

    pub(super) fn build_session(
        &self,
        sighash: [u8; 32],
        local_nonce: NonceIndex,
        remote_nonce: PublicNonce,
    ) -> FundingSession {
        let remote_key = to_public_key(&self.context.parameters().remote_keys.funding_key);
        FundingSession {
            cache: self.key_cache,
            remote_key,
            sighash,
            local_nonce,
            remote_nonce,
        }
    }

    pub(super) fn build_nonce_list(&self) -> NextLocalNonces {
        NextLocalNonces::new(
            self.get_funding_outpoint().txid,
            self.local_nonce.1.serialize(),
        )
    }

    pub(super) fn set_remote_nonce(&mut self, nonces: &NextLocalNonces) -> Result<(), Violation> {
        let nonce = (nonces.find_nonce(&self.get_funding_outpoint().txid))
            .ok_or(Violation("next_local_nonces lacks the funding txid".into()))?;
        self.remote_nonce = Some(PublicNonce::from_byte_array(nonce)?);
        Ok(())
    }

    pub(super) fn get_remote_next_point(&self) -> Result<Point, Violation> {
        self.remote_next_point
            .ok_or(Violation("channel_ready is outstanding".into()))
    }

    /// Continues as if commitments `0..skipped.count` had been signed and revoked.
    pub(super) fn skip_commitments(
        &mut self,
        skipped: &SkippedCommitments,
    ) -> Result<(), Violation> {
        ensure(
            self.local.state.number == 0 && self.is_idle() && !self.is_synchronized,
            "the channel is connected or has had an update",
        )?;
        let nonce = self.local_nonce;
        let mut verify_signature = |number, signature| {
            self.local_nonce = nonce;
            let state = CommitmentState {
                number,
                ..self.local.state.clone()
            };
            self.verify_commitment(state, signature, Vec::new())
        };
        let sample = verify_signature(skipped.sample_number, &skipped.sample_signature)?;
        self.local = verify_signature(skipped.count, &skipped.signature)?;
        self.old_commitments.random_revoked = Some(sample);
        self.old_commitments.revoked_count = skipped.count;
        Ok(())
    }

    /// Keeps the oldest and the newest revoked commitment, and a uniform sample of all (reservoir sampling).
    fn keep_revoked_commitment(&mut self, commitment: Arc<LocalCommitment>) {
        let old = &mut self.old_commitments;
        old.revoked_count += 1;
        let [a, b, c, d, ..] = self.keys.seed.derive_bytes(b"sample", old.revoked_count);
        if u64::from(u32::from_le_bytes([a, b, c, d])) % old.revoked_count == 0 {
            old.random_revoked = Some(Arc::clone(&commitment));
        }
        old.oldest_revoked
            .get_or_insert_with(|| Arc::clone(&commitment));
        old.newest_revoked = Some(commitment);
    }
}

/// Verifies with libsecp256k1. From [`LARGE_HTLC_COUNT`] on, it does so for the first signature
/// only, and verifies all as a batch, unless that would use the product's own curve arithmetic.
fn verify_htlc_signatures(key: &Point, htlcs: &[CommitmentHtlc], signatures: &[[u8; 64]]) -> bool {
    let x_only_key = to_public_key(key).x_only_public_key().0;
    let is_valid = |(htlc, signature): (&CommitmentHtlc, &[u8; 64])| {
        let signature = schnorr::Signature::from_byte_array(*signature);
        signature.verify(&htlc.sighash, &x_only_key).is_ok()
    };
    let mut pairs = htlcs.iter().zip(signatures);
    if htlcs.len() < LARGE_HTLC_COUNT || lnquorum_crypto::uses_vector_arithmetic() {
        return pairs.all(is_valid);
    }
    let mut batch = SignatureBatch::default();
    for (htlc, signature) in pairs.clone() {
        batch.push_signature(key, &htlc.sighash, &SchnorrSignature(*signature));
    }
    batch.verify() && pairs.take(1).all(is_valid)
}

pub(super) fn parse_signature(
    signature: &PartialSignatureWithNonce,
) -> Result<(PartialSignature, PublicNonce), Violation> {
    Ok((
        PartialSignature::from_byte_array(&signature.partial_signature)?,
        PublicNonce::from_byte_array(&signature.nonce)?,
    ))
}

pub(super) fn serialize_signature(
    (signature, nonce): (PartialSignature, PublicNonce),
) -> PartialSignatureWithNonce {
    PartialSignatureWithNonce {
        partial_signature: signature.serialize(),
        nonce: nonce.serialize(),
    }
}
