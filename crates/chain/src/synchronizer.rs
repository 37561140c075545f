//! The background task that applies blocks, reorganizations and look-ups to a follower's index.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bitcoin::{Block, BlockHash, OutPoint};

use crate::{
    RpcError,
    follower::Shared,
    index::{Index, compute_txids},
    rescan,
};

/// Also the delay until a reorganization that does not lengthen the chain is detected.
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A deeper reorganization rebuilds the index.
const MAX_RETAINED_HASH_COUNT: usize = 288;

/// Keeps `shared.state` current until the future is dropped.
pub(crate) async fn run(shared: Arc<Shared>) {
    tokio::join!(
        poll_for_blocks(&shared),
        synchronize_repeatedly(&shared),
        rescan::run(&shared)
    );
}

async fn poll_for_blocks(shared: &Shared) {
    let mut next_height = 0;
    loop {
        match shared
            .rpc
            .wait_for_height(next_height, LONG_POLL_TIMEOUT)
            .await
        {
            Ok(height) => next_height = height + 1,
            Err(_) => tokio::time::sleep(RETRY_DELAY).await,
        }
        shared.wakeup.notify_one();
    }
}

async fn synchronize_repeatedly(shared: &Shared) {
    let mut synchronizer = Synchronizer {
        shared,
        hashes: VecDeque::new(),
        has_changes: false,
    };
    let mut is_failing = false;
    loop {
        let result = synchronizer.synchronize().await;
        if std::mem::take(&mut synchronizer.has_changes) {
            shared.changes.send_replace(());
        }
        match &result {
            Ok(()) => shared.wakeup.notified().await,
            Err(error) => {
                if !is_failing {
                    tracing::warn!(%error, "ledger synchronization failed; retrying");
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        is_failing = result.is_err();
    }
}

struct Synchronizer<'a> {
    shared: &'a Shared,
    /// Hashes of the most recent applied blocks, ending with the index's tip.
    hashes: VecDeque<BlockHash>,
    has_changes: bool,
}

impl Synchronizer<'_> {
    async fn synchronize(&mut self) -> Result<(), RpcError> {
        let request_count = self.shared.state.read().sync_request_count;
        self.advance_to_tip().await?;
        let outpoints = std::mem::take(&mut self.shared.state.write().pending_lookups);
        if !outpoints.is_empty()
            && let Err(error) = self.look_up_outpoints(&outpoints).await
        {
            self.shared.state.write().pending_lookups.extend(outpoints);
            return Err(error);
        }
        let mut state = self.shared.state.write();
        let max_staleness = self.shared.config.max_staleness;
        let now = self.shared.rpc.get_time();
        let age = state
            .synced_at
            .replace(now)
            .and_then(|time| now.checked_sub(time));
        self.has_changes |= age.is_none_or(|age| age > max_staleness);
        if self.has_changes {
            let final_height = (state.height + 1).saturating_sub(self.hashes.len() as u32);
            state.index.prune(final_height);
        }
        drop(state);
        if self.shared.rescans.is_idle() {
            self.shared
                .completed_sync_requests
                .send_replace(request_count);
        }
        Ok(())
    }

    fn get_height(&self) -> u32 {
        self.shared.state.read().height
    }

    async fn advance_to_tip(&mut self) -> Result<(), RpcError> {
        let rpc = &self.shared.rpc;
        loop {
            let tip = rpc.get_tip().await?;
            if tip.is_initial_download {
                return Err(RpcError::Unreachable(
                    "initial block download is in progress".into(),
                ));
            }
            if self.hashes.back() == Some(&tip.hash) {
                return Ok(());
            }
            self.disconnect_stale_blocks(tip.height).await?;
            if self.hashes.is_empty() {
                self.rebuild_index(tip.height, tip.hash).await?;
            }
            for height in self.get_height() + 1..=tip.height {
                let hash = rpc.get_block_hash(height).await?;
                let block = rpc.get_block(hash).await?;
                if self.hashes.back() != Some(&block.header.prev_blockhash) {
                    break;
                }
                self.connect_block(block, hash, height);
            }
            if self.hashes.back() == Some(&tip.hash) {
                return Ok(());
            }
        }
    }

    fn connect_block(&mut self, block: Block, hash: BlockHash, height: u32) {
        let transactions = compute_txids(block);
        let mut state = self.shared.state.write();
        state
            .index
            .connect_block(&transactions, height, &self.shared.config.wallet_scripts);
        (state.height, state.tip_hash) = (height, Some(hash));
        self.hashes.push_back(hash);
        if self.hashes.len() > MAX_RETAINED_HASH_COUNT {
            self.hashes.pop_front();
        }
        self.has_changes = true;
    }

    /// Disconnects the blocks that are not on the server's chain. Leaves `hashes` empty if no
    /// retained block is.
    async fn disconnect_stale_blocks(&mut self, server_height: u32) -> Result<(), RpcError> {
        let tip_height = self.get_height();
        let mut stale_count = 0;
        for (hash, height) in self.hashes.iter().rev().zip((0..=tip_height).rev()) {
            if height <= server_height && self.shared.rpc.get_block_hash(height).await? == *hash {
                break;
            }
            stale_count += 1;
        }
        if stale_count > 0 {
            tracing::info!(stale_count, tip_height, "ledger reorganization");
            self.hashes
                .truncate(self.hashes.len() - stale_count as usize);
            let mut state = self.shared.state.write();
            let height = tip_height.saturating_sub(stale_count);
            let unknown_outpoints = state.index.disconnect_blocks_above(height);
            state.pending_lookups.extend(unknown_outpoints);
            (state.height, state.tip_hash) = (height, self.hashes.back().copied());
            if self.hashes.is_empty() {
                state.synced_at = None;
            }
            self.has_changes = true;
        }
        Ok(())
    }

    /// Restarts the index at the server's tip and schedules a look-up of every watched outpoint.
    async fn rebuild_index(
        &mut self,
        mut height: u32,
        mut hash: BlockHash,
    ) -> Result<(), RpcError> {
        let mut index = Index::default();
        let scripts = &self.shared.config.wallet_scripts;
        if !scripts.is_empty() {
            let scan = self.shared.rpc.scan_scripts(scripts).await?;
            (height, hash) = (scan.tip_height, scan.tip_hash);
            index.wallet.extend(scan.outputs);
            index.update_balances();
        }
        let mut state = self.shared.state.write();
        state.pending_lookups = state.index.list_roots();
        for outpoint in &state.pending_lookups {
            index.insert_root(*outpoint);
        }
        (state.index, state.height, state.tip_hash) = (index, height, Some(hash));
        self.hashes.push_back(hash);
        self.has_changes = true;
        Ok(())
    }

    /// Finds the history of `outpoints` up to the index's tip. Later blocks need no look-up,
    /// because the outpoints are already in the index.
    async fn look_up_outpoints(&mut self, outpoints: &[OutPoint]) -> Result<(), RpcError> {
        let rpc = &self.shared.rpc;
        let unspent_outputs = rpc.get_unspent_outputs(outpoints).await?;
        // The answers can refer to a block that the index has not applied yet.
        self.advance_to_tip().await?;
        let mut missing_outpoints = Vec::new();
        {
            let mut state = self.shared.state.write();
            for (outpoint, unspent) in outpoints.iter().zip(unspent_outputs) {
                let located = unspent.and_then(|unspent| {
                    let age = self
                        .hashes
                        .iter()
                        .rev()
                        .position(|hash| *hash == unspent.tip_hash)?;
                    let height = (state.height + 1).checked_sub(age as u32 + unspent.depth)?;
                    Some((unspent.output, height))
                });
                match (located, state.index.entries.get_mut(outpoint)) {
                    (Some(output), Some(entry)) => {
                        entry.output = Some(output);
                        self.has_changes = true;
                    }
                    (None, Some(_)) => missing_outpoints.push(*outpoint),
                    (_, None) => {}
                }
            }
        }
        self.queue_rescans(missing_outpoints).await
    }

    /// Queues a rescan for those of `outpoints`, which are spent or unconfirmed, that are spent.
    async fn queue_rescans(&self, outpoints: Vec<OutPoint>) -> Result<(), RpcError> {
        let txids: BTreeSet<_> = outpoints.iter().map(|outpoint| outpoint.txid).collect();
        let heights = self
            .shared
            .rpc
            .get_confirmation_heights(&Vec::from_iter(txids))
            .await?;
        let targets = outpoints
            .into_iter()
            .filter_map(|outpoint| Some((outpoint, *heights.get(&outpoint.txid)?)));
        self.shared.rescans.queue_targets(targets.collect());
        Ok(())
    }
}
