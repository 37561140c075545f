//! When forwards start, on which channels, and with which amounts.

use std::f64::consts::TAU;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::workload::{Traffic, Workload};

/// Arrivals that one forward makes: two adds and two settlements.
pub const ARRIVALS_PER_FORWARD: usize = 4;
const BUSY_TRAFFIC_FRACTION: f64 = 0.9;

/// The start times of forwards: a Poisson process with a piecewise constant rate.
pub struct PoissonStarts {
    traffic: Traffic,
    end_s: f64,
    time_s: f64,
    rng: StdRng,
}

impl PoissonStarts {
    /// Returns the process of `workload`, as offsets from the start of the load.
    pub fn new(workload: &Workload) -> Self {
        Self {
            traffic: workload.traffic.clone(),
            end_s: workload.duration_s,
            time_s: 0.0,
            rng: StdRng::seed_from_u64(workload.seed),
        }
    }

    /// Returns the current forwards per second, and the time at which that may next change.
    fn get_current_rate(&self) -> (f64, f64) {
        let mut updates_per_s = self.traffic.updates_per_s;
        let mut change_s = self.end_s;
        for burst in &self.traffic.bursts {
            let burst_end_s = burst.at_s + burst.duration_s;
            if self.time_s < burst.at_s {
                change_s = change_s.min(burst.at_s);
            } else if self.time_s < burst_end_s {
                updates_per_s = burst.updates_per_s;
                change_s = change_s.min(burst_end_s);
            }
        }
        (updates_per_s / ARRIVALS_PER_FORWARD as f64, change_s)
    }
}

impl Iterator for PoissonStarts {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        while self.time_s < self.end_s {
            let (forwards_per_s, change_s) = self.get_current_rate();
            let gap_s = -(1.0 - self.rng.random::<f64>()).ln() / forwards_per_s;
            if forwards_per_s > 0.0 && self.time_s + gap_s < change_s {
                self.time_s += gap_s;
                return Some(Duration::from_secs_f64(self.time_s));
            }
            // The process is memoryless, so it may restart at the rate change.
            self.time_s = change_s;
        }
        None
    }
}

/// Draws the amount of a forward. It leaves `rng` unchanged if all amounts are equal.
pub fn draw_amount_sat(traffic: &Traffic, rng: &mut StdRng) -> u64 {
    if traffic.htlc_sigma == 0.0 {
        return traffic.htlc_sat;
    }
    // The Box-Muller transform.
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    traffic.compute_amount_sat(radius * (TAU * rng.random::<f64>()).cos())
}

/// A Zipf distribution over the open channels. Channel 0 has rank 1.
pub struct ChannelDistribution {
    /// Probability of each channel while all are open.
    shares: Vec<f64>,
    /// Each open channel, with the sum of the shares up to and including it.
    open_channels: Vec<(u32, f64)>,
}

impl ChannelDistribution {
    /// Returns the distribution in which all `channel_count` channels are open.
    pub fn new(channel_count: u32, exponent: f64) -> Self {
        let weights: Vec<f64> = (1..=channel_count)
            .map(|rank| f64::from(rank).powf(-exponent))
            .collect();
        let total: f64 = weights.iter().sum();
        let shares = weights.iter().map(|weight| weight / total).collect();
        let mut distribution = Self {
            shares,
            open_channels: Vec::new(),
        };
        distribution.restrict_channels(|_| true);
        distribution
    }

    /// Limits later draws to the channels for which `is_open` is true.
    pub fn restrict_channels(&mut self, is_open: impl Fn(u32) -> bool) {
        let mut sum = 0.0;
        self.open_channels = (0..)
            .zip(&self.shares)
            .filter(|(channel, _)| is_open(*channel))
            .map(|(channel, share)| {
                sum += share;
                (channel, sum)
            })
            .collect();
    }

    /// Returns the fraction of the traffic that `channel` carries while all are open.
    pub fn get_share(&self, channel: u32) -> f64 {
        self.shares[channel as usize]
    }

