//! Format 5's record of a watchtower's unconfirmed fees from the reserve. It is only read.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::borsh_adapter;

use crate::CoordinatorSignature;

/// A transaction with a fee from the reserve, which may be signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LockedFee {
    /// The output that its commitment spends.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub funding_outpoint: OutPoint,
    /// An output of that commitment, which it spends.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub claimed_outpoint: OutPoint,
    /// Whether that is the anchor.
    pub is_anchor_spend: bool,
    /// An output of the reserve, which it spends.
    #[borsh(
        serialize_with = "borsh_adapter::serialize",
        deserialize_with = "borsh_adapter::deserialize"
    )]
    pub fee_outpoint: OutPoint,
    /// A height at which `fee_outpoint` was confirmed, if it was.
    pub input_height: Option<u32>,
    /// An upper bound on its fee.
    pub fee_sat: u64,
}

/// The fees of one watchtower. A later `version` replaces an earlier one.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FeeLock {
    /// Rises with each change.
    pub version: u64,
    /// From this height on, each of its other fees is confirmed or can never confirm.
    pub min_height: u32,
    /// The fees.
    pub fees: BTreeSet<LockedFee>,
}

/// A lock with its watchtower's signature.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct SignedFeeLock {
    /// The lock.
    pub lock: FeeLock,
    /// The signature on it.
    pub signature: CoordinatorSignature,
}
