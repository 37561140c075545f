//! Writes. A page is synced in its secret file before the index commit that marks it stored, and
//! is freed only after the index commit that stops referring to it.

use std::borrow::Cow;

use lnquorum_protocol::history::HistoryHead;

use super::History;
use super::channel::{ChannelHistory, PageLocation};
use super::index::{PAGE_LIMIT, TAIL_PAGE_LIMIT};
use super::page::{HashedChunk, Run, SECRETS_PER_PAGE, get_page_range, merge_runs};
use crate::batch::{HistoryChange, HistoryOperation};
use crate::error::Result;

/// Small transactions keep the disk's queue short for the commit path. This is 32 channels with
/// new entries, or 512 with only a new head, as after a catch-up.
const MAX_TRANSACTION_COST: usize = 512;
const APPEND_COST: usize = 16;

/// An append to a page with fewer entries rewrites its row, which then still shares a page of the index.
const MIN_TAIL_OFFSET: u64 = 16;

impl History {
    /// Durably applies journaled `operations`.
    pub fn apply_operations(&mut self, mut operations: Vec<HistoryOperation>) -> Result<()> {
        // The sort is stable, so each slot's operations keep their order.
        operations.sort_by_key(|operation| operation.slot);
        let groups = operations.chunk_by(|left, right| left.slot == right.slot);
        let mut cost = 0;
        for group in groups {
            self.apply_channel_operations(group[0].slot, group)?;
            let is_head_only = (group.iter())
                .all(|operation| matches!(operation.change, HistoryChange::Advance { .. }));
            cost += if is_head_only { 1 } else { APPEND_COST };
            if cost >= MAX_TRANSACTION_COST {
                self.index.commit_writes()?;
                cost = 0;
            }
        }
        self.index.commit_writes()
    }

    /// Stores each chunk that ends at a trusted head, in one transaction, and returns which do.
    pub fn fill_gaps(&mut self, chunks: &[(u32, HashedChunk)]) -> Result<Vec<bool>> {
        let fill_gap = |(slot, chunk): &(u32, HashedChunk)| {
            let end = chunk.get_end_head();
            let is_authentic = self.read_head(*slot, end.count)? == Some(end);
            if is_authentic {
                self.insert_runs(*slot, &chunk.runs)?;
            }
            Ok(is_authentic)
        };
        let are_stored = chunks.iter().map(fill_gap).collect::<Result<_>>()?;
        self.index.commit_writes()?;
        Ok(are_stored)
    }

    pub fn insert_chunk(&mut self, slot: u32, chunk: &HashedChunk) -> Result<()> {
        self.insert_runs(slot, &chunk.runs)?;
        self.index.commit_writes()
    }

    pub fn prune_entries(&mut self, slot: u32, end: u64) -> Result<()> {
        if !self.channels.contains_key(&slot) {
            return Ok(());
        }
        let channel = self.channels.modify_channel(slot);
        if !channel.prune_entries(end) {
            return Ok(());
        }
        let end_page = channel.pruned_end / SECRETS_PER_PAGE;
        self.index.write_channel(slot, channel)?;
        self.index.delete_pages(slot, 0..end_page)?;
        self.index.commit_writes()?;
        self.secret_files.free_pages(slot, end_page)
    }

    pub fn unprune_entries(&mut self) -> Result<()> {
        let pruned = (self.channels.iter()).filter(|(_, channel)| channel.pruned_end > 0);
        for slot in Vec::from_iter(pruned.map(|(&slot, _)| slot)) {
            let channel = self.channels.modify_channel(slot);
            channel.pruned_end = 0;
            self.index.write_channel(slot, channel)?;
        }
        self.index.commit_writes()
    }

    fn apply_channel_operations(&mut self, slot: u32, group: &[HistoryOperation]) -> Result<()> {
        let mut runs = Vec::new();
        let mut newest_head = HistoryHead::default();
        for operation in group {
            match &operation.change {
                HistoryChange::Append { previous, entry } => {
                    runs.push(Run::new(*previous, vec![entry.clone()]));
                }
                HistoryChange::Advance { head } if head.count > newest_head.count => {
                    newest_head = *head;
                }
                HistoryChange::Advance { .. } => {}
                HistoryChange::Delete => return self.delete_channel(slot),
            }
        }
        let channel = self.channels.modify_channel(slot);
        if !channel.is_deleted && newest_head.count > channel.head.count {
            channel.head = newest_head;
            self.index.write_channel(slot, channel)?;
        }
        runs.sort_by_key(Run::get_page);
        let is_one_page = runs.first().map(Run::get_page) == runs.last().map(Run::get_page);
        if is_one_page {
            runs = merge_runs(runs);
        }
        match &runs[..] {
            [run] if is_tail(channel, run) => {
                channel.stored.insert(run.get_range());
                channel.advance_head(run.end);
                self.index.append_run(slot, run)?;
                self.index.write_channel(slot, channel)
            }
            _ => self.insert_runs(slot, &runs),
        }
    }

