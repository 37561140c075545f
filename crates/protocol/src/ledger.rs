//! The read-only view of the ledger that policy checks and on-chain resolution consult.

use std::sync::Arc;

use bitcoin::{FeeRate, OutPoint, Script, Transaction, TxOut};

use crate::Missing;
use crate::chain_sync::LedgerNeeds;
use crate::spend::WalletInput;

/// Stands in for a missing estimate. The mempool's minimum says nothing about what is mined.
pub const FALLBACK_FEERATE: FeeRate = FeeRate::from_sat_per_vb_u32(20);

/// An output of a confirmed transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfirmedOutput {
    /// The output's value and script.
    pub output: TxOut,
    /// Number of confirmations; 1 means that the output was created in the tip.
    pub depth: u32,
}

/// A confirmed transaction that spends a given outpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfirmedSpend {
    /// The spending transaction, with its witnesses.
    pub transaction: Arc<Transaction>,
    /// Number of confirmations; 1 means that the transaction is in the tip.
    pub depth: u32,
}

/// The result of a ledger read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    /// The view's chain has it.
    Found(T),
    /// The view's chain does not have it.
    Absent,
    /// The view does not cover the outpoint, or still searches for its history.
    Unknown,
}

impl<T> Lookup<T> {
    /// Converts the answer of a source that covers every outpoint.
    pub fn from_complete(value: Option<T>) -> Self {
        value.map_or(Self::Absent, Self::Found)
    }

    /// Returns the found value, for a caller that concludes nothing from its lack.
    pub fn into_found(self) -> Option<T> {
        match self {
            Self::Found(value) => Some(value),
            Self::Absent | Self::Unknown => None,
        }
    }

    /// Returns `None` only for [`Self::Absent`].
    pub fn require_known(self) -> Result<Option<T>, Missing> {
        match self {
            Self::Unknown => Err(Missing::Ledger),
            known => Ok(known.into_found()),
        }
    }

    /// Converts the found value.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Self::Found(value) => Lookup::Found(convert(value)),
            Self::Absent => Lookup::Absent,
            Self::Unknown => Lookup::Unknown,
        }
    }

    /// Tells whether this is [`Self::Found`].
    pub fn is_found(&self) -> bool {
        matches!(self, Self::Found(_))
    }

    /// Tells whether this is [`Self::Absent`].
    pub fn is_absent(&self) -> bool {
        matches!(self, Self::Absent)
    }

    /// Tells whether this is not [`Self::Unknown`].
    pub fn is_known(&self) -> bool {
        !matches!(self, Self::Unknown)
    }
}

/// The most outputs of one account in a `Response::ReserveOutputs`.
pub const MAX_LISTED_OUTPUT_COUNT: usize = 1000;

/// A process's own view of the best chain. Calls never block on I/O.
///
/// A view covers the watched funding outpoints, the outputs of the transactions that spend them,
/// the outputs of those transactions' children, and the wallet's unspent outputs. Any other
/// outpoint is [`Lookup::Unknown`].
pub trait LedgerView: Send + Sync {
    /// Returns the height of the tip, or `None` if the view is stale.
    fn get_height(&self) -> Option<u32>;

    /// Returns the Unix time in the tip's header, or `None` if the view is stale. A view can match
    /// its server and still be old, if that server gets no blocks.
    fn get_tip_time_s(&self) -> Option<u64> {
        None
    }

    /// Returns the output at `outpoint` if it is confirmed and no confirmed transaction spends it.
    /// An output of a coinbase transaction counts as confirmed only once it is mature.
    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput>;

    /// Returns the confirmed transaction that spends `outpoint`.
    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend>;

    /// Tells whether `outpoint` is known to be spent, even if the view still searches for its spend.
    /// False is no evidence that it is unspent: only [`Self::get_unspent_output`] gives that.
    fn is_known_spent(&self, outpoint: &OutPoint) -> bool {
        self.get_spend(outpoint).is_found()
    }

    /// Returns what the view needs from a watchtower.
    fn get_needs(&self) -> LedgerNeeds {
        LedgerNeeds::default()
    }

    /// Returns the estimated feerate for the next block, if the ledger has an estimate.
    fn get_fee_estimate(&self) -> Option<FeeRate> {
        None
    }

    /// Returns the feerate to pay for the next block, also without an estimate.
    fn get_feerate(&self) -> FeeRate {
        self.get_fee_estimate().unwrap_or(FALLBACK_FEERATE)
    }

    /// Returns false while [`Self::get_balance_sat`] is only a lower bound.
    fn is_balance_known(&self) -> bool {
        true
    }

    /// Returns the outputs that [`Self::get_balance_sat`] counts, by outpoint, each with its depth.
    fn list_unspent_outputs(&self, _script: &Script) -> Vec<(WalletInput, u32)> {
        Vec::new()
    }

    /// Returns the largest outputs that [`Self::get_balance_sat`] counts, at most [`MAX_LISTED_OUTPUT_COUNT`].
    fn list_largest_outputs(&self, script: &Script) -> Vec<WalletInput> {
        let mut outputs = self.list_unspent_outputs(script);
        outputs.sort_by_key(|(input, _)| input.value_sat);
        let largest = outputs.into_iter().rev().take(MAX_LISTED_OUTPUT_COUNT);
        largest.map(|(input, _)| input).collect()
    }

    /// Returns the depth of the confirmed spend of `outpoint`, an output of a tracked script. A view
    /// may lack a spend from before its first block, and forgets one after several months.
    fn get_account_spend_depth(&self, outpoint: &OutPoint) -> Lookup<u32> {
        self.get_spend(outpoint).map(|spend| spend.depth)
    }

    /// Returns the depth of the block from which the view has every output of the tracked scripts. So an
    /// unknown one that once existed has a spend at least that deep, or one that the view has forgotten.
    fn get_account_scan_depth(&self) -> Option<u32> {
        None
    }

    /// Returns the total of the confirmed, unspent outputs that pay `script`, or 0 if the view does
    /// not track that script.
    fn get_balance_sat(&self, _script: &Script) -> u64 {
        0
    }
}
