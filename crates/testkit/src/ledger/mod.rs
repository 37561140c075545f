//! A simulated regtest ledger that speaks bitcoind's JSON-RPC.
//!
//! [`Ledger`] is the ledger itself, usable in-process. [`LedgerServer`] serves it, and
//! [`LedgerClient`] makes the test-only calls, whose method names start with `sim`.

mod admission;
mod behavior;
mod blocks;
mod client;
#[cfg(test)]
mod cluster_tests;
mod consensus;
mod faucet;
mod forgery;
mod lagging_view;
mod limits;
mod linearization;
mod mempool;
mod mempool_queries;
mod methods;
mod policy;
#[cfg(test)]
mod policy_tests;
mod rejection;
mod replacement;
mod request;
#[cfg(test)]
mod rpc_tests;
mod selection;
mod server;
mod standardness;
mod state;
mod submission;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod truc_tests;
mod view;

use std::sync::Arc;

pub use behavior::{Behavior, CallError, PrivateBroadcast, TransactionIndex};
use bitcoin::{Amount, BlockHash, FeeRate, OutPoint, Script, Transaction, TxOut, Txid};
pub use client::LedgerClient;
pub use consensus::verify_scripts;
pub use forgery::{forge_block, solve_header};
pub use lagging_view::LaggingLedger;
use parking_lot::RwLock;
pub use policy::MempoolPolicy;
pub use rejection::{ExceededLimit, PackageReplacementError, Rejection};
use serde::{Deserialize, Serialize};
pub use server::{LedgerServer, ServerOptions};
use state::State;
use tokio::sync::watch;

use crate::clock::Timestamp;

/// Whether a ledger may use the host's clocks and threads.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// Times are read from the host's clocks, and scripts are verified on a thread pool.
    RealTime,
    /// Every result depends only on the sequence of calls.
    Deterministic,
}

impl Mode {
    fn read_clock(self) -> Timestamp {
        match self {
            Self::RealTime => Timestamp::now(),
            Self::Deterministic => Timestamp::default(),
        }
    }
}

/// A transaction in the mempool or the best chain, with its history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionReport {
    /// The transaction's id.
    pub txid: Txid,
    /// The transaction.
    #[serde(with = "bitcoin::consensus::serde::With::<bitcoin::consensus::serde::Hex>")]
    pub transaction: Transaction,
    /// The fee that it pays.
    pub fee: Amount,
    /// When the ledger first accepted it.
    pub accepted_at: Timestamp,
    /// The height of its block; `None` in the mempool.
    pub height: Option<u32>,
    /// When its block was mined.
    pub mined_at: Option<Timestamp>,
}

/// The simulated ledger. Clones share one chain. Calls block while scripts are verified.
#[derive(Clone)]
pub struct Ledger {
    state: Arc<RwLock<State>>,
    height: watch::Sender<u32>,
}

impl Default for Ledger {
    fn default() -> Self {
        Self::new()
    }
}

impl Ledger {
    /// Creates a chain whose first blocks fund the faucet. It mines what pays 1 sat/vB.
    pub fn new() -> Self {
        Self::with_mode(Mode::RealTime)
    }

    /// Like [`Self::new`], but the ledger uses no clock and no thread. Block times are 600 s
    /// apart, and every [`Timestamp`] is zero.
    pub fn new_deterministic() -> Self {
        Self::with_mode(Mode::Deterministic)
    }

    fn with_mode(mode: Mode) -> Self {
        Self::from_state(State::new(mode))
    }

    /// Returns an independent copy of the chain and the mempool, as a bitcoind without peers has.
    #[must_use]
    pub fn fork(&self) -> Self {
        Self::from_state(self.state.read().clone())
    }

    fn from_state(state: State) -> Self {
        Self {
            height: watch::Sender::new(state.chain.get_height()),
            state: Arc::new(state.into()),
        }
    }

    /// Returns how the ledger answers RPC calls.
    pub fn get_behavior(&self) -> Arc<Behavior> {
        self.state.read().behavior.clone()
    }

