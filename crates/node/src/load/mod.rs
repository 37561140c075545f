//! Admission control: bounds the steps in flight, and tells when new work must be refused.
//! See `journal/overload.md`.

mod queue;
mod window;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_setup::NodeLimits;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::queue::AdmissionQueue;
use self::window::StepWindow;

/// The mean follows the steps of `max_mean_step_ms`, and at least this many. With fewer in flight, a
/// long step has not waited in a queue, and refusing work would not shorten it.
const MEAN_STEP_COUNT: u32 = 32;

/// How much longer than a pause its backlog may take, because every channel first needs new points.
const CATCH_UP_MARGIN: Duration = Duration::from_secs(2);

/// Wakes the task of an admitted channel.
pub(crate) type WakeCallback = Box<dyn FnOnce() + Send>;

/// The channels' steps in flight, and the channels that wait to start one.
pub(crate) struct StepLoad {
    max_in_flight_count: usize,
    max_mean_duration: Duration,
    state: Mutex<LoadState>,
}

struct LoadState {
    in_flight_count: usize,
    /// Tickets that are admitted and not dropped.
    admitted_count: usize,
    /// An exponentially weighted mean over the finished steps.
    mean_duration: Duration,
    window: StepWindow,
    queue: AdmissionQueue<WakeCallback>,
    /// From the end of the last rotation's pause until its backlog should be gone.
    catch_up: Option<Range<Instant>>,
    /// The least window size during `catch_up`.
    catch_up_window_size: usize,
}

/// Counts a step in flight until it is dropped.
pub(crate) struct StepGuard<'a> {
    load: &'a StepLoad,
    started_at: Instant,
}

/// A channel's entry in the admission queue. Once admitted, it counts as a step until it is dropped.
pub(crate) struct AdmissionTicket {
    load: Arc<StepLoad>,
    id: u64,
}

impl StepLoad {
    pub fn new(limits: &NodeLimits) -> Self {
        let max_mean_duration = Duration::from_millis(limits.max_mean_step_ms);
        Self {
            max_in_flight_count: limits.max_in_flight_step_count,
            max_mean_duration,
            state: Mutex::new(LoadState {
                in_flight_count: 0,
                admitted_count: 0,
                mean_duration: Duration::ZERO,
                window: StepWindow::default(),
                queue: AdmissionQueue::new(max_mean_duration),
                catch_up: None,
                catch_up_window_size: limits.max_in_flight_step_count / 2,
            }),
        }
    }

    /// Records that steps resume now after `pause`. Its backlog is no overload: a cluster at half its
    /// capacity takes as long again for it, and in that time no forward is refused for slow steps.
    pub fn start_catch_up(&self, pause: Duration) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.catch_up = Some(now..now + pause + CATCH_UP_MARGIN);
        state.admit_channels();
    }

    /// Returns `arrived_at`, or the end of the last pause if that is later.
    pub fn exclude_pause(&self, arrived_at: Instant) -> Instant {
        let state = self.state.lock();
        (state.catch_up.as_ref()).map_or(arrived_at, |period| period.start.max(arrived_at))
    }

    pub fn start_step(&self) -> StepGuard<'_> {
        self.state.lock().in_flight_count += 1;
        StepGuard {
            load: self,
            started_at: Instant::now(),
        }
    }

    /// Tells whether the steps in flight have reached `max_in_flight_step_count`.
    pub fn is_full(&self) -> bool {
        self.state.lock().in_flight_count >= self.max_in_flight_count
    }

    /// Tells whether the steps that need no admission overload the cluster by themselves. A channel
    /// has one step in flight at most, so on few channels only their duration shows that.
    pub fn is_congested(&self) -> bool {
        let state = self.state.lock();
        if state.is_catching_up() {
            return false;
        }
        if state.in_flight_count >= 2 * state.get_window_size() {
            return state.mean_duration > self.max_mean_duration / 4;
        }
        state.in_flight_count >= MEAN_STEP_COUNT as usize
            && state.mean_duration > self.max_mean_duration
    }

    /// Tells whether new work can start without a ticket.
    pub fn has_free_capacity(&self) -> bool {
        let state = self.state.lock();
        state.queue.is_empty() && state.count_active() < state.get_window_size()
    }

    /// Queues a channel whose newest HTLC arrived at `last_add_at`. `wake` runs on its admission.
    pub fn request_admission(
        self: &Arc<Self>,
        last_add_at: Instant,
        wake: WakeCallback,
    ) -> AdmissionTicket {
        let mut state = self.state.lock();
        let id = state.queue.push(wake, last_add_at, Instant::now());
        state.admit_channels();
        AdmissionTicket {
            load: self.clone(),
            id,
        }
    }

    fn finish_step(&self, duration: Duration) {
        // Clamped, so that one stalled step neither starts nor prolongs the refusals.
        let duration = duration.min(2 * self.max_mean_duration);
        let mut state = self.state.lock();
        state.in_flight_count -= 1;
        let step_count =
            MEAN_STEP_COUNT.max(state.window.count_steps(self.max_mean_duration) as u32);
        state.mean_duration = (state.mean_duration * (step_count - 1) + duration) / step_count;
        let (active_count, has_backlog) = (state.count_active(), state.queue.has_backlog());
        (state.window).add_step(duration, active_count, has_backlog, Instant::now());
        state.admit_channels();
    }
}

