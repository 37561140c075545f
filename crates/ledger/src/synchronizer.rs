//! The task that applies new blocks and reorganizations to a chain tracker's index.

use std::time::Duration;

use bitcoin::{Block, BlockHash, Network, constants::ChainHash, hashes::Hash};
use lnquorum_protocol::chain_sync::BlockId;
use tokio::time::Instant;

use crate::{
    ChainTip, RpcError, SyncError, adoption,
    index::compute_txids,
    state::{MIN_RETRY_DELAY, Search, Shared, State, record_error},
};

/// Also the delay until a reorganization that does not lengthen the chain is detected.
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long after its start a view stays stale for a wallet scan that has not failed.
const WALLET_SCAN_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// A deeper reorganization rebuilds the index.
const MAX_RETAINED_HASH_COUNT: usize = 288;
/// How long the index keeps a spent output of an account. A budget ends by the depth of such a spend,
/// also after a long outage.
const SPEND_RETENTION_BLOCK_COUNT: u32 = 16_384;
/// An index that is further behind is rebuilt, because the view is stale while it catches up.
const MAX_CATCH_UP_BLOCK_COUNT: u32 = 4096;
/// The most blocks that a light voter applies before it looks for entries to adopt.
const MAX_LIGHT_BATCH_BLOCK_COUNT: u32 = 16;
/// The `CLIENT_VERSION` of Bitcoin Core 29.0, the first release with ephemeral dust.
const MIN_VERSION: u32 = 290_000;
/// The challenge of the default signet, from Bitcoin Core's `kernel/chainparams.cpp`.
const DEFAULT_SIGNET_CHALLENGE: &str = "512103ad5e0edad18cb1f0fc0d28a3d4f1f3e445640337489abb10404f2d1e086be430\
    210359ef5021964fe22d6f8e05b2463c9540ce96883fe3b278760f048f5189f2e6c452ae";

/// Keeps the index at the server's tip until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    tokio::join!(poll_for_blocks(shared), synchronize_repeatedly(shared));
}

/// Restarts a light voter's index at its `checkpoint`, which precedes every output of the cluster.
pub(crate) fn reset_to_checkpoint(state: &mut State, checkpoint: BlockId) {
    for outpoint in std::mem::take(&mut state.index).list_roots() {
        state.index.insert_root(outpoint);
    }
    state.searches.clear();
    (state.height, state.hashes) = (checkpoint.height, [checkpoint.hash.0].into());
    (state.wallet_scan_height, state.synced_at) = (Some(checkpoint.height), None);
}

async fn poll_for_blocks(shared: &Shared) {
    let mut next_height = 0;
    // Each delivery wakes the synchronizer of a light voter.
    while shared.light.is_none() {
        match shared
            .rpc
            .wait_for_height(next_height, LONG_POLL_TIMEOUT)
            .await
        {
            Ok(height) => next_height = height + 1,
            Err(_) => tokio::time::sleep(MIN_RETRY_DELAY).await,
        }
        shared.sync_wakeup.notify_one();
    }
}

async fn synchronize_repeatedly(shared: &Shared) {
    let mut synchronizer = Synchronizer {
        shared,
        grace_deadline: Instant::now() + WALLET_SCAN_GRACE_PERIOD,
        has_changes: false,
        is_version_checked: false,
        switch_count: 0,
    };
    loop {
        let error = synchronizer.synchronize().await.err();
        let is_failing = error.is_some();
        synchronizer.is_version_checked = !is_failing;
        {
            let mut state = shared.state.write();
            state.generation += u64::from(is_failing);
            // Any other error proves that the server is unfit.
            if !matches!(error, None | Some(SyncError::Rpc(_))) {
                state.synced_at = None;
            }
            record_error(&mut state.tip_error, error, "ledger synchronization");
        }
        match std::mem::take(&mut synchronizer.has_changes) {
            true => shared.announce_change(),
            false => shared.announce_progress(),
        }
        match is_failing {
            true => tokio::time::sleep(MIN_RETRY_DELAY).await,
            // The timeout covers a long poll that the server does not answer.
            false => {
                let wakeup = shared.sync_wakeup.notified();
                drop(tokio::time::timeout(2 * LONG_POLL_TIMEOUT, wakeup).await)
            }
        }
    }
}

