//! The onions that the node has accepted, so that it refuses each a second time.
//!
//! An onion's payload fixes an expiry, after which the node refuses it anyway. Until a day later its tag is in
//! memory, and in a table of the history, which a standby also has. The metadata of steps covers the second
//! before that table's commit.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::EphemeralKey;
use parking_lot::Mutex;

use crate::accounting::{Accounting, ONION_TABLE};
use crate::node::Node;
use crate::payment_store::PaymentStore;

/// The range of expiries whose tags are stored and dropped together.
const BUCKET_BLOCKS: u32 = 36;
/// Above it, the buckets that expire first are dropped early. A tag takes 10 to 21 bytes of memory.
const MAX_TAG_COUNT: usize = 1 << 23;
/// How long a tag is kept after its expiry, so that a sender with an outdated height gets `expiry_too_soon`.
const RETENTION_BLOCKS: u32 = 144;
/// How far an expiry can exceed `max_expiry_distance_blocks`, and get a tag and `expiry_too_far`.
const EXCESS_DISTANCE_BLOCKS: u32 = 4032;
const PAGE_ROW_COUNT: usize = 16_384;

/// Identifies an onion.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OnionTag {
    bucket: u32,
    value: [u8; 8],
}

#[derive(Default)]
pub(crate) struct ReplayLog {
    buckets: Mutex<BTreeMap<u32, HashSet<[u8; 8]>>>,
}

impl OnionTag {
    /// The onion's HMAC must be valid. It covers `cltv_expiry`, and depends on `key`.
    pub fn new(key: &EphemeralKey, cltv_expiry: u32) -> Self {
        Self {
            bucket: cltv_expiry / BUCKET_BLOCKS,
            value: std::array::from_fn(|index| key.0[1 + index]),
        }
    }

    /// Queues the tag for the next commit of the history, and returns the index of that batch.
    pub fn queue_write(self, accounting: &Accounting) -> u64 {
        accounting.queue_onion_tag(self.bucket, self.value)
    }
}

impl ReplayLog {
    /// It blocks on the disk.
    pub fn load(store: &PaymentStore) -> io::Result<Self> {
        let mut buckets = BTreeMap::<_, HashSet<_>>::new();
        for (key, value) in store.read_range(ONION_TABLE, &[], usize::MAX)? {
            let tags = value.as_chunks().0.iter().copied();
            buckets.entry(parse_bucket(&key)).or_default().extend(tags);
        }
        Ok(Self {
            buckets: Mutex::new(buckets),
        })
    }

    /// Adds `tag` in memory. Returns `false` if it is a replay.
    pub fn insert_tag(&self, tag: OnionTag) -> bool {
        let mut buckets = self.buckets.lock();
        buckets.entry(tag.bucket).or_default().insert(tag.value)
    }

    /// Undoes [`Self::insert_tag`] for an HTLC that no step holds, and that the peer may send again.
    pub fn remove_tag(&self, tag: OnionTag) {
        if let Some(bucket) = self.buckets.lock().get_mut(&tag.bucket) {
            bucket.remove(&tag.value);
        }
    }

    /// Drops the buckets that have expired at `height`, and then the first ones until `max_tag_count` tags
    /// remain. Returns the last dropped one.
    fn drop_buckets(&self, height: u32, max_tag_count: usize) -> Option<u32> {
        let mut buckets = self.buckets.lock();
        let mut tag_count: usize = buckets.values().map(HashSet::len).sum();
        let mut last_bucket = None;
        while let Some(first) = buckets.first_entry()
            && (*first.key() < height / BUCKET_BLOCKS || tag_count > max_tag_count)
        {
            last_bucket = Some(*first.key());
            tag_count -= first.remove().len();
        }
        last_bucket
    }
}

/// Tells whether the log keeps the tags of onions with `cltv_expiry` at `height`. For any other onion it
/// cannot detect a replay.
pub(crate) fn is_expiry_logged(cltv_expiry: u32, height: u32, max_distance_blocks: u32) -> bool {
    let max_expiry =
        height.saturating_add(max_distance_blocks.saturating_add(EXCESS_DISTANCE_BLOCKS));
    (height.saturating_sub(RETENTION_BLOCKS)..=max_expiry).contains(&cltv_expiry)
}

/// Drops old tags after each block.
pub(crate) async fn prune_replay_log(node: Arc<Node>) {
    let mut ledger_changes = node.ledger_changes.subscribe();
    while ledger_changes.changed().await.is_ok() {
        let height = node.client.get_confirmed_height().unwrap_or(0);
        let height = height.saturating_sub(RETENTION_BLOCKS);
        let Some(last_bucket) = node.replay_log.drop_buckets(height, MAX_TAG_COUNT) else {
            continue;
        };
        let store = &node.data_log.store;
        match (store.run_blocking(move |store| list_rows(store, last_bucket))).await {
            Ok(keys) => node.accounting.queue_onion_deletions(keys),
            Err(error) => return store.record_failure(&error),
        }
    }
}

/// Lists the keys of the rows up to `last_bucket`. It blocks on the disk.
fn list_rows(store: &PaymentStore, last_bucket: u32) -> io::Result<Vec<Vec<u8>>> {
    let mut keys = Vec::<Vec<u8>>::new();
    loop {
        let first_key = keys.pop().unwrap_or_default();
        let page = store.read_range(ONION_TABLE, &first_key, PAGE_ROW_COUNT)?;
        let old_count = keys.len();
        keys.extend((page.into_keys()).take_while(|key| parse_bucket(key) <= last_bucket));
        if keys.len() - old_count < PAGE_ROW_COUNT {
            return Ok(keys);
        }
    }
}

fn parse_bucket(row_key: &[u8]) -> u32 {
    (row_key.first_chunk().copied()).map_or(0, u32::from_be_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_tag(byte: u8, cltv_expiry: u32) -> OnionTag {
        OnionTag::new(&EphemeralKey([byte; 33]), cltv_expiry)
    }

    #[tokio::test]
    async fn tag_is_stored_until_its_expiry_has_passed() -> io::Result<()> {
        let store = Arc::new(PaymentStore::default());
        let accounting = Arc::new(Accounting::load(store.clone())?);
        let tags = [build_tag(1, 107), build_tag(2, 107), build_tag(3, 108)];
        // A restart queues the tags in the step metadata again.
        for batch in [&tags[..], &tags[..1]] {
            for tag in batch {
                tag.queue_write(&accounting);
            }
            accounting.clone().commit_queue().await?;
        }
        let log = ReplayLog::load(&store)?;
        assert_eq!(log.drop_buckets(107, 3), None);
        assert_eq!(tags.map(|tag| log.insert_tag(tag)), [false; 3]);
        assert_eq!(log.drop_buckets(108, 3), Some(2));
        accounting.queue_onion_deletions(list_rows(&store, 2)?);
        accounting.commit_queue().await?;
        let log = ReplayLog::load(&store)?;
        assert_eq!(tags.map(|tag| log.insert_tag(tag)), [true, true, false]);
        Ok(())
    }

    #[test]
    fn full_log_drops_the_tags_that_expire_first() {
        let (log, tags) = (ReplayLog::default(), [build_tag(1, 900), build_tag(2, 500)]);
        assert_eq!(tags.map(|tag| log.insert_tag(tag)), [true; 2]);
        log.drop_buckets(0, 1);
        assert_eq!(tags.map(|tag| log.insert_tag(tag)), [false, true]);
    }
}
