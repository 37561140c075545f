//! One Ed25519 signature for a batch of digests, through a Merkle tree.

use std::collections::{HashMap, HashSet};
use std::mem;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::VerifyingKey;
use parking_lot::{Mutex, RwLock};

use crate::{Digest, IdentityKey, PublicIdentity, Signature, hash_tagged};

const MAX_PATH_LENGTH: usize = 8;
/// Every stored certificate holds a path for each vote, and a larger batch would save at most 2 us
/// of verification a digest.
const BATCH_DIGEST_COUNT: usize = 16;
/// The most parsed keys that a verifier keeps. This covers 16 voters and their coordinators.
const MAX_KEY_COUNT: usize = 32;
// Fixed keys separate leaves from inner nodes, and keep each hash to one BLAKE3 compression.
const LEAF_KEY: &[u8; 32] = b"lnquorum attestation merkle leaf";
const NODE_KEY: &[u8; 32] = b"lnquorum attestation merkle node";

/// A signature over a batch's Merkle root, and one digest's path to that root.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The signature over the root.
    pub signature: Signature,
    /// The digest's index in the batch.
    pub leaf_index: u8,
    /// Sibling hashes from the leaf upward; at most 8.
    pub path: Vec<Digest>,
}

/// Verifies attestations, checking each batch's signature once. Thread-safe.
#[derive(Debug)]
pub struct AttestationVerifier {
    generation_capacity: usize,
    /// The current and the previous generation of verified (key, root, signature) hashes.
    generations: RwLock<[HashSet<Digest>; 2]>,
    /// The verifications in progress, at most one for each thread.
    running: Mutex<HashMap<Digest, Arc<OnceLock<bool>>>>,
    /// Parsing a key takes a square root.
    keys: RwLock<HashMap<[u8; 32], VerifyingKey>>,
}

impl IdentityKey {
    /// Attests each of `digests`, in order, with one signature per 16 digests.
    pub fn attest_batch(&self, digests: &[Digest]) -> Vec<Attestation> {
        digests
            .chunks(BATCH_DIGEST_COUNT)
            .flat_map(|batch| self.attest_tree(batch))
            .collect()
    }

    /// Attests a single digest.
    pub fn attest(&self, digest: &Digest) -> Attestation {
        Attestation {
            signature: self.sign(&hash_root(&hash_leaf(digest))),
            leaf_index: 0,
            path: Vec::new(),
        }
    }

    fn attest_tree(&self, digests: &[Digest]) -> Vec<Attestation> {
        let mut levels = Vec::new();
        let mut level: Vec<Digest> = digests.iter().map(hash_leaf).collect();
        while level.len() > 1 {
            level.resize(level.len().next_multiple_of(2), [0; 32]);
            let parents = level
                .chunks(2)
                .map(|pair| hash_node(pair[0], pair[1]))
                .collect();
            levels.push(mem::replace(&mut level, parents));
        }
        let signature = self.sign(&hash_root(&level[0]));
        (0..=u8::MAX)
            .take(digests.len())
            .map(|leaf_index| {
                let path = levels
                    .iter()
                    .enumerate()
                    .map(|(height, level)| level[(usize::from(leaf_index) >> height) ^ 1])
                    .collect();
                Attestation {
                    signature,
                    leaf_index,
                    path,
                }
            })
            .collect()
    }
}

impl Attestation {
    /// Verifies without a cache.
    pub fn verify(&self, signer: &PublicIdentity, digest: &Digest) -> bool {
        self.compute_root(digest)
            .is_some_and(|root| signer.verify(&hash_root(&root), &self.signature))
    }

    fn compute_root(&self, digest: &Digest) -> Option<Digest> {
        let mut index = usize::from(self.leaf_index);
        if self.path.len() > MAX_PATH_LENGTH || index >> self.path.len() != 0 {
            return None;
        }
        let mut node = hash_leaf(digest);
        for &sibling in &self.path {
            node = if index & 1 == 0 {
                hash_node(node, sibling)
            } else {
                hash_node(sibling, node)
            };
            index >>= 1;
        }
        Some(node)
    }

    fn compute_cache_key(&self, signer: &PublicIdentity, root: &Digest) -> Digest {
        // Without a tag this is two BLAKE3 blocks. The key is compared only with other cache keys.
        let (signature, _) = self.signature.0.as_chunks();
        let parts = [signer.signing_key, *root, signature[0], signature[1]];
        blake3::hash(parts.as_flattened()).into()
    }
}

impl AttestationVerifier {
    /// Creates a verifier that caches at most `capacity` batch signatures (at least 2).
    pub fn new(capacity: usize) -> Self {
        Self {
            generation_capacity: (capacity / 2).max(1),
            generations: RwLock::default(),
            running: Mutex::default(),
            keys: RwLock::default(),
        }
    }

