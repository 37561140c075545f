//! What a view still lacks, and the task that logs it.

use std::{fmt, time::Duration};

use crate::{
    SearchStage, SyncError,
    state::{Search, Shared},
};

const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// What a view still lacks.
#[derive(Clone, Debug)]
pub struct SyncProgress {
    /// Whether the view includes a recent tip of the server.
    pub is_fresh: bool,
    /// Whether the view has all outputs of the tracked scripts.
    pub is_wallet_known: bool,
    /// The watched outpoints whose history is not in the view yet.
    pub searched_outpoint_count: usize,
    /// The blocks that the started searches have yet to read.
    pub remaining_block_count: u64,
    /// Whether a look-up, or a search of the last 256 blocks, is in progress and has not failed.
    pub is_searching_recent_blocks: bool,
    /// Why the view cannot follow the server's tip.
    pub tip_error: Option<SyncError>,
    /// Why a search or the wallet scan is stuck.
    pub search_error: Option<SyncError>,
}

impl fmt::Display for SyncProgress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let wallet = match self.is_wallet_known {
            true => "scanned",
            false => "not scanned yet",
        };
        write!(
            formatter,
            "ledger: {} funding outputs to find, {} blocks to search, wallet {wallet}",
            self.searched_outpoint_count, self.remaining_block_count
        )?;
        match self.tip_error.as_ref().or(self.search_error.as_ref()) {
            // The server chooses some of this text.
            Some(error) => write!(
                formatter,
                "; {}",
                error.to_string().replace(char::is_control, " ")
            ),
            None => Ok(()),
        }
    }
}

impl SyncProgress {
    pub(crate) fn measure(shared: &Shared) -> Self {
        let state = shared.state.read();
        let rescans = shared.rescans.summarize(&state);
        let is_pending = |search: &Search| search.stage == SearchStage::Pending;
        let lookup_error = (state.lookup_error.clone()).filter(|_| !state.searches.is_empty());
        Self {
            is_fresh: shared.is_fresh(&state),
            is_wallet_known: shared.is_wallet_known(&state),
            searched_outpoint_count: state.searches.len(),
            remaining_block_count: rescans.remaining_block_count,
            is_searching_recent_blocks: rescans.has_recent_job
                || state.searches.values().any(is_pending),
            tip_error: state.tip_error.clone(),
            search_error: (rescans.error)
                .or(state.wallet_error.clone())
                .or(lookup_error),
        }
    }
}

/// Logs each change of a rescan or a wallet scan in progress, until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    let mut logged_line = None;
    loop {
        tokio::time::sleep(LOG_INTERVAL).await;
        let progress = SyncProgress::measure(shared);
        let is_busy = progress.remaining_block_count > 0 || !progress.is_wallet_known;
        let line = is_busy.then(|| progress.to_string());
        if line != logged_line {
            tracing::info!("{progress}");
        }
        logged_line = line;
    }
}
