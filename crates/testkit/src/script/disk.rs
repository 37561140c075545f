//! A voter's disk in memory.

use std::collections::BTreeMap;
use std::convert::Infallible;

use lnquorum_protocol::history::{
    HistoryChunk, HistoryEntry, HistoryGap, HistoryHead, HistoryProgress, HistoryRange,
    HistoryRequest, HistoryResponse,
};
use lnquorum_protocol::{Slot, SyncProof, Writes};

/// What survives a voter's crash.
#[derive(Clone, Default)]
pub struct Disk {
    /// The stored values by key.
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The peer's secrets by slot and commitment number.
    pub history: BTreeMap<(Slot, u64), HistoryEntry>,
    /// The trusted heads by slot and entry count, among them the one before each entry.
    heads: BTreeMap<(Slot, u64), HistoryHead>,
}

impl Disk {
    /// Makes `writes` durable.
    pub fn apply_writes(&mut self, writes: Writes) -> SyncProof {
        let Ok(proof) = writes.persist(|writes| {
            self.records.extend(writes.records);
            for key in &writes.deleted_keys {
                self.records.remove(key);
            }
            for (slot, previous, entry) in writes.history {
                self.insert_entry(slot, previous, entry);
            }
            for (slot, head) in writes.history_heads {
                self.heads.insert((slot, head.count), head);
            }
            Ok::<_, Infallible>(())
        });
        proof
    }

    /// Serves `request` as a store that never prunes does.
    pub fn serve_history(&mut self, request: &HistoryRequest) -> HistoryResponse {
        let response = match *request {
            HistoryRequest::ReadRange { slot, range } => {
                self.read_chunk(slot, range).map(HistoryResponse::Chunk)
            }
            HistoryRequest::ReadHtlcs { slot, end } => {
                let chunk = self.read_chunk(slot, HistoryRange { start: 0, end });
                chunk.map(
                    |HistoryChunk { previous, entries }| HistoryResponse::Htlcs {
                        start: previous.count,
                        htlcs: Vec::from_iter(
                            entries.into_iter().rev().flat_map(|entry| entry.htlcs),
                        ),
                    },
                )
            }
            HistoryRequest::ListGaps { first_slot } => Some(HistoryResponse::Gaps {
                gaps: self.list_gaps(first_slot),
                next_slot: None,
                has_prunable_entries: false,
            }),
            HistoryRequest::ReadGaps { ref gaps, .. } => {
                let chunks = gaps.iter().map(|gap| self.read_chunk(gap.slot, gap.range));
                Some(HistoryResponse::Chunks(chunks.collect()))
            }
            HistoryRequest::DeliverChunks(ref chunks) => {
                let results = (chunks.iter()).map(|(slot, chunk)| self.fill_gap(*slot, chunk));
                Some(HistoryResponse::Delivered(results.collect()))
            }
            HistoryRequest::GetProgress => Some(HistoryResponse::Progress(HistoryProgress {
                stored_count: self.history.len() as u64,
                missing_count: (self.list_gaps(0).iter())
                    .map(|gap| gap.range.count_entries())
                    .sum(),
                ..HistoryProgress::default()
            })),
            HistoryRequest::GetPrefixes { .. } | HistoryRequest::Prune(_) => None,
        };
        response.unwrap_or(HistoryResponse::Missing)
    }

    fn insert_entry(
        &mut self,
        slot: Slot,
        previous: HistoryHead,
        entry: HistoryEntry,
    ) -> HistoryHead {
        let next = previous.append(&entry);
        (self.heads).extend([previous, next].map(|head| ((slot, head.count), head)));
        self.history.insert((slot, previous.count), entry);
        next
    }

    /// Returns the longest stored suffix of `range`.
    fn read_chunk(&self, slot: Slot, range: HistoryRange) -> Option<HistoryChunk> {
        let numbers = (range.start..range.end).rev();
        let start =
            (numbers.take_while(|&number| self.history.contains_key(&(slot, number)))).last()?;
        let entries = self.history.range((slot, start)..(slot, range.end));
        Some(HistoryChunk {
            previous: self.heads[&(slot, start)],
            entries: entries.map(|(_, entry)| entry.clone()).collect(),
        })
    }

    fn list_gaps(&self, first_slot: Slot) -> Vec<HistoryGap> {
        let ends = self.heads.range((first_slot, 0)..).map(|(end, _)| *end);
        let gaps = ends.map(|(slot, end)| {
            let last_stored = self.history.range((slot, 0)..(slot, end)).next_back();
            let start = last_stored.map_or(0, |((_, number), _)| number + 1);
            let range = HistoryRange { start, end };
            HistoryGap { slot, range }
        });
        gaps.filter(|gap| gap.range.count_entries() > 0).collect()
    }

    fn fill_gap(&mut self, slot: Slot, chunk: &HistoryChunk) -> bool {
        let end = chunk.compute_end_head();
        let is_authentic = self.heads.get(&(slot, end.count)) == Some(&end);
        if is_authentic {
            (chunk.entries.iter()).fold(chunk.previous, |previous, entry| {
                self.insert_entry(slot, previous, entry.clone())
            });
        }
        is_authentic
    }
}
