//! The history of a channel: every secret that the peer revealed, and the HTLC data that a
//! penalty needs.
//!
//! The certified state holds only a [`HistoryHead`], a running hash over the entries. A run of
//! entries that hashes to a trusted head is authentic whoever supplied it, and so is the head
//! before that run. A voter therefore fills a gap backward, one [`HistoryChunk`] at a time.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Attested, Cluster, InvalidRequest, Refusal, Statement, VoterIndex};

/// The most entries that [`HistoryRequest::ReadRange`] returns.
pub const MAX_CHUNK_ENTRY_COUNT: usize = 2_000;

/// Such a chunk, or an HTLC page, stops growing once it holds this many HTLC records.
pub const MAX_CHUNK_HTLC_COUNT: usize = 2_000;

/// A batch of chunks stops growing once it holds this many items: entries and HTLC records.
pub const MAX_BATCH_ITEM_COUNT: usize = 16_000;

/// The most chunks in a batch.
pub const MAX_BATCH_GAP_COUNT: usize = 250;

/// The largest number of gaps in a [`HistoryResponse::Gaps`].
pub const MAX_LISTED_GAP_COUNT: usize = 4_096;

/// The largest number of slots in a [`StoredPrefixes`].
pub const MAX_PREFIX_COUNT: usize = 4_096;

const RUNNING_HASH_TAG: &[u8; 32] = b"lnquorum/history/running-hash/v1";

/// The data needed to rebuild the output of one untrimmed HTLC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct HtlcRecord {
    /// Whether our node offered the HTLC.
    pub offered_by_us: bool,
    /// The value of the output.
    pub amount_sat: u64,
    /// The SHA-256 hash of the preimage.
    pub payment_hash: [u8; 32],
    /// The absolute expiry height.
    pub cltv_expiry: u32,
}

/// What is kept of the peer's revoked commitment m.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryEntry {
    /// The peer's per-commitment secret m.
    pub secret: [u8; 32],
    /// The untrimmed HTLCs that first appeared in any version of commitment m. A penalty scans
    /// backward from m until all outputs match.
    pub htlcs: Vec<HtlcRecord>,
}

impl fmt::Debug for HistoryEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("HistoryEntry")
            .field("htlcs", &self.htlcs)
            .finish_non_exhaustive()
    }
}

/// A commitment to entries `0..count`. The default value is the empty history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct HistoryHead {
    /// The number of entries, which is also the commitment number of the next entry.
    pub count: u64,
    /// The running hash.
    pub hash: [u8; 32],
}

impl HistoryHead {
    /// Returns the head after `entry`, which has commitment number `self.count`.
    #[must_use]
    pub fn append(&self, entry: &HistoryEntry) -> HistoryHead {
        let mut hasher = blake3::Hasher::new_keyed(RUNNING_HASH_TAG);
        hasher.update(&self.hash);
        hasher.update(&entry.secret);
        hasher.update(&self.count.to_le_bytes());
        hasher.update(&(entry.htlcs.len() as u64).to_le_bytes());
        for htlc in &entry.htlcs {
            hasher.update(&[u8::from(htlc.offered_by_us)]);
            hasher.update(&htlc.amount_sat.to_le_bytes());
            hasher.update(&htlc.payment_hash);
            hasher.update(&htlc.cltv_expiry.to_le_bytes());
        }
        HistoryHead {
            count: self.count.saturating_add(1),
            hash: hasher.finalize().into(),
        }
    }
}

/// The commitment numbers `start..end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryRange {
    /// The first commitment number.
    pub start: u64,
    /// One past the last commitment number.
    pub end: u64,
}

impl HistoryRange {
    /// Returns the number of commitments in the range.
    pub fn count_entries(&self) -> u64 {
        self.end.saturating_sub(self.start)
    }
}

/// Consecutive entries, and the head before the first of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryChunk {
    /// The head before `entries[0]`.
    pub previous: HistoryHead,
    /// The entries numbered from `previous.count`.
    pub entries: Vec<HistoryEntry>,
}

