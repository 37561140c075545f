//! Verified reads. A read that finds damaged data turns it into a gap.

use std::ops::Range;

use lnquorum_protocol::history::{
    HistoryChunk, HistoryGap, HistoryHead, HistoryRange, MAX_CHUNK_ENTRY_COUNT,
    MAX_CHUNK_HTLC_COUNT,
};

use super::History;
use super::channel::PageLocation;
use super::page::{Run, SECRETS_PER_PAGE, are_runs_consistent, get_page_range, merge_runs};
use crate::error::Result;

impl History {
    pub fn read_secret(&mut self, slot: u32, number: u64) -> Result<Option<[u8; 32]>> {
        let Some(location) = self.locate_entry(slot, number) else {
            return Ok(None);
        };
        let page = number / SECRETS_PER_PAGE;
        Ok(match location {
            PageLocation::Shachain => Some(self.channels[&slot].shachain.derive_secret(number)),
            PageLocation::SecretFile => {
                let sealed = self.secret_files.read_page(slot, page)?;
                if sealed.is_none() {
                    self.discard_corrupt_range(slot, get_page_range(page))?;
                }
                sealed.map(|sealed| sealed.get_secrets()[(number % SECRETS_PER_PAGE) as usize])
            }
            PageLocation::Index => self
                .read_runs(slot, number, number)?
                .pop()
                .map(|run| run.entries[(number - run.previous.count) as usize].secret),
        })
    }

    pub fn read_chunk(&mut self, slot: u32, range: HistoryRange) -> Result<Option<HistoryChunk>> {
        self.read_suffix(slot, range, MAX_CHUNK_ENTRY_COUNT, |_, htlc_count| {
            htlc_count < MAX_CHUNK_HTLC_COUNT
        })
    }

    pub fn read_gaps(
        &mut self,
        gaps: &[HistoryGap],
        max_item_count: usize,
    ) -> Result<Vec<Option<HistoryChunk>>> {
        let (mut chunks, mut free_count) = (Vec::new(), max_item_count);
        for gap in gaps {
            if free_count == 0 {
                break;
            }
            // A chunk that starts at a page boundary leaves the receiver no incomplete page.
            let first = gap.range.end.saturating_sub(free_count as u64);
            let boundary = first
                .div_ceil(SECRETS_PER_PAGE)
                .saturating_mul(SECRETS_PER_PAGE);
            let mut range = gap.range;
            if range.start < first && boundary < range.end {
                range.start = boundary;
            }
            let chunk =
                self.read_suffix(gap.slot, range, free_count, |entry_count, htlc_count| {
                    entry_count + htlc_count < free_count
                })?;
            free_count -= free_count.min(chunk.as_ref().map_or(0, HistoryChunk::count_items));
            chunks.push(chunk);
        }
        Ok(chunks)
    }

    /// Reads at most `max_entry_count` entries backward from the end of `range`, for as long as
    /// `has_capacity` holds for the numbers of entries and HTLC records so far.
    fn read_suffix(
        &mut self,
        slot: u32,
        range: HistoryRange,
        max_entry_count: usize,
        has_capacity: impl Fn(usize, usize) -> bool,
    ) -> Result<Option<HistoryChunk>> {
        let start = range
            .start
            .max(range.end.saturating_sub(max_entry_count as u64));
        // The pages are read backward, which the kernel's read-ahead does not follow.
        let pages = start / SECRETS_PER_PAGE..range.end / SECRETS_PER_PAGE;
        self.secret_files.prefetch_pages(slot, pages);
        // Entries are collected newest first; `end` is the lowest number collected.
        let mut end = range.end;
        let mut entries = Vec::new();
        let mut htlc_count = 0;
        let mut previous = None;
        let mut runs = Vec::new();
        while end > start && has_capacity(entries.len(), htlc_count) {
            if runs.is_empty() {
                runs = self.read_runs(slot, start, end - 1)?;
            }
            let Some(mut run) = runs.pop() else { break };
            run.entries.truncate((end - run.previous.count) as usize);
            while end > start
                && has_capacity(entries.len(), htlc_count)
                && let Some(entry) = run.entries.pop()
            {
                htlc_count += entry.htlcs.len();
                entries.push(entry);
                end -= 1;
            }
            previous = Some(run.compute_head(end));
        }
        entries.reverse();
        Ok(previous.map(|previous| HistoryChunk { previous, entries }))
    }

