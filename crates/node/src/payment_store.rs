//! The durable records of the node's invoices, their inbound payment records, its own payments, its routing fees, its peers'
//! addresses and its close requests. [`crate::Accounting`] has the other tables of the store.

mod replacement;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::compute_payment_hash;
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::{IncomingHtlcId, Slot};
use lnquorum_storage::{Batch, StorageError, Store, Table, Watermark};
use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, RwLockWriteGuard, SetOnce};

use crate::close_requests::CloseRequest;
use crate::fee_policy::FeePolicy;
use crate::invoices::{InvoiceOutcome, InvoiceTerms};
use crate::legacy;
use crate::payment_history::{Coverage, Part, PartKey};

const STORE_DIRECTORY: &str = "payments";
const WATERMARK_FILE: &str = "payments.watermark";
pub(crate) const TABLE: Table = Table(0);
/// Its highest key is the store's revision. With one value, concurrent commits could lower it.
const REVISION_TABLE: Table = Table(5);
/// How much of the data log [`TABLE`] has.
pub(crate) const POSITION_TABLE: Table = Table(6);
/// The records that the data log lacks, by a big-endian row number.
pub(crate) const OUTBOX_TABLE: Table = Table(7);

/// A key of a table with its new value; `None` deletes it.
pub(crate) type Write = (Table, Vec<u8>, Option<Vec<u8>>);
type Records = BTreeMap<Vec<u8>, Vec<u8>>;

/// The store behind the [`crate::NodeRecords`].
pub struct PaymentStore {
    backend: Backend,
    /// The error of the first write that failed.
    failure: SetOnce<String>,
    next_outbox_number: AtomicU64,
    outbox_filled: Notify,
    /// Shared by this host's own writes, and exclusive while the data log's records are compared and written.
    write_lock: RwLock<()>,
}

enum Backend {
    /// With the data directory.
    Disk(Store, Mutex<Revisions>, PathBuf),
    /// The records by table.
    Memory(Mutex<BTreeMap<u8, Records>>),
}

/// Numbers the commits to [`TABLE`], so that an old copy of the store is detected.
struct Revisions {
    last_issued: i64,
    last_durable: i64,
    watermark: Watermark,
}

/// A value of the store. A new format adds a variant.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Record {
    Invoice {
        preimage: [u8; 32],
        amount_msat: u64,
    },
    /// The only HTLCs that get an invoice's preimage. Without any, the invoice is open.
    InboundPayment {
        payment_hash: [u8; 32],
        incoming_htlc_ids: Vec<IncomingHtlcId>,
    },
    Part(Part),
    /// The default if `channel_id` is `None`. Without `policy`, the channel has the default.
    FeePolicy {
        channel_id: Option<ChannelId>,
        policy: Option<FeePolicy>,
    },
    /// An inbound payment record of formats 1 to 3, which fulfilled parts before the voters had the preimage.
    LegacyInboundPayment {
        payment_hash: [u8; 32],
        incoming_htlc_ids: Vec<IncomingHtlcId>,
    },
    Coverage(Coverage),
    /// Raises the sequence of the [`Coverage`], without a copy of its filter.
    CoveredSequence(u64),
    /// Without an address, the peer is not dialed.
    PeerAddresses {
        peer_id: [u8; 33],
        addresses: Vec<String>,
    },
    CloseRequest(CloseRequest),
    Bolt11Invoice {
        preimage: [u8; 32],
        amount_msat: u64,
        terms: Arc<InvoiceTerms>,
    },
    InvoiceOutcome {
        payment_hash: [u8; 32],
        outcome: InvoiceOutcome,
    },
    /// The routing fee in the amount of a [`Part`].
    PartFee {
        key: PartKey,
        fee_msat: u64,
    },
}

/// The order of the variants makes an invoice load before its inbound payment record.
#[derive(BorshSerialize)]
enum RecordKey {
    Invoice([u8; 32]),
    InboundPayment([u8; 32]),
    Part(PartKey),
    FeePolicy(Option<ChannelId>),
    Coverage,
    CoveredSequence,
    PeerAddresses([u8; 33]),
    CloseRequest(Slot, bool),
    InvoiceOutcome([u8; 32]),
    PartFee(PartKey),
}