impl HistoryChunk {
    /// Returns the commitment numbers of the entries.
    pub fn get_range(&self) -> HistoryRange {
        let start = self.previous.count;
        HistoryRange {
            start,
            end: start.saturating_add(self.entries.len() as u64),
        }
    }

    /// Returns the number of entries and HTLC records.
    pub fn count_items(&self) -> usize {
        self.entries.iter().map(|entry| 1 + entry.htlcs.len()).sum()
    }

    /// Returns the head after the last entry. The chunk is authentic if that head is trusted.
    pub fn compute_end_head(&self) -> HistoryHead {
        self.entries
            .iter()
            .fold(self.previous, |head, entry| head.append(entry))
    }
}

/// A range of one channel's history that a voter lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryGap {
    /// The channel's key slot.
    pub slot: u32,
    /// The missing commitment numbers.
    pub range: HistoryRange,
}

/// One voter's entry counts over all channels.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct HistoryProgress {
    /// The entries on the voter's disk.
    pub stored_count: u64,
    /// The entries in gaps, which remain to be copied.
    pub missing_count: u64,
    /// The entries that were pruned.
    pub pruned_count: u64,
    /// The damaged pages and rows that reads have found since the voter started.
    pub corruption_count: u64,
    /// Whether the voter has `recent_history_count`.
    pub is_set_to_prune: bool,
}

/// A voter's statement that it does not prune, and stores the start of these histories.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredPrefixes {
    /// The challenge of the pruning voter's process, which proves that the statement is later than its start.
    pub challenge: [u8; 32],
    /// For each slot, the number below which every entry is stored.
    pub prefix_ends: BTreeMap<u32, u64>,
}

impl Statement for StoredPrefixes {
    const TAG: &'static str = "lnquorum/stored-history-prefixes/v2";
}

impl Cluster {
    /// Returns the number of devices that must store a prefix before another voter prunes it.
    pub fn count_required_prefix_signers(&self) -> usize {
        usize::from(self.threshold().n() - self.threshold().k()) + 1
    }

    /// Returns, for each slot, the longest prefix that N-K+1 devices other than `pruner` have signed
    /// for with `challenge`. `statements` must be of distinct voters, in index order.
    ///
    /// Any K devices include one of those signers. So if all K are set to prune, the last of them to
    /// start gets too few statements, and keeps its history.
    pub fn verify_stored_prefixes(
        &self,
        pruner: VoterIndex,
        challenge: &[u8; 32],
        statements: &[Attested<StoredPrefixes>],
    ) -> Result<BTreeMap<u32, u64>, Refusal> {
        if !statements.is_sorted_by(|left, right| left.vote.voter < right.vote.voter) {
            return Err(Refusal::Invalid(InvalidRequest::StatementOrder));
        }
        let mut claimed_ends: BTreeMap<u32, Vec<u64>> = BTreeMap::new();
        for attested in statements
            .iter()
            .filter(|attested| attested.vote.voter != pruner)
        {
            self.verify_attested(attested)?;
            if !self.is_device(attested.vote.voter) || attested.statement.challenge != *challenge {
                continue;
            }
            for (&slot, &end) in &attested.statement.prefix_ends {
                claimed_ends.entry(slot).or_default().push(end);
            }
        }
        let signer_count = self.count_required_prefix_signers();
        let confirmed_ends = claimed_ends.into_iter().filter_map(|(slot, mut ends)| {
            ends.sort_unstable();
            Some((slot, ends[ends.len().checked_sub(signer_count)?]))
        });
        Ok(confirmed_ends.collect())
    }
}

