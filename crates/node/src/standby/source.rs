//! The active node's side: it merges what only the standby has, and sends its log and its history.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_client::{receive_stream_message, send_stream_message};
use lnquorum_transport::Connection;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::copy::StoreScan;
use super::{Greeting, MergedEntries, Plan, Update};
use crate::accounting::journal::{BatchId, Journal, read_batch};
use crate::data_log::repair::{OfferedRecord, adopt_missed_records};
use crate::data_log::replay::Position;
use crate::data_log::{adopt_records, get_log, wait_until_stored};
use crate::node::Node;
use crate::payment_store::PaymentStore;

/// A standby whose commit takes this long is detached, so that the metadata of steps stays small.
const DETACH_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a merge waits for the channels that have not recorded their first state.
const REBUILD_TIMEOUT: Duration = Duration::from_secs(10);
const REBUILD_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// An update takes no further batch at this many rows.
const MAX_ROW_COUNT: usize = 16_384;

/// One connection of a standby.
struct Session {
    node: Arc<Node>,
    connection: Connection,
    /// What the standby has acknowledged.
    batch_id: BatchId,
    next_index: u64,
    /// Whether the data log keeps only what follows `next_index`. During a copy, the standby's own store
    /// may need more.
    is_trimming: bool,
    is_attached: bool,
}

/// Serves the standby's `connections` one at a time, until the node is fenced.
pub(crate) async fn serve_standby(node: Arc<Node>, mut connections: mpsc::Receiver<Connection>) {
    let mut next = connections.recv().await;
    while let Some(connection) = next {
        let replacement = tokio::select! {
            biased;
            () = node.client.wait_until_fenced() => return,
            // The standby has given up on the current one.
            next = connections.recv() => Some(next),
            Err(error) = serve_connection(&node, connection) => {
                tracing::info!("the stream of records to the standby has ended: {error}");
                None
            }
        };
        node.accounting.set_standby_batch(None);
        next = match replacement {
            Some(next) => next,
            None => connections.recv().await,
        };
    }
}

async fn serve_connection(node: &Arc<Node>, mut connection: Connection) -> io::Result<()> {
    let Greeting {
        position,
        batch_ids,
    } = receive_stream_message(&mut connection.receiver).await?;
    // The standby may have been active since this process's last step.
    node.client
        .confirm_epoch()
        .await
        .map_err(io::Error::other)?;
    let log = wait_until_stored(node).await;
    node.data_log
        .set_standby_index(position.next_index.min(log.get_next_index()));
    let (store, journal) = (
        &node.data_log.store,
        node.accounting.retain_journal().await?,
    );
    let shared = (store.run_blocking(move |store| find_shared_batch(store, &batch_ids))).await?;
    let has_gap = node.data_log.stored.borrow().has_gap;
    let has_repairable_gap = position.has_gap && !has_gap;
    let is_copying = shared.is_none() || !position.is_within(&log) || has_repairable_gap;
    let plan = Plan {
        shared,
        is_copying,
        has_gap,
    };
    send_stream_message(&connection.sender, &plan).await?;
    let (adopter, records) = (
        node.clone(),
        receive_stream_message(&mut connection.receiver).await?,
    );
    // The memory has them first, so their write must not be cancelled.
    tokio::spawn(async move { adopt_records(&adopter, records).await }).await??;
    send_stream_message(&connection.sender, &()).await?;
    if has_gap {
        merge_records(node, &mut connection, position).await?;
    }
    if let Some(shared) = shared {
        merge_entries(node, &mut connection, shared).await?;
    }
    let mut session = Session {
        node: node.clone(),
        connection,
        batch_id: shared.unwrap_or(journal.last),
        next_index: position.next_index,
        is_trimming: !position.is_within(&log),
        is_attached: false,
    };
    if is_copying {
        session.send_copy().await?;
    }
    session.is_trimming = true;
    session.send_updates().await
}

