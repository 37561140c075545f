//! The ledger as the view of a process whose bitcoind gets no new blocks.

use std::sync::Arc;

use bitcoin::{OutPoint, Script};
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};

use super::Ledger;

/// The blocks of `ledger` up to `tip_height`. A chain tracker reports such a view as fresh.
pub struct LaggingLedger {
    /// The ledger with all blocks.
    pub ledger: Ledger,
    /// The height of the last visible block.
    pub tip_height: u32,
}

impl LaggingLedger {
    fn compute_depth(&self, height: Option<u32>) -> Option<u32> {
        Some(self.tip_height.checked_sub(height?)? + 1)
    }
}

impl LedgerView for LaggingLedger {
    fn get_height(&self) -> Option<u32> {
        Some(self.tip_height)
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        self.ledger.get_block_time_s(self.tip_height)
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput> {
        Lookup::from_complete(
            self.ledger
                .get_transaction(outpoint.txid)
                .and_then(|report| {
                    let depth = self.compute_depth(report.height)?;
                    let output = report.transaction.output[outpoint.vout as usize].clone();
                    (self.get_spend(outpoint).is_absent())
                        .then_some(ConfirmedOutput { output, depth })
                }),
        )
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        Lookup::from_complete(self.ledger.get_spend(outpoint).and_then(|report| {
            Some(ConfirmedSpend {
                depth: self.compute_depth(report.height)?,
                transaction: Arc::new(report.transaction),
            })
        }))
    }

    fn get_balance_sat(&self, script: &Script) -> u64 {
        self.ledger.get_balance_sat(script)
    }
}