/// A request that a voter serves from its disk, off the voting path.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum HistoryRequest {
    /// Reads a suffix of `range`, as long as the chunk limits allow. The range `m..m + 1` reads
    /// secret m. The response is `Chunk` or `Missing`.
    ReadRange {
        /// The channel's key slot.
        slot: u32,
        /// The requested commitment numbers.
        range: HistoryRange,
    },
    /// Reads the HTLC records of the entries below `end`, newest first, and skips those that the
    /// voter lacks. The response is `Htlcs`, or `Missing` if it has none of these entries.
    ReadHtlcs {
        /// The channel's key slot.
        slot: u32,
        /// One past the newest commitment number to read.
        end: u64,
    },
    /// Lists the voter's gaps in slot order. The response is `Gaps`.
    ListGaps {
        /// The lowest slot to list.
        first_slot: u32,
    },
    /// Reads a suffix of each gap, in order, until the batch is full. The response is `Chunks`.
    ReadGaps {
        /// Another voter's gaps; at most [`MAX_BATCH_GAP_COUNT`].
        gaps: Vec<HistoryGap>,
        /// The size of the batch; at most [`MAX_BATCH_ITEM_COUNT`].
        max_item_count: u32,
    },
    /// Delivers a batch of chunks, each with its slot. The voter verifies each against the head at
    /// the end of a gap. The response is `Delivered`.
    DeliverChunks(Vec<(u32, HistoryChunk)>),
    /// Asks for the voter's totals. The response is `Progress`.
    GetProgress,
    /// Asks a voter to sign what it stores. The response is `Prefixes`, or `Missing` from a voter
    /// that keeps only recent history.
    GetPrefixes {
        /// The lowest slot to cover.
        first_slot: u32,
        /// The `challenge` in the status of the voter that prunes.
        challenge: [u8; 32],
    },
    /// Lets a voter that keeps only recent history drop what N-K+1 other devices have signed for. The
    /// response is `Stored`.
    Prune(Vec<Attested<StoredPrefixes>>),
}

/// The response to a [`HistoryRequest`].
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum HistoryResponse {
    /// A non-empty suffix of the requested range.
    Chunk(HistoryChunk),
    /// The HTLC records of entries `start..end`, newest first. A scan continues with
    /// `end = start`.
    Htlcs {
        /// The oldest commitment number that was read.
        start: u64,
        /// The records.
        htlcs: Vec<HtlcRecord>,
    },
    /// One page of gaps.
    Gaps {
        /// The gaps, in slot order.
        gaps: Vec<HistoryGap>,
        /// The `first_slot` of the next page, if there is one.
        next_slot: Option<u32>,
        /// Whether the voter has entries that it would drop after a `Prune`.
        has_prunable_entries: bool,
    },
    /// The voter's totals.
    Progress(HistoryProgress),
    /// The signed prefixes of slots `first_slot..first_slot + MAX_PREFIX_COUNT`.
    Prefixes {
        /// The statement.
        attested: Attested<StoredPrefixes>,
        /// Whether the voter has a history in a higher slot.
        has_more: bool,
    },
    /// The request's effect is durable.
    Stored,
    /// A chunk for each of the first gaps, or `None` if the voter lacks the gap's last entry.
    Chunks(Vec<Option<HistoryChunk>>),
    /// For each delivered chunk, whether it hashes to a head that the voter trusts and is durable.
    Delivered(Vec<bool>),
    /// The voter does not have the last requested entry; ask another voter.
    Missing,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_hash_commits_to_every_field() {
        let entry = HistoryEntry {
            secret: [1; 32],
            htlcs: vec![HtlcRecord {
                offered_by_us: true,
                amount_sat: 1_000,
                payment_hash: [2; 32],
                cltv_expiry: 500,
            }],
        };
        let head = HistoryHead::default();
        let expected = head.append(&entry);
        let mutations: [fn(&mut HistoryHead, &mut HistoryEntry); 8] = [
            |head, _| head.count += 1,
            |head, _| head.hash[0] ^= 1,
            |_, entry| entry.secret[0] ^= 1,
            |_, entry| entry.htlcs.clear(),
            |_, entry| entry.htlcs[0].offered_by_us = false,
            |_, entry| entry.htlcs[0].amount_sat += 1,
            |_, entry| entry.htlcs[0].payment_hash[0] ^= 1,
            |_, entry| entry.htlcs[0].cltv_expiry += 1,
        ];
        for mutate in mutations {
            let (mut head, mut entry) = (head, entry.clone());
            mutate(&mut head, &mut entry);
            assert_ne!(head.append(&entry).hash, expected.hash);
        }
    }
}
