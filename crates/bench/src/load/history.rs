//! What the load generator asked for and observed, and the arrivals that follow from it.

use std::time::Duration;

use super::arrivals::ARRIVALS_PER_FORWARD;
use lnquorum_testkit::clock::Timestamp;
use lnquorum_testkit::peers::Resolution;

/// Indexes of [`ForwardRecord::commits`].
pub(super) const INCOMING_ADD: usize = 0;
pub(super) const OUTGOING_ADD: usize = 1;
pub(super) const OUTGOING_REMOVAL: usize = 2;
pub(super) const INCOMING_REMOVAL: usize = 3;

/// The record of a run.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Indexed by payment id.
    pub forwards: Vec<ForwardRecord>,
    /// Indexed by channel.
    pub channels: Vec<ChannelHistory>,
}

/// One forward through the node.
#[derive(Clone, Debug)]
pub struct ForwardRecord {
    /// `None` for the untimed forwards of the set-up.
    pub scheduled_at: Option<Timestamp>,
    pub incoming_channel: u32,
    pub outgoing_channel: u32,
    pub amount_msat: u64,
    pub resolution: Resolution,
    /// The incoming add, the outgoing add, the outgoing removal and the incoming removal.
    pub commits: [Option<Commit>; ARRIVALS_PER_FORWARD],
    /// The paying peer could not offer the HTLC.
    pub is_refused: bool,
}

/// A change that a peer saw become irrevocable.
#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub time: Timestamp,
    /// The peer's secret that the node must store before the change is irrevocable for it too.
    pub revoked_number: u64,
    /// For a removal, whether it was a fulfillment.
    pub is_fulfilled: bool,
}

/// The record of one channel.
#[derive(Clone, Debug, Default)]
pub struct ChannelHistory {
    /// The channel is closing or closed, on request or not.
    pub is_closed: bool,
    /// Each increase in the number of peer secrets that the node has confirmed as stored.
    stored_secret_counts: Vec<(u64, Timestamp)>,
}

/// One add or settlement of the timed load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub start: Timestamp,
    pub channel: u32,
    pub outcome: Outcome,
}

/// How an arrival ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Irrevocably committed on both commitments after this latency.
    Completed(Duration),
    Refused,
    /// Neither completed nor refused, on a channel that is open.
    Stuck,
}

impl Arrival {
    /// Returns the latency, if the arrival completed.
    pub fn get_latency(&self) -> Option<Duration> {
        match self.outcome {
            Outcome::Completed(latency) => Some(latency),
            Outcome::Refused | Outcome::Stuck => None,
        }
    }
}

impl ChannelHistory {
    /// Records that the node had stored `count` peer secrets by `time`.
    pub fn record_stored_secrets(&mut self, count: u64, time: Timestamp) {
        if count > self.get_stored_secret_count() {
            self.stored_secret_counts.push((count, time));
        }
    }

    /// Returns how many peer secrets the node has confirmed as stored.
    pub fn get_stored_secret_count(&self) -> u64 {
        self.stored_secret_counts
            .last()
            .map_or(0, |(count, _)| *count)
    }

    /// Returns when `commit` became irrevocable for both parties.
    pub fn find_completion_time(&self, commit: &Commit) -> Option<Timestamp> {
        let counts = &self.stored_secret_counts;
        let index = counts.partition_point(|(count, _)| *count <= commit.revoked_number);
        Some(counts.get(index)?.1.max(commit.time))
    }
}

impl ForwardRecord {
    /// Returns the channel on which entry `stage` of `commits` happens.
    pub fn get_channel(&self, stage: usize) -> u32 {
        match stage {
            INCOMING_ADD | INCOMING_REMOVAL => self.incoming_channel,
            _ => self.outgoing_channel,
        }
    }

    /// Returns whether the incoming and the outgoing HTLC were seen fulfilled; `None` if unresolved.
    pub fn get_fulfillments(&self) -> (Option<bool>, Option<bool>) {
        let is_fulfilled = |stage: usize| self.commits[stage].map(|commit| commit.is_fulfilled);
        (
            is_fulfilled(INCOMING_REMOVAL),
            is_fulfilled(OUTGOING_REMOVAL),
        )
    }

    /// Returns whether the outgoing HTLC was committed.
    pub fn is_forwarded(&self) -> bool {
        self.commits[OUTGOING_ADD].is_some()
    }

    /// Returns whether the node failed the incoming HTLC without offering the outgoing one.
    pub fn is_failed_back(&self) -> bool {
        self.commits[INCOMING_REMOVAL].is_some() && self.commits[OUTGOING_ADD].is_none()
    }

    /// Returns when the failure of [`Self::is_failed_back`] was committed.
    pub fn find_fail_back_time(&self) -> Option<Timestamp> {
        self.is_failed_back()
            .then_some(self.commits[INCOMING_REMOVAL]?.time)
    }
}

impl History {
    /// Returns, for each channel, the change in the node's spendable balance that the committed
    /// forwards imply.
    pub fn compute_balance_changes_msat(&self) -> Vec<i64> {
        let mut changes_msat = vec![0; self.channels.len()];
        for forward in &self.forwards {
            let (incoming, outgoing) = forward.get_fulfillments();
            if incoming == Some(true) {
                changes_msat[forward.incoming_channel as usize] += forward.amount_msat as i64;
            }
            if forward.commits[OUTGOING_ADD].is_some() && outgoing != Some(false) {
                changes_msat[forward.outgoing_channel as usize] -= forward.amount_msat as i64;
            }
        }
        changes_msat
    }

