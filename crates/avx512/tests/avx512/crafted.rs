//! Points that a peer can choose without knowing their logarithms, compared with libsecp256k1.

use std::sync::LazyLock;

use bitcoin::secp256k1::{PublicKey, Secp256k1, VerifyOnly};
use k256::elliptic_curve::ops::Reduce;
use k256::elliptic_curve::{Field, PrimeField};
use k256::{Scalar, U256};
use lnquorum_avx512::{Engine, Sum};

use crate::detect_engine;
use crate::reference::{check_decompression, convert_scalar, encode_key};

static CONTEXT: LazyLock<Secp256k1<VerifyOnly>> = LazyLock::new(Secp256k1::verification_only);

const LAMBDA: U256 =
    U256::from_be_hex("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");

/// The x coordinate of a point with y = 1.
const UNIT_Y_X: U256 =
    U256::from_be_hex("1fe1e5ef3fceb5c135ab7741333ce5a6e80d68167653f6b2b24bcbcfaaaff507");

type KeySum = (Option<PublicKey>, Vec<(PublicKey, Scalar)>);

fn encode_x(tag: u8, x: U256) -> [u8; 33] {
    let mut encoding = [tag; 33];
    encoding[1..].copy_from_slice(&x.to_be_bytes());
    encoding
}

/// Lists the points whose x has limbs 1 to 4 each all zeros or all ones, and those with y = 1 or -1.
fn list_extreme_keys() -> Vec<PublicKey> {
    let mut keys = Vec::new();
    for limb_bits in 0..16 {
        let limbs = (1..5).filter(|limb| limb_bits >> (limb - 1) & 1 == 1);
        let upper = limbs.fold(U256::ZERO, |x, limb| {
            x | U256::from((1u64 << 52) - 1).shl_vartime(52 * limb)
        });
        // The second start is limb 0 of p.
        for (tag, start, step) in [(2, 0, 1), (3, (1 << 52) - 0x1_0000_03D1, -1)] {
            let candidates = (0..64i64).map(|count| (start + step * count) as u64);
            let encodings = candidates.map(|low| encode_x(tag, upper | U256::from(low)));
            keys.extend(
                encodings
                    .flat_map(|bytes| PublicKey::from_slice(&bytes))
                    .take(1),
            );
        }
    }
    keys.extend([2, 3].map(|tag| PublicKey::from_slice(&encode_x(tag, UNIT_Y_X)).unwrap()));
    assert_eq!(keys.len(), 34);
    keys
}

/// Lists `a + b * LAMBDA` for small `a` and `b`, whose halves are the largest or the smallest.
fn list_split_factors() -> Vec<Scalar> {
    let list_small = || (0..7u32).map(|value| Scalar::from(value) - Scalar::from(3u32));
    let lambda = Scalar::reduce(&LAMBDA);
    (list_small().flat_map(|a| list_small().map(move |b| a + b * lambda))).collect()
}

fn multiply_key(key: &PublicKey, factor: &Scalar) -> Option<PublicKey> {
    key.mul_tweak(&CONTEXT, &convert_scalar(factor)).ok()
}

fn compute_expected((addend, products): &KeySum) -> Option<PublicKey> {
    let products = (products.iter()).filter_map(|(key, factor)| multiply_key(key, factor));
    let summands = Vec::from_iter(products.chain(*addend));
    PublicKey::combine_keys(&Vec::from_iter(&summands)).ok()
}

/// Checks `sums` in batches of 1 to 9, which take both ways of joining the windows.
fn check_key_sums(engine: Engine, sums: &[KeySum]) {
    let expected = Vec::from_iter(sums.iter().map(|sum| compute_expected(sum).map(encode_key)));
    let inputs = Vec::from_iter(sums.iter().map(|(addend, products)| Sum {
        addend: addend.map(encode_key),
        products: Vec::from_iter(
            (products.iter()).map(|(key, factor)| (encode_key(*key), *factor)),
        ),
    }));
    for batch_size in 1..=9 {
        let points = (inputs.chunks(batch_size)).flat_map(|batch| engine.compute_sums(batch));
        assert_eq!(Vec::from_iter(points), expected, "{batch_size}");
    }
    for (sum, point) in inputs.iter().zip(expected) {
        assert_eq!(engine.is_infinity(sum), point.is_none());
    }
}

