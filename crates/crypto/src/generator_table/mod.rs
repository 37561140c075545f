//! `point + factor * G` for public factors, from a precomputed table. Variable time.
//!
//! The table and its lookup are those of `ark-ec`. The group law is that of `crrl`, which adds points
//! 2.5 times as fast as `ark-secp256k1`. libsecp256k1 checks that each result is on the curve. See
//! journal/curve-costs.md.

mod adapter;

use std::hint::black_box;
use std::sync::LazyLock;

use ark_ec::PrimeGroup;
use ark_ec::scalar_mul::BatchMulPreprocessing;
use crrl::field::GFsecp256k1;
use k256::Scalar;

use crate::scalar::encode_scalar;
use crate::{CryptoError, Point};
use adapter::{GroupElement, convert_scalar};

/// `ark-ec` derives its window size from a number of scalars. This one selects 8 bits: 32 additions
/// a multiplication, and a table of 768 KiB.
const NOMINAL_SCALAR_COUNT: usize = 4096;

static TABLE: LazyLock<BatchMulPreprocessing<GroupElement>> =
    LazyLock::new(|| BatchMulPreprocessing::new(GroupElement::generator(), NOMINAL_SCALAR_COUNT));

/// Returns `point + factor * G` for each of `pairs`, with one field inversion for all. The time and
/// the memory accesses depend on the factors, so they must be public.
pub(crate) fn add_generator_multiples(
    pairs: &[(Point, Scalar)],
) -> Result<Vec<Point>, CryptoError> {
    pairs
        .iter()
        .for_each(|(_, factor)| prefetch_entries(factor));
    let factors: Vec<_> = pairs
        .iter()
        .map(|(_, factor)| convert_scalar(factor))
        .collect();
    let sums = pairs.iter().zip(TABLE.batch_mul(&factors));
    let (numerators, mut denominators): (Vec<_>, Vec<_>) = sums
        .map(|((point, _), GroupElement(product))| {
            let point = crrl::secp256k1::Point::decode(&point.0.serialize_uncompressed())
                .expect("a Point is on the curve");
            let (x, y, z) = (point + product).to_projective();
            ([x, y], z)
        })
        .unzip();
    // The denominator of infinity is zero and stays zero.
    GFsecp256k1::batch_invert(&mut denominators);
    let fractions = numerators.into_iter().zip(denominators);
    fractions
        .map(|(numerators, inverse)| {
            let [x, y] = numerators.map(|numerator| {
                let mut bytes = (numerator * inverse).encode32();
                bytes.reverse();
                bytes
            });
            Point::from_coordinates(&x, &y)
        })
        .collect()
}

/// Loads the table entries of `factor` into the CPU cache. These loads overlap, whereas `batch_mul`
/// would wait for one cache miss before each addition. The result does not depend on it.
fn prefetch_entries(factor: &Scalar) {
    for (entries, digit) in TABLE
        .table
        .iter()
        .zip(encode_scalar(factor).into_iter().rev())
    {
        black_box(entries.get(usize::from(digit)).copied());
    }
}

#[cfg(test)]
mod tests {
    use k256::elliptic_curve::Field;

    use super::*;
    use crate::point::derive_point;
    use crate::scalar::reduce_scalar;

    #[test]
    fn table_stays_below_one_mebibyte() {
        let entry_count: usize = TABLE.table.iter().map(Vec::len).sum();
        assert_eq!(TABLE.window, 8);
        assert!(entry_count * size_of::<GroupElement>() < 1 << 20);
    }

    #[test]
    fn every_table_entry_agrees_with_libsecp256k1() {
        let secret = reduce_scalar(&[0xa7; 32]);
        // Factors of one repeated byte select every entry except 0xff, which the next two select.
        // The last factor makes the final addition a doubling.
        let factors = (0..u8::MAX).map(|byte| reduce_scalar(&[byte; 32]));
        let top_byte = Scalar::from(0xffu64) * Scalar::from(2u64).pow_vartime([248]);
        let low_bytes = Scalar::from(2u64).pow_vartime([248]) - Scalar::ONE;
        let pairs: Vec<_> = factors
            .chain([top_byte, low_bytes, -Scalar::ONE, secret])
            .map(|factor| (derive_point(&secret), factor))
            .collect();
        let expected = pairs
            .iter()
            .map(|(_, factor)| derive_point(&(secret + factor)));
        assert_eq!(add_generator_multiples(&pairs), Ok(expected.collect()));
    }

    #[test]
    fn a_sum_at_infinity_is_an_error_at_any_index() {
        let secret = reduce_scalar(&[3; 32]);
        for index in 0..3 {
            let mut pairs = [(derive_point(&secret), secret); 3];
            pairs[index].1 = -secret;
            assert_eq!(
                add_generator_multiples(&pairs),
                Err(CryptoError::PointAtInfinity)
            );
        }
        assert_eq!(add_generator_multiples(&[]), Ok(Vec::new()));
    }
}
