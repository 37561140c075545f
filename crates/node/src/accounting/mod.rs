//! The history of every balance.
//!
//! Channels and the block scanner queue entries in memory, and one task commits the queue each
//! second. After a crash both queue the uncommitted entries again: a channel from its logged step metadata,
//! and the scanner from its stored height.

mod blocks;
mod channel_account;
mod entry;
pub(crate) mod journal;
pub(crate) mod merge;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use std::{io, mem};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::wire::ChannelId;
use lnquorum_protocol::{Slot, SlotState};
use lnquorum_storage::Table;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub(crate) use self::blocks::{is_known_funded, scan_blocks};
use self::channel_account::ChannelAccount;
pub use self::entry::{AccountKind, EntryKind};
pub(crate) use self::entry::{Entry, Origin, build_htlc_key};
use self::entry::{EntryKey, EntryValue};
use self::journal::Journal;
use crate::control::{HistoryEntry, HistoryPage, HistoryRequest};
use crate::payment_store::{PaymentStore, Write};

const FORMAT_VERSION: u8 = 1;
const ENTRY_TABLE: Table = Table(1);
/// The id of each channel that has entries, by slot.
const CHANNEL_TABLE: Table = Table(2);
/// The unspent outputs that the block scanner tracks.
const OUTPUT_TABLE: Table = Table(3);
/// The last scanned height.
const HEIGHT_TABLE: Table = Table(4);
/// The [`ChannelAccount`] of each channel, by slot.
const ACCOUNT_TABLE: Table = Table(16);
/// The block at which the history began, until it has `confirmation_depth`.
const FIRST_TIP_TABLE: Table = Table(17);
/// The slots of the channels that were funded before the history began.
const INHERITED_TABLE: Table = Table(18);
/// The tags of the [`crate::replay_log`]. A key is a big-endian bucket and a hash of the value, which lists tags.
pub(crate) const ONION_TABLE: Table = Table(21);

/// All of these, which a standby copies.
pub(crate) const HISTORY_TABLES: [Table; 8] = [
    ENTRY_TABLE,
    CHANNEL_TABLE,
    OUTPUT_TABLE,
    HEIGHT_TABLE,
    ACCOUNT_TABLE,
    FIRST_TIP_TABLE,
    INHERITED_TABLE,
    ONION_TABLE,
];

const COMMIT_DELAY: Duration = Duration::from_secs(1);
const PAGE_ENTRY_COUNT: usize = 4096;

/// The history of the channels', the wallet's and the fee reserve's balances.
pub struct Accounting {
    store: Arc<PaymentStore>,
    queue: Mutex<Queue>,
    channel_ids: Mutex<BTreeMap<Slot, ChannelId>>,
    /// Locked before `channel_ids` and `queue`.
    accounts: Mutex<BTreeMap<Slot, ChannelAccount>>,
    inherited_slots: Mutex<BTreeMap<Slot, ()>>,
    /// Whether the store had no history at the start.
    is_new: bool,
    durable_batch_count: AtomicU64,
    /// Keeps the commits in order.
    commit_lock: tokio::sync::Mutex<()>,
    wakeup: Notify,
    /// `None` on a lone host.
    journal: watch::Sender<Option<Journal>>,
    /// The journal's number of the batch before this process's first.
    first_number: u64,
    /// The standby has the journal's batches up to this number.
    shared_number: AtomicU64,
    /// How many of this process's batches an attached standby has. It is `u64::MAX` without one.
    standby_batch_count: AtomicU64,
}

#[derive(Default)]
struct Queue {
    writes: Vec<Write>,
    /// By bucket. Each becomes one row.
    onion_tags: BTreeMap<u32, Vec<u8>>,
    batch_index: u64,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.writes.is_empty() && self.onion_tags.is_empty()
    }
}

impl Accounting {
    /// Loads the list of channels from `store`. The entries stay on the disk.
    pub fn load(store: Arc<PaymentStore>) -> io::Result<Self> {
        let channel_ids = read_table(&store, CHANNEL_TABLE)?;
        Ok(Self {
            is_new: channel_ids.is_empty() && store.read_range(HEIGHT_TABLE, &[], 1)?.is_empty(),
            channel_ids: Mutex::new(channel_ids),
            inherited_slots: Mutex::new(read_table(&store, INHERITED_TABLE)?),
            accounts: Mutex::new(read_table(&store, ACCOUNT_TABLE)?),
            store,
            queue: Mutex::default(),
            durable_batch_count: AtomicU64::new(0),
            commit_lock: tokio::sync::Mutex::default(),
            wakeup: Notify::new(),
            journal: watch::Sender::new(None),
            first_number: 0,
            shared_number: AtomicU64::new(0),
            standby_batch_count: AtomicU64::new(u64::MAX),
        })
    }

