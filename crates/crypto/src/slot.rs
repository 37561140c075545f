//! Key slots: the nine long-lived shared secrets of a channel. Also the wallet key.

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use zeroize::Zeroizing;

use crate::point::{CompressedPoint, derive_point, derive_points};
use crate::{
    CarryTarget, CryptoError, GroupKeys, Point, PublicNonce, SecretId, SharedKey, Threshold,
};

const KEY_COUNT: usize = 5;
const SECRET_COUNT: usize = KEY_COUNT + 4;
const KEY_KINDS: [KeyKind; KEY_COUNT] = [
    KeyKind::Funding,
    KeyKind::Revocation,
    KeyKind::Payment,
    KeyKind::DelayedPayment,
    KeyKind::Htlc,
];

/// One of a slot's five signing keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum KeyKind {
    /// `funding_pubkey`.
    Funding,
    /// `revocation_basepoint`.
    Revocation,
    /// `payment_basepoint`.
    Payment,
    /// `delayed_payment_basepoint`.
    DelayedPayment,
    /// `htlc_basepoint`.
    Htlc,
}

/// Names a shared signing key. Base nonces have no label, so no job can sign with one as a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum KeyLabel {
    /// The on-chain wallet key.
    Wallet,
    /// A key of the slot with this number.
    Slot(u32, KeyKind),
}

/// One device's share points for a slot: the keys in [`KeyKind`] order, then both base nonce pairs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotSharePoints(pub [Point; SECRET_COUNT]);

/// A slot's verified sharings, which give its public keys and every device's share points.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotKeys {
    slot: u32,
    threshold: Threshold,
    /// In the order of [`SlotSharePoints`].
    public_keys: [Point; SECRET_COUNT],
    /// K-1 points for each public key. They are read only to find an invalid signature share.
    share_points: Box<[CompressedPoint]>,
}

/// A slot's public keys without the share points: all that is needed to validate and to sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotPublicKeys {
    /// The slot number.
    pub slot: u32,
    /// `funding_pubkey`.
    pub funding_key: Point,
    /// `revocation_basepoint`.
    pub revocation_basepoint: Point,
    /// `payment_basepoint`.
    pub payment_basepoint: Point,
    /// `delayed_payment_basepoint`.
    pub delayed_payment_basepoint: Point,
    /// `htlc_basepoint`.
    pub htlc_basepoint: Point,
    /// The base nonce pairs for even and for odd commitment numbers.
    pub base_nonces: [PublicNonce; 2],
}

impl GroupKeys {
    /// Returns this device's share point for `label`.
    pub fn compute_share_point(&self, label: KeyLabel) -> Point {
        derive_point(&self.derive_key_share(label))
    }

    /// Returns this device's share points for `slot`.
    pub fn compute_slot_share_points(&self, slot: u32) -> SlotSharePoints {
        let shares: Zeroizing<[_; SECRET_COUNT]> = Zeroizing::new(std::array::from_fn(|index| {
            *(self.derive_slot_share(slot, index as u8)).expect("index is below SECRET_COUNT")
        }));
        let points = derive_points(&*shares);
        SlotSharePoints(std::array::from_fn(|index| points[index]))
    }

    pub(crate) fn derive_key_share(&self, label: KeyLabel) -> Zeroizing<Scalar> {
        let id = match label {
            KeyLabel::Wallet => SecretId::Wallet,
            KeyLabel::Slot(slot, kind) => SecretId::Slot(slot, kind as u8),
        };
        (self.derive_carried_share(id)).unwrap_or_else(|| self.derive_share("share/key", &label))
    }

    /// Returns the share of the secret at `index` in [`SlotSharePoints`].
    pub(crate) fn derive_slot_share(&self, slot: u32, index: u8) -> Option<Zeroizing<Scalar>> {
        match index.checked_sub(KEY_COUNT as u8) {
            None => {
                Some(self.derive_key_share(KeyLabel::Slot(slot, KEY_KINDS[usize::from(index)])))
            }
            Some(index @ ..4) => Some(self.derive_base_nonce_share(slot, index / 2, index % 2)),
            Some(_) => None,
        }
    }

