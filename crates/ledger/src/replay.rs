//! A separate index that applies past blocks until it reaches the view's tip. Only then is it merged
//! into the view, so a spent output never appears unspent.

use bitcoin::{BlockHash, OutPoint, ScriptBuf};
use futures::future::join_all;

use crate::{
    SyncError,
    index::{BlockTransactions, Index, compute_txids},
    state::{Shared, State},
};

/// The view reads one block at a time, so a replay that reads more reaches it however fast blocks arrive.
const MAX_CONCURRENT_BLOCK_COUNT: usize = 4;

#[derive(Clone, Debug, Default)]
pub(crate) struct Replay {
    pub index: Index,
    pub next_height: u32,
    /// The hash of the last applied block.
    pub parent_hash: Option<BlockHash>,
}

pub(crate) struct FetchedBlock {
    hash: BlockHash,
    parent_hash: BlockHash,
    transactions: BlockTransactions,
}

impl Replay {
    /// Returns a replay that watches `roots` from the block at `first_height`.
    pub fn new(first_height: u32, roots: &[OutPoint]) -> Self {
        let mut replay = Self {
            next_height: first_height,
            ..Self::default()
        };
        for outpoint in roots {
            replay.index.insert_root(*outpoint);
        }
        replay
    }

    /// Tells whether the last applied block is the tip of `state`. Fails if it can never be.
    pub fn is_at_tip(&self, state: &State) -> Result<bool, SyncError> {
        if self.parent_hash.is_some() && self.parent_hash == state.get_tip_hash() {
            Ok(true)
        } else if self.next_height > state.height {
            Err(SyncError::Reorganized)
        } else {
            Ok(false)
        }
    }

    pub fn apply_block(
        &mut self,
        block: &FetchedBlock,
        wallet_scripts: &[ScriptBuf],
    ) -> Result<(), SyncError> {
        if (self.parent_hash).is_some_and(|hash| hash != block.parent_hash) {
            return Err(SyncError::Reorganized);
        }
        (self.index).connect_block(&block.transactions, self.next_height, wallet_scripts);
        (self.next_height, self.parent_hash) = (self.next_height + 1, Some(block.hash));
        Ok(())
    }
}

/// Reads the blocks from `first_height` on, and only that one if `is_retry`.
pub(crate) async fn fetch_blocks(
    shared: &Shared,
    first_height: u32,
    is_retry: bool,
) -> Vec<Result<FetchedBlock, SyncError>> {
    // A light voter reads ahead in its cache, and decodes one block at a time.
    let last_height = match is_retry || shared.light.is_some() {
        true => first_height,
        false => shared.state.read().height.max(first_height),
    };
    let heights = (first_height..=last_height).take(MAX_CONCURRENT_BLOCK_COUNT);
    join_all(heights.map(|height| fetch_block(shared, height))).await
}

async fn fetch_block(shared: &Shared, height: u32) -> Result<FetchedBlock, SyncError> {
    let prune_height = shared.state.read().prune_height;
    if height < prune_height {
        return Err(SyncError::Pruned {
            height,
            prune_height,
        });
    }
    let hash = shared.get_block_hash(height).await?;
    let block = shared.get_block(hash).await?;
    Ok(FetchedBlock {
        hash,
        parent_hash: block.header.prev_blockhash,
        transactions: compute_txids(block),
    })
}
