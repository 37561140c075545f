//! Sums of products of public points and factors.
//!
//! Each factor is split into two halves of 128 bits. The lanes first hold the windows of one sum,
//! and add up one table entry for each half. Horner's rule then joins the windows, for up to eight
//! sums at once.

use std::array::from_fn;
use std::sync::LazyLock;

use k256::elliptic_curve::ops::Reduce;
use k256::elliptic_curve::{Field, PrimeField};
use k256::{Scalar, U256};

use crate::affine::{Timing, encode_points};
use crate::field::{Element, LANE_COUNT, build_lanes};
use crate::pair::PointPair;
use crate::point::Points;
use crate::window::{Digits, WINDOW_BITS, build_table, extract_digit};
use crate::{Coordinates, Sum};

const WINDOW_COUNT: usize = 22;

/// Up to this many sums, [`PointPair`] is faster than one lane for each.
const MAX_PAIRED_SUM_COUNT: usize = 4;

/// The endomorphism is `LAMBDA * (x, y) = (BETA * x, y)`. All constants are those of libsecp256k1's
/// `secp256k1_scalar_split_lambda`, which has the proof that each half is below 2^128.
const LAMBDA: U256 =
    U256::from_be_hex("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");
const BETA: U256 =
    U256::from_be_hex("7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee");
const MINUS_B1: u128 = 0xe4437ed6010e88286f547fa90abfe4c3;
const B2: u128 = 0x3086d221a7d46bcde86c90e49284eb15;
const G1: U256 =
    U256::from_be_hex("3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031");
const G2: U256 =
    U256::from_be_hex("e4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71");

/// `64^22 / 2`. The digits of `half + DIGIT_OFFSET` multiply a point by `2 * half + 1`.
static DIGIT_OFFSET: LazyLock<Scalar> =
    LazyLock::new(|| Scalar::from(64u32).pow_vartime([WINDOW_COUNT as u64]) * Scalar::TWO_INV);

/// The sum of the table entries of window `8i + j` is in lane `j` of element `i`.
type Windows = [Points; WINDOW_COUNT.div_ceil(LANE_COUNT)];

/// See [`crate::Engine::compute_sums`].
#[target_feature(enable = "avx512ifma")]
pub fn compute_sums(sums: &[Sum]) -> Vec<Option<Coordinates>> {
    let results = Vec::from_iter(sums.chunks(LANE_COUNT).map(|chunk| compute_chunk(chunk)));
    encode_points(&results, sums.len(), Timing::Variable)
}

/// See [`crate::Engine::is_infinity`].
#[target_feature(enable = "avx512ifma")]
pub fn is_infinity(sum: &Sum) -> bool {
    let result = compute_chunk(std::slice::from_ref(sum));
    // No point has y = 0. An error that zeroes all coordinates must not validate a signature.
    result.z.find_zero_lanes() & !result.y.find_zero_lanes() & 1 == 1
}

/// Returns the value of `sums[i]` in lane `i`, for one to eight sums.
#[target_feature(enable = "avx512ifma")]
fn compute_chunk(sums: &[Sum]) -> Points {
    let windows = Vec::from_iter(sums.iter().map(|sum| sum_windows(&sum.products)));
    let addends = Points::from_lanes(from_fn(|lane| sums.get(lane)?.addend.as_ref()));
    match sums.len() <= MAX_PAIRED_SUM_COUNT {
        true => join_windows_in_pairs(&windows).add(&addends),
        false => join_windows_in_lanes(&windows).add(&addends),
    }
}

/// Returns the digits of `a` and `b`, for `factor = a + b * LAMBDA`.
fn split_factor(factor: &Scalar) -> [[u64; 4]; 2] {
    let lambda = Scalar::reduce(&LAMBDA);
    // The digits double each half and add one.
    let target = (factor - &Scalar::ONE - lambda) * Scalar::TWO_INV;
    let project = |constant| {
        // The product divided by 2^384, and rounded.
        let [_, fraction, low, high] = U256::from(target).widening_mul(constant).1.to_words();
        Scalar::from(u128::from(high) << 64 | u128::from(low)) + Scalar::from(fraction >> 63)
    };
    let second = project(&G1) * Scalar::from(MINUS_B1) - project(&G2) * Scalar::from(B2);
    [target - second * lambda, second].map(|half| {
        let digits = U256::from(half + *DIGIT_OFFSET);
        debug_assert!(digits.bit_width() as usize <= WINDOW_COUNT * WINDOW_BITS);
        digits.to_words()
    })
}

#[target_feature(enable = "avx512ifma")]
fn sum_windows(products: &[(Coordinates, Scalar)]) -> Windows {
    let beta = Element::from_bytes(&BETA.to_be_bytes().into());
    let mut windows: Windows = from_fn(|_| Points::build_infinity());
    for (product_index, (point, factor)) in products.iter().enumerate() {
        let (table, halves) = (
            build_table(&Points::from_coordinates(point)),
            split_factor(factor),
        );
        for (index, sum) in windows.iter_mut().enumerate() {
            let look_up = |words| {
                let digits = build_lanes(|lane| extract_digit(words, index * LANE_COUNT + lane));
                Digits::new(digits).look_up(&table)
            };
            let (first, mut second) = (look_up(&halves[0]), look_up(&halves[1]));
            second.x = second.x.multiply(beta).carry();
            let entries = first.add(&second);
            *sum = if product_index == 0 {
                entries
            } else {
                sum.add(&entries)
            };
        }
    }
    windows
}

/// Returns the value of `sums[i]` in lane `i`, and infinity in the other lanes.
#[target_feature(enable = "avx512ifma")]
fn join_windows_in_lanes(sums: &[Windows]) -> Points {
    let gather_window = |window: usize| {
        let mut points = Points::build_infinity();
        for (lane, windows) in sums.iter().enumerate() {
            let point = windows[window / LANE_COUNT].broadcast_lane(window % LANE_COUNT);
            points = points.blend(1 << lane, &point);
        }
        points
    };
    let mut result = gather_window(WINDOW_COUNT - 1);
    for window in (0..WINDOW_COUNT - 1).rev() {
        for _ in 0..WINDOW_BITS {
            result = result.double();
        }
        result = result.add(&gather_window(window));
    }
    result
}

/// [`join_windows_in_lanes`], for two sums at a time. The other lanes have points on the curve.
#[target_feature(enable = "avx512ifma")]
fn join_windows_in_pairs(sums: &[Windows]) -> Points {
    let mut results = Points::build_infinity();
    for (index, pair) in sums.chunks(2).enumerate() {
        let gather_window = |window: usize| {
            let points = [&pair[0], &pair[pair.len() - 1]].map(|sum| &sum[window / LANE_COUNT]);
            PointPair::from_lane(points, window % LANE_COUNT)
        };
        let mut result = gather_window(WINDOW_COUNT - 1);
        for window in (0..WINDOW_COUNT - 1).rev() {
            result = result
                .double_repeatedly(WINDOW_BITS)
                .add(&gather_window(window));
        }
        results = results.blend(0b11 << (2 * index), &result.to_points());
    }
    results
}
