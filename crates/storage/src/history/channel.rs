//! The in-memory description of one channel's history.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::history::HistoryHead;
use rangemap::RangeSet;

use super::MAX_ENTRY_COUNT;
use super::page::{Run, SECRETS_PER_PAGE, get_page_range};
use super::shachain::Shachain;

/// More checkpoints make a chunk read from a shachain faster and the channel row larger.
const MAX_CHECKPOINT_COUNT: usize = 32;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ChannelHistory {
    /// The channel is resolved. Its row stays, so that a later write cannot revive it as a gap.
    pub is_deleted: bool,
    /// The newest trusted head.
    pub head: HistoryHead,
    /// The entries below this page boundary are pruned.
    pub pruned_end: u64,
    /// The stored entries, all within `pruned_end..head.count`.
    #[borsh(serialize_with = "serialize_ranges", deserialize_with = "parse_ranges")]
    pub stored: RangeSet<u64>,
    /// The secrets of the first pages, for as long as they form a shachain.
    pub shachain: Shachain,
    /// Ascending heads at page boundaries of the shachain. Each maximal range of sealed shachain
    /// pages starts and ends at one.
    checkpoints: Vec<HistoryHead>,
}

/// The location of a page's secrets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PageLocation {
    /// The page is incomplete, and its runs are in the index.
    Index,
    SecretFile,
    Shachain,
}

impl ChannelHistory {
    pub fn new_deleted() -> Self {
        Self {
            is_deleted: true,
            ..Self::default()
        }
    }

    /// Tells whether a decoded row has the invariants that reads rely on.
    pub fn is_consistent(&self) -> bool {
        let (entry_count, shachain_count) = (self.head.count, self.shachain.count_secrets());
        (self.pruned_end.max(shachain_count)..=MAX_ENTRY_COUNT).contains(&entry_count)
            && (self.stored.iter())
                .all(|range| range.start >= self.pruned_end && range.end <= entry_count)
            && self.shachain.is_consistent()
            && self.checkpoints.is_sorted_by_key(|head| head.count)
            && (self.checkpoints.iter())
                .all(|head| head.count <= shachain_count && head.count % SECRETS_PER_PAGE == 0)
    }

    pub fn advance_head(&mut self, head: HistoryHead) {
        if head.count > self.head.count {
            self.head = head;
        }
    }

    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        let retained = self.pruned_end..self.head.count;
        self.stored.gaps(&retained).collect()
    }

    pub fn contains_range(&self, range: Range<u64>) -> bool {
        let stored = self.stored.get(&range.start);
        stored.is_some_and(|stored| stored.end >= range.end)
    }

    pub fn locate_page(&self, page: u64) -> PageLocation {
        let range = get_page_range(page);
        if !self.contains_range(range.clone()) {
            PageLocation::Index
        } else if range.end <= self.shachain.count_secrets() {
            PageLocation::Shachain
        } else {
            PageLocation::SecretFile
        }
    }

    /// Keeps the secrets of the complete, stored `run` in the shachain if they fit, and returns
    /// whether they do.
    pub fn absorb_page(&mut self, run: &Run) -> bool {
        if run.previous.count == self.shachain.count_secrets()
            && let Some(extended) = self.shachain.try_extend(run.collect_secrets())
        {
            self.shachain = extended;
        }
        if run.end.count > self.shachain.count_secrets() {
            return false;
        }
        for head in [run.previous, run.end] {
            if let Err(index) = self.search_checkpoints(head.count) {
                self.checkpoints.insert(index, head);
            }
        }
        self.thin_checkpoints();
        true
    }

    /// Returns the nearest checkpoints before and after entry `number` of a sealed shachain page.
    pub fn find_checkpoints(&self, number: u64) -> Option<(HistoryHead, HistoryHead)> {
        let index = self
            .checkpoints
            .partition_point(|head| head.count <= number);
        let before = self.checkpoints.get(index.checked_sub(1)?)?;
        Some((*before, *self.checkpoints.get(index)?))
    }

    /// Marks the entries below `end` as pruned, after rounding it down so that the first retained
    /// entry has a known head. Returns whether anything changed.
    pub fn prune_entries(&mut self, end: u64) -> bool {
        let page = end.min(self.head.count) / SECRETS_PER_PAGE;
        let mut end = page * SECRETS_PER_PAGE;
        if self.locate_page(page) == PageLocation::Shachain {
            end = self
                .find_checkpoints(end)
                .map_or(0, |(before, _)| before.count);
        }
        if end <= self.pruned_end {
            return false;
        }
        self.pruned_end = end;
        self.stored.remove(0..end);
        self.checkpoints.retain(|head| head.count >= end);
        true
    }

    fn search_checkpoints(&self, count: u64) -> Result<usize, usize> {
        self.checkpoints
            .binary_search_by_key(&count, |head| head.count)
    }

    /// Removes the checkpoints that leave the shortest intervals. One that borders a gap stays.
    fn thin_checkpoints(&mut self) {
        while self.checkpoints.len() > MAX_CHECKPOINT_COUNT {
            let windows = self.checkpoints.windows(3).enumerate();
            let Some((index, _)) = windows
                .filter(|(_, heads)| self.contains_range(heads[0].count..heads[2].count))
                .min_by_key(|(_, heads)| heads[2].count - heads[0].count)
            else {
                return;
            };
            self.checkpoints.remove(index + 1);
        }
    }
}

fn serialize_ranges(ranges: &RangeSet<u64>, writer: &mut impl io::Write) -> io::Result<()> {
    let ranges: Vec<Range<u64>> = ranges.iter().cloned().collect();
    ranges.serialize(writer)
}

fn parse_ranges(reader: &mut impl io::Read) -> io::Result<RangeSet<u64>> {
    let ranges = Vec::<Range<u64>>::deserialize_reader(reader)?;
    if ranges.iter().any(Range::is_empty) {
        return Err(io::Error::other("a stored range is empty"));
    }
    Ok(ranges.into_iter().collect())
}
