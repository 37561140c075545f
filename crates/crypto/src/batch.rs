//! Verification of many signatures with one multi-scalar multiplication.
//!
//! As in BIP 340's batch verification, each equation is multiplied by a coefficient, and the sum is
//! checked. The coefficients are hashes of all equations, so the result is the same on every voter.

use k256::Scalar;

use crate::curve::{self, Sum};
use crate::scalar::encode_scalar;
use crate::{Point, SchnorrSignature, hash_tagged};

/// With fewer BIP 340 signatures than this, libsecp256k1's single verification is faster.
const MIN_SIGNATURE_COUNT: usize = 3;

/// Signatures to verify together. A batch with an invalid signature passes with probability 2^-127.
///
/// Consecutive signatures under the same key share one multiplication of that key.
#[derive(Debug, Default)]
pub struct SignatureBatch {
    equations: Vec<PointEquation>,
    /// The BIP 340 signatures, whose nonces are decompressed together.
    compressed: Vec<CompressedEquation>,
    has_malformed_signature: bool,
}

/// A [`PointEquation`] without a second nonce, whose nonce may be no point.
#[derive(Debug)]
pub(crate) struct CompressedEquation {
    pub nonce: [u8; 33],
    pub generator_factor: Scalar,
    pub key: (Point, Scalar),
}

/// `nonce = generator_factor * G + key.1 * key.0 + second_nonce.1 * second_nonce.0`, all public.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PointEquation {
    pub nonce: Point,
    pub generator_factor: Scalar,
    pub key: (Point, Scalar),
    pub second_nonce: Option<(Point, Scalar)>,
}

impl SchnorrSignature {
    /// Returns the index of the first `(message, signature)` pair that fails [`Self::verify`] under
    /// `key`. Valid signatures are verified as a batch.
    pub fn find_invalid<'a>(
        key: &Point,
        mut pairs: impl ExactSizeIterator<Item = (&'a [u8; 32], &'a Self)> + Clone,
    ) -> Option<usize> {
        if pairs.len() >= MIN_SIGNATURE_COUNT {
            let mut batch = SignatureBatch::default();
            for (message, signature) in pairs.clone() {
                batch.push_signature(key, message, signature);
            }
            if batch.verify() {
                return None;
            }
        }
        pairs.position(|(message, signature)| !signature.verify(key, message))
    }
}

impl SignatureBatch {
    /// Adds the check of [`SchnorrSignature::verify`].
    pub fn push_signature(&mut self, key: &Point, message: &[u8], signature: &SchnorrSignature) {
        let equation = signature.build_equation(key, message);
        self.has_malformed_signature |= equation.is_none();
        self.compressed.extend(equation);
    }

    /// Returns whether all signatures are valid. An empty batch is valid.
    pub fn verify(&self) -> bool {
        let nonces = Vec::from_iter(self.compressed.iter().map(|equation| equation.nonce));
        let decompressed = (self
            .compressed
            .iter()
            .zip(curve::decompress_points(&nonces)))
        .map(|(equation, nonce)| {
            Some(PointEquation {
                nonce: nonce?,
                generator_factor: equation.generator_factor,
                key: equation.key,
                second_nonce: None,
            })
        });
        let equations = (self.equations.iter().copied().map(Some)).chain(decompressed);
        !self.has_malformed_signature
            && (equations.collect::<Option<Vec<_>>>()).is_some_and(|all| verify_equations(&all))
    }

    /// `None` stands for a signature that does not parse.
    pub(crate) fn push_equation(&mut self, equation: Option<PointEquation>) {
        self.has_malformed_signature |= equation.is_none();
        self.equations.extend(equation);
    }
}

impl PointEquation {
    pub fn verify(self) -> bool {
        verify_equations(&[self])
    }
}

fn verify_equations(equations: &[PointEquation]) -> bool {
    let Some(first) = equations.first() else {
        return true;
    };
    let mut generator_factor = Scalar::ZERO;
    let mut keys: Vec<(Point, Scalar)> = Vec::new();
    let mut products = Vec::with_capacity(equations.len() + 2);
    let weighted = equations.iter().zip(derive_coefficients(equations));
    for (index, (equation, coefficient)) in weighted.enumerate() {
        generator_factor += coefficient * equation.generator_factor;
        let (key, key_factor) = equation.key;
        match keys.last_mut() {
            Some((previous, sum)) if *previous == key => *sum += coefficient * key_factor,
            _ => keys.push((key, coefficient * key_factor)),
        }
        if let Some((point, factor)) = equation.second_nonce {
            products.push((point, coefficient * factor));
        }
        if index > 0 {
            // Negating the point keeps the coefficient short.
            products.push((equation.nonce.negate(), coefficient));
        }
    }
    products.append(&mut keys);
    // The generator's table is faster than one more product.
    let addend = curve::add_generator_multiples(&[(first.nonce.negate(), generator_factor)])[0];
    curve::is_infinity(&Sum { addend, products })
}

/// Returns 1, then 127-bit coefficients that depend on every value in `equations`. `k256` splits a
/// longer scalar into two halves, which doubles its additions.
fn derive_coefficients(equations: &[PointEquation]) -> impl Iterator<Item = Scalar> {
    let encode_term = |(point, factor): (Point, Scalar)| (point, encode_scalar(&factor));
    let encoded: Vec<_> = equations
        .iter()
        .map(|equation| {
            (
                encode_term((equation.nonce, equation.generator_factor)),
                encode_term(equation.key),
                equation.second_nonce.map(encode_term),
            )
        })
        .collect();
    let seed = hash_tagged("batch/coefficients", &encoded);
    let mut stream = blake3::Hasher::new_keyed(&seed).finalize_xof();
    std::iter::once(Scalar::ONE).chain(std::iter::repeat_with(move || {
        let mut bytes = [0; 16];
        stream.fill(&mut bytes);
        Scalar::from(u128::from_le_bytes(bytes) >> 1)
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::point::derive_point;

    #[test]
    fn nonce_that_equals_the_generator_term_needs_the_other_terms_to_cancel() {
        let [secret, one] = [Scalar::from(7u32), Scalar::ONE];
        let key = derive_point(&Scalar::from(11u32));
        let verify = |second_factor| {
            let equation = PointEquation {
                nonce: derive_point(&secret),
                generator_factor: secret,
                key: (key, one),
                second_nonce: Some((key, second_factor)),
            };
            equation.verify()
        };
        assert!(verify(-one));
        assert!(!verify(one));
    }
}
