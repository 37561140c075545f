//! The number of steps in flight that keeps the cluster busy without a long queue.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The steps that may queue, in addition to those that the links and disks hold. It covers the
/// reference load at the moment when a needed voter turns 300 ms slow.
pub(super) const NORMAL_QUEUED_STEP_COUNT: usize = 256;
const MIN_QUEUED_STEP_COUNT: usize = 32;

/// How long steps may queue in an overload. With less, the cluster stays far below its capacity.
const QUEUE_DELAY: Duration = Duration::from_millis(100);

/// The fraction of the capacity up to which the backlog adds to the load of the new HTLCs.
const BACKGROUND_UTILIZATION: f64 = 0.5;

/// The steps of a forward that shares none with another.
const STEPS_PER_FORWARD: f64 = 7.0;

/// A backlog has more HTLCs than this, and than the cluster forwards in [`MIN_BACKLOG_DURATION`].
const MIN_BACKLOG_HTLC_COUNT: usize = 512;
const MIN_BACKLOG_DURATION: Duration = Duration::from_secs(2);

const INTERVAL: Duration = Duration::from_millis(250);
const INTERVAL_COUNT: usize = 8;

/// Estimates the bandwidth-delay product of the cluster from the steps of the last two seconds.
#[derive(Default)]
pub(super) struct StepWindow {
    /// Oldest first. The last one is incomplete.
    intervals: VecDeque<Interval>,
    steps_per_s: f64,
    /// The duration of a step that does not queue.
    base_duration: Duration,
    /// The lowest `base_duration` since the backlog began.
    min_base_duration: Duration,
    /// The highest step rate over all `intervals` since the backlog began, which is the capacity.
    peak_steps_per_s: f64,
    /// The mean duration of the steps of the last complete interval.
    mean_duration: Duration,
    /// The rate of the peers' new HTLCs in that interval.
    arrivals_per_s: f64,
}

struct Interval {
    started_at: Instant,
    step_count: u32,
    arrival_count: usize,
    min_duration: Duration,
    total_duration: Duration,
    /// Whether the active steps were ever fewer than the forward limit.
    had_free_capacity: bool,
}

impl StepWindow {
    /// Returns the number of steps in flight below which new work is admitted.
    pub fn get_size(&self, has_backlog: bool) -> usize {
        let queued_count = self.count_steps(QUEUE_DELAY);
        self.count_steps(self.base_duration) + queued_count.max(get_min_queued_count(has_backlog))
    }

    /// Returns the larger size below which an overloaded node forwards the HTLCs of a commitment that it must
    /// hold anyway. Half of their cost is spent, so they precede the admission of another channel.
    pub fn get_forward_limit(&self, has_backlog: bool) -> usize {
        self.get_size(has_backlog) * 3 / 2 + MIN_QUEUED_STEP_COUNT
    }

    /// Returns how many HTLCs can wait without being a backlog.
    pub fn get_max_queued_htlc_count(&self) -> usize {
        let step_count = self.peak_steps_per_s * MIN_BACKLOG_DURATION.as_secs_f64();
        ((step_count / STEPS_PER_FORWARD) as usize).max(MIN_BACKLOG_HTLC_COUNT)
    }

    /// Tells whether HTLCs arrive faster than the cluster has forwarded them since the backlog began.
    pub fn is_demand_above_capacity(&self) -> bool {
        self.arrivals_per_s * STEPS_PER_FORWARD > self.peak_steps_per_s
    }

    pub fn get_mean_duration(&self) -> Duration {
        self.mean_duration
    }

    pub fn count_arrivals(&mut self, htlc_count: usize) {
        if let Some(last) = self.intervals.back_mut() {
            last.arrival_count += htlc_count;
        }
    }

    /// Returns the smaller size below which the backlog is admitted without a new HTLC. It
    /// allows a short queue, or [`BACKGROUND_UTILIZATION`] if typical steps are far slower than the shortest.
    pub fn get_background_size(&self) -> usize {
        let queued_count = self.count_steps(self.min_base_duration.min(QUEUE_DELAY) / 2);
        let short_queue_size =
            self.count_steps(self.min_base_duration) + queued_count.max(MIN_QUEUED_STEP_COUNT / 4);
        let target_steps_per_s = BACKGROUND_UTILIZATION * self.peak_steps_per_s;
        short_queue_size
            .max((target_steps_per_s * self.mean_duration.as_secs_f64()).round() as usize)
    }

    /// Records a step that finished at `now`, and left `active_count` others. Returns whether the estimates
    /// have been updated.
    pub fn add_step(
        &mut self,
        duration: Duration,
        active_count: usize,
        has_backlog: bool,
        now: Instant,
    ) -> bool {
        let had_free_capacity = active_count < self.get_forward_limit(has_backlog);
        match self.intervals.back_mut() {
            Some(last) if now - last.started_at < INTERVAL => {
                last.step_count += 1;
                last.total_duration += duration;
                last.min_duration = last.min_duration.min(duration);
                last.had_free_capacity |= had_free_capacity;
                false
            }
            _ => {
                self.update_estimate(has_backlog, now);
                self.intervals.push_back(Interval {
                    started_at: now,
                    step_count: 1,
                    arrival_count: 0,
                    min_duration: duration,
                    total_duration: duration,
                    had_free_capacity,
                });
                true
            }
        }
    }