    /// Returns how many of the busiest channels carry 90% of the traffic.
    pub fn get_busy_count(&self) -> u32 {
        let mut sum = 0.0;
        let is_needed = |share: &&f64| {
            let is_needed = sum < BUSY_TRAFFIC_FRACTION - 1e-9;
            sum += **share;
            is_needed
        };
        self.shares.iter().take_while(is_needed).count() as u32
    }

    /// Draws two open channels, distinct unless only one is open.
    pub fn draw_pair(&self, rng: &mut StdRng) -> Option<(u32, u32)> {
        let total = self.open_channels.last()?.1;
        let last_index = self.open_channels.len() - 1;
        let find_index = |value: f64| {
            self.open_channels
                .partition_point(|(_, sum)| *sum <= value)
                .min(last_index)
        };
        let first_index = find_index(rng.random::<f64>() * total);
        let (first, first_sum) = self.open_channels[first_index];
        // The second draw skips the first channel's interval.
        let first_share = self.get_share(first);
        let value = rng.random::<f64>() * (total - first_share);
        let is_before = value < first_sum - first_share;
        let second_index = find_index(if is_before {
            value
        } else {
            value + first_share
        });
        Some((first, self.open_channels[second_index].0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_replace_the_base_rate() {
        let workload = Workload::parse_toml(
            "seed = 1\nchannel_count = 2\nduration_s = 30\nthreshold = 2\ndevice_count = 3\n\
             [traffic]\nupdates_per_s = 400\nzipf_exponent = 0\npending_htlcs = 0\n\
             [[traffic.bursts]]\nat_s = 10\nduration_s = 10\nupdates_per_s = 4000\n\
             [[traffic.bursts]]\nat_s = 20\nduration_s = 20\nupdates_per_s = 0\n",
        )
        .unwrap();
        let mut counts = [0; 3];
        for start in PoissonStarts::new(&workload) {
            counts[start.as_secs() as usize / 10] += 1;
        }
        assert!((900..1100).contains(&counts[0]), "{counts:?}");
        assert!((9700..10300).contains(&counts[1]), "{counts:?}");
        assert_eq!(counts[2], 0);
    }

    #[test]
    fn amounts_are_log_normal() {
        let text = include_str!("../../../../workloads/mixed_amounts.toml");
        let traffic = Workload::parse_toml(text).unwrap().traffic;
        let mut rng = StdRng::seed_from_u64(1);
        let mut amounts = Vec::from_iter((0..20_000).map(|_| draw_amount_sat(&traffic, &mut rng)));
        amounts.sort_unstable();
        // The quantiles at -1, 0 and 1 standard deviations.
        for (index, expected_sat) in [(3173, 11_036), (10_000, 30_000), (16_827, 81_548)] {
            assert!(amounts[index].abs_diff(expected_sat) < expected_sat / 25);
        }
        assert!(amounts[19_999] <= traffic.compute_max_amount_sat());
    }

    #[test]
    fn pairs_are_distinct_open_and_skewed() {
        let mut distribution = ChannelDistribution::new(4, 1.0);
        distribution.restrict_channels(|channel| channel != 1);
        let mut rng = StdRng::seed_from_u64(1);
        let mut counts = [0; 4];
        for _ in 0..19_000 {
            let (first, second) = distribution.draw_pair(&mut rng).unwrap();
            assert!(first != second && second != 1);
            counts[first as usize] += 1;
        }
        for (count, expected) in counts.into_iter().zip([12_000, 0, 4000, 3000]) {
            assert!(i32::abs(count - expected) <= expected / 20, "{counts:?}");
        }
        distribution.restrict_channels(|_| false);
        assert_eq!(distribution.draw_pair(&mut rng), None);
    }

    #[test]
    fn busy_channels_carry_ninety_percent() {
        assert_eq!(ChannelDistribution::new(100, 0.0).get_busy_count(), 90);
        assert_eq!(ChannelDistribution::new(2000, 1.0).get_busy_count(), 883);
    }
}
