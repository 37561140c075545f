//! The rate at which channels are warmed after a start. No I/O and no clock. See `journal/warming.md`.
//!
//! The steps that take a channel's ownership are all alike, and share every queue with the updates. So their
//! duration above its minimum is the delay that an update gets too.

use std::time::Duration;

use tokio::time::Instant;

/// Warming ends under any load: 100,000 channels take 42 minutes.
const MIN_SLOTS_PER_S: f64 = 40.0;
/// It takes about half of one core of a device for the points.
const MAX_SLOTS_PER_S: f64 = 1280.0;
const INITIAL_SLOTS_PER_S: f64 = 160.0;
const GROWTH_FACTOR: f64 = 1.25;
/// The rate changes after this time and this many steps.
const PERIOD: Duration = Duration::from_millis(100);
const MIN_SAMPLE_COUNT: usize = 5;
/// Steps queue if they take half as long again as the minimum, within these bounds. The upper one matters when
/// the reconnections have raised the minimum.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(3);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(25);
/// No channel starts while the steps in progress are more than this time's worth.
const MAX_BACKLOG_S: f64 = 1.0;

pub(crate) struct WarmingPace {
    slots_per_s: f64,
    running_step_count: usize,
    period_start: Option<Instant>,
    /// A step that started earlier says nothing about the current rate.
    decreased_at: Option<Instant>,
    durations: Vec<Duration>,
    /// The lowest median of any period.
    min_duration: Duration,
}

impl Default for WarmingPace {
    fn default() -> Self {
        Self {
            slots_per_s: INITIAL_SLOTS_PER_S,
            running_step_count: 0,
            period_start: None,
            decreased_at: None,
            durations: Vec::new(),
            min_duration: Duration::MAX,
        }
    }
}

impl WarmingPace {
    pub fn get_slots_per_s(&self) -> f64 {
        self.slots_per_s
    }

    pub fn has_backlog(&self) -> bool {
        self.running_step_count as f64 > self.slots_per_s * MAX_BACKLOG_S
    }

    pub fn start_step(&mut self) {
        self.running_step_count += 1;
    }

    /// Halves the rate if the period's steps have queued, and raises it unless an earlier queue still drains.
    pub fn end_step(&mut self, started_at: Instant, now: Instant, is_certified: bool) {
        self.running_step_count -= 1;
        if !is_certified || Some(started_at) < self.decreased_at {
            return;
        }
        self.durations.push(now - started_at);
        let period_start = *self.period_start.get_or_insert(now);
        if now - period_start < PERIOD || self.durations.len() < MIN_SAMPLE_COUNT {
            return;
        }
        self.durations.sort_unstable();
        let median = self.durations[self.durations.len() / 2];
        self.durations.clear();
        self.period_start = Some(now);
        let earlier_min_duration = self.min_duration;
        self.min_duration = earlier_min_duration.min(median);
        let max_delay = (self.min_duration / 2).clamp(MIN_QUEUE_DELAY, MAX_QUEUE_DELAY);
        if median - self.min_duration > max_delay || self.has_backlog() {
            self.slots_per_s = (self.slots_per_s / 2.0).max(MIN_SLOTS_PER_S);
            (self.decreased_at, self.period_start) = (Some(now), None);
        } else if earlier_min_duration.saturating_sub(median) <= max_delay {
            self.slots_per_s = (self.slots_per_s * GROWTH_FACTOR).min(MAX_SLOTS_PER_S);
        }
        tracing::trace!(?median, self.slots_per_s, "pacing the warming");
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Warms 20,000 channels through one queue that has room for `capacity_per_s` of them, and is busy for
    /// the first `backlog_s`. Returns the total time, and the longest wait of a step that started after 5 s.
    fn simulate_warming(capacity_per_s: f64, backlog_s: f64) -> (f64, f64) {
        const ROUND_TRIPS_S: f64 = 0.06;
        let (origin, mut pace) = (Instant::now(), WarmingPace::default());
        let to_instant = |time_s| origin + Duration::from_secs_f64(time_s);
        let (mut now_s, mut free_at_s, mut max_wait_s) = (0.0, backlog_s, 0.0);
        let (mut running, mut started_count) = (VecDeque::new(), 0);
        while started_count < 20_000 {
            while let Some((start_s, end_s)) = running.pop_front_if(|(_, end_s)| *end_s <= now_s) {
                pace.end_step(to_instant(start_s), to_instant(end_s), true);
            }
            if !pace.has_backlog() {
                pace.start_step();
                started_count += 1;
                free_at_s = f64::max(free_at_s, now_s) + 1.0 / capacity_per_s;
                running.push_back((now_s, free_at_s + ROUND_TRIPS_S));
                if now_s > 5.0 {
                    max_wait_s = f64::max(max_wait_s, free_at_s - now_s);
                }
            }
            now_s += 1.0 / pace.get_slots_per_s();
        }
        (now_s, max_wait_s)
    }

    #[test]
    fn idle_cluster_is_warmed_at_the_full_rate() {
        let (total_s, _) = simulate_warming(5000.0, 0.0);
        assert!(total_s < 20_000.0 / MAX_SLOTS_PER_S + 1.0, "{total_s} s");
    }

    #[test]
    fn busy_cluster_gets_no_long_queue_even_if_it_starts_with_one() {
        for (capacity_per_s, backlog_s) in [(60.0, 0.0), (330.0, 0.0), (330.0, 2.0), (900.0, 2.0)] {
            let (total_s, max_wait_s) = simulate_warming(capacity_per_s, backlog_s);
            assert!(max_wait_s < 0.3, "{capacity_per_s}/s: {max_wait_s} s");
            assert!(
                total_s < 2.0 * 20_000.0 / capacity_per_s,
                "{capacity_per_s}/s: {total_s} s"
            );
        }
    }
}
