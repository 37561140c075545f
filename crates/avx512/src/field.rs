//! Arithmetic modulo p = 2^256 - 2^32 - 977 in eight lanes. No function branches on a lane's value.
//!
//! The multiplier reads only 52 bits of each limb. So a product is a [`Product`], its reduction and
//! every linear combination are [`Unreduced`], and only propagating the carries gives an [`Element`]
//! that can be multiplied again.

use std::arch::x86_64::*;
use std::array::from_fn;

use k256::U256;
use zeroize::Zeroize;

pub const LANE_COUNT: usize = 8;

/// Bit `i` selects lane `i`.
pub type LaneMask = u8;

const LIMB_COUNT: usize = 5;
const LIMB_MASK: i64 = (1 << 52) - 1;
const TOP_LIMB_MASK: i64 = (1 << 48) - 1;
/// 2^256 modulo p.
const FOLD_FACTOR: i64 = 0x1_0000_03D1;
/// Keeps a limb and the carry into it within an `i64`.
const MAX_MAGNITUDE: u32 = 2000;

/// Eight field elements. Limbs 0 to 3 are below 2^52, and limb 4 is below 2^50.
#[derive(Clone, Copy, Zeroize)]
pub struct Element([__m512i; LIMB_COUNT]);

/// Eight field elements with signed limbs, each at most `magnitude * 2^52` in absolute value.
#[derive(Clone, Copy)]
pub struct Unreduced {
    limbs: [__m512i; LIMB_COUNT],
    /// Depends on the operations and not on their values, so one run with debug assertions checks
    /// the bound for all inputs.
    magnitude: u32,
}

/// The ten columns of one product, or of the sum of two.
#[derive(Clone, Copy)]
pub struct Product {
    columns: [__m512i; 2 * LIMB_COUNT],
    product_count: u32,
}

/// Returns the vector with `build_lane(i)` in lane `i`.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn build_lanes(build_lane: impl Fn(usize) -> i64) -> __m512i {
    let mut lanes = [0; LANE_COUNT];
    for (index, lane) in lanes.iter_mut().enumerate() {
        *lane = build_lane(index);
    }
    build_vector(lanes)
}

/// Returns the vector with `lanes[i]` in lane `i`.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn build_vector(lanes: [i64; LANE_COUNT]) -> __m512i {
    let [a, b, c, d, e, f, g, h] = lanes;
    _mm512_setr_epi64(a, b, c, d, e, f, g, h)
}

#[inline]
#[allow(unsafe_code, reason = "the standard library has no safe conversion")]
fn list_lanes(vector: __m512i) -> [u64; LANE_COUNT] {
    // SAFETY: both types have 64 bytes, and every bit pattern is valid for both.
    unsafe { std::mem::transmute(vector) }
}

/// Unlike [`from_fn`], it has the features of `build_limb`, which the compiler can therefore inline.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn build_limbs(build_limb: impl Fn(usize) -> __m512i) -> [__m512i; LIMB_COUNT] {
    [
        build_limb(0),
        build_limb(1),
        build_limb(2),
        build_limb(3),
        build_limb(4),
    ]
}

/// Splits a big-endian integer into limbs.
#[inline]
fn split_limbs(bytes: &[u8; 32]) -> [i64; LIMB_COUNT] {
    let [a, b, c, d] = U256::from_be_slice(bytes).to_words();
    let limbs = [
        a,
        a >> 52 | b << 12,
        b >> 40 | c << 24,
        c >> 28 | d << 36,
        d >> 16,
    ];
    limbs.map(|limb| limb as i64 & LIMB_MASK)
}

/// The inverse of [`split_limbs`].
#[inline]
fn join_limbs([a, b, c, d, e]: [u64; LIMB_COUNT]) -> [u8; 32] {
    let words = [
        a | b << 52,
        b >> 12 | c << 40,
        c >> 24 | d << 28,
        d >> 36 | e << 16,
    ];
    U256::from_words(words).to_be_bytes().into()
}

/// Moves the bits from 52 on of limbs 0 to 3, with their sign, into the next limb.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn propagate_carries(mut limbs: [__m512i; LIMB_COUNT]) -> [__m512i; LIMB_COUNT] {
    for index in 0..LIMB_COUNT - 1 {
        let carry = _mm512_srai_epi64::<52>(limbs[index]);
        limbs[index + 1] = _mm512_add_epi64(limbs[index + 1], carry);
        limbs[index] = _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK));
    }
    limbs
}

