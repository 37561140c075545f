//! Carries a secret from one set of group keys to the next, without changing its point.
//!
//! The new keys give a pseudorandom Shamir sharing r of an unrelated secret. K devices that have both
//! keys publish masked summands of the difference between the two secrets. That sum, the
//! **correction**, is public, and the new share of device j is r(j) plus the correction.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use zeroize::Zeroizing;

use crate::error::check_length;
use crate::hash::evaluate_prf;
use crate::point::{CompressedPoint, derive_point, multiply_generator, sum_points};
use crate::scalar::{encode_scalar, reduce_scalar};
use crate::shamir::compute_lagrange_coefficient;
use crate::{
    CryptoError, DeviceSet, GroupKeys, IdentityKey, KeyLabel, Point, PointId, SharePoints,
    SharedKey, SlotKeys, TermList, Threshold,
};

#[cfg(test)]
mod tests;

/// Names a shared secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum SecretId {
    /// The wallet key.
    Wallet,
    /// A slot, and the index of a key or base nonce in [`crate::SlotSharePoints`].
    Slot(u32, u8),
    /// A slot, and the number of a per-commitment secret.
    Commitment(u32, u64),
}

/// A secret to carry. A device builds it from its own certified state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarryTarget {
    /// The secret.
    pub id: SecretId,
    /// Its point.
    pub point: Point,
    /// The list of a per-commitment secret that was fixed as weighted terms.
    pub terms: Option<TermList>,
}

/// One device's masked summand of a correction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CorrectionShare(pub [u8; 32]);

/// The public result of carrying one secret.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarriedSecret {
    point: CompressedPoint,
    correction: [u8; 32],
    /// The new share points of devices 0 to K-2.
    share_points: Box<[CompressedPoint]>,
}

/// Every secret that one set of group keys has taken over. It is public.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CarriedSecrets(pub BTreeMap<SecretId, CarriedSecret>);

/// A device's X25519 key for masks. It derives from both its identities, so it is never stored, and
/// is lost with the old seed.
pub struct MaskKey(IdentityKey);

/// One device of the set that computes the corrections.
pub struct Carrier<'a> {
    old_keys: &'a GroupKeys,
    new_keys: &'a GroupKeys,
    carriers: DeviceSet,
    /// The secret that this device shares with each other carrier.
    pairwise_secrets: Vec<(u8, Zeroizing<[u8; 32]>)>,
}

impl MaskKey {
    /// Derives the key of the device that has `old_identity` and `new_identity`.
    pub fn derive(old_identity: &IdentityKey, new_identity: &IdentityKey) -> Self {
        let seed = evaluate_prf(old_identity.seed(), "carry/mask-key", new_identity.seed());
        Self(IdentityKey::from_seed(&Zeroizing::new(seed)))
    }

    /// The public key. Other devices accept it only with the signatures of both identities.
    pub fn public_key(&self) -> [u8; 32] {
        self.0.public_identity().exchange_key
    }
}

impl<'a> Carrier<'a> {
    /// `public_keys` has the index and [`MaskKey::public_key`] of K devices, this one included.
    pub fn new(
        old_keys: &'a GroupKeys,
        new_keys: &'a GroupKeys,
        mask_key: &MaskKey,
        public_keys: &[(u8, [u8; 32])],
    ) -> Result<Self, CryptoError> {
        let (threshold, device) = (old_keys.threshold(), old_keys.device());
        check_length("public_keys", threshold.k().into(), public_keys.len())?;
        let carriers = threshold.collect_signers(public_keys.iter().map(|(index, _)| *index))?;
        if !carriers.contains(device) {
            return Err(CryptoError::InvalidDevice { device });
        }
        if (new_keys.threshold(), new_keys.device()) != (threshold, device) {
            return Err(CryptoError::KeyMismatch(
                "old_keys and new_keys differ in the threshold or the device index",
            ));
        }
        let others = public_keys.iter().filter(|(index, _)| *index != device);
        Ok(Self {
            old_keys,
            new_keys,
            carriers,
            pairwise_secrets: others
                .map(|(index, key)| Ok((*index, mask_key.0.agree_secret(key)?)))
                .collect::<Result<_, CryptoError>>()?,
        })
    }

    /// Returns this device's summand of the correction of `target`.
    pub fn compute_correction_share(
        &self,
        target: &CarryTarget,
    ) -> Result<CorrectionShare, CryptoError> {
        let device = self.old_keys.device();
        let new_share =
            (self.new_keys).derive_uncorrected_share(target.id, &(&target.point).into());
        let difference = Zeroizing::new(*self.old_keys.derive_target_share(target)? - *new_share);
        let mut sum =
            Zeroizing::new(compute_lagrange_coefficient(self.carriers, device) * *difference);
        for (other, secret) in &self.pairwise_secrets {
            let mask = derive_mask(secret, self.carriers, target);
            *sum += if device < *other { *mask } else { -*mask };
        }
        Ok(CorrectionShare(encode_scalar(&sum)))
    }
}

