//! The files with which a later command continues the search by key.
//!
//! They can be recomputed, so a failed read or write is logged, and only repeats some of the search.

use std::collections::BTreeMap;
use std::path::PathBuf;

use bitcoin::{BlockHash, ScriptBuf};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::CommitmentFormat;
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_crypto::{DeviceSet, Digest};
use lnquorum_protocol::Slot;
use lnquorum_protocol::spend::RemoteBalance;
use lnquorum_storage::{read_snapshot, write_snapshot};

const FORMAT_VERSION: i64 = 1;
const CURSOR_FILE: &str = "key-search.db";

/// What the search derives for one slot.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SlotKeys {
    /// Compressed.
    pub payment_basepoint: [u8; 33],
    /// In the order of [`CommitmentFormat::ALL`].
    pub scripts: [Consensus<ScriptBuf>; CommitmentFormat::ALL.len()],
}

/// `balances` has each unspent output of the first `slot_count` slots at the last of `block_hashes`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SearchCursor {
    pub slot_count: Slot,
    pub block_hashes: BTreeMap<u32, Consensus<BlockHash>>,
    pub balances: Vec<RemoteBalance>,
}

pub(super) struct KeyCache {
    /// Without one, nothing is stored.
    pub directory: Option<PathBuf>,
    /// The cluster id and the devices that supplied the keys. The files of others are ignored, because a
    /// device is replaced if its keys were wrong.
    pub source: (Digest, DeviceSet),
}

impl KeyCache {
    /// Returns the keys of the batch that starts at `first_slot`.
    pub async fn read_batch(&self, first_slot: Slot) -> Option<Vec<SlotKeys>> {
        self.read_value(&format_batch_name(first_slot)).await
    }

    /// Returns `keys`, which are too large to copy.
    pub async fn write_batch(&self, first_slot: Slot, keys: Vec<SlotKeys>) -> Vec<SlotKeys> {
        self.write_value(&format_batch_name(first_slot), keys).await
    }

    pub async fn read_cursor(&self) -> Option<SearchCursor> {
        self.read_value(CURSOR_FILE).await
    }

    pub async fn write_cursor(&self, cursor: SearchCursor) {
        self.write_value(CURSOR_FILE, cursor).await;
    }

    async fn read_value<T: BorshDeserialize + Send + 'static>(&self, name: &str) -> Option<T> {
        let path = self.directory.as_ref()?.join(name);
        let (source, value): ((Digest, DeviceSet), T) =
            (run_blocking(move || read_snapshot(&path, FORMAT_VERSION)).await)
                .inspect_err(|error| tracing::warn!(%error, "cannot read the search by key"))
                .ok()??;
        (source == self.source).then_some(value)
    }

    async fn write_value<T: BorshSerialize + Send + 'static>(&self, name: &str, value: T) -> T {
        let Some(directory) = &self.directory else {
            return value;
        };
        let (path, source) = (directory.join(name), self.source);
        run_blocking(move || {
            if let Err(error) = write_snapshot(&path, FORMAT_VERSION, &(source, &value)) {
                tracing::warn!(%error, "cannot store the search by key");
            }
            value
        })
        .await
    }
}

fn format_batch_name(first_slot: Slot) -> String {
    format!("payment-keys-{first_slot}.db")
}

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    (tokio::task::spawn_blocking(task).await)
        .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
