//! The `reason` of `update_fail_htlc`: a BOLT 4 failure message, in plaintext.

use lnquorum_channel::wire::Message;
use lnquorum_client::{HtlcRefusal, RefusalScope};

/// The sender avoids all channels of the node for a while.
pub(crate) const TEMPORARY_NODE_FAILURE: [u8; 2] = [0x20, 0x02];
/// The other parts of a payment have not arrived in time.
pub(crate) const MPP_TIMEOUT: [u8; 2] = [0x00, 0x17];
pub(crate) const INCORRECT_OR_UNKNOWN_PAYMENT_DETAILS: [u8; 2] = [0x40, 0x0f];

/// The longest reason that is relayed. BOLT 4's usual packet has 292 bytes.
const MAX_REASON_BYTES: usize = 4096;

/// Builds the reason for an HTLC of `amount_msat` that has no open invoice, or exceeds it.
pub(crate) fn build_incorrect_payment_reason(amount_msat: u64, height: u32) -> Vec<u8> {
    let code = &INCORRECT_OR_UNKNOWN_PAYMENT_DETAILS[..];
    [code, &amount_msat.to_be_bytes(), &height.to_be_bytes()].concat()
}

/// Why this node, and not the next one, fails a forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ForwardFailure {
    TemporaryNodeFailure,
    TemporaryChannelFailure,
    PermanentChannelFailure,
    UnknownNextPeer,
    AmountBelowMinimum { outgoing_msat: u64 },
    FeeInsufficient { incoming_msat: u64 },
    IncorrectCltvExpiry { outgoing_expiry: u32 },
    ExpiryTooSoon,
    ExpiryTooFar,
}

impl ForwardFailure {
    /// Returns the failure for a `refusal` without further data. It blames the node only if no other
    /// channel or amount would pass.
    pub fn from_refusal(refusal: HtlcRefusal) -> Self {
        match refusal {
            HtlcRefusal::UnknownChannel => Self::UnknownNextPeer,
            HtlcRefusal::StepLimit | HtlcRefusal::SlowSteps | HtlcRefusal::AdmissionTimeout => {
                Self::TemporaryNodeFailure
            }
            _ if refusal.get_scope() == RefusalScope::Outage => Self::TemporaryNodeFailure,
            _ => Self::TemporaryChannelFailure,
        }
    }

    /// Returns the failure message. Its `channel_update` has length 0, because the node has no gossip.
    pub fn encode(self) -> Vec<u8> {
        const PERM: u16 = 0x4000;
        const UPDATE: u16 = 0x1000;
        let (code, data): (u16, &[u8]) = match self {
            Self::TemporaryNodeFailure => (u16::from_be_bytes(TEMPORARY_NODE_FAILURE), &[]),
            Self::TemporaryChannelFailure => (UPDATE | 7, &[]),
            Self::PermanentChannelFailure => (PERM | 8, &[]),
            Self::UnknownNextPeer => (PERM | 10, &[]),
            Self::AmountBelowMinimum { outgoing_msat } => {
                (UPDATE | 11, &outgoing_msat.to_be_bytes())
            }
            Self::FeeInsufficient { incoming_msat } => (UPDATE | 12, &incoming_msat.to_be_bytes()),
            Self::IncorrectCltvExpiry { outgoing_expiry } => {
                (UPDATE | 13, &outgoing_expiry.to_be_bytes())
            }
            Self::ExpiryTooSoon => (UPDATE | 14, &[]),
            Self::ExpiryTooFar => (21, &[]),
        };
        let channel_update: &[u8] = if code & UPDATE == 0 { &[] } else { &[0, 0] };
        [&code.to_be_bytes(), data, channel_update].concat()
    }
}

/// Returns the id of the HTLC that `message` fails, and the reason to pass upstream.
pub(crate) fn extract_failure(message: &Message) -> Option<(u64, Vec<u8>)> {
    match message {
        Message::UpdateFailHtlc(fail) if fail.reason.len() <= MAX_REASON_BYTES => {
            Some((fail.id, fail.reason.clone()))
        }
        Message::UpdateFailMalformedHtlc(fail) => {
            let code = fail.failure_code.to_be_bytes();
            Some((fail.id, [&code[..], &fail.sha256_of_onion].concat()))
        }
        _ => None,
    }
}