impl PaymentStore {
    /// Opens or creates the store in `data_directory`, and migrates the files of earlier releases.
    /// It refuses an old copy of the store, whose paid invoices would be open again.
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let (store, revisions) = open_current_store(data_directory).map_err(io::Error::other)?;
        legacy::migrate_files(data_directory, &store)?;
        Ok(Self::new(Backend::Disk(
            store,
            revisions,
            data_directory.into(),
        )))
    }

    /// Tells whether a process has the store in `data_directory` open.
    pub fn is_open(data_directory: &Path) -> bool {
        lnquorum_storage::is_locked(&data_directory.join(STORE_DIRECTORY))
    }

    /// Opens the store of a stopped node. Returns `None` if `data_directory` has none.
    pub fn open_existing(data_directory: &Path) -> io::Result<Option<Self>> {
        let is_present = data_directory.join(STORE_DIRECTORY).try_exists()?;
        is_present.then(|| Self::open(data_directory)).transpose()
    }

    /// Returns a store in memory with the keys and values of `records`, for simulations.
    pub fn from_records(records: BTreeMap<Vec<u8>, Vec<u8>>) -> Self {
        Self::new(Backend::Memory(Mutex::new([(TABLE.0, records)].into())))
    }

    /// Returns a copy of all tables, or `None` if the store is on a disk.
    pub fn copy_from_memory(&self) -> Option<Self> {
        match &self.backend {
            Backend::Memory(tables) => {
                Some(Self::new(Backend::Memory(tables.lock().clone().into())))
            }
            Backend::Disk(..) => None,
        }
    }

    /// Runs `work` on the blocking pool, unless the store is in memory: a simulation has one thread.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let store = self.clone();
        match self.backend {
            Backend::Memory(_) => work(self),
            Backend::Disk(..) => tokio::task::spawn_blocking(move || work(&store)).await?,
        }
    }

    fn new(backend: Backend) -> Self {
        Self {
            backend,
            failure: SetOnce::new(),
            next_outbox_number: AtomicU64::new(0),
            outbox_filled: Notify::new(),
            write_lock: RwLock::default(),
        }
    }

    /// Returns all keys and values, without those of [`crate::Accounting`]. It blocks on the disk.
    pub fn take_snapshot(&self) -> io::Result<Records> {
        self.read_range(TABLE, &[], usize::MAX)
    }

    /// Returns at most `max_count` records of `table` from `first_key` on. It blocks on the disk.
    pub(crate) fn read_range(
        &self,
        table: Table,
        first_key: &[u8],
        max_count: usize,
    ) -> io::Result<Records> {
        match &self.backend {
            Backend::Memory(tables) => {
                let mut tables = tables.lock();
                let range = tables
                    .entry(table.0)
                    .or_default()
                    .range(first_key.to_vec()..);
                Ok(range
                    .take(max_count)
                    .map(|(key, value)| (key.clone(), value.clone()))
                    .collect())
            }
            Backend::Disk(store, ..) => {
                let mut records = BTreeMap::new();
                // The error `None` ends the scan.
                let result = store.scan_from(table, first_key, |key, value| {
                    if records.len() == max_count {
                        return Err(None::<StorageError>);
                    }
                    records.insert(key.to_vec(), value.to_vec());
                    Ok(())
                });
                match result {
                    Err(Some(error)) => Err(io::Error::other(error)),
                    Ok(()) | Err(None) => Ok(records),
                }
            }
        }
    }

    /// Returns all records in key order. It blocks on the disk.
    pub(crate) fn read_records(&self) -> io::Result<Vec<Record>> {
        (self.take_snapshot()?.values())
            .map(|value| borsh::from_slice(value))
            .collect()
    }

    /// Returns the value of `key` in `table`. It blocks on the disk.
    pub(crate) fn read_value(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        match &self.backend {
            Backend::Memory(tables) => {
                Ok((tables.lock().get(&table.0)).and_then(|records| records.get(key).cloned()))
            }
            Backend::Disk(store, ..) => store.get(table, key).map_err(io::Error::other),
        }
    }

    /// Returns the record with the encoded `key`. It blocks on the disk.
    pub(crate) fn read_record(&self, key: &[u8]) -> io::Result<Option<Record>> {
        (self
            .read_value(TABLE, key)?
            .map(|value| borsh::from_slice(&value)))
        .transpose()
    }

    /// [`Self::write_records`] for one.
    pub(crate) async fn write_record(self: &Arc<Self>, record: Record) -> io::Result<()> {
        self.write_records(vec![record]).await
    }

    /// Returns once `records` are durable, and in the outbox for the data log. After an error they may or
    /// may not be stored, and every later write fails.
    pub(crate) async fn write_records(self: &Arc<Self>, records: Vec<Record>) -> io::Result<()> {
        let is_published = records.iter().any(Record::is_published);
        let (writes, _guard) = (
            self.build_record_writes(records)?,
            self.write_lock.read().await,
        );
        self.commit_writes(writes).await?;
        if is_published {
            self.outbox_filled.notify_one();
        }
        Ok(())
    }

    /// Returns the writes of [`Self::write_records`].
    pub(crate) fn build_record_writes(&self, mut records: Vec<Record>) -> io::Result<Vec<Write>> {
        let encode = |record: &Record| {
            record
                .encode()
                .map(|(key, value)| (TABLE, key, Some(value)))
        };
        let mut writes = records.iter().map(encode).collect::<io::Result<Vec<_>>>()?;
        records.retain(Record::is_published);
        writes.extend(self.build_outbox_writes(&records)?);
        Ok(writes)
    }

    /// Delays [`Self::write_records`] until the result is dropped.
    pub(crate) async fn exclude_own_writes(&self) -> RwLockWriteGuard<'_, ()> {
        self.write_lock.write().await
    }

    /// Returns the writes that add `records` to the end of the outbox.
    pub(crate) fn build_outbox_writes(&self, records: &[Record]) -> io::Result<Vec<Write>> {
        let encode = |record| {
            let number = self.next_outbox_number.fetch_add(1, Ordering::Relaxed);
            Ok((
                OUTBOX_TABLE,
                number.to_be_bytes().to_vec(),
                Some(borsh::to_vec(record)?),
            ))
        };
        records.iter().map(encode).collect()
    }

    /// Continues the numbers of the outbox after its stored rows. It blocks on the disk.
    pub(crate) fn load_outbox_number(&self) -> io::Result<()> {
        let last_key = self
            .read_range(OUTBOX_TABLE, &[], usize::MAX)?
            .into_keys()
            .next_back();
        let last_number = last_key.and_then(|key| Some(u64::from_be_bytes(key.try_into().ok()?)));
        let next_number = last_number.map_or(0, |number| number.saturating_add(1));
        self.next_outbox_number
            .fetch_max(next_number, Ordering::Relaxed);
        Ok(())
    }

    /// Waits until the outbox has got a row since the last call.
    pub(crate) async fn wait_for_outbox(&self) {
        self.outbox_filled.notified().await;
    }

    /// Returns once all of `writes` are durable, atomically. After an error they may or may not be stored,
    /// and every later write fails.
    pub(crate) async fn commit_writes(self: &Arc<Self>, writes: Vec<Write>) -> io::Result<()> {
        match writes.is_empty() {
            true => Ok(()),
            false => {
                self.run_blocking(|store| store.commit_blocking(writes))
                    .await
            }
        }
    }

    /// [`Self::commit_writes`] that blocks on the disk.
    pub(crate) fn commit_blocking(&self, writes: Vec<Write>) -> io::Result<()> {
        let (store, revisions) = match &self.backend {
            Backend::Disk(store, revisions, _) => (store, revisions),
            Backend::Memory(tables) => {
                let mut tables = tables.lock();
                for (table, key, value) in writes {
                    let records = tables.entry(table.0).or_default();
                    match value {
                        Some(value) => records.insert(key, value),
                        None => records.remove(&key),
                    };
                }
                return Ok(());
            }
        };
        let is_revision = writes.iter().any(|(table, ..)| table.0 == TABLE.0);
        let mut batch = Batch::default();
        for (table, key, value) in writes {
            match value {
                Some(value) => batch.put(table, key, value),
                None => batch.delete(table, key),
            }
        }
        let result = match is_revision {
            true => commit_revision(store, revisions, batch),
            false => store.commit(batch),
        };
        (result.map_err(io::Error::other)).inspect_err(|error| self.record_failure(error))
    }

    /// Stops the node, whose store cannot be read or written.
    pub(crate) fn record_failure(&self, error: &io::Error) {
        self.failure.set(error.to_string()).ok();
    }

    /// Returns the error of [`Self::record_failure`].
    pub(crate) fn check_failure(&self) -> io::Result<()> {
        (self.failure.get()).map_or(Ok(()), |message| Err(io::Error::other(message.clone())))
    }

    /// Waits until a write has failed, and returns its error.
    pub(crate) async fn wait_for_failure(&self) -> &str {
        self.failure.wait().await
    }
}

