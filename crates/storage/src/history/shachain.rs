//! BOLT 3's compact storage for secrets that derive from one seed.

use bitcoin::hashes::{Hash, sha256};
use borsh::{BorshDeserialize, BorshSerialize};

/// The secrets `0..count` in at most 48 values.
///
/// BOLT 3's index is the complement of the commitment number, so the last secret of an aligned
/// block of 2^b numbers derives the block. One such root is kept for each set bit of `count`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Shachain {
    count: u64,
    /// The roots, largest block first.
    roots: Vec<[u8; 32]>,
}

impl Shachain {
    pub fn count_secrets(&self) -> u64 {
        self.count
    }

    pub fn is_consistent(&self) -> bool {
        self.roots.len() == self.count.count_ones() as usize
    }

    /// Returns the chain extended by `secrets`, or `None` if one of them does not fit.
    pub fn try_extend(&self, secrets: impl IntoIterator<Item = [u8; 32]>) -> Option<Self> {
        let mut chain = self.clone();
        for secret in secrets {
            for bit in 0..chain.count.trailing_ones() {
                if chain.roots.pop()? != flip_and_hash(secret, bit) {
                    return None;
                }
            }
            chain.roots.push(secret);
            chain.count += 1;
        }
        Some(chain)
    }

    /// Derives secret `number`, which is below the count.
    pub fn derive_secret(&self, number: u64) -> [u8; 32] {
        let block_bit = (self.count ^ number).ilog2();
        let root = self.roots[(self.count >> block_bit).count_ones() as usize - 1];
        (0..block_bit)
            .rev()
            .filter(|bit| number >> bit & 1 == 0)
            .fold(root, flip_and_hash)
    }
}

fn flip_and_hash(mut secret: [u8; 32], bit: u32) -> [u8; 32] {
    secret[bit as usize / 8] ^= 1 << (bit % 8);
    sha256::Hash::hash(&secret).to_byte_array()
}
