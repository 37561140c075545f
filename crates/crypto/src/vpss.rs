//! Per-commitment secrets as Shamir sharings (VPSS1), for when 2K-1 devices respond.
//!
//! A device computes one point per state instead of one per group, and the per-commitment point
//! needs no multi-scalar multiplication. But K-1 liars can fit a polynomial, whose secret they know,
//! through the share point of one honest device. So points are fixed in two rounds, ahead of their use:
//!
//! 1. Each device reports share points for a batch of states, with a MAC for every device.
//! 2. Each device checks that 2K-1 authentic reports lie on one polynomial per state, which the K
//!    honest ones fix. It then releases its share of that point's [`Endorsement`].
//!
//! Every device can check an endorsement without a curve operation, even if it took no part.

use borsh::{BorshDeserialize, BorshSerialize};
use k256::elliptic_curve::ops::LinearCombination;
use k256::{ProjectivePoint, Scalar};
use zeroize::Zeroizing;

use crate::error::check_length;
use crate::hash::evaluate_prf;
use crate::point::{CompressedPoint, derive_point};
use crate::scalar::{encode_scalar, reduce_scalar};
use crate::shamir::{compute_lagrange_coefficient, evaluate_lagrange_basis};
use crate::{
    AssembledSecret, CryptoError, DeviceSet, Digest, GroupKeys, Point, SharedKey, Terms, Threshold,
    VoteLockKeys, hash_tagged,
};

/// Names one per-commitment point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PointId {
    /// The key slot.
    pub slot: u32,
    /// The commitment number.
    pub number: u64,
}

/// One device's share points for a list of states.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareReport {
    /// One point per state.
    pub points: Vec<Point>,
    /// For each device, a MAC on the states and the points. Empty if the points are interpolated.
    pub macs: Vec<[u8; 32]>,
}

/// The share points of all N devices for a list of states.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareBatch {
    /// The states.
    pub ids: Vec<PointId>,
    /// One report per device, in device order.
    pub reports: Vec<ShareReport>,
}

/// The share points of devices 0 to K-2. With the per-commitment point they determine all others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SharePoints(Box<[CompressedPoint]>);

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
        Terms(vec![encode_scalar(&self.derive_share_scalar(id))])
    }

    /// Returns this device's share points for `ids`.
    pub fn report_share_points(&self, lock_keys: &VoteLockKeys, ids: &[PointId]) -> ShareReport {
        let compute_point = |id: &PointId| derive_point(&self.derive_share_scalar(*id));
        self.authenticate_share_points(lock_keys, ids, ids.iter().map(compute_point).collect())
    }

    /// Returns the report in which this device claims `points` for `ids`.
    pub fn authenticate_share_points(
        &self,
        lock_keys: &VoteLockKeys,
        ids: &[PointId],
        points: Vec<Point>,
    ) -> ShareReport {
        let (sender, digest) = (self.device(), hash_report(ids, &points));
        let macs = (self.threshold().devices().iter())
            .zip(lock_keys.pairwise_keys())
            .map(|(receiver, key)| compute_mac(key, sender, receiver, &digest))
            .collect();
        ShareReport { points, macs }
    }

    /// Returns this device's share of the endorsement of each point of `batch`, if 2K-1 reports are
    /// authentic and each state's share points lie on one polynomial.
    pub fn endorse_points(
        &self,
        lock_keys: &VoteLockKeys,
        batch: &ShareBatch,
    ) -> Result<Vec<EndorsementShare>, CryptoError> {
        let threshold = self.threshold();
        batch.validate(threshold)?;
        let is_authentic = |(sender, (report, key)): &(u8, (&ShareReport, &[u8; 32]))| {
            let digest = hash_report(&batch.ids, &report.points);
            // The comparison of a `blake3::Hash` takes constant time.
            let expected = blake3::Hash::from(compute_mac(key, *sender, self.device(), &digest));
            (report.macs.get(usize::from(self.device()))).is_some_and(|mac| expected == *mac)
        };
        let reports = (0..).zip(batch.reports.iter().zip(lock_keys.pairwise_keys()));
        check_reporter_count(threshold, reports.filter(is_authentic).count())?;
        let shares = (batch.ids.iter())
            .zip(batch.compute_points(threshold)?)
            .map(|(id, (point, share_points))| {
                self.derive_endorsement_share(*id, &point, &share_points)
            });
        Ok(shares.collect())
    }

    /// Returns this device's share of the endorsement of `point`. It may leave the device only
    /// through [`Self::endorse_points`].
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

    fn derive_share_scalar(&self, id: PointId) -> Zeroizing<Scalar> {
        self.derive_share("share/per-commitment", &id)
    }
}

