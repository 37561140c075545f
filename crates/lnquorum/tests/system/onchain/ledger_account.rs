//! Waiting for spends and summing our funds, from the ledger alone.

use std::collections::HashMap;
use std::time::Duration;

use bitcoin::{OutPoint, Script, ScriptBuf, Transaction};
use lnquorum_channel::ANCHOR_SAT;
use lnquorum_testkit::ledger::{LedgerClient, TransactionReport};

use crate::node::fixture::wait_until;

/// Returns the transactions of each block above `height`, without the coinbase.
pub async fn list_blocks(ledger: &LedgerClient, height: u32) -> Vec<Vec<Transaction>> {
    let (rpc, mut blocks) = (ledger.get_rpc(), Vec::new());
    for height in height + 1..=ledger.mine(0).await.unwrap() {
        let hash = rpc.get_block_hash(height).await.unwrap();
        blocks.push(rpc.get_block(hash).await.unwrap().txdata.split_off(1));
    }
    blocks
}

/// Mines a block, and gives the cluster time to act on it.
pub async fn mine_block(ledger: &LedgerClient) {
    ledger.mine(1).await.unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
}

/// Waits for a spend of `outpoint`, and mines until one is confirmed.
pub async fn confirm_spend(ledger: &LedgerClient, outpoint: OutPoint) -> TransactionReport {
    wait_until("a confirmed spend", async || {
        let spend = ledger.get_spends(&[outpoint]).await.unwrap().remove(0)?;
        if spend.height.is_none() {
            mine_block(ledger).await;
        }
        spend.height.map(|_| spend)
    })
    .await
}

#[track_caller]
pub fn find_output(report: &TransactionReport, amount_sat: u64) -> OutPoint {
    let mut outputs = report.transaction.output.iter();
    let index = outputs.position(|output| output.value.to_sat() == amount_sat);
    OutPoint::new(report.txid, index.unwrap() as u32)
}

/// Returns the balance of `scripts`, plus the fees of our transactions, less the
/// anchors that those spend. Ours are the transactions with a taproot input but the commitments,
/// which spend `funding_sat` by the key path.
pub async fn sum_gross_balance_sat(
    ledger: &LedgerClient,
    scripts: &[ScriptBuf],
    funding_sat: u64,
) -> u64 {
    let mut total_sat = 0;
    for script in scripts {
        total_sat += ledger.get_balance(script).await.unwrap().to_sat();
    }
    let mut outputs = HashMap::new();
    for block in list_blocks(ledger, 0).await {
        for transaction in block {
            let txid = transaction.compute_txid();
            let spent: Vec<(u64, bool)> = (transaction.input.iter())
                .filter_map(|input| outputs.get(&input.previous_output).copied())
                .collect();
            // The funder's output on a zero-fee commitment can also have `funding_sat`.
            let is_commitment = transaction.input[0].witness.len() == 1
                && spent.iter().any(|(sat, _)| *sat == funding_sat);
            let is_ours = !is_commitment && spent.iter().any(|(_, is_taproot)| *is_taproot);
            if is_ours {
                let report = ledger.get_transaction(txid).await.unwrap().unwrap();
                let anchor_count = spent.iter().filter(|(sat, _)| *sat == ANCHOR_SAT).count();
                total_sat = total_sat + report.fee.to_sat() - anchor_count as u64 * ANCHOR_SAT;
            }
            for (index, output) in (0..).zip(&transaction.output) {
                let entry = (
                    output.value.to_sat(),
                    Script::is_p2tr(&output.script_pubkey),
                );
                outputs.insert(OutPoint::new(txid, index), entry);
            }
        }
    }
    total_sat
}