    /// Returns whether `signer` attested `digest`. The result does not depend on the cache.
    pub fn verify(
        &self,
        signer: &PublicIdentity,
        digest: &Digest,
        attestation: &Attestation,
    ) -> bool {
        let Some(root) = attestation.compute_root(digest) else {
            return false;
        };
        self.verify_once(attestation.compute_cache_key(signer, &root), || {
            (self.parse_key(signer))
                .is_some_and(|key| attestation.signature.verify(&key, &hash_root(&root)))
        })
    }

    /// [`IdentityKey::attest_batch`], whose signatures this verifier then accepts without verifying them.
    pub fn attest_own_batch(&self, key: &IdentityKey, digests: &[Digest]) -> Vec<Attestation> {
        let attestations = key.attest_batch(digests);
        for (digest, attestation) in (digests.iter().zip(&attestations)).step_by(BATCH_DIGEST_COUNT)
        {
            self.insert_own(key, digest, attestation);
        }
        attestations
    }

    /// Caches, without verifying, the batch of an `attestation` that `key` has just produced. One
    /// call covers every digest under the same signature.
    pub fn insert_own(&self, key: &IdentityKey, digest: &Digest, attestation: &Attestation) {
        if let Some(root) = attestation.compute_root(digest) {
            self.insert_cache_key(attestation.compute_cache_key(&key.public_identity(), &root));
        }
    }

    /// The votes of one batch arrive together and wake tasks on several threads. One of them calls
    /// `verify_signature`, and the others wait for its result.
    fn verify_once(&self, cache_key: Digest, verify_signature: impl FnOnce() -> bool) -> bool {
        if self.is_cached(&cache_key) {
            return true;
        }
        let result = self.running.lock().entry(cache_key).or_default().clone();
        *result.get_or_init(|| {
            // Another thread may have finished since the first lookup.
            let is_valid = self.is_cached(&cache_key) || verify_signature();
            if is_valid {
                self.insert_cache_key(cache_key);
            }
            self.running.lock().remove(&cache_key);
            is_valid
        })
    }

    fn is_cached(&self, cache_key: &Digest) -> bool {
        let generations = self.generations.read();
        (generations.iter()).any(|generation| generation.contains(cache_key))
    }

    fn parse_key(&self, signer: &PublicIdentity) -> Option<VerifyingKey> {
        if let Some(key) = self.keys.read().get(&signer.signing_key) {
            return Some(*key);
        }
        let key = VerifyingKey::from_bytes(&signer.signing_key).ok()?;
        let mut keys = self.keys.write();
        if keys.len() >= MAX_KEY_COUNT {
            keys.clear();
        }
        keys.insert(signer.signing_key, key);
        Some(key)
    }

    fn insert_cache_key(&self, cache_key: Digest) {
        let mut generations = self.generations.write();
        if generations[0].len() >= self.generation_capacity {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].insert(cache_key);
    }
}

impl Default for AttestationVerifier {
    /// A cache of 28,672 signatures, which fills two 16,384-bucket tables: about 1 MiB.
    fn default() -> Self {
        Self::new(28_672)
    }
}

fn hash_leaf(digest: &Digest) -> Digest {
    blake3::keyed_hash(LEAF_KEY, digest).into()
}

fn hash_node(left: Digest, right: Digest) -> Digest {
    blake3::keyed_hash(NODE_KEY, [left, right].as_flattened()).into()
}

fn hash_root(root: &Digest) -> Digest {
    hash_tagged("attestation/root", root)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::thread;

    use super::*;

    #[test]
    fn concurrent_callers_share_one_verification_and_its_result() {
        const THREAD_COUNT: usize = 4;
        for expected in [true, false] {
            let (verifier, call_count) = (AttestationVerifier::default(), AtomicUsize::new(0));
            let count_callers = || {
                let running = verifier.running.lock();
                running.get(&[1; 32]).map_or(0, Arc::strong_count)
            };
            // The first call returns once every thread waits for it, or a second one has begun.
            let verify_signature = || {
                call_count.fetch_add(1, Ordering::SeqCst);
                while count_callers() <= THREAD_COUNT && call_count.load(Ordering::SeqCst) == 1 {
                    thread::yield_now();
                }
                expected
            };
            thread::scope(|scope| {
                for _ in 0..THREAD_COUNT {
                    scope.spawn(|| {
                        assert_eq!(verifier.verify_once([1; 32], verify_signature), expected)
                    });
                }
            });
            assert_eq!(call_count.into_inner(), 1);
            assert_eq!(verifier.is_cached(&[1; 32]), expected);
            assert!(verifier.running.lock().is_empty());
        }
    }
}
