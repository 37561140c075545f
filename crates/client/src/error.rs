//! The client's error type, and the one decision between retrying, dropping and failing.

use std::time::Duration;

use lnquorum_crypto::CryptoError;
use lnquorum_protocol::{InvalidRequest, Missing, Refusal, Rule, Slot, Violation};
use tokio::time::Instant;

use crate::LogError;

/// How long the voters must keep refusing to advance a channel before it is failed.
const REFUSAL_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// A refusal that follows the previous one after a longer time starts a new grace period.
const MAX_REFUSAL_INTERVAL: Duration = Duration::from_secs(60);

/// Why a call failed. [`ErrorPolicy::decide_action`] tells what to do about it.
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
    /// The slot is in [`lnquorum_protocol::Lineage::retired_slots`], so its channel can only be force closed.
    #[error("a rotation has retired slot {0} during its opening, so it takes no further step")]
    RetiredSlot(Slot),
    /// No device signs a commitment of the slot again.
    #[error(
        "the channel of slot {0} was resolved on the ledger before a rotation, or abandoned in one"
    )]
    ResolvedSlot(Slot),
    /// The slot's state has changed by another step, or an amendment has made the step invalid.
    /// Call [`crate::Client::resume_slot`].
    #[error("the slot has a later certified state or settings version")]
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
    /// This client never becomes available again. Its successor finishes any step that voters have.
    #[error("a later process with the node's key has taken over; restart this one to take back")]
    Fenced,
}

/// What the caller should do after a [`ClientError`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Keep the channel, and try again later.
    Retry,
    /// Keep the channel without the update.
    DropUpdate,
    /// Force close the channel.
    FailChannel,
}

/// What a failed call was for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A step with an update of ours, or an output of a step.
    OwnUpdate,
    /// A step with a message of the peer, which BOLT 2 cannot drop.
    PeerMessage,
    /// A step that signs a commitment with updates of the peer and none of ours.
    Acknowledgment,
    /// A request that no update waits for, such as a closing signature or a spend.
    Request,
}

/// Decides what to do about the errors on one channel.
#[derive(Debug, Default)]
pub struct ErrorPolicy {
    /// The sequence number of the state at which the voters last refused, and when they first did.
    first_refusal: Option<(u64, Instant)>,
    last_refusal_at: Option<Instant>,
}

impl ErrorPolicy {
    /// Returns what to do after `error` on the certified state `sequence`. A step cannot be
    /// withdrawn, so a refusal by the voters fails the channel, but only once it has lasted.
    pub fn decide_action(&mut self, error: &ClientError, origin: Origin, sequence: u64) -> Action {
        let action = error.get_action_for(origin);
        if action != Action::FailChannel || !matches!(error, ClientError::Refused(_)) {
            return action;
        }
        let is_continued = (self.last_refusal_at.replace(Instant::now()))
            .is_some_and(|time| time.elapsed() <= MAX_REFUSAL_INTERVAL);
        (self.first_refusal).take_if(|(known, _)| *known != sequence || !is_continued);
        let (_, refused_at) = self.first_refusal.get_or_insert((sequence, Instant::now()));
        match refused_at.elapsed() >= REFUSAL_GRACE_PERIOD {
            true => Action::FailChannel,
            false => Action::Retry,
        }
    }
}

pub(crate) type Result<T, E = ClientError> = std::result::Result<T, E>;

impl From<InvalidRequest> for ClientError {
    fn from(cause: InvalidRequest) -> Self {
        Self::Rejected(cause.into())
    }
}

impl ClientError {
    /// Returns the policy rule that refused the request, if one did.
    pub fn find_rule(&self) -> Option<Rule> {
        match self {
            Self::SignCheck { violation, .. } => Some(violation.rule),
            Self::Rejected(refusal) | Self::Refused(refusal) => match refusal {
                Refusal::Policy(violation) => Some(violation.rule),
                Refusal::NotYet(Missing::Evidence(rule, _)) => Some(*rule),
                _ => None,
            },
            _ => None,
        }
    }

    /// Returns [`Self::get_action_for`] an update of ours.
    pub fn get_action(&self) -> Action {
        self.get_action_for(Origin::OwnUpdate)
    }

