//! Multiples of the generator, as sums of one table entry for each window.
//!
//! Control flow and addresses depend only on the number of factors. Fewer than eight factors each
//! take several lanes, which sum different windows.

use std::array::from_fn;
use std::sync::{LazyLock, OnceLock};

use k256::elliptic_curve::point::AffineCoordinates;
use k256::elliptic_curve::{Field, PrimeField};
use k256::{ProjectivePoint, Scalar, U256};
use zeroize::Zeroizing;

use crate::Coordinates;
use crate::affine::{Timing, encode_points, normalize_points};
use crate::erasure::run_and_erase;
use crate::field::{LANE_COUNT, LaneMask, build_lanes};
use crate::pair::PointPair;
use crate::point::{AffinePoints, Points};
use crate::window::{Digits, Table, WINDOW_BITS, build_table, extract_digit};

const WINDOW_COUNT: usize = 256_usize.div_ceil(WINDOW_BITS);

/// Row `i` is the table of `64^i * G / 2`. All rows take 108 KiB.
static ROWS: OnceLock<Vec<Table<AffinePoints>>> = OnceLock::new();

/// `(64^43 - 1) / 2`. With it added to a factor, the digits select `factor * G` from [`ROWS`].
static DIGIT_OFFSET: LazyLock<Scalar> = LazyLock::new(|| {
    (Scalar::from(64u32).pow_vartime([WINDOW_COUNT as u64]) - Scalar::ONE) * Scalar::TWO_INV
});

/// See [`crate::Engine::multiply_generator`].
#[target_feature(enable = "avx512ifma")]
pub fn multiply_secrets(secrets: &[Scalar]) -> Vec<Option<Coordinates>> {
    let rows = ROWS.get_or_init(|| build_rows());
    run_and_erase(|| {
        let chunks = secrets.chunks(LANE_COUNT);
        let mut products = Zeroizing::new(Vec::with_capacity(chunks.len()));
        for chunk in chunks {
            products.push(multiply_chunk(rows, chunk));
        }
        // A projective z coordinate reveals bits of the factor.
        encode_points(&products, secrets.len(), Timing::Constant)
    })
}

/// See [`crate::Engine::add_generator_multiples`].
#[target_feature(enable = "avx512ifma")]
pub fn add_multiples(pairs: &[(Coordinates, Scalar)]) -> Vec<Option<Coordinates>> {
    let rows = ROWS.get_or_init(|| build_rows());
    let sums = Vec::from_iter(pairs.chunks(LANE_COUNT).map(|chunk| {
        let factors: [_; LANE_COUNT] = from_fn(|lane| chunk[lane % chunk.len()].1);
        let addends = Points::from_lanes(from_fn(|lane| chunk.get(lane).map(|pair| &pair.0)));
        multiply_chunk(rows, &factors[..chunk.len()]).add(&addends)
    }));
    encode_points(&sums, pairs.len(), Timing::Variable)
}

/// Returns `factors[i] * G` in lane `i`, for one to eight factors. The other lanes have points on
/// the curve.
#[target_feature(enable = "avx512ifma")]
fn multiply_chunk(rows: &[Table<AffinePoints>], factors: &[Scalar]) -> Points {
    // The lanes form groups of `width`, with one lane for each factor.
    let width = factors.len().next_power_of_two();
    let group_count = LANE_COUNT / width;
    let build_mask =
        |group: usize, count: usize| (((1 << (count * width)) - 1) << (group * width)) as LaneMask;
    let mut words = [[0; 4]; LANE_COUNT];
    for (words, factor) in words.iter_mut().zip(factors) {
        *words = U256::from(*factor + *DIGIT_OFFSET).to_words();
    }
    let mut sum = Points::build_infinity();
    for (step, rows) in rows.chunks(group_count).enumerate() {
        let digits = build_lanes(|lane| {
            let window = step * group_count + (lane >> width.ilog2());
            extract_digit(&words[lane & (width - 1)], window)
        });
        let tables = (rows.iter().enumerate()).map(|(group, row)| (build_mask(group, 1), row));
        let entries = Digits::new(digits).look_up_affine(tables);
        sum = match step {
            0 => entries.to_projective(),
            _ => sum.blend(build_mask(0, rows.len()), &sum.add_affine(&entries)),
        };
    }
    for level in width.ilog2()..LANE_COUNT.ilog2() {
        sum = sum.add(&sum.permute(build_lanes(|lane| (lane ^ 1 << level) as i64)));
    }
    sum
}

#[target_feature(enable = "avx512ifma")]
fn build_rows() -> Vec<Table<AffinePoints>> {
    let half = (ProjectivePoint::GENERATOR * Scalar::TWO_INV).to_affine();
    let mut base = Points::from_coordinates(&[half.x().into(), half.y().into()]);
    let mut entries = Vec::new();
    for _ in 0..WINDOW_COUNT {
        entries.extend(build_table(&base));
        base = PointPair::from_lane([&base; 2], 0)
            .double_repeatedly(WINDOW_BITS)
            .to_points();
    }
    let entries = normalize_points(&entries, Timing::Variable);
    let entries = Vec::from_iter(entries.into_iter().map(|(points, _)| points));
    entries.as_chunks().0.to_vec()
}
