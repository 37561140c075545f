//! Domain-separated hashes: BLAKE3 for internal formats, SHA-256 where a BIP or BOLT requires it.

use std::cell::Cell;
use std::io::{self, Write};

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

/// A 256-bit hash.
pub type Digest = [u8; 32];

/// BLAKE3 hashes 16 chunks of 1 KiB in parallel, if it receives them in one aligned call. A typical
/// state has 6 KB, and a page of a report 2 MiB.
const BUFFER_BYTES: usize = 16 << 10;

thread_local! {
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Returns BLAKE3 of the length-prefixed `tag` and the Borsh encoding of `value`.
///
/// # Panics
/// If `value` has no Borsh encoding: a NaN, or a collection of 2^32 elements or more.
pub fn hash_tagged(tag: &'static str, value: &(impl BorshSerialize + ?Sized)) -> Digest {
    let mut hasher = BufferedHasher::new();
    write_tagged(&mut hasher, tag, value);
    hasher.finalize()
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

/// Hashes an input of any length through the thread's buffer. Unlike a `BufWriter`, it reuses that
/// buffer and passes it on only when it is exactly full.
struct BufferedHasher {
    buffer: Vec<u8>,
    /// Has the full buffers so far, if there was one.
    hasher: Option<Box<blake3::Hasher>>,
}

impl BufferedHasher {
    fn new() -> Self {
        let mut buffer = BUFFER.take();
        buffer.reserve_exact(BUFFER_BYTES);
        Self {
            buffer,
            hasher: None,
        }
    }

    #[cold]
    fn write_past_buffer(&mut self, mut bytes: &[u8]) {
        let hasher = self.hasher.get_or_insert_default();
        while let Some((head, tail)) = bytes.split_at_checked(BUFFER_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(head);
            hasher.update(&self.buffer);
            self.buffer.clear();
            bytes = tail;
        }
        self.buffer.extend_from_slice(bytes);
    }

    fn finalize(mut self) -> Digest {
        let digest = match &mut self.hasher {
            Some(hasher) => hasher.update(&self.buffer).finalize(),
            None => blake3::hash(&self.buffer),
        };
        self.buffer.clear();
        BUFFER.set(self.buffer);
        digest.into()
    }
}

impl Write for BufferedHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.buffer.len() + bytes.len() <= BUFFER_BYTES {
            self.buffer.extend_from_slice(bytes);
        } else {
            self.write_past_buffer(bytes);
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_tagged(writer: &mut impl Write, tag: &str, value: &(impl BorshSerialize + ?Sized)) {
    (tag, value)
        .serialize(writer)
        .expect("a hashed value has a Borsh encoding");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digest_does_not_depend_on_the_buffer() {
        const TAG: &str = "tag";
        let first_lengths = BUFFER_BYTES - 24..=BUFFER_BYTES;
        for first_length in first_lengths.chain([0, 3 * BUFFER_BYTES]) {
            for second_length in [0, 1, BUFFER_BYTES, 5 * BUFFER_BYTES + 7] {
                let value = [first_length, second_length]
                    .map(|length| Vec::from_iter((0..length).map(|index| (index % 251) as u8)));
                let encoded = borsh::to_vec(&(TAG, &value)).unwrap();
                assert_eq!(hash_tagged(TAG, &value), *blake3::hash(&encoded).as_bytes());
                let buffer = BUFFER.take();
                assert_eq!((buffer.len(), buffer.capacity()), (0, BUFFER_BYTES));
                BUFFER.set(buffer);
            }
        }
    }
}
