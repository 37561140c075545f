//! The `reason` of `update_fail_htlc`: a BOLT 4 failure message, in plaintext.

use lnquorum_channel::wire::Message;

/// The sender may try again.
pub(crate) const TEMPORARY_NODE_FAILURE: [u8; 2] = [0x20, 0x02];
/// The other parts of a payment have not arrived in time.
pub(crate) const MPP_TIMEOUT: [u8; 2] = [0x00, 0x17];
const FEE_INSUFFICIENT: [u8; 2] = [0x10, 0x0c];
pub(crate) const INCORRECT_OR_UNKNOWN_PAYMENT_DETAILS: [u8; 2] = [0x40, 0x0f];

/// The longest reason that is relayed. BOLT 4's usual packet has 292 bytes.
const MAX_REASON_BYTES: usize = 4096;

/// Builds the reason for an HTLC of `amount_msat` that has no open invoice, or exceeds it.
pub(crate) fn build_incorrect_payment_reason(amount_msat: u64, height: u32) -> Vec<u8> {
    let code = &INCORRECT_OR_UNKNOWN_PAYMENT_DETAILS[..];
    [code, &amount_msat.to_be_bytes(), &height.to_be_bytes()].concat()
}

/// Builds the reason for an incoming HTLC of `amount_msat` that pays too little. Its
/// `channel_update` has length 0, because the node has no gossip.
pub(crate) fn build_insufficient_fee_reason(amount_msat: u64) -> Vec<u8> {
    [&FEE_INSUFFICIENT[..], &amount_msat.to_be_bytes(), &[0, 0]].concat()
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
