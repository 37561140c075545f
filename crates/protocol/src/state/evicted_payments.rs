//! A summary of the payment records that newer ones have replaced.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::hash_tagged;

use crate::{MerkleSet, SetEntry};

/// With 64 bytes a block, the filter has at most 132 KiB.
const BLOCK_COUNT: u16 = 2048;

/// A blocked Bloom filter of payment hashes. It has no false negatives. About 1 in 5,000 other hashes
/// matches after 50,000 insertions, and 1 in 100 after 100,000.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PaymentFilter(pub(crate) MerkleSet<FilterBlock>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct FilterBlock {
    index: u16,
    words: [u64; 8],
}

/// The records that [`crate::MAX_PAYMENT_RECORD_COUNT`] has evicted.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct EvictedPayments {
    /// The highest sequence number of a step that wrote one of them.
    pub max_sequence: u64,
    /// Their hashes.
    pub filter: PaymentFilter,
}

impl SetEntry for FilterBlock {
    fn get_key(&self) -> u32 {
        self.index.into()
    }

    fn get_amount_msat(&self) -> u64 {
        0
    }

    fn get_expiry(&self) -> u64 {
        u64::MAX
    }
}

impl PaymentFilter {
    /// Tells whether `payment_hash` may have been inserted.
    pub fn may_contain(&self, payment_hash: &[u8; 32]) -> bool {
        let (stored, merged) = self.merge_hash(payment_hash);
        stored == merged
    }

    pub(crate) fn insert_hash(&mut self, payment_hash: &[u8; 32]) {
        let (stored, merged) = self.merge_hash(payment_hash);
        self.0.remove(&stored);
        self.0.insert(merged);
    }

    /// Returns the block of `payment_hash` as it is stored, and with the hash's bit in each word.
    fn merge_hash(&self, payment_hash: &[u8; 32]) -> (FilterBlock, FilterBlock) {
        let digest = hash_tagged("lnquorum/payment-filter/v1", payment_hash);
        let index = u16::from_le_bytes([digest[30], digest[31]]) % BLOCK_COUNT;
        let mut leaf = self.0.get_leaf(index.into()).iter().copied();
        let stored = (leaf.find(|block| block.index == index)).unwrap_or(FilterBlock {
            index,
            words: [0; 8],
        });
        let words = std::array::from_fn(|word| stored.words[word] | 1 << (digest[word] % 64));
        (stored, FilterBlock { index, words })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_every_inserted_hash_and_few_others() {
        let (mut filter, build_hash) =
            (PaymentFilter::default(), |id: u32| hash_tagged("test", &id));
        let mut count_matches = |first_id, inserted_count| {
            (first_id..inserted_count).for_each(|id| filter.insert_hash(&build_hash(id)));
            assert!((0..inserted_count).all(|id| filter.may_contain(&build_hash(id))));
            (200_000..300_000)
                .filter(|&id| filter.may_contain(&build_hash(id)))
                .count()
        };
        let counts = [count_matches(0, 50_000), count_matches(50_000, 100_000)];
        assert!(counts[0] < 30 && counts[1] < 1_100, "{counts:?}");
        assert_eq!(filter.0.count_entry_bytes(), 132 << 10);
    }
}
