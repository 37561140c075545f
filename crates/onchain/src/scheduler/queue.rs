//! The queue that runs passes in order of deadline, and repeats them.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_ledger::{FinalView, LedgerView};
use lnquorum_protocol::Slot;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{Entry, MIN_RETRY_DELAY, Priority, ResolutionTask, Scheduler, Table};
use crate::resolver::{Pass, PassCache, Progress};
use crate::{CloseReason, OnChainError};

const MAX_CONCURRENT_PASS_COUNT: usize = 256;
/// The rest of the passes are reserved for channels that have funds at risk and have not failed.
const MAX_BACKGROUND_PASS_COUNT: usize = 192;
/// How often a channel with unconfirmed transactions is checked for an eviction or a fee rise.
const MEMPOOL_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);

impl Priority {
    fn get_max_pass_count(&self) -> usize {
        match self.is_settled || self.failure_count > 0 {
            true => MAX_BACKGROUND_PASS_COUNT,
            false => MAX_CONCURRENT_PASS_COUNT,
        }
    }
}

impl Scheduler {
    /// Runs passes until the future is dropped.
    pub async fn run(self: Arc<Self>) {
        let mut changes = self.chain_tracker.subscribe_changes();
        changes.mark_changed();
        let mut passes = JoinSet::new();
        loop {
            let next_timer = self.start_passes(&mut passes);
            tokio::select! {
                biased;
                Ok(()) = changes.changed() => {
                    self.update_free_outputs();
                    self.check_spends();
                    if self.config.has_current_states {
                        self.check_deadlines();
                    }
                }
                Some(result) = passes.join_next() => {
                    // A pass that panicked would leave its channel unwatched.
                    result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
                }
                () = self.wakeup.notified() => {}
                () = tokio::time::sleep_until(next_timer) => {}
            }
        }
    }

    /// Runs a new pass on every closing channel, and returns the number of channels whose pass failed.
    pub async fn resolve_closing_channels(&self) -> u32 {
        self.check_spends();
        let expected_counts = {
            let table = self.table.lock();
            Vec::from_iter(table.closing_slots.iter().filter_map(|&slot| {
                let task = table.entries.get(&slot)?.task.as_ref()?;
                let pending_count = u64::from(task.is_due) + u64::from(task.cache.is_none());
                Some((slot, task.finished_pass_count + pending_count))
            }))
        };
        let mut failing_count = 0;
        for (slot, expected_count) in expected_counts {
            loop {
                let pass_finished = self.pass_finished.notified();
                if let Some(task) = self.table.lock().get_task(slot)
                    && (task.is_final || task.finished_pass_count >= expected_count)
                {
                    failing_count += u32::from(task.failure_count > 0);
                    break;
                }
                pass_finished.await;
            }
        }
        failing_count
    }

    /// Queues a pass. `reason` counts only if the channel was not closing.
    pub(super) fn schedule_pass(&self, table: &mut Table, slot: Slot, reason: CloseReason) {
        let Some(entry) = table.entries.get_mut(&slot) else {
            return;
        };
        table.closing_slots.insert(slot);
        let task = entry
            .task
            .get_or_insert_with(|| Box::new(ResolutionTask::new(reason)));
        if task.is_final || std::mem::replace(&mut task.is_due, true) || task.cache.is_none() {
            return;
        }
        let deadline = self.compute_deadline(table, slot, &self.backend.get_limits());
        let deadline = deadline.map(|deadline| deadline.claim_height);
        let priority = self.compute_priority(&table.entries[&slot], deadline);
        table.queue.insert((priority, slot, deadline));
        self.wakeup.notify_one();
    }

    fn compute_priority(&self, entry: &Entry, htlc_deadline: Option<u32>) -> Priority {
        let task = entry.task.as_deref();
        let status = task.and_then(|task| task.status.as_ref());
        let mut priority = Priority {
            is_settled: status.is_some_and(|status| status.is_resolved),
            failure_count: task.map_or(0, |task| task.failure_count),
            deadline: htlc_deadline.unwrap_or(u32::MAX),
        };
        if let Some(spend) = self
            .chain_tracker
            .get_spend(&entry.funding_outpoint)
            .into_found()
            && let Some(height) = self.chain_tracker.get_height()
            && let Some(channel) = &entry.record.state.channel
            && (channel
                .setup
                .context
                .extract_commitment_number(&spend.transaction))
            .is_some_and(|number| number < channel.history.count)
        {
            let view = FinalView {
                ledger: &self.chain_tracker,
                depth: 1,
                wallet_script: self.backend.get_cluster().wallet_script(),
            };
            let delay = u32::from(channel.parameters().get_contest_delay(Side::Remote));
            priority.is_settled = view.is_breach_settled(&spend.transaction);
            priority.deadline =
                (priority.deadline).min((height + delay).saturating_sub(spend.depth));
        }
        priority
    }

