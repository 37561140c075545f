//! The secp256k1 operations that updates spend their time in. Each takes a batch, and returns its
//! results in order. `None` is the point at infinity.

mod portable;

use k256::Scalar;

use crate::Point;

pub(crate) use portable::{
    add_generator_multiples, compute_sums, decompress_points, is_infinity, multiply_generator,
};

/// `addend` plus each point of `products` times its factor. All of them must be public.
pub(crate) struct Sum {
    pub addend: Option<Point>,
    pub products: Vec<(Point, Scalar)>,
}

impl Sum {
    /// [`compute_sums`] for one sum.
    pub fn compute_point(self) -> Option<Point> {
        compute_sums(&[self])[0]
    }
}
