//! Loads the records at a start, in a pipeline of three threads: read, decode and install.

use std::mem;
use std::sync::mpsc;

use lnquorum_protocol::{StoredRecord, Voter};
use lnquorum_storage::Store;

use crate::{RECORD_TABLE, VoterError};

/// A chunk of records passes to the next thread at this size.
const CHUNK_BYTES: usize = 256 << 10;
const QUEUED_CHUNK_COUNT: usize = 4;

/// Loads all records of `store` into `voter`, in key order.
pub(crate) fn load_records(store: &Store, voter: &Voter) -> Result<(), VoterError> {
    std::thread::scope(|scope| {
        let (value_sender, value_chunks) = mpsc::sync_channel(QUEUED_CHUNK_COUNT);
        let (record_sender, record_chunks) = mpsc::sync_channel(QUEUED_CHUNK_COUNT);
        scope.spawn(move || read_chunks(store, &value_sender));
        scope.spawn(move || {
            let mut chunks = value_chunks.into_iter();
            chunks.all(|values| record_sender.send(values.and_then(decode_chunk)).is_ok())
        });
        for records in record_chunks {
            for record in records? {
                voter.load_decoded_record(record)?;
            }
        }
        Ok(())
    })
}

fn read_chunks(store: &Store, sender: &mpsc::SyncSender<Result<Vec<Vec<u8>>, VoterError>>) {
    let (mut values, mut size_bytes) = (Vec::new(), 0);
    // The receiver is dropped only after an error, which `load_records` returns.
    let result = store.scan(RECORD_TABLE, |_, value| {
        values.push(value.to_vec());
        size_bytes += value.len();
        if size_bytes >= CHUNK_BYTES {
            size_bytes = 0;
            drop(sender.send(Ok(mem::take(&mut values))));
        }
        Ok::<_, VoterError>(())
    });
    drop(sender.send(result.map(|()| values)));
}

fn decode_chunk(values: Vec<Vec<u8>>) -> Result<Vec<StoredRecord>, VoterError> {
    let records = values.iter().map(|value| Ok(StoredRecord::decode(value)?));
    records.collect()
}
