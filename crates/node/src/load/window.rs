//! The number of steps in flight that keeps the cluster busy without a long queue.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The steps that may queue, in addition to those that the links and disks hold. It covers the
/// reference load at the moment when a needed voter turns 300 ms slow.
pub(super) const NORMAL_QUEUED_STEP_COUNT: usize = 256;
const MIN_QUEUED_STEP_COUNT: usize = 32;

/// In an overload, steps may queue for this multiple of their minimum duration, within the bounds
/// below. With less, a cluster behind links of 20 ms stays far below its capacity.
const QUEUE_DELAY_FACTOR: u32 = 4;
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(25);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

const INTERVAL: Duration = Duration::from_millis(250);
const INTERVAL_COUNT: usize = 8;

/// Estimates the bandwidth-delay product of the cluster from the steps of the last two seconds.
#[derive(Default)]
pub(super) struct StepWindow {
    /// Oldest first. The last one is incomplete.
    intervals: VecDeque<Interval>,
    steps_per_s: f64,
    unqueued_step_count: usize,
    queue_delay: Duration,
}

struct Interval {
    started_at: Instant,
    step_count: u32,
    min_duration: Duration,
}

impl StepWindow {
    /// Returns the number of steps in flight below which new work is admitted.
    pub fn get_size(&self, has_backlog: bool) -> usize {
        self.unqueued_step_count
            + match has_backlog {
                true => self.count_overload_steps(),
                false => self.count_overload_steps().max(NORMAL_QUEUED_STEP_COUNT),
            }
    }

    /// Returns the smaller size for work that only ends in refusals.
    pub fn get_background_size(&self) -> usize {
        self.unqueued_step_count + self.count_overload_steps() / 2
    }

    /// Records a step that finished at `now`.
    pub fn add_step(&mut self, duration: Duration, now: Instant) {
        match self.intervals.back_mut() {
            Some(last) if now - last.started_at < INTERVAL => {
                last.step_count += 1;
                last.min_duration = last.min_duration.min(duration);
            }
            _ => {
                self.update_estimate(now);
                self.intervals.push_back(Interval {
                    started_at: now,
                    step_count: 1,
                    min_duration: duration,
                });
            }
        }
    }

    /// Little's law, with the duration of the step that queued least.
    fn update_estimate(&mut self, now: Instant) {
        if self.intervals.len() > INTERVAL_COUNT {
            self.intervals.pop_front();
        }
        let durations = self.intervals.iter().map(|interval| interval.min_duration);
        if let Some((last, min_duration)) = self.intervals.back().zip(durations.min()) {
            self.steps_per_s = f64::from(last.step_count) / (now - last.started_at).as_secs_f64();
            self.unqueued_step_count = self.count_steps(min_duration);
            self.queue_delay =
                (min_duration * QUEUE_DELAY_FACTOR).clamp(MIN_QUEUE_DELAY, MAX_QUEUE_DELAY);
        }
    }

    fn count_overload_steps(&self) -> usize {
        self.count_steps(self.queue_delay)
            .max(MIN_QUEUED_STEP_COUNT)
    }

    /// Returns the steps that finish in `duration`.
    fn count_steps(&self, duration: Duration) -> usize {
        (self.steps_per_s * duration.as_secs_f64()).round() as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Finishes one step each millisecond.
    fn run_steps(window: &mut StepWindow, now: &mut Instant, step_count: u32, duration_ms: u64) {
        for _ in 0..step_count {
            *now += Duration::from_millis(1);
            window.add_step(Duration::from_millis(duration_ms), *now);
        }
    }

    #[test]
    fn size_follows_a_lasting_delay_but_not_a_short_one() {
        let (mut window, mut now) = (StepWindow::default(), Instant::now());
        run_steps(&mut window, &mut now, 1_000, 125);
        assert_eq!(window.get_size(false), NORMAL_QUEUED_STEP_COUNT + 125);
        run_steps(&mut window, &mut now, 1_000, 500);
        assert_eq!(window.get_size(false), NORMAL_QUEUED_STEP_COUNT + 125);
        run_steps(&mut window, &mut now, 2_000, 500);
        assert_eq!(window.get_size(false), NORMAL_QUEUED_STEP_COUNT + 500);
    }

    #[test]
    fn backlog_shrinks_the_size_unless_the_links_are_long() {
        for (duration_ms, expected_size) in [(5, 5 + MIN_QUEUED_STEP_COUNT), (20, 100), (300, 400)]
        {
            let (mut window, mut now) = (StepWindow::default(), Instant::now());
            run_steps(&mut window, &mut now, 1_000, duration_ms);
            assert_eq!(window.get_size(true), expected_size);
            assert!(window.get_background_size() < expected_size);
        }
    }
}
