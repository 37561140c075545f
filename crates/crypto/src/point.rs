//! Curve points and their internal encoding.

use std::io;
use std::sync::LazyLock;

use bitcoin::secp256k1::{All, PublicKey, Secp256k1};
use borsh::{BorshDeserialize, BorshSerialize};
use k256::elliptic_curve::{BatchNormalize, point::AffineCoordinates};
use k256::{AffinePoint, ProjectivePoint, Scalar};
use zeroize::Zeroizing;

use crate::CryptoError;
use crate::curve::{self, Sum};
use crate::scalar::{parse_scalar, reduce_scalar};

pub(crate) static CONTEXT: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// A secp256k1 point other than infinity.
///
/// The Borsh encoding is the 64-byte pair of affine coordinates, which parses without a square root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Point(pub PublicKey);

impl Point {
    /// Parses the 33-byte compressed encoding.
    pub fn from_compressed(bytes: &[u8; 33]) -> Result<Self, CryptoError> {
        PublicKey::from_slice(bytes)
            .map(Self)
            .map_err(|_| CryptoError::InvalidPoint)
    }

    /// Returns `secret * G`, in constant time.
    pub fn from_secret(secret: &[u8; 32]) -> Result<Self, CryptoError> {
        multiply_generator(&Zeroizing::new(parse_scalar(secret)?))
    }

    /// Returns whether `secret * G` equals this point.
    pub fn matches_secret(&self, secret: &[u8; 32]) -> bool {
        Self::from_secret(secret) == Ok(*self)
    }

    /// [`Self::matches_secret`] in half of the time, for a `secret` that its owner has revealed.
    /// Variable time.
    pub fn matches_revealed_secret(&self, secret: &[u8; 32]) -> bool {
        parse_scalar(secret)
            .is_ok_and(|scalar| curve::add_generator_multiples(&[(*self, -scalar)])[0].is_none())
    }

    /// Returns the 33-byte compressed encoding.
    pub fn to_compressed(&self) -> [u8; 33] {
        self.0.serialize()
    }

    /// Returns the x coordinate, which is BIP 340's encoding.
    pub fn to_x_only(&self) -> [u8; 32] {
        let [_, x @ ..] = self.to_compressed();
        x
    }

    /// Returns whether the y coordinate is even.
    pub fn has_even_y(&self) -> bool {
        self.to_compressed()[0] == 2
    }

    /// Returns `-self`.
    pub fn negate(&self) -> Self {
        Self(self.0.negate(&CONTEXT))
    }

    /// Returns `self + tweak * G`. Variable time: `tweak` must be public.
    pub fn add_tweak(&self, tweak: &[u8; 32]) -> Result<Self, CryptoError> {
        self.add_generator_multiple(&parse_scalar(tweak)?)
    }

    /// [`Self::add_tweak`] for each of `pairs`.
    pub fn add_tweaks(
        pairs: impl IntoIterator<Item = (Self, [u8; 32])>,
    ) -> Result<Vec<Self>, CryptoError> {
        let parse_pair = |(point, tweak)| Ok((point, parse_scalar(&tweak)?));
        let pairs = (pairs.into_iter().map(parse_pair)).collect::<Result<Vec<_>, CryptoError>>()?;
        (curve::add_generator_multiples(&pairs).into_iter())
            .map(|point| point.ok_or(CryptoError::PointAtInfinity))
            .collect()
    }

    /// Returns `a * p + b * q`, with `a` and `b` reduced modulo the group order. Variable time: all
    /// arguments must be public.
    pub fn combine_linear(
        a: &[u8; 32],
        p: &Self,
        b: &[u8; 32],
        q: &Self,
    ) -> Result<Self, CryptoError> {
        let (addend, products) = (None, vec![(*p, reduce_scalar(a)), (*q, reduce_scalar(b))]);
        (Sum { addend, products }.compute_point()).ok_or(CryptoError::PointAtInfinity)
    }

    /// Returns `self + factor * G`. Variable time: `factor` must be public.
    pub(crate) fn add_generator_multiple(&self, factor: &Scalar) -> Result<Self, CryptoError> {
        curve::add_generator_multiples(&[(*self, *factor)])[0].ok_or(CryptoError::PointAtInfinity)
    }