    /// Starts queued passes up to the concurrency limit, and returns when the next timer is due.
    fn start_passes(self: &Arc<Self>, passes: &mut JoinSet<()>) -> Instant {
        let (mut table, now) = (self.table.lock(), Instant::now());
        while let Some(&(_, slot)) = table.timers.first().filter(|(due, _)| *due <= now) {
            table.timers.pop_first();
            self.schedule_pass(&mut table, slot, CloseReason::Requested);
        }
        while let Some(&(priority, slot, deadline)) = table.queue.first()
            && table.load_count == 0
            && passes.len() < priority.get_max_pass_count()
        {
            table.queue.pop_first();
            let Some(task) = table.get_task(slot) else {
                continue;
            };
            let Some(mut cache) = task.cache.take() else {
                continue;
            };
            (task.is_due, task.has_unreported_offer) = (false, false);
            let (scheduler, reason, waiters) =
                (self.clone(), task.reason, std::mem::take(&mut task.waiters));
            passes.spawn(async move {
                let result = Pass {
                    scheduler: &scheduler,
                    slot,
                    reason,
                    deadline,
                    cache: &mut cache,
                }
                .run()
                .await;
                let reply = result.clone().map(|progress| progress.spending_txid);
                for waiter in waiters {
                    // The caller may have stopped waiting.
                    let _ = waiter.send(reply.clone());
                }
                scheduler.finish_pass(slot, cache, result);
            });
        }
        table
            .timers
            .first()
            .map_or(now + MEMPOOL_CHECK_INTERVAL, |(due, _)| *due)
    }

    fn finish_pass(&self, slot: Slot, cache: PassCache, result: Result<Progress, OnChainError>) {
        let mut table = self.table.lock();
        let Table {
            entries, timers, ..
        } = &mut *table;
        let Some(Entry {
            task: Some(task), ..
        }) = entries.get_mut(&slot)
        else {
            return;
        };
        task.finished_pass_count += 1;
        self.pass_finished.notify_waiters();
        task.status = cache.status.clone();
        task.cache = Some(cache);
        task.abandoned_value_at_risk_sat = None;
        let delay = match result {
            Err(OnChainError::NotWorthFee { value_at_risk_sat }) => {
                (task.abandoned_value_at_risk_sat, task.failure_count) =
                    (Some(value_at_risk_sat), 0);
                None
            }
            Err(OnChainError::AwaitingBlock(_)) => {
                task.failure_count = 0;
                None
            }
            Ok(progress) => {
                task.retry_delay = MIN_RETRY_DELAY;
                task.is_final = progress.is_final && !task.has_unreported_offer;
                task.failure_count = 0;
                if task.is_final {
                    // The outpoint stays watched, so that a restart finds its spend in the index.
                    task.cache = None;
                    task.waiters
                        .drain(..)
                        .for_each(|waiter| drop(waiter.send(Ok(progress.spending_txid))));
                }
                progress
                    .has_unconfirmed_transactions
                    .then_some(MEMPOOL_CHECK_INTERVAL)
            }
            Err(error) => {
                task.failure_count = task.failure_count.saturating_add(1);
                let delay = task.retry_delay;
                task.retry_delay = MAX_RETRY_DELAY.min(delay * 2);
                if task.retry_delay == MAX_RETRY_DELAY && delay < MAX_RETRY_DELAY {
                    tracing::warn!(slot, %error, "on-chain resolution keeps failing; retrying");
                } else {
                    tracing::debug!(slot, %error, "on-chain resolution failed; retrying");
                }
                Some(delay)
            }
        };
        if let Some(due) =
            std::mem::replace(&mut task.timer, delay.map(|delay| Instant::now() + delay))
        {
            timers.remove(&(due, slot));
        }
        timers.extend(task.timer.map(|due| (due, slot)));
        if std::mem::take(&mut task.is_due) {
            self.schedule_pass(&mut table, slot, CloseReason::Requested);
        }
    }
}
