//! The operations of [`super`] on libsecp256k1 and `k256`, each with the library that is faster.

use std::sync::LazyLock;

use bitcoin::secp256k1::{self, PublicKey, SecretKey};
use k256::elliptic_curve::ops::LinearCombination;
use k256::elliptic_curve::{BatchNormalize, Field};
use k256::{ProjectivePoint, Scalar};
use zeroize::Zeroizing;

use super::Sum;
use crate::Point;
use crate::point::{CONTEXT, sum_points};
use crate::scalar::encode_scalar;

/// From this many products on, `k256`'s shared doublings outweigh libsecp256k1's faster field.
const MIN_SHARED_PRODUCT_COUNT: usize = 3;

/// The base-256 digits of a scalar.
const DIGIT_COUNT: usize = 32;

/// Entry `[row][digit - 1]` is `digit * 256^row * G`. The table takes 510 KiB. Its access pattern
/// reveals the scalar, so it serves public scalars only.
static GENERATOR_MULTIPLES: LazyLock<[Box<[Point]>; DIGIT_COUNT]> =
    LazyLock::new(|| std::array::from_fn(|row| compute_generator_multiples(row as u64)));

/// Every process computes the table, so a row shares one field inversion.
fn compute_generator_multiples(row: u64) -> Box<[Point]> {
    let base = ProjectivePoint::GENERATOR * Scalar::from(256u32).pow_vartime([row]);
    let mut sum = ProjectivePoint::IDENTITY;
    let multiples: [_; u8::MAX as usize] = std::array::from_fn(|_| {
        sum += base;
        sum
    });
    (ProjectivePoint::batch_normalize_vartime(&multiples).iter())
        .map(|point| Point::from_affine(point).expect("the multiplier is below the group order"))
        .collect()
}

/// Returns `secret * G` for each of `secrets`, in constant time.
pub(crate) fn multiply_generator(secrets: &[Scalar]) -> Vec<Option<Point>> {
    let multiply_secret = |secret| {
        let mut key = SecretKey::from_slice(&*Zeroizing::new(encode_scalar(secret))).ok()?;
        let point = Point(key.public_key(&CONTEXT));
        key.non_secure_erase();
        Some(point)
    };
    secrets.iter().map(multiply_secret).collect()
}

/// Returns `point + factor * G` for each of `pairs`. Variable time: the factors must be public. Unlike
/// `add_exp_tweak`, a sum of table entries needs no doubling.
pub(crate) fn add_generator_multiples(pairs: &[(Point, Scalar)]) -> Vec<Option<Point>> {
    let add_multiple = |(point, factor): &(Point, Scalar)| {
        // Copying the entries before the sum overlaps their cache misses.
        let (mut summands, mut summand_count) = ([point.0; DIGIT_COUNT + 1], 1);
        let digits = encode_scalar(factor).into_iter().rev();
        for (row, digit) in GENERATOR_MULTIPLES.iter().zip(digits) {
            if let Some(index) = digit.checked_sub(1) {
                summands[summand_count] = row[usize::from(index)].0;
                summand_count += 1;
            }
        }
        let sum = PublicKey::combine_keys(&summands.each_ref()[..summand_count]);
        sum.ok().map(Point)
    };
    pairs.iter().map(add_multiple).collect()
}

/// Returns the point of each of `sums`, in variable time.
pub(crate) fn compute_sums(sums: &[Sum]) -> Vec<Option<Point>> {
    let compute_sum = |sum: &Sum| {
        if sum.products.len() >= MIN_SHARED_PRODUCT_COUNT {
            return Point::from_projective(&compute_projective_sum(sum)).ok();
        }
        let products = (sum.products.iter()).filter_map(|(point, factor)| {
            point.0.mul_tweak(&CONTEXT, &convert_scalar(factor)).ok()
        });
        match Vec::from_iter(products.map(Point).chain(sum.addend)).as_slice() {
            [point] => Some(*point),
            points => sum_points(points),
        }
    };
    sums.iter().map(compute_sum).collect()
}

/// Tells whether `sum` is the point at infinity, without a field inversion. Variable time.
pub(crate) fn is_infinity(sum: &Sum) -> bool {
    compute_projective_sum(sum) == ProjectivePoint::IDENTITY
}

/// Parses compressed points. `None` stands for an invalid encoding.
pub(crate) fn decompress_points(encodings: &[[u8; 33]]) -> Vec<Option<Point>> {
    let decompress_point = |encoding| Point::from_compressed(encoding).ok();
    encodings.iter().map(decompress_point).collect()
}

fn compute_projective_sum(sum: &Sum) -> ProjectivePoint {
    let products = (sum.products.iter()).map(|(point, factor)| (point.to_projective(), *factor));
    ProjectivePoint::lincomb_vartime(Vec::from_iter(products).as_slice())
        + (sum.addend).map_or(ProjectivePoint::IDENTITY, Point::to_projective)
}

fn convert_scalar(scalar: &Scalar) -> secp256k1::Scalar {
    secp256k1::Scalar::from_be_bytes(encode_scalar(scalar))
        .expect("a Scalar is below the group order")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::CryptoError;
    use crate::point::derive_point;
    use crate::scalar::reduce_scalar;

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
        fn sum_matches_the_point_of_its_scalar(pairs in prop::collection::vec(any::<[[u8; 32]; 2]>(), 0..6)) {
            let scalars = Vec::from_iter(pairs.iter().map(|pair| pair.each_ref().map(reduce_scalar)));
            let total: Scalar = scalars.iter().map(|[secret, factor]| secret * factor).sum();
            for addend_scalar in [Scalar::ZERO, Scalar::ONE, -total] {
                let points = multiply_generator(&[addend_scalar, addend_scalar + total]);
                let products = scalars.iter().map(|[secret, factor]| (derive_point(secret), *factor));
                let sum = Sum { addend: points[0], products: products.collect() };
                prop_assert_eq!(is_infinity(&sum), points[1].is_none());
                prop_assert_eq!(compute_sums(&[sum]), [points[1]]);
            }
        }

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