    /// Returns what the caller should do if the error persists.
    pub fn get_action_for(&self, origin: Origin) -> Action {
        match (self, origin) {
            (
                Self::Unavailable(_)
                | Self::Fenced
                | Self::Superseded
                | Self::Log(_)
                | Self::Listen(_)
                | Self::Rejected(Refusal::NotYet(_))
                | Self::Refused(
                    Refusal::NotYet(_)
                    | Refusal::Superseded(_)
                    | Refusal::UnknownNonce
                    | Refusal::Unauthorized
                    | Refusal::Frozen,
                ),
                _,
            )
            // The check is on an HTLC of ours, and can turn true again.
            | (Self::SignCheck { .. }, Origin::PeerMessage) => Action::Retry,
            (Self::Closing | Self::RetiredSlot(_), _)
            | (Self::Refused(_), Origin::OwnUpdate | Origin::PeerMessage | Origin::Acknowledgment)
            | (Self::Rejected(Refusal::Policy(_)), Origin::PeerMessage) => Action::FailChannel,
            // Only the peer can break this rule, also in a step that has updates of ours.
            (Self::Rejected(Refusal::Policy(violation)), Origin::OwnUpdate)
                if violation.rule == Rule::PeerSignature =>
            {
                Action::FailChannel
            }
            // The peer's own updates make its commitment impossible to broadcast.
            (Self::Rejected(Refusal::Policy(violation)), Origin::Acknowledgment)
                if violation.rule == Rule::Feerate =>
            {
                Action::FailChannel
            }
            (Self::Refused(_), Origin::Request)
            | (
                Self::Rejected(_) | Self::SignCheck { .. } | Self::UnknownSlot(_) | Self::ResolvedSlot(_) | Self::ReadOnly,
                _,
            ) => Action::DropUpdate,
        }
    }

    /// Tells whether the failure says nothing about the request or the channel.
    pub fn is_retryable(&self) -> bool {
        self.get_action() == Action::Retry
    }

    pub(crate) fn from_unavailable(reason: impl ToString) -> Self {
        Self::Unavailable(reason.to_string())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_violation_by_the_peer_fails_the_channel_at_once() {
        let decide = |error, origin| ErrorPolicy::default().decide_action(&error, origin, 0);
        let build_error = |rule: Rule| ClientError::Rejected(rule.build_violation("a", "b").into());
        for (rule, origin, expected) in [
            (Rule::HtlcLimits, Origin::OwnUpdate, Action::DropUpdate),
            (Rule::HtlcLimits, Origin::PeerMessage, Action::FailChannel),
            (Rule::PeerSignature, Origin::OwnUpdate, Action::FailChannel),
            (Rule::Feerate, Origin::OwnUpdate, Action::DropUpdate),
            (Rule::Feerate, Origin::Acknowledgment, Action::FailChannel),
            (
                Rule::CommitmentOrder,
                Origin::Acknowledgment,
                Action::DropUpdate,
            ),
        ] {
            assert_eq!(decide(build_error(rule), origin), expected);
        }
        let sign_check = ClientError::SignCheck {
            htlc_id: 0,
            violation: Rule::ExpiryMargin.build_violation("a", "b"),
        };
        assert_eq!(decide(sign_check, Origin::PeerMessage), Action::Retry);
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_fails_the_channel_only_if_it_lasts_on_one_state() {
        let (mut policy, refusal) = (
            ErrorPolicy::default(),
            ClientError::Refused(Refusal::Conflict),
        );
        let lost_nonce = ClientError::Refused(Refusal::UnknownNonce);
        for (error, origin, sequence, expected) in [
            (&refusal, Origin::OwnUpdate, 1, Action::Retry),
            (&refusal, Origin::PeerMessage, 2, Action::Retry),
            (&lost_nonce, Origin::OwnUpdate, 2, Action::Retry),
            (&refusal, Origin::Request, 2, Action::DropUpdate),
            (&refusal, Origin::OwnUpdate, 2, Action::FailChannel),
        ] {
            assert_eq!(policy.decide_action(error, origin, sequence), expected);
            tokio::time::advance(REFUSAL_GRACE_PERIOD).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_brief_refusals_on_one_state_do_not_fail_the_channel() {
        let (mut policy, refusal) = (
            ErrorPolicy::default(),
            ClientError::Refused(Refusal::Conflict),
        );
        for (interval, expected) in [
            (Duration::ZERO, Action::Retry),
            (2 * MAX_REFUSAL_INTERVAL, Action::Retry),
            (MAX_REFUSAL_INTERVAL, Action::FailChannel),
        ] {
            tokio::time::advance(interval).await;
            assert_eq!(
                policy.decide_action(&refusal, Origin::OwnUpdate, 1),
                expected
            );
        }
    }
}