fn open_current_store(data_directory: &Path) -> Result<(Store, Mutex<Revisions>), StorageError> {
    let [store_path, watermark_path] =
        [STORE_DIRECTORY, WATERMARK_FILE].map(|name| data_directory.join(name));
    let (store, mut revision) = (Store::open(&store_path)?, 0);
    store.scan(REVISION_TABLE, |key, _| {
        revision = revision.max(key.try_into().map_or(0, i64::from_be_bytes));
        Ok::<_, StorageError>(())
    })?;
    match Watermark::check_commit_count(&watermark_path, &store_path, revision) {
        // Moving a damaged store aside is its repair, and an empty store has no invoice.
        Err(error) if revision == 0 => tracing::error!(%error, "starting without earlier payments"),
        result => result?,
    }
    let (watermark, expected_revision) = Watermark::open_file(watermark_path)?;
    let revisions = Mutex::new(Revisions {
        last_issued: revision.max(expected_revision),
        last_durable: revision,
        watermark,
    });
    if revision == 0 {
        commit_revision(&store, &revisions, Batch::default())?;
    }
    Ok((store, revisions))
}

/// Commits `batch` as the next revision, and then raises the watermark without a sync.
fn commit_revision(
    store: &Store,
    revisions: &Mutex<Revisions>,
    mut batch: Batch,
) -> Result<(), StorageError> {
    let revision = {
        let mut revisions = revisions.lock();
        batch.delete(REVISION_TABLE, revisions.last_durable.to_be_bytes());
        revisions.last_issued = revisions.last_issued.saturating_add(1);
        revisions.last_issued
    };
    batch.put(REVISION_TABLE, revision.to_be_bytes(), Vec::new());
    store.commit(batch)?;
    let mut revisions = revisions.lock();
    revisions.last_durable = revisions.last_durable.max(revision);
    (revisions.watermark).write_commit_count(revisions.last_durable)
}

