//! Long-lived identities: Ed25519 for signatures and X25519 for key agreement.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use rand::CryptoRng;
use x25519_dalek::StaticSecret;
use zeroize::Zeroizing;

use crate::hash::evaluate_prf;
use crate::{CryptoError, Digest};

/// The secret keys of a voter or coordinator, all derived from one seed.
#[derive(Clone)]
pub struct IdentityKey {
    seed: Zeroizing<[u8; 32]>,
    signing_key: SigningKey,
    exchange_key: StaticSecret,
    public_identity: PublicIdentity,
    inherited_node_secret: Option<Zeroizing<[u8; 32]>>,
}

/// The public keys of a voter or coordinator. Its text and serde form is 128 hex digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicIdentity {
    /// The Ed25519 public key.
    pub signing_key: [u8; 32],
    /// The X25519 public key.
    pub exchange_key: [u8; 32],
}

/// An Ed25519 signature.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

impl IdentityKey {
    /// Derives both keys from `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let signing_key =
            SigningKey::from_bytes(&Zeroizing::new(evaluate_prf(seed, "identity/ed25519", &())));
        let exchange_key = StaticSecret::from(evaluate_prf(seed, "identity/x25519", &()));
        let public_identity = PublicIdentity {
            signing_key: signing_key.verifying_key().to_bytes(),
            exchange_key: x25519_dalek::PublicKey::from(&exchange_key).to_bytes(),
        };
        Self {
            seed: Zeroizing::new(*seed),
            signing_key,
            exchange_key,
            public_identity,
            inherited_node_secret: None,
        }
    }

    /// Generates a new identity.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(seed.as_mut());
        Self::from_seed(&seed)
    }

    /// The secret that [`Self::from_seed`] takes, for the key file.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The RFC 8032 secret key of [`PublicIdentity::signing_key`], for TLS.
    pub fn ed25519_seed(&self) -> &[u8; 32] {
        self.signing_key.as_bytes()
    }

    /// Returns the secret of the Lightning node id: the inherited one, or one derived from the seed.
    pub fn derive_node_secret(&self) -> Zeroizing<[u8; 32]> {
        (self.inherited_node_secret.clone())
            .unwrap_or_else(|| Zeroizing::new(evaluate_prf(&self.seed, "identity/node-id", &())))
    }

    /// Keeps the node id of the replaced identity whose [`Self::derive_node_secret`] is `secret`.
    pub fn inherit_node_secret(&mut self, secret: Zeroizing<[u8; 32]>) {
        self.inherited_node_secret = Some(secret);
    }

    /// The argument of [`Self::inherit_node_secret`], for the key file.
    pub fn get_inherited_node_secret(&self) -> Option<&[u8; 32]> {
        self.inherited_node_secret.as_deref()
    }

    /// The public keys.
    pub fn public_identity(&self) -> PublicIdentity {
        self.public_identity
    }

    /// Signs `digest`, which the caller domain-separates with [`crate::hash_tagged`].
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.signing_key.sign(digest).to_bytes())
    }

    /// Returns the X25519 shared secret with `exchange_key`, refusing a point of small order.
    pub(crate) fn agree_secret(
        &self,
        exchange_key: &[u8; 32],
    ) -> Result<Zeroizing<[u8; 32]>, CryptoError> {
        let shared = self.exchange_key.diffie_hellman(&(*exchange_key).into());
        if !shared.was_contributory() {
            return Err(CryptoError::InvalidRoster(
                "an exchange key has small order",
            ));
        }
        Ok(Zeroizing::new(shared.to_bytes()))
    }

    /// Returns this identity's index in `roster`.
    pub(crate) fn find_index(&self, roster: &[PublicIdentity]) -> Result<u8, CryptoError> {
        (0..=u8::MAX)
            .zip(roster)
            .find_map(|(index, member)| (*member == self.public_identity).then_some(index))
            .ok_or(CryptoError::InvalidRoster("this identity is not a member"))
    }
}

impl PublicIdentity {
    /// Verifies strictly (canonical scalar, no small-order points), so that all voters agree.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        VerifyingKey::from_bytes(&self.signing_key).is_ok_and(|key| signature.verify(&key, digest))
    }
}

impl Signature {
    /// [`PublicIdentity::verify`] with a parsed `key`.
    pub(crate) fn verify(&self, key: &VerifyingKey, digest: &Digest) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&self.0);
        key.verify_strict(digest, &signature).is_ok()
    }
}

impl fmt::Debug for IdentityKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "IdentityKey({})", self.public_identity)
    }
}

impl fmt::Display for PublicIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(
            [self.signing_key, self.exchange_key].as_flattened(),
        ))
    }
}

impl fmt::Debug for PublicIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PublicIdentity({self})")
    }
}

impl FromStr for PublicIdentity {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut keys = [[0; 32]; 2];
        hex::decode_to_slice(text, keys.as_flattened_mut())?;
        let [signing_key, exchange_key] = keys;
        Ok(Self {
            signing_key,
            exchange_key,
        })
    }
}

impl serde::Serialize for PublicIdentity {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for PublicIdentity {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text: String = serde::Deserialize::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}
