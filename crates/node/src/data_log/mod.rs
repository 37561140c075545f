//! Keeps the records of the [`PaymentStore`] in the encrypted log of slot 0, so that a host's disk plus
//! that log is complete. See "The data log" in `docs/protocol.md`.
//!
//! The node's memory follows each certified state at once. The store follows once an update quorum has
//! stored the certificate, because a rotation can void one that only this process has.

pub(crate) mod outbox;
pub(crate) mod repair;
pub(crate) mod replay;
mod writer;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::Client;
use lnquorum_crypto::DataCipher;
use lnquorum_protocol::{DataLog, DataLogUpdate, PAYMENT_SLOT};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::timeout;

use self::replay::{Changes, Entry, Position};
pub(crate) use self::writer::run_writer;
use crate::control::ControlError;
use crate::node::Node;
use crate::payment_store::{PaymentStore, Record};
use crate::{control, invoices};

/// From this size on, the node refuses whatever needs a new entry. The rest of the voters' limit is for the
/// payments that it has already accepted.
const FULL_BYTES: usize = 2 << 20;
/// The newest entries stay up to this size, so that a host without a link misses none in a quiet period.
const RETAINED_BYTES: usize = 32 << 10;
/// How long a command waits for its entry.
const APPEND_TIMEOUT: Duration = Duration::from_secs(20);

/// The node's side of the data log.
pub(crate) struct DataLogKeeper {
    pub store: Arc<PaymentStore>,
    /// What the node's memory has.
    applied: Mutex<Position>,
    /// The invoices that the outbox had at the start, until the first gap.
    unpublished_invoices: Mutex<BTreeSet<[u8; 32]>>,
    /// What the store has.
    pub(crate) stored: watch::Sender<Position>,
    /// The index up to which the other host has synced the log. `None` on a lone host.
    standby_index: Mutex<Option<u64>>,
    queue: Mutex<Vec<QueuedRecord>>,
    wakeup: Notify,
    standby_progress: Notify,
}

struct QueuedRecord {
    record: Record,
    reply: oneshot::Sender<Result<(), ControlError>>,
    /// The writer drops it when it takes the record.
    offer_id: Arc<()>,
}

impl DataLogKeeper {
    /// Loads the position of `store`. The records of formats 1 to 5 are queued for the log.
    pub fn load(store: Arc<PaymentStore>, is_linked: bool) -> io::Result<Self> {
        let position = outbox::join_log(&store)?;
        Ok(Self {
            applied: Mutex::new(position),
            unpublished_invoices: Mutex::new(outbox::list_unpublished_invoices(&store)?),
            stored: watch::Sender::new(position),
            standby_index: Mutex::new(is_linked.then_some(0)),
            queue: Mutex::default(),
            wakeup: Notify::new(),
            standby_progress: Notify::new(),
            store,
        })
    }

    /// Notes that the standby has synced the entries below `index`.
    pub fn set_standby_index(&self, index: u64) {
        *self.standby_index.lock() = Some(index);
        self.standby_progress.notify_one();
    }

    /// Returns the index below which every host has synced the entries of `log`, and they need not stay.
    fn find_trim_index(&self, log: &DataLog) -> u64 {
        let standby_index = self.standby_index.lock().unwrap_or(u64::MAX);
        (log.find_suffix_index(RETAINED_BYTES))
            .min(self.stored.borrow().next_index)
            .min(standby_index)
    }

    /// Returns the update that appends `entries` and trims the log.
    pub(crate) fn build_update(&self, client: &Client, entries: &[Entry]) -> DataLogUpdate {
        let cipher = client.derive_data_cipher();
        let rng = &mut StdRng::from_seed(client.generate_randomness());
        let encrypt = |entry| {
            let plaintext = borsh::to_vec(entry).expect("writing to a vector cannot fail");
            cipher.encrypt(&plaintext, rng)
        };
        DataLogUpdate {
            key_id: cipher.get_key_id(),
            first_index: self.find_trim_index(&get_log(client, &cipher)),
            appended: entries.iter().map(encrypt).collect(),
        }
    }
}

/// Returns the log in the latest known state of slot 0.
pub(crate) fn get_log(client: &Client, cipher: &DataCipher) -> Arc<DataLog> {
    let log = (client.get_state(PAYMENT_SLOT)).and_then(|state| state.payments.data_log.clone());
    log.unwrap_or_else(|| Arc::new(DataLog::new(cipher.get_key_id())))
}

/// Waits until the log has this node's key and the store has all that this process has found in it.
pub(crate) async fn wait_until_stored(node: &Node) -> Arc<DataLog> {
    let cipher = node.client.derive_data_cipher();
    loop {
        let sequence = node
            .client
            .get_state(PAYMENT_SLOT)
            .map_or(0, |state| state.sequence);
        let log = get_log(&node.client, &cipher);
        if log.get_key_id() == cipher.get_key_id() {
            let mut stored = node.data_log.stored.subscribe();
            drop(
                stored
                    .wait_for(|stored| stored.next_index >= log.get_next_index())
                    .await,
            );
            return get_log(&node.client, &cipher);
        }
        node.client
            .wait_for_state_after(PAYMENT_SLOT, sequence)
            .await;
    }
}

