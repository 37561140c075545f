//! Conversions to affine coordinates: from projective ones, and from the compressed encoding.

use std::array::from_fn;

use k256::U256;
use k256::elliptic_curve::bigint::Odd;
use zeroize::Zeroizing;

use crate::Coordinates;
use crate::field::{Element, LANE_COUNT, LaneMask, build_lanes};
use crate::point::{AffinePoints, Points};

pub const MODULUS: Odd<U256> =
    Odd::<U256>::from_be_hex("fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f");

/// Whether the time of an inversion may depend on its value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Timing {
    Constant,
    Variable,
}

/// Returns the first `count` points in the lanes of `points`.
#[target_feature(enable = "avx512ifma")]
pub fn encode_points(points: &[Points], count: usize, timing: Timing) -> Vec<Option<Coordinates>> {
    let mut encoded = Vec::with_capacity(points.len() * LANE_COUNT);
    for (points, infinite_lanes) in normalize_points(points, timing) {
        encoded.extend(encode_lanes(&points, infinite_lanes));
    }
    encoded.truncate(count);
    encoded
}

#[target_feature(enable = "avx512ifma")]
fn encode_lanes(
    points: &AffinePoints,
    absent_lanes: LaneMask,
) -> [Option<Coordinates>; LANE_COUNT] {
    let (x, y) = (points.x.encode_lanes(), points.y.encode_lanes());
    from_fn(|lane| (absent_lanes >> lane & 1 == 0).then_some([x[lane], y[lane]]))
}

/// Divides by z with one inversion. Also returns the lanes that have infinity, and no valid result.
#[target_feature(enable = "avx512ifma")]
pub fn normalize_points(points: &[Points], timing: Timing) -> Vec<(AffinePoints, LaneMask)> {
    let one = Element::from_small(1);
    let mut earlier_products = Zeroizing::new(Vec::with_capacity(points.len()));
    let (mut product, mut normalized) = (one, Vec::with_capacity(points.len()));
    for points in points {
        let infinite_lanes = points.z.find_zero_lanes();
        earlier_products.push(product);
        product = product
            .multiply(points.z.blend(infinite_lanes, one))
            .carry();
        normalized.push((AffinePoints { x: one, y: one }, infinite_lanes));
    }
    let mut inverse = invert_lanes(product, timing);
    for (index, (affine, infinite_lanes)) in normalized.iter_mut().enumerate().rev() {
        let Points { x, y, z } = points[index];
        // A lane at infinity gets zero, because its y coordinate depends on the computation.
        let z_inverse = (inverse.multiply(earlier_products[index]).carry())
            .blend(*infinite_lanes, Element::from_small(0));
        inverse = inverse.multiply(z.blend(*infinite_lanes, one)).carry();
        // Only the canonical representatives are independent of z.
        affine.x = x.multiply(z_inverse).carry().canonicalize();
        affine.y = y.multiply(z_inverse).carry().canonicalize();
    }
    normalized
}

/// Inverts the product of all lanes, and multiplies each lane's result by the other seven. No lane
/// may be zero.
#[target_feature(enable = "avx512ifma")]
fn invert_lanes(values: Element, timing: Timing) -> Element {
    let (mut product, mut other_lanes) = (values, Element::from_small(1));
    for distance in [1, 2, 4] {
        let neighbor = product.permute(build_lanes(|lane| (lane ^ distance) as i64));
        product = product.multiply(neighbor).carry();
        other_lanes = other_lanes.multiply(neighbor).carry();
    }
    let product = U256::from_be_slice(&product.encode_lanes()[0]);
    let inverse = match timing {
        Timing::Constant => product.invert_odd_mod(&MODULUS),
        Timing::Variable => product.invert_odd_mod_vartime(&MODULUS),
    };
    let inverse = inverse.expect("a product of nonzero field elements is not zero");
    other_lanes
        .multiply(Element::from_bytes(&inverse.to_be_bytes().into()))
        .carry()
}

/// See [`crate::Engine::decompress_points`].
#[target_feature(enable = "avx512ifma")]
pub fn decompress_points(encodings: &[[u8; 33]]) -> Vec<Option<Coordinates>> {
    let mut points = Vec::with_capacity(encodings.len());
    for chunk in encodings.chunks(LANE_COUNT) {
        let (mut invalid_lanes, mut odd_lanes) = (0, 0);
        let x = Element::from_lanes(from_fn(|lane| {
            let [tag, x @ ..] = &chunk[lane % chunk.len()];
            let is_valid = matches!(tag, 2 | 3) && U256::from_be_slice(x) < *MODULUS;
            invalid_lanes |= u8::from(!is_valid) << lane;
            odd_lanes |= (tag & 1) << lane;
            x
        }));
        let square = x
            .square()
            .carry()
            .multiply(x)
            .add(Element::from_small(7).widen());
        let y = compute_square_root(square.carry());
        invalid_lanes |= !y.square().subtract(square).carry().find_zero_lanes();
        let y = y.negate_lanes(y.find_odd_lanes() ^ odd_lanes);
        points.extend(&encode_lanes(&AffinePoints { x, y }, invalid_lanes)[..chunk.len()]);
    }
    points
}

/// Returns `value^((p + 1) / 4)`, which is a square root if one exists. The addition chain is that
/// of libsecp256k1: `ones_n` is `value^(2^n - 1)`.
#[target_feature(enable = "avx512ifma")]
fn compute_square_root(value: Element) -> Element {
    let ones_2 = append_exponent(&value, 1, &value);
    let ones_3 = append_exponent(&ones_2, 1, &value);
    let ones_6 = append_exponent(&ones_3, 3, &ones_3);
    let ones_9 = append_exponent(&ones_6, 3, &ones_3);
    let ones_11 = append_exponent(&ones_9, 2, &ones_2);
    let ones_22 = append_exponent(&ones_11, 11, &ones_11);
    let ones_44 = append_exponent(&ones_22, 22, &ones_22);
    let ones_88 = append_exponent(&ones_44, 44, &ones_44);
    let ones_176 = append_exponent(&ones_88, 88, &ones_88);
    let ones_220 = append_exponent(&ones_176, 44, &ones_44);
    let ones_223 = append_exponent(&ones_220, 3, &ones_3);
    let root = append_exponent(&append_exponent(&ones_223, 23, &ones_22), 6, &ones_2);
    append_exponent(&root, 2, &Element::from_small(1))
}

/// Returns `upper^(2^bit_count) * lower`.
#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn append_exponent(upper: &Element, bit_count: usize, lower: &Element) -> Element {
    let mut result = *upper;
    for _ in 0..bit_count {
        result = result.square().carry();
    }
    result.multiply(*lower).carry()
}
