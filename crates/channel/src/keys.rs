//! BOLT 3 key derivation. Scalars are 32 big-endian bytes, and all of them are public.

use bitcoin::hashes::{Hash, HashEngine, sha256};
use lnquorum_crypto::Point;

use crate::{ChannelError, ChannelParameters, PartyKeys, Side};

/// One of a party's four basepoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Basepoint {
    Revocation,
    Payment,
    DelayedPayment,
    Htlc,
}

/// How a key follows from a basepoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyDerivation {
    /// `key = basepoint`.
    Identity,
    /// `key = basepoint + tweak * G`: a plain tweak, not an x-only one.
    Additive { tweak: [u8; 32] },
    /// `key = basepoint_factor * basepoint + point_factor * per_commitment_point`.
    Revocation {
        basepoint_factor: [u8; 32],
        point_factor: [u8; 32],
    },
}

/// The BIP 341 x-only tweak of a key path spend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyPathTweak {
    /// `None` for a BIP 86 output.
    pub merkle_root: Option<[u8; 32]>,
    /// `TapTweak(x(derived_key) || merkle_root)`.
    pub tweak: [u8; 32],
}

/// The key that makes a BIP 340 signature: a local basepoint, then `derivation`, then
/// `key_path_tweak`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SigningKey {
    pub basepoint: Basepoint,
    pub derivation: KeyDerivation,
    /// The result of `derivation`.
    pub derived_key: Point,
    /// `None` for a script path spend.
    pub key_path_tweak: Option<KeyPathTweak>,
    /// The signature verifies under this key's x coordinate.
    pub verification_key: Point,
}

/// A key `basepoint + tweak * G`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DerivedKey {
    pub key: Point,
    pub tweak: [u8; 32],
}

/// The keys of a commitment's delayed outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommitmentKeys {
    /// The key with which the owner's counterparty spends a revoked output.
    pub revocation_key: Point,
    /// The owner's delayed payment key.
    pub delayed_key: DerivedKey,
}

/// Both parties' HTLC keys for one commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HtlcKeys {
    pub local: DerivedKey,
    pub remote: DerivedKey,
}

impl SigningKey {
    pub(crate) fn new(basepoint: Basepoint, derivation: KeyDerivation, derived_key: Point) -> Self {
        Self {
            basepoint,
            derivation,
            derived_key,
            key_path_tweak: None,
            verification_key: derived_key,
        }
    }
}

impl DerivedKey {
    /// Derives the key of `basepoint` for `per_commitment_point`.
    pub fn derive(basepoint: &Point, per_commitment_point: &Point) -> Result<Self, ChannelError> {
        Self::derive_batch([basepoint], per_commitment_point).map(|[key]| key)
    }

    /// [`Self::derive`] for each of `basepoints`.
    fn derive_batch<const COUNT: usize>(
        basepoints: [&Point; COUNT],
        per_commitment_point: &Point,
    ) -> Result<[Self; COUNT], ChannelError> {
        let pairs = basepoints.map(|point| (*point, hash_points(per_commitment_point, point)));
        let keys = Point::add_tweaks(pairs)?;
        Ok(std::array::from_fn(|index| Self {
            key: keys[index],
            tweak: pairs[index].1,
        }))
    }

    /// Describes this key, which was derived from `basepoint`, as the signer of a script path.
    pub fn to_signing_key(&self, basepoint: Basepoint) -> SigningKey {
        SigningKey::new(
            basepoint,
            KeyDerivation::Additive { tweak: self.tweak },
            self.key,
        )
    }
}

impl CommitmentKeys {
    /// Derives the keys of the commitment of `owner` that uses `per_commitment_point`.
    pub fn derive(
        parameters: &ChannelParameters,
        owner: Side,
        per_commitment_point: &Point,
    ) -> Result<Self, ChannelError> {
        let basepoint = &parameters.get_keys(owner).delayed_payment_basepoint;
        Ok(Self {
            revocation_key: derive_revocation_key(parameters, owner, per_commitment_point)?,
            delayed_key: DerivedKey::derive(basepoint, per_commitment_point)?,
        })
    }

    /// [`Self::derive`] and [`HtlcKeys::derive`], with one batch of tweaks.
    pub(crate) fn derive_with_htlc_keys(
        parameters: &ChannelParameters,
        owner: Side,
        per_commitment_point: &Point,
    ) -> Result<(Self, HtlcKeys), ChannelError> {
        let basepoints = [
            &parameters.get_keys(owner).delayed_payment_basepoint,
            &parameters.local_keys.htlc_basepoint,
            &parameters.remote_keys.htlc_basepoint,
        ];
        let [delayed_key, local, remote] =
            DerivedKey::derive_batch(basepoints, per_commitment_point)?;
        let revocation_key = derive_revocation_key(parameters, owner, per_commitment_point)?;
        Ok((
            Self {
                revocation_key,
                delayed_key,
            },
            HtlcKeys { local, remote },
        ))
    }
}

impl HtlcKeys {
    /// Derives the HTLC keys of the commitment that uses `per_commitment_point`.
    pub fn derive(
        parameters: &ChannelParameters,
        per_commitment_point: &Point,
    ) -> Result<Self, ChannelError> {
        let basepoints =
            [&parameters.local_keys, &parameters.remote_keys].map(|keys| &keys.htlc_basepoint);
        let [local, remote] = DerivedKey::derive_batch(basepoints, per_commitment_point)?;
        Ok(Self { local, remote })
    }

    /// Returns the HTLC key of `side`.
    pub fn get_key(&self, side: Side) -> &DerivedKey {
        side.select(&self.local, &self.remote)
    }
}

fn derive_revocation_key(
    parameters: &ChannelParameters,
    owner: Side,
    per_commitment_point: &Point,
) -> Result<Point, ChannelError> {
    let counterparty_keys = parameters.get_keys(owner.opposite());
    let (basepoint_factor, point_factor) =
        compute_revocation_factors(counterparty_keys, per_commitment_point);
    Ok(Point::combine_linear(
        &basepoint_factor,
        &counterparty_keys.revocation_basepoint,
        &point_factor,
        per_commitment_point,
    )?)
}

/// Returns the factors of the revocation basepoint and of the per-commitment point.
pub(crate) fn compute_revocation_factors(
    keys: &PartyKeys,
    per_commitment_point: &Point,
) -> ([u8; 32], [u8; 32]) {
    let basepoint = &keys.revocation_basepoint;
    (
        hash_points(basepoint, per_commitment_point),
        hash_points(per_commitment_point, basepoint),
    )
}

pub(crate) fn hash_points(first: &Point, second: &Point) -> [u8; 32] {
    let mut engine = sha256::Hash::engine();
    engine.input(&first.0.serialize());
    engine.input(&second.0.serialize());
    sha256::Hash::from_engine(engine).to_byte_array()
}
