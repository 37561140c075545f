//! When the requests for one voter leave as a frame.
//!
//! Each frame costs the voter wakeups, a sync and a signature, and that signature costs every other
//! host a verification. So a request waits for further ones as long as no update is delayed by it.

use std::time::Duration;

use lnquorum_protocol::{Request, VoterIndex};
use tokio::time::{Instant, timeout_at};

use crate::{Client, RequestReceiver};

/// How long a certificate waits for a request that an update needs.
const CERTIFICATE_DELAY: Duration = Duration::from_millis(20);

/// The longest interval between two frames to a voter that is faster than its quorum.
const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(8);

/// The part of a voter's slack that covers the timer's resolution and the jitter.
const TIMER_MARGIN: Duration = Duration::from_millis(4);

/// Groups the requests of one connection into batches.
pub(super) struct RequestPacer {
    client: Client,
    voter: VoterIndex,
    requests: RequestReceiver,
    next_frame_at: Instant,
}

impl RequestPacer {
    pub fn new(client: Client, voter: VoterIndex, requests: RequestReceiver) -> Self {
        Self {
            client,
            voter,
            requests,
            next_frame_at: Instant::now(),
        }
    }

    /// Waits until a batch is due. Returns `None` once the client has ended the connection.
    pub async fn receive_batch(&mut self) -> Option<Vec<(u64, Request)>> {
        let mut batch = self.requests.receive_batch().await?;
        if !self.client.has_standby_rate() {
            return Some(batch);
        }
        let mut due_at = compute_due_time(&batch, self.next_frame_at, Instant::now());
        while Instant::now() < due_at
            && let Ok(more) = timeout_at(due_at, self.requests.receive_batch()).await
        {
            let more = more?;
            due_at = due_at.min(compute_due_time(&more, self.next_frame_at, Instant::now()));
            batch.extend(more);
        }
        self.next_frame_at = Instant::now() + self.get_frame_interval();
        Some(batch)
    }

    fn get_frame_interval(&self) -> Duration {
        let client = &self.client;
        // A stalled device's estimate grows with the stall, but its average does not.
        let latencies = client.list_devices().iter().filter_map(|device| {
            let link = client.lock_link(device);
            link.is_signing().then(|| link.latency.get_average())
        });
        let latencies = Vec::from_iter(latencies);
        let own_latency = client.lock_link(self.voter).latency.get_average();
        compute_frame_interval(own_latency, latencies, client.get_signer_count())
    }
}

fn compute_due_time(batch: &[(u64, Request)], next_frame_at: Instant, now: Instant) -> Instant {
    let is_certificate = |(_, request): &(u64, Request)| {
        matches!(
            request,
            Request::Commit(_) | Request::Apply { .. } | Request::RecordOfferStatements { .. }
        )
    };
    match batch.iter().all(is_certificate) {
        true => now + CERTIFICATE_DELAY,
        false => next_frame_at,
    }
}

/// Returns half of the time by which a voter is faster than the K-th device, which every quorum
/// waits for. Its votes then still arrive before that device's.
fn compute_frame_interval(
    own_latency: Duration,
    mut device_latencies: Vec<Duration>,
    signer_count: usize,
) -> Duration {
    device_latencies.sort_unstable();
    let quorum_latency = device_latencies.get(signer_count - 1).copied();
    let slack = (quorum_latency.unwrap_or_default()).saturating_sub(own_latency + TIMER_MARGIN);
    (slack / 2).min(MAX_FRAME_INTERVAL)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lnquorum_protocol::Certificate;

    use super::*;
    use crate::steps::fixture::HEADER;

    #[test]
    fn only_a_voter_that_is_faster_than_its_quorum_gets_a_frame_interval() {
        let compute_interval_ms = |own_ms, devices_ms: &[u64]| {
            let latencies = devices_ms.iter().copied().map(Duration::from_millis);
            compute_frame_interval(Duration::from_millis(own_ms), latencies.collect(), 3)
                .as_millis()
        };
        let devices_ms = [300, 9, 21, 31, 90];
        let intervals_ms = devices_ms.map(|own_ms| compute_interval_ms(own_ms, &devices_ms));
        assert_eq!(intervals_ms, [0, 8, 3, 0, 0]);
        assert_eq!(compute_interval_ms(9, &[300, 9]), 0);
    }

    #[test]
    fn certificates_wait_only_until_another_request_is_due() {
        let certificate = Arc::new(Certificate {
            header: HEADER,
            votes: Vec::new(),
        });
        let (now, mut batch) = (Instant::now(), vec![(0, Request::Commit(certificate))]);
        assert_eq!(compute_due_time(&batch, now, now), now + CERTIFICATE_DELAY);
        batch.push((1, Request::GetStatus));
        assert_eq!(compute_due_time(&batch, now, now), now);
    }
}
