//! The ledger as the view of a process that is never behind.

use std::sync::Arc;

use bitcoin::{BlockHash, FeeRate, OutPoint, Script};
use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
use lnquorum_protocol::spend::WalletInput;

use super::{Ledger, TransactionReport};

impl Ledger {
    /// Returns the hash of the best chain's block at `height`.
    pub fn get_block_hash(&self, height: u32) -> Option<BlockHash> {
        Some(self.state.read().chain.get_block(height)?.hash)
    }

    /// Returns the Unix time in the header of the best chain's block at `height`.
    pub fn get_block_time_s(&self, height: u32) -> Option<u64> {
        let state = self.state.read();
        Some(state.chain.get_block(height)?.block.header.time.into())
    }

    /// Returns the transactions of the blocks from `first_height` on, without the coinbases.
    pub fn list_transactions_from(&self, first_height: u32) -> Vec<TransactionReport> {
        let state = self.state.read();
        let blocks = (first_height..).map_while(|height| state.chain.get_block(height));
        let candidates = blocks.flat_map(|block| &block.candidates);
        (candidates.filter_map(|candidate| state.get_report(candidate.txid))).collect()
    }
}

impl LedgerView for Ledger {
    fn get_height(&self) -> Option<u32> {
        Some(Ledger::get_height(self))
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        Some(self.state.read().chain.get_tip().block.header.time.into())
    }

    fn get_fee_estimate(&self) -> Option<FeeRate> {
        Some(self.state.read().get_mining_feerate())
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput> {
        let chain = &self.state.read().chain;
        Lookup::from_complete(chain.get_coin(outpoint)).map(|coin| ConfirmedOutput {
            output: coin.output.clone(),
            depth: chain.get_height() + 1 - coin.height,
        })
    }

    fn list_unspent_outputs(&self, script: &Script) -> Vec<(WalletInput, u32)> {
        let chain = &self.state.read().chain;
        Vec::from_iter(chain.list_coins(script).map(|(&outpoint, coin)| {
            let input = WalletInput {
                outpoint,
                value_sat: coin.output.value.to_sat(),
            };
            (input, chain.get_height() + 1 - coin.height)
        }))
    }

    fn get_balance_sat(&self, script: &Script) -> u64 {
        self.get_balance(script).to_sat()
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        if self.get_behavior().errors.contains_key("gettxout") {
            return Lookup::Unknown;
        }
        Lookup::from_complete(Ledger::get_spend(self, outpoint).and_then(|report| {
            Some(ConfirmedSpend {
                depth: (Ledger::get_height(self) + 1).checked_sub(report.height?)?,
                transaction: Arc::new(report.transaction),
            })
        }))
    }
}
