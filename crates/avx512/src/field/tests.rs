//! Compares each operation with 512-bit integer arithmetic, on limbs at and near their bounds.

#![allow(unsafe_code, reason = "the tests enter code that needs AVX-512 IFMA")]

use k256::elliptic_curve::bigint::{NonZero, U512};
use proptest::prelude::*;

use super::*;
use crate::Engine;
use crate::affine::MODULUS;

type Lanes = [[i64; LIMB_COUNT]; LANE_COUNT];

fn get_modulus() -> NonZero<U512> {
    NonZero::new(MODULUS.get().resize()).unwrap()
}

/// Returns the value of signed `limbs` below p.
fn evaluate_limbs(limbs: [i64; LIMB_COUNT]) -> U512 {
    let padding = get_modulus().shl_vartime(32);
    let sum = (0..).zip(limbs).fold(padding, |sum, (index, limb)| {
        let term = U512::from(limb.unsigned_abs()).shl_vartime(52 * index);
        if limb < 0 { sum - term } else { sum + term }
    });
    sum.rem_vartime(&get_modulus())
}

#[target_feature(enable = "avx512ifma")]
fn load_limbs(lanes: Lanes) -> [__m512i; LIMB_COUNT] {
    from_fn(|limb| build_vector(from_fn(|lane| lanes[lane][limb])))
}

/// Asserts that `element` keeps the bounds of its type, and has the value `expected(lane)`.
#[target_feature(enable = "avx512ifma")]
fn assert_element(element: Element, expected: impl Fn(usize) -> U512) {
    let (limbs, encoded) = (element.0.map(list_lanes), element.encode_lanes());
    for (lane, bytes) in encoded.iter().enumerate() {
        assert!(limbs.iter().all(|limb| limb[lane] < 1 << 52) && limbs[4][lane] < 1 << 50);
        let expected = expected(lane);
        assert_eq!(U256::from_be_slice(bytes).resize(), expected);
        assert_eq!(
            element.find_zero_lanes() >> lane & 1 == 1,
            expected == U512::ZERO
        );
        assert_eq!(
            element.find_odd_lanes() >> lane & 1 == 1,
            expected.bit_vartime(0)
        );
    }
}

#[target_feature(enable = "avx512ifma")]
fn assert_product(product: Unreduced, expected: impl Fn(usize) -> U512) {
    let bound = u64::from(product.magnitude) << 52;
    assert!(
        product
            .limbs
            .map(list_lanes)
            .as_flattened()
            .iter()
            .all(|limb| *limb <= bound)
    );
    assert_element(product.carry(), expected);
}

#[target_feature(enable = "avx512ifma")]
fn check_elements(first: Lanes, second: Lanes) {
    let (a, b, p) = (
        Element(load_limbs(first)),
        Element(load_limbs(second)),
        get_modulus(),
    );
    let (x, y) = (first.map(evaluate_limbs), second.map(evaluate_limbs));
    assert_element(a, |lane| x[lane]);
    assert_element(a.add(b), |lane| x[lane].add_mod(&y[lane], &p));
    assert_element(a.negate_lanes(0xFF), |lane| x[lane].neg_mod(&p));
    assert_product(a.multiply(b), |lane| x[lane].mul_mod_vartime(&y[lane], &p));
    assert_product(a.square(), |lane| x[lane].square_mod_vartime(&p));
    assert_product(Element::sum_products([a, a], [b, b]), |lane| {
        (x[lane].square_mod_vartime(&p)).add_mod(&y[lane].square_mod_vartime(&p), &p)
    });
}

#[target_feature(enable = "avx512ifma")]
fn check_carry(lanes: Lanes) {
    let unreduced = Unreduced {
        limbs: load_limbs(lanes),
        magnitude: MAX_MAGNITUDE,
    };
    assert_element(unreduced.carry(), |lane| evaluate_limbs(lanes[lane]));
}

/// Draws an element whose limbs are random or extreme, or one within 2 of a multiple of p or 2^256.
fn draw_element() -> impl Strategy<Value = [i64; LIMB_COUNT]> {
    let limb = prop_oneof![0..=LIMB_MASK, 0..2i64, LIMB_MASK - 1..=LIMB_MASK];
    let top_limb = prop_oneof![
        0..1i64 << 50,
        0..2i64,
        Just(TOP_LIMB_MASK),
        Just((1 << 50) - 1)
    ];
    let by_limb = (prop::array::uniform4(limb), top_limb);
    let near_multiple =
        (1..=4i64, 0..=4i64, 0..5i64).prop_map(|(multiple, fold_count, distance)| {
            let low = (LIMB_MASK - 1 - fold_count * FOLD_FACTOR + distance).min(LIMB_MASK);
            [low, LIMB_MASK, LIMB_MASK, LIMB_MASK, (multiple << 48) - 1]
        });
    prop_oneof![
        by_limb.prop_map(|([a, b, c, d], e)| [a, b, c, d, e]),
        near_multiple
    ]
}

fn draw_unreduced() -> impl Strategy<Value = [i64; LIMB_COUNT]> {
    let bound = i64::from(MAX_MAGNITUDE) << 52;
    let near_limb = (-2..=2i64, -1..=1i64).prop_map(|(count, offset)| (count << 52) + offset);
    prop::array::uniform5(prop_oneof![
        -bound..=bound,
        Just(-bound),
        Just(bound),
        near_limb
    ])
}

proptest! {
    #[test]
    fn element_operations_match_integer_arithmetic(
        first in prop::array::uniform8(draw_element()),
        second in prop::array::uniform8(draw_element()),
    ) {
        if Engine::detect().is_some() {
            // SAFETY: the CPU has the features.
            unsafe { check_elements(first, second) }
        }
    }

    #[test]
    fn carry_keeps_the_value_of_signed_limbs(lanes in prop::array::uniform8(draw_unreduced())) {
        if Engine::detect().is_some() {
            // SAFETY: the CPU has the features.
            unsafe { check_carry(lanes) }
        }
    }
}
