//! Curve points and their internal encoding.

use std::io;
use std::sync::LazyLock;

use bitcoin::secp256k1::{self, All, PublicKey, Secp256k1, SecretKey};
use borsh::{BorshDeserialize, BorshSerialize};
use k256::elliptic_curve::{BatchNormalize, point::AffineCoordinates};
use k256::{AffinePoint, ProjectivePoint, Scalar};
use zeroize::Zeroizing;

use crate::CryptoError;
use crate::scalar::{encode_scalar, parse_scalar, reduce_scalar};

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

    /// [`Self::add_tweak`] for each `(point, tweak)` pair, in order, with one field inversion for all.
    pub fn add_tweaks(
        pairs: impl IntoIterator<Item = (Self, [u8; 32])>,
    ) -> Result<Vec<Self>, CryptoError> {
        let pairs = pairs
            .into_iter()
            .map(|(point, tweak)| Ok((point, parse_scalar(&tweak)?)));
        add_generator_multiples(&pairs.collect::<Result<Vec<_>, CryptoError>>()?)
    }

    /// Returns `a * p + b * q`, with `a` and `b` reduced modulo the group order. Variable time: all
    /// arguments must be public.
    pub fn combine_linear(
        a: &[u8; 32],
        p: &Self,
        b: &[u8; 32],
        q: &Self,
    ) -> Result<Self, CryptoError> {
        let products = [p.multiply(&reduce_scalar(a)), q.multiply(&reduce_scalar(b))];
        sum_points(products.iter().flatten()).ok_or(CryptoError::PointAtInfinity)
    }

    pub(crate) fn add_generator_multiple(&self, factor: &Scalar) -> Result<Self, CryptoError> {
        let sum = self.0.add_exp_tweak(&CONTEXT, &convert_scalar(factor));
        sum.map(Self).map_err(|_| CryptoError::PointAtInfinity)
    }

    /// Returns `factor * self` in variable time, or `None` for infinity.
    pub(crate) fn multiply(&self, factor: &Scalar) -> Option<Self> {
        let product = self.0.mul_tweak(&CONTEXT, &convert_scalar(factor));
        product.ok().map(Self)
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

    fn from_affine(point: &AffinePoint) -> Result<Self, CryptoError> {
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
}

impl From<&Point> for CompressedPoint {
    fn from(point: &Point) -> Self {
        Self(point.to_compressed())
    }
}

/// Returns `point + factor * G` for each of `pairs`. Variable time: the factors must be public.
pub(crate) fn add_generator_multiples(
    pairs: &[(Point, Scalar)],
) -> Result<Vec<Point>, CryptoError> {
    // For one pair libsecp256k1 is faster; `k256` gains by sharing the field inversion.
    if let [(point, factor)] = pairs {
        return Ok(vec![point.add_generator_multiple(factor)?]);
    }
    let sums: Vec<_> = (pairs.iter())
        .map(|(point, factor)| {
            ProjectivePoint::mul_by_generator_vartime(factor) + point.to_affine()
        })
        .collect();
    let sums = ProjectivePoint::batch_normalize_vartime(sums.as_slice());
    sums.iter().map(Point::from_affine).collect()
}

/// Returns the sum of `points`, or `None` for infinity.
pub(crate) fn sum_points<'a>(points: impl IntoIterator<Item = &'a Point>) -> Option<Point> {
    let keys: Vec<&PublicKey> = points.into_iter().map(|point| &point.0).collect();
    PublicKey::combine_keys(&keys).ok().map(Point)
}

/// Returns `secret * G`, in constant time.
pub(crate) fn multiply_generator(secret: &Scalar) -> Result<Point, CryptoError> {
    let mut key = SecretKey::from_slice(Zeroizing::new(encode_scalar(secret)).as_slice())
        .map_err(|_| CryptoError::PointAtInfinity)?;
    let point = Point(key.public_key(&CONTEXT));
    key.non_secure_erase();
    Ok(point)
}

/// Returns the point of a hash-derived `secret`, in constant time.
pub(crate) fn derive_point(secret: &Scalar) -> Point {
    multiply_generator(secret).expect("a hash-derived scalar is not zero")
}

fn convert_scalar(scalar: &Scalar) -> secp256k1::Scalar {
    secp256k1::Scalar::from_be_bytes(encode_scalar(scalar))
        .expect("a Scalar is below the group order")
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
    use super::*;

    #[test]
    fn batch_of_tweaks_agrees_with_libsecp256k1() {
        let secret = reduce_scalar(&[0xa7; 32]);
        // The last factor makes the final addition a doubling.
        let factors = (0..u8::MAX).map(|byte| reduce_scalar(&[byte; 32]));
        let pairs: Vec<_> = (factors.chain([-Scalar::ONE, secret]))
            .map(|factor| (derive_point(&secret), factor))
            .collect();
        let expected = (pairs.iter()).map(|(_, factor)| derive_point(&(secret + factor)));
        assert_eq!(add_generator_multiples(&pairs), Ok(expected.collect()));
    }

    #[test]
    fn sum_at_infinity_is_an_error_at_any_index() {
        let secret = reduce_scalar(&[3; 32]);
        for (pair_count, index) in [(1, 0), (3, 0), (3, 1), (3, 2)] {
            let mut pairs = vec![(derive_point(&secret), secret); pair_count];
            pairs[index].1 = -secret;
            let result = add_generator_multiples(&pairs);
            assert_eq!(result, Err(CryptoError::PointAtInfinity));
        }
        assert_eq!(add_generator_multiples(&[]), Ok(Vec::new()));
    }
}
