//! The task that finds the wallet's outputs from before the index's first block. `scantxoutset`
//! takes minutes and serves one caller at a time, so nothing else waits for it. While it fails or
//! is slow, the blocks are searched too.

use std::time::Duration;

use bitcoin::OutPoint;

use crate::{
    SyncError,
    index::WalletEntry,
    replay::{Replay, fetch_blocks},
    rescan::WINDOW_BLOCK_COUNTS,
    state::{Shared, compute_retry_delay, record_error},
};

/// How long a scan that has not failed runs alone.
const BLOCK_SEARCH_DELAY: Duration = Duration::from_secs(30);

/// Scans whenever the wallet is unknown, until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    loop {
        (shared.wait_for(|state| (!shared.is_wallet_known(state)).then_some(()))).await;
        tokio::select! {
            biased;
            () = scan_repeatedly(shared) => {}
            () = search_blocks(shared) => {}
        }
        record_outcome(shared, None);
    }
}

fn record_outcome(shared: &Shared, error: Option<SyncError>) {
    let task = "the scan for the wallet's outputs";
    record_error(&mut shared.state.write().wallet_error, error, task);
    // Either outcome ends the grace period of a starting view.
    shared.sync_wakeup.notify_one();
    shared.announce_progress();
}

async fn scan_repeatedly(shared: &Shared) {
    let mut failure_count = 0;
    while let Err(error) = scan_wallet(shared).await {
        record_outcome(shared, Some(error));
        failure_count += 1;
        tokio::time::sleep(compute_retry_delay(failure_count)).await;
    }
}

async fn scan_wallet(shared: &Shared) -> Result<(), SyncError> {
    shared.wait_until_current().await;
    let scan = shared
        .rpc
        .scan_scripts(&shared.config.wallet_scripts)
        .await?;
    shared.wait_until_current().await;
    let mut replay = Replay {
        next_height: scan.tip_height.saturating_add(1),
        parent_hash: Some(scan.tip_hash),
        ..Replay::default()
    };
    replay.index.wallet.extend(scan.outputs);
    merge_at_tip(shared, &mut replay, Some(scan.tip_height)).await
}

/// Adds the outputs of ever larger windows of recent blocks. Returns once a window has all blocks.
async fn search_blocks(shared: &Shared) {
    let failure = shared.wait_for(|state| state.wallet_error.as_ref().map(drop));
    drop(tokio::time::timeout(BLOCK_SEARCH_DELAY, failure).await);
    for block_count in WINDOW_BLOCK_COUNTS {
        shared.wait_until_current().await;
        let first_height = {
            let state = shared.state.read();
            (state.height.saturating_sub(block_count - 1)).max(state.prune_height)
        };
        let (mut replay, mut failure_count) = (Replay::new(first_height, &[]), 0);
        let scan_height = (first_height == 0).then_some(0);
        let mut failed_height = first_height;
        while let Err(error) = merge_at_tip(shared, &mut replay, scan_height).await {
            // Only failures without progress lengthen the delay.
            if std::mem::replace(&mut failed_height, replay.next_height) < replay.next_height {
                failure_count = 0;
            }
            if matches!(error, SyncError::Reorganized) {
                replay = Replay::new(first_height, &[]);
            }
            failure_count += 1;
            tokio::time::sleep(compute_retry_delay(failure_count)).await;
        }
        if scan_height.is_some() {
            return;
        }
    }
    // On a pruned ledger only the scan finds the rest.
    std::future::pending().await
}

/// Advances `replay` to the tip and adds its outputs to the view. With `scan_height` they are all.
async fn merge_at_tip(
    shared: &Shared,
    replay: &mut Replay,
    scan_height: Option<u32>,
) -> Result<(), SyncError> {
    let first_height = replay.next_height;
    loop {
        {
            let mut state = shared.state.write();
            if replay.is_at_tip(&state)? {
                let height = state.height;
                state.index.wallet.append(&mut replay.index.wallet);
                state.index.update_balances(height);
                state.wallet_scan_height = scan_height;
                shared.announce_change();
                return Ok(());
            }
        }
        let height = replay.next_height;
        for block in fetch_blocks(shared, height, height == first_height).await {
            replay.apply_block(&block?, &shared.config.wallet_scripts)?;
        }
    }
}

/// See [`crate::ChainTracker::import_wallet_outputs`].
pub(crate) async fn import_outputs(shared: &Shared, outpoints: &[OutPoint]) {
    let mut outpoints = outpoints.to_vec();
    outpoints.retain(|outpoint| !shared.state.read().index.wallet.contains_key(outpoint));
    let answers = shared.rpc.query_unspent_outputs(&outpoints).await;
    let mut state = shared.state.write();
    let (height, output_count) = (state.height, state.index.wallet.len());
    for (outpoint, answer) in outpoints.into_iter().zip(answers) {
        // The index would miss a spend in a block that it has applied since the answer.
        if let Ok(Some(unspent)) = answer
            && state.get_tip_hash() == Some(unspent.tip_hash)
            && let Some(script_index) = shared.config.find_script(&unspent.output.script_pubkey)
        {
            let entry = WalletEntry {
                script_index,
                value: unspent.output.value,
                height: (height + 1).saturating_sub(unspent.depth),
                spend_height: None,
                is_coinbase: unspent.is_coinbase,
            };
            state.index.wallet.insert(outpoint, entry);
        }
    }
    if state.index.wallet.len() > output_count {
        state.index.update_balances(height);
        shared.announce_change();
    }
}