    /// [`Self::load`] for the active node, which keeps a journal if it `is_linked` to another host.
    pub(crate) fn load_for_node(store: Arc<PaymentStore>, is_linked: bool) -> io::Result<Self> {
        let journal = match is_linked {
            true => Some(Journal::open(&store)?),
            false => Journal::remove(&store).map(|()| None)?,
        };
        Ok(Self {
            first_number: journal.map_or(0, |journal| journal.last.number),
            journal: watch::Sender::new(journal),
            ..Self::load(store)?
        })
    }

    /// Returns the journal between two commits. It keeps its batches until [`Self::release_journal`].
    pub(crate) async fn retain_journal(&self) -> io::Result<Journal> {
        let _guard = self.commit_lock.lock().await;
        self.release_journal(0);
        (*self.journal.borrow()).ok_or_else(|| io::Error::other("a lone host has no journal"))
    }

    /// Lets the journal drop the batches up to `number`, which the standby has.
    pub(crate) fn release_journal(&self, number: u64) {
        self.shared_number.store(number, Ordering::Relaxed);
    }

    /// Sets the last batch of an attached standby. Until it has a batch, the step metadata keeps that batch's entries.
    pub(crate) fn set_standby_batch(&self, number: Option<u64>) {
        let batch_count =
            number.map_or(u64::MAX, |number| number.saturating_sub(self.first_number));
        self.standby_batch_count
            .store(batch_count, Ordering::SeqCst);
    }

    pub(crate) fn get_last_batch_number(&self) -> u64 {
        self.journal
            .borrow()
            .map_or(0, |journal| journal.last.number)
    }

    pub(crate) fn subscribe_journal(&self) -> watch::Receiver<Option<Journal>> {
        self.journal.subscribe()
    }

    /// If the history begins with this process, notes which of `states` have a channel of another host.
    pub(crate) fn inherit_channels(&self, states: &[Arc<SlotState>]) {
        let is_inherited = |state: &&Arc<SlotState>| {
            self.is_new && state.channel.as_ref().is_some_and(is_known_funded)
        };
        for state in states.iter().filter(is_inherited) {
            self.inherited_slots.lock().insert(state.slot, ());
            self.queue_writes([encode_write(INHERITED_TABLE, state.slot, Some(()))]);
        }
    }

    /// Tells whether the history began with funded channels, as on a standby.
    pub(crate) fn has_inherited_channels(&self) -> bool {
        !self.inherited_slots.lock().is_empty()
    }

    /// Queues `writes` for one atomic commit, and returns the index of that batch.
    fn queue_writes(&self, writes: impl IntoIterator<Item = Write>) -> u64 {
        let mut queue = self.queue.lock();
        if queue.is_empty() {
            self.wakeup.notify_one();
        }
        queue.writes.extend(writes);
        queue.batch_index
    }

    /// [`Self::queue_writes`] for one tag of [`ONION_TABLE`].
    pub(crate) fn queue_onion_tag(&self, bucket: u32, tag: [u8; 8]) -> u64 {
        let mut queue = self.queue.lock();
        if queue.is_empty() {
            self.wakeup.notify_one();
        }
        queue.onion_tags.entry(bucket).or_default().extend(tag);
        queue.batch_index
    }

    pub(crate) fn queue_onion_deletions(&self, keys: Vec<Vec<u8>>) {
        self.queue_writes(keys.into_iter().map(|key| (ONION_TABLE, key, None)));
    }

    /// Tells whether this host and an attached standby have committed the batch.
    pub(crate) fn is_durable(&self, batch_index: u64) -> bool {
        batch_index < self.durable_batch_count.load(Ordering::SeqCst)
            && batch_index < self.standby_batch_count.load(Ordering::SeqCst)
    }

    /// Commits each batch [`COMMIT_DELAY`] after its first write. It returns after an error, for
    /// which the store stops the node.
    pub(crate) async fn run_writer(self: Arc<Self>) -> io::Result<()> {
        loop {
            self.wakeup.notified().await;
            tokio::time::sleep(COMMIT_DELAY).await;
            self.clone().commit_queue().await?;
        }
    }

    /// Must not be cancelled, or a later batch could be committed first.
    pub(crate) async fn commit_queue(self: Arc<Self>) -> io::Result<()> {
        let _guard = self.commit_lock.lock().await;
        self.commit_locked_queue().await
    }

