//! What a standby has seen of each voter's request count.

use std::collections::BTreeMap;
use std::time::Duration;

use lnquorum_protocol::VoterIndex;

use super::MAX_OBSERVED_STEP;

/// A voter's count matters after this long without a gap in its answers. The active process has
/// reconnected to it by then.
const WARM_UP_PERIOD: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct VoterWatch(BTreeMap<VoterIndex, Answers>);

/// One voter's answers since their last gap.
#[derive(Debug)]
struct Answers {
    first_at: Duration,
    last_at: Duration,
    request_count: u64,
    /// A lower bound on the time for which the voter has had `request_count`.
    unchanged_duration: Duration,
    /// The end of that time.
    unchanged_until: Duration,
}

impl VoterWatch {
    /// `request_count` is `None` if the voter casts no votes.
    pub fn record_answer(
        &mut self,
        voter: VoterIndex,
        request_count: Option<u64>,
        sent_at: Duration,
        max_gap: Duration,
        now: Duration,
    ) {
        let previous = (self.0.remove(&voter)).filter(|answers| now < answers.last_at + max_gap);
        let Some(request_count) = request_count else {
            return;
        };
        // A restart resets the count. It can leave no gap here, while the active process still redials.
        let previous = previous.filter(|answers| answers.request_count <= request_count);
        let mut answers = Answers {
            first_at: previous.as_ref().map_or(now, |previous| previous.first_at),
            last_at: now,
            request_count,
            unchanged_duration: Duration::ZERO,
            unchanged_until: now,
        };
        // The voter has read the count after `sent_at`, but perhaps long before `now`.
        if let Some(previous) = previous.filter(|previous| previous.request_count == request_count)
        {
            let duration = sent_at.saturating_sub(previous.unchanged_until);
            answers.unchanged_duration =
                previous.unchanged_duration + duration.min(MAX_OBSERVED_STEP);
            answers.unchanged_until = sent_at;
        }
        self.0.insert(voter, answers);
    }

    pub fn count_answering(&self, max_gap: Duration, now: Duration) -> usize {
        self.iter_answering(max_gap, now).count()
    }

    /// Counts the voters that have seen no progress for `timeout`.
    pub fn count_stalled(&self, timeout: Duration, max_gap: Duration, now: Duration) -> usize {
        (self.iter_answering(max_gap, now))
            .filter(|answers| answers.last_at >= answers.first_at + WARM_UP_PERIOD)
            .filter(|answers| answers.unchanged_duration >= timeout)
            .count()
    }

    fn iter_answering(&self, max_gap: Duration, now: Duration) -> impl Iterator<Item = &Answers> {
        (self.0.values()).filter(move |answers| now < answers.last_at + max_gap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(750);

    /// Tells whether a voter is stalled after 3 s of progress, and then these polls with one count.
    fn is_stalled_after(polls_ms: &[(u64, u64)]) -> bool {
        let (mut watch, mut now) = (VoterWatch::default(), Duration::ZERO);
        let progress = (0..=30).map(|index| (index, index * 100, index * 100));
        let stall =
            (polls_ms.iter()).map(|(sent_ms, answer_ms)| (30, 3000 + sent_ms, 3000 + answer_ms));
        for (count, sent_ms, answer_ms) in progress.chain(stall) {
            now = Duration::from_millis(answer_ms);
            watch.record_answer(0, Some(count), Duration::from_millis(sent_ms), TIMEOUT, now);
        }
        watch.count_stalled(TIMEOUT, TIMEOUT, now) == 1
    }

    #[test]
    fn only_observed_time_without_progress_counts() {
        assert!(is_stalled_after(&[(250, 250), (500, 500), (750, 750)]));
        // The last answer is delayed.
        assert!(!is_stalled_after(&[(250, 250), (500, 500), (600, 1200)]));
        // The standby's clock steps.
        assert!(!is_stalled_after(&[(100, 100), (200, 200), (900, 900)]));
    }
}
