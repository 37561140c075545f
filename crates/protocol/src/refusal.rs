//! Why a voter does not serve a request.

use std::sync::Arc;

use bitcoin::sighash::TaprootError;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::ChannelError;
use lnquorum_crypto::CryptoError;

use crate::{CertifiedState, InvalidRequest, LiveHtlc, Rule, Slot, Violation};

/// A voter's refusal. Only [`Refusal::NotYet`] can go away for the same request.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    /// The voter lacks something. Supply it or wait, then retry.
    #[error("not yet: {0}")]
    NotYet(Missing),
    /// The request breaks a rule on which all honest voters agree. Nothing was recorded.
    #[error(transparent)]
    Policy(#[from] Violation),
    /// A newly offered HTLC fails a check that depends on time. Replace the commitment without it.
    #[error("HTLC {htlc_id} fails a sign check: {violation}")]
    SignCheck {
        /// The first offered HTLC that fails.
        htlc_id: u64,
        /// The failed check.
        violation: Violation,
    },
    /// The voter has a certified state that makes the request obsolete.
    #[error("slot {} is already certified at sequence {}", .0.state.slot, .0.state.sequence)]
    Superseded(Arc<CertifiedState>),
    /// The voter is locked on another step, or on another session of a base nonce.
    #[error("a conflicting request was recorded first")]
    Conflict,
    /// The voter voted to close, so it revokes neither this commitment nor a later one.
    #[error("the sign watermark is at commitment {sign_watermark}")]
    Closing {
        /// The lowest commitment that the voter may have helped to broadcast.
        sign_watermark: u64,
    },
    /// A nonce of the signing plan was used, has expired or predates a restart. Retry with others.
    #[error("a nonce of the signing plan is unknown")]
    UnknownNonce,
    /// The voter is frozen for recovery, or sealed for a rotation, and casts no more votes on steps.
    #[error("the voter is frozen for recovery, or sealed for a rotation")]
    Frozen,
    /// The sender's role does not allow the request.
    #[error("the sender's key may not make this request")]
    Unauthorized,
    /// The request is malformed, or a signature in it does not verify.
    #[error("invalid request: {0}")]
    Invalid(#[from] InvalidRequest),
    /// The voter could not send this again within one frame, so it does not record it.
    #[error("the {name} has {size_bytes} bytes, above the limit of {limit_bytes}")]
    TooLarge {
        /// What is too large.
        name: String,
        /// The length of its encoding.
        size_bytes: u64,
        /// The limit.
        limit_bytes: u64,
    },
    /// The connection belongs to a node process that a later one has replaced.
    #[error("a later node process has claimed a higher epoch")]
    Fenced,
    /// The voter is in a ballot, or has voted for a merged step that revokes the commitment.
    #[error("the close needs a ballot")]
    NeedsBallot,
}

/// What a voter lacks before it can serve a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Missing {
    /// Reports of other voters since its start.
    #[error("the voter is starting and needs reports of other voters")]
    Reports,
    /// A later certified state of this slot.
    #[error("the voter needs a later certified state of slot {0}")]
    State(Slot),
    /// Evidence for a rule in a certified state of this slot; a later state may have it.
    #[error("rule {0}: expected evidence in the certified state of slot {1}, got none")]
    Evidence(Rule, Slot),
    /// Amendments from this version on.
    #[error("the voter needs settings version {0}")]
    Settings(u32),
    /// A fresh ledger view, or more blocks.
    #[error("the voter needs a later view of the ledger")]
    Ledger,
    /// Room in its queues.
    #[error("the voter is overloaded")]
    Capacity,
}

impl Refusal {
    /// Turns a violation into the failed sign check of the offered HTLC `live`.
    pub(crate) fn attribute_to_htlc(self, live: &LiveHtlc) -> Self {
        match self {
            Self::Policy(violation) => Self::SignCheck {
                htlc_id: live.htlc.id,
                violation,
            },
            other => other,
        }
    }
}

impl From<Missing> for Refusal {
    fn from(missing: Missing) -> Self {
        Self::NotYet(missing)
    }
}

impl From<ChannelError> for Refusal {
    fn from(error: ChannelError) -> Self {
        InvalidRequest::Transaction(error.to_string()).into()
    }
}

impl From<TaprootError> for Refusal {
    fn from(error: TaprootError) -> Self {
        InvalidRequest::Transaction(error.to_string()).into()
    }
}

impl From<CryptoError> for Refusal {
    fn from(error: CryptoError) -> Self {
        InvalidRequest::Cryptography(error.to_string()).into()
    }
}

impl Missing {
    /// Returns the slot whose latest certified state the voter should be given.
    pub fn get_slot(self) -> Option<Slot> {
        match self {
            Self::State(slot) | Self::Evidence(_, slot) => Some(slot),
            _ => None,
        }
    }
}
