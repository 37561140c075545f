//! What a chain tracker's tasks share. Each task has its own errors and retries, so none stops another.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::atomic::AtomicUsize,
    time::Duration,
};

use bitcoin::{Block, BlockHash, OutPoint};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};

use crate::{
    ChainTrackerConfig, FeeEstimate, RpcClient, RpcError, SyncError, adoption::Adoption,
    index::Index, light::LightSource, rescan::Rescans,
};

pub(crate) const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct Shared {
    pub rpc: RpcClient,
    /// Replaces the server of `rpc` as the source of blocks.
    pub light: Option<LightSource>,
    pub adoption: Mutex<Option<Adoption>>,
    /// How often a block was selected for an adoption.
    pub query_count: AtomicUsize,
    pub config: ChainTrackerConfig,
    pub state: RwLock<State>,
    pub rescans: Rescans,
    /// Starts a synchronization pass.
    pub sync_wakeup: Notify,
    /// Starts the look-ups of new searches.
    pub lookup_wakeup: Notify,
    /// Notified when the view changes.
    pub changes: watch::Sender<()>,
    /// Notified when the view or the progress of a task changes.
    pub progress: watch::Sender<()>,
    /// Held from the copy of the state to the end of its write to the index file.
    pub snapshot_lock: std::sync::Arc<tokio::sync::Mutex<()>>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct State {
    pub index: Index,
    pub height: u32,
    /// The time in the header of the last tip of the server that the index has reached.
    pub tip_time_s: u64,
    /// Hashes of the most recent applied blocks, ending with the index's tip.
    pub hashes: VecDeque<BlockHash>,
    /// The height at which the wallet was scanned. Without one, the index has only the outputs of
    /// the blocks that it has applied.
    pub wallet_scan_height: Option<u32>,
    /// The watched outpoints whose history the index may lack.
    pub searches: BTreeMap<OutPoint, Search>,
    /// The first block that can fund each watched outpoint. A missing one counts as 0.
    pub min_funding_heights: BTreeMap<OutPoint, u32>,
    /// The block after a light voter's checkpoint, or else 0.
    pub first_height: u32,
    /// The server's last estimate for the next block.
    pub fee_estimate: FeeEstimate,
    /// The server's lowest block.
    pub prune_height: u32,
    /// When the index last matched the server's tip, by [`RpcClient::get_time`].
    pub synced_at: Option<Duration>,
    pub sync_request_count: u64,
    /// The value of `sync_request_count` at the start of the last complete pass.
    pub completed_sync_request_count: u64,
    /// Counts the rebuilds of the index and the failed passes. An answer that spans one may come
    /// from another chain, and is discarded.
    pub generation: u64,
    pub tip_error: Option<SyncError>,
    pub lookup_error: Option<SyncError>,
    pub wallet_error: Option<SyncError>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Search {
    pub stage: SearchStage,
    /// Whether a rescan has the outpoint.
    pub is_queued: bool,
}

/// What is known of a watched outpoint whose history is not in the view yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SearchStage {
    /// The server has not answered yet.
    #[default]
    Pending,
    /// The server answered with an error; the outpoint may be unspent.
    Failed,
    /// It is spent or unconfirmed; the server's transaction index does not tell which.
    Absent,
    /// Its transaction is confirmed, and it is not in the UTXO set.
    Spent {
        /// The height of the block that created it.
        creation_height: u32,
    },
}

impl State {
    pub fn get_depth(&self, block_height: u32) -> u32 {
        (self.height + 1).saturating_sub(block_height)
    }

    pub fn get_tip_hash(&self) -> Option<BlockHash> {
        self.hashes.back().copied()
    }

    /// Returns the applied block at `height`, if it is among the most recent.
    pub fn get_block_hash(&self, height: u32) -> Option<BlockHash> {
        let age = self.height.checked_sub(height)?;
        self.hashes.iter().rev().nth(age as usize).copied()
    }

    pub fn get_min_funding_height(&self, outpoint: &OutPoint) -> u32 {
        self.min_funding_heights
            .get(outpoint)
            .map_or(0, |height| *height)
    }

    /// Returns the lowest block that the search for `outpoint` must read.
    pub fn get_search_start(&self, outpoint: &OutPoint) -> u32 {
        match self.searches.get(outpoint).map(|search| search.stage) {
            Some(SearchStage::Spent { creation_height }) => creation_height,
            Some(SearchStage::Absent) => {
                self.get_min_funding_height(outpoint).max(self.first_height)
            }
            _ => self.first_height,
        }
    }

    /// Ends the searches for the outpoints whose creation or spend the index has.
    pub fn remove_finished_searches(&mut self) {
        let index = &self.index;
        (self.searches).retain(|outpoint, _| !index.has_history(outpoint));
    }
}

impl Shared {
    pub fn new(rpc: RpcClient, config: ChainTrackerConfig) -> Self {
        Self {
            rpc,
            light: None,
            adoption: Mutex::default(),
            query_count: AtomicUsize::default(),
            config,
            state: RwLock::default(),
            rescans: Rescans::default(),
            sync_wakeup: Notify::new(),
            lookup_wakeup: Notify::new(),
            changes: watch::Sender::new(()),
            progress: watch::Sender::new(()),
            snapshot_lock: Default::default(),
        }
    }

    /// Returns the hash of the source's block at `height`.
    pub async fn get_block_hash(&self, height: u32) -> Result<BlockHash, RpcError> {
        let Some(light) = &self.light else {
            return self.rpc.get_block_hash(height).await;
        };
        (light.chain.lock().get_block_hash(height)).ok_or_else(|| {
            RpcError::Unreachable(format!("the verified chain has no block {height}"))
        })
    }

    /// Returns the source's block `hash`.
    pub async fn get_block(&self, hash: BlockHash) -> Result<Block, RpcError> {
        match &self.light {
            Some(light) => light.get_block(hash, &self.rpc).await,
            None => self.rpc.get_block(hash).await,
        }
    }

    pub fn announce_change(&self) {
        self.changes.send_replace(());
        self.announce_progress();
    }

    pub fn announce_progress(&self) {
        self.progress.send_replace(());
    }

    pub fn is_fresh(&self, state: &State) -> bool {
        (state.synced_at)
            .and_then(|time| self.rpc.get_time().checked_sub(time))
            .is_some_and(|age| age <= self.config.max_staleness)
    }

    pub fn is_wallet_known(&self, state: &State) -> bool {
        self.config.wallet_scripts.is_empty() || state.wallet_scan_height.is_some()
    }

    /// Waits until `select` returns a value.
    pub async fn wait_for<T>(&self, select: impl Fn(&State) -> Option<T>) -> T {
        let mut progress = self.progress.subscribe();
        loop {
            if let Some(value) = select(&self.state.read()) {
                return value;
            }
            // `self` owns the sender, so the wait cannot fail.
            let _ = progress.changed().await;
        }
    }

    /// Waits until the index includes the server's current tip, and returns `State::generation`.
    pub async fn wait_until_current(&self) -> u64 {
        let request_count = {
            let mut state = self.state.write();
            state.sync_request_count += 1;
            state.sync_request_count
        };
        self.sync_wakeup.notify_one();
        self.wait_for(|state| {
            (state.completed_sync_request_count >= request_count).then_some(state.generation)
        })
        .await
    }
}

/// Returns the delay after `failure_count` consecutive failures.
pub(crate) fn compute_retry_delay(failure_count: u32) -> Duration {
    let factor = 2u32.saturating_pow(failure_count.saturating_sub(1));
    MAX_RETRY_DELAY.min(MIN_RETRY_DELAY.saturating_mul(factor))
}

/// Stores the outcome of `task` in `last_error`, and logs an error that differs in kind.
pub(crate) fn record_error(
    last_error: &mut Option<SyncError>,
    error: Option<SyncError>,
    task: &str,
) {
    let get_kind = |error: &Option<SyncError>| error.as_ref().map(std::mem::discriminant);
    match &error {
        _ if get_kind(&error) == get_kind(last_error) => {}
        Some(error) if error.is_permanent() => {
            tracing::error!(%error, "{task} is impossible with this ledger")
        }
        Some(error) => tracing::warn!(%error, "{task} failed; retrying"),
        None => tracing::info!("{task} works again"),
    }
    *last_error = error;
}