    async fn commit_locked_queue(&self) -> io::Result<()> {
        let (writes, batch_count) = {
            let mut queue = self.queue.lock();
            if queue.is_empty() {
                return Ok(());
            }
            for (bucket, tags) in mem::take(&mut queue.onion_tags) {
                let key = [&bucket.to_be_bytes(), &blake3::hash(&tags).as_bytes()[..8]].concat();
                queue.writes.push((ONION_TABLE, key, Some(tags)));
            }
            queue.batch_index += 1;
            (mem::take(&mut queue.writes), queue.batch_index)
        };
        let (journal, shared_number) = (
            *self.journal.borrow(),
            self.shared_number.load(Ordering::Relaxed),
        );
        match journal {
            Some(journal) => {
                let commit =
                    move |store: &PaymentStore| journal.commit_batch(store, writes, shared_number);
                let result = self.store.run_blocking(commit).await;
                let journal = result.inspect_err(|error| self.store.record_failure(error))?;
                self.journal.send_replace(Some(journal));
            }
            None => self.store.commit_writes(writes).await?,
        }
        self.durable_batch_count
            .store(batch_count, Ordering::SeqCst);
        Ok(())
    }

    /// Commits the queue, and reads the next entries of `request`.
    pub async fn read_page(self: &Arc<Self>, request: HistoryRequest) -> io::Result<HistoryPage> {
        tokio::spawn(self.clone().commit_queue()).await??;
        let first_key = request.cursor.max(request.from_s.to_be_bytes().to_vec());
        let read = move |store: &PaymentStore| {
            store.read_range(ENTRY_TABLE, &first_key, PAGE_ENTRY_COUNT + 1)
        };
        let mut page = HistoryPage::default();
        for (key_bytes, value) in self.store.run_blocking(read).await? {
            let key: EntryKey = borsh::from_slice(&key_bytes)?;
            let time_s = u64::from_be_bytes(key.time_s);
            if request.until_s.is_some_and(|until_s| time_s >= until_s) {
                break;
            }
            if page.entries.len() == PAGE_ENTRY_COUNT {
                page.cursor = key_bytes;
                break;
            }
            let value: EntryValue = decode_value(&value)?;
            let find_id = |slot| self.channel_ids.lock().get(&slot).map(ToString::to_string);
            page.entries.push(HistoryEntry {
                time_s,
                kind: key.kind,
                account: key.account,
                amount_msat: value.amount_msat,
                fee_msat: value.fee_msat,
                channel_id: key.slot.and_then(find_id),
                other_channel_id: value.other_slot.and_then(find_id),
                payment_hash: value.payment_hash.map(hex::encode),
                txid: match key.origin {
                    Origin::Transaction(txid) => Some(txid.0),
                    Origin::Balance | Origin::Htlc { .. } | Origin::Step { .. } => None,
                },
            });
        }
        Ok(page)
    }
}

/// Tells whether a node has run on `store`, or it is a standby's copy. It blocks on the disk.
pub(crate) fn has_history(store: &PaymentStore) -> io::Result<bool> {
    Ok(!store.read_range(ENTRY_TABLE, &[], 1)?.is_empty() || Journal::read(store)?.is_some())
}

fn encode_entry(entry: &Entry) -> Write {
    encode_write(ENTRY_TABLE, &entry.key, Some(&entry.value))
}

fn encode_write(
    table: Table,
    key: impl BorshSerialize,
    value: Option<impl BorshSerialize>,
) -> Write {
    const MESSAGE: &str = "writing to a vector cannot fail";
    let value = value.map(|value| borsh::to_vec(&(FORMAT_VERSION, value)).expect(MESSAGE));
    (table, borsh::to_vec(&key).expect(MESSAGE), value)
}

fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    let content = bytes.strip_prefix(&[FORMAT_VERSION]).ok_or_else(|| {
        io::Error::other(format!(
            "expected a history record of version {FORMAT_VERSION}"
        ))
    })?;
    borsh::from_slice(content)
}

/// Returns all of `table`. It blocks on the disk.
fn read_table<K: BorshDeserialize + Ord, V: BorshDeserialize>(
    store: &PaymentStore,
    table: Table,
) -> io::Result<BTreeMap<K, V>> {
    (store.read_range(table, &[], usize::MAX)?.iter())
        .map(|(key, value)| Ok((borsh::from_slice(key)?, decode_value(value)?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn pages_cover_a_range_once_also_after_repeated_writes() -> io::Result<()> {
        let directory = tempfile::tempdir()?;
        let store = Arc::new(PaymentStore::open(directory.path())?);
        let accounting = Arc::new(Accounting::load(store)?);
        for time_s in (0..10_000).chain(0..500) {
            let (kind, account) = (EntryKind::Deposit, AccountKind::Wallet);
            let entry = Entry::new(time_s, kind, account, None, Origin::Balance, 1);
            accounting.queue_writes([encode_entry(&entry)]);
        }
        let (mut times_s, mut cursor) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            let request = HistoryRequest {
                from_s: 300,
                until_s: Some(9_000),
                cursor,
            };
            let page = accounting.read_page(request).await?;
            times_s.extend(page.entries.iter().map(|entry| entry.time_s));
            cursor = page.cursor;
        }
        assert_eq!((times_s, cursor), (Vec::from_iter(300..9_000), Vec::new()));
        Ok(())
    }
}
