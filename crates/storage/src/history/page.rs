//! Pages, and runs of entries within one page.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::history::{HistoryChunk, HistoryEntry, HistoryHead, HtlcRecord};

/// The number of secrets that fit a 4 KiB page beside two running hashes and a checksum.
pub const SECRETS_PER_PAGE: u64 = 125;

/// A chunk with its running hash at each page boundary. Hashing is most of the cost of a bulk
/// load, so it is done before the store is locked, and once for any number of stores.
pub struct HashedChunk {
    pub(super) runs: Vec<Run>,
    end: HistoryHead,
}

impl HashedChunk {
    /// Hashes `chunk`.
    pub fn new(chunk: HistoryChunk) -> Self {
        let mut runs = Vec::new();
        let mut end = chunk.previous;
        let mut entries = chunk.entries.into_iter();
        while entries.len() > 0 {
            let free_count = SECRETS_PER_PAGE - end.count % SECRETS_PER_PAGE;
            let run = Run::new(end, entries.by_ref().take(free_count as usize).collect());
            end = run.end;
            runs.push(run);
        }
        Self { runs, end }
    }

    /// Returns the head after the last entry.
    pub fn get_end_head(&self) -> HistoryHead {
        self.end
    }
}

/// One or more consecutive entries of one page.
#[derive(Clone)]
pub(super) struct Run {
    pub previous: HistoryHead,
    pub end: HistoryHead,
    pub entries: Vec<HistoryEntry>,
}

impl Run {
    pub fn new(previous: HistoryHead, entries: Vec<HistoryEntry>) -> Self {
        let end = entries
            .iter()
            .fold(previous, |head, entry| head.append(entry));
        Self {
            previous,
            end,
            entries,
        }
    }

    /// Joins the two halves of a stored run, and hashes it from `previous`.
    pub fn assemble(
        previous: HistoryHead,
        secrets: impl IntoIterator<Item = [u8; 32]>,
        htlcs: RunHtlcs,
    ) -> Self {
        Self::new(previous, join_entries(secrets, htlcs))
    }

    pub fn get_range(&self) -> Range<u64> {
        self.previous.count..self.end.count
    }

    pub fn get_page(&self) -> u64 {
        self.previous.count / SECRETS_PER_PAGE
    }

    pub fn is_complete(&self) -> bool {
        self.entries.len() as u64 == SECRETS_PER_PAGE
    }

    /// Returns the head before entry `number`, which is within the run.
    pub fn compute_head(&self, number: u64) -> HistoryHead {
        let entries = self.entries.iter();
        entries
            .take((number - self.previous.count) as usize)
            .fold(self.previous, |head, entry| head.append(entry))
    }

    pub fn collect_secrets(&self) -> Vec<[u8; 32]> {
        self.entries.iter().map(|entry| entry.secret).collect()
    }

    pub fn collect_htlcs(&self) -> RunHtlcs {
        (0..=u8::MAX)
            .zip(&self.entries)
            .flat_map(|(offset, entry)| entry.htlcs.iter().map(move |htlc| (offset, *htlc)))
            .collect()
    }
}

/// The HTLC records of a run, each with the offset of its entry.
pub(super) type RunHtlcs = Vec<(u8, HtlcRecord)>;

impl BorshSerialize for Run {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let (secrets, htlcs) = (self.collect_secrets(), self.collect_htlcs());
        (self.previous, self.end, secrets, htlcs).serialize(writer)
    }
}

impl BorshDeserialize for Run {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (previous, end, secrets, htlcs): (_, _, Vec<[u8; 32]>, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            previous,
            end,
            entries: join_entries(secrets, htlcs),
        })
    }
}

fn join_entries(secrets: impl IntoIterator<Item = [u8; 32]>, htlcs: RunHtlcs) -> Vec<HistoryEntry> {
    let mut htlcs = htlcs.into_iter().peekable();
    (0..=u8::MAX)
        .zip(secrets)
        .map(|(offset, secret)| HistoryEntry {
            secret,
            htlcs: std::iter::from_fn(|| htlcs.next_if(|htlc| htlc.0 == offset))
                .map(|(_, htlc)| htlc)
                .collect(),
        })
        .collect()
}

/// Sorts the runs of one page and joins those that touch or overlap.
pub(super) fn merge_runs(mut runs: Vec<Run>) -> Vec<Run> {
    runs.sort_by_key(|run| run.previous.count);
    let mut merged: Vec<Run> = Vec::new();
    for run in runs {
        match merged.last_mut() {
            Some(last) if run.end.count <= last.end.count => {}
            Some(last) if run.previous.count <= last.end.count => {
                let overlap_count = (last.end.count - run.previous.count) as usize;
                last.entries
                    .extend(run.entries.into_iter().skip(overlap_count));
                last.end = run.end;
            }
            _ => merged.push(run),
        }
    }
    merged
}

/// Returns the commitment numbers of `page`.
pub(super) fn get_page_range(page: u64) -> Range<u64> {
    page * SECRETS_PER_PAGE..(page + 1) * SECRETS_PER_PAGE
}

/// Tells whether decoded `runs` ascend within `page`, and have the entries that their heads count.
pub(super) fn are_runs_consistent(runs: &[Run], page: u64) -> bool {
    let is_consistent = |run: &Run| {
        run.get_page() == page
            && !run.entries.is_empty()
            && run.end.count == run.previous.count + run.entries.len() as u64
            && run.end.count <= get_page_range(page).end
    };
    runs.iter().all(is_consistent)
        && runs.is_sorted_by(|left, right| left.end.count <= right.previous.count)
}
