//! The voter's records in its [`Store`].

use std::collections::BTreeSet;
use std::sync::Arc;

use lnquorum_protocol::{Cluster, RecordError, RecordKey, Voter, VoterKeys, Writes};
use lnquorum_setup::VoterDirectory;
use lnquorum_storage::{Batch, Store, Table};

use crate::VoterError;

/// The subdirectory of a voter's data directory that holds its [`Store`].
pub const STORE_DIRECTORY: &str = "store";
/// The table of the voter's records, each a [`lnquorum_protocol::StoredRecord`].
pub const RECORD_TABLE: Table = Table(0);

/// Opens the store of a stopped voter for reading its records. It replaces the steps that a crash
/// has left with their states, as a clean stop does, so each stored state is its slot's latest.
pub fn open_store(directory: &VoterDirectory) -> Result<Store, VoterError> {
    let store = Store::open(directory.data_directory.join(STORE_DIRECTORY))?;
    let (mut slots, mut values) = (BTreeSet::new(), Vec::new());
    store.scan(RECORD_TABLE, |key, value| {
        let key = borsh::from_slice(key).map_err(RecordError::from)?;
        if let RecordKey::Step(slot, _) = key {
            slots.insert(slot);
        }
        if matches!(key, RecordKey::Step(..) | RecordKey::Administration) {
            values.push(value.to_vec());
        }
        Ok::<_, VoterError>(())
    })?;
    if slots.is_empty() {
        return Ok(store);
    }
    let voter = create_voter(directory)?;
    for slot in slots {
        for key in [RecordKey::Certified(slot), RecordKey::Votes(slot)] {
            let key = borsh::to_vec(&key).map_err(RecordError::from)?;
            if let Some(value) = store.get(RECORD_TABLE, key)? {
                voter.load_record(&value)?;
            }
        }
    }
    values
        .iter()
        .try_for_each(|value| voter.load_record(value))?;
    voter.checkpoint_states();
    store.commit(build_batch(voter.take_writes()))?;
    Ok(store)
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
