//! The peer secret history: its requests, its scrubbing and its deletion. All of it runs on
//! threads of its own, so no vote waits for it.

mod requests;
mod resolution;

pub(crate) use self::requests::list_prunable_ends;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use lnquorum_protocol::history::HistoryRange;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{RecordReader, Slot, StateSource};
use lnquorum_storage::{Batch, HistorySummary, StorageError, Store};
use rand::seq::IndexedRandom;

pub(crate) use self::requests::serve_history;
pub use self::resolution::IRREVOCABLE_DEPTH;
use crate::service::Service;
use crate::{RECORD_TABLE, VoterError};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(2);

/// At 2,000 entries a chunk, two billion entries are verified in about six days.
const SCRUBBED_CHUNKS_PER_INTERVAL: usize = 4;

/// The ledger is asked about this many channels an interval, so about 100,000 in a minute.
const CHECKED_SLOTS_PER_INTERVAL: usize = 4096;

/// Reads the archived states of resolved and idle channels.
pub(crate) struct StoreReader(pub Store);

impl RecordReader for StoreReader {
    /// After an error the store fails every call, so the next commit stops the voter.
    fn read_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(RECORD_TABLE, key).ok()?
    }

    fn read_retired_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get_retired(RECORD_TABLE, key).ok()?
    }
}

/// Deletes resolved histories, archives their states and scrubs the others, until the sender of `stop` is dropped.
pub(crate) fn run_history_maintenance(
    service: &Service,
    stop: &Receiver<()>,
) -> Result<(), VoterError> {
    let mut scrubber = Scrubber::default();
    let mut next_checked_slot = 0;
    while stop.recv_timeout(MAINTENANCE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let status = service.voter.get_status(&service.ledger);
        // A starting voter's states may be old, and a revoked commitment would look current.
        if status.reporters.is_none() && status.ledger_height.is_some() {
            let (slots, next_slot) = (service.voter)
                .list_unresolved_slots(next_checked_slot, CHECKED_SLOTS_PER_INTERVAL);
            delete_resolved_histories(service, &slots)?;
            next_checked_slot = next_slot.unwrap_or(0);
        }
        for _ in 0..SCRUBBED_CHUNKS_PER_INTERVAL {
            scrubber.verify_next_chunk(&service.store)?;
        }
    }
    Ok(())
}

/// The deletion records that a channel is resolved, so it also applies to one without a history.
fn delete_resolved_histories(service: &Service, slots: &[Slot]) -> Result<(), StorageError> {
    let confirmation_depth = service.voter.get_settings().limits.confirmation_depth;
    let (mut batch, mut resolved_slots) = (Batch::default(), Vec::new());
    for &slot in slots {
        // This spares the read of an idle channel's state.
        let funding_outpoint = service.voter.find_funding_outpoint(slot);
        if !funding_outpoint.is_some_and(|outpoint| service.ledger.get_spend(&outpoint).is_found())
        {
            continue;
        }
        let is_resolved = service.voter.get_certified(slot).is_some_and(|certified| {
            resolution::is_resolved(
                &certified.state,
                &service.voter.list_closing_commitments(slot),
                &service.ledger,
                confirmation_depth,
                service.voter.cluster().wallet_script(),
            )
        });
        if is_resolved {
            tracing::info!(slot, "the channel is resolved; deleting its history");
            batch.delete_history(slot);
            resolved_slots.push(slot);
        }
    }
    service.voter.archive_states(resolved_slots);
    if batch.is_empty() {
        return Ok(());
    }
    service.store.commit(batch)?;
    service.store.flush_history()
}

/// Reads every history backward, slot after slot. A read turns damaged data into a gap, so it is
/// repaired while the other voters' copies are still intact.
#[derive(Default)]
struct Scrubber {
    /// The slot in progress, and the end of its unread part.
    position: Option<(Slot, u64)>,
}

impl Scrubber {
    fn verify_next_chunk(&mut self, store: &Store) -> Result<(), StorageError> {
        let start_history = |history: &HistorySummary| (history.slot, history.entry_count);
        let position = match self.position {
            // A random start covers every slot even if the voter restarts often.
            None => (store.list_histories().choose(&mut rand::rng())).map(start_history),
            Some((slot, 0)) => [slot.wrapping_add(1), 0]
                .into_iter()
                .find_map(|first_slot| {
                    (store.list_history_page(first_slot, 1).first()).map(start_history)
                }),
            position => position,
        };
        if let Some((slot, end)) = position {
            let next_end = match store.read_chunk(slot, HistoryRange { start: 0, end })? {
                Some(chunk) => chunk.previous.count,
                None => requests::find_stored_end(store, slot, end).unwrap_or(0),
            };
            self.position = Some((slot, next_end));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::history::{HistoryChunk, HistoryEntry, HistoryHead};
    use lnquorum_storage::{HashedChunk, SECRETS_PER_PAGE};

    use super::*;

    #[test]
    fn scrubber_finds_every_damaged_page_of_a_slot() {
        const PAGE_COUNT: u64 = 4;
        let directory = tempfile::tempdir().unwrap();
        let entries = (0..PAGE_COUNT * SECRETS_PER_PAGE).map(|number| HistoryEntry {
            secret: [number as u8; 32],
            htlcs: Vec::new(),
        });
        let chunk = HashedChunk::new(HistoryChunk {
            previous: HistoryHead::default(),
            entries: entries.collect(),
        });
        let store = Store::open(directory.path()).unwrap();
        store.preload_history(1, &chunk).unwrap();
        drop(store);
        std::fs::remove_file(directory.path().join("history/1.secrets")).unwrap();

        let (store, mut scrubber) = (Store::open(directory.path()).unwrap(), Scrubber::default());
        for _ in 0..PAGE_COUNT {
            scrubber.verify_next_chunk(&store).unwrap();
        }
        let missing_count = store.get_history_progress().missing_count;
        assert_eq!(missing_count, PAGE_COUNT * SECRETS_PER_PAGE);
    }
}
