//! Predicts when the peer's next message arrives. No I/O and no clock.
//!
//! A step that starts just before that message leaves it a step of its own, and the two parties'
//! commitments then keep crossing while the channel is busy. See `journal/merged-step-latency.md`.

use std::time::Duration;

use tokio::time::Instant;

/// The weight of a new sample is the inverse of this.
const SMOOTHING_DIVISOR: u32 = 4;
/// Bounds how long a peer that has stalled once can delay its channel's next steps.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);

/// A message that the peer is about to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ExpectedMessage {
    /// The answer to our commitment.
    Revocation,
    /// A commitment that the peer can send once it has our revocation.
    Commitment,
}

/// The times of one session's commitments and revocations.
pub(super) struct PeerTiming {
    merge_timeout: Duration,
    /// The smoothed time from our commitment to the peer's revocation.
    round_trip: Option<Duration>,
    /// When we sent the commitment that the peer has not answered.
    commitment_sent_at: Option<Instant>,
    revocation_sent_at: Option<Instant>,
    /// When we last sent a commitment or a revocation, or received a revocation.
    last_exchange_at: Instant,
    /// By when a payee would remove the HTLC that our last revocation made irrevocable.
    removal_deadline: Option<Instant>,
    /// Whether the peer met the previous such deadline. One that forwards the HTLC does not.
    is_removal_prompt: bool,
}

impl PeerTiming {
    /// `merge_timeout` is how late a message may be. Zero disables all waits.
    pub fn new(merge_timeout: Duration, now: Instant) -> Self {
        Self {
            merge_timeout,
            round_trip: None,
            commitment_sent_at: None,
            revocation_sent_at: None,
            last_exchange_at: now,
            removal_deadline: None,
            is_removal_prompt: true,
        }
    }

    /// Records the end of `channel_reestablish`, after which the peer retransmits.
    pub fn record_reestablish(&mut self, now: Instant) {
        self.last_exchange_at = now;
    }

    pub fn record_sent_commitment(&mut self, now: Instant) {
        (self.commitment_sent_at, self.last_exchange_at) = (Some(now), now);
    }

    /// `invites_removal` is set if the revocation makes an offered HTLC irrevocable, and no
    /// commitment accompanies it.
    pub fn record_sent_revocation(&mut self, invites_removal: bool, now: Instant) {
        (self.revocation_sent_at, self.last_exchange_at) = (Some(now), now);
        self.removal_deadline =
            invites_removal.then(|| self.compute_deadline(ExpectedMessage::Commitment));
    }

    pub fn record_received_commitment(&mut self, received_at: Instant) {
        if let Some(deadline) = self.removal_deadline.take() {
            self.is_removal_prompt = received_at <= deadline;
        }
    }

    pub fn record_received_revocation(&mut self, received_at: Instant) {
        self.last_exchange_at = self.last_exchange_at.max(received_at);
        if let Some(sent_at) = self.commitment_sent_at.take() {
            let sample = (received_at - sent_at).min(MAX_ROUND_TRIP);
            let average = self.round_trip.unwrap_or(sample);
            self.round_trip =
                Some((average * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR);
        }
    }

    /// Tells whether the peer is likely to answer our last revocation with a commitment.
    pub fn is_removal_expected(&self) -> bool {
        self.removal_deadline.is_some() && self.is_removal_prompt
    }

    /// Returns until when a step waits for `message`. A quarter of the round trip allows for jitter.
    pub fn compute_deadline(&self, message: ExpectedMessage) -> Instant {
        let cause_sent_at = match message {
            ExpectedMessage::Revocation => self.commitment_sent_at,
            ExpectedMessage::Commitment => self.revocation_sent_at,
        };
        let round_trip = self.round_trip.filter(|_| !self.merge_timeout.is_zero());
        let due_at = (cause_sent_at.zip(round_trip))
            .map(|(sent_at, round_trip)| sent_at + round_trip * 5 / 4);
        due_at
            .unwrap_or(self.last_exchange_at)
            .max(self.last_exchange_at)
            + self.merge_timeout
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Returns the timing after an exchange of `round_trip_ms`, and a time one minute later.
    fn measure_peer(merge_timeout_ms: u32, round_trip_ms: u32) -> (PeerTiming, Instant) {
        let start = Instant::now();
        let mut timing = PeerTiming::new(merge_timeout_ms * MS, start);
        timing.record_sent_commitment(start);
        timing.record_received_revocation(start + round_trip_ms * MS);
        (timing, start + 60_000 * MS)
    }

    #[test]
    fn deadline_follows_the_round_trip_up_to_its_limit() {
        for (merge_timeout_ms, round_trip_ms, expected_ms) in
            [(5, 0, 5), (5, 40, 55), (5, 30_000, 630), (0, 40, 0)]
        {
            let (mut timing, now) = measure_peer(merge_timeout_ms, round_trip_ms);
            timing.record_sent_commitment(now);
            let deadline = timing.compute_deadline(ExpectedMessage::Revocation);
            assert_eq!(deadline - now, expected_ms * MS);
        }
    }

    #[test]
    fn commitment_is_due_after_our_revocation_and_after_the_peers() {
        let (mut timing, now) = measure_peer(5, 40);
        timing.record_sent_revocation(false, now);
        let deadline = timing.compute_deadline(ExpectedMessage::Commitment);
        assert_eq!(deadline - now, 55 * MS);
        timing.record_received_revocation(now + 100 * MS);
        let deadline = timing.compute_deadline(ExpectedMessage::Commitment);
        assert_eq!(deadline - now, 105 * MS);
    }

    #[test]
    fn removal_is_expected_only_of_a_peer_whose_last_one_was_prompt() {
        let (mut timing, mut now) = measure_peer(5, 40);
        for (is_expected, delay_ms) in [(true, 41), (true, 300), (false, 41), (true, 41)] {
            timing.record_sent_revocation(true, now);
            assert_eq!(timing.is_removal_expected(), is_expected);
            now += delay_ms * MS;
            timing.record_received_commitment(now);
            assert!(!timing.is_removal_expected());
        }
    }
}