impl Default for PaymentStore {
    /// Returns an empty store in memory.
    fn default() -> Self {
        Self::from_records(BTreeMap::new())
    }
}

impl Record {
    /// Returns the key under which the record is stored.
    pub fn encode_key(&self) -> Vec<u8> {
        let key = match self {
            Self::Invoice { preimage, .. } | Self::Bolt11Invoice { preimage, .. } => {
                RecordKey::Invoice(compute_payment_hash(preimage))
            }
            Self::InboundPayment { payment_hash, .. }
            | Self::LegacyInboundPayment { payment_hash, .. } => {
                RecordKey::InboundPayment(*payment_hash)
            }
            Self::InvoiceOutcome { payment_hash, .. } => RecordKey::InvoiceOutcome(*payment_hash),
            Self::PartFee { key, .. } => RecordKey::PartFee(*key),
            Self::Coverage(_) => RecordKey::Coverage,
            Self::CoveredSequence(_) => RecordKey::CoveredSequence,
            Self::Part(part) => RecordKey::Part(part.get_key()),
            Self::FeePolicy { channel_id, .. } => RecordKey::FeePolicy(*channel_id),
            Self::PeerAddresses { peer_id, .. } => RecordKey::PeerAddresses(*peer_id),
            Self::CloseRequest(request) => RecordKey::CloseRequest(request.slot, request.is_forced),
        };
        borsh::to_vec(&key).expect("writing to a vector cannot fail")
    }

    /// Returns the key and the value to store.
    pub fn encode(&self) -> io::Result<(Vec<u8>, Vec<u8>)> {
        Ok((self.encode_key(), borsh::to_vec(self)?))
    }

