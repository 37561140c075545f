//! The audit of device outputs: no state may have both a full signature and a full secret.
//!
//! [`Auditor`] is a pure function of lists of outputs, and shares no rule with the voter. It can be
//! fed from the devices' logs ([`audit_directories`]) or from outputs captured on the wire.

mod assembly;
mod checker;
mod logs;
mod report;

use std::sync::Arc;

use lnquorum_protocol::{LocalCommitment, Output, Slot, SlotState, VoterIndex};

pub use self::checker::Auditor;
pub use self::logs::{Colluders, audit_directories};
pub use self::report::{AuditReport, Finding, FindingKind};

/// Everything that is known about one slot.
#[derive(Clone, Debug, Default)]
pub struct SlotEvidence {
    /// The slot.
    pub slot: Slot,
    /// Certified states, in any order. They supply keys, points and our held commitments, and the
    /// highest tells which commitments a quorum has revoked.
    pub states: Vec<Arc<SlotState>>,
    /// Further versions of our commitments, such as those in close certificates.
    pub commitments: Vec<LocalCommitment>,
    /// At most one entry for each voter.
    pub voters: Vec<VoterOutputs>,
    /// Each voter's pending merged steps that can have a certificate, by the commitment that they revoke.
    pub pending_revocations: Vec<(VoterIndex, u64)>,
}

/// What one voter has output on one slot.
#[derive(Clone, Debug, Default)]
pub struct VoterOutputs {
    /// The voter.
    pub voter: VoterIndex,
    /// The outputs in the order in which they left the device. A witness has none. Terms that
    /// somebody has unlocked are [`Output::Released`].
    pub outputs: Vec<Output>,
    /// The watermarks after the last output, if they are known.
    pub watermarks: Option<Watermarks>,
}

/// A voter's watermarks on one slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Watermarks {
    /// The commitments below this number are recorded as revoked.
    pub revoked_count: u64,
    /// The lowest commitment that is recorded as closing.
    pub sign_watermark: Option<u64>,
}
