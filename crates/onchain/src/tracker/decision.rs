//! What the tracker does with one transaction. It has no I/O and no clock.

use std::ops::Range;

use bitcoin::Txid;

use super::snapshot::SpendStatus;

/// Whether a transaction that the mempool lacks may be submitted again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restoration {
    /// It may.
    Allowed,
    /// It may not now, for example because another transaction has leased an input.
    Deferred,
    /// Its owner has abandoned it, or signs a new one. It is only announced while the mempool has it.
    Denied,
}

/// What a submission does about another transaction in the mempool that spends an input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConflictPolicy {
    /// It does not take place, nor while the mempool is unreadable. A wallet output's other spend is
    /// ours too, and can be a claim with a deadline.
    Yield,
    /// The mempool's replacement rules decide.
    Replace,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Submit the versions with these indexes in order, until the ledger accepts one. bitcoind
    /// announces a transaction that its mempool has again.
    Submit(Range<usize>),
    /// Decide again at the next block.
    AwaitBlock,
    /// Decide again after the retry interval.
    Retry,
    /// Stop tracking it.
    Remove,
}

/// `version_txids` are the transaction's versions, the preferred one first.
pub(super) fn decide_action(
    status: &SpendStatus,
    version_txids: &[Txid],
    restoration: Restoration,
    conflict_policy: ConflictPolicy,
    confirmation_depth: u32,
) -> Action {
    let is_allowed = restoration == Restoration::Allowed;
    let submit_all = Action::Submit(0..version_txids.len());
    match *status {
        SpendStatus::Accepted { txid, depth: 0 } => {
            let index = version_txids.iter().position(|version| *version == txid);
            index.map_or(Action::AwaitBlock, |index| {
                Action::Submit(if is_allowed { 0 } else { index }..index + 1)
            })
        }
        SpendStatus::Unknown(_) | SpendStatus::Conflict { depth: 0, .. }
            if is_allowed && conflict_policy == ConflictPolicy::Replace =>
        {
            submit_all
        }
        SpendStatus::Unknown(_) => Action::Retry,
        // The ledger rejects a transaction whose input a block spends, so that need not be known.
        SpendStatus::Absent | SpendStatus::NotInMempool if is_allowed => submit_all,
        SpendStatus::Absent | SpendStatus::Conflict { depth: 0, .. }
            if restoration == Restoration::Denied =>
        {
            Action::Remove
        }
        SpendStatus::Absent | SpendStatus::NotInMempool => Action::Retry,
        // A reorganization returns a transaction to the mempool without announcing it.
        SpendStatus::Accepted { depth, .. }
        | SpendStatus::Conflict { depth, .. }
        | SpendStatus::InputSpent { depth, .. } => match depth >= confirmation_depth.max(1) {
            true => Action::Remove,
            false => Action::AwaitBlock,
        },
    }
}
