//! A record of the transactions that our processes submit to the ledger.

use std::sync::Arc;

use bitcoin::Transaction;
use bitcoin::consensus::encode::deserialize_hex;
use lnquorum_testkit::ledger::Ledger;
use parking_lot::Mutex;
use serde_json::Value;

use crate::rpc::LedgerHost;

/// One submission of a transaction that the mempool then had.
#[derive(Clone)]
pub(super) struct Broadcast {
    pub host: LedgerHost,
    pub transaction: Transaction,
    /// The ledger's height at the submission.
    pub height: u32,
    /// The transactions of the mempool that spent one of its inputs.
    pub replaced: Vec<Transaction>,
}

/// In order of submission.
pub(super) type Broadcasts = Arc<Mutex<Vec<Broadcast>>>;

/// Lists the transactions that the JSON-RPC `request` submits, with their conflicts in `ledger`.
pub(super) fn list_submissions(
    ledger: &Ledger,
    host: LedgerHost,
    request: &[u8],
) -> Vec<Broadcast> {
    let text = String::from_utf8_lossy(request);
    if !text.contains("\"submitpackage\"") && !text.contains("\"sendrawtransaction\"") {
        return Vec::new();
    }
    let mut transactions = Vec::new();
    let calls = serde_json::from_slice(request).expect("RpcClient sends valid JSON");
    collect_transactions(&calls, &mut transactions);
    let build_broadcast = |transaction: Transaction| {
        let txid = transaction.compute_txid();
        let replaced = (transaction.input.iter())
            .filter_map(|input| ledger.get_spend(&input.previous_output))
            .filter(|spend| spend.txid != txid)
            .map(|spend| spend.transaction);
        Broadcast {
            host,
            height: ledger.get_height(),
            replaced: replaced.collect(),
            transaction,
        }
    };
    transactions.into_iter().map(build_broadcast).collect()
}

fn collect_transactions(value: &Value, transactions: &mut Vec<Transaction>) {
    match value {
        Value::String(text) => transactions.extend(deserialize_hex::<Transaction>(text).ok()),
        Value::Array(items) => {
            (items.iter()).for_each(|item| collect_transactions(item, transactions))
        }
        Value::Object(call) => collect_transactions(&call["params"], transactions),
        _ => {}
    }
}