impl ShareBatch {
    /// Builds a batch from at least K `(device, report)` pairs, and interpolates the points of the
    /// other devices.
    pub fn from_reports(
        threshold: Threshold,
        ids: Vec<PointId>,
        mut reports: Vec<(u8, ShareReport)>,
    ) -> Result<Self, CryptoError> {
        let reporters = threshold.collect_signers(reports.iter().map(|(device, _)| *device))?;
        for (_, report) in &reports {
            check_length("share points", ids.len(), report.points.len())?;
            check_length("MACs", threshold.n().into(), report.macs.len())?;
        }
        reports.sort_by_key(|(device, _)| *device);
        let basis: DeviceSet = reporters.iter().take(threshold.k().into()).collect();
        for absent in threshold.devices().difference(reporters).iter() {
            let coefficients: Vec<_> = (basis.iter())
                .map(|device| evaluate_lagrange_basis(basis, device, absent))
                .collect();
            let interpolate_point = |index: usize| {
                let summands: Vec<_> = (reports.iter().zip(&coefficients))
                    .map(|((_, report), factor)| (report.points[index].to_projective(), *factor))
                    .collect();
                Point::from_projective(&ProjectivePoint::lincomb_vartime(summands.as_slice()))
            };
            let points = (0..ids.len()).map(interpolate_point);
            let (points, macs) = (points.collect::<Result<_, _>>()?, Vec::new());
            reports.push((absent, ShareReport { points, macs }));
        }
        reports.sort_by_key(|(device, _)| *device);
        let reports = reports.into_iter().map(|(_, report)| report).collect();
        Ok(Self { ids, reports })
    }

    /// Returns the per-commitment point of each state, if its share points lie on one polynomial.
    pub fn compute_points(
        &self,
        threshold: Threshold,
    ) -> Result<Vec<(Point, SharePoints)>, CryptoError> {
        self.validate(threshold)?;
        let compute_point = |index: usize| {
            let points: Vec<_> = (self.reports.iter())
                .map(|report| report.points[index])
                .collect();
            let key = SharedKey::from_share_points(threshold, &points)?;
            Ok((key.public_key, SharePoints(key.share_points.into())))
        };
        (0..self.ids.len()).map(compute_point).collect()
    }

    fn validate(&self, threshold: Threshold) -> Result<(), CryptoError> {
        check_length("reports", threshold.n().into(), self.reports.len())?;
        (self.reports.iter()).try_for_each(|report| {
            check_length("share points", self.ids.len(), report.points.len())
        })
    }
}

impl Endorsement {
    /// Combines at least 2K-1 `(device, share)` pairs that lie on one polynomial. K of them are
    /// honest, so every honest device accepts the result.
    pub fn from_shares(
        threshold: Threshold,
        shares: &[(u8, EndorsementShare)],
    ) -> Result<Self, CryptoError> {
        check_reporter_count(threshold, shares.len())?;
        threshold.collect_devices(shares.iter().map(|(device, _)| *device))?;
        let (basis, others) = shares.split_at(threshold.k().into());
        let interpolate = |device| interpolate_share(basis.iter().copied(), device);
        if (others.iter()).any(|(device, share)| interpolate(*device) != reduce_scalar(&share.0)) {
            return Err(CryptoError::InvalidEndorsement);
        }
        let shares = (0..threshold.k()).map(|device| encode_scalar(&interpolate(device)));
        Ok(Self(shares.map(EndorsementShare).collect()))
    }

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
        let actual = interpolate_share((0..).zip(self.0.iter().copied()), keys.device());
        // The comparison of a `Scalar` takes constant time.
        (actual == reduce_scalar(&expected.0))
            .then_some(())
            .ok_or(CryptoError::InvalidEndorsement)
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

/// Returns the share of `device` on the polynomial through the `(device, share)` pairs of `basis`.
fn interpolate_share(
    basis: impl Iterator<Item = (u8, EndorsementShare)> + Clone,
    device: u8,
) -> Scalar {
    let indexes = basis.clone().map(|(index, _)| index).collect();
    basis
        .map(|(index, share)| {
            evaluate_lagrange_basis(indexes, index, device) * reduce_scalar(&share.0)
        })
        .sum()
}

fn check_reporter_count(threshold: Threshold, actual: usize) -> Result<(), CryptoError> {
    let required = threshold.honest_majority_count();
    if actual < required {
        return Err(CryptoError::MissingShares { required, actual });
    }
    Ok(())
}

fn hash_report(ids: &[PointId], points: &[Point]) -> Digest {
    hash_tagged("share/report", &(ids, points))
}

/// The order of the indexes keeps a device's own MAC from being reflected back to it.
fn compute_mac(pairwise_key: &[u8; 32], sender: u8, receiver: u8, digest: &Digest) -> [u8; 32] {
    evaluate_prf(
        pairwise_key,
        "share/report-mac",
        &(sender, receiver, digest),
    )
}
