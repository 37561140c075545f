//! The client's error type.

use lnquorum_crypto::CryptoError;
use lnquorum_protocol::{Refusal, Slot, Violation};

use crate::LogError;

/// Why a call failed. [`ClientError::get_action`] tells what to do about it.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ClientError {
    /// Too few voters respond. No step was logged by this call.
    #[error("the cluster is unavailable: {0}")]
    Unavailable(String),
    /// The client's own checks refuse the request. Nothing was sent, and no step stays in the log.
    #[error("the request was rejected: {0}")]
    Rejected(#[from] Refusal),
    /// No K devices sign the commitment. Replace it by one without the HTLC.
    #[error("HTLC {htlc_id} fails a sign check: {violation}")]
    SignCheck {
        /// The first offered HTLC that fails.
        htlc_id: u64,
        /// The failed check.
        violation: Violation,
    },
    /// A coordinator has requested a force close of the channel, which must be finished.
    #[error("the channel is being force closed")]
    Closing,
    /// The slot's state has changed by another step. Call [`crate::Client::resume_slot`].
    #[error("the slot has a later certified state")]
    Superseded,
    /// So many voters refuse the request that one of them is honest.
    #[error("the voters refused the request: {0}")]
    Refused(Refusal),
    /// The slot has no certified state.
    #[error("slot {0} is not reserved")]
    UnknownSlot(Slot),
    /// The client has no log, so it proposes no steps.
    #[error("only the node can propose steps")]
    ReadOnly,
    /// The log failed. The process must restart.
    #[error(transparent)]
    Log(#[from] LogError),
    /// The TLS endpoint could not be set up.
    #[error("cannot listen for voters: {0}")]
    Listen(String),
}

/// What the caller should do after a [`ClientError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Keep the channel, and try again later.
    Retry,
    /// Keep the channel without the update. A rejected message of the peer is its protocol error.
    DropUpdate,
    /// Force close the channel.
    FailChannel,
}

pub(crate) type Result<T, E = ClientError> = std::result::Result<T, E>;

impl ClientError {
    /// Returns what the caller should do.
    pub fn get_action(&self) -> Action {
        match self {
            Self::Unavailable(_)
            | Self::Superseded
            | Self::Log(_)
            | Self::Listen(_)
            | Self::Rejected(Refusal::NotYet(_))
            | Self::Refused(Refusal::Unauthorized | Refusal::Frozen) => Action::Retry,
            Self::Rejected(_) | Self::SignCheck { .. } | Self::UnknownSlot(_) | Self::ReadOnly => {
                Action::DropUpdate
            }
            Self::Closing | Self::Refused(_) => Action::FailChannel,
        }
    }

    /// Tells whether the failure says nothing about the request or the channel.
    pub fn is_retryable(&self) -> bool {
        self.get_action() == Action::Retry
    }

    pub(crate) fn from_unavailable(reason: impl ToString) -> Self {
        Self::Unavailable(reason.to_string())
    }

    pub(crate) fn from_invalid(reason: impl ToString) -> Self {
        Self::Rejected(Refusal::from_invalid(reason))
    }

    pub(crate) fn from_shutdown() -> Self {
        Self::from_unavailable("the client is shut down")
    }
}

impl From<CryptoError> for ClientError {
    fn from(error: CryptoError) -> Self {
        Self::Rejected(error.into())
    }
}
