//! secp256k1 arithmetic on eight field elements at once, with AVX-512 IFMA. It is unaudited, and
//! only the feature `avx512` links it. On other architectures the crate is empty.
//!
//! | Module | Algorithm |
//! |---|---|
//! | `field` | five limbs of 52 bits, with delayed carries |
//! | `point`, `pair` | the complete formulas of Renes, Costello and Batina (2016), algorithms 7 to 9 |
//! | `window` | 6-bit windows with odd signed digits, and table lookups within registers |
//! | `generator` | fixed-base multiplication, in constant time |
//! | `sums` | Straus's method with the GLV endomorphism, for public values |
//! | `affine` | Montgomery's batch inversion, and decompression |
//!
//! The formulas are correct for all inputs, including infinity and equal or opposite points, so no
//! code distinguishes those cases. Every function that uses a vector instruction has
//! `#[target_feature]`, so the compiler checks that only the methods of [`Engine`] enter them.

#![cfg(target_arch = "x86_64")]

mod affine;
mod erasure;
mod field;
mod generator;
mod pair;
mod point;
mod sums;
mod window;

use k256::Scalar;

/// The big-endian affine coordinates x and y of a point on the curve.
pub type Coordinates = [[u8; 32]; 2];

/// `addend` plus the sum of `factor * point` over `products`.
#[derive(Clone, Debug, Default)]
pub struct Sum {
    /// `None` is infinity.
    pub addend: Option<Coordinates>,
    /// The pairs `(point, factor)`.
    pub products: Vec<(Coordinates, Scalar)>,
}

/// Proof that the CPU has AVX-512 IFMA.
///
/// Each method returns one result for each input, with `None` for infinity. An input point must be
/// on the curve; otherwise its result is unspecified.
#[derive(Clone, Copy, Debug)]
pub struct Engine(());

#[allow(
    unsafe_code,
    reason = "each method enters code that needs AVX-512 IFMA"
)]
impl Engine {
    /// Returns `None` if the CPU or the operating system does not support AVX-512 IFMA.
    pub fn detect() -> Option<Self> {
        let is_supported =
            is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma");
        is_supported.then_some(Self(()))
    }

    /// Returns `secret * G` for each of `secrets`. No branch and no address depends on a secret,
    /// except on whether it is zero. Intermediate values are erased from memory and vector registers.
    pub fn multiply_generator(self, secrets: &[Scalar]) -> Vec<Option<Coordinates>> {
        // SAFETY: `self` proves that the CPU has the features.
        unsafe { generator::multiply_secrets(secrets) }
    }

    /// Returns `point + factor * G` for each `(point, factor)`. All values must be public.
    pub fn add_generator_multiples(
        self,
        pairs: &[(Coordinates, Scalar)],
    ) -> Vec<Option<Coordinates>> {
        // SAFETY: `self` proves that the CPU has the features.
        unsafe { generator::add_multiples(pairs) }
    }

    /// Returns the value of each of `sums`. All values must be public.
    pub fn compute_sums(self, sums: &[Sum]) -> Vec<Option<Coordinates>> {
        // SAFETY: `self` proves that the CPU has the features.
        unsafe { sums::compute_sums(sums) }
    }

    /// Tells whether `sum` is infinity, without a field inversion. All values must be public.
    pub fn is_infinity(self, sum: &Sum) -> bool {
        // SAFETY: `self` proves that the CPU has the features.
        unsafe { sums::is_infinity(sum) }
    }

    /// Parses compressed encodings, with `None` for each invalid one. They must be public.
    pub fn decompress_points(self, encodings: &[[u8; 33]]) -> Vec<Option<Coordinates>> {
        // SAFETY: `self` proves that the CPU has the features.
        unsafe { affine::decompress_points(encodings) }
    }
}
