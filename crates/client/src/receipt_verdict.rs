//! The one decision on a released receipt, for the node, the gateway, a watchtower and a recovery.
//!
//! No preimage leaves once any part has failed, and no part fails once a preimage may have left.

/// Whether the parts of a receipt can be claimed. The worst case sorts last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PartStatus {
    /// The part is live, and a claim can confirm before its expiry, or could when a part's channel closed.
    Live,
    /// The part expires before a claim could confirm, a pending step fails it, or its state is unknown.
    Doubtful,
    /// A certified state has failed or finished the part, or it has expired before any process used the preimage.
    Failed,
}

/// How many voters had the preimage before the failure height. The fewest sort first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RecordStatus {
    /// Fewer than K, so no process has relied on the record.
    Incomplete,
    /// It depends on silent or rebuilt voters.
    Unknown,
    /// At least K.
    Complete,
}

/// What one reader knows about a released receipt.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReceiptEvidence {
    /// The receipt is marked as disclosed, or a part is fulfilled or claimed.
    pub is_public: bool,
    /// The ledger view is current and has the history of every part's channel, so it shows every claim.
    pub is_history_known: bool,
    /// The worst status of a part.
    pub part_status: PartStatus,
    pub record_status: RecordStatus,
    /// The disclosure is due or has begun, and has not timed out.
    pub may_disclose: bool,
}

/// What a reader may do with a released receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReceiptVerdict {
    /// Claim or fulfill every part.
    Disclosed,
    /// Record the preimage on a close quorum. It is then disclosed, unless that ends at the failure height.
    Disclosable,
    /// Withhold the preimage. Another process may be claiming, so fail a part only just before its expiry.
    Undetermined,
    /// Withhold the preimage. The parts fail once one has, or at the failure height.
    Undisclosed,
}

impl ReceiptEvidence {
    /// Returns the verdict. Only a public preimage outranks a failed or doubtful part.
    pub fn compute_verdict(&self) -> ReceiptVerdict {
        match (self.part_status, self.record_status) {
            _ if self.is_public => ReceiptVerdict::Disclosed,
            (PartStatus::Failed, _) if self.is_history_known => ReceiptVerdict::Undisclosed,
            (PartStatus::Live, RecordStatus::Complete) => ReceiptVerdict::Disclosed,
            (PartStatus::Live, _) if self.may_disclose => ReceiptVerdict::Disclosable,
            (_, RecordStatus::Incomplete) => ReceiptVerdict::Undisclosed,
            (_, RecordStatus::Unknown | RecordStatus::Complete) => ReceiptVerdict::Undetermined,
        }
    }
}
