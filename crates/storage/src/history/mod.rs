//! The history store: every peer secret and HTLC record, on disk.
//!
//! A channel's entries are grouped into pages of [`SECRETS_PER_PAGE`] commitment numbers.
//!
//! - An incomplete page is a row of the index that holds runs of whole entries.
//! - A complete page is *sealed*. Its secrets go to a fixed offset of the channel's secret file,
//!   or into the channel's shachain if they fit it, and its HTLC records stay in the index row.
//!
//! Only each channel's [`ChannelHistory`] is in memory.

mod channel;
mod channel_map;
mod index;
mod page;
mod read;
mod secret_file;
mod shachain;
mod write;

use std::path::Path;

use lnquorum_protocol::history::{HistoryGap, HistoryProgress};

use self::channel_map::ChannelMap;
use self::index::Index;
pub use self::page::{HashedChunk, SECRETS_PER_PAGE};
use self::secret_file::SecretFiles;
use crate::directory::create_directory;
use crate::error::Result;

/// No head counts more entries.
pub(crate) const MAX_ENTRY_COUNT: u64 = index::PAGE_LIMIT * SECRETS_PER_PAGE;

/// The extent of one channel's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistorySummary {
    /// The channel's key slot.
    pub slot: u32,
    /// The number of entries that are known to exist.
    pub entry_count: u64,
    /// The entries below this number are pruned.
    pub pruned_end: u64,
    /// The entries `0..prefix_end` are all stored.
    pub prefix_end: u64,
}

pub(crate) struct History {
    index: Index,
    secret_files: SecretFiles,
    channels: ChannelMap,
    corruption_count: u64,
}

impl History {
    pub fn open(directory: &Path) -> Result<Self> {
        create_directory(directory)?;
        let index = Index::open(directory)?;
        let mut channels = ChannelMap::default();
        let mut corruption_count = 0;
        for (slot, channel) in index.read_channels()? {
            let channel = channel.filter(channel::ChannelHistory::is_consistent);
            if channel.is_none() {
                tracing::warn!(slot, "corrupt channel row; the whole history becomes a gap");
                corruption_count += 1;
            }
            *channels.modify_channel(slot) = channel.unwrap_or_default();
        }
        Ok(Self {
            index,
            secret_files: SecretFiles::new(directory),
            channels,
            corruption_count,
        })
    }

    pub fn count_channels(&self) -> usize {
        self.channels.len()
    }

    pub fn has_pruned_entries(&self) -> bool {
        self.channels.values().any(|channel| channel.pruned_end > 0)
    }

    pub fn list_gaps(&mut self, first_slot: u32) -> (Vec<HistoryGap>, Option<u32>) {
        self.channels.list_gaps(first_slot)
    }

    pub fn list_summaries(&self, first_slot: u32, max_count: usize) -> Vec<HistorySummary> {
        self.channels
            .range(first_slot..)
            .filter(|(_, channel)| !channel.is_deleted)
            .take(max_count)
            .map(|(&slot, channel)| HistorySummary {
                slot,
                entry_count: channel.head.count,
                pruned_end: channel.pruned_end,
                prefix_end: channel.stored.get(&0).map_or(0, |range| range.end),
            })
            .collect()
    }

    pub fn list_deleted_slots(&self) -> Vec<u32> {
        let deleted = self
            .channels
            .iter()
            .filter(|(_, channel)| channel.is_deleted);
        deleted.map(|(&slot, _)| slot).collect()
    }

    pub fn compute_progress(&self) -> HistoryProgress {
        let mut progress = HistoryProgress {
            corruption_count: self.corruption_count,
            ..HistoryProgress::default()
        };
        for channel in self.channels.values() {
            let ranges = channel.stored.iter();
            let stored_count: u64 = ranges.map(|range| range.end - range.start).sum();
            progress.stored_count += stored_count;
            progress.pruned_count += channel.pruned_end;
            progress.missing_count += channel.head.count - channel.pruned_end - stored_count;
        }
        progress
    }
}
