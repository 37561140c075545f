//! The task that appends the node's entries, one step at a time, and brings the store up to the log.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{ClientError, StepRequest};
use lnquorum_protocol::{DataLogUpdate, Operation, PAYMENT_SLOT, count_encoded_bytes};
use tokio::time::{sleep, timeout};

use super::outbox::{OutboxPage, read_outbox};
use super::replay::{Changes, Entry};
use super::{FULL_BYTES, RETAINED_BYTES, check_capacity, get_log, update_memory};
use crate::control::ControlError;
use crate::node::Node;
use crate::payment_store::Write;

/// How long the outbox and the entries of inbound payment records wait for more, unless a command waits too.
const BATCH_DELAY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The commands' records in one step, and as much from the outbox.
const MAX_ENTRY_BYTES: usize = 160 << 10;
/// The outbox leaves the rest of the log to commands and inbound payment records.
const MAX_PUBLISHED_BYTES: usize = FULL_BYTES / 2;

/// Runs until the process is fenced, or the store has failed, which stops the node.
pub(crate) async fn run_writer(node: Arc<Node>) {
    let write_entries = async {
        loop {
            if let Err(error) = write_next_batch(&node).await {
                return node.data_log.store.record_failure(&error);
            }
        }
    };
    tokio::select! {
        biased;
        () = node.client.wait_until_fenced() => {}
        () = write_entries => {}
    }
}

async fn write_next_batch(node: &Arc<Node>) -> io::Result<()> {
    let (keeper, client) = (&node.data_log, &node.client);
    let (state, cipher) = (client.get_state(PAYMENT_SLOT), client.derive_data_cipher());
    let log = get_log(client, &cipher);
    if log.get_key_id() != cipher.get_key_id() {
        store_entries(node, Vec::new()).await?;
        if append_once(node, keeper.build_update(client, &[]))
            .await
            .is_err()
        {
            sleep(RETRY_DELAY).await;
        }
        return Ok(());
    }
    store_entries(node, Vec::new()).await?;
    let page = match log.count_bytes() < MAX_PUBLISHED_BYTES {
        true => {
            (keeper
                .store
                .run_blocking(|store| read_outbox(store, MAX_ENTRY_BYTES)))
            .await?
        }
        false => OutboxPage::default(),
    };
    // Other steps trim too, so only a large amount is worth one of its own.
    let trimmed_bytes = log.count_bytes().saturating_sub(2 * RETAINED_BYTES);
    let is_trim_due = trimmed_bytes > 0 && keeper.find_trim_index(&log) > log.get_first_index();
    if page.records.is_empty() && !is_trim_due && keeper.queue.lock().is_empty() {
        if !page.deletions.is_empty() {
            return keeper.store.commit_writes(page.deletions).await;
        }
        let sequence = state.map_or(0, |state| state.sequence);
        tokio::select! {
            biased;
            () = keeper.wakeup.notified() => return Ok(()),
            () = keeper.store.wait_for_outbox() => {}
            () = keeper.standby_progress.notified(), if trimmed_bytes > 0 => {}
            _ = client.wait_for_state_after(PAYMENT_SLOT, sequence) => update_memory(node),
        }
    } else if let Err(error) = prepare_slot(node).await {
        tracing::debug!(%error, "cannot append to the data log; retrying");
        sleep(RETRY_DELAY).await;
        return Ok(());
    } else {
        append_batch(node, page).await?;
    }
    timeout(BATCH_DELAY, keeper.wakeup.notified()).await.ok();
    Ok(())
}

/// Afterwards slot 0 is reserved, and has no pending step.
async fn prepare_slot(node: &Node) -> Result<(), ClientError> {
    node.client.reserve_payment_slot().await.map(drop)
}

