//! Eight points in homogeneous projective coordinates, one in each lane. No function branches on a
//! lane's value.

use std::arch::x86_64::{__m512i, _mm512_set1_epi64};

use zeroize::Zeroize;

use crate::Coordinates;
use crate::field::{Element, LANE_COUNT, LaneMask, Unreduced};

/// 3b, for the curve y^2 = x^3 + b.
pub const TRIPLE_B: i32 = 21;

/// The points `(x / z, y / z)`. Infinity has z = 0.
#[derive(Clone, Copy, Zeroize)]
pub struct Points {
    pub x: Element,
    pub y: Element,
    pub z: Element,
}

/// Eight points other than infinity.
#[derive(Clone, Copy)]
pub struct AffinePoints {
    pub x: Element,
    pub y: Element,
}

impl AffinePoints {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn to_projective(self) -> Points {
        Points {
            x: self.x,
            y: self.y,
            z: Element::from_small(1),
        }
    }
}

impl Points {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn build_infinity() -> Self {
        let zero = Element::from_small(0);
        Self {
            x: zero,
            y: Element::from_small(1),
            z: zero,
        }
    }

    /// Reads one point into all lanes.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_coordinates([x, y]: &Coordinates) -> Self {
        AffinePoints {
            x: Element::from_bytes(x),
            y: Element::from_bytes(y),
        }
        .to_projective()
    }

    /// Reads one public point into each lane. `None` is infinity.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lanes(lanes: [Option<&Coordinates>; LANE_COUNT]) -> Self {
        let mut points = Self::build_infinity();
        for (lane, coordinates) in lanes.into_iter().enumerate() {
            if let Some(coordinates) = coordinates {
                points = points.blend(1 << lane, &Self::from_coordinates(coordinates));
            }
        }
        points
    }

    /// See [`Element::blend`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(&self, mask: LaneMask, other: &Self) -> Self {
        Self {
            x: self.x.blend(mask, other.x),
            y: self.y.blend(mask, other.y),
            z: self.z.blend(mask, other.z),
        }
    }

    /// See [`Element::permute`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn permute(&self, indexes: __m512i) -> Self {
        Self {
            x: self.x.permute(indexes),
            y: self.y.permute(indexes),
            z: self.z.permute(indexes),
        }
    }

    /// Returns the point of `lane` in all lanes.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        self.permute(_mm512_set1_epi64(lane as i64))
    }

    /// Algorithm 7.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let (p, q) = (self, other);
        let (xx, yy, zz) = (p.x.multiply(q.x), p.y.multiply(q.y), p.z.multiply(q.z));
        let xy = p.x.add(p.y).multiply(q.x.add(q.y)).subtract(xx.add(yy));
        let yz = p.y.add(p.z).multiply(q.y.add(q.z)).subtract(yy.add(zz));
        let xz = p.x.add(p.z).multiply(q.x.add(q.z)).subtract(xx.add(zz));
        finish_addition([xx, yy, zz], [xy, yz, xz])
    }

    /// Algorithm 8.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_affine(&self, other: &AffinePoints) -> Self {
        let (p, q) = (self, other);
        let (xx, yy) = (p.x.multiply(q.x), p.y.multiply(q.y));
        let xy = p.x.add(p.y).multiply(q.x.add(q.y)).subtract(xx.add(yy));
        let yz = p.z.multiply(q.y).add(p.y.widen());
        let xz = p.z.multiply(q.x).add(p.x.widen());
        finish_addition([xx, yy, p.z.widen()], [xy, yz, xz])
    }

    /// Algorithm 9.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn double(&self) -> Self {
        let (yy, zz) = (self.y.square(), self.z.square().scale(TRIPLE_B));
        let (xy, yz) = (
            self.x.multiply(self.y).scale(2).carry(),
            self.y.multiply(self.z).carry(),
        );
        let (difference, sum) = (yy.subtract(zz.scale(3)).carry(), yy.add(zz).carry());
        let (yy, zz) = (yy.scale(8).carry(), zz.carry());
        Self {
            x: difference.multiply(xy).carry(),
            y: Element::sum_products([difference, sum], [yy, zz]).carry(),
            z: yy.multiply(yz).carry(),
        }
    }
}

/// The second half of an addition, from the products of equal coordinates such as `x1 * x2`, and the
/// cross sums such as `x1 * y2 + y1 * x2`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn finish_addition([xx, yy, zz]: [Unreduced; 3], [xy, yz, xz]: [Unreduced; 3]) -> Points {
    let (xx, zz, xz) = (xx.scale(3).carry(), zz.scale(TRIPLE_B), xz.scale(TRIPLE_B));
    let (sum, difference) = (yy.add(zz).carry(), yy.subtract(zz).carry());
    let (xy, yz, negated_xz, xz) = (xy.carry(), yz.carry(), xz.scale(-1).carry(), xz.carry());
    Points {
        x: Element::sum_products([xy, difference], [yz, negated_xz]).carry(),
        y: Element::sum_products([difference, sum], [xz, xx]).carry(),
        z: Element::sum_products([sum, yz], [xx, xy]).carry(),
    }
}