impl LoadState {
    fn get_window_size(&self) -> usize {
        let size = self.window.get_size(self.queue.has_backlog());
        match self.is_catching_up() {
            true => size.max(self.catch_up_window_size),
            false => size,
        }
    }

    fn is_catching_up(&self) -> bool {
        (self.catch_up.as_ref()).is_some_and(|period| Instant::now() < period.end)
    }

    fn count_active(&self) -> usize {
        self.in_flight_count + self.admitted_count
    }

    fn admit_channels(&mut self) {
        while !self.queue.is_empty() && self.count_active() < self.get_window_size() {
            let allows_background =
                self.is_catching_up() || self.count_active() < self.window.get_background_size();
            let Some(wake) = self.queue.pop(allows_background, Instant::now()) else {
                return;
            };
            self.admitted_count += 1;
            wake();
        }
    }
}

impl AdmissionTicket {
    /// Records the arrival of the channel's newest HTLC, and tells whether the channel is admitted.
    pub fn poll_admission(&self, last_add_at: Instant) -> bool {
        let mut state = self.load.state.lock();
        let is_queued = state.queue.set_last_add_time(self.id, last_add_at);
        state.admit_channels();
        !is_queued
    }

    /// Returns how long an HTLC may have waited and still be forwarded. That is short if other work
    /// takes the channel out of the queue, or each forward would release a further channel's backlog.
    pub fn get_timeout(&self) -> Duration {
        let state = self.load.state.lock();
        match state.queue.contains(self.id) {
            true => state.queue.get_timeout(),
            false => state.queue.get_max_delay(),
        }
    }
}

impl Drop for AdmissionTicket {
    fn drop(&mut self) {
        let mut state = self.load.state.lock();
        if state.queue.remove(self.id).is_none() {
            state.admitted_count -= 1;
            state.admit_channels();
        }
    }
}

