//! The secp256k1 operations that updates spend their time in. Each takes a batch, and returns its
//! results in order. `None` is the point at infinity.

#[cfg(all(feature = "avx512", target_arch = "x86_64"))]
mod avx512;
mod portable;

use k256::Scalar;

use crate::Point;

#[cfg(all(feature = "avx512", target_arch = "x86_64"))]
use avx512 as backend;
#[cfg(not(all(feature = "avx512", target_arch = "x86_64")))]
use portable as backend;

pub(crate) use backend::{
    add_generator_multiples, compute_sums, decompress_points, is_infinity, multiply_generator,
};

/// Tells whether curve operations use `lnquorum-avx512`, which takes the feature `avx512` and a CPU
/// with AVX-512 IFMA. Otherwise they use only libsecp256k1 and `k256`.
pub fn uses_vector_arithmetic() -> bool {
    #[cfg(all(feature = "avx512", target_arch = "x86_64"))]
    return lnquorum_avx512::Engine::detect().is_some();
    #[cfg(not(all(feature = "avx512", target_arch = "x86_64")))]
    false
}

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
