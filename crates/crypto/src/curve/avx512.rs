//! The operations of [`super`] on `lnquorum-avx512`. A CPU without AVX-512 IFMA gets [`portable`]'s.

use bitcoin::secp256k1::PublicKey;
use k256::Scalar;
use lnquorum_avx512::{Coordinates, Engine};

use super::{Sum, portable};
use crate::Point;

/// A square root takes twice as long in vector lanes as in libsecp256k1.
const MIN_DECOMPRESSION_COUNT: usize = 2;

/// See [`portable::multiply_generator`].
pub(crate) fn multiply_generator(secrets: &[Scalar]) -> Vec<Option<Point>> {
    match Engine::detect() {
        Some(engine) => parse_points(engine.multiply_generator(secrets)),
        None => portable::multiply_generator(secrets),
    }
}

/// See [`portable::add_generator_multiples`].
pub(crate) fn add_generator_multiples(pairs: &[(Point, Scalar)]) -> Vec<Option<Point>> {
    match Engine::detect() {
        Some(engine) => parse_points(engine.add_generator_multiples(&encode_pairs(pairs))),
        None => portable::add_generator_multiples(pairs),
    }
}

/// See [`portable::compute_sums`].
pub(crate) fn compute_sums(sums: &[Sum]) -> Vec<Option<Point>> {
    match Engine::detect() {
        Some(engine) => {
            parse_points(engine.compute_sums(&Vec::from_iter(sums.iter().map(encode_sum))))
        }
        None => portable::compute_sums(sums),
    }
}

/// See [`portable::is_infinity`].
pub(crate) fn is_infinity(sum: &Sum) -> bool {
    match Engine::detect() {
        Some(engine) => engine.is_infinity(&encode_sum(sum)),
        None => portable::is_infinity(sum),
    }
}

/// See [`portable::decompress_points`].
pub(crate) fn decompress_points(encodings: &[[u8; 33]]) -> Vec<Option<Point>> {
    match Engine::detect().filter(|_| encodings.len() >= MIN_DECOMPRESSION_COUNT) {
        Some(engine) => parse_points(engine.decompress_points(encodings)),
        None => portable::decompress_points(encodings),
    }
}

fn encode_point(point: &Point) -> Coordinates {
    let encoded = point.0.serialize_uncompressed();
    let (coordinates, _) = encoded[1..].as_chunks();
    [coordinates[0], coordinates[1]]
}

fn encode_pairs(pairs: &[(Point, Scalar)]) -> Vec<(Coordinates, Scalar)> {
    (pairs
        .iter()
        .map(|(point, factor)| (encode_point(point), *factor)))
    .collect()
}

fn encode_sum(sum: &Sum) -> lnquorum_avx512::Sum {
    lnquorum_avx512::Sum {
        addend: sum.addend.as_ref().map(encode_point),
        products: encode_pairs(&sum.products),
    }
}

/// libsecp256k1 checks that each result is on the curve, which an arithmetic error would almost
/// certainly violate.
fn parse_points(points: Vec<Option<Coordinates>>) -> Vec<Option<Point>> {
    let parse_point = |coordinates: Coordinates| {
        let mut encoded = [4; 65];
        encoded[1..].copy_from_slice(coordinates.as_flattened());
        Point(PublicKey::from_slice(&encoded).expect("the engine's result is on the curve"))
    };
    (points.into_iter().map(|point| point.map(parse_point))).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::scalar::reduce_scalar;

    proptest! {
        #[test]
        fn both_backends_agree(inputs in prop::collection::vec(any::<[u8; 32]>(), 0..10)) {
            let scalars = Vec::from_iter(inputs.iter().map(reduce_scalar).chain([Scalar::ZERO]));
            let points = portable::multiply_generator(&scalars);
            prop_assert_eq!(&multiply_generator(&scalars), &points);
            let factors = scalars.iter().rev().map(|scalar| -scalar);
            let pairs = Vec::from_iter(points.iter().flatten().copied().zip(factors));
            prop_assert_eq!(add_generator_multiples(&pairs), portable::add_generator_multiples(&pairs));

            let build_sum = |count| Sum { addend: points[count], products: pairs[..count].to_vec() };
            let mut sums = Vec::from_iter((0..=pairs.len()).map(build_sum));
            let (total, products) = (portable::compute_sums(&sums)[pairs.len()], pairs.clone());
            sums.push(Sum { addend: total.map(|point| point.negate()), products });
            let expected = portable::compute_sums(&sums);
            prop_assert_eq!(&compute_sums(&sums), &expected);
            for (sum, point) in sums.iter().zip(expected) {
                prop_assert_eq!(is_infinity(sum), point.is_none());
            }

            let valid = pairs.iter().map(|(point, _)| point.to_compressed());
            let encodings = Vec::from_iter(valid.chain([[2; 33], [5; 33]]));
            prop_assert_eq!(decompress_points(&encodings), portable::decompress_points(&encodings));
        }
    }
}
