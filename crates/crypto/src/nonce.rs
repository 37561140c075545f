//! Signing nonces, as in BIP 445 and BIP 327.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use k256::Scalar;
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::hash::hash_bip340;
use crate::point::{derive_point, derive_points, sum_points};
use crate::scalar::reduce_scalar;
use crate::{CryptoError, Point};

/// A single-use secret nonce. It can be neither cloned nor serialized, and signing consumes it.
///
/// The scalars are boxed, because moving a nonce out of a collection leaves its bytes unerased.
pub struct SecretNonce(pub(crate) Box<Zeroizing<[Scalar; 2]>>);

/// A signer's public nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicNonce(pub [Point; 2]);

/// The component-wise sum of public nonces; `None` is the point at infinity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AggregateNonce(pub [Option<Point>; 2]);

impl SecretNonce {
    /// BIP 445's `NonceGen` with no optional argument. Outside simulations, `rng` must draw from
    /// the operating system: a repeated nonce reveals the key share.
    pub fn generate(rng: &mut impl CryptoRng) -> (Self, PublicNonce) {
        let mut randomness = Zeroizing::new([0; 32]);
        rng.fill_bytes(randomness.as_mut());
        Self::from_randomness(&randomness)
    }

    /// [`Self::generate`] for `count` nonces, with one read of `rng`.
    pub fn generate_batch(count: usize, rng: &mut impl CryptoRng) -> (Vec<Self>, Vec<PublicNonce>) {
        let mut randomness = Zeroizing::new(vec![[0; 32]; count]);
        rng.fill_bytes(randomness.as_flattened_mut());
        let scalars = Zeroizing::new(Vec::from_iter(randomness.iter().map(derive_scalars)));
        let points = derive_points(scalars.as_flattened());
        (
            scalars.iter().map(Self::from_scalars).collect(),
            points
                .as_chunks()
                .0
                .iter()
                .copied()
                .map(PublicNonce)
                .collect(),
        )
    }

    pub(crate) fn from_randomness(randomness: &[u8; 32]) -> (Self, PublicNonce) {
        let scalars = Zeroizing::new(derive_scalars(randomness));
        let points = scalars.each_ref().map(derive_point);
        (Self::from_scalars(&scalars), PublicNonce(points))
    }

    fn from_scalars(scalars: &[Scalar; 2]) -> Self {
        Self(Box::new(Zeroizing::new(*scalars)))
    }
}

fn derive_scalars(randomness: &[u8; 32]) -> [Scalar; 2] {
    const ABSENT_ARGUMENTS: [u8; 8] = [0; 8];
    [0, 1].map(|index| {
        reduce_scalar(&hash_bip340(
            "BIP0445/nonce",
            &[randomness, &ABSENT_ARGUMENTS, &[index]],
        ))
    })
}

impl PublicNonce {
    /// Parses the 66-byte wire form.
    pub fn from_bytes(bytes: &[u8; 66]) -> Result<Self, CryptoError> {
        let (halves, _) = bytes.as_chunks();
        Ok(Self([
            Point::from_compressed(&halves[0])?,
            Point::from_compressed(&halves[1])?,
        ]))
    }

    /// Returns the 66-byte wire form.
    pub fn to_bytes(&self) -> [u8; 66] {
        AggregateNonce(self.0.map(Some)).to_bytes()
    }
}

impl AggregateNonce {
    /// `NonceAgg` of BIP 445 and BIP 327.
    pub fn from_nonces<'a>(nonces: impl IntoIterator<Item = &'a PublicNonce>) -> Self {
        let nonces: Vec<_> = nonces.into_iter().collect();
        Self([0, 1].map(|index| sum_points(nonces.iter().map(|nonce| &nonce.0[index]))))
    }

    /// Returns the 66-byte wire form, with 33 zero bytes for infinity.
    pub fn to_bytes(&self) -> [u8; 66] {
        let mut bytes = [0; 66];
        for (half, point) in bytes.as_chunks_mut().0.iter_mut().zip(self.0) {
            *half = point.map_or([0; 33], |point| point.to_compressed());
        }
        bytes
    }
}

impl fmt::Debug for SecretNonce {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SecretNonce")
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moving_a_secret_nonce_leaves_no_copy_of_its_scalars() {
        let (mut nonces, _) = SecretNonce::generate_batch(1, &mut rand::rng());
        let address = nonces[0].0.as_ptr();
        let moved = nonces.pop().expect("the batch has one nonce");
        assert_eq!(moved.0.as_ptr(), address);
    }
}
