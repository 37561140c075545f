//! Descriptions of the keys that devices sign with, and their derivation from a shared key.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use zeroize::Zeroizing;

use crate::hash::hash_pair;
use crate::point::{multiply_generator, sum_points};
use crate::scalar::{parse_scalar, reduce_scalar};
use crate::schnorr::TweakedKey;
use crate::{CryptoError, KeyKind, KeyLabel, Point, SlotKeys};

/// A shared key, then a derivation, then an optional taproot tweak.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SigningKey {
    /// The shared secret.
    pub label: KeyLabel,
    /// The public key of `label`.
    pub base_key: Point,
    /// How the key follows from `base_key`.
    pub derivation: Derivation,
    /// The tweak for a key path spend; `None` for a key inside a script.
    pub taproot_tweak: Option<TaprootTweak>,
}

/// How a key follows from its basepoint.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Derivation {
    /// The basepoint itself.
    None,
    /// `basepoint + tweak * G`.
    Tweak([u8; 32]),
    /// BOLT 3's `basepoint + SHA256(point || basepoint) * G`, for this per-commitment point.
    PerCommitment(Point),
    /// BOLT 3's `revocationpubkey`, for this per-commitment secret of the peer.
    Revocation([u8; 32]),
    /// [`Self::Tweak`] with its result, for a caller that has computed it. `key` is not checked: a
    /// wrong one gives an invalid signature.
    Tweaked {
        /// The tweak.
        tweak: [u8; 32],
        /// `basepoint + tweak * G`.
        key: Point,
    },
}

/// BIP 341's x-only tweak of an internal key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaprootTweak {
    /// The root of the script tree; `None` as in BIP 86.
    pub merkle_root: Option<[u8; 32]>,
}

impl SigningKey {
    /// The key of `label` with no derivation and no tweak.
    pub fn new(label: KeyLabel, base_key: Point) -> Self {
        Self {
            label,
            base_key,
            derivation: Derivation::None,
            taproot_tweak: None,
        }
    }

    /// A slot's key with no derivation and no tweak.
    pub fn from_slot(keys: &SlotKeys, kind: KeyKind) -> Self {
        Self::new(KeyLabel::Slot(keys.slot(), kind), keys.get_public_key(kind))
    }

    /// Sets the derivation.
    pub fn with_derivation(self, derivation: Derivation) -> Self {
        Self { derivation, ..self }
    }

    /// Sets the taproot tweak.
    pub fn with_taproot_tweak(self, merkle_root: Option<[u8; 32]>) -> Self {
        Self {
            taproot_tweak: Some(TaprootTweak { merkle_root }),
            ..self
        }
    }

    /// Returns the key under which a BIP 340 signature verifies.
    pub fn compute_public_key(&self) -> Result<Point, CryptoError> {
        Ok(self.derive_key()?.tweaked.point)
    }

    pub(crate) fn derive_key(&self) -> Result<DerivedKey, CryptoError> {
        let base = TweakedKey::new(self.base_key);
        let basepoint = self.base_key.to_compressed();
        let mut key = DerivedKey {
            tweaked: base,
            share_factor: Scalar::ONE,
            share_offset: Zeroizing::new(Scalar::ZERO),
            offset_point: None,
        };
        match &self.derivation {
            Derivation::None => {}
            Derivation::Tweak(tweak) => key.tweaked = base.apply_tweak(tweak, false)?,
            Derivation::Tweaked { tweak, key: point } => {
                key.tweaked = TweakedKey::from_tweaked(*point, parse_scalar(tweak)?)
            }
            Derivation::PerCommitment(point) => {
                key.tweaked =
                    base.apply_tweak(&hash_pair(&point.to_compressed(), &basepoint), false)?
            }
            Derivation::Revocation(secret) => {
                let point = Point::from_secret(secret)?.to_compressed();
                key.share_factor = reduce_scalar(&hash_pair(&basepoint, &point));
                *key.share_offset =
                    reduce_scalar(&hash_pair(&point, &basepoint)) * parse_scalar(secret)?;
                key.offset_point = Some(multiply_generator(&key.share_offset)?);
                key.tweaked = TweakedKey::new(key.derive_share_point(&self.base_key)?);
            }
        }
        if let Some(TaprootTweak { merkle_root }) = &self.taproot_tweak {
            key.tweaked = key.tweaked.apply_taproot_tweak(merkle_root.as_ref())?;
        }
        Ok(key)
    }
}

/// A threshold key whose shares are `share_factor * share + share_offset`, and its BIP 445 tweaks.
pub(crate) struct DerivedKey {
    pub tweaked: TweakedKey,
    share_factor: Scalar,
    share_offset: Zeroizing<Scalar>,
    /// `share_offset * G`, or `None` if the shares are the base key's own.
    offset_point: Option<Point>,
}

impl DerivedKey {
    pub fn derive_share(&self, base_share: &Scalar) -> Zeroizing<Scalar> {
        Zeroizing::new(self.share_factor * base_share + *self.share_offset)
    }

    pub fn derive_share_point(&self, base_point: &Point) -> Result<Point, CryptoError> {
        let Some(offset_point) = &self.offset_point else {
            return Ok(*base_point);
        };
        sum_points(
            base_point
                .multiply(&self.share_factor)
                .iter()
                .chain([offset_point]),
        )
        .ok_or(CryptoError::PointAtInfinity)
    }
}

impl fmt::Debug for Derivation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::None => formatter.write_str("None"),
            Self::Tweak(tweak) | Self::Tweaked { tweak, .. } => {
                write!(formatter, "Tweak({})", hex::encode(tweak))
            }
            Self::PerCommitment(point) => write!(formatter, "PerCommitment({})", point.0),
            Self::Revocation(_) => formatter.write_str("Revocation(..)"),
        }
    }
}
