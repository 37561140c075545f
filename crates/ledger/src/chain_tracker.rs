//! The handle to a chain index that background tasks keep current.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bitcoin::{Amount, FeeRate, Network, OutPoint, Script, ScriptBuf, TxOut};
use lnquorum_protocol::chain_sync::LedgerNeeds;
use lnquorum_protocol::spend::{Account, WalletInput};
use lnquorum_protocol::{Channel, Checkpoint, Cluster};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup, RpcClient, SearchStage, SyncError,
    SyncProgress, adoption, fees,
    index::is_mature,
    light::{Chain, LightSource},
    lookup, progress, rescan, snapshot,
    state::{Shared, State},
    synchronizer, wallet_scan,
};

/// The name of the stored index in a data directory.
const INDEX_FILE: &str = "ledger-index.db";

/// Settings of a [`ChainTracker`].
#[derive(Clone, Debug)]
pub struct ChainTrackerConfig {
    /// The scripts whose unspent outputs are tracked.
    pub wallet_scripts: Vec<ScriptBuf>,
    /// The view is stale if it has not matched the server's tip for this long.
    pub max_staleness: Duration,
    /// The BOLT 0 `chain_hash` that the server must have. `None` accepts any network.
    pub chain_hash: Option<[u8; 32]>,
    /// The file that keeps the index across restarts. With `None` the chain tracker uses no disk.
    pub index_path: Option<PathBuf>,
}

impl ChainTrackerConfig {
    /// Returns the default settings, with the network of `cluster` and the scripts of its `accounts`.
    pub fn for_accounts(cluster: &Cluster, accounts: &[Account]) -> Self {
        let scripts = accounts.iter().map(|&account| cluster.get_script(account));
        Self {
            wallet_scripts: scripts.cloned().collect(),
            chain_hash: Some(cluster.manifest().roster.chain_hash),
            ..Self::default()
        }
    }

    /// Keeps the index in `data_directory`.
    pub fn with_data_directory(self, data_directory: &Path) -> Self {
        Self {
            index_path: Some(data_directory.join(INDEX_FILE)),
            ..self
        }
    }

    pub(crate) fn find_script(&self, script: &Script) -> Option<usize> {
        (self.wallet_scripts.iter()).position(|tracked| tracked.as_script() == script)
    }
}

impl Default for ChainTrackerConfig {
    fn default() -> Self {
        Self {
            wallet_scripts: Vec::new(),
            max_staleness: Duration::from_secs(60),
            chain_hash: None,
            index_path: None,
        }
    }
}

/// Settings of a light voter's [`ChainTracker`].
#[derive(Clone, Copy, Debug)]
pub struct LightConfig {
    /// The header from which the chain is verified.
    pub checkpoint: Checkpoint,
    /// Mainnet or regtest.
    pub network: Network,
    /// Fresh randomness, under which other voters sign their heights.
    pub challenge: [u8; 32],
    /// How many of them must be at no greater height before the view is fresh.
    pub reporter_count: usize,
    /// Whether the chain tracker uses no thread or clock but Tokio's.
    pub is_deterministic: bool,
}

impl LightConfig {
    /// Returns the settings for a voter of `cluster`, if its manifest has a checkpoint.
    pub fn for_cluster(cluster: &Cluster, challenge: [u8; 32]) -> Option<Self> {
        let roster = &cluster.manifest().roster;
        Some(Self {
            checkpoint: roster.checkpoint?,
            network: roster.get_network()?,
            challenge,
            reporter_count: cluster.quorums().close - 1,
            is_deterministic: false,
        })
    }
}

