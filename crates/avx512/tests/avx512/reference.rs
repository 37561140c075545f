//! Checks each function against libsecp256k1 and `k256`. The fuzzer includes this file too.

use bitcoin::secp256k1::{self, PublicKey, Secp256k1, SecretKey};
use k256::elliptic_curve::point::AffineCoordinates;
use k256::{ProjectivePoint, Scalar};
use lnquorum_avx512::{Coordinates, Engine, Sum};

/// A sum in which each point is given as its factor of the generator, with zero for no addend.
pub type SumLogarithms = (Scalar, Vec<(Scalar, Scalar)>);

pub fn encode_key(key: PublicKey) -> Coordinates {
    let encoded = key.serialize_uncompressed();
    encoded[1..].as_chunks().0.try_into().unwrap()
}

fn derive_key(secret: &Scalar) -> Option<PublicKey> {
    let secret = SecretKey::from_slice(&secret.to_bytes()).ok()?;
    Some(secret.public_key(&Secp256k1::signing_only()))
}

/// Returns `secret * G` by `k256`.
pub fn derive_point(secret: &Scalar) -> Option<Coordinates> {
    let point = ProjectivePoint::mul_by_generator(secret).to_affine();
    (*secret != Scalar::ZERO).then(|| [point.x().into(), point.y().into()])
}

fn assert_point(actual: Option<Coordinates>, by_libsecp256k1: Option<PublicKey>, secret: &Scalar) {
    assert_eq!(actual, by_libsecp256k1.map(encode_key), "{secret:?}");
    assert_eq!(actual, derive_point(secret), "{secret:?}");
}

pub fn check_generator(engine: Engine, secrets: &[Scalar]) {
    let points = engine.multiply_generator(secrets);
    assert_eq!(points.len(), secrets.len());
    for (point, secret) in points.into_iter().zip(secrets) {
        assert_point(point, derive_key(secret), secret);
    }
}

/// Each pair is a point's factor of the generator, and a tweak. Infinity is no input, and is left out.
pub fn check_tweaks(engine: Engine, pairs: &[(Scalar, Scalar)]) {
    let pairs = Vec::from_iter(
        pairs
            .iter()
            .filter_map(|pair| Some((derive_key(&pair.0)?, pair))),
    );
    let inputs = Vec::from_iter(pairs.iter().map(|(key, pair)| (encode_key(*key), pair.1)));
    let points = engine.add_generator_multiples(&inputs);
    assert_eq!(points.len(), inputs.len());
    for (point, (key, (secret, tweak))) in points.into_iter().zip(pairs) {
        let expected = key.add_exp_tweak(&Secp256k1::verification_only(), &convert_scalar(tweak));
        assert_point(point, expected.ok(), &(secret + tweak));
    }
}

pub fn check_sums(engine: Engine, sums: &[SumLogarithms]) {
    let (context, mut inputs, mut expected) = (Secp256k1::verification_only(), vec![], vec![]);
    for (addend, products) in sums {
        let (mut summands, mut logarithm) = (Vec::from_iter(derive_key(addend)), *addend);
        let mut sum = Sum {
            addend: summands.first().copied().map(encode_key),
            products: vec![],
        };
        for (secret, factor) in products {
            let Some(key) = derive_key(secret) else {
                continue;
            };
            sum.products.push((encode_key(key), *factor));
            summands.extend(key.mul_tweak(&context, &convert_scalar(factor)));
            logarithm += secret * factor;
        }
        inputs.push(sum);
        expected.push((
            PublicKey::combine_keys(&Vec::from_iter(&summands)).ok(),
            logarithm,
        ));
    }
    let points = engine.compute_sums(&inputs);
    assert_eq!(points.len(), sums.len());
    for ((point, (key, logarithm)), sum) in points.into_iter().zip(expected).zip(&inputs) {
        assert_eq!(engine.is_infinity(sum), key.is_none());
        assert_point(point, key, &logarithm);
    }
}

pub fn check_decompression(engine: Engine, encodings: &[[u8; 33]]) {
    let parse = |encoding: &[u8; 33]| PublicKey::from_slice(encoding).ok().map(encode_key);
    assert_eq!(
        engine.decompress_points(encodings),
        Vec::from_iter(encodings.iter().map(parse))
    );
}

pub fn convert_scalar(scalar: &Scalar) -> secp256k1::Scalar {
    secp256k1::Scalar::from_be_bytes(scalar.to_bytes().into()).unwrap()
}