    fn derive_base_nonce_share(&self, slot: u32, pair_index: u8, index: u8) -> Zeroizing<Scalar> {
        let id = SecretId::Slot(slot, KEY_COUNT as u8 + 2 * pair_index + index);
        (self.derive_carried_share(id))
            .unwrap_or_else(|| self.derive_share("share/base-nonce", &(slot, pair_index, index)))
    }

    pub(crate) fn derive_base_nonce_shares(
        &self,
        slot: u32,
        pair_index: u8,
    ) -> Zeroizing<[Scalar; 2]> {
        Zeroizing::new([0u8, 1].map(|index| *self.derive_base_nonce_share(slot, pair_index, index)))
    }
}

impl SlotKeys {
    /// Checks that the `share_points` of all N devices, in device order, lie on one polynomial per secret.
    pub fn from_share_points(
        threshold: Threshold,
        slot: u32,
        share_points: &[SlotSharePoints],
    ) -> Result<Self, CryptoError> {
        let sharings = (0..SECRET_COUNT)
            .map(|index| {
                let points: Vec<_> = share_points
                    .iter()
                    .map(|device_points| device_points.0[index])
                    .collect();
                SharedKey::from_share_points(threshold, &points)
            })
            .collect::<Result<Vec<_>, _>>()?;
        Ok(Self {
            slot,
            threshold,
            public_keys: std::array::from_fn(|index| sharings[index].public_key),
            share_points: sharings
                .into_iter()
                .flat_map(|sharing| sharing.share_points)
                .collect(),
        })
    }

    /// The slot number.
    pub fn slot(&self) -> u32 {
        self.slot
    }

    /// Returns the sharing of one signing key.
    pub fn get_key(&self, kind: KeyKind) -> SharedKey {
        self.get_sharing(kind as usize)
    }

    /// Returns the public key of `kind`.
    pub fn get_public_key(&self, kind: KeyKind) -> Point {
        self.public_keys[kind as usize]
    }

    /// Returns the public keys and base nonces.
    pub fn to_public_keys(&self) -> SlotPublicKeys {
        SlotPublicKeys {
            slot: self.slot,
            funding_key: self.get_public_key(KeyKind::Funding),
            revocation_basepoint: self.get_public_key(KeyKind::Revocation),
            payment_basepoint: self.get_public_key(KeyKind::Payment),
            delayed_payment_basepoint: self.get_public_key(KeyKind::DelayedPayment),
            htlc_basepoint: self.get_public_key(KeyKind::Htlc),
            base_nonces: [0, 1].map(|pair_index| {
                PublicNonce(
                    self.get_base_nonces(pair_index)
                        .map(|sharing| sharing.public_key),
                )
            }),
        }
    }

    /// The slot's nine secrets, for a rotation.
    pub fn iter_carry_targets(&self) -> impl Iterator<Item = CarryTarget> {
        (0..)
            .zip(self.public_keys)
            .map(|(index, point)| CarryTarget {
                id: SecretId::Slot(self.slot, index),
                point,
                terms: None,
            })
    }

    pub(crate) fn with_share_points(&self, share_points: Box<[CompressedPoint]>) -> Self {
        Self {
            share_points,
            ..*self
        }
    }

    pub(crate) fn get_base_nonces(&self, pair_index: u8) -> [SharedKey; 2] {
        [0, 1].map(|index| self.get_sharing(KEY_COUNT + 2 * usize::from(pair_index) + index))
    }

    fn get_sharing(&self, index: usize) -> SharedKey {
        let point_count = self.share_points.len() / SECRET_COUNT;
        SharedKey {
            threshold: self.threshold,
            public_key: self.public_keys[index],
            share_points: self.share_points[index * point_count..][..point_count].to_vec(),
        }
    }
}
