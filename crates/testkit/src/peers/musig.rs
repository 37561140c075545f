//! Two-party MuSig2 on a funding output, with stock libsecp256k1.

use secp256k1::PublicKey;
use secp256k1::musig::{AggregatedNonce, KeyAggCache, PartialSignature, PublicNonce, Session};

use super::channel::Violation;
use super::keys::{ChannelKeys, NonceIndex};

/// One signing session between the peer and the node.
pub(crate) struct FundingSession {
    pub cache: KeyAggCache,
    pub remote_key: PublicKey,
    pub sighash: [u8; 32],
    pub local_nonce: NonceIndex,
    pub remote_nonce: PublicNonce,
}

impl FundingSession {
    /// Returns the peer's partial signature and the nonce that it used.
    pub fn sign_partial(&self, keys: &ChannelKeys) -> (PartialSignature, PublicNonce) {
        let (secret_nonce, public_nonce) = keys.derive_nonce_pair(self.local_nonce);
        let session = self.build_session(&public_nonce);
        (
            session.partial_sign(secret_nonce, &keys.funding_keypair, &self.cache),
            public_nonce,
        )
    }

    /// Verifies the node's partial signature. `local_nonce` is the peer's public nonce.
    pub fn verify_partial(
        &self,
        local_nonce: &PublicNonce,
        signature: &PartialSignature,
    ) -> Result<(), Violation> {
        let session = self.build_session(local_nonce);
        if session.partial_verify(&self.cache, signature, &self.remote_nonce, self.remote_key) {
            return Ok(());
        }
        Err(Violation("invalid partial signature".into()))
    }

    /// Adds the peer's partial signature to the node's, and verifies the result under BIP 340.
    pub fn complete_signature(
        &self,
        keys: &ChannelKeys,
        remote_signature: &PartialSignature,
    ) -> Result<[u8; 64], Violation> {
        let (local_signature, local_nonce) = self.sign_partial(keys);
        self.build_session(&local_nonce)
            .partial_sig_agg(&[&local_signature, remote_signature])
            .verify(&self.cache.agg_pk(), &self.sighash)
            .map(|signature| signature.to_byte_array())
            .map_err(|_| Violation("invalid aggregate signature".into()))
    }

    fn build_session(&self, local_nonce: &PublicNonce) -> Session {
        let nonce = AggregatedNonce::new(&[local_nonce, &self.remote_nonce]);
        Session::new(&self.cache, nonce, &self.sighash)
    }
}
