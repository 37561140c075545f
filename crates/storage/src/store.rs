//! The public handle, and the threads that retire the journal's segments and flush the history.

use std::path::Path;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use lnquorum_protocol::history::{
    HistoryChunk, HistoryGap, HistoryProgress, HistoryRange, HtlcRecord,
};
use parking_lot::Mutex;

use crate::background_thread::BackgroundThread;
use crate::batch::{Batch, HistoryOperation, Table, encode_key};
use crate::directory::{DirectoryLock, Watermark, lock_directory, sync_directory};
use crate::error::{Result, StorageError, WithPath};
use crate::history::{HashedChunk, History, HistorySummary};
use crate::operation_queue::SlotOperations;
use crate::records::{Records, SEGMENT_BYTES};
use crate::table::scan_pages;

/// The period of the background thread, which syncs the watermark.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// The time between the starts of two flushes is this for each channel, within the two bounds. Each flush
/// rewrites the index page of every active channel, so those of many channels need longer to share a write.
const FLUSH_INTERVAL_PER_CHANNEL: Duration = Duration::from_micros(500);
const MIN_FLUSH_INTERVAL: Duration = Duration::from_secs(5);
const MAX_FLUSH_INTERVAL: Duration = Duration::from_secs(60);

/// A periodic flush is spread over its interval less this time. At full speed, it would occupy the disk
/// and delay the commits for tens of milliseconds.
const FLUSH_PAUSE: Duration = Duration::from_secs(2);

/// A flush pauses between chunks of slots. Each chunk costs a sync.
const MIN_FLUSH_CHUNK_SLOT_COUNT: usize = 32;
const MAX_FLUSH_CHUNK_COUNT: usize = 256;
const URGENT_CHUNK_SLOT_COUNT: usize = 512;

/// The number of queued operations at which a commit flushes them itself. It is reached only if
/// the background thread cannot keep up.
const MAX_QUEUED_OPERATION_COUNT: usize = 65_536;

/// The number from which a periodic flush does not pause.
const MAX_PACED_OPERATION_COUNT: usize = MAX_QUEUED_OPERATION_COUNT / 4 * 3;

/// The size of the active segment at which a commit rotates the segments itself, for the same reason.
const MAX_SEGMENT_BYTES: usize = 4 * SEGMENT_BYTES;

/// An open data directory. Clones share it, and dropping the last one releases the lock.
#[derive(Clone)]
pub struct Store {
    state: Arc<StoreState>,
    rotation_thread: Arc<BackgroundThread>,
    _maintenance_thread: Arc<BackgroundThread>,
}