#[test]
fn points_with_extreme_coordinates_match_libsecp256k1() {
    let Some(engine) = detect_engine() else {
        return;
    };
    let large = Scalar::from(3u32).pow_vartime([999]);
    let factors = [list_split_factors(), vec![Scalar::TWO_INV, large]].concat();
    for key in list_extreme_keys() {
        let sums = (factors.iter()).map(|factor| (Some(key), vec![(key, *factor)]));
        check_key_sums(engine, &Vec::from_iter(sums));
        let pairs = Vec::from_iter(factors.iter().map(|factor| (encode_key(key), *factor)));
        let expected = (factors.iter())
            .map(|factor| key.add_exp_tweak(&CONTEXT, &convert_scalar(factor)))
            .map(|key| key.ok().map(encode_key));
        assert_eq!(
            engine.add_generator_multiples(&pairs),
            Vec::from_iter(expected)
        );
    }
}

/// `LAMBDA * key` has the y of `key`. Small multiples equal the table entries of `key`.
#[test]
fn related_points_match_libsecp256k1() {
    let Some(engine) = detect_engine() else {
        return;
    };
    let factor = Scalar::from(5u32).pow_vartime([999]);
    for key in list_extreme_keys().into_iter().step_by(11) {
        let mut sums = Vec::new();
        for ratio in list_split_factors() {
            let Some(other) = multiply_key(&key, &ratio) else {
                continue;
            };
            sums.push((None, vec![(key, factor), (other, factor)]));
            sums.push((None, vec![(key, -ratio * factor), (other, factor)]));
            sums.push((Some(other), vec![(key, -ratio)]));
        }
        check_key_sums(engine, &sums);
    }
}

/// A commitment with the most HTLCs gives a sum of this length.
#[test]
fn long_sum_is_infinity_only_without_an_altered_factor() {
    let Some(engine) = detect_engine() else {
        return;
    };
    let factors = (1..1000).map(|exponent| Scalar::from(7u32).pow_vartime([exponent]));
    let products = Vec::from_iter(list_extreme_keys().into_iter().cycle().zip(factors));
    let total = compute_expected(&(None, products.clone())).unwrap();
    let valid = (Some(total.negate(&CONTEXT)), products);
    let mut altered = valid.clone();
    altered.1[998].1 += Scalar::ONE;
    assert!(compute_expected(&valid).is_none() && compute_expected(&altered).is_some());
    check_key_sums(engine, &[valid, altered]);
}

#[test]
fn invalid_encoding_affects_only_its_lane() {
    let Some(engine) = detect_engine() else {
        return;
    };
    let valid = Vec::from_iter(list_extreme_keys().iter().map(PublicKey::serialize));
    let modulus = U256::MAX - U256::from(0x1_0000_03D0u64);
    // The curve has x = 1, which equals p + 1, but neither x = 0 nor x = 5.
    let invalid_xs = [U256::ZERO, U256::from(5u8), modulus, modulus + U256::ONE];
    let invalid_tags = [0, 1, 4, 6, 7, 0x82].map(|tag| encode_x(tag, U256::ONE));
    check_decompression(engine, &valid);
    for invalid in (invalid_xs.map(|x| encode_x(2, x)).into_iter()).chain(invalid_tags) {
        assert!(PublicKey::from_slice(&invalid).is_err());
        for count in 1..=17 {
            for index in 0..count {
                let mut encodings = valid[count..2 * count].to_vec();
                encodings[index] = invalid;
                check_decompression(engine, &encodings);
            }
        }
    }
}
