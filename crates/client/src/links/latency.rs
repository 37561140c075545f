//! Latency estimates, and the choice of signers from them. No I/O and no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use lnquorum_crypto::DeviceSet;
use lnquorum_protocol::VoterIndex;
use tokio::time::Instant;

/// The weight of a new sample is the inverse of this.
const SMOOTHING_DIVISOR: u32 = 4;

/// From this many unanswered requests for each signer, latencies reflect queues that have changed
/// since. Choosing by them would overload the same K devices until the next responses arrive.
const MIN_BALANCED_REQUEST_COUNT: usize = 128;

/// At a high load, a preferred device is chosen unless it has this many more unanswered requests.
const PREFERENCE_MARGIN_REQUEST_COUNT: usize = 48;

/// Returns the longest response time that is not slow compared with `latency`.
pub(crate) fn add_tolerance(latency: Duration) -> Duration {
    latency * 2 + Duration::from_millis(100)
}

/// Estimates how long a voter takes to respond now.
#[derive(Default)]
pub(crate) struct LatencyEstimator {
    average: Option<Duration>,
    /// When each unanswered request was sent, by request id.
    outstanding: BTreeMap<u64, Instant>,
}

impl LatencyEstimator {
    pub fn start_request(&mut self, id: u64, now: Instant) {
        self.outstanding.insert(id, now);
    }

    /// Returns whether the request was timed.
    pub fn finish_request(&mut self, id: u64) -> bool {
        self.outstanding.remove(&id).is_some()
    }

    pub fn count_outstanding(&self) -> usize {
        self.outstanding.len()
    }

    pub fn add_sample(&mut self, sample: Duration) {
        let average = self.average.unwrap_or(sample);
        self.average = Some((average * (SMOOTHING_DIVISOR - 1) + sample) / SMOOTHING_DIVISOR);
    }

    pub fn get_average(&self) -> Duration {
        self.average.unwrap_or_default()
    }

    /// Returns the average, or the age of the oldest unanswered request if that is longer. A voter
    /// that stalls therefore looks slow before any late response arrives.
    pub fn estimate_latency(&self, now: Instant) -> Duration {
        let oldest = self.outstanding.first_key_value();
        let age = oldest.map_or(Duration::ZERO, |(_, sent_at)| now - *sent_at);
        self.get_average().max(age)
    }
}

/// A device that can be asked for outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Candidate {
    /// Whether it recently sent an invalid response, or is silent.
    pub is_distrusted: bool,
    pub latency: Duration,
    pub device: VoterIndex,
    /// Its unanswered timed requests.
    pub outstanding_count: usize,
}

/// The devices that can be asked for outputs.
pub(crate) struct Ranking {
    /// Best first.
    candidates: Vec<Candidate>,
    preferred: DeviceSet,
}

impl Ranking {
    pub fn new(mut candidates: Vec<Candidate>) -> Self {
        candidates.sort_unstable();
        Self {
            candidates,
            preferred: DeviceSet::EMPTY,
        }
    }

    /// Makes [`Self::select_signers`] choose `preferred` before other devices that are about as fast.
    pub fn with_preference(self, preferred: DeviceSet) -> Self {
        Self { preferred, ..self }
    }

    /// Returns the `signer_count` fastest devices outside `excluded`. Devices that would hardly
    /// delay the slowest of them take turns by `rotation`. At a high load, it returns the responsive
    /// devices with the fewest unanswered requests.
    pub fn select_signers(
        &self,
        signer_count: usize,
        excluded: DeviceSet,
        rotation: usize,
    ) -> Option<DeviceSet> {
        let preferred = self.preferred;
        let candidates = self
            .candidates
            .iter()
            .filter(|candidate| !excluded.contains(candidate.device));
        let slowest = candidates.clone().nth(signer_count - 1)?;
        let responsive = candidates.clone().filter(|candidate| {
            (candidate.is_distrusted, candidate.latency)
                <= (slowest.is_distrusted, add_tolerance(slowest.latency))
        });
        let outstanding_counts = responsive
            .clone()
            .map(|candidate| candidate.outstanding_count);
        if outstanding_counts.sum::<usize>() >= signer_count * MIN_BALANCED_REQUEST_COUNT {
            let mut responsive = Vec::from_iter(responsive);
            responsive.sort_by_key(|candidate| {
                let margin = usize::from(!preferred.contains(candidate.device))
                    * PREFERENCE_MARGIN_REQUEST_COUNT;
                (
                    candidate.is_distrusted,
                    candidate.outstanding_count + margin,
                )
            });
            return Some(
                responsive[..signer_count]
                    .iter()
                    .map(|candidate| candidate.device)
                    .collect(),
            );
        }
        let limit = (
            slowest.is_distrusted,
            slowest.latency * 9 / 8 + Duration::from_millis(1),
        );
        let eligible: DeviceSet = candidates
            .filter(|candidate| (candidate.is_distrusted, candidate.latency) <= limit)
            .map(|candidate| candidate.device)
            .collect();
        let rotated =
            (eligible.iter().cycle().skip(rotation % eligible.len())).take(eligible.len());
        let first = (rotated.clone()).filter(|device| preferred.contains(*device));
        let others = rotated.filter(|device| !preferred.contains(*device));
        Some(first.chain(others).take(signer_count).collect())
    }