    /// Returns `factor * self` in variable time, or `None` for infinity.
    pub(crate) fn multiply(&self, factor: &Scalar) -> Option<Self> {
        let (addend, products) = (None, vec![(*self, *factor)]);
        Sum { addend, products }.compute_point()
    }

    pub(crate) fn to_projective(self) -> ProjectivePoint {
        self.to_affine().into()
    }

    fn to_affine(self) -> AffinePoint {
        let encoded = self.0.serialize_uncompressed();
        let (coordinates, _) = encoded[1..].as_chunks::<32>();
        AffinePoint::from_coordinates(&coordinates[0].into(), &coordinates[1].into())
            .expect("a PublicKey is on the curve")
    }

    /// Variable time: `point` must be public.
    pub(crate) fn from_projective(point: &ProjectivePoint) -> Result<Self, CryptoError> {
        let [point] = ProjectivePoint::batch_normalize_vartime(&[*point]);
        Self::from_affine(&point)
    }

    pub(crate) fn from_affine(point: &AffinePoint) -> Result<Self, CryptoError> {
        // `k256` represents infinity as (0, 0), which is not on the curve.
        let mut encoded = [4; 65];
        encoded[1..33].copy_from_slice(&point.x());
        encoded[33..].copy_from_slice(&point.y());
        PublicKey::from_slice(&encoded)
            .map(Self)
            .map_err(|_| CryptoError::PointAtInfinity)
    }
}

/// The 33-byte encoding of a point that every channel state holds but few steps read. It takes half
/// the memory of a [`Point`] and serializes as a copy. Deserializing does not validate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CompressedPoint([u8; 33]);

impl CompressedPoint {
    /// Costs a square root.
    pub fn decompress(&self) -> Result<Point, CryptoError> {
        Point::from_compressed(&self.0)
    }

    pub fn to_bytes(self) -> [u8; 33] {
        self.0
    }
}

impl From<&Point> for CompressedPoint {
    fn from(point: &Point) -> Self {
        Self(point.to_compressed())
    }
}

/// Returns the sum of `points`, or `None` for infinity.
pub(crate) fn sum_points<'a>(points: impl IntoIterator<Item = &'a Point>) -> Option<Point> {
    let keys: Vec<&PublicKey> = points.into_iter().map(|point| &point.0).collect();
    PublicKey::combine_keys(&keys).ok().map(Point)
}

/// Returns `secret * G`, in constant time.
pub(crate) fn multiply_generator(secret: &Scalar) -> Result<Point, CryptoError> {
    curve::multiply_generator(std::slice::from_ref(secret))[0].ok_or(CryptoError::PointAtInfinity)
}

/// Returns the point of a hash-derived `secret`, in constant time.
pub(crate) fn derive_point(secret: &Scalar) -> Point {
    multiply_generator(secret).expect("a hash-derived scalar is not zero")
}

/// [`derive_point`] for each of `secrets`.
pub(crate) fn derive_points(secrets: &[Scalar]) -> Vec<Point> {
    (curve::multiply_generator(secrets).into_iter())
        .map(|point| point.expect("a hash-derived scalar is not zero"))
        .collect()
}

impl BorshSerialize for Point {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0.serialize_uncompressed()[1..])
    }
}

impl BorshDeserialize for Point {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut encoded = [4; 65];
        reader.read_exact(&mut encoded[1..])?;
        PublicKey::from_slice(&encoded)
            .map(Self)
            .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, "point is not on the curve"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn revealed_secret_matches_only_its_point(secret: [u8; 32], other: [u8; 32]) {
            let scalar = reduce_scalar(&secret);
            let point = derive_point(&scalar);
            let [valid, negated] = [scalar, -scalar].each_ref().map(crate::scalar::encode_scalar);
            prop_assert!(point.matches_revealed_secret(&valid));
            for invalid in [negated, other, [0; 32], [0xff; 32]] {
                prop_assert!(!point.matches_revealed_secret(&invalid));
            }
        }
    }
}
