//! Keys for a party that holds whole secrets and signs with libsecp256k1's own MuSig2.
//!
//! The `secp256k1` version of `bitcoin`, which [`Point`] uses, has no MuSig2.

use lnquorum_crypto::Point;
use secp256k1::{Keypair, PublicKey, Scalar, SecretKey, musig::KeyAggCache};

use crate::{ChannelError, FundingKey, KeyDerivation, KeyPathTweak, SigningKey};

/// Converts `point` without a square root.
pub fn to_public_key(point: &Point) -> PublicKey {
    PublicKey::from_slice(&point.0.serialize_uncompressed()).expect("a Point is on the curve")
}

/// Converts `key` without a square root.
pub fn to_point(key: &PublicKey) -> Point {
    let key = bitcoin::secp256k1::PublicKey::from_slice(&key.serialize_uncompressed());
    Point(key.expect("a PublicKey is on the curve"))
}

impl FundingKey {
    /// Returns libsecp256k1's tweaked key aggregation cache, for MuSig2 sessions.
    pub fn build_key_agg_cache(&self) -> Result<KeyAggCache, ChannelError> {
        let keys = self.sorted_keys.each_ref().map(to_public_key);
        let mut cache = KeyAggCache::new(&keys.each_ref());
        cache
            .pubkey_xonly_tweak_add(&parse_scalar(&self.tweak)?)
            .map_err(|_| ChannelError::InvalidDerivedKey)?;
        Ok(cache)
    }
}

impl SigningKey {
    /// Derives the keypair for a signer that holds the whole `basepoint_secret`. Only a revocation
    /// key uses `per_commitment_secret`.
    pub fn derive_keypair(
        &self,
        basepoint_secret: &SecretKey,
        per_commitment_secret: Option<&SecretKey>,
    ) -> Result<Keypair, ChannelError> {
        let mut secret = match &self.derivation {
            KeyDerivation::Identity => *basepoint_secret,
            KeyDerivation::Additive { tweak } => {
                basepoint_secret.add_tweak(&parse_scalar(tweak)?)?
            }
            KeyDerivation::Revocation {
                basepoint_factor,
                point_factor,
            } => {
                let point_term = per_commitment_secret
                    .ok_or(ChannelError::MissingPerCommitmentSecret)?
                    .mul_tweak(&parse_scalar(point_factor)?)?;
                basepoint_secret
                    .mul_tweak(&parse_scalar(basepoint_factor)?)?
                    .add_tweak(&Scalar::from(point_term))?
            }
        };
        if let Some(KeyPathTweak { tweak, .. }) = &self.key_path_tweak {
            if !self.derived_key.has_even_y() {
                secret = secret.negate();
            }
            secret = secret.add_tweak(&parse_scalar(tweak)?)?;
        }
        let keypair = Keypair::from_secret_key(&secret);
        secret.non_secure_erase();
        if keypair.public_key() != to_public_key(&self.verification_key) {
            return Err(ChannelError::SecretMismatch);
        }
        Ok(keypair)
    }
}

impl From<secp256k1::Error> for ChannelError {
    fn from(_: secp256k1::Error) -> Self {
        Self::InvalidDerivedKey
    }
}

fn parse_scalar(bytes: &[u8; 32]) -> Result<Scalar, ChannelError> {
    Scalar::from_be_bytes(*bytes).map_err(|_| ChannelError::InvalidDerivedKey)
}