    /// The journal repeats the deletion if a crash interrupts it.
    fn delete_channel(&mut self, slot: u32) -> Result<()> {
        let channel = ChannelHistory::new_deleted();
        self.index.write_channel(slot, &channel)?;
        *self.channels.modify_channel(slot) = channel;
        self.index.delete_pages(slot, 0..PAGE_LIMIT)?;
        self.index.commit_writes()?;
        self.secret_files.delete_file(slot)
    }

    /// Adds trusted `runs`, which are in page order, to the open transaction.
    fn insert_runs(&mut self, slot: u32, runs: &[Run]) -> Result<()> {
        let pages = runs.chunk_by(|left, right| left.get_page() == right.get_page());
        // Reads may commit, so they all precede the first change to the channel.
        let mut merged_pages = Vec::new();
        for new_runs in pages {
            merged_pages.extend(self.merge_page(slot, new_runs)?);
        }
        if merged_pages.is_empty() {
            return Ok(());
        }
        let channel = self.channels.modify_channel(slot);
        let shachain_count = channel.shachain.count_secrets();
        let mut sealed_runs = Vec::new();
        for runs in merged_pages {
            for run in runs.iter() {
                channel.stored.insert(run.get_range());
                channel.advance_head(run.end);
            }
            if !runs[0].is_complete() {
                self.index.write_runs(slot, runs[0].get_page(), &runs)?;
                continue;
            }
            self.index.seal_page(slot, &runs[0])?;
            if !channel.absorb_page(&runs[0]) {
                sealed_runs.push(match runs {
                    Cow::Borrowed(runs) => Cow::Borrowed(&runs[0]),
                    Cow::Owned(mut runs) => Cow::Owned(runs.swap_remove(0)),
                });
            }
        }
        self.secret_files.write_pages(slot, &sealed_runs)?;
        self.index.write_channel(slot, channel)?;
        if channel.shachain.count_secrets() > shachain_count {
            self.absorb_file_pages(slot)?;
        }
        Ok(())
    }

    /// Returns all runs of the page of `new_runs`, or `None` if those add nothing to it.
    fn merge_page<'a>(&mut self, slot: u32, new_runs: &'a [Run]) -> Result<Option<Cow<'a, [Run]>>> {
        if let Some(channel) = self.channels.get(&slot)
            && new_runs.iter().all(|run| {
                channel.is_deleted
                    || run.end.count <= channel.pruned_end
                    || channel.contains_range(run.get_range())
            })
        {
            return Ok(None);
        }
        let mut runs = self.read_incomplete_page(slot, new_runs[0].get_page())?;
        if runs.is_empty() && new_runs.len() == 1 {
            return Ok(Some(Cow::Borrowed(new_runs)));
        }
        runs.extend_from_slice(new_runs);
        Ok(Some(Cow::Owned(merge_runs(runs))))
    }

    /// Moves the pages that follow the shachain from the secret file into it, while they fit.
    /// Such pages exist after a gap in a shachain is filled.
    fn absorb_file_pages(&mut self, slot: u32) -> Result<()> {
        let first_page = self.channels[&slot].shachain.count_secrets() / SECRETS_PER_PAGE;
        let mut page = first_page;
        while self.channels[&slot].locate_page(page) == PageLocation::SecretFile {
            let number = page * SECRETS_PER_PAGE;
            match self.read_runs(slot, number, number)?.pop() {
                Some(run) if self.channels.modify_channel(slot).absorb_page(&run) => page += 1,
                _ => break,
            }
        }
        if page > first_page {
            self.index.write_channel(slot, &self.channels[&slot])?;
            self.index.commit_writes()?;
            self.secret_files.free_pages(slot, page)?;
        }
        Ok(())
    }
}

/// Tells whether `run` continues the last stored entries of a long page, and leaves that incomplete.
fn is_tail(channel: &ChannelHistory, run: &Run) -> bool {
    let (start, page_end) = (run.previous.count, get_page_range(run.get_page()).end);
    start % SECRETS_PER_PAGE >= MIN_TAIL_OFFSET
        && run.end.count < page_end
        && run.get_page() < TAIL_PAGE_LIMIT
        && channel.stored.contains(&(start - 1))
        && !channel.stored.overlaps(&(start..page_end))
}
