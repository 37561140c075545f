//! The search for the spends of outpoints that were already spent when they were first watched.
//!
//! bitcoind has no index of spends, so the search reads blocks. A recent spend has deadlines and an
//! old one has none, and a peer can name an outpoint that is years old. So each window of recent
//! blocks has its own worker, which passes what it does not find to the next larger window, and
//! none of them delays the tracking of the tip.

use std::collections::VecDeque;

use bitcoin::OutPoint;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    SearchStage, SyncError,
    replay::{Replay, fetch_blocks},
    state::{Shared, State, compute_retry_delay, record_error},
};

pub(crate) const WINDOW_BLOCK_COUNTS: [u32; WINDOW_COUNT] = [16, 256, 4096, 65536, u32::MAX];
const WINDOW_COUNT: usize = 5;
/// The windows that cover the default contest delay.
const RECENT_WINDOW_COUNT: usize = 2;

/// `State` is locked before `windows`.
#[derive(Debug, Default)]
pub(crate) struct Rescans {
    pub windows: [Mutex<Window>; WINDOW_COUNT],
    wakeups: [Notify; WINDOW_COUNT],
}

#[derive(Debug, Default)]
pub(crate) struct Window {
    /// The outpoints of the next job.
    pub queue: Vec<OutPoint>,
    /// The worker serves the first job, and moves one that fails to the end.
    pub jobs: VecDeque<Job>,
    error: Option<SyncError>,
}

/// One pass over the blocks from `first_height` to the tip.
#[derive(Clone, Debug)]
pub(crate) struct Job {
    pub targets: Vec<OutPoint>,
    pub first_height: u32,
    pub replay: Replay,
}

#[derive(Default)]
pub(crate) struct RescanSummary {
    pub remaining_block_count: u64,
    pub has_recent_job: bool,
    pub error: Option<SyncError>,
}

impl Rescans {
    /// Queues the searches that the server's answers have not ended.
    pub fn queue_searches(&self, state: &mut State) {
        let targets = (state.searches.iter_mut())
            .filter(|(_, search)| !search.is_queued && search.stage != SearchStage::Pending)
            .map(|(outpoint, search)| {
                search.is_queued = true;
                *outpoint
            });
        self.queue_targets(0, targets.collect());
    }

    /// Queues a `job` that starts near the tip.
    pub fn queue_job(&self, job: Job) {
        self.windows[0].lock().jobs.push_back(job);
        self.wakeups[0].notify_one();
    }

    pub fn summarize(&self, state: &State) -> RescanSummary {
        let mut summary = RescanSummary::default();
        for (window_index, window) in self.windows.iter().enumerate() {
            let window = window.lock();
            let count_blocks = |job: &Job| u64::from(state.get_depth(job.replay.next_height));
            summary.remaining_block_count += window.jobs.iter().map(count_blocks).sum::<u64>();
            summary.has_recent_job |= window_index < RECENT_WINDOW_COUNT
                && window.error.is_none()
                && !(window.jobs.is_empty() && window.queue.is_empty());
            summary.error = summary.error.or(window.error.clone());
        }
        summary
    }

    fn queue_targets(&self, window_index: usize, targets: Vec<OutPoint>) {
        if !targets.is_empty() {
            self.windows[window_index].lock().queue.extend(targets);
            self.wakeups[window_index].notify_one();
        }
    }
}

/// Serves the windows until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    let serve_window = async |window_index| {
        Worker {
            shared,
            window_index,
        }
        .serve_jobs()
        .await
    };
    join_all((0..WINDOW_COUNT).map(serve_window)).await;
}

struct Worker<'a> {
    shared: &'a Shared,
    window_index: usize,
}

