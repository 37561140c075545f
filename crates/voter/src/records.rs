//! The voter's records in its [`Store`].

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use lnquorum_protocol::{Cluster, RecordError, RecordKey, StoredRecord, Voter, VoterKeys, Writes};
use lnquorum_setup::VoterDirectory;
use lnquorum_storage::{Batch, RecordReader, Store, Table};

use crate::VoterError;

/// The subdirectory of a voter's data directory that holds its [`Store`].
pub const STORE_DIRECTORY: &str = "store";
/// The table of the voter's records, each a [`lnquorum_protocol::StoredRecord`].
pub const RECORD_TABLE: Table = Table(0);

/// Above this many states in memory, of about 8 KB each, those of idle channels are evicted.
const MAX_RESIDENT_STATE_COUNT: usize = 16_384;
/// The pause between two evictions, and that after one that found nothing.
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_EVICTION_INTERVAL: Duration = Duration::from_secs(2);

/// The states that are decoded in parallel, while the next ones are read.
const LOADED_STATE_COUNT: usize = 512;

/// Creates the store of a voter whose key is new. A voter that starts without it has lost its state.
pub fn create_store(data_directory: &Path) -> Result<(), VoterError> {
    mark_intact(&Store::open_log_structured(
        data_directory.join(STORE_DIRECTORY),
    )?)
}

/// Leaves a store alone that records a lost state.
pub(crate) fn mark_intact(store: &Store) -> Result<(), VoterError> {
    let (key, value) = StoredRecord::LostState(false).encode();
    let mut batch = Batch::default();
    if store.get(RECORD_TABLE, &key)?.is_none() {
        batch.put(RECORD_TABLE, key, value);
    }
    Ok(store.commit(batch)?)
}

/// Opens the records of a stopped voter without writing. Each state is its slot's latest.
pub fn open_records(directory: &VoterDirectory) -> Result<RecordReader, VoterError> {
    let mut reader = RecordReader::open(directory.data_directory.join(STORE_DIRECTORY))?;
    reader.overlay_batch(replay_steps(directory, &reader)?);
    Ok(reader)
}

/// Opens the store of a stopped voter for writing. Each stored state is its slot's latest.
pub fn open_store(directory: &VoterDirectory) -> Result<Store, VoterError> {
    let path = directory.data_directory.join(STORE_DIRECTORY);
    let batch = replay_steps(directory, &RecordReader::open(&path)?)?;
    let store = Store::open(path)?;
    store.commit(batch)?;
    Ok(store)
}

/// Returns the writes that replace the steps that a crash has left with their states, as a clean
/// stop does.
fn replay_steps(directory: &VoterDirectory, reader: &RecordReader) -> Result<Batch, VoterError> {
    let (mut slots, mut values) = (BTreeSet::new(), Vec::new());
    for encoded_key in reader.list_keys(RECORD_TABLE)? {
        let key = borsh::from_slice(&encoded_key).map_err(RecordError::from)?;
        if let RecordKey::Step(slot, _) = key {
            slots.insert(slot);
        }
        if matches!(key, RecordKey::Step(..) | RecordKey::Administration) {
            values.extend(reader.get(RECORD_TABLE, encoded_key)?);
        }
    }
    if slots.is_empty() {
        return Ok(Batch::default());
    }
    let voter = create_voter(directory)?;
    for slot in slots {
        for key in [RecordKey::Certified(slot), RecordKey::Votes(slot)] {
            let key = borsh::to_vec(&key).map_err(RecordError::from)?;
            if let Some(value) = reader.get(RECORD_TABLE, key)? {
                voter.load_record(&value)?;
            }
        }
    }
    values
        .iter()
        .try_for_each(|value| voter.load_record(value))?;
    voter.checkpoint_states();
    Ok(build_batch(voter.take_writes()))
}

/// Loads all records of `store` into `voter`, which must have a reader of them.
pub(crate) fn load_records(voter: &mut Voter, store: &Store) -> Result<(), VoterError> {
    voter.limit_resident_states(MAX_RESIDENT_STATE_COUNT);
    let voter = &*voter;
    std::thread::scope(|scope| {
        let (sender, batches) = std::sync::mpsc::sync_channel(2);
        let reader = scope.spawn(move || {
            let mut batch = Vec::new();
            store.scan(RECORD_TABLE, |key, value| {
                batch.push((borsh::from_slice(key).ok(), value.to_vec()));
                if batch.len() == LOADED_STATE_COUNT {
                    // The receiver has an error of its own if it has ended.
                    drop(sender.send(std::mem::take(&mut batch)));
                }
                Ok::<_, VoterError>(())
            })?;
            drop(sender.send(batch));
            Ok::<_, VoterError>(())
        });
        for batch in batches {
            // The states' keys precede all others.
            let (mut states, mut others) = (Vec::new(), Vec::new());
            for (key, value) in batch {
                match key {
                    Some(RecordKey::Certified(slot)) => states.push((slot, value)),
                    _ => others.push(value),
                }
            }
            voter.load_states(states)?;
            others
                .iter()
                .try_for_each(|value| voter.load_record(value))?;
        }
        (reader.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;
    Ok(voter.finish_loading()?)
}

/// Evicts idle states until the sender of `stop` is dropped.
pub(crate) fn run_eviction(voter: &Voter, stop: &Receiver<()>) {
    let mut interval = EVICTION_INTERVAL;
    while stop.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
        interval = match voter.evict_idle_states() {
            true => EVICTION_INTERVAL,
            false => IDLE_EVICTION_INTERVAL.min(2 * interval),
        };
    }
}

/// Creates the state machine of `directory`, without records.
pub(crate) fn create_voter(directory: &VoterDirectory) -> Result<Voter, VoterError> {
    let keys = VoterKeys {
        identity: directory.identity.clone(),
        group_keys: directory.group_keys.clone(),
    };
    let cluster = Arc::new(Cluster::new(directory.manifest.clone())?);
    Ok(Voter::new(keys, cluster, &mut rand::rng())?)
}

pub(crate) fn build_batch(writes: Writes) -> Batch {
    let mut batch = Batch::default();
    if !writes.records.is_empty() {
        batch.put_all(RECORD_TABLE, writes.records);
    }
    for key in writes.deleted_keys {
        batch.delete(RECORD_TABLE, key);
    }
    for (slot, previous, entry) in writes.history {
        batch.append_history(slot, previous, entry);
    }
    for (slot, head) in writes.history_heads {
        batch.advance_history(slot, head);
    }
    batch
}
