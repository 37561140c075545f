//! Keeps the standby's store of payments equal to the active node's. See "The standby's data" in
//! `docs/failover.md`.
//!
//! The standby dials, and greets with what it has. If the two histories share a batch, it hands over its
//! entries after that batch, and undoes them. Otherwise it copies the store. Updates follow either way.

mod copy;
mod follower;
mod source;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::follower::NodeStandby;
pub(crate) use self::source::serve_standby;
use crate::accounting::Entry;
use crate::accounting::journal::{BatchId, Row};
use crate::data_log::repair::OfferedRecord;
use crate::data_log::replay::Position;

/// The standby's first message.
#[derive(BorshSerialize, BorshDeserialize)]
struct Greeting {
    position: Position,
    /// The states of its history that it can return to, oldest first.
    batch_ids: Vec<BatchId>,
}

/// The active node's answer. The standby then sends the outcomes and close requests in its outbox. With
/// `has_gap`, it sends lists of its records, and after a `shared` batch, lists of entries. Of each kind, the last
/// list is empty, and the others are acknowledged once they are durable.
#[derive(BorshSerialize, BorshDeserialize)]
struct Plan {
    shared: Option<BatchId>,
    /// Whether the updates go into a new store, which then replaces the standby's.
    is_copying: bool,
    /// Whether the active host has missed trimmed entries of the data log.
    has_gap: bool,
}

type MergedEntries = Vec<Entry>;

/// One commit of the standby, which acknowledges it once it is durable.
#[derive(BorshSerialize, BorshDeserialize)]
struct Update {
    /// Rows of a copy, or of the history's batches.
    rows: Vec<Row>,
    /// The last of those batches.
    batch_id: BatchId,
    /// Entries of the data log.
    ciphertexts: Vec<Vec<u8>>,
    /// The index after them.
    next_index: u64,
    /// Whether a copy is consistent from this update on.
    is_complete: bool,
    /// Whether the metadata of steps keeps every history entry that the standby lacks after this update.
    is_attached: bool,
}

/// For the fuzzer: decodes `bytes` as each message between the hosts' stores, and encodes the first that fits.
#[doc(hidden)]
pub fn reencode_standby_message(bytes: &[u8]) -> Option<Vec<u8>> {
    fn reencode<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<Vec<u8>> {
        borsh::to_vec(&borsh::from_slice::<T>(bytes).ok()?).ok()
    }
    (reencode::<Update>(bytes).or_else(|| reencode::<Greeting>(bytes)))
        .or_else(|| reencode::<Plan>(bytes).or_else(|| reencode::<MergedEntries>(bytes)))
        .or_else(|| reencode::<Vec<OfferedRecord>>(bytes))
}
