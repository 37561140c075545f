//! Domain-separated hashes: BLAKE3 for internal formats, SHA-256 where a BIP or BOLT requires it.

use std::cell::Cell;
use std::io::Write;

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

/// A 256-bit hash.
pub type Digest = [u8; 32];

/// A thread keeps a buffer of up to this size for its next hash. A typical state has 6 KB.
const RETAINED_BUFFER_BYTES: usize = 16 << 10;

thread_local! {
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Returns BLAKE3 of the length-prefixed `tag` and the Borsh encoding of `value`.
///
/// # Panics
/// If `value` has no Borsh encoding: a NaN, or a collection of 2^32 elements or more.
pub fn hash_tagged(tag: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
    // BLAKE3 hashes several chunks in parallel only if it receives them in one call.
    let mut buffer = BUFFER.take();
    write_tagged(&mut buffer, tag, value);
    let digest = blake3::hash(&buffer).into();
    if buffer.capacity() <= RETAINED_BUFFER_BYTES {
        buffer.clear();
        BUFFER.set(buffer);
    }
    digest
}

/// The pseudorandom function: keyed BLAKE3. It makes no heap copy of `value`, which may be secret.
pub(crate) fn evaluate_prf(
    key: &[u8; 32],
    tag: &'static str,
    value: &impl BorshSerialize,
) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_keyed(key);
    write_tagged(&mut hasher, tag, value);
    hasher.finalize().into()
}

/// BIP 340's tagged hash of the concatenation of `parts`.
pub(crate) fn hash_bip340(tag: &'static str, parts: &[&[u8]]) -> Digest {
    let tag_hash = Sha256::digest(tag);
    let mut hasher = Sha256::new().chain_update(tag_hash).chain_update(tag_hash);
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

/// Returns SHA256(`first` || `second`).
pub(crate) fn hash_pair(first: &[u8], second: &[u8]) -> Digest {
    Sha256::new()
        .chain_update(first)
        .chain_update(second)
        .finalize()
        .into()
}

fn write_tagged(writer: &mut impl Write, tag: &str, value: &(impl BorshSerialize + ?Sized)) {
    (tag, value)
        .serialize(writer)
        .expect("a hashed value has a Borsh encoding");
}