impl Drop for StepGuard<'_> {
    fn drop(&mut self) {
        self.load.finish_step(self.started_at.elapsed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_steps(load: &StepLoad, step_count: usize, duration_ms: u64) {
        for _ in 0..step_count {
            std::mem::forget(load.start_step());
            load.finish_step(Duration::from_millis(duration_ms));
        }
    }

    #[test]
    fn congestion_needs_many_slow_steps_and_ends_with_fast_ones() {
        let load = StepLoad::new(&NodeLimits::default());
        let _guards: Vec<_> = (0..100).map(|_| load.start_step()).collect();
        run_steps(&load, 1, 600_000);
        assert!(!load.is_congested());
        run_steps(&load, 1_000, 400);
        assert!(!load.is_congested());
        run_steps(&load, 1_000, 30_000);
        assert!(load.is_congested());
        run_steps(&load, 32, 10);
        assert!(!load.is_congested());
    }

    #[tokio::test(start_paused = true)]
    async fn full_window_admits_one_channel_for_each_finished_step() {
        let load = Arc::new(StepLoad::new(&NodeLimits::default()));
        let mut guards: Vec<_> = (1..window::NORMAL_QUEUED_STEP_COUNT)
            .map(|_| load.start_step())
            .collect();
        assert!(load.has_free_capacity());
        guards.push(load.start_step());
        assert!(!load.has_free_capacity());

        let (now, (sender, woken)) = (Instant::now(), std::sync::mpsc::channel());
        let [first, abandoned, last] = [0, 1, 2].map(|index| {
            let sender = sender.clone();
            load.request_admission(now, Box::new(move || sender.send(index).unwrap()))
        });
        assert!(!first.poll_admission(now));
        drop(abandoned);
        guards.pop();
        assert!(first.poll_admission(now) && !last.poll_admission(now));
        drop(first);
        assert!(last.poll_admission(now));
        assert_eq!(woken.try_iter().collect::<Vec<_>>(), [0, 2]);
        drop(last);
        assert!(load.has_free_capacity());
    }

    #[tokio::test(start_paused = true)]
    async fn long_queue_lowers_the_limit() {
        let load = StepLoad::new(&NodeLimits::default());
        let _guards: Vec<_> = (0..600).map(|_| load.start_step()).collect();
        run_steps(&load, 1_000, 100);
        assert!(!load.is_congested());
        run_steps(&load, 1_000, 150);
        assert!(load.is_congested());
    }

    #[tokio::test(start_paused = true)]
    async fn short_stall_at_a_high_step_rate_is_no_congestion() {
        let load = StepLoad::new(&NodeLimits::default());
        for _ in 0..1_000 {
            tokio::time::advance(Duration::from_millis(1)).await;
            run_steps(&load, 8, 5);
        }
        let _guards: Vec<_> = (0..2_000).map(|_| load.start_step()).collect();
        run_steps(&load, 600, 300);
        assert!(!load.is_congested());
        run_steps(&load, 4_000, 300);
        assert!(load.is_congested());
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_is_forwarded_only_after_an_admission() {
        let load = Arc::new(StepLoad::new(&NodeLimits::default()));
        let guards: Vec<_> = (0..300).map(|_| load.start_step()).collect();
        let ticket = load.request_admission(Instant::now(), Box::new(|| ()));
        let delay = Duration::from_secs(10);
        tokio::time::advance(delay).await;
        assert!(ticket.get_timeout() < delay);
        drop(guards);
        assert_eq!(ticket.get_timeout(), Duration::from_secs(5));
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_a_pause_is_an_overload_only_if_it_lasts() {
        let (load, arrived_at) = (StepLoad::new(&NodeLimits::default()), Instant::now());
        let pause = Duration::from_secs(3);
        tokio::time::advance(pause).await;
        load.start_catch_up(pause);
        assert_eq!(load.exclude_pause(arrived_at), arrived_at + pause);
        let _guards: Vec<_> = (0..1_000).map(|_| load.start_step()).collect();
        run_steps(&load, 1_000, 800);
        assert!(load.has_free_capacity() && !load.is_congested());
        tokio::time::advance(pause + CATCH_UP_MARGIN).await;
        assert!(!load.has_free_capacity() && load.is_congested());
    }

    #[test]
    fn slow_steps_without_a_queue_are_no_congestion() {
        let load = StepLoad::new(&NodeLimits::default());
        run_steps(&load, 1_000, 5_000);
        assert!(!load.is_congested());
    }

    #[test]
    fn dropped_guard_frees_its_count() {
        let load = StepLoad::new(&NodeLimits {
            max_in_flight_step_count: 1,
            ..Default::default()
        });
        let guard = load.start_step();
        assert!(load.is_full());
        drop(guard);
        assert!(!load.is_full());
    }
}
