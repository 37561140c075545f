//! Why the ledger refuses a transaction or a package. Messages start with bitcoind's reason.

use bitcoin::{Amount, OutPoint, Txid};

/// Why a transaction was not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The transaction or package violates a rule that depends on nothing else.
    #[error("{0}")]
    Malformed(&'static str),
    /// An input does not exist, or a confirmed transaction spends it.
    #[error("bad-txns-inputs-missingorspent")]
    MissingInput(OutPoint),
    /// The transaction is confirmed, and one of its outputs is unspent.
    #[error("txn-already-known")]
    AlreadyConfirmed,
    /// The outputs are worth more than the inputs.
    #[error("bad-txns-in-belowout")]
    NegativeFee,
    /// A coinbase output is spent too early.
    #[error("bad-txns-premature-spend-of-coinbase")]
    ImmatureCoinbase,
    /// The absolute timelock has not expired.
    #[error("non-final")]
    AbsoluteTimelock,
    /// A relative timelock has not expired.
    #[error("non-BIP68-final")]
    RelativeTimelock,
    /// The script of the input with this index failed.
    #[error("mandatory-script-verify-flag-failed, input {0}")]
    Script(usize),
    /// The fee is below `minrelaytxfee`.
    #[error("min relay fee not met, {} < {}", fee.to_sat(), required.to_sat())]
    RelayFeeTooLow {
        /// The transaction's fee.
        fee: Amount,
        /// The lowest acceptable fee.
        required: Amount,
    },
    /// The fee is below the mempool's minimum feerate.
    #[error("mempool min fee not met, {} < {}", fee.to_sat(), required.to_sat())]
    FeeTooLow {
        /// The package's fee.
        fee: Amount,
        /// The lowest acceptable fee.
        required: Amount,
    },
    /// The transaction exceeds an ancestor or descendant limit.
    #[error("too-long-mempool-chain, {0}")]
    ChainLimit(ExceededLimit),
    /// The package exceeds an ancestor or descendant limit.
    #[error("package-mempool-limits, {0}")]
    PackageLimit(ExceededLimit),
    /// The transaction or package would join a cluster above the count or size limit.
    #[error("too-large-cluster")]
    ClusterLimit,
    /// The transaction spends an unconfirmed parent, but not this dust output of it.
    #[error("missing-ephemeral-spends, did not spend parent's ephemeral dust {0}")]
    UnspentDust(OutPoint),
    /// A block of some size would earn less after the replacement.
    #[error("replacement-failed, insufficient feerate: does not improve feerate diagram")]
    FeerateDiagram,
    /// The transaction breaks a rule of version 3 transactions (BIP 431).
    #[error("TRUC-violation")]
    Truc,
    /// The transaction conflicts with mempool transactions and does not pay enough to replace them.
    #[error("insufficient fee, rejecting replacement, {} < {}", fee.to_sat(), required.to_sat())]
    ReplacementFeeTooLow {
        /// The transaction's fee.
        fee: Amount,
        /// The lowest acceptable fee.
        required: Amount,
    },
    /// The replacement conflicts with this number of clusters, or in Core 29 of transactions.
    #[error("too many potential replacements, rejecting replacement; {0} > 100")]
    TooManyReplacements(usize),
    /// The replacement spends this unconfirmed transaction, which no evicted transaction spends.
    #[error("replacement-adds-unconfirmed, replacement adds unconfirmed input of {0}")]
    NewUnconfirmedInput(Txid),
    /// A package conflicts with mempool transactions and cannot replace them.
    #[error("package RBF failed: {0}")]
    PackageReplacement(PackageReplacementError),
}

/// The ancestor or descendant limit that a transaction exceeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExceededLimit {
    /// It has too many unconfirmed ancestors.
    #[error("too many unconfirmed ancestors")]
    AncestorCount,
    /// Its unconfirmed ancestors are too large.
    #[error("exceeds ancestor size limit")]
    AncestorSize,
    /// This ancestor has too many descendants.
    #[error("too many descendants for tx {0}")]
    DescendantCount(Txid),
    /// The descendants of this ancestor are too large.
    #[error("exceeds descendant size limit for tx {0}")]
    DescendantSize(Txid),
}

/// Why a package cannot replace mempool transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PackageReplacementError {
    /// It has more than two transactions.
    #[error("package must be 1-parent-1-child")]
    Size,
    /// It spends a mempool transaction.
    #[error("new transaction cannot have mempool ancestors")]
    MempoolAncestors,
    /// It conflicts with more than 100 clusters, or in Core 29 transactions.
    #[error("too many potential replacements")]
    TooManyReplacements,
    /// It does not pay for the evicted transactions and for its own size.
    #[error("insufficient anti-DoS fees")]
    Fee,
    /// The child does not raise the parent's feerate.
    #[error("package feerate is less than or equal to parent feerate")]
    ParentFeerate,
    /// This conflicting transaction is connected to more than one other.
    #[error("{0} exceeds the cluster limit of 2")]
    ConflictTopology(Txid),
    /// A block of some size would earn less after the replacement.
    #[error("insufficient feerate: does not improve feerate diagram")]
    FeerateDiagram,
}

impl Rejection {
    /// Tells whether the transaction may still be accepted as part of a package.
    pub(super) fn is_reconsiderable(&self) -> bool {
        matches!(
            self,
            Self::FeeTooLow { .. }
                | Self::RelayFeeTooLow { .. }
                | Self::FeerateDiagram
                | Self::ReplacementFeeTooLow { .. }
                | Self::MissingInput(_)
        )
    }
}
