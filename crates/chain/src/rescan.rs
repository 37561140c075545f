//! The search for the spends of outpoints that were already spent when they were first watched.
//!
//! bitcoind has no index of spends, so the search reads blocks. A recent spend has deadlines and an
//! old one has none, and a hostile node can name an outpoint that is years old. So each window of
//! recent blocks has its own worker, which passes what it does not find to the next larger window,
//! and none of them delays the tracking of the tip.

use std::sync::atomic::{AtomicUsize, Ordering};

use bitcoin::OutPoint;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    RpcError,
    follower::Shared,
    index::{Index, compute_txids},
    synchronizer::RETRY_DELAY,
};

const WINDOW_BLOCK_COUNTS: [u32; 4] = [16, 256, 4096, u32::MAX];

/// An outpoint with the height of the block that created it.
pub(crate) type Target = (OutPoint, u32);

#[derive(Debug, Default)]
pub(crate) struct Rescans {
    /// One queue for each window.
    queues: [(Mutex<Vec<Target>>, Notify); WINDOW_BLOCK_COUNTS.len()],
    /// The targets that are queued or being searched.
    target_count: AtomicUsize,
}

impl Rescans {
    pub fn queue_targets(&self, targets: Vec<Target>) {
        self.queue_in_window(0, targets);
    }

    pub fn is_idle(&self) -> bool {
        self.target_count.load(Ordering::SeqCst) == 0
    }

    fn queue_in_window(&self, window_index: usize, targets: Vec<Target>) {
        if let Some((queue, wakeup)) = self
            .queues
            .get(window_index)
            .filter(|_| !targets.is_empty())
        {
            self.target_count.fetch_add(targets.len(), Ordering::SeqCst);
            queue.lock().extend(targets);
            wakeup.notify_one();
        }
    }
}

/// Serves the queues until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    join_all((0..WINDOW_BLOCK_COUNTS.len()).map(|window_index| serve_window(shared, window_index)))
        .await;
}

async fn serve_window(shared: &Shared, window_index: usize) {
    let rescans = &shared.rescans;
    let (queue, wakeup) = &rescans.queues[window_index];
    loop {
        wakeup.notified().await;
        let targets = std::mem::take(&mut *queue.lock());
        match scan_window(shared, &targets, WINDOW_BLOCK_COUNTS[window_index]).await {
            Ok(remaining) => rescans.queue_in_window(window_index + 1, remaining),
            Err(error) => {
                tracing::debug!(%error, "a rescan failed; retrying");
                tokio::time::sleep(RETRY_DELAY).await;
                rescans.queue_in_window(window_index, targets.clone());
            }
        }
        rescans
            .target_count
            .fetch_sub(targets.len(), Ordering::SeqCst);
        shared.wakeup.notify_one();
    }
}

/// Reads the last `block_count` blocks, adds the targets that they create or spend to the view, and
/// returns the others. A separate index collects the result, so a spent output never appears unspent.
async fn scan_window(
    shared: &Shared,
    targets: &[Target],
    block_count: u32,
) -> Result<Vec<Target>, RpcError> {
    let Some(oldest_height) = targets.iter().map(|(_, height)| *height).min() else {
        return Ok(Vec::new());
    };
    let tip_height = shared.state.read().height;
    let first_height = oldest_height.clamp(tip_height.saturating_sub(block_count - 1), tip_height);
    let mut index = Index::default();
    for (outpoint, _) in targets {
        index.insert_root(*outpoint);
    }
    let mut parent_hash = None;
    for height in first_height.. {
        let hash = shared.rpc.get_block_hash(height).await?;
        let block = shared.rpc.get_block(hash).await?;
        if parent_hash
            .replace(hash)
            .is_some_and(|parent| parent != block.header.prev_blockhash)
        {
            break;
        }
        index.connect_block(&compute_txids(block), height, &[]);
        let mut state = shared.state.write();
        if state.tip_hash == Some(hash) {
            index
                .entries
                .retain(|_, entry| entry.output.is_some() || entry.spend.is_some());
            let is_remaining = |(outpoint, height): &Target| {
                *height < first_height && !index.entries.contains_key(outpoint)
            };
            let remaining = targets.iter().copied().filter(is_remaining).collect();
            if !index.entries.is_empty() {
                state.index.merge(index);
                shared.changes.send_replace(());
            }
            return Ok(remaining);
        }
        if height >= state.height {
            break;
        }
    }
    Err(RpcError::Unreachable(
        "the chain was reorganized during a rescan".into(),
    ))
}
