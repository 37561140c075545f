//! The history of every balance.
//!
//! Channels and the block scanner queue entries in memory, and one task commits the queue each
//! second. After a crash both queue the uncommitted entries again: a channel from its logged note,
//! and the scanner from its stored height.

mod blocks;
mod channel_account;
mod entry;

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
use tokio::sync::Notify;

pub(crate) use self::blocks::{is_known_funded, scan_blocks};
use self::channel_account::ChannelAccount;
pub use self::entry::{AccountKind, EntryKind};
pub(crate) use self::entry::{Entry, Origin, build_htlc_key};
use self::entry::{EntryKey, EntryValue};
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
}

#[derive(Default)]
struct Queue {
    writes: Vec<Write>,
    batch_index: u64,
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
        })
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
        if queue.writes.is_empty() {
            self.wakeup.notify_one();
        }
        queue.writes.extend(writes);
        queue.batch_index
    }

    pub(crate) fn is_durable(&self, batch_index: u64) -> bool {
        batch_index < self.durable_batch_count.load(Ordering::Acquire)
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
        let (writes, batch_count) = {
            let mut queue = self.queue.lock();
            if queue.writes.is_empty() {
                return Ok(());
            }
            queue.batch_index += 1;
            (mem::take(&mut queue.writes), queue.batch_index)
        };
        self.store.commit_writes(writes).await?;
        self.durable_batch_count
            .store(batch_count, Ordering::Release);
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
