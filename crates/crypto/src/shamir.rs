//! Shamir sharings, of scalars and of their points. Index `i` has the x coordinate `i + 1`.

use std::io;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use k256::{ProjectivePoint, Scalar};

use crate::error::check_length;
use crate::point::CompressedPoint;
use crate::{CryptoError, DeviceSet, Point, Threshold, VoterSet};

/// The public side of a shared secret: K points, which determine every device's share point.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SharedKey {
    pub(crate) threshold: Threshold,
    pub(crate) public_key: Point,
    /// The share points of devices 0 to K-2. A manifest has them uncompressed.
    #[borsh(
        serialize_with = "serialize_uncompressed",
        deserialize_with = "deserialize_uncompressed"
    )]
    pub(crate) share_points: Vec<CompressedPoint>,
}

impl SharedKey {
    /// Checks that the `share_points` of all N devices, in device order, lie on one polynomial of
    /// degree K-1.
    pub fn from_share_points(
        threshold: Threshold,
        share_points: &[Point],
    ) -> Result<Self, CryptoError> {
        check_length("share_points", threshold.n().into(), share_points.len())?;
        let k = usize::from(threshold.k());
        // Descending order, so that extrapolating past device 0 gives the value at x = 0.
        let descending: Vec<_> = share_points
            .iter()
            .rev()
            .map(|point| point.to_projective())
            .collect();
        let mut differences = DifferenceTable::new(&descending[..k]);
        if descending[k..]
            .iter()
            .any(|point| differences.extrapolate_next() != *point)
        {
            return Err(CryptoError::InconsistentSharePoints);
        }
        Ok(Self {
            threshold,
            public_key: Point::from_projective(&differences.extrapolate_next())?,
            share_points: share_points[..k - 1].iter().map(Into::into).collect(),
        })
    }

    /// Like [`interpolate_public_key`], for the whole sharing.
    pub fn interpolate(
        threshold: Threshold,
        devices: DeviceSet,
        share_points: &[Point],
    ) -> Result<Self, CryptoError> {
        let devices = threshold.collect_signers(devices.iter())?;
        let compute_point = |target| {
            sum_weighted_points(devices, share_points, |device| {
                evaluate_lagrange_basis(devices, device, target)
            })
        };
        Ok(Self {
            threshold,
            public_key: interpolate_public_key(devices, share_points)?,
            share_points: (0..threshold.k() - 1)
                .map(|target| compute_point(target).map(|point| (&point).into()))
                .collect::<Result<_, _>>()?,
        })
    }

    /// The K-of-N parameters of the sharing.
    pub fn threshold(&self) -> Threshold {
        self.threshold
    }

    /// The point of the shared secret.
    pub fn public_key(&self) -> Point {
        self.public_key
    }

    /// Returns the point of the share of `device`.
    pub fn compute_share_point(&self, device: u8) -> Result<Point, CryptoError> {
        self.threshold.collect_devices([device])?;
        if let Some(point) = self.share_points.get(usize::from(device)) {
            return point.decompress();
        }
        let mut known = vec![self.public_key.to_projective()];
        for point in &self.share_points {
            known.push(point.decompress()?.to_projective());
        }
        let mut differences = DifferenceTable::new(&known);
        for _ in self.share_points.len()..device.into() {
            differences.extrapolate_next();
        }
        Point::from_projective(&differences.extrapolate_next())
    }
}

/// Returns the public key from the `share_points` of K `devices`, in device order. Unlike
/// [`SharedKey::from_share_points`], it cannot detect a wrong point.
pub fn interpolate_public_key(
    devices: DeviceSet,
    share_points: &[Point],
) -> Result<Point, CryptoError> {
    sum_weighted_points(devices, share_points, |device| {
        compute_lagrange_coefficient(devices, device)
    })
}

