//! Windows of six bits. The digit `d` stands for the odd factor `2d - 63`, so no digit selects
//! infinity, and a table needs only the 32 positive multiples.
//!
//! With `n` windows, the digits of `D` therefore multiply a point by `2D - (64^n - 1)`.

use std::arch::x86_64::*;

use crate::field::{Element, LaneMask};
use crate::pair::PointPair;
use crate::point::{AffinePoints, Points};

pub const WINDOW_BITS: usize = 6;

/// Lane `i` of element `j` is `(2 * (8j + i) + 1)` times the table's point.
pub type Table<T> = [T; 4];

/// Returns digit `window` of the little-endian integer `words`, in constant time.
#[inline]
pub fn extract_digit(words: &[u64; 4], window: usize) -> i64 {
    let (index, shift) = (window * WINDOW_BITS / 64, window * WINDOW_BITS % 64);
    let get_word = |index| u128::from(words.get(index).copied().unwrap_or(0));
    ((get_word(index) | get_word(index + 1) << 64) >> shift) as i64 & 63
}

/// Returns the table of `point`, which has one point in all lanes.
#[target_feature(enable = "avx512ifma")]
pub fn build_table(point: &Points) -> Table<Points> {
    let (mut first, mut power) = (*point, PointPair::from_lane([point; 2], 0));
    for lanes_with_bit in [0b1010_1010, 0b1100_1100, 0b1111_0000] {
        power = power.double_repeatedly(1);
        first = first.blend(lanes_with_bit, &first.add(&power.to_points()));
    }
    let stride = power.double_repeatedly(1).to_points();
    let second = first.add(&stride);
    let third = second.add(&stride);
    [first, second, third, third.add(&stride)]
}

/// One digit in each lane, as a table index and a sign. No method branches on it.
#[derive(Clone, Copy)]
pub struct Digits {
    indexes: __m512i,
    negative_lanes: LaneMask,
}

impl Digits {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn new(digits: __m512i) -> Self {
        let negative_lanes = _mm512_testn_epi64_mask(digits, _mm512_set1_epi64(32));
        let indexes = _mm512_mask_xor_epi64(digits, negative_lanes, digits, _mm512_set1_epi64(31));
        Self {
            indexes,
            negative_lanes,
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn look_up(self, [a, b, c, d]: &Table<Points>) -> Points {
        Points {
            x: Element::look_up([&a.x, &b.x, &c.x, &d.x], self.indexes),
            y: Element::look_up([&a.y, &b.y, &c.y, &d.y], self.indexes)
                .negate_lanes(self.negative_lanes),
            z: Element::look_up([&a.z, &b.z, &c.z, &d.z], self.indexes),
        }
    }

    /// Looks up the lanes of each mask in its table.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn look_up_affine<'a>(
        self,
        tables: impl Iterator<Item = (LaneMask, &'a Table<AffinePoints>)>,
    ) -> AffinePoints {
        let (mut x, mut y) = (Element::from_small(0), Element::from_small(0));
        for (mask, [a, b, c, d]) in tables {
            x = x.blend(
                mask,
                Element::look_up([&a.x, &b.x, &c.x, &d.x], self.indexes),
            );
            y = y.blend(
                mask,
                Element::look_up([&a.y, &b.y, &c.y, &d.y], self.indexes),
            );
        }
        AffinePoints {
            x,
            y: y.negate_lanes(self.negative_lanes),
        }
    }
}
