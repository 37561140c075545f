//! The error of every operator tool.

use lnquorum_ledger::{RpcError, SyncError};
use lnquorum_protocol::{ManifestError, RecordError};
use lnquorum_setup::{ApprovalError, SetupError};
use lnquorum_storage::StorageError;

/// Why a tool failed. Only `Unavailable` and `NoResponse` can go away without the operator.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// A voter or the ledger did not answer; retry later.
    #[error("{0}")]
    Unavailable(String),
    /// The request is wrong, or a voter refuses it for good.
    #[error("{0}")]
    Refused(String),
    /// Some voters have recorded an admin operation, or may have, so it can still spread to the others.
    #[error(
        "accepted, pending: {recorded_count} voters confirmed the act, expected at least {required_count}; it can take effect without this command, so submit it again"
    )]
    PartlyRecorded {
        /// The voters that confirmed it.
        recorded_count: usize,
        /// The voters that must.
        required_count: usize,
    },
    /// No voter that answered has an admin operation, but K others may have it from an earlier submission.
    #[error(
        "no voter recorded the act now, but {unreachable_count} cannot be asked; if an earlier submission reached them, it can still take effect"
    )]
    Unconfirmed {
        /// The voters that gave no final answer.
        unreachable_count: usize,
    },
    /// A console was asked to review a plan while its device can still vote.
    #[error("this device is not frozen for the devices of the plan; submit the freeze first")]
    NotFrozen,
    /// No voter has an admin operation, so it takes no effect.
    #[error("no voter recorded the act")]
    NotRecorded,
    /// A voter may have served a request without answering it.
    #[error("no response: {0}")]
    NoResponse(String),
    /// The wallet cannot pay a withdrawal.
    #[error(transparent)]
    Withdrawal(#[from] crate::WithdrawalPlanError),
    /// A proposal is invalid, expired or incomplete.
    #[error(transparent)]
    Approval(#[from] ApprovalError),
    /// A directory cannot be loaded.
    #[error(transparent)]
    Setup(#[from] SetupError),
    /// The manifest is unusable.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// A stopped voter's store cannot be read.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// A stopped voter's store cannot be opened.
    #[error(transparent)]
    Voter(#[from] lnquorum_voter::VoterError),
    /// A stored record cannot be decoded.
    #[error(transparent)]
    Record(#[from] RecordError),
}

impl From<RpcError> for AdminError {
    fn from(error: RpcError) -> Self {
        match error {
            RpcError::Unreachable(_) => Self::Unavailable(error.to_string()),
            _ => Self::Refused(error.to_string()),
        }
    }
}

impl From<SyncError> for AdminError {
    fn from(error: SyncError) -> Self {
        match error.is_permanent() {
            true => Self::Refused(error.to_string()),
            false => Self::Unavailable(error.to_string()),
        }
    }
}
