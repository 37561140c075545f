//! What a caller submits.

use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{Operation, Slot};

/// A step to certify.
#[derive(Clone, Debug)]
pub struct StepRequest {
    /// The slot.
    pub slot: Slot,
    /// The operations.
    pub operations: Vec<Operation>,
    /// What the node needs after a restart, such as the peer messages behind the step. It is
    /// logged with the step, and replaces the slot's previous step metadata.
    pub step_metadata: Vec<u8>,
    /// If present, the peer's newest commitment in the resulting state is signed for this nonce.
    pub peer_nonce: Option<PublicNonce>,
}

/// Counts the signatures of the peer that devices verify for `operations`.
pub(crate) fn count_peer_signatures(operations: &[Operation]) -> usize {
    let count_signatures = |operation: &Operation| match operation {
        Operation::StoreLocalCommitment { signatures, .. } => signatures.htlc_signatures.len() + 1,
        _ => 0,
    };
    operations.iter().map(count_signatures).sum()
}
