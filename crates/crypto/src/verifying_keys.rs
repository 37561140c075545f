//! Ed25519 verification with a table of multiples for each key that signs often.
//!
//! With tables for the basepoint and the key, the equation needs no doubling and no square root.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsBasepointTable};
use curve25519_dalek::traits::BasepointTable;
use curve25519_dalek::{EdwardsPoint, Scalar};
use parking_lot::Mutex;
use sha2::{Digest as _, Sha512};

use crate::{Digest, PublicIdentity, Signature};

/// A table takes 30 KiB. This covers 16 voters and their coordinators.
const MAX_KEY_COUNT: usize = 32;
/// Building a table costs about as much as it saves on this many signatures.
const SIGNATURES_BEFORE_TABLE: u32 = 64;

/// The keys of recent valid signatures. Thread-safe.
#[derive(Default)]
pub(crate) struct VerifyingKeys(Mutex<HashMap<[u8; 32], KeyEntry>>);

#[derive(Default)]
struct KeyEntry {
    valid_signature_count: u32,
    table: Option<Arc<KeyTable>>,
}

struct KeyTable {
    encoded_key: [u8; 32],
    multiples: EdwardsBasepointTable,
}

impl VerifyingKeys {
    /// Returns the same result as [`PublicIdentity::verify`].
    pub fn verify(&self, signer: &PublicIdentity, digest: &Digest, signature: &Signature) -> bool {
        let key = &signer.signing_key;
        let table = self.0.lock().get(key).and_then(|entry| entry.table.clone());
        if let Some(table) = table {
            return table.verify(digest, signature);
        }
        let is_valid = signer.verify(digest, signature);
        if is_valid && self.count_signature(key) == SIGNATURES_BEFORE_TABLE {
            let table = KeyTable::new(key).map(Arc::new);
            self.0
                .lock()
                .entry(*key)
                .and_modify(|entry| entry.table = table);
        }
        is_valid
    }

    fn count_signature(&self, key: &[u8; 32]) -> u32 {
        let mut entries = self.0.lock();
        if entries.len() >= MAX_KEY_COUNT && !entries.contains_key(key) {
            entries.clear();
        }
        let count = &mut entries.entry(*key).or_default().valid_signature_count;
        *count = count.saturating_add(1);
        *count
    }
}

impl KeyTable {
    /// Returns `None` for a key under which no signature verifies.
    fn new(encoded_key: &[u8; 32]) -> Option<Self> {
        let key = CompressedEdwardsY(*encoded_key).decompress()?;
        (!key.is_small_order()).then(|| Self {
            encoded_key: *encoded_key,
            multiples: EdwardsBasepointTable::create(&key),
        })
    }

    /// The rule of `ed25519_dalek`'s `verify_strict`: a canonical scalar, and a nonce that is the
    /// canonical encoding of `scalar * B - challenge * key` and does not have small order.
    fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        let (halves, _) = signature.0.as_chunks::<32>();
        let Some(scalar) = Scalar::from_canonical_bytes(halves[1]).into_option() else {
            return false;
        };
        let challenge = compute_challenge(&halves[0], &self.encoded_key, digest);
        let nonce = EdwardsPoint::mul_base(&scalar) - self.multiples.mul_base(&challenge);
        !nonce.is_small_order() && nonce.compress().0 == halves[0]
    }
}

fn compute_challenge(nonce: &[u8; 32], key: &[u8; 32], digest: &Digest) -> Scalar {
    let hash = Sha512::digest([*nonce, *key, *digest].as_flattened());
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

impl fmt::Debug for VerifyingKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("VerifyingKeys")
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::IdentityKey;

    /// Asserts that a table and `verify_strict` agree, and returns their result.
    fn verify_both(
        signing_key: [u8; 32],
        digest: &Digest,
        signature: &Signature,
        table: &KeyTable,
    ) -> bool {
        let signer = PublicIdentity {
            signing_key,
            exchange_key: [0; 32],
        };
        let expected = signer.verify(digest, signature);
        assert_eq!(table.verify(digest, signature), expected);
        expected
    }

    #[test]
    fn a_table_agrees_with_strict_verification_on_torsion_components() {
        let secret = Scalar::from_bytes_mod_order([7; 32]);
        let mut result_counts = [0; 2];
        for key_torsion in EIGHT_TORSION {
            assert!(KeyTable::new(&key_torsion.compress().0).is_none());
            let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let table = KeyTable::new(&key).unwrap();
            // A zero `secret_nonce` gives a nonce of small order.
            for secret_nonce in (0..8u8).map(Scalar::from) {
                for nonce_torsion in EIGHT_TORSION {
                    let nonce = (EdwardsPoint::mul_base(&secret_nonce) + nonce_torsion)
                        .compress()
                        .0;
                    let scalar = secret_nonce + compute_challenge(&nonce, &key, &[1; 32]) * secret;
                    let signature =
                        Signature([nonce, scalar.to_bytes()].concat().try_into().unwrap());
                    let is_valid = verify_both(key, &[1; 32], &signature, &table);
                    assert!(!is_valid || secret_nonce != Scalar::ZERO);
                    result_counts[usize::from(is_valid)] += 1;
                }
            }
        }
        assert!(
            result_counts.iter().all(|&count| count > 20),
            "{result_counts:?}"
        );
    }

    #[test]
    fn a_table_refuses_flipped_bits_and_an_unreduced_scalar() {
        let identity = IdentityKey::from_seed(&[1; 32]);
        let (key, valid) = (
            identity.public_identity().signing_key,
            identity.sign(&[2; 32]),
        );
        let table = KeyTable::new(&key).unwrap();
        assert!(verify_both(key, &[2; 32], &valid, &table));
        assert!(!verify_both(key, &[3; 32], &valid, &table));
        for bit in 0..512 {
            let mut flipped = valid;
            flipped.0[bit / 8] ^= 1 << (bit % 8);
            assert!(!verify_both(key, &[2; 32], &flipped, &table));
        }
        // Adds the group order: the order minus one, and a carry of one.
        let (mut unreduced, mut carry) = (valid, 1);
        for (byte, summand) in unreduced.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] =
                (u16::from(*byte) + u16::from(summand) + u16::from(carry)).to_le_bytes();
        }
        assert!(!verify_both(key, &[2; 32], &unreduced, &table));
    }

    #[test]
    fn only_frequent_valid_signers_get_a_table_and_the_key_count_is_bounded() {
        let keys = VerifyingKeys::default();
        let count_tables = || {
            keys.0
                .lock()
                .values()
                .filter(|entry| entry.table.is_some())
                .count()
        };
        let identity = IdentityKey::from_seed(&[0xff; 32]);
        let (signer, signature) = (identity.public_identity(), identity.sign(&[2; 32]));
        for index in 0..2 * SIGNATURES_BEFORE_TABLE {
            assert_eq!(
                count_tables(),
                usize::from(index >= SIGNATURES_BEFORE_TABLE)
            );
            assert!(keys.verify(&signer, &[2; 32], &signature));
            assert!(!keys.verify(&signer, &[3; 32], &signature));
        }
        for seed in 0..2 * MAX_KEY_COUNT as u8 {
            let other = IdentityKey::from_seed(&[seed; 32]);
            assert!(keys.verify(&other.public_identity(), &[2; 32], &other.sign(&[2; 32])));
            assert!(keys.0.lock().len() <= MAX_KEY_COUNT);
        }
    }
}
