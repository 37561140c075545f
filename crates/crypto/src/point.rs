//! Curve points and their internal encoding.

use std::io;
use std::sync::LazyLock;

use bitcoin::secp256k1::{self, All, PublicKey, Secp256k1, SecretKey};
use borsh::{BorshDeserialize, BorshSerialize};
use k256::elliptic_curve::{BatchNormalize, Field, point::AffineCoordinates};
use k256::{AffinePoint, ProjectivePoint, Scalar};
use zeroize::Zeroizing;

use crate::CryptoError;
use crate::scalar::{encode_scalar, parse_scalar, reduce_scalar};

pub(crate) static CONTEXT: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// The base-256 digits of a scalar.
const DIGIT_COUNT: usize = 32;

/// Entry `[row][digit - 1]` is `digit * 256^row * G`. The table takes 510 KiB. Its access pattern
/// reveals the scalar, so it serves public scalars only.
static GENERATOR_MULTIPLES: LazyLock<[Box<[Point]>; DIGIT_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|row| compute_generator_multiples(row as u64)));

/// Every process computes the table, so a row shares one field inversion.
fn compute_generator_multiples(row: u64) -> Box<[Point]> {
    let base = derive_point(&Scalar::from(256u32).pow_vartime([row])).to_affine();
    let mut sum = ProjectivePoint::IDENTITY;
    let multiples: [_; u8::MAX as usize] = std::array::from_fn(|_| {
        sum += base;
        sum
    });
    (ProjectivePoint::batch_normalize_vartime(&multiples).iter())
        .map(|point| Point::from_affine(point).expect("the multiplier is below the group order"))
        .collect()
}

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

    /// Returns `self + factor * G`. Variable time: `factor` must be public. Unlike `add_exp_tweak`,
    /// a sum of table entries needs no doubling.
    pub(crate) fn add_generator_multiple(&self, factor: &Scalar) -> Result<Self, CryptoError> {
        // Copying the entries before the sum overlaps their cache misses.
        let (mut summands, mut summand_count) = ([self.0; DIGIT_COUNT + 1], 1);
        let digits = encode_scalar(factor).into_iter().rev();
        for (row, digit) in GENERATOR_MULTIPLES.iter().zip(digits) {
            if let Some(index) = digit.checked_sub(1) {
                summands[summand_count] = row[usize::from(index)].0;
                summand_count += 1;
            }
        }
        let sum = PublicKey::combine_keys(&summands.each_ref()[..summand_count]);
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
    use proptest::prelude::*;

    use super::*;

    fn assert_tweak_matches_libsecp256k1(secret: &Scalar, factor: &Scalar) {
        let point = derive_point(secret);
        let expected = point.0.add_exp_tweak(&CONTEXT, &convert_scalar(factor));
        let expected = expected.map_err(|_| CryptoError::PointAtInfinity);
        assert_eq!(point.add_generator_multiple(factor), expected.map(Point));
    }

    #[test]
    fn every_table_entry_matches_libsecp256k1() {
        for index in 0..DIGIT_COUNT {
            for digit in 0..=u8::MAX {
                let mut factor = [0; 32];
                factor[index] = digit;
                assert_tweak_matches_libsecp256k1(&Scalar::ONE, &reduce_scalar(&factor));
            }
        }
    }

    #[test]
    fn sum_at_infinity_is_an_error() {
        let secret = reduce_scalar(&[3; 32]);
        let result = derive_point(&secret).add_generator_multiple(&-secret);
        assert_eq!(result, Err(CryptoError::PointAtInfinity));
    }

    proptest! {
        #[test]
        fn tweak_matches_libsecp256k1(secret: [u8; 32], factor: [u8; 32], prefix_length in 0..24usize) {
            let mut low_digits = factor;
            low_digits[..prefix_length].fill(0);
            let [secret, factor, low_digits] = [&secret, &factor, &low_digits].map(reduce_scalar);
            // With `-low_digits`, an intermediate sum is infinity.
            for secret in [secret, low_digits, -low_digits] {
                assert_tweak_matches_libsecp256k1(&secret, &factor);
                assert_tweak_matches_libsecp256k1(&secret, &-Scalar::ONE);
            }
        }
    }
}
