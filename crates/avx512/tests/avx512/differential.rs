//! Random and extreme inputs in batches of every size, compared with the libraries.

use k256::elliptic_curve::ops::Reduce;
use k256::elliptic_curve::{Field, PrimeField};
use k256::{Scalar, U256};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::detect_engine;
use crate::reference::*;

fn compute_power(base: u32, exponent: u64) -> Scalar {
    Scalar::from(base).pow_vartime([exponent])
}

/// Draws from few enough values that points are often equal or opposite, and sums infinity.
fn draw_edge_scalar() -> impl Strategy<Value = Scalar> {
    let lambda = Scalar::reduce(&U256::from_be_hex(
        "5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72",
    ));
    let small = || (0..5u32).prop_map(|value| Scalar::from(value) - Scalar::from(2u32));
    let base = prop_oneof![
        4 => Just(Scalar::ONE),
        1 => Just(lambda),
        1 => Just(Scalar::TWO_INV),
        // Its digits are all 0, and those of its negation all 63 but for the reduction.
        1 => Just((Scalar::ONE - compute_power(64, 43)) * Scalar::TWO_INV),
        1 => (0..256u64).prop_map(|exponent| compute_power(2, exponent)),
    ];
    (base, small(), small()).prop_map(|(base, factor, offset)| base * factor + offset)
}

fn draw_scalar() -> impl Strategy<Value = Scalar> {
    let reduce = |bytes: [u8; 32]| Scalar::reduce(&U256::from_be_slice(&bytes));
    prop_oneof![
        any::<[u8; 32]>().prop_map(reduce),
        prop::array::uniform32(prop_oneof![Just(0), Just(0xFF)]).prop_map(reduce),
        any::<u128>().prop_map(Scalar::from),
        draw_edge_scalar(),
    ]
}

fn draw_sums<S: Strategy<Value = Scalar>>(
    draw: fn() -> S,
) -> impl Strategy<Value = Vec<SumLogarithms>> {
    vec((draw(), vec((draw(), draw()), 0..4)), 0..14)
}

fn draw_encoding() -> impl Strategy<Value = [u8; 33]> {
    let modulus = U256::MAX - U256::from(0x1_0000_03D0u64);
    let x = prop_oneof![
        any::<[u8; 32]>().prop_map(|bytes| U256::from_be_slice(&bytes)),
        (0..8u8).prop_map(U256::from),
        (0..16u8).prop_map(move |offset| modulus - U256::from(8u8) + U256::from(offset)),
        Just(U256::MAX),
    ];
    (prop_oneof![4 => 2..4u8, 1 => 0..8u8, 1 => any::<u8>()], x).prop_map(|(tag, x)| {
        let mut encoding = [tag; 33];
        encoding[1..].copy_from_slice(&x.to_be_bytes());
        encoding
    })
}

#[test]
fn every_generator_table_entry_matches_the_libraries() {
    let Some(engine) = detect_engine() else {
        return;
    };
    let offset = (compute_power(64, 43) - Scalar::ONE) * Scalar::TWO_INV;
    for window in 0..43 {
        let digits = (0..64u32).map(|digit| Scalar::from(digit) * compute_power(64, window));
        check_generator(
            engine,
            &Vec::from_iter(digits.map(|digits| digits - offset)),
        );
    }
}

#[test]
fn cancelling_and_equal_summands_match_the_libraries() {
    let Some(engine) = detect_engine() else {
        return;
    };
    let (zero, a, b) = (Scalar::ZERO, compute_power(3, 999), compute_power(5, 999));
    let sums = [
        (zero, vec![]),
        (a, vec![]),
        (a, vec![(b, zero)]),
        (a * b, vec![(a, b)]),
        (-a * b, vec![(a, b)]),
        (zero, vec![(a, b), (a, b)]),
        (zero, vec![(a, b), (-a, b)]),
        (zero, vec![(a, b), (a, -b)]),
        (a, vec![(a, b), (b, -a)]),
    ];
    let tweaks = [
        (a, a),
        (a, -a),
        (a, zero),
        (a, b),
        (-b, b),
        (b, b),
        (b, zero),
        (b, a),
        (a, -a),
    ];
    let secrets = [zero, a, zero, zero, Scalar::ONE, -Scalar::ONE, -a, b, zero];
    for start in 0..sums.len() {
        for end in start..=sums.len() {
            check_sums(engine, &sums[start..end]);
            check_tweaks(engine, &tweaks[start..end]);
            check_generator(engine, &secrets[start..end]);
        }
    }
}

proptest! {
    #[test]
    fn generator_multiples_match_the_libraries(secrets in vec(draw_scalar(), 0..20)) {
        detect_engine().inspect(|engine| check_generator(*engine, &secrets));
    }

    #[test]
    fn tweaks_match_the_libraries(pairs in vec((draw_scalar(), draw_scalar()), 0..20)) {
        detect_engine().inspect(|engine| check_tweaks(*engine, &pairs));
    }

    #[test]
    fn sums_match_the_libraries(sums in draw_sums(draw_scalar)) {
        detect_engine().inspect(|engine| check_sums(*engine, &sums));
    }

    #[test]
    fn sums_of_related_points_match_the_libraries(sums in draw_sums(draw_edge_scalar)) {
        detect_engine().inspect(|engine| check_sums(*engine, &sums));
    }

    #[test]
    fn decompression_matches_libsecp256k1(encodings in vec(draw_encoding(), 0..20)) {
        detect_engine().inspect(|engine| check_decompression(*engine, &encodings));
    }
}
