//! Epochs, which order the processes that run with the node's key.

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