/// A view of the best chain. Clones share one index; the last clone's drop stops the updates.
#[derive(Clone, Debug)]
pub struct ChainTracker {
    pub(crate) shared: Arc<Shared>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl ChainTracker {
    /// Starts following on the current Tokio runtime, after reading the stored index if there is
    /// one. The view is stale until the first synchronization; failed calls are retried without limit.
    pub fn start(rpc: RpcClient, config: ChainTrackerConfig) -> Self {
        let shared = Shared::new(rpc, config);
        snapshot::load_snapshot(&shared);
        Self::start_tasks(shared)
    }

    /// Like [`Self::start`], for a light voter. Blocks arrive through [`Self::serve_request`].
    pub fn start_light(light: LightConfig, config: ChainTrackerConfig) -> Self {
        let mut shared = Shared::new(RpcClient::without_server(light.is_deterministic), config);
        snapshot::load_snapshot(&shared);
        let (checkpoint, state) = (&light.checkpoint, shared.state.get_mut());
        let stored_hashes = state.hashes.iter().copied().collect();
        let chain = Chain::new(checkpoint, light.network, state.height, stored_hashes);
        state.first_height = checkpoint.height + 1;
        if state.wallet_scan_height.is_none() || state.height < checkpoint.height {
            synchronizer::reset_to_checkpoint(state, chain.checkpoint);
        }
        shared.light = Some(LightSource::new(
            chain,
            light.challenge,
            light.reporter_count,
        ));
        Self::start_tasks(shared)
    }

    /// Makes a light voter's view stale until other voters have signed their heights under the
    /// fresh `challenge`. Call it after a suspend, when the view may be of any age.
    pub fn repeat_height_check(&self, challenge: [u8; 32]) {
        if let Some(light) = &self.shared.light {
            let mut state = self.shared.state.write();
            let mut check = light.height_check.lock();
            check.heights.clear();
            (check.challenge, state.synced_at) = (Some(challenge), None);
        }
    }

    fn start_tasks(shared: Shared) -> Self {
        let shared = Arc::new(shared);
        let task = tokio::spawn({
            let shared = shared.clone();
            async move {
                tokio::join!(
                    synchronizer::run(&shared),
                    lookup::run(&shared),
                    fees::run(&shared),
                    rescan::run(&shared),
                    wallet_scan::run(&shared),
                    snapshot::run(&shared),
                    progress::run(&shared),
                );
            }
        });
        Self {
            shared,
            _task: Arc::new(AbortOnDropHandle::new(task)),
        }
    }

    /// Returns the client that the chain tracker uses.
    pub fn get_rpc(&self) -> &RpcClient {
        &self.shared.rpc
    }

    /// Watches an outpoint. Its search may read every block, until [`Self::watch_funding`] bounds it.
    pub fn watch_outpoint(&self, outpoint: OutPoint) {
        if self.shared.state.read().index.is_root(&outpoint) {
            return;
        }
        let mut state = self.shared.state.write();
        if state.index.insert_root(outpoint) {
            state.searches.entry(outpoint).or_default();
            self.shared.lookup_wakeup.notify_one();
        }
    }

    /// Watches the funding outpoint of `channel`.
    pub fn watch_channel(&self, channel: &Channel) {
        let outpoint = channel.parameters().funding_outpoint;
        self.watch_funding(outpoint, channel.setup.get_min_funding_height());
    }

    /// Watches a funding outpoint, which may be unconfirmed, confirmed or spent long ago. Its history
    /// appears in the view after a background search, which needs no block below `min_height`.
    /// Of several calls for one outpoint, the lowest `min_height` applies.
    pub fn watch_funding(&self, outpoint: OutPoint, min_height: u32) {
        let mut state = self.shared.state.write();
        let is_new = state.index.insert_root(outpoint);
        let is_searched = is_new || state.searches.contains_key(&outpoint);
        // An unbounded search that has ended covers every block.
        let bound = (state.min_funding_heights.entry(outpoint)).or_insert(if is_searched {
            min_height
        } else {
            0
        });
        let is_lowered = std::mem::replace(bound, min_height.min(*bound)) > min_height;
        if is_new || (is_lowered && !state.index.has_history(&outpoint)) {
            state.searches.entry(outpoint).or_default();
            self.shared.lookup_wakeup.notify_one();
        }
    }

    /// Stops watching `outpoint` and its descendants.
    pub fn unwatch_outpoint(&self, outpoint: &OutPoint) {
        let mut state = self.shared.state.write();
        state.index.remove_root(outpoint);
        state.searches.remove(outpoint);
        state.min_funding_heights.remove(outpoint);
        self.shared.announce_progress();
    }

    /// Returns a receiver that is notified after each new block, reorganization or finished
    /// search, and when a stale view becomes fresh.
    pub fn subscribe_changes(&self) -> watch::Receiver<()> {
        self.shared.changes.subscribe()
    }

    /// Waits until the view includes the server's current tip.
    pub async fn wait_until_current(&self) {
        self.shared.wait_until_current().await;
    }

    /// Waits until the view includes the server's current tip, the wallet and the history of every
    /// watched outpoint. One failing look-up prolongs this without limit.
    pub async fn wait_until_synced(&self) {
        let shared = &self.shared;
        shared.wait_until_current().await;
        let is_synced = |state: &State| {
            state.searches.is_empty() && shared.is_wallet_known(state) && shared.is_fresh(state)
        };
        shared
            .wait_for(|state| is_synced(state).then_some(()))
            .await
    }

    /// Watches `outpoints`, and waits until the view includes their history and the server's current
    /// tip. The search for another outpoint does not prolong this.
    pub async fn wait_for_outpoints(&self, outpoints: &[OutPoint]) {
        (outpoints.iter()).for_each(|outpoint| self.watch_outpoint(*outpoint));
        let shared = &self.shared;
        shared.wait_until_current().await;
        let is_known = |state: &State| {
            let is_searched = |outpoint| state.searches.contains_key(outpoint);
            shared.is_fresh(state) && !outpoints.iter().any(is_searched)
        };
        shared.wait_for(|state| is_known(state).then_some(())).await
    }

    /// Returns the height and the hash of the tip, or `None` if the view is stale.
    pub fn get_tip(&self) -> Option<(u32, bitcoin::BlockHash)> {
        let state = self.shared.state.read();
        let hash = state
            .get_tip_hash()
            .filter(|_| self.shared.is_fresh(&state))?;
        Some((state.height, hash))
    }

    /// Returns what the view still lacks.
    pub fn get_progress(&self) -> SyncProgress {
        SyncProgress::measure(&self.shared)
    }

    /// Waits until the view is fresh and `is_sufficient`, however long that takes. Fails only if
    /// this ledger can never give a fresh view.
    pub async fn wait_for_progress(
        &self,
        is_sufficient: impl Fn(&SyncProgress) -> bool,
    ) -> Result<(), SyncError> {
        let mut updates = self.shared.progress.subscribe();
        loop {
            let progress = self.get_progress();
            match progress.tip_error {
                Some(error) if error.is_permanent() => return Err(error),
                None if progress.is_fresh && is_sufficient(&progress) => return Ok(()),
                // `self` owns the sender, so the wait cannot fail.
                _ => drop(updates.changed().await),
            }
        }
    }

    /// Tells whether the view watches the funding `outpoint` and has ended the search for its history.
    pub fn is_history_known(&self, outpoint: &OutPoint) -> bool {
        let state = self.shared.state.read();
        state.index.is_root(outpoint) && !state.searches.contains_key(outpoint)
    }

    /// Returns what is known of the watched `outpoint`, if its history is not in the view yet.
    pub fn get_search_stage(&self, outpoint: &OutPoint) -> Option<SearchStage> {
        Some(self.shared.state.read().searches.get(outpoint)?.stage)
    }

    /// Stores the index now. It is also stored in the background, within seconds of a change.
    pub async fn store_index(&self) -> std::io::Result<()> {
        snapshot::store_snapshot(&self.shared).await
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

    /// Returns the watched outpoints that are spent, and whose spend the view still searches for.
    pub fn list_spend_searches(&self) -> Vec<OutPoint> {
        (self.shared.state.read().searches.iter())
            .filter(|(_, search)| matches!(search.stage, SearchStage::Spent { .. }))
            .map(|(outpoint, _)| *outpoint)
            .collect()
    }

    /// Adds those of the untrusted `outpoints` that the server shows as unspent outputs of a tracked
    /// script, before the wallet scan has ended. It skips an outpoint if a block arrives meanwhile.
    pub async fn import_wallet_outputs(&self, outpoints: &[OutPoint]) {
        wallet_scan::import_outputs(&self.shared, outpoints).await
    }

    /// Returns the confirmed unspent outputs of the tracked `script`, in no particular order.
    pub fn list_wallet_outputs(&self, script: &Script) -> Vec<(OutPoint, Amount)> {
        (self.list_unspent_outputs(script).into_iter())
            .map(|(input, _)| (input.outpoint, Amount::from_sat(input.value_sat)))
            .collect()
    }
}

impl LedgerView for ChainTracker {
    fn get_height(&self) -> Option<u32> {
        let state = self.shared.state.read();
        self.shared.is_fresh(&state).then_some(state.height)
    }

    fn get_tip_time_s(&self) -> Option<u64> {
        let state = self.shared.state.read();
        self.shared.is_fresh(&state).then_some(state.tip_time_s)
    }

    fn get_fee_estimate(&self) -> Option<FeeRate> {
        let fees = self.shared.state.read().fee_estimate;
        fees.estimate.map(|_| fees.get_feerate())
    }

    fn get_feerate(&self) -> FeeRate {
        self.shared.state.read().fee_estimate.get_feerate()
    }

    fn get_needs(&self) -> LedgerNeeds {
        let (shared, light) = (&self.shared, self.shared.light.as_ref());
        let needs_entries = adoption::needs_entries(shared, &shared.state.read());
        LedgerNeeds {
            is_light: light.is_some(),
            needs_blocks: light.is_some_and(|light| light.needs_blocks(shared.rpc.get_time())),
            needs_entries,
            challenge: light.and_then(|light| light.height_check.lock().challenge),
        }
    }

    fn is_known_spent(&self, outpoint: &OutPoint) -> bool {
        // In this order, so that a search that ends between the two reads hides nothing.
        matches!(
            self.get_search_stage(outpoint),
            Some(SearchStage::Spent { .. })
        ) || self.get_spend(outpoint).is_found()
    }

    fn is_balance_known(&self) -> bool {
        self.shared.is_wallet_known(&self.shared.state.read())
    }

    fn get_unspent_output(&self, outpoint: &OutPoint) -> Lookup<ConfirmedOutput> {
        let state = self.shared.state.read();
        let (output, height) = if let Some(entry) = state.index.entries.get(outpoint) {
            match &entry.output {
                _ if entry.spend.is_some() => return Lookup::Absent,
                Some((output, height)) if is_mature(entry.is_coinbase, *height, state.height) => {
                    (output.clone(), *height)
                }
                None if state.searches.contains_key(outpoint) => return Lookup::Unknown,
                _ => return Lookup::Absent,
            }
        } else {
            let Some(entry) = state.index.wallet.get(outpoint) else {
                return Lookup::Unknown;
            };
            if !entry.is_spendable(state.height) {
                return Lookup::Absent;
            }
            let output = TxOut {
                value: entry.value,
                script_pubkey: self.shared.config.wallet_scripts[entry.script_index].clone(),
            };
            (output, entry.height)
        };
        let depth = state.get_depth(height);
        Lookup::Found(ConfirmedOutput { output, depth })
    }

    fn get_spend(&self, outpoint: &OutPoint) -> Lookup<ConfirmedSpend> {
        let state = self.shared.state.read();
        let Some(entry) = state.index.entries.get(outpoint) else {
            // The index has only the height of the spend of an account's output.
            return match state.index.wallet.get(outpoint) {
                Some(entry) if entry.spend_height.is_none() => Lookup::Absent,
                _ => Lookup::Unknown,
            };
        };
        match entry.spend.clone() {
            Some((transaction, height)) => Lookup::Found(ConfirmedSpend {
                transaction,
                depth: state.get_depth(height),
            }),
            None if state.searches.contains_key(outpoint) => Lookup::Unknown,
            // A search that skipped the earlier blocks excludes no spend of an older output.
            None if entry.output.is_none() && state.get_min_funding_height(outpoint) > 0 => {
                Lookup::Unknown
            }
            None => Lookup::Absent,
        }
    }

    fn list_unspent_outputs(&self, script: &Script) -> Vec<(WalletInput, u32)> {
        let script_index = self.shared.config.find_script(script);
        let state = self.shared.state.read();
        let unspent = state.index.wallet.iter().filter(|(_, entry)| {
            entry.is_spendable(state.height) && Some(entry.script_index) == script_index
        });
        Vec::from_iter(unspent.map(|(&outpoint, entry)| {
            let input = WalletInput {
                outpoint,
                value_sat: entry.value.to_sat(),
            };
            (input, state.get_depth(entry.height))
        }))
    }

    fn get_account_spend_depth(&self, outpoint: &OutPoint) -> Lookup<u32> {
        let state = self.shared.state.read();
        (state.index.wallet.get(outpoint)).map_or(Lookup::Unknown, |entry| {
            Lookup::from_complete(entry.spend_height).map(|height| state.get_depth(height))
        })
    }

    fn get_account_scan_depth(&self) -> Option<u32> {
        self.get_height()?;
        let state = self.shared.state.read();
        Some(state.get_depth(state.wallet_scan_height?))
    }

    fn get_balance_sat(&self, script: &Script) -> u64 {
        let balances_sat = &self.shared.state.read().index.balances_sat;
        (self.shared.config.find_script(script))
            .and_then(|script_index| balances_sat.get(&script_index).copied())
            .unwrap_or(0)
    }
}