    /// Lists the candidates, best first.
    pub fn iter_devices(&self) -> impl Iterator<Item = VoterIndex> {
        self.candidates.iter().map(|candidate| candidate.device)
    }

    /// Returns the latency of the slowest of `devices`.
    pub fn get_latency(&self, devices: DeviceSet) -> Duration {
        let members = self
            .candidates
            .iter()
            .filter(|candidate| devices.contains(candidate.device));
        members
            .map(|candidate| candidate.latency)
            .max()
            .unwrap_or_default()
    }

    /// Returns the latency above which a device is marked slow.
    pub fn compute_slow_threshold(&self, signer_count: usize) -> Duration {
        let fastest = self
            .candidates
            .iter()
            .take(signer_count)
            .map(|candidate| candidate.latency);
        add_tolerance(fastest.max().unwrap_or_default())
    }

    /// Returns the devices that are not marked slow.
    pub fn list_responsive(&self, signer_count: usize) -> DeviceSet {
        self.list_devices_within(self.compute_slow_threshold(signer_count))
    }

    /// Returns the devices whose latency is at most `max_latency`.
    pub fn list_devices_within(&self, max_latency: Duration) -> DeviceSet {
        let near = (self.candidates.iter()).filter(|candidate| candidate.latency <= max_latency);
        near.map(|candidate| candidate.device).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_ranking(latencies_ms: [u64; 5], distrusted: Option<u8>) -> Ranking {
        let candidates = (0..)
            .zip(latencies_ms)
            .map(|(device, latency_ms)| Candidate {
                is_distrusted: distrusted == Some(device),
                latency: Duration::from_millis(latency_ms),
                device,
                outstanding_count: 0,
            });
        Ranking::new(candidates.collect())
    }

    #[test]
    fn fastest_trusted_devices_are_selected() {
        let select = |ranking: Ranking| ranking.select_signers(3, DeviceSet::EMPTY, 1);
        assert_eq!(
            select(build_ranking([300, 9, 13, 31, 90], None)),
            Some(DeviceSet(0b01110))
        );
        assert_eq!(
            select(build_ranking([7, 9, 13, 31, 90], Some(1))),
            Some(DeviceSet(0b01101))
        );
        assert_eq!(
            build_ranking([1; 5], None).select_signers(3, DeviceSet(0b111), 0),
            None
        );
    }

    #[test]
    fn equally_fast_devices_sign_equally_often() {
        let ranking = build_ranking([20, 21, 20, 22, 21], None);
        let mut counts = [0; 5];
        for rotation in 0..5 {
            let signers = ranking
                .select_signers(3, DeviceSet::EMPTY, rotation)
                .unwrap();
            signers
                .iter()
                .for_each(|device| counts[usize::from(device)] += 1);
        }
        assert_eq!(counts, [3; 5]);
    }

    #[test]
    fn preferred_devices_are_selected_unless_they_are_slower_or_busier() {
        let select = |ranking: &Ranking| {
            Ranking::new(ranking.candidates.clone())
                .with_preference(DeviceSet(0b11010))
                .select_signers(3, DeviceSet::EMPTY, 0)
        };
        let mut ranking = build_ranking([20, 21, 20, 22, 21], None);
        assert_eq!(select(&ranking), Some(DeviceSet(0b11010)));
        let with_slow_device = build_ranking([20, 21, 20, 40, 21], None);
        assert_eq!(select(&with_slow_device), Some(DeviceSet(0b10011)));
        for candidate in &mut ranking.candidates {
            candidate.outstanding_count = [100, 120, 110, 120, 300][usize::from(candidate.device)];
        }
        assert_eq!(select(&ranking), Some(DeviceSet(0b01011)));
    }

    #[test]
    fn high_load_selects_the_shortest_queues_of_responsive_trusted_devices() {
        for (outstanding_counts, distrusted, expected) in [
            ([100, 100, 100, 0, 900], None, 0b00111),
            ([300, 200, 100, 0, 0], None, 0b01110),
            ([300, 200, 100, 0, 0], Some(3), 0b00111),
        ] {
            let mut ranking = build_ranking([80, 90, 100, 150, 400], distrusted);
            for candidate in &mut ranking.candidates {
                candidate.outstanding_count = outstanding_counts[usize::from(candidate.device)];
            }
            assert_eq!(
                ranking.select_signers(3, DeviceSet::EMPTY, 0),
                Some(DeviceSet(expected))
            );
        }
    }

    #[test]
    fn unanswered_request_raises_the_estimate() {
        let (mut estimator, start) = (LatencyEstimator::default(), Instant::now());
        let later = start + Duration::from_millis(80);
        estimator.add_sample(Duration::from_millis(5));
        estimator.start_request(0, start);
        assert_eq!(estimator.estimate_latency(later), Duration::from_millis(80));
        estimator.finish_request(0);
        assert_eq!(estimator.estimate_latency(later), Duration::from_millis(5));
    }
}
