//! The task that finds the wallet's outputs from before the index's first block. `scantxoutset`
//! takes minutes and serves one caller at a time, so nothing else waits for it.

use crate::{
    SyncError,
    replay::{Replay, fetch_block},
    state::{Shared, compute_retry_delay, record_error},
};

/// Scans whenever the wallet is unknown, until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    let mut failure_count = 0;
    loop {
        (shared.wait_for(|state| (!shared.is_wallet_known(state)).then_some(()))).await;
        let error = scan_wallet(shared).await.err();
        failure_count = error.as_ref().map_or(0, |_| failure_count + 1);
        let task = "the scan for the wallet's outputs";
        record_error(&mut shared.state.write().wallet_error, error, task);
        // Either outcome ends the grace period of a starting view.
        shared.sync_wakeup.notify_one();
        match failure_count {
            0 => shared.announce_change(),
            _ => tokio::time::sleep(compute_retry_delay(failure_count)).await,
        }
    }
}

async fn scan_wallet(shared: &Shared) -> Result<(), SyncError> {
    let scripts = &shared.config.wallet_scripts;
    shared.wait_until_current().await;
    let scan = shared.rpc.scan_scripts(scripts).await?;
    shared.wait_until_current().await;
    let mut replay = Replay {
        next_height: scan.tip_height.saturating_add(1),
        parent_hash: Some(scan.tip_hash),
        ..Replay::default()
    };
    replay.index.wallet.extend(scan.outputs);
    loop {
        {
            let mut state = shared.state.write();
            if replay.is_at_tip(&state)? {
                state.index.wallet.extend(replay.index.wallet);
                let height = state.height;
                state.index.update_balances(height);
                state.wallet_scan_height = Some(scan.tip_height);
                return Ok(());
            }
        }
        replay.apply_block(&fetch_block(shared, replay.next_height).await?, scripts)?;
    }
}