impl Element {
    /// `value` must be in `0..2^52`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_small(value: i64) -> Self {
        let zero = _mm512_setzero_si512();
        Self([_mm512_set1_epi64(value), zero, zero, zero, zero])
    }

    /// Reads one big-endian integer into all lanes.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let limbs = split_limbs(bytes);
        Self(build_limbs(|limb| _mm512_set1_epi64(limbs[limb])))
    }

    /// Reads one big-endian integer into each lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lanes(lanes: [&[u8; 32]; LANE_COUNT]) -> Self {
        let lanes = lanes.map(split_limbs);
        Self(build_limbs(|limb| build_lanes(|lane| lanes[lane][limb])))
    }

    /// Returns the big-endian encoding of each lane's value below p.
    #[target_feature(enable = "avx512ifma")]
    pub fn encode_lanes(self) -> [[u8; 32]; LANE_COUNT] {
        let limbs = self.canonicalize().0.map(list_lanes);
        from_fn(|lane| join_limbs(from_fn(|limb| limbs[limb][lane])))
    }

    /// Returns the representatives below p.
    #[target_feature(enable = "avx512ifma")]
    pub fn canonicalize(self) -> Self {
        let (factor, top_mask) = (
            _mm512_set1_epi64(FOLD_FACTOR),
            _mm512_set1_epi64(TOP_LIMB_MASK),
        );
        let mut limbs = self.0;
        limbs[0] = _mm512_madd52lo_epu64(limbs[0], _mm512_srli_epi64::<48>(limbs[4]), factor);
        limbs[4] = _mm512_and_si512(limbs[4], top_mask);
        // The value is now below 2p, and at least p exactly if adding 2^256 - p reaches 2^256.
        let folded = Self(propagate_carries(limbs));
        limbs[0] = _mm512_add_epi64(limbs[0], factor);
        let mut reduced = propagate_carries(limbs);
        let is_reducible = _mm512_cmpgt_epi64_mask(reduced[4], top_mask);
        reduced[4] = _mm512_and_si512(reduced[4], top_mask);
        folded.blend(is_reducible, Self(reduced))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn find_zero_lanes(self) -> LaneMask {
        let [mut bits, limbs @ ..] = self.canonicalize().0;
        for limb in limbs {
            bits = _mm512_or_si512(bits, limb);
        }
        _mm512_testn_epi64_mask(bits, bits)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn find_odd_lanes(self) -> LaneMask {
        _mm512_test_epi64_mask(self.canonicalize().0[0], _mm512_set1_epi64(1))
    }

    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(self, mask: LaneMask, other: Self) -> Self {
        Self(build_limbs(|limb| {
            _mm512_mask_blend_epi64(mask, self.0[limb], other.0[limb])
        }))
    }

    /// Returns lane `indexes[i]` in lane `i`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn permute(self, indexes: __m512i) -> Self {
        Self(build_limbs(|limb| {
            _mm512_permutexvar_epi64(indexes, self.0[limb])
        }))
    }

    /// Returns entry `indexes[i] % 32` in lane `i`, where entry `j` is lane `j % 8` of `table[j / 8]`.
    /// It reads all entries.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn look_up(table: [&Self; 4], indexes: __m512i) -> Self {
        let look_up_half = |first: &Self, second: &Self| {
            Self(build_limbs(|limb| {
                _mm512_permutex2var_epi64(first.0[limb], indexes, second.0[limb])
            }))
        };
        let is_upper = _mm512_test_epi64_mask(indexes, _mm512_set1_epi64(16));
        look_up_half(table[0], table[1]).blend(is_upper, look_up_half(table[2], table[3]))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negate_lanes(self, mask: LaneMask) -> Self {
        self.blend(mask, self.widen().scale(-1).carry())
    }

    #[inline]
    pub fn widen(self) -> Unreduced {
        Unreduced {
            limbs: self.0,
            magnitude: 1,
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(self, other: Self) -> Self {
        self.widen().add(other.widen()).carry()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn multiply(self, other: Self) -> Unreduced {
        Product::build_zero().accumulate(self, other).reduce()
    }

    /// Returns `a * b + c * d`, with one reduction.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_products([a, b]: [Self; 2], [c, d]: [Self; 2]) -> Unreduced {
        Product::build_zero()
            .accumulate(a, b)
            .accumulate(c, d)
            .reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn square(self) -> Unreduced {
        let mut product = Product {
            product_count: 1,
            ..Product::build_zero()
        };
        for first in 0..LIMB_COUNT {
            for second in 0..LIMB_COUNT {
                if first < second {
                    product.add_limb_product(first + second, self.0[first], self.0[second]);
                }
            }
        }
        for column in &mut product.columns {
            *column = _mm512_add_epi64(*column, *column);
        }
        for limb in 0..LIMB_COUNT {
            product.add_limb_product(2 * limb, self.0[limb], self.0[limb]);
        }
        product.reduce()
    }
}

impl Product {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn build_zero() -> Self {
        Self {
            columns: [_mm512_setzero_si512(); 2 * LIMB_COUNT],
            product_count: 0,
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_limb_product(&mut self, column: usize, a: __m512i, b: __m512i) {
        self.columns[column] = _mm512_madd52lo_epu64(self.columns[column], a, b);
        self.columns[column + 1] = _mm512_madd52hi_epu64(self.columns[column + 1], a, b);
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn accumulate(mut self, a: Element, b: Element) -> Self {
        // The reduction waits for the upper columns, so they come first.
        for first in (0..LIMB_COUNT).rev() {
            for second in (0..LIMB_COUNT).rev() {
                self.add_limb_product(first + second, a.0[first], b.0[second]);
            }
        }
        self.product_count += 1;
        self
    }

    /// Folds columns 5 to 9 into columns 0 to 4, using 2^260 = 16 * [`FOLD_FACTOR`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn reduce(mut self) -> Unreduced {
        // Each product adds less than 2^48 to column 9, which therefore stays below 2^52.
        debug_assert!(self.product_count <= 2);
        let factor = _mm512_set1_epi64(16 * FOLD_FACTOR);
        let upper = propagate_carries(build_limbs(|limb| self.columns[LIMB_COUNT + limb]));
        self.columns[LIMB_COUNT] = _mm512_setzero_si512();
        for limb in (0..LIMB_COUNT).rev() {
            self.add_limb_product(limb, upper[limb], factor);
        }
        // The new column 5 is below 2^37.
        self.add_limb_product(0, self.columns[LIMB_COUNT], factor);
        Unreduced {
            limbs: build_limbs(|limb| self.columns[limb]),
            // A column has at most nine halves of each product, and three from the folds.
            magnitude: 9 * self.product_count + 3,
        }
    }
}

impl Unreduced {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(self, other: Self) -> Self {
        Self {
            limbs: build_limbs(|limb| _mm512_add_epi64(self.limbs[limb], other.limbs[limb])),
            magnitude: self.magnitude + other.magnitude,
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn subtract(self, other: Self) -> Self {
        Self {
            limbs: build_limbs(|limb| _mm512_sub_epi64(self.limbs[limb], other.limbs[limb])),
            magnitude: self.magnitude + other.magnitude,
        }
    }

    /// `factor` should be a constant, which the compiler turns into shifts.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn scale(self, factor: i32) -> Self {
        let vector = _mm512_set1_epi64(factor.into());
        Self {
            limbs: build_limbs(|limb| _mm512_mullox_epi64(self.limbs[limb], vector)),
            magnitude: self.magnitude * factor.unsigned_abs(),
        }
    }

    /// See [`Element::blend`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(self, mask: LaneMask, other: Self) -> Self {
        Self {
            limbs: Element(self.limbs).blend(mask, Element(other.limbs)).0,
            magnitude: self.magnitude.max(other.magnitude),
        }
    }

    /// See [`Element::permute`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn permute(self, indexes: __m512i) -> Self {
        Self {
            limbs: Element(self.limbs).permute(indexes).0,
            ..self
        }
    }

    /// Folds all multiples of 2^256 but one into limb 0, and propagates the carries. The remaining
    /// 2^256 keeps limb 4 positive after a borrow.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn carry(self) -> Element {
        /// Makes the count of multiples non-negative, as the multiplier requires.
        const BIAS: i64 = 1 << 15;
        debug_assert!(self.magnitude <= MAX_MAGNITUDE);
        let mut limbs = self.limbs;
        let count = _mm512_add_epi64(_mm512_srai_epi64::<48>(limbs[4]), _mm512_set1_epi64(BIAS));
        limbs[0] = _mm512_sub_epi64(limbs[0], _mm512_set1_epi64((BIAS + 1) * FOLD_FACTOR));
        limbs[0] = _mm512_madd52lo_epu64(limbs[0], count, _mm512_set1_epi64(FOLD_FACTOR));
        limbs[4] = _mm512_and_si512(limbs[4], _mm512_set1_epi64(TOP_LIMB_MASK));
        limbs[4] = _mm512_or_si512(limbs[4], _mm512_set1_epi64(TOP_LIMB_MASK + 1));
        Element(propagate_carries(limbs))
    }
}

#[cfg(test)]
mod tests;