struct Synchronizer<'a> {
    shared: &'a Shared,
    grace_deadline: Instant,
    has_changes: bool,
    /// Reset by a failed pass, because the server may have been replaced.
    is_version_checked: bool,
    /// That of the transport at the last pass.
    switch_count: u64,
}

impl Synchronizer<'_> {
    async fn synchronize(&mut self) -> Result<(), SyncError> {
        let shared = self.shared;
        let switch_count = shared.rpc.get_switch_count();
        if std::mem::replace(&mut self.switch_count, switch_count) != switch_count {
            // A failed pass discards the look-ups in progress, and repeats the checks of the server.
            return Err(
                crate::RpcError::Unreachable("switching to another bitcoind".into()).into(),
            );
        }
        let request_count = shared.state.read().sync_request_count;
        // A server that does not report its version is followed, as after any other optional call.
        if !self.is_version_checked
            && let Ok(version @ ..MIN_VERSION) = shared.rpc.get_version().await
        {
            return Err(SyncError::UnsupportedVersion(version));
        }
        // Read first, so that the tip below is at least the one that a watchtower named then.
        let matched_at = (shared.light.as_ref()).map(|light| light.chain.lock().matched_at);
        let tip = self.advance_to_tip().await?;
        let mut state = shared.state.write();
        state.tip_time_s = tip.time_s;
        state.completed_sync_request_count = request_count;
        if self.has_changes {
            let final_height = state.height.saturating_sub(SPEND_RETENTION_BLOCK_COUNT);
            state.index.prune_wallet(final_height);
        }
        if let Some(light) = &shared.light {
            let was_fresh = shared.is_fresh(&state);
            let is_checked = light.height_check.lock().pass_at(state.height);
            state.synced_at = matched_at.flatten().filter(|_| is_checked);
            // A source that withholds the bodies of adopted blocks must not select the fallback.
            let estimate = light.chain.lock().estimate_feerate();
            state.fee_estimate.estimate = estimate.or(state.fee_estimate.estimate);
            self.has_changes |= !was_fresh && shared.is_fresh(&state);
        } else if shared.is_wallet_known(&state)
            || state.wallet_error.is_some()
            || Instant::now() >= self.grace_deadline
        {
            self.has_changes |= !shared.is_fresh(&state);
            state.synced_at = Some(shared.rpc.get_time());
        }
        Ok(())
    }

    fn get_height(&self) -> u32 {
        self.shared.state.read().height
    }

    fn get_tip_hash(&self) -> Option<BlockHash> {
        self.shared.state.read().get_tip_hash()
    }

    async fn advance_to_tip(&mut self) -> Result<ChainTip, SyncError> {
        let shared = self.shared;
        loop {
            self.has_changes |= adoption::apply_entries(shared);
            let tip = self.read_tip().await?;
            shared.state.write().prune_height = tip.prune_height;
            if self.get_tip_hash() == Some(tip.hash) {
                return Ok(tip);
            }
            self.disconnect_stale_blocks(tip.height).await?;
            let height = self.get_height();
            let is_stale = !shared.is_fresh(&shared.state.read());
            let mut last_height = tip.height;
            if let Some(light) = &shared.light {
                // An index from an own bitcoind can have had a later wallet scan.
                if self.get_tip_hash().is_none() || !shared.is_wallet_known(&shared.state.read()) {
                    let checkpoint = light.chain.lock().checkpoint;
                    reset_to_checkpoint(&mut shared.state.write(), checkpoint);
                }
                last_height = last_height.min(self.get_height() + MAX_LIGHT_BATCH_BLOCK_COUNT);
            } else if self.get_tip_hash().is_none()
                || height + 1 < tip.prune_height
                || (is_stale && tip.height.saturating_sub(height) > MAX_CATCH_UP_BLOCK_COUNT)
            {
                self.rebuild_index(&tip);
            }
            for height in self.get_height() + 1..=last_height {
                let hash = shared.get_block_hash(height).await?;
                let block = shared.get_block(hash).await?;
                if self.get_tip_hash() != Some(block.header.prev_blockhash) {
                    break;
                }
                self.connect_block(block, hash, height);
            }
            if self.get_tip_hash() == Some(tip.hash) {
                return Ok(tip);
            }
        }
    }

    async fn read_tip(&self) -> Result<ChainTip, SyncError> {
        if let Some(light) = &self.shared.light {
            let reason = "no watchtower has delivered the headers up to the stored index";
            return Ok((light.chain.lock().get_tip()).ok_or(RpcError::Unreachable(reason.into()))?);
        }
        let tip = self.shared.rpc.get_tip().await?;
        self.check_network(&tip).await?;
        match tip.is_initial_download {
            true => Err(SyncError::InitialDownload),
            false => Ok(tip),
        }
    }

    async fn check_network(&self, tip: &ChainTip) -> Result<(), SyncError> {
        let Some(chain_hash) = self.shared.config.chain_hash else {
            return Ok(());
        };
        let name = Network::from_chain_hash(ChainHash::from(chain_hash)).map(Network::to_core_arg);
        if let Some(expected) = name.filter(|name| *name != tip.network) {
            let actual = tip.network.clone();
            return Err(SyncError::WrongNetwork { expected, actual });
        }
        if let Some(challenge) = &tip.signet_challenge
            && challenge != DEFAULT_SIGNET_CHALLENGE
        {
            return Err(SyncError::CustomSignet(challenge.clone()));
        }
        // The index has only blocks that descend from the expected genesis block.
        if self.get_tip_hash() == Some(tip.hash) {
            return Ok(());
        }
        let expected = BlockHash::from_byte_array(chain_hash);
        match self.shared.rpc.get_block_hash(0).await? {
            actual if actual == expected => Ok(()),
            actual => Err(SyncError::WrongGenesisBlock { expected, actual }),
        }
    }

    fn connect_block(&mut self, block: Block, hash: BlockHash, height: u32) {
        let transactions = compute_txids(block);
        let mut state = self.shared.state.write();
        state
            .index
            .connect_block(&transactions, height, &self.shared.config.wallet_scripts);
        state.remove_finished_searches();
        state.height = height;
        state.hashes.push_back(hash);
        if state.hashes.len() > MAX_RETAINED_HASH_COUNT {
            state.hashes.pop_front();
        }
        self.has_changes = true;
    }

    /// Disconnects the blocks that are not on the server's chain. Leaves `State::hashes` empty if no
    /// retained block is.
    async fn disconnect_stale_blocks(&mut self, server_height: u32) -> Result<(), SyncError> {
        let (tip_height, hashes) = (self.get_height(), self.shared.state.read().hashes.clone());
        let (first_height, mut stale_count) = (self.shared.state.read().first_height, 0);
        for (hash, height) in hashes.iter().rev().zip((0..=tip_height).rev()) {
            let is_covered = height <= server_height && height + 1 >= first_height;
            if is_covered && self.shared.get_block_hash(height).await? == *hash {
                break;
            }
            stale_count += 1;
        }
        if stale_count > 0 {
            tracing::info!(stale_count, tip_height, "ledger reorganization");
            let mut state = self.shared.state.write();
            state.hashes.truncate(hashes.len() - stale_count as usize);
            let height = tip_height.saturating_sub(stale_count);
            for outpoint in state.index.disconnect_blocks_above(height) {
                state.searches.insert(outpoint, Search::default());
                self.shared.lookup_wakeup.notify_one();
            }
            state.height = height;
            // The scan lacks the outputs that the disconnected blocks spent.
            (state.wallet_scan_height).take_if(|scan_height| *scan_height > height);
            self.has_changes = true;
        }
        Ok(())
    }

    /// Restarts the index at `tip`, with a search for every watched outpoint.
    fn rebuild_index(&mut self, tip: &ChainTip) {
        let mut state = self.shared.state.write();
        for outpoint in std::mem::take(&mut state.index).list_roots() {
            state.index.insert_root(outpoint);
            state.searches.insert(outpoint, Search::default());
        }
        (state.height, state.hashes) = (tip.height, [tip.hash].into());
        (state.wallet_scan_height, state.synced_at) = (None, None);
        state.generation += 1;
        self.shared.lookup_wakeup.notify_one();
        self.has_changes = true;
    }
}