    /// Tells whether this record from the data log replaces `known`, which has its key. What passes through
    /// an outbox can be older than that.
    pub fn supersedes(&self, known: &Self) -> bool {
        match (self, known) {
            (Self::Part(part), Self::Part(known)) => part.supersedes(known),
            (Self::Coverage(coverage), Self::Coverage(known)) => coverage.sequence > known.sequence,
            (Self::CoveredSequence(sequence), Self::CoveredSequence(known)) => sequence > known,
            (Self::CloseRequest(request), Self::CloseRequest(known)) => {
                request.change_count > known.change_count
            }
            (Self::InvoiceOutcome { outcome, .. }, Self::InvoiceOutcome { outcome: known, .. }) => {
                outcome > known
            }
            _ => self != known,
        }
    }

    /// Tells whether the outbox takes the record. The step that records a part gives the voters that part and
    /// its fee anyway, and a late empty inbound payment record would reopen a paid invoice.
    pub fn is_published(&self) -> bool {
        match self {
            Self::Part(part) => !part.is_pending(),
            Self::PartFee { .. } => false,
            Self::InboundPayment {
                incoming_htlc_ids, ..
            } => !incoming_htlc_ids.is_empty(),
            _ => true,
        }
    }

    /// Tells whether the record from an outbox is wrong without those that were published before it.
    pub fn needs_earlier_entries(&self) -> bool {
        matches!(
            self,
            Self::Invoice { .. }
                | Self::Bolt11Invoice { .. }
                | Self::Coverage(_)
                | Self::CoveredSequence(_)
        )
    }

    /// Returns the hash of the invoice that this record creates.
    pub fn get_invoice_hash(&self) -> Option<[u8; 32]> {
        match self {
            Self::Invoice { preimage, .. } | Self::Bolt11Invoice { preimage, .. } => {
                Some(compute_payment_hash(preimage))
            }
            _ => None,
        }
    }

    /// Returns the hash of the invoice that this record closes.
    pub fn get_paid_hash(&self) -> Option<[u8; 32]> {
        match self {
            Self::InboundPayment {
                payment_hash,
                incoming_htlc_ids,
            }
            | Self::LegacyInboundPayment {
                payment_hash,
                incoming_htlc_ids,
            } => (!incoming_htlc_ids.is_empty()).then_some(*payment_hash),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[tokio::test]
    async fn store_from_before_an_inbound_payment_is_an_error_that_names_it() -> io::Result<()> {
        let (old, current) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let preimage = [1; 32];
        for directory in [&old, &current] {
            let invoice = Record::Invoice {
                preimage,
                amount_msat: 1,
            };
            (Arc::new(PaymentStore::open(directory.path())?).write_record(invoice)).await?;
        }
        let inbound_payment = Record::InboundPayment {
            payment_hash: compute_payment_hash(&preimage),
            incoming_htlc_ids: vec![IncomingHtlcId {
                slot: 1,
                htlc_id: 0,
            }],
        };
        (Arc::new(PaymentStore::open(current.path())?).write_record(inbound_payment)).await?;
        assert_eq!(PaymentStore::open(current.path())?.read_records()?.len(), 2);

        let store_path = current.path().join(STORE_DIRECTORY);
        fs::remove_dir_all(&store_path)?;
        fs::rename(old.path().join(STORE_DIRECTORY), &store_path)?;
        let result = PaymentStore::open(current.path());
        let message = result.map(drop).unwrap_err().to_string();
        assert!(
            message.contains(store_path.to_str().unwrap()) && message.contains("old"),
            "{message}"
        );

        fs::remove_dir_all(&store_path)?;
        for _ in 0..2 {
            assert!(
                PaymentStore::open(current.path())?
                    .read_records()?
                    .is_empty()
            );
        }
        Ok(())
    }

    #[tokio::test]
    async fn flipped_bit_in_an_amount_is_an_error_that_names_the_store() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let record = Record::Invoice {
            preimage: [1; 32],
            amount_msat: 1_074_000_000,
        };
        let (_, value) = record.encode()?;
        (Arc::new(PaymentStore::open(directory.path())?).write_record(record)).await?;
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
