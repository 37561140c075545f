//! Why an HTLC is failed, and the message that says so.

use std::sync::LazyLock;

use lnquorum_channel::wire::{Failure, FailureCode, FailureKey, Message, ONION_SIZE, OnionPacket};
use lnquorum_client::{HtlcRefusal, RefusalScope};

/// The sender avoids all channels of the node for a while.
pub(crate) const TEMPORARY_NODE_FAILURE: Failure =
    Failure::new(FailureCode::TEMPORARY_NODE_FAILURE);
/// The other parts of a payment have not arrived in time.
pub(crate) const MPP_TIMEOUT: Failure = Failure::new(FailureCode::MPP_TIMEOUT);
/// The code of `update_fail_malformed_htlc` for an HTLC whose failure key is lost, or may have been used
/// before. It has only the flag `BADONION`, because each such code of BOLT 4 is permanent.
pub(crate) const LOST_ONION_CODE: FailureCode = FailureCode(0x8002);

/// The packet of a padding HTLC, and of an offered HTLC whose own is lost. The peer fails it as malformed.
pub(crate) static EMPTY_ONION: LazyLock<OnionPacket> =
    LazyLock::new(|| OnionPacket::from_bytes(&[0; ONION_SIZE]));

/// The longest reason that is relayed. BOLT 4's usual packet has 292 bytes.
const MAX_REASON_BYTES: usize = 4096;

/// What the sender of a failed HTLC is told.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum FailureReason {
    /// A failure of this node, or the next peer's `update_fail_malformed_htlc`.
    Plain(Failure),
    /// The `reason` of the next peer's `update_fail_htlc`.
    Encrypted(Vec<u8>),
}

impl FailureReason {
    /// Returns the id of the HTLC that `message` fails, and the reason to pass upstream.
    pub fn from_message(message: &Message) -> Option<(u64, Self)> {
        match message {
            Message::UpdateFailHtlc(fail) if fail.reason.len() <= MAX_REASON_BYTES => {
                Some((fail.id, Self::Encrypted(fail.reason.clone())))
            }
            // The sender's onion is not at fault for `EMPTY_ONION`.
            Message::UpdateFailMalformedHtlc(fail)
                if fail.sha256_of_onion != EMPTY_ONION.compute_hash() =>
            {
                let code = FailureCode(fail.failure_code);
                let failure = match code {
                    LOST_ONION_CODE => Failure::new(FailureCode::TEMPORARY_CHANNEL_FAILURE),
                    _ => Failure::with_data(code, fail.sha256_of_onion),
                };
                code.is_bad_onion()
                    .then_some((fail.id, Self::Plain(failure)))
            }
            _ => None,
        }
    }

    /// Returns the `reason` of `update_fail_htlc`.
    pub fn encrypt(&self, key: &FailureKey) -> Vec<u8> {
        match self {
            Self::Plain(failure) => key.build_reason(failure),
            Self::Encrypted(reason) => key.wrap_reason(reason),
        }
    }
}

/// Returns the code for a forward's `refusal` without further data. It blames the node only if no other
/// channel or amount would pass.
pub(crate) fn select_failure_code(refusal: HtlcRefusal) -> FailureCode {
    match refusal {
        HtlcRefusal::UnknownChannel => FailureCode::UNKNOWN_NEXT_PEER,
        HtlcRefusal::StepLimit | HtlcRefusal::SlowSteps | HtlcRefusal::AdmissionTimeout => {
            FailureCode::TEMPORARY_NODE_FAILURE
        }
        _ if refusal.get_scope() == RefusalScope::Outage => FailureCode::TEMPORARY_NODE_FAILURE,
        _ => FailureCode::TEMPORARY_CHANNEL_FAILURE,
    }
}