    /// Returns the head before entry `number`, if that entry is stored or is the next one.
    pub(super) fn read_head(&mut self, slot: u32, number: u64) -> Result<Option<HistoryHead>> {
        let newest_head = self.channels.get(&slot).map(|channel| channel.head);
        if let Some(head) = newest_head.filter(|head| head.count == number) {
            return Ok(Some(head));
        }
        let run = self.read_runs(slot, number, number)?.pop();
        Ok(run.map(|run| run.compute_head(number)))
    }

    /// Returns adjacent runs, the last of which holds entry `last`, or none if that entry is not
    /// stored. Earlier runs, back to entry `first`, are included only if they cost nothing more.
    pub(super) fn read_runs(&mut self, slot: u32, first: u64, last: u64) -> Result<Vec<Run>> {
        let page = last / SECRETS_PER_PAGE;
        match self.locate_entry(slot, last) {
            None => Ok(Vec::new()),
            Some(PageLocation::Shachain) => self.derive_runs(slot, first, last),
            Some(PageLocation::Index) => {
                let mut runs = self.read_incomplete_page(slot, page)?;
                runs.retain(|run| run.get_range().contains(&last));
                Ok(runs)
            }
            Some(PageLocation::SecretFile) => {
                if let Some(sealed) = self.secret_files.read_page(slot, page)? {
                    let secrets = sealed.get_secrets().iter().copied();
                    let htlcs = self.index.read_htlcs(slot, page)?;
                    let run = Run::assemble(sealed.previous, secrets, htlcs);
                    if run.end == sealed.end {
                        return Ok(vec![run]);
                    }
                }
                self.discard_corrupt_range(slot, get_page_range(page))?;
                Ok(Vec::new())
            }
        }
    }

    /// Returns the runs of a page that is not sealed.
    pub(super) fn read_incomplete_page(&mut self, slot: u32, page: u64) -> Result<Vec<Run>> {
        let range = get_page_range(page);
        let channel = self.channels.get(&slot);
        let stored_count: u64 = (channel.iter())
            .flat_map(|channel| channel.stored.overlapping(&range))
            .map(|stored| stored.end.min(range.end) - stored.start.max(range.start))
            .sum();
        if stored_count == 0 {
            return Ok(Vec::new());
        }
        let runs = self.index.read_runs(slot, page)?;
        let entry_count: usize = runs.iter().map(|run| run.entries.len()).sum();
        if (entry_count as u64) < stored_count || !are_runs_consistent(&runs, page) {
            self.discard_corrupt_range(slot, range)?;
            return Ok(Vec::new());
        }
        Ok(merge_runs(runs))
    }

    /// Rebuilds the shachain pages between the two checkpoints around entry `last`, verifies them
    /// against the second checkpoint, and returns those that overlap `first..=last`.
    fn derive_runs(&mut self, slot: u32, first: u64, last: u64) -> Result<Vec<Run>> {
        let channel = &self.channels[&slot];
        let Some((before, after)) = channel.find_checkpoints(last) else {
            return Ok(Vec::new());
        };
        let mut runs = Vec::new();
        let mut head = before;
        for page in before.count / SECRETS_PER_PAGE..after.count / SECRETS_PER_PAGE {
            let secrets = get_page_range(page).map(|number| channel.shachain.derive_secret(number));
            let run = Run::assemble(head, secrets, self.index.read_htlcs(slot, page)?);
            head = run.end;
            if run.end.count > first && run.previous.count <= last {
                runs.push(run);
            }
        }
        if head != after {
            self.discard_corrupt_range(slot, before.count..after.count)?;
            runs.clear();
        }
        Ok(runs)
    }

    fn locate_entry(&self, slot: u32, number: u64) -> Option<PageLocation> {
        let channel = self.channels.get(&slot)?;
        let is_stored = channel.stored.contains(&number);
        is_stored.then(|| channel.locate_page(number / SECRETS_PER_PAGE))
    }

    fn discard_corrupt_range(&mut self, slot: u32, range: Range<u64>) -> Result<()> {
        tracing::warn!(slot, ?range, "corrupt history; the range becomes a gap");
        self.corruption_count += 1;
        let channel = self.channels.modify_channel(slot);
        channel.stored.remove(range);
        self.index.write_channel(slot, channel)?;
        self.index.commit_writes()
    }
}