fn sum_weighted_points(
    devices: DeviceSet,
    share_points: &[Point],
    compute_weight: impl Fn(u8) -> Scalar,
) -> Result<Point, CryptoError> {
    check_length("share_points", devices.len(), share_points.len())?;
    let terms = (devices.iter().zip(share_points))
        .map(|(device, point)| point.to_projective() * compute_weight(device));
    Point::from_projective(&terms.sum())
}

fn serialize_uncompressed(
    points: &[CompressedPoint],
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let points: Result<Vec<_>, _> = points.iter().map(CompressedPoint::decompress).collect();
    points.map_err(io::Error::other)?.serialize(writer)
}

fn deserialize_uncompressed(reader: &mut impl io::Read) -> io::Result<Vec<CompressedPoint>> {
    let points = Vec::<Point>::deserialize_reader(reader)?;
    Ok(points.iter().map(Into::into).collect())
}

/// The backward differences of a polynomial at its latest x coordinate, highest order first.
struct DifferenceTable(Vec<ProjectivePoint>);

impl DifferenceTable {
    /// `values` are a polynomial's values at consecutive x coordinates, one more than its degree.
    fn new(values: &[ProjectivePoint]) -> Self {
        let mut table = values.to_vec();
        for end in (1..table.len()).rev() {
            for index in 0..end {
                table[index] = table[index + 1] - table[index];
            }
        }
        Self(table)
    }

    fn extrapolate_next(&mut self) -> ProjectivePoint {
        let mut value = self.0[0];
        for difference in &mut self.0[1..] {
            value += *difference;
            *difference = value;
        }
        value
    }
}

/// The weight of the share of `index` when `indexes` interpolate the value at zero.
pub(crate) fn compute_lagrange_coefficient(indexes: impl Into<VoterSet>, index: u8) -> Scalar {
    indexes
        .into()
        .iter()
        .filter(|&other| other != index)
        .map(|other| divide_small(i64::from(other) + 1, i64::from(other) - i64::from(index)))
        .product()
}

/// The weight of the share of `index` when `indexes` interpolate the share of `device`.
pub(crate) fn evaluate_lagrange_basis(indexes: DeviceSet, index: u8, device: u8) -> Scalar {
    let others = indexes
        .iter()
        .filter(|&other| other != index)
        .map(i64::from);
    others
        .map(|other| divide_small(i64::from(device) - other, i64::from(index) - other))
        .product()
}

/// Evaluates, for `device`, the polynomial that is 1 at zero and 0 at each of `roots`.
pub(crate) fn evaluate_group_polynomial(roots: DeviceSet, device: u8) -> Scalar {
    roots
        .iter()
        .map(|root| divide_small(i64::from(root) - i64::from(device), i64::from(root) + 1))
        .product()
}

/// Returns `numerator / denominator`, where 0 < |`denominator`| <= 16.
fn divide_small(numerator: i64, denominator: i64) -> Scalar {
    static INVERSES: LazyLock<[Scalar; DeviceSet::CAPACITY as usize]> = LazyLock::new(|| {
        std::array::from_fn(|index| {
            Scalar::from(index as u64 + 1)
                .invert()
                .expect("the operand is not zero")
        })
    });
    let magnitude =
        Scalar::from(numerator.unsigned_abs()) * INVERSES[denominator.unsigned_abs() as usize - 1];
    if (numerator < 0) == (denominator < 0) {
        magnitude
    } else {
        -magnitude
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_k_share_points_give_the_sharing() {
        let threshold = Threshold::new(3, 5).unwrap();
        let shares = (1..=5u64).map(|x| Scalar::from(7 + 11 * x + 13 * x * x));
        let points = Vec::from_iter(shares.map(|share| crate::point::derive_point(&share)));
        let expected = SharedKey::from_share_points(threshold, &points).unwrap();
        for devices in [[0, 1, 2], [1, 2, 4], [2, 3, 4]] {
            let known = devices.map(|device: u8| points[usize::from(device)]);
            let actual = SharedKey::interpolate(threshold, devices.into_iter().collect(), &known);
            assert_eq!(actual.unwrap(), expected);
        }
    }
}