async fn append_batch(node: &Arc<Node>, mut page: OutboxPage) -> io::Result<()> {
    let keeper = &node.data_log;
    let (mut records, mut replies, mut size_bytes) = (Vec::new(), Vec::new(), 0);
    let capacity = check_capacity(node);
    for queued in keeper.queue.lock().extract_if(.., |queued| {
        size_bytes += count_encoded_bytes(&queued.record);
        size_bytes <= MAX_ENTRY_BYTES
    }) {
        if capacity.is_err() {
            queued.reply.send(capacity.clone()).ok();
        } else if !queued.reply.is_closed() {
            records.push(queued.record);
            replies.push(queued.reply);
        }
    }
    // A step of an earlier process may have replaced records of `page`.
    let log = get_log(&node.client, &node.client.derive_data_cipher());
    if log.get_next_index() != keeper.stored.borrow().next_index {
        store_entries(node, Vec::new()).await?;
        page = (keeper
            .store
            .run_blocking(|store| read_outbox(store, MAX_ENTRY_BYTES)))
        .await?;
    }
    if log.count_bytes() >= MAX_PUBLISHED_BYTES {
        page = OutboxPage::default();
    }
    let (published, deletions) = (page.records, page.deletions);
    let mut entries = Vec::new();
    entries.extend((!published.is_empty()).then_some(Entry::Published(published)));
    entries.extend((!records.is_empty()).then_some(Entry::Appended(records)));
    let result = append_once(node, keeper.build_update(&node.client, &entries)).await;
    match &result {
        Ok(()) => store_entries(node, deletions).await?,
        Err(error) => tracing::warn!(%error, "cannot append to the data log"),
    }
    for reply in replies {
        reply.send(result.clone()).ok();
    }
    Ok(())
}

/// Certifies `update`, without ever appending its entries twice.
async fn append_once(node: &Node, update: DataLogUpdate) -> Result<(), ControlError> {
    let (client, cipher) = (&node.client, node.client.derive_data_cipher());
    // No step trims beyond the store's position, which only this task raises.
    let first_index = node.data_log.stored.borrow().next_index;
    loop {
        let step = client.submit(StepRequest {
            slot: PAYMENT_SLOT,
            operations: vec![Operation::UpdateDataLog(update.clone())],
            step_metadata: Vec::new(),
            peer_nonce: None,
        });
        match step.await {
            Ok(_) => return Ok(()),
            Err(error @ ClientError::Rejected(_)) if !error.is_retryable() => {
                return Err(error.into());
            }
            Err(error) => tracing::debug!(%error, "cannot append to the data log; retrying"),
        }
        while {
            sleep(RETRY_DELAY).await;
            client.take_ownership(PAYMENT_SLOT).await.is_err()
        } {}
        let is_own = |ciphertext: &[u8]| update.appended.iter().any(|own| own == ciphertext);
        if get_log(client, &cipher).iter_from(first_index).any(is_own) {
            return Ok(());
        }
    }
}

/// Brings the memory and the store up to the latest known state, and commits `writes` with that.
async fn store_entries(node: &Arc<Node>, mut writes: Vec<Write>) -> io::Result<()> {
    let (keeper, cipher) = (&node.data_log, node.client.derive_data_cipher());
    let (log, stored) = (get_log(&node.client, &cipher), *keeper.stored.borrow());
    update_memory(node);
    let Some(changes) = Changes::from_log(&log, &cipher, stored) else {
        return keeper.store.commit_writes(writes).await;
    };
    while let Err(error) = node.client.store_state_on_quorum(PAYMENT_SLOT).await
        && error != ClientError::UnknownSlot(PAYMENT_SLOT)
    {
        tracing::debug!(%error, "cannot store the data log's certificate; retrying");
        sleep(RETRY_DELAY).await;
    }
    let (position, _guard) = (changes.position, keeper.store.exclude_own_writes().await);
    writes.extend(
        (keeper
            .store
            .run_blocking(|store| changes.list_writes(store)))
        .await?,
    );
    keeper.store.commit_writes(writes).await?;
    keeper.stored.send_replace(position);
    Ok(())
}