    /// Returns the arrivals of the timed load, in order of their start.
    pub fn list_arrivals(&self) -> Vec<Arrival> {
        self.select_arrivals(|_| true)
    }

    /// Returns the arrivals of the timed forwards that are `is_selected`, in order of their start.
    pub fn select_arrivals(&self, is_selected: impl Fn(&ForwardRecord) -> bool) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        for forward in self.forwards.iter().filter(|forward| is_selected(forward)) {
            self.append_arrivals(forward, &mut arrivals);
        }
        arrivals.sort_by_key(|arrival| arrival.start);
        arrivals
    }

    /// Returns, for each timed forward that was not refused, the time from its schedule until its
    /// incoming HTLC was irrevocably removed.
    pub fn list_forward_latencies(&self) -> Vec<Duration> {
        let measure_forward = |forward: &ForwardRecord| {
            Some(
                self.find_forward_end(forward)?
                    .duration_since(forward.scheduled_at?),
            )
        };
        self.forwards.iter().filter_map(measure_forward).collect()
    }

    /// Returns when the incoming HTLC of a timed `forward` was irrevocably removed, unless it was refused.
    pub fn find_forward_end(&self, forward: &ForwardRecord) -> Option<Timestamp> {
        let mut arrivals = Vec::new();
        self.append_arrivals(forward, &mut arrivals);
        let removal = arrivals.get(INCOMING_REMOVAL)?;
        Some(removal.start + removal.get_latency()?)
    }

    fn append_arrivals(&self, forward: &ForwardRecord, arrivals: &mut Vec<Arrival>) {
        let Some(mut start) = forward.scheduled_at else {
            return;
        };
        let is_closed = |channel: u32| self.channels[channel as usize].is_closed;
        for (stage, commit) in forward.commits.iter().enumerate() {
            let channel = forward.get_channel(stage);
            let completion = commit
                .and_then(|commit| self.channels[channel as usize].find_completion_time(&commit));
            let is_refused = forward.is_refused
                || is_closed(channel)
                || (stage == OUTGOING_ADD
                    && (forward.is_failed_back() || is_closed(forward.incoming_channel)));
            let outcome = match completion {
                Some(time) => Outcome::Completed(time.duration_since(start)),
                None if is_refused => Outcome::Refused,
                None => Outcome::Stuck,
            };
            arrivals.push(Arrival {
                start,
                channel,
                outcome,
            });
            let Some(completion) = completion else { return };
            // The preimage alone allows the incoming fulfillment, so both fulfillments start
            // together. A failure may be passed on only when it is irrevocable.
            if stage != OUTGOING_REMOVAL || forward.resolution != Resolution::Fulfill {
                start = completion;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn to_time(time_ms: u64) -> Timestamp {
        Timestamp::default() + Duration::from_millis(time_ms)
    }

    /// The peers commit at 10, 30, 50 and 60 ms; the node stores the incoming channel's first
    /// secret at 15 ms.
    fn build_history(resolution: Resolution) -> History {
        let build_commit = |(time_ms, revoked_number)| {
            Some(Commit {
                time: to_time(time_ms),
                revoked_number,
                is_fulfilled: false,
            })
        };
        let mut channels = vec![ChannelHistory::default(); 2];
        for (channel, count, time_ms) in [(0, 1, 15), (1, 1, 25), (1, 2, 55), (0, 2, 58)] {
            channels[channel].record_stored_secrets(count, to_time(time_ms));
        }
        let forward = ForwardRecord {
            scheduled_at: Some(to_time(1)),
            incoming_channel: 0,
            outgoing_channel: 1,
            amount_msat: 1000,
            resolution,
            commits: [(10, 0), (30, 0), (50, 1), (60, 1)].map(build_commit),
            is_refused: false,
        };
        History {
            forwards: vec![forward],
            channels,
        }
    }

    fn list_outcomes(history: &History) -> Vec<Outcome> {
        history
            .list_arrivals()
            .iter()
            .map(|arrival| arrival.outcome)
            .collect()
    }

    fn to_completed(latency_ms: u64) -> Outcome {
        Outcome::Completed(Duration::from_millis(latency_ms))
    }

    #[test]
    fn latency_ends_when_both_parties_have_committed() {
        let fulfilled = list_outcomes(&build_history(Resolution::Fulfill));
        assert_eq!(fulfilled, [14, 15, 25, 30].map(to_completed));
        let failed = list_outcomes(&build_history(Resolution::Fail));
        assert_eq!(failed, [14, 15, 25, 5].map(to_completed));
    }

    #[test]
    fn forward_latency_runs_from_the_schedule_to_the_incoming_removal() {
        for resolution in [Resolution::Fulfill, Resolution::Fail] {
            let latencies = build_history(resolution).list_forward_latencies();
            assert_eq!(latencies, [Duration::from_millis(59)]);
        }
    }

    #[test]
    fn refusal_ends_the_forward() {
        let mut history = build_history(Resolution::Fulfill);
        history.forwards[0].commits[OUTGOING_ADD] = None;
        assert_eq!(
            list_outcomes(&history),
            [to_completed(14), Outcome::Refused]
        );
        assert!(history.list_forward_latencies().is_empty());
    }

    #[test]
    fn unstored_revocation_is_stuck_unless_the_channel_closed() {
        let mut history = build_history(Resolution::Fulfill);
        history.channels[0] = ChannelHistory::default();
        assert_eq!(list_outcomes(&history), [Outcome::Stuck]);
        history.channels[0].is_closed = true;
        assert_eq!(list_outcomes(&history), [Outcome::Refused]);
    }
}