/// Returns the latest of `batch_ids` that the journal has too. It blocks on the disk.
fn find_shared_batch(store: &PaymentStore, batch_ids: &[BatchId]) -> io::Result<Option<BatchId>> {
    for &id in batch_ids.iter().rev() {
        if Journal::find_id(store, id.number)? == Some(id) {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

/// Adopts the records that this host has missed from a standby at `position`.
async fn merge_records(
    node: &Arc<Node>,
    connection: &mut Connection,
    position: Position,
) -> io::Result<()> {
    loop {
        let offered: Vec<OfferedRecord> = receive_stream_message(&mut connection.receiver).await?;
        if offered.is_empty() {
            return Ok(());
        }
        // The memory must follow the store, so this must not be cancelled.
        let node = node.clone();
        tokio::spawn(async move { adopt_missed_records(&node, offered, position).await }).await??;
        send_stream_message(&connection.sender, &()).await?;
    }
}

async fn merge_entries(
    node: &Arc<Node>,
    connection: &mut Connection,
    shared: BatchId,
) -> io::Result<()> {
    let deadline = Instant::now() + REBUILD_TIMEOUT;
    loop {
        let entries: MergedEntries = receive_stream_message(&mut connection.receiver).await?;
        if entries.is_empty() {
            return Ok(());
        }
        while node.unrebuilt_slot_count.load(Ordering::SeqCst) > 0 && Instant::now() < deadline {
            sleep(REBUILD_POLL_INTERVAL).await;
        }
        let time_s = node.client.get_time_s();
        // A commit of the history must not be cancelled.
        tokio::spawn(
            node.accounting
                .clone()
                .merge_entries(entries, shared.number, time_s),
        )
        .await??;
        send_stream_message(&connection.sender, &()).await?;
    }
}

impl Session {
    /// Sends every row, and then the changes since the start of that scan, which is no snapshot.
    async fn send_copy(&mut self) -> io::Result<()> {
        let node = self.node.clone();
        self.next_index = node.data_log.stored.borrow().next_index;
        self.batch_id = node.accounting.retain_journal().await?.last;
        let store = &node.data_log.store;
        let mut scan = Some(store.run_blocking(StoreScan::start).await?);
        while let Some(current) = scan {
            let rows;
            (rows, scan) = store.run_blocking(|store| current.read_rows(store)).await?;
            self.send_update(Update {
                rows,
                ..self.build_empty_update()
            })
            .await?;
        }
        // Each commit that the scan has seen a part of is counted once these locks were free.
        let last_number = node.accounting.retain_journal().await?.last.number;
        drop(store.exclude_own_writes().await);
        loop {
            let mut update = self.build_update().await?;
            update.is_complete = update.batch_id.number >= last_number;
            let is_complete = update.is_complete;
            self.send_update(update).await?;
            if is_complete {
                return Ok(());
            }
        }
    }

    async fn send_updates(&mut self) -> io::Result<()> {
        let node = self.node.clone();
        let (mut batches, mut positions) = (
            node.accounting.subscribe_journal(),
            node.data_log.stored.subscribe(),
        );
        loop {
            let last_number = batches
                .borrow_and_update()
                .map_or(0, |journal| journal.last.number);
            positions.mark_unchanged();
            // The step metadata may have dropped the entries of every batch up to now.
            let is_holding = self.is_attached || last_number <= self.batch_id.number + 2;
            if is_holding {
                node.accounting
                    .set_standby_batch(Some(self.batch_id.number));
            }
            let mut update = self.build_update().await?;
            let is_current = update.batch_id.number >= node.accounting.get_last_batch_number();
            update.is_complete = true;
            update.is_attached = self.is_attached || (is_holding && is_current);
            self.is_attached = update.is_attached;
            let was_attached = self.is_attached;
            self.send_update(update).await?;
            node.accounting.release_journal(self.batch_id.number);
            if self.is_attached {
                node.accounting
                    .set_standby_batch(Some(self.batch_id.number));
            }
            if is_current && was_attached && self.is_attached {
                tokio::select! {
                    biased;
                    _ = batches.changed() => {}
                    _ = positions.changed() => {}
                    result = self.connection.receiver.receive() => {
                        return Err(result.map_or_else(io::Error::other, |_| io::Error::other("an unexpected message")));
                    }
                }
            }
        }
    }

    fn build_empty_update(&self) -> Update {
        Update {
            rows: Vec::new(),
            batch_id: self.batch_id,
            ciphertexts: Vec::new(),
            next_index: self.next_index,
            is_complete: false,
            is_attached: false,
        }
    }

    /// Returns the next batches of the history, and all entries of the data log that this host has stored.
    async fn build_update(&self) -> io::Result<Update> {
        let (node, mut update) = (&self.node, self.build_empty_update());
        let stored_index = node.data_log.stored.borrow().next_index;
        let log = get_log(&node.client, &node.client.derive_data_cipher());
        if !(Position {
            next_index: self.next_index,
            has_gap: false,
        })
        .is_within(&log)
        {
            return Err(io::Error::other(
                "the data log was trimmed beyond the standby's index",
            ));
        }
        let entry_count = stored_index.saturating_sub(self.next_index);
        update.ciphertexts.extend(
            (log.iter_from(self.next_index).take(entry_count as usize)).map(<[u8]>::to_vec),
        );
        update.next_index += update.ciphertexts.len() as u64;
        let last_number = node.accounting.get_last_batch_number();
        let add_batches = move |store: &PaymentStore| {
            while update.batch_id.number < last_number && update.rows.len() < MAX_ROW_COUNT {
                let batch = read_batch(store, update.batch_id.number + 1)?;
                update.batch_id = batch.id;
                update.rows.extend(batch.rows);
            }
            Ok(update)
        };
        node.data_log.store.run_blocking(add_batches).await
    }

    /// Returns once the standby has synced `update`, and detaches it if that takes too long.
    async fn send_update(&mut self, update: Update) -> io::Result<()> {
        let Connection {
            sender, receiver, ..
        } = &mut self.connection;
        let mut exchange = pin!(async {
            send_stream_message(sender, &update).await?;
            receive_stream_message::<()>(receiver).await
        });
        match timeout(DETACH_TIMEOUT, &mut exchange).await {
            Ok(result) => result?,
            Err(_) => {
                self.is_attached = false;
                self.node.accounting.set_standby_batch(None);
                exchange.await?;
            }
        }
        (self.batch_id, self.next_index) = (update.batch_id, update.next_index);
        if self.is_trimming {
            self.node.data_log.set_standby_index(self.next_index);
        }
        Ok(())
    }
}
