//! Admission control: bounds the steps in flight, and tells when new work must be refused.
//! See `journal/overload.md`.

mod queue;
mod window;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_setup::NodeLimits;
use parking_lot::Mutex;
use tokio::time::Instant;

pub(crate) use self::queue::Demand;
use self::queue::{ANSWER_DEADLINE, AdmissionQueue};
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
    /// Offer ids that are admitted and not dropped.
    admitted_count: usize,
    /// When each HTLC was accepted in an overload, until its outgoing channel is expected to have a step.
    acceptance_times: VecDeque<Instant>,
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
pub(crate) struct AdmissionOfferId {
    load: Arc<StepLoad>,
    /// `None` unless the channel has been queued.
    id: Option<u64>,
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
                acceptance_times: VecDeque::new(),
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
        state.in_flight_count >= MEAN_STEP_COUNT as usize
            && state.mean_duration > self.max_mean_duration
            && !state.is_catching_up()
    }

    /// Tells whether [`Self::try_admit`] would succeed.
    pub fn has_free_capacity(&self) -> bool {
        self.state.lock().has_free_capacity()
    }

    /// Admits a channel if no other waits and the window has room.
    pub fn try_admit(self: &Arc<Self>) -> Option<AdmissionOfferId> {
        let mut state = self.state.lock();
        state.has_free_capacity().then(|| {
            state.admitted_count += 1;
            self.build_offer_id(None)
        })
    }

    /// Admits a channel whose update must not wait.
    pub fn force_admission(self: &Arc<Self>) -> AdmissionOfferId {
        self.state.lock().admitted_count += 1;
        self.build_offer_id(None)
    }

    /// Queues a channel. `wake` runs on its admission.
    pub fn request_admission(
        self: &Arc<Self>,
        demand: Demand,
        wake: WakeCallback,
    ) -> AdmissionOfferId {
        let mut state = self.state.lock();
        let demand = state.exclude_pause_from(demand);
        let id = state.queue.push(wake, demand, Instant::now());
        state.admit_channels();
        self.build_offer_id(Some(id))
    }

    /// Counts `htlc_count` new HTLCs of a peer, before they are accepted or refused.
    pub fn count_arrivals(&self, htlc_count: usize) {
        self.state.lock().window.count_arrivals(htlc_count);
    }

    /// Tells whether to forward an HTLC that the next step holds, and that has waited for admission
    /// during `wait`.
    pub fn accept_htlc(&self, wait: Range<Instant>) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let delay = wait.end - state.exclude_pause(wait.start);
        let has_backlog = state.queue.has_backlog();
        let has_long_queue = state.count_active() >= 2 * state.get_window_size()
            && state.mean_duration > self.max_mean_duration / 4;
        if !(has_backlog || has_long_queue) || state.is_catching_up() {
            return delay <= state.queue.get_max_delay();
        }
        // While the overload lasts, an old HTLC is the cheapest to forward. Afterwards it would prolong it.
        let limit = if delay <= state.queue.get_timeout()
            || (delay < ANSWER_DEADLINE && state.window.is_demand_above_capacity())
        {
            state.window.get_forward_limit(has_backlog)
        } else if delay <= state.queue.get_max_delay() {
            state.window.get_background_size() + 1
        } else {
            0
        };
        let is_accepted = state.count_expected(now) < limit;
        state.acceptance_times.extend(is_accepted.then_some(now));
        is_accepted
    }

    fn build_offer_id(self: &Arc<Self>, id: Option<u64>) -> AdmissionOfferId {
        let load = self.clone();
        AdmissionOfferId { load, id }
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
        if (state.window).add_step(duration, active_count, has_backlog, Instant::now()) {
            state.trace_estimates();
        }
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

    /// Returns `arrived_at`, or the end of the last pause if that is later.
    fn exclude_pause(&self, arrived_at: Instant) -> Instant {
        (self.catch_up.as_ref()).map_or(arrived_at, |period| period.start.max(arrived_at))
    }

    fn exclude_pause_from(&self, demand: Demand) -> Demand {
        Demand {
            newest_at: demand.newest_at.map(|time| self.exclude_pause(time)),
            ..demand
        }
    }

    /// An offer id also covers the wait for a step's points and outputs, but only updates have one.
    fn count_active(&self) -> usize {
        self.in_flight_count.max(self.admitted_count)
    }

    /// Adds to [`Self::count_active`] the forwards whose outgoing step follows after two incoming ones.
    fn count_expected(&mut self, now: Instant) -> usize {
        let duration = 2 * self.window.get_mean_duration();
        while (self.acceptance_times.front()).is_some_and(|time| now - *time > duration) {
            self.acceptance_times.pop_front();
        }
        self.count_active() + self.acceptance_times.len()
    }

    /// Tells whether a further channel can start an update, and its HTLC would be accepted.
    fn has_room(&mut self, now: Instant) -> bool {
        let size = self.get_window_size();
        let limit = size.midpoint(self.window.get_forward_limit(self.queue.has_backlog()));
        // Without an active channel, nothing would repeat this check.
        self.count_active() == 0
            || (self.count_active() < size && self.count_expected(now) < limit.max(size))
    }

    fn has_free_capacity(&mut self) -> bool {
        self.queue.is_empty() && self.has_room(Instant::now())
    }

    fn trace_estimates(&self) {
        tracing::trace!(
            target: "admission",
            active_count = self.count_active(),
            accepted_count = self.acceptance_times.len(),
            window_size = self.get_window_size(),
            background_size = self.window.get_background_size(),
            queued_htlc_count = self.queue.get_htlc_count(),
            has_backlog = self.queue.has_backlog(),
            steps_per_s = self.window.count_steps(Duration::from_secs(1)),
            mean_step_ms = self.window.get_mean_duration().as_millis(),
            is_demand_above_capacity = self.window.is_demand_above_capacity(),
            "load"
        );
    }

    fn admit_channels(&mut self) {
        if self.queue.is_empty() {
            return;
        }
        let now = Instant::now();
        (self.queue).detect_backlog(self.window.get_max_queued_htlc_count(), now);
        while self.has_room(now) {
            let allows_background = self.is_catching_up()
                || self.count_active() == 0
                || self.count_expected(now) < self.window.get_background_size();
            let Some(wake) = self.queue.pop(allows_background, now) else {
                return;
            };
            self.admitted_count += 1;
            wake();
        }
    }
}

