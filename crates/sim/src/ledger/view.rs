//! The ledger as the view of a process that is never behind.

use std::sync::Arc;

use bitcoin::OutPoint;
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView};

use super::Ledger;

impl LedgerView for Ledger {
    fn get_height(&self) -> Option<u32> {
        Some(Ledger::get_height(self))
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Option<ConfirmedOutput> {
        let chain = &self.state.read().chain;
        chain.get_coin(outpoint).map(|coin| ConfirmedOutput {
            output: coin.output.clone(),
            depth: chain.get_height() + 1 - coin.height,
        })
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Option<ConfirmedSpend> {
        let report = Ledger::get_spend(self, outpoint)?;
        Some(ConfirmedSpend {
            depth: (Ledger::get_height(self) + 1).checked_sub(report.height?)?,
            transaction: Arc::new(report.transaction),
        })
    }
}
