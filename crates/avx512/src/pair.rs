//! Two points, each with its coordinates in four adjacent lanes.
//!
//! A chain of doublings on one point cannot fill eight lanes with points. Here the lanes hold the
//! independent products within a formula of [`crate::point`], so a doubling takes two
//! multiplications instead of eight.

use std::arch::x86_64::__m512i;

use crate::field::{Element, LaneMask, build_vector};
use crate::point::{Points, TRIPLE_B};

/// Lanes 0 to 2 are x, y and z of the first point, and lanes 4 to 6 those of the second.
#[derive(Clone, Copy)]
pub struct PointPair(Element);

/// Selects lane 0, 1, 2 or 3 of both halves.
const LANES: [LaneMask; 4] = [0x11, 0x22, 0x44, 0x88];

/// Returns the permutation that applies `indexes` within each half.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn build_indexes([a, b, c, d]: [i64; 4]) -> __m512i {
    build_vector([a, b, c, d, a + 4, b + 4, c + 4, d + 4])
}

impl PointPair {
    /// Takes the point in `lane` of `first`, and that in `lane` of `second`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_lane([first, second]: [&Points; 2], lane: usize) -> Self {
        let points = (first.broadcast_lane(lane)).blend(0xF0, &second.broadcast_lane(lane));
        Self(points.x.blend(LANES[1], points.y).blend(LANES[2], points.z))
    }

    /// Returns the first point in the even lanes, and the second in the odd ones.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn to_points(self) -> Points {
        let select = |a, b| self.0.permute(build_vector([a, b, a, b, a, b, a, b]));
        Points {
            x: select(0, 4),
            y: select(1, 5),
            z: select(2, 6),
        }
    }

    /// [`Points::double`], `count` times.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn double_repeatedly(&self, count: usize) -> Self {
        let mut point = self.0;
        for _ in 0..count {
            // The lanes are xy, yy, yz and zz.
            let products = (point.permute(build_indexes([0, 1, 2, 2])))
                .multiply(point.permute(build_indexes([1, 1, 1, 2])));
            let yy = products.permute(build_indexes([1; 4]));
            let zz = products.permute(build_indexes([3; 4])).scale(TRIPLE_B);
            let left = yy
                .subtract(zz.scale(3))
                .blend(LANES[2] | LANES[3], yy.scale(8));
            let right = (products.blend(LANES[0], products.scale(2)))
                .blend(LANES[1], yy.add(zz))
                .blend(LANES[3], zz);
            // The lanes are x, one summand of y, z, and the other summand.
            let result = left.carry().multiply(right.carry());
            let y = result.add(result.permute(build_indexes([3; 4])));
            point = result.blend(LANES[1], y).carry();
        }
        Self(point)
    }

    /// [`Points::add`].
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let (p, q, rotation) = (self.0, other.0, build_indexes([1, 2, 0, 3]));
        // The lanes are xx, yy and zz, and those of the cross sums xy, yz and xz.
        let products = p.multiply(q);
        let cross_sums = Element::sum_products([p, q.permute(rotation)], [p.permute(rotation), q]);
        let xx = products.permute(build_indexes([0; 4])).scale(3);
        let yy = products.permute(build_indexes([1; 4]));
        let zz = products.permute(build_indexes([2; 4])).scale(TRIPLE_B);
        let xz = cross_sums.permute(build_indexes([2; 4])).scale(TRIPLE_B);
        let (sum, difference) = (yy.add(zz), yy.subtract(zz));
        // x = difference * xy - xz * yz; y = difference * sum + xz * xx; z = sum * yz + xx * xy.
        let first = [
            difference.blend(LANES[2], sum).carry(),
            cross_sums
                .permute(build_indexes([0, 0, 1, 1]))
                .blend(LANES[1], sum)
                .carry(),
        ];
        let second = [
            xz.blend(LANES[0], xz.scale(-1)).blend(LANES[2], xx).carry(),
            cross_sums
                .permute(build_indexes([1, 1, 0, 0]))
                .blend(LANES[1], xx)
                .carry(),
        ];
        Self(Element::sum_products(first, second).carry())
    }
}
