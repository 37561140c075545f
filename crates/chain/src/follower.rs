//! The handle to a chain index that a background task keeps current.

use std::{sync::Arc, time::Duration};

use bitcoin::{Amount, BlockHash, OutPoint, Script, ScriptBuf, TxOut};
use lnquorum_protocol::{Cluster, spend::Account};
use parking_lot::RwLock;
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ConfirmedOutput, ConfirmedSpend, LedgerView, RpcClient, index::Index, rescan::Rescans,
    synchronizer,
};

/// Settings of a [`Follower`].
#[derive(Clone, Debug)]
pub struct FollowerConfig {
    /// The scripts whose unspent outputs are tracked.
    pub wallet_scripts: Vec<ScriptBuf>,
    /// The view is stale if it has not matched the server's tip for this long.
    pub max_staleness: Duration,
}

impl FollowerConfig {
    /// Returns the default settings, with the scripts of the `accounts` of `cluster`.
    pub fn for_accounts(cluster: &Cluster, accounts: &[Account]) -> Self {
        let scripts = accounts.iter().map(|&account| cluster.get_script(account));
        Self {
            wallet_scripts: scripts.cloned().collect(),
            ..Self::default()
        }
    }

    fn find_script(&self, script: &Script) -> Option<usize> {
        (self.wallet_scripts.iter()).position(|tracked| tracked.as_script() == script)
    }
}

impl Default for FollowerConfig {
    fn default() -> Self {
        Self {
            wallet_scripts: Vec::new(),
            max_staleness: Duration::from_secs(60),
        }
    }
}

/// A view of the best chain. Clones share one index; the last clone's drop stops the updates.
#[derive(Clone, Debug)]
pub struct Follower {
    shared: Arc<Shared>,
    _task: Arc<AbortOnDropHandle<()>>,
}

#[derive(Debug)]
pub(crate) struct Shared {
    pub rpc: RpcClient,
    pub config: FollowerConfig,
    pub state: RwLock<State>,
    pub rescans: Rescans,
    /// Starts a synchronization pass.
    pub wakeup: Notify,
    pub changes: watch::Sender<()>,
    /// The value of `State::sync_request_count` at the start of the last complete pass.
    pub completed_sync_requests: watch::Sender<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct State {
    pub index: Index,
    pub height: u32,
    pub tip_hash: Option<BlockHash>,
    /// When the index last matched the server's tip, by [`RpcClient::get_time`].
    pub synced_at: Option<Duration>,
    /// Watched outpoints whose history has not been looked up.
    pub pending_lookups: Vec<OutPoint>,
    pub sync_request_count: u64,
}

impl State {
    fn get_depth(&self, block_height: u32) -> u32 {
        (self.height + 1).saturating_sub(block_height)
    }
}

impl Follower {
    /// Starts following on the current Tokio runtime. The view is stale until the first
    /// synchronization; failed calls are retried without limit.
    pub fn start(rpc: RpcClient, config: FollowerConfig) -> Self {
        let shared = Arc::new(Shared {
            rpc,
            config,
            state: RwLock::default(),
            rescans: Rescans::default(),
            wakeup: Notify::new(),
            changes: watch::Sender::new(()),
            completed_sync_requests: watch::Sender::new(0),
        });
        let task = tokio::spawn(synchronizer::run(shared.clone()));
        Self {
            shared,
            _task: Arc::new(AbortOnDropHandle::new(task)),
        }
    }

    /// Returns the client that the follower uses.
    pub fn get_rpc(&self) -> &RpcClient {
        &self.shared.rpc
    }

    /// Watches a funding outpoint, which may be unconfirmed, confirmed or spent long ago. Its
    /// history appears in the view after a background look-up. Repeating the call has no effect.
    pub fn watch_outpoint(&self, outpoint: OutPoint) {
        if self.shared.state.read().index.is_root(&outpoint) {
            return;
        }
        let mut state = self.shared.state.write();
        if state.index.insert_root(outpoint) {
            state.pending_lookups.push(outpoint);
            self.shared.wakeup.notify_one();
        }
    }

    /// Stops watching `outpoint` and its descendants.
    pub fn unwatch_outpoint(&self, outpoint: &OutPoint) {
        self.shared.state.write().index.remove_root(outpoint);
    }

    /// Returns a receiver that is notified after each new block, reorganization or look-up that
    /// found something, and when a stale view becomes fresh.
    pub fn subscribe_changes(&self) -> watch::Receiver<()> {
        self.shared.changes.subscribe()
    }

    /// Waits until the view includes the server's current tip and every outpoint watched so far.
    pub async fn wait_until_synced(&self) {
        let request_count = {
            let mut state = self.shared.state.write();
            state.sync_request_count += 1;
            state.sync_request_count
        };
        self.shared.wakeup.notify_one();
        let mut completed = self.shared.completed_sync_requests.subscribe();
        // `self` owns the sender, so the wait cannot fail.
        let _ = completed.wait_for(|count| *count >= request_count).await;
    }

    /// Returns the watched funding outpoints that a confirmed transaction spends.
    pub fn list_spent_outpoints(&self) -> Vec<OutPoint> {
        self.shared
            .state
            .read()
            .index
            .spent_roots
            .iter()
            .copied()
            .collect()
    }

    /// Returns the confirmed unspent outputs of the tracked `script`, in no particular order.
    pub fn list_wallet_outputs(&self, script: &Script) -> Vec<(OutPoint, Amount)> {
        let script_index = self.shared.config.find_script(script);
        let state = self.shared.state.read();
        let unspent = state.index.wallet.iter().filter(|(_, entry)| {
            entry.spend_height.is_none() && Some(entry.script_index) == script_index
        });
        unspent
            .map(|(outpoint, entry)| (*outpoint, entry.value))
            .collect()
    }
}

impl LedgerView for Follower {
    fn get_height(&self) -> Option<u32> {
        let state = self.shared.state.read();
        let age = self.shared.rpc.get_time().checked_sub(state.synced_at?)?;
        (age <= self.shared.config.max_staleness).then_some(state.height)
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Option<ConfirmedOutput> {
        let state = self.shared.state.read();
        let (output, height) = match state.index.entries.get(outpoint) {
            Some(entry) if entry.spend.is_some() => return None,
            Some(entry) => entry.output.clone()?,
            None => {
                let entry = state
                    .index
                    .wallet
                    .get(outpoint)
                    .filter(|entry| entry.spend_height.is_none())?;
                let script_pubkey = self.shared.config.wallet_scripts[entry.script_index].clone();
                (
                    TxOut {
                        value: entry.value,
                        script_pubkey,
                    },
                    entry.height,
                )
            }
        };
        Some(ConfirmedOutput {
            output,
            depth: state.get_depth(height),
        })
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Option<ConfirmedSpend> {
        let state = self.shared.state.read();
        let (transaction, height) = state.index.entries.get(outpoint)?.spend.clone()?;
        Some(ConfirmedSpend {
            transaction,
            depth: state.get_depth(height),
        })
    }

    fn get_balance_sat(&self, script: &Script) -> u64 {
        let balances_sat = &self.shared.state.read().index.balances_sat;
        (self.shared.config.find_script(script))
            .and_then(|script_index| balances_sat.get(&script_index).copied())
            .unwrap_or(0)
    }
}