impl Worker<'_> {
    async fn serve_jobs(&self) {
        let (shared, mut failure_count) = (self.shared, 0);
        loop {
            // The window's bounds depend on the tip.
            (shared.wait_for(|state| shared.is_fresh(state).then_some(()))).await;
            if !self.start_job() {
                self.get_window().lock().error = None;
                shared.rescans.wakeups[self.window_index].notified().await;
                continue;
            }
            let Err(error) = self.run_first_job().await else {
                failure_count = 0;
                shared.announce_change();
                continue;
            };
            // Each applied block clears the error, and only failures without progress lengthen the delay.
            let has_progress = self.get_window().lock().error.is_none();
            if has_progress {
                failure_count = 0;
            }
            // A delay after each isolated RPC error would add up over the blocks of a window.
            let is_retried_at_once = has_progress && matches!(error, SyncError::Rpc(_));
            self.postpone_first_job(error);
            shared.announce_progress();
            if is_retried_at_once {
                continue;
            }
            failure_count += 1;
            tokio::time::sleep(compute_retry_delay(failure_count)).await;
        }
    }

    fn get_window(&self) -> &Mutex<Window> {
        &self.shared.rescans.windows[self.window_index]
    }

    /// Turns the queue into a job, and tells whether there is any job.
    fn start_job(&self) -> bool {
        let state = self.shared.state.read();
        let mut window = self.get_window().lock();
        let targets = std::mem::take(&mut window.queue);
        if !targets.is_empty() {
            let first_height = match WINDOW_BLOCK_COUNTS[self.window_index] {
                u32::MAX => 0,
                block_count => {
                    (state.height.saturating_sub(block_count - 1)).max(state.prune_height)
                }
            };
            let replay = Replay::new(first_height.min(state.height), &targets);
            window.jobs.push_back(Job {
                targets,
                first_height: replay.next_height,
                replay,
            });
        }
        !window.jobs.is_empty()
    }

    async fn run_first_job(&self) -> Result<(), SyncError> {
        while let Some(height) = self.select_next_height()? {
            let is_retry = self.get_window().lock().error.is_some();
            for block in fetch_blocks(self.shared, height, is_retry).await {
                let mut window = self.get_window().lock();
                window.jobs[0].replay.apply_block(&block?, &[])?;
                window.error = None;
            }
            self.shared.announce_progress();
        }
        Ok(())
    }

    /// Returns the next block that the first job needs, or else completes the job.
    fn select_next_height(&self) -> Result<Option<u32>, SyncError> {
        let mut state = self.shared.state.write();
        let mut window = self.get_window().lock();
        let Job {
            targets,
            first_height,
            replay,
        } = &mut window.jobs[0];
        // A look-up or a new block may have ended a search, or bounded it.
        targets.retain(|outpoint| {
            state
                .searches
                .get(outpoint)
                .is_some_and(|search| search.is_queued)
        });
        let min_height = (targets
            .iter()
            .map(|outpoint| state.get_search_start(outpoint)))
        .min();
        if let Some(min_height) = min_height.map(|height| height.min(state.height)) {
            if min_height > replay.next_height {
                (*first_height, *replay) = (min_height, Replay::new(min_height, targets));
            }
            if !replay.is_at_tip(&state)? {
                return Ok(Some(replay.next_height));
            }
        }
        if let Some(job) = window
            .jobs
            .pop_front()
            .filter(|job| !job.targets.is_empty())
        {
            self.complete_job(&mut state, job);
        }
        Ok(None)
    }

    /// Adds what `job` found to the view, and passes on the targets that older blocks may have.
    fn complete_job(&self, state: &mut State, job: Job) {
        state.index.merge(job.replay.index);
        state.remove_finished_searches();
        let mut remaining = Vec::new();
        for outpoint in job.targets {
            match state.searches.get(&outpoint) {
                Some(_) if state.get_search_start(&outpoint) < job.first_height => {
                    remaining.push(outpoint)
                }
                _ => drop(state.searches.remove(&outpoint)),
            }
        }
        // The last window starts at height 0, so nothing remains after it.
        (self.shared.rescans).queue_targets(self.window_index + 1, remaining);
    }

    /// Keeps the first job's progress for a later attempt. The targets that do not depend on its
    /// failed block get another job.
    fn postpone_first_job(&self, error: SyncError) {
        let state = self.shared.state.read();
        let mut window = self.get_window().lock();
        if let Some(mut job) = window.jobs.pop_front() {
            let failed_height = match error {
                SyncError::Pruned { prune_height, .. } => prune_height - 1,
                _ => job.replay.next_height,
            };
            let is_reorganized = matches!(error, SyncError::Reorganized);
            // The start of a window moves above the pruned blocks.
            let is_restarted = is_reorganized
                || (matches!(error, SyncError::Pruned { .. })
                    && self.window_index + 1 < WINDOW_COUNT);
            let is_independent = |outpoint: &mut OutPoint| {
                is_restarted || state.get_search_start(outpoint) > failed_height
            };
            window
                .queue
                .extend(job.targets.extract_if(.., is_independent));
            window.jobs.push_back(job);
        }
        record_error(
            &mut window.error,
            Some(error),
            "the search for a channel's closing transaction",
        );
    }
}
