//! The sighashes of commitments that this device has just signed.
//!
//! The next step proves the complete signature on such a commitment. Checking that needs only the
//! sighash, but computing it takes a curve operation for each output.

use std::collections::HashMap;

use lnquorum_channel::{ChannelContext, CommitmentContent};
use lnquorum_crypto::{Digest, hash_tagged};
use parking_lot::Mutex;

use crate::Slot;

/// An entry is read one round trip after it is written, so few are live at one time.
const ENTRY_COUNT: Slot = 4096;

/// A direct-mapped cache by slot. An entry names all inputs of its sighash, so a stale one is a miss.
#[derive(Default)]
pub struct SighashCache(Mutex<HashMap<Slot, (Digest, [u8; 32])>>);

impl SighashCache {
    /// Records the funding `sighash` of the commitment that `context` builds from `content`.
    pub(crate) fn insert(
        &self,
        slot: Slot,
        context: &ChannelContext,
        content: &CommitmentContent,
        sighash: [u8; 32],
    ) {
        let entry = (hash_inputs(context, content), sighash);
        self.0.lock().insert(slot % ENTRY_COUNT, entry);
    }

    /// Removes the entry of `slot`, and returns its sighash if it has the same inputs.
    pub(crate) fn take(
        &self,
        slot: Slot,
        context: &ChannelContext,
        content: &CommitmentContent,
    ) -> Option<[u8; 32]> {
        let (digest, sighash) = self.0.lock().remove(&(slot % ENTRY_COUNT))?;
        (digest == hash_inputs(context, content)).then_some(sighash)
    }
}

fn hash_inputs(context: &ChannelContext, content: &CommitmentContent) -> Digest {
    hash_tagged("lnquorum/sighash-cache/v1", &(context, content))
}
