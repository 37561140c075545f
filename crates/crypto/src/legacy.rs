//! Per-commitment secrets with a Shamir sharing (VPSS1), from data of format 2 or from a rotation.
//!
//! Devices release the secrets of such points, and check the [`Endorsement`] in a step that format 2
//! left pending. No request releases an endorsement share, so no new point can pass that check.

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use zeroize::Zeroizing;

use crate::error::check_length;
use crate::point::CompressedPoint;
use crate::scalar::{encode_scalar, reduce_scalar};
use crate::shamir::{compute_lagrange_coefficient, evaluate_lagrange_basis};
use crate::{
    AssembledSecret, CryptoError, DeviceSet, GroupKeys, Point, PointId, SecretId, SharedKey, Terms,
    Threshold, hash_tagged,
};

/// The share points of devices 0 to K-2. With the per-commitment point they determine all others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SharePoints(pub(crate) Box<[CompressedPoint]>);

/// A device's share of an [`Endorsement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EndorsementShare(pub [u8; 32]);

/// A MAC on one point and its share points, under the group keys: the shares of devices 0 to K-1
/// in a pseudorandom Shamir sharing. K-1 devices cannot compute the share of any other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsement(pub Box<[EndorsementShare]>);

impl GroupKeys {
    /// Returns this device's share of the secret of `id`, as one term. Releasing it revokes the state.
    pub fn derive_secret_share(&self, id: PointId) -> Terms {
        Terms(vec![encode_scalar(&self.derive_commitment_share(id))])
    }

    pub(crate) fn derive_commitment_share(&self, id: PointId) -> Zeroizing<Scalar> {
        (self.derive_carried_share(SecretId::Commitment(id.slot, id.number)))
            .unwrap_or_else(|| self.derive_share("share/per-commitment", &id))
    }

    /// Returns this device's share of the endorsement of `point`. It must never leave the device.
    pub fn derive_endorsement_share(
        &self,
        id: PointId,
        point: &Point,
        share_points: &SharePoints,
    ) -> EndorsementShare {
        let digest = hash_tagged("share/endorsed-point", &(id, point, share_points));
        EndorsementShare(encode_scalar(
            &self.derive_share("share/endorsement", &digest),
        ))
    }
}

impl Endorsement {
    /// Checks that an honest device has endorsed `point` and `share_points` for `id`.
    pub fn verify(
        &self,
        keys: &GroupKeys,
        id: PointId,
        point: &Point,
        share_points: &SharePoints,
    ) -> Result<(), CryptoError> {
        check_length("endorsement", keys.threshold().k().into(), self.0.len())?;
        let expected = keys.derive_endorsement_share(id, point, share_points);
        let basis = (0..keys.threshold().k()).collect();
        let summands = (0..).zip(&self.0).map(|(index, share)| {
            evaluate_lagrange_basis(basis, index, keys.device()) * reduce_scalar(&share.0)
        });
        let actual: Scalar = summands.sum();
        // The comparison of a `Scalar` takes constant time.
        (actual == reduce_scalar(&expected.0))
            .then_some(())
            .ok_or(CryptoError::InvalidEndorsement)
    }
}

impl From<SharedKey> for SharePoints {
    fn from(key: SharedKey) -> Self {
        Self(key.share_points.into())
    }
}

impl SharePoints {
    /// Assembles the secret of `point` from `(device, share)` pairs, as [`assemble_shared_secret`]
    /// does. If that fails, each share is checked against its share point.
    ///
    /// Any K devices with valid shares suffice. Otherwise the error is
    /// [`CryptoError::MissingTerms`], which names the devices with invalid ones.
    pub fn assemble_secret<'a>(
        &self,
        threshold: Threshold,
        point: &Point,
        shares: impl IntoIterator<Item = (u8, &'a Terms)>,
    ) -> Result<AssembledSecret, CryptoError> {
        let (shares, malformed): (Vec<_>, Vec<_>) =
            (shares.into_iter()).partition(|(_, share)| share.0.len() == 1);
        let mut culprits: DeviceSet = malformed.iter().map(|(device, _)| *device).collect();
        let mut secret = assemble_shared_secret(threshold, point, shares.iter().copied());
        if secret.is_none() && shares.len() >= threshold.k().into() {
            let key = SharedKey {
                threshold,
                public_key: *point,
                share_points: self.0.to_vec(),
            };
            let mut valid_shares = Vec::new();
            for (device, share) in shares {
                if key.compute_share_point(device)?.matches_secret(&share.0[0]) {
                    valid_shares.push((device, share));
                } else {
                    culprits.insert(device);
                }
            }
            secret = assemble_shared_secret(threshold, point, valid_shares);
        }
        let secret = secret.ok_or(CryptoError::MissingTerms { culprits })?;
        Ok(AssembledSecret { secret, culprits })
    }
}

/// Interpolates the first share of each device in `shares`. Returns the result if there are at
/// least K and it is the secret of `point`.
pub fn assemble_shared_secret<'a>(
    threshold: Threshold,
    point: &Point,
    shares: impl IntoIterator<Item = (u8, &'a Terms)>,
) -> Option<[u8; 32]> {
    let mut devices = DeviceSet::EMPTY;
    let values: Vec<_> = (shares.into_iter())
        .filter_map(|(device, share)| Some((device, share.0.first()?)))
        .filter(|(device, _)| devices.insert(*device))
        .collect();
    threshold.collect_signers(devices.iter()).ok()?;
    let summands = (values.into_iter()).map(|(device, value)| {
        compute_lagrange_coefficient(devices, device) * reduce_scalar(value)
    });
    Some(encode_scalar(&summands.sum())).filter(|secret| point.matches_secret(secret))
}
