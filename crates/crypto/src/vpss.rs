//! Per-commitment secrets as Shamir sharings (VPSS1), the alternative to weighted terms.
//!
//! A device computes one point per state instead of one per group, and the point needs no
//! multi-scalar multiplication. The protocol does not use this module, because a point needs 2K-1
//! consistent reporters, so one absent or lying device stops a cluster of N = 2K-1. It suits a
//! cluster whose devices are all online. See `journal/weighted-terms.md` for the measurements.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use k256::elliptic_curve::ops::LinearCombination;
use k256::{ProjectivePoint, Scalar};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::point::derive_point;
use crate::scalar::{encode_scalar, reduce_scalar};
use crate::shamir::compute_lagrange_coefficient;
use crate::{AssembledSecret, CryptoError, DeviceSet, GroupKeys, Point, SharedKey, Threshold};

/// One device's Shamir share of a per-commitment secret.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub struct SecretShare(pub [u8; 32]);

/// Returns a device's share point for state `number` of `slot`.
pub fn compute_share_point(keys: &GroupKeys, slot: u32, number: u64) -> Point {
    derive_point(&derive_scalar(keys, slot, number))
}

/// Returns a device's secret share for state `number` of `slot`.
pub fn derive_secret_share(keys: &GroupKeys, slot: u32, number: u64) -> SecretShare {
    SecretShare(encode_scalar(&derive_scalar(keys, slot, number)))
}

/// Returns the per-commitment point from at least 2K-1 `(device, share point)` reports that lie on
/// one polynomial. K of them are honest, so that polynomial is the true one.
pub fn compute_point(threshold: Threshold, reports: &[(u8, Point)]) -> Result<Point, CryptoError> {
    let reporters = threshold.collect_devices(reports.iter().map(|(device, _)| *device))?;
    let k = usize::from(threshold.k());
    if reporters.len() < 2 * k - 1 {
        return Err(CryptoError::MissingShares {
            required: 2 * k - 1,
            actual: reporters.len(),
        });
    }
    if reporters == threshold.devices() {
        let mut ordered = reports.to_vec();
        ordered.sort_by_key(|(device, _)| *device);
        let points: Vec<_> = ordered.into_iter().map(|(_, point)| point).collect();
        return Ok(SharedKey::from_share_points(threshold, &points)?.public_key());
    }
    // Polynomials of degree K-1 that agree at K-1 devices and at zero are equal.
    let (common, others) = reports.split_at(k - 1);
    let point = interpolate_point(common, &others[0]);
    if others[1..]
        .iter()
        .any(|other| interpolate_point(common, other) != point)
    {
        return Err(CryptoError::InconsistentSharePoints);
    }
    Point::from_projective(&point)
}

/// Assembles the secret of `point` from at least K `(device, share)` pairs. If their interpolation
/// is wrong, each share is checked against its device's entry in `reports`, and any K that match
/// are used; a share without a report is left out.
pub fn assemble_secret(
    threshold: Threshold,
    point: &Point,
    reports: &[(u8, Point)],
    shares: &[(u8, SecretShare)],
) -> Result<AssembledSecret, CryptoError> {
    let interpolate_secret = |devices: DeviceSet, culprits| {
        let used = shares
            .iter()
            .filter(|(device, _)| devices.contains(*device));
        let sum = used
            .map(|(device, share)| {
                compute_lagrange_coefficient(devices, *device) * reduce_scalar(&share.0)
            })
            .sum();
        let secret = encode_scalar(&sum);
        point
            .matches_secret(&secret)
            .then_some(AssembledSecret { secret, culprits })
    };
    let devices = threshold.collect_signers(shares.iter().map(|(device, _)| *device))?;
    if let Some(assembled) = interpolate_secret(devices, DeviceSet::EMPTY) {
        return Ok(assembled);
    }
    let (mut valid, mut culprits) = (DeviceSet::EMPTY, DeviceSet::EMPTY);
    for (device, share) in shares {
        if let Some((_, share_point)) = reports.iter().find(|(reporter, _)| reporter == device) {
            let set = if share_point.matches_secret(&share.0) {
                &mut valid
            } else {
                &mut culprits
            };
            set.insert(*device);
        }
    }
    interpolate_secret(valid, culprits).ok_or(CryptoError::InvalidShares { culprits })
}

fn derive_scalar(keys: &GroupKeys, slot: u32, number: u64) -> Zeroizing<Scalar> {
    keys.derive_share("share/per-commitment", &(slot, number))
}

fn interpolate_point(common: &[(u8, Point)], other: &(u8, Point)) -> ProjectivePoint {
    let reports = common.iter().chain([other]);
    let devices = reports.clone().map(|(device, _)| *device).collect();
    let summands: Vec<_> = reports
        .map(|(device, point)| {
            (
                point.to_projective(),
                compute_lagrange_coefficient(devices, *device),
            )
        })
        .collect();
    ProjectivePoint::lincomb_vartime(summands.as_slice())
}

impl fmt::Debug for SecretShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SecretShare")
            .finish_non_exhaustive()
    }
}