/// Without `carriers` in the label, the summands of two sets would cancel each other's masks.
fn derive_mask(secret: &[u8; 32], carriers: DeviceSet, target: &CarryTarget) -> Zeroizing<Scalar> {
    let label = (carriers, target.id, target.point);
    Zeroizing::new(reduce_scalar(&evaluate_prf(secret, "carry/mask", &label)))
}

impl GroupKeys {
    /// Returns the point of this device's share of `target`, before the correction.
    pub fn compute_uncorrected_point(&self, target: &CarryTarget) -> Point {
        derive_point(&self.derive_uncorrected_share(target.id, &(&target.point).into()))
    }

    /// Tells whether the secret of `id` was carried to these keys, and so has a Shamir sharing.
    pub fn is_carried(&self, PointId { slot, number }: PointId) -> bool {
        (self.carried.0).contains_key(&SecretId::Commitment(slot, number))
    }

    /// Returns this device's share of `id`, if that secret was carried to these keys.
    pub(crate) fn derive_carried_share(&self, id: SecretId) -> Option<Zeroizing<Scalar>> {
        let secret = self.carried.0.get(&id)?;
        let mut share = self.derive_uncorrected_share(id, &secret.point);
        *share += reduce_scalar(&secret.correction);
        Some(share)
    }

    fn derive_uncorrected_share(&self, id: SecretId, point: &CompressedPoint) -> Zeroizing<Scalar> {
        self.derive_share("share/carried", &(id, point))
    }

    fn derive_target_share(&self, target: &CarryTarget) -> Result<Zeroizing<Scalar>, CryptoError> {
        Ok(match (target.id, &target.terms) {
            (SecretId::Wallet, _) => self.derive_key_share(KeyLabel::Wallet),
            (SecretId::Slot(slot, index), _) => (self.derive_slot_share(slot, index))
                .ok_or(CryptoError::KeyMismatch("a slot has nine secrets"))?,
            (SecretId::Commitment(slot, number), Some(list))
                if !self.is_carried(PointId { slot, number }) =>
            {
                list.derive_shamir_share(self, slot, number)
            }
            (SecretId::Commitment(slot, number), _) => {
                self.derive_commitment_share(PointId { slot, number })
            }
        })
    }
}

impl CarriedSecret {
    /// Combines the `shares` of one set of carriers. It checks that the `uncorrected_points` of all N
    /// devices lie on one polynomial, and that the corrected sharing has the point of `target`.
    pub fn combine(
        threshold: Threshold,
        target: &CarryTarget,
        uncorrected_points: &[Point],
        shares: impl IntoIterator<Item = CorrectionShare>,
    ) -> Result<Self, CryptoError> {
        let uncorrected = SharedKey::from_share_points(threshold, uncorrected_points)?;
        let summands = shares.into_iter().map(|share| reduce_scalar(&share.0));
        let correction: Scalar = summands.sum();
        let offset = multiply_generator(&correction).map_err(|_| CryptoError::InvalidCorrection)?;
        let add_offset = |point| sum_points([point, &offset]).ok_or(CryptoError::InvalidCorrection);
        if add_offset(&uncorrected.public_key)? != target.point {
            return Err(CryptoError::InvalidCorrection);
        }
        Ok(Self {
            point: (&target.point).into(),
            correction: encode_scalar(&correction),
            share_points: (uncorrected_points[..usize::from(threshold.k()) - 1].iter())
                .map(|point| Ok((&add_offset(point)?).into()))
                .collect::<Result<_, CryptoError>>()?,
        })
    }
}

impl CarriedSecrets {
    /// Returns the new sharing of `wallet_key`, if it was carried.
    pub fn find_wallet_key(&self, wallet_key: &SharedKey) -> Option<SharedKey> {
        Some(SharedKey {
            share_points: self.0.get(&SecretId::Wallet)?.share_points.to_vec(),
            ..*wallet_key
        })
    }

    /// Returns `keys` with their new share points, if they were carried.
    pub fn find_slot_keys(&self, keys: &SlotKeys) -> Option<SlotKeys> {
        let mut share_points = Vec::new();
        for target in keys.iter_carry_targets() {
            share_points.extend_from_slice(&self.0.get(&target.id)?.share_points);
        }
        Some(keys.with_share_points(share_points.into()))
    }

    /// Returns the new share points of the secret of `id`, if it was carried.
    pub fn find_share_points(&self, PointId { slot, number }: PointId) -> Option<SharePoints> {
        let secret = self.0.get(&SecretId::Commitment(slot, number))?;
        Some(SharePoints(secret.share_points.clone()))
    }

    /// Returns the highest commitment number of `slot` whose secret was carried.
    pub fn find_last_number(&self, slot: u32) -> Option<u64> {
        let ids = SecretId::Commitment(slot, 0)..=SecretId::Commitment(slot, u64::MAX);
        match self.0.range(ids).next_back()? {
            (SecretId::Commitment(_, number), _) => Some(*number),
            _ => None,
        }
    }
}

impl fmt::Debug for CarriedSecrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CarriedSecrets({} secrets)", self.0.len())
    }
}
