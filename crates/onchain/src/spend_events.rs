//! Classifies the confirmed spends of a closed channel's outputs, and reports each once.

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;

use crate::ClosingType;

/// An output of a channel, and the confirmed transaction that spends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutputSpend {
    /// The spent output.
    pub outpoint: OutPoint,
    /// Its value, before any fee.
    pub value_sat: u64,
    /// The transaction that spends it.
    pub txid: Txid,
    /// What that transaction does.
    pub spend_type: SpendType,
}

/// What a transaction does with an output of a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpendType {
    /// It spends the funding output.
    Close(ClosingType),
    /// It pays only the cluster's accounts.
    Sweep,
    /// The same, from an output that the peer has revoked.
    Penalty,
    /// It is an HTLC transaction of either party, or a claim of the peer.
    Other,
}

/// A spend that a scan of the ledger has found.
#[derive(Debug)]
pub(super) struct ScannedSpend {
    pub outpoint: OutPoint,
    pub value_sat: u64,
    pub transaction: Arc<Transaction>,
    /// A sweep or a penalty counts as such only if `transaction` pays the cluster.
    pub expected_type: SpendType,
}

/// The last reported spend of each output.
#[derive(Default)]
pub(super) struct ReportedSpends(HashMap<OutPoint, (Arc<Transaction>, SpendType)>);

impl ReportedSpends {
    /// Records `spend`, and returns it unless it is the last reported spend of its output.
    pub fn record_spend(&mut self, cluster: &Cluster, spend: ScannedSpend) -> Option<OutputSpend> {
        let entry = (spend.transaction.clone(), spend.expected_type);
        if self.0.insert(spend.outpoint, entry.clone()) == Some(entry) {
            return None;
        }
        let scripts = Account::ALL.map(|account| cluster.get_script(account));
        let pays_cluster = |output: &TxOut| scripts.contains(&&output.script_pubkey);
        let is_expected = matches!(spend.expected_type, SpendType::Close(_))
            || spend.transaction.output.iter().all(pays_cluster);
        Some(OutputSpend {
            outpoint: spend.outpoint,
            value_sat: spend.value_sat,
            txid: spend.transaction.compute_txid(),
            spend_type: match is_expected {
                true => spend.expected_type,
                false => SpendType::Other,
            },
        })
    }
}