    /// Returns the steps that finish in `duration`.
    pub fn count_steps(&self, duration: Duration) -> usize {
        (self.steps_per_s * duration.as_secs_f64()).round() as usize
    }

    /// Little's law, with the duration of the step that queued least.
    fn update_estimate(&mut self, has_backlog: bool, now: Instant) {
        if self.intervals.len() > INTERVAL_COUNT {
            self.intervals.pop_front();
        }
        let durations = self.intervals.iter().map(|interval| interval.min_duration);
        let Some((last, min_duration)) = self.intervals.back().zip(durations.min()) else {
            return;
        };
        self.steps_per_s = f64::from(last.step_count) / (now - last.started_at).as_secs_f64();
        self.arrivals_per_s = last.arrival_count as f64 / (now - last.started_at).as_secs_f64();
        self.mean_duration = last.total_duration / last.step_count;
        let step_count: u32 = (self.intervals.iter().map(|interval| interval.step_count)).sum();
        let mean_steps_per_s =
            f64::from(step_count) / (now - self.intervals[0].started_at).as_secs_f64();
        if !has_backlog || mean_steps_per_s > self.peak_steps_per_s {
            self.peak_steps_per_s = mean_steps_per_s;
        }
        if min_duration < self.base_duration || !self.is_delay_self_induced(has_backlog) {
            self.base_duration = min_duration;
        }
        if !has_backlog || self.base_duration < self.min_base_duration {
            self.min_base_duration = self.base_duration;
        }
    }

    /// Tells whether the queue that the window allows explains the recent durations. In an overload
    /// every step queues, and a window that followed the shortest one would grow without bound.
    fn is_delay_self_induced(&self, has_backlog: bool) -> bool {
        self.count_steps(QUEUE_DELAY) > get_min_queued_count(has_backlog)
            && (self.intervals.iter()).any(|interval| interval.had_free_capacity)
    }
}

fn get_min_queued_count(has_backlog: bool) -> usize {
    match has_backlog {
        true => MIN_QUEUED_STEP_COUNT,
        false => NORMAL_QUEUED_STEP_COUNT,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Finishes one step each millisecond. A phase has a step count, the steps' duration in
    /// milliseconds, and whether there is a backlog.
    fn build_window(phases: &[(u32, u64, bool)]) -> StepWindow {
        let (mut window, mut now) = (StepWindow::default(), Instant::now());
        for &(step_count, duration_ms, has_backlog) in phases {
            for _ in 0..step_count {
                now += Duration::from_millis(1);
                let duration = Duration::from_millis(duration_ms);
                window.add_step(duration, duration_ms as usize, has_backlog, now);
            }
        }
        window
    }

    #[test]
    fn size_follows_a_lasting_delay_but_not_a_short_one() {
        for has_backlog in [false, true] {
            for (step_count, expected_count) in [(0, 125), (1_000, 125), (3_000, 500)] {
                let window = build_window(&[(1_000, 125, false), (step_count, 500, has_backlog)]);
                assert_eq!(
                    window.get_size(false),
                    NORMAL_QUEUED_STEP_COUNT + expected_count
                );
            }
        }
    }

    #[test]
    fn backlog_shrinks_the_size_unless_the_links_are_long() {
        for (duration_ms, expected_size) in [(5, 105), (20, 120), (300, 400)] {
            let window = build_window(&[(1_000, duration_ms, false)]);
            assert_eq!(window.get_size(true), expected_size);
            assert!(window.get_background_size() < expected_size);
        }
    }

    #[test]
    fn size_does_not_follow_its_own_queue() {
        let window = build_window(&[(1_000, 20, false), (10_000, 115, true)]);
        assert_eq!(window.get_size(true), 120);
    }

    #[test]
    fn backlog_drains_at_half_the_capacity_without_following_its_own_queue() {
        let mut window = build_window(&[(1_000, 20, false), (10_000, 500, true)]);
        assert_eq!(window.get_background_size(), 500 / 2);
        let (mut now, mut steps_per_s) =
            (window.intervals.back().unwrap().started_at + INTERVAL, 0.0);
        // The cluster finishes 1,000 steps a second, and a step that does not queue takes 80 ms.
        for _ in 0..2_000 {
            let active_count = window.get_background_size();
            let duration = Duration::from_millis(active_count.max(80) as u64);
            now += duration / active_count as u32;
            window.add_step(duration, active_count, true, now);
            steps_per_s = active_count as f64 / duration.as_secs_f64();
        }
        assert_eq!(steps_per_s.round(), 500.0);
    }
}