impl AdmissionOfferId {
    /// Records the channel's current `demand`, and tells whether the channel is admitted.
    pub fn poll_admission(&self, demand: Demand) -> bool {
        let mut state = self.load.state.lock();
        let demand = state.exclude_pause_from(demand);
        let is_queued = (self.id).is_some_and(|id| state.queue.set_demand(id, demand));
        state.admit_channels();
        !is_queued
    }

    /// Admits the channel if it is still queued, because it has other work.
    pub fn leave_queue(mut self) -> Self {
        let mut state = self.load.state.lock();
        if (self.id.take()).is_some_and(|id| state.queue.remove(id).is_some()) {
            state.admitted_count += 1;
        }
        drop(state);
        self
    }
}

impl Drop for AdmissionOfferId {
    fn drop(&mut self) {
        let mut state = self.load.state.lock();
        if (self.id).is_none_or(|id| state.queue.remove(id).is_none()) {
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
    use super::queue::tests::build_demand;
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

    fn create_load() -> Arc<StepLoad> {
        Arc::new(StepLoad::new(&NodeLimits::default()))
    }

    fn force_admissions(load: &Arc<StepLoad>, count: usize) -> Vec<AdmissionOfferId> {
        (0..count).map(|_| load.force_admission()).collect()
    }

    /// Counts the HTLCs that are accepted in a row, after a wait of `delay_s`.
    fn count_accepted_htlcs(load: &StepLoad, delay_s: u64) -> usize {
        let wait = Instant::now()..Instant::now() + Duration::from_secs(delay_s);
        (0..1_000)
            .take_while(|_| load.accept_htlc(wait.clone()))
            .count()
    }

    /// Runs 1,000 steps a second of 20 ms each for 3 s, beside `arrivals_per_ms` new HTLCs.
    async fn run_traffic(load: &StepLoad, arrivals_per_ms: usize) {
        for _ in 0..3_000 {
            tokio::time::advance(Duration::from_millis(1)).await;
            run_steps(load, 1, 20);
            load.count_arrivals(arrivals_per_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn full_window_admits_one_channel_for_each_finished_update() {
        let load = create_load();
        let mut offer_ids = force_admissions(&load, window::NORMAL_QUEUED_STEP_COUNT - 1);
        offer_ids.push(load.try_admit().unwrap());
        assert!(load.try_admit().is_none());

        let (demand, (sender, woken)) = (build_demand(Instant::now()), std::sync::mpsc::channel());
        let [first, abandoned, last] = [0, 1, 2].map(|index| {
            let sender = sender.clone();
            load.request_admission(demand, Box::new(move || sender.send(index).unwrap()))
        });
        assert!(!first.poll_admission(demand));
        drop(abandoned);
        offer_ids.pop();
        assert!(first.poll_admission(demand) && !last.poll_admission(demand));
        drop(first.leave_queue());
        assert!(last.poll_admission(demand));
        assert_eq!(woken.try_iter().collect::<Vec<_>>(), [0, 2]);
        drop(last);
        assert!(load.try_admit().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn long_queue_refuses_new_htlcs() {
        let load = create_load();
        let _guards: Vec<_> = (0..600).map(|_| load.start_step()).collect();
        run_steps(&load, 1_000, 100);
        assert_eq!(count_accepted_htlcs(&load, 0), 1_000);
        run_steps(&load, 1_000, 150);
        assert_eq!(count_accepted_htlcs(&load, 0), 0);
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
        assert!(!load.is_congested() && count_accepted_htlcs(&load, 0) > 0);
        run_steps(&load, 4_000, 300);
        assert_eq!(count_accepted_htlcs(&load, 0), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn htlc_may_wait_for_five_seconds_without_a_backlog() {
        let counts = [5, 6].map(|delay_s| count_accepted_htlcs(&create_load(), delay_s));
        assert_eq!(counts, [1_000, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn old_htlcs_are_forwarded_only_while_the_overload_lasts() {
        // The window has 120 steps, of which 100 are taken, and the forward limit is 212.
        for (arrivals_per_ms, delay_s, expected_count) in [
            (1, 0, 112),
            (1, 10, 112),
            (1, 20, 0),
            (0, 0, 112),
            (0, 1, 0),
        ] {
            let load = create_load();
            let mut offer_ids = force_admissions(&load, 300);
            let demand = Demand {
                htlc_count: 1_000,
                ..build_demand(Instant::now())
            };
            let queued = load.request_admission(demand, Box::new(|| ()));
            run_traffic(&load, arrivals_per_ms).await;
            offer_ids.truncate(100);
            assert!(!queued.poll_admission(demand));
            assert_eq!(count_accepted_htlcs(&load, delay_s), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_a_pause_is_an_overload_only_if_it_lasts() {
        let (load, arrived_at, pause) = (create_load(), Instant::now(), Duration::from_secs(6));
        tokio::time::advance(pause).await;
        load.start_catch_up(pause);
        let _guards: Vec<_> = (0..1_000).map(|_| load.start_step()).collect();
        run_steps(&load, 1_000, 800);
        assert!(load.try_admit().is_some() && !load.is_congested());
        assert!(load.accept_htlc(arrived_at..Instant::now()));
        tokio::time::advance(pause + CATCH_UP_MARGIN).await;
        assert!(load.try_admit().is_none() && load.is_congested());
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