impl Store {
    /// Opens `directory`, creating it if needed, and recovers from a crash.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        Self::open_directory(directory.as_ref(), false)
    }

    /// [`Self::open`], and converts the store for good to a layout that writes a record once instead of
    /// a page twice. That keeps every key in memory, and takes up to twice the space of the values.
    pub fn open_log_structured(directory: impl AsRef<Path>) -> Result<Self> {
        Self::open_directory(directory.as_ref(), true)
    }

    fn open_directory(directory: &Path, is_log_structured: bool) -> Result<Self> {
        let lock = lock_directory(directory)?;
        let (watermark, synced_count) = Watermark::open(directory)?;
        let (records, journaled) = Records::open(directory, synced_count, is_log_structured)?;
        let mut operations = SlotOperations::default();
        operations.extend(journaled);
        let commit_count = records.lock_active_segment()?.get_commit_count();
        let history = History::open(&directory.join("history"))?;
        sync_directory(directory)?;
        let state = Arc::new(StoreState {
            queue: Mutex::new(OperationQueue {
                operations,
                commit_count,
            }),
            records,
            history: Mutex::new(history),
            applied_count: AtomicI64::new(0),
            watermark,
            failure: OnceLock::new(),
            _lock: lock,
        });
        let spawn_thread = |name, run: fn(&StoreState, &mpsc::Receiver<()>) -> Result<()>| {
            let state = state.clone();
            BackgroundThread::spawn(name, move |receiver| run(&state, receiver))
                .map(Arc::new)
                .with_path(directory)
        };
        Ok(Self {
            rotation_thread: spawn_thread("journal", StoreState::run_rotations)?,
            _maintenance_thread: spawn_thread("storage", StoreState::run_maintenance)?,
            state,
        })
    }

    /// Makes `batch` durable, atomically and with one `fsync`. After an error, every later call
    /// fails too.
    pub fn commit(&self, batch: Batch) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let state = &self.state;
        let mut segment = state.poison_on_error(|| state.records.lock_active_segment())?;
        let operations = state.poison_on_error(|| {
            crate::probe::apply_sync_delay();
            let operations = segment.commit_batch(batch)?;
            (state.watermark).write_commit_count(segment.get_commit_count())?;
            Ok(operations)
        })?;
        let segment_bytes = segment.size_bytes;
        let mut queue = state.queue.lock();
        queue.commit_count = segment.get_commit_count();
        queue.operations.extend(operations);
        let is_queue_full = queue.operations.len() >= MAX_QUEUED_OPERATION_COUNT;
        drop((queue, segment));
        if segment_bytes >= MAX_SEGMENT_BYTES {
            state.rotate_segments()?;
        } else if segment_bytes >= SEGMENT_BYTES {
            self.rotation_thread.wake();
        }
        if is_queue_full {
            self.flush_history()?;
        }
        Ok(())
    }

    /// Moves the journal's records into the table, which closing the store would otherwise do.
    /// Commits continue meanwhile.
    pub fn flush_journal(&self) -> Result<()> {
        let state = &self.state;
        let applied_count = state.applied_count.load(Ordering::Acquire);
        state.poison_on_error(|| state.records.flush_segments(applied_count))
    }

    /// Durably removes from all files each record value that a finished commit has replaced or
    /// deleted. It rewrites every record, and holds a copy of them in memory meanwhile.
    pub fn erase_superseded_records(&self) -> Result<()> {
        self.flush_journal()?;
        (self.state).poison_on_error(|| self.state.records.erase_deleted_rows())
    }

    /// Reads one record. It waits while a segment is being retired.
    pub fn get(&self, table: Table, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>> {
        let key = encode_key(table, key.as_ref());
        (self.state).poison_on_error(|| self.state.records.read_record(&key))
    }

    /// Reads the value that a record of a log-structured store had at the last retirement, so a commit
    /// may have replaced it. It waits for neither. Another store returns `None`.
    pub fn get_retired(&self, table: Table, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>> {
        let key = encode_key(table, key.as_ref());
        let index = self.state.records.value_index.as_ref();
        (self.state).poison_on_error(|| index.map_or(Ok(None), |index| index.read_record(&key)))
    }

    /// Calls `visit` with the key and value of each record of `table`, in key order. The scan is
    /// not a snapshot: it may or may not see a concurrent commit.
    pub fn scan<E: From<StorageError>>(
        &self,
        table: Table,
        visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.scan_from(table, &[], visit)
    }

    /// [`Self::scan`] for the keys from `first_key` on.
    pub fn scan_from<E: From<StorageError>>(
        &self,
        table: Table,
        first_key: &[u8],
        visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let state = &self.state;
        let overlay = state.poison_on_error(|| state.records.read_overlay(table))?;
        let read_page = |first_key: &[u8]| {
            state.poison_on_error(|| state.records.read_records(table, first_key))
        };
        scan_pages(table, first_key, read_page, overlay.0, visit)
    }

    /// Reads secret `number` of `slot`. Returns `None` if it is not stored or is corrupt; as in
    /// every history read, corrupt data becomes a gap.
    pub fn read_secret(&self, slot: u32, number: u64) -> Result<Option<[u8; 32]>> {
        self.state
            .access_channel(slot, |history| history.read_secret(slot, number))
    }

    /// Reads the longest stored suffix of `range` that the chunk limits allow. Returns `None` if
    /// the last entry of `range` is not stored.
    pub fn read_chunk(&self, slot: u32, range: HistoryRange) -> Result<Option<HistoryChunk>> {
        self.state
            .access_channel(slot, |history| history.read_chunk(slot, range))
    }

    /// Reads the HTLC records of some entries `start..end`, newest first, and returns them with
    /// `start`. Returns `None` if entry `end - 1` is not stored.
    pub fn read_htlcs(&self, slot: u32, end: u64) -> Result<Option<(u64, Vec<HtlcRecord>)>> {
        let chunk = self.read_chunk(slot, HistoryRange { start: 0, end })?;
        Ok(chunk.map(|chunk| {
            let entries = chunk.entries.into_iter().rev();
            let htlcs = entries.flat_map(|entry| entry.htlcs).collect();
            (chunk.previous.count, htlcs)
        }))
    }

    /// Reads the longest stored suffix of each of `gaps`, in order, until the chunks hold
    /// `max_item_count` entries and HTLC records. A gap whose last entry is not stored gives `None`.
    pub fn read_gaps(
        &self,
        gaps: &[HistoryGap],
        max_item_count: usize,
    ) -> Result<Vec<Option<HistoryChunk>>> {
        self.state.access_channels(
            |queue| queue.take_slots(gaps.iter().map(|gap| gap.slot)),
            |history| history.read_gaps(gaps, max_item_count),
        )
    }

    /// Durably stores each untrusted chunk, given with its slot, that hashes to a head that the
    /// store knows. Returns for each whether it does.
    pub fn fill_gaps(&self, chunks: Vec<(u32, HistoryChunk)>) -> Result<Vec<bool>> {
        let chunks = chunks.into_iter();
        let chunks = Vec::from_iter(chunks.map(|(slot, chunk)| (slot, HashedChunk::new(chunk))));
        self.state.access_channels(
            |queue| queue.take_slots(chunks.iter().map(|(slot, _)| *slot)),
            |history| history.fill_gaps(&chunks),
        )
    }

    /// Durably stores a trusted `chunk` of any size, bypassing the journal.
    pub fn preload_history(&self, slot: u32, chunk: &HashedChunk) -> Result<()> {
        self.state
            .access_channel(slot, |history| history.insert_chunk(slot, chunk))
    }

    /// Drops the entries of `slot` below `end`, rounded down to a page or checkpoint. They do not
    /// count as a gap.
    pub fn prune_history(&self, slot: u32, end: u64) -> Result<()> {
        self.state
            .access_channel(slot, |history| history.prune_entries(slot, end))
    }

    /// Turns every pruned range into a gap, so that it is copied again.
    pub fn unprune_history(&self) -> Result<()> {
        // A start after a crash need not wait for the queued operations.
        if !self.state.history.lock().has_pruned_entries() {
            return Ok(());
        }
        self.state.access_history(History::unprune_entries)
    }

    /// Applies the journaled history operations now. Otherwise an append takes up to two flush intervals, and
    /// another operation about five seconds.
    pub fn flush_history(&self) -> Result<()> {
        self.state.access_history(|_| Ok(()))
    }

    /// Lists the gaps as of the last flush, from `first_slot` on, with the next page's slot. Of a
    /// channel with more gaps than a page holds, only the oldest are listed.
    pub fn list_gaps(&self, first_slot: u32) -> (Vec<HistoryGap>, Option<u32>) {
        self.state.history.lock().list_gaps(first_slot)
    }

    /// Describes the history of each slot as of the last flush, in slot order.
    pub fn list_histories(&self) -> Vec<HistorySummary> {
        self.list_history_page(0, usize::MAX)
    }

    /// [`Self::list_histories`] for at most `max_count` slots from `first_slot` on.
    pub fn list_history_page(&self, first_slot: u32, max_count: usize) -> Vec<HistorySummary> {
        (self.state.history.lock()).list_summaries(first_slot, max_count)
    }

    /// Lists the slots whose histories are deleted as of the last flush.
    pub fn list_deleted_histories(&self) -> Vec<u32> {
        self.state.history.lock().list_deleted_slots()
    }

    /// Returns the totals over all slots as of the last flush.
    pub fn get_history_progress(&self) -> HistoryProgress {
        self.state.history.lock().compute_progress()
    }
}

/// Locks are taken in the order `records`, `history`, `queue`.
struct StoreState {
    records: Records,
    history: Mutex<History>,
    queue: Mutex<OperationQueue>,
    /// The history has durably applied the operations of this many commits.
    applied_count: AtomicI64,
    watermark: Watermark,
    failure: OnceLock<String>,
    /// Declared last, so that it is released after the databases are closed.
    _lock: DirectoryLock,
}

/// The journaled operations that the history has not applied.
struct OperationQueue {
    operations: SlotOperations,
    commit_count: i64,
}

impl StoreState {
    /// Runs `operation` unless one has failed. After a failed `fsync` the kernel may have dropped
    /// the dirty pages, so a retry could report success for lost data.
    fn poison_on_error<T>(&self, operation: impl FnOnce() -> Result<T>) -> Result<T> {
        if let Some(failure) = self.failure.get() {
            return Err(StorageError::Poisoned(failure.clone()));
        }
        operation().inspect_err(|error| {
            self.failure.get_or_init(|| error.to_string());
        })
    }

    /// Runs `operation` on a history that includes every finished commit.
    fn access_history<T>(&self, operation: impl FnOnce(&mut History) -> Result<T>) -> Result<T> {
        let mut history = self.history.lock();
        self.poison_on_error(|| {
            let mut queue = self.queue.lock();
            let (operations, commit_count) = (queue.operations.take_range(..), queue.commit_count);
            drop(queue);
            history.apply_operations(operations)?;
            self.applied_count.store(commit_count, Ordering::Release);
            operation(&mut history)
        })
    }

    fn access_channel<T>(
        &self,
        slot: u32,
        operation: impl FnOnce(&mut History) -> Result<T>,
    ) -> Result<T> {
        self.access_channels(|queue| queue.take_slots([slot]), operation)
    }

    /// Runs `operation` on a history that includes every finished commit to the slots that `take` selects.
    /// The other slots' operations stay queued, so that frequent reads do not cause small flushes.
    fn access_channels<T>(
        &self,
        take: impl FnOnce(&mut SlotOperations) -> Vec<HistoryOperation>,
        operation: impl FnOnce(&mut History) -> Result<T>,
    ) -> Result<T> {
        let mut history = self.history.lock();
        self.poison_on_error(|| {
            let operations = take(&mut self.queue.lock().operations);
            history.apply_operations(operations)?;
            operation(&mut history)
        })
    }

    /// Applies the queued operations in small transactions over `duration`, or until `stop` is disconnected.
    fn flush_gradually(&self, duration: Duration, stop: &mpsc::Receiver<()>) -> Result<()> {
        // Under this lock, no other thread is applying operations that it took from the queue.
        let history = self.history.lock();
        let queue = self.queue.lock();
        let (slots, commit_count) = (queue.operations.list_slots(), queue.commit_count);
        drop((queue, history));
        let chunk_size = MIN_FLUSH_CHUNK_SLOT_COUNT.max(slots.len() / MAX_FLUSH_CHUNK_COUNT);
        let chunks = slots.chunks(chunk_size);
        let interval = (duration / chunks.len().max(1) as u32).min(MAINTENANCE_INTERVAL);
        let (mut due_at, mut maintained_at) = (Instant::now(), Instant::now());
        for chunk in chunks {
            if self.queue.lock().operations.len() >= MAX_PACED_OPERATION_COUNT {
                due_at = Instant::now();
            }
            let delay = due_at.saturating_duration_since(Instant::now());
            if stop.recv_timeout(delay) != Err(mpsc::RecvTimeoutError::Timeout) {
                return Ok(());
            }
            due_at += interval;
            let range = chunk[0]..=chunk[chunk.len() - 1];
            self.access_channels(|queue| queue.take_range(range), |_| Ok(()))?;
            if maintained_at.elapsed() >= MAINTENANCE_INTERVAL {
                self.poison_on_error(|| self.watermark.sync_file())?;
                if duration > MIN_FLUSH_INTERVAL {
                    self.flush_urgent_slots()?;
                }
                maintained_at = Instant::now();
            }
        }
        self.applied_count
            .fetch_max(commit_count, Ordering::Release);
        Ok(())
    }

    fn flush_urgent_slots(&self) -> Result<()> {
        let slots = self.queue.lock().operations.list_urgent_slots();
        slots.chunks(URGENT_CHUNK_SLOT_COUNT).try_for_each(|chunk| {
            self.access_channels(|queue| queue.take_slots(chunk.iter().copied()), |_| Ok(()))
        })
    }

    fn rotate_segments(&self) -> Result<()> {
        let applied_count = self.applied_count.load(Ordering::Acquire);
        self.poison_on_error(|| self.records.rotate_segments(applied_count))
    }

    fn run_rotations(&self, requests: &mpsc::Receiver<()>) -> Result<()> {
        requests.iter().try_for_each(|()| self.rotate_segments())
    }

    fn run_maintenance(&self, stop: &mpsc::Receiver<()>) -> Result<()> {
        self.flush_gradually(Duration::ZERO, stop)?;
        let mut flushed_at = Instant::now();
        while stop.recv_timeout(MAINTENANCE_INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
            self.poison_on_error(|| self.watermark.sync_file())?;
            let channel_count = self.history.lock().count_channels() as u32;
            let interval = (FLUSH_INTERVAL_PER_CHANNEL * channel_count)
                .clamp(MIN_FLUSH_INTERVAL, MAX_FLUSH_INTERVAL);
            let is_queue_long = self.queue.lock().operations.len() > MAX_QUEUED_OPERATION_COUNT / 8;
            if is_queue_long || flushed_at.elapsed() >= interval {
                flushed_at = Instant::now();
                self.flush_gradually(interval - FLUSH_PAUSE, stop)?;
            } else if interval > MIN_FLUSH_INTERVAL {
                self.flush_urgent_slots()?;
            }
        }
        // No handle remains, so no commit can intervene.
        self.access_history(|_| Ok(()))?;
        (self.records).flush_segments(self.applied_count.load(Ordering::Acquire))?;
        self.watermark.sync_file()?;
        self.records.compact_table()
    }
}
