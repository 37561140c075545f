//! An account of the wallet that uses only the test's own amounts and the ledger's record of fees.

use std::time::{Duration, Instant};

use bitcoin::Transaction;
use lnquorum_testkit::ledger::TransactionReport;

use super::scenario::*;
use crate::node::fixture::TIMEOUT;

impl Scenario {
    /// Mines until the accounts hold the deposits, less the second channel's capacity, plus
    /// `channel_balance_sat`, less what the ledger shows that we paid in fees and anchors.
    pub async fn check_final_balance(&self, channel_balance_sat: u64) {
        // Less than the smallest HTLC, so the fees cannot hide a lost one.
        (self.check_balance_and_fees(channel_balance_sat, INCOMING_PAID.outgoing_sat)).await
    }

    /// Like [`Self::check_final_balance`], with fees below `fee_limit_sat`.
    pub async fn check_balance_and_fees(&self, channel_balance_sat: u64, fee_limit_sat: u64) {
        let funded = self.confirm_closing(self.second).await;
        let commitment_cost_sat = FUNDING_SAT - sum_claimable_sat(&funded);
        let gross_sat = DEPOSITS_SAT.iter().sum::<u64>() - FUNDING_SAT + channel_balance_sat
            - commitment_cost_sat;
        let (mut fee_sat, mut anchor_sat, mut scanned_height) = (0, 0, self.base_height - 6);
        let start = Instant::now();
        let mut block_count = CONTEST_DELAY_BLOCKS;
        loop {
            let tip_height = self.mine(std::mem::replace(&mut block_count, 4)).await;
            for height in std::mem::replace(&mut scanned_height, tip_height) + 1..=tip_height {
                let rpc = self.ledger.get_rpc();
                let block = rpc
                    .get_block(rpc.get_block_hash(height).await.unwrap())
                    .await
                    .unwrap();
                for transaction in block
                    .txdata
                    .iter()
                    .filter(|transaction| self.is_ours(transaction))
                {
                    fee_sat += self
                        .get_report(transaction.compute_txid())
                        .await
                        .fee
                        .to_sat();
                    let outpoint = transaction.input[0].previous_output;
                    let value_sat = self.get_report(outpoint.txid).await.transaction.output
                        [outpoint.vout as usize]
                        .value
                        .to_sat();
                    anchor_sat += if value_sat <= ANCHOR_SAT {
                        value_sat
                    } else {
                        0
                    };
                }
            }
            let mut balance_sat = 0;
            for script in self.reserve_scripts.iter().chain([&self.wallet_script]) {
                balance_sat += self.ledger.get_balance(script).await.unwrap().to_sat();
            }
            let expected_sat = self.reserve_deposit_sat + gross_sat + anchor_sat - fee_sat;
            if balance_sat == expected_sat {
                return assert!(fee_sat < fee_limit_sat, "fees of {fee_sat} sat");
            }
            assert!(
                start.elapsed() < TIMEOUT,
                "the accounts hold {balance_sat} sat, expected {expected_sat}"
            );
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    async fn get_report(&self, txid: bitcoin::Txid) -> TransactionReport {
        self.ledger.get_transaction(txid).await.unwrap().unwrap()
    }

    /// After the deposits, every transaction that pays one of the accounts is one whose fee we pay.
    pub fn is_ours(&self, transaction: &Transaction) -> bool {
        transaction.output.iter().any(|output| {
            output.script_pubkey == self.wallet_script
                || self.reserve_scripts.contains(&output.script_pubkey)
        })
    }
}
