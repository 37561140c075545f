//! The failure of a part on its route, in words for the operator.

use lnquorum_channel::wire::{Failure, FailureCode};

use super::PlannedPart;

/// A failure message that a node of the route has authenticated.
#[derive(Clone, Debug)]
pub(crate) struct RemoteFailure {
    /// The index in [`PlannedPart::hops`], or their number for the payee.
    pub hop_index: usize,
    pub failure: Failure,
}

impl RemoteFailure {
    /// Names the node that has failed `part`, the cause, and BOLT 4's code.
    pub fn describe(&self, part: &PlannedPart) -> String {
        let code = self.failure.code;
        let Some(hop) = part.hops.get(self.hop_index) else {
            return format!("the payee {} ({code})", describe_cause(code, ""));
        };
        let cause = describe_cause(code, &hop.short_channel_id.to_string());
        format!("node {} {cause} ({code})", hop.node_id.0)
    }
}

fn describe_cause(code: FailureCode, channel: &str) -> String {
    let cause = match code {
        FailureCode::INCORRECT_OR_UNKNOWN_PAYMENT_DETAILS => {
            "does not accept the payment: its invoice is unknown, paid, cancelled, expired or for another amount"
        }
        FailureCode::MPP_TIMEOUT => "did not get all parts in time",
        FailureCode::FINAL_INCORRECT_CLTV_EXPIRY | FailureCode::FINAL_INCORRECT_HTLC_AMOUNT => {
            "got an HTLC whose amount or expiry the previous node has lowered"
        }
        FailureCode::TEMPORARY_NODE_FAILURE => "accepts no payment at the moment",
        FailureCode::PERMANENT_NODE_FAILURE => "accepts no payment",
        FailureCode::REQUIRED_NODE_FEATURE_MISSING
        | FailureCode::REQUIRED_CHANNEL_FEATURE_MISSING => {
            "requires a feature that this node lacks"
        }
        FailureCode::TEMPORARY_CHANNEL_FAILURE => {
            "lacks the balance in channel {}, or its peer is offline"
        }
        FailureCode::PERMANENT_CHANNEL_FAILURE => "has closed channel {}",
        FailureCode::CHANNEL_DISABLED => "has disabled channel {}",
        FailureCode::UNKNOWN_NEXT_PEER => "has no channel {}",
        FailureCode::AMOUNT_BELOW_MINIMUM => "requires a larger amount for channel {}",
        FailureCode::FEE_INSUFFICIENT => "requires a higher fee for channel {}",
        FailureCode::INCORRECT_CLTV_EXPIRY => "requires a larger expiry delta for channel {}",
        FailureCode::EXPIRY_TOO_SOON => "requires a later expiry",
        FailureCode::EXPIRY_TOO_FAR => "requires an earlier expiry",
        FailureCode::INVALID_ONION_PAYLOAD => "cannot read its part of the onion",
        _ if code.is_bad_onion() => {
            "reports an unreadable onion; a node id of the route may be wrong"
        }
        _ => "has failed the part",
    };
    cause.replace("{}", channel)
}
