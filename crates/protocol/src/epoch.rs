//! Epochs, which order the processes that run with the node's key.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{CoordinatorSignature, Statement};

/// The rank of one node process. Voters serve only the highest that they know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Epoch {
    /// Above that of every earlier process.
    pub number: u64,
    /// Random, so that two processes never share an epoch.
    pub process_id: [u8; 32],
}

impl Statement for Epoch {
    const TAG: &'static str = "lnquorum/epoch/v1";
}

/// An epoch with the node's signature, so that no voter can invent a takeover.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignedEpoch {
    /// The epoch.
    pub epoch: Epoch,
    /// The node's signature.
    pub signature: CoordinatorSignature,
}

/// What a voter tells a standby about the process with the highest epoch.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Liveness {
    /// The highest epoch of the current node key.
    pub epoch: Option<Arc<SignedEpoch>>,
    /// It changes while that process works. `None` while the voter casts no votes.
    pub request_count: Option<u64>,
}

/// A voter's count of the highest epoch's requests. It is not stored.
#[derive(Debug, Default)]
pub struct LivenessCounter {
    request_count: AtomicU64,
    /// A process that sends no heartbeats counts as having a quorum.
    lacks_quorum: AtomicBool,
}

impl LivenessCounter {
    /// Records a heartbeat of the highest epoch, or with `true` the claim of a higher one.
    pub fn record_heartbeat(&self, has_quorum: bool) {
        self.lacks_quorum.store(!has_quorum, Ordering::Relaxed);
    }

    /// Counts a request of the highest epoch, unless its process has no quorum.
    pub fn record_request(&self) {
        if !self.lacks_quorum.load(Ordering::Relaxed) {
            self.request_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Returns the count since the voter's start.
    pub fn get_request_count(&self) -> u64 {
        self.request_count.load(Ordering::Relaxed)
    }
}