/// Requires room in the log for a new payment, invoice or setting.
pub(crate) fn check_capacity(node: &Node) -> Result<(), ControlError> {
    let cipher = node.client.derive_data_cipher();
    let log = get_log(&node.client, &cipher);
    if log.count_bytes() < FULL_BYTES || log.get_key_id() != cipher.get_key_id() {
        return Ok(());
    }
    Err(ControlError::Unavailable(format!(
        "the data log has reached {FULL_BYTES} bytes that the standby lacks; start the standby, or \
         remove the table [failover] and restart"
    )))
}

/// Returns once `record` is certified, on this disk, and in effect. Only after [`ControlError::Pending`] can
/// it take effect later.
pub(crate) async fn append_record(node: &Node, record: Record) -> Result<(), ControlError> {
    check_capacity(node)?;
    let (keeper, offer_id) = (&node.data_log, Arc::new(()));
    let (reply, receiver) = oneshot::channel();
    {
        let mut queue = keeper.queue.lock();
        queue.retain(|queued| !queued.reply.is_closed());
        let offer_id = offer_id.clone();
        queue.push(QueuedRecord {
            record,
            reply,
            offer_id,
        });
    }
    keeper.wakeup.notify_one();
    if let Ok(Ok(result)) = timeout(APPEND_TIMEOUT, receiver).await {
        return result;
    }
    let mut queue = keeper.queue.lock();
    let is_own = |queued: &mut QueuedRecord| Arc::ptr_eq(&queued.offer_id, &offer_id);
    let message = "timed out waiting for a step on slot 0";
    Err(match queue.extract_if(.., is_own).next() {
        Some(_) => ControlError::Unavailable(message.into()),
        None => ControlError::Pending(format!("the change may still take effect: {message}")),
    })
}

/// Applies the entries of the latest known state to the node's memory, before its channels start.
pub(crate) fn restore_memory(node: &Node) {
    apply_entries(node);
}

/// Applies the entries of the latest known state to the node's memory, and acts on those of other processes.
pub(crate) fn update_memory(node: &Arc<Node>) {
    act_on_records(node, apply_entries(node));
}

/// Continues the closes and payments of `records`, which are new to this process.
fn act_on_records(node: &Arc<Node>, records: Vec<Record>) {
    for record in records {
        match record {
            Record::CloseRequest(request) => control::closing::resume_close(node, request),
            _ if let Some(hash) = record.get_paid_hash().or(record.get_invoice_hash()) => {
                invoices::resume_settlement(node, &hash)
            }
            _ => {}
        }
    }
    invoices::fail_displaced_parts(node);
}

/// Stores and acts on the outcomes and close requests from a standby's outbox that this process did not know.
pub(crate) async fn adopt_records(node: &Arc<Node>, mut records: Vec<Record>) -> io::Result<()> {
    records.retain(|record| match record {
        Record::Part(part) => node.payment_history.apply_part(part),
        _ => node.close_requests.apply_record(record),
    });
    node.data_log.store.write_records(records.clone()).await?;
    for record in records {
        if let Record::CloseRequest(request) = record {
            control::closing::resume_close(node, request);
        }
    }
    Ok(())
}

/// Returns the inbound payment records and the close requests that this process did not know.
fn apply_entries(node: &Node) -> Vec<Record> {
    let (keeper, cipher) = (&node.data_log, node.client.derive_data_cipher());
    let mut applied = keeper.applied.lock();
    let Some(changes) = Changes::from_log(&get_log(&node.client, &cipher), &cipher, *applied)
    else {
        return Vec::new();
    };
    *applied = changes.position;
    if changes.has_new_gap {
        let mut kept = std::mem::take(&mut *keeper.unpublished_invoices.lock());
        kept.retain(|_| !changes.is_key_replaced);
        let cancelled_count = node.invoices.cancel_open_invoices(&kept);
        tracing::warn!(
            cancelled_count,
            "this host has missed trimmed records, so it cancels its unpaid invoices"
        );
    }
    (changes.records.into_values())
        .filter(|record| apply_record(node, record))
        .collect()
}

/// Applies `record` to the node's memory, and tells whether [`act_on_records`] needs it.
fn apply_record(node: &Node, record: &Record) -> bool {
    node.fee_policies.apply_record(record);
    node.payment_history.apply_record(record);
    node.peer_addresses.apply_record(record);
    node.close_requests.apply_record(record) | node.invoices.apply_record(record)
}

/// For the fuzzer: decodes `bytes` as the plaintext of an entry, and encodes that.
#[doc(hidden)]
pub fn reencode_data_log_entry(bytes: &[u8]) -> Option<Vec<u8>> {
    borsh::to_vec(&borsh::from_slice::<Entry>(bytes).ok()?).ok()
}