    /// Replaces the whole behavior.
    pub fn set_behavior(&self, behavior: Behavior) {
        let mut state = self.state.write();
        if behavior.mining_sat_per_vb > state.behavior.mining_sat_per_vb {
            state.fee_rise_height = state.chain.get_height();
        }
        state.behavior = Arc::new(behavior);
    }

    /// Prunes all but the last `retained_block_count` blocks from now on, and disables `txindex`, which
    /// bitcoind refuses together with `-prune`. bitcoind keeps at least 288 blocks.
    pub fn enable_pruning(&self, retained_block_count: u32) {
        self.state.write().retained_block_count = Some(retained_block_count);
    }

    /// Returns the height of the tip.
    pub fn get_height(&self) -> u32 {
        self.state.read().chain.get_height()
    }

    /// Selects the rules for later transactions and blocks. The mempool keeps its transactions.
    pub fn set_policy(&self, policy: MempoolPolicy) {
        self.state.write().policy = policy;
    }

    /// Mines `block_count` blocks from the mempool and returns the new height.
    pub fn mine(&self, block_count: u32) -> u32 {
        self.update_chain(|state| {
            (0..block_count).for_each(|_| state.mine_from_mempool());
            state.chain.get_height()
        })
    }

    /// Mines one block with exactly `transactions`, as a miner who ignores the mempool and its fee
    /// rules would, and returns the new height.
    pub fn mine_transactions(&self, transactions: &[Transaction]) -> Result<u32, Rejection> {
        self.update_chain(|state| {
            state.mine_transactions(transactions)?;
            Ok(state.chain.get_height())
        })
    }

    /// Disconnects the block `hash` and its descendants, and returns their transactions to the
    /// mempool. Returns false if it is not on the best chain, or is one of the faucet's blocks.
    pub fn invalidate_block(&self, hash: BlockHash) -> bool {
        self.update_chain(|state| state.invalidate_block(hash))
    }

    /// Removes `txid` and its descendants from the mempool.
    pub fn evict_transaction(&self, txid: Txid) {
        self.state.write().mempool.evict(txid);
    }

    /// Sets the lowest package feerate that is accepted and mined. Mempool transactions below it
    /// stay unconfirmed until they are replaced or a child pays for them.
    pub fn set_min_feerate(&self, feerate: FeeRate) {
        self.state.write().min_feerate = Some(feerate);
    }

    /// With `is_enabled`, the mempool rejects each transaction that divides one output among three
    /// or more with its script. The fee reserve then keeps the outputs that a test has deposited.
    pub fn set_split_rejection(&self, is_enabled: bool) {
        self.state.write().rejects_splits = is_enabled;
    }

    /// Creates `outputs` in mempool transactions paid by the faucet, and returns their outpoints.
    pub fn fund(&self, outputs: &[TxOut]) -> Result<Vec<OutPoint>, Rejection> {
        faucet::fund_outputs(&mut self.state.write(), outputs)
    }

    /// Returns the mempool or confirmed transaction `txid`.
    pub fn get_transaction(&self, txid: Txid) -> Option<TransactionReport> {
        self.state.read().get_report(txid)
    }

    /// Returns the mempool or confirmed transaction that spends `outpoint`.
    pub fn get_spend(&self, outpoint: &OutPoint) -> Option<TransactionReport> {
        let state = self.state.read();
        state.get_report(
            state
                .chain
                .get_spender(outpoint)
                .or(state.mempool.get_spender(outpoint))?,
        )
    }

    /// Returns the total of the confirmed unspent outputs that pay `script`.
    pub fn get_balance(&self, script: &Script) -> Amount {
        self.state
            .read()
            .chain
            .list_coins(script)
            .map(|(_, coin)| coin.output.value)
            .sum()
    }

    /// Returns the number of transactions in the mempool.
    pub fn get_mempool_size(&self) -> usize {
        self.state.read().mempool.get_size()
    }

    /// Returns the ids of the transactions in the mempool, in order of arrival.
    pub fn list_mempool_txids(&self) -> Vec<Txid> {
        let state = self.state.read();
        Vec::from_iter((state.mempool.list_entries()).map(|(_, candidate)| candidate.txid))
    }

    fn update_chain<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.write();
        let result = update(&mut state);
        self.height.send_replace(state.chain.get_height());
        result
    }
}
