//! Proof that writes are durable, without which no reply that depends on them is released.

use std::sync::atomic::{AtomicU64, Ordering};

use super::Writes;

/// The position of one [`crate::Voter::take_writes`] among all of a voter, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WriteNumber(u64);

#[derive(Debug, Default)]
pub(super) struct WriteCounter(AtomicU64);

/// Shows that some writes, and all earlier ones, are durable. Only [`Writes::persist`] makes one;
/// the default value covers no write.
#[derive(Clone, Copy, Debug, Default)]
pub struct SyncProof(WriteNumber);

impl WriteCounter {
    /// Numbers the writes that are about to be taken. Call it before the records are locked.
    pub fn start_writes(&self) -> WriteNumber {
        WriteNumber(self.0.fetch_add(1, Ordering::SeqCst) + 1)
    }

    /// Returns the first writes that are certain to have every change made so far.
    pub fn get_next_number(&self) -> WriteNumber {
        WriteNumber(self.0.load(Ordering::SeqCst) + 1)
    }
}

impl SyncProof {
    pub(super) fn covers(self, number: WriteNumber) -> bool {
        number <= self.0
    }
}

impl Writes {
    /// Hands the writes to `commit`, which returns once they are durable. A driver persists writes
    /// in the order in which it took them, and stops at the first error.
    pub fn persist<E>(self, commit: impl FnOnce(Self) -> Result<(), E>) -> Result<SyncProof, E> {
        let proof = SyncProof(self.number);
        commit(self).map(|()| proof)
    }
}
