//! The durable records of the node's invoices, their receipts and its own payments.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::compute_payment_hash;
use lnquorum_protocol::Source;
use lnquorum_storage::{Batch, StorageError, Store, Table};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::legacy;
use crate::payment_history::{Part, PartKey};

const STORE_DIRECTORY: &str = "payments";
pub(crate) const TABLE: Table = Table(0);

/// The records of [`crate::Invoices`] and [`crate::PaymentHistory`].
pub struct PaymentStore {
    backend: Backend,
    /// The error of the first write that failed.
    failure: SetOnce<String>,
}

enum Backend {
    Disk(Store),
    Memory(Mutex<BTreeMap<Vec<u8>, Vec<u8>>>),
}

/// A value of the store. A new format adds a variant.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    Invoice {
        preimage: [u8; 32],
        amount_msat: u64,
    },
    /// The only HTLCs that get an invoice's preimage. Without any, the invoice is open.
    Receipt {
        payment_hash: [u8; 32],
        sources: Vec<Source>,
    },
    Part(Part),
}

/// The order of the variants makes an invoice load before its receipt.
#[derive(BorshSerialize)]
enum RecordKey {
    Invoice([u8; 32]),
    Receipt([u8; 32]),
    Part(PartKey),
}

impl PaymentStore {
    /// Opens or creates the store in `data_directory`, and migrates the files of earlier releases.
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let store = Store::open(data_directory.join(STORE_DIRECTORY)).map_err(io::Error::other)?;
        legacy::migrate_files(data_directory, &store)?;
        Ok(Self::new(Backend::Disk(store)))
    }

    /// Returns a store in memory with the keys and values of `records`, for simulations.
    pub fn from_records(records: BTreeMap<Vec<u8>, Vec<u8>>) -> Self {
        Self::new(Backend::Memory(Mutex::new(records)))
    }

    fn new(backend: Backend) -> Self {
        Self {
            backend,
            failure: SetOnce::new(),
        }
    }

    /// Returns all keys and values. It blocks on the disk.
    pub fn take_snapshot(&self) -> io::Result<BTreeMap<Vec<u8>, Vec<u8>>> {
        match &self.backend {
            Backend::Memory(records) => Ok(records.lock().clone()),
            Backend::Disk(store) => {
                let mut records = BTreeMap::new();
                let result = store.scan(TABLE, |key, value| {
                    records.insert(key.to_vec(), value.to_vec());
                    Ok::<_, StorageError>(())
                });
                result.map(|()| records).map_err(io::Error::other)
            }
        }
    }

    /// Returns all records in key order. It blocks on the disk.
    pub(crate) fn read_records(&self) -> io::Result<Vec<Record>> {
        (self.take_snapshot()?.values())
            .map(|value| borsh::from_slice(value))
            .collect()
    }

    /// Returns once `record` is durable. After an error the record may or may not be stored, and
    /// every later write fails.
    pub(crate) async fn write_record(&self, record: Record) -> io::Result<()> {
        let (key, value) = record.encode()?;
        let store = match &self.backend {
            Backend::Disk(store) => store.clone(),
            Backend::Memory(records) => {
                records.lock().insert(key, value);
                return Ok(());
            }
        };
        let mut batch = Batch::default();
        batch.put(TABLE, key, value);
        let result = tokio::task::spawn_blocking(move || store.commit(batch)).await?;
        result
            .inspect_err(|error| drop(self.failure.set(error.to_string())))
            .map_err(io::Error::other)
    }

    /// Waits until a write has failed, and returns its error.
    pub(crate) async fn wait_for_failure(&self) -> &str {
        self.failure.wait().await
    }
}

impl Default for PaymentStore {
    /// Returns an empty store in memory.
    fn default() -> Self {
        Self::from_records(BTreeMap::new())
    }
}

impl Record {
    /// Returns the key and the value to store.
    pub fn encode(&self) -> io::Result<(Vec<u8>, Vec<u8>)> {
        let key = match self {
            Self::Invoice { preimage, .. } => RecordKey::Invoice(compute_payment_hash(preimage)),
            Self::Receipt { payment_hash, .. } => RecordKey::Receipt(*payment_hash),
            Self::Part(part) => RecordKey::Part(part.get_key()),
        };
        Ok((borsh::to_vec(&key)?, borsh::to_vec(self)?))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[tokio::test]
    async fn flipped_bit_in_an_amount_is_an_error_that_names_the_store() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let record = Record::Invoice {
            preimage: [1; 32],
            amount_msat: 1_074_000_000,
        };
        let (_, value) = record.encode()?;
        (PaymentStore::open(directory.path())?.write_record(record)).await?;
        let store_path = directory.path().join(STORE_DIRECTORY);
        for entry in fs::read_dir(&store_path)? {
            let path = entry?.path();
            if path.is_file() {
                let mut bytes = fs::read(&path)?;
                while let Some(offset) = bytes.windows(value.len()).position(|item| item == value) {
                    // Bit 30 of the amount.
                    bytes[offset + value.len() - 5] ^= 0x40;
                }
                fs::write(path, bytes)?;
            }
        }
        let result = PaymentStore::open(directory.path()).and_then(|store| store.read_records());
        let message = result.map(drop).unwrap_err().to_string();
        assert!(message.contains(store_path.to_str().unwrap()), "{message}");
        Ok(())
    }
}
