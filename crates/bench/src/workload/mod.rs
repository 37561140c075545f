//! The workload file format of `lnquorum bench`, described in `docs/benchmark.md`.

mod fault;
#[cfg(test)]
mod tests;

pub use lnquorum_testkit::peers::DUST_LIMIT_SAT;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Deserialize;

pub use fault::{Fault, FaultKind, LieBehavior, NodeBehavior, VoterSelection};

/// The BOLT 2 limit on HTLCs in one direction of a channel.
pub const MAX_HTLC_COUNT_PER_DIRECTION: u32 = 483;
const DEFAULT_MAX_PEER_COUNT: u32 = 4000;
const MAX_CHANNEL_COUNT: u32 = 1_000_000;
const MAX_TIME_S: f64 = 7.0 * 24.0 * 3600.0;
const MAX_DELAY_MS: f64 = 60_000.0;
/// A handshake must end within the timeouts of both parties.
const MAX_PEER_ROUND_TRIP_MS: f64 = 2000.0;
const MAX_UPDATES_PER_S: f64 = 1_000_000.0;
const MAX_HTLC_SAT: u64 = 10_000_000;
const MAX_HTLC_SIGMA: f64 = 3.0;
/// Drawn amounts are capped at this many standard deviations, which one in 30,000 exceeds.
pub const MAX_AMOUNT_DEVIATIONS: f64 = 4.0;

/// Why a workload file cannot be run.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The file cannot be read.
    #[error("cannot read {path}")]
    Read {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// The file is not TOML, or a key is missing, unknown or of the wrong type.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// A value is out of range or contradicts another.
    #[error("{0}")]
    InvalidValue(String),
}

/// A validated workload file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Seed of arrival times, channel choices, jitter and the peers' keys.
    pub seed: u64,
    /// Channels to open. Channel 0 is the busiest.
    pub channel_count: u32,
    /// Peer connections; see [`Workload::get_peer_count`].
    pub peer_count: Option<u32>,
    /// Length of the load.
    pub duration_s: f64,
    /// K of the K-of-N policy.
    pub threshold: u8,
    /// N of the K-of-N policy.
    pub device_count: u8,
    /// The feerate that blocks require from the start of the load.
    pub spike_sat_per_vb: Option<std::num::NonZeroU16>,
    /// `failover.max_sync_ms` of both hosts, if there is a `node_fault`.
    pub max_sync_ms: Option<std::num::NonZeroU32>,
    /// The offered load.
    pub traffic: Traffic,
    /// The links of the peers.
    #[serde(default)]
    pub peers: PeerProfile,
    /// Links and disks of devices. A device without a table has no added delay.
    #[serde(default)]
    pub devices: Vec<VoterProfile>,
    /// Links and disks of witnesses; see [`Workload::get_witness_profile`].
    #[serde(default)]
    pub witnesses: Vec<VoterProfile>,
    /// Faults injected during the load.
    #[serde(default)]
    pub faults: Vec<Fault>,
}

/// The `[traffic]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// Arrivals per second. A forward makes four.
    pub updates_per_s: f64,
    /// Skew over channels; 0 is uniform.
    pub zipf_exponent: f64,
    /// HTLCs held on each busy channel, both directions in total.
    pub pending_htlcs: u32,
    /// Replaces `pending_htlcs` on channel 0.
    pub busiest_pending_htlcs: Option<u32>,
    /// Amount of each HTLC, or the median amount if `htlc_sigma` is positive.
    #[serde(default = "get_default_htlc_sat")]
    pub htlc_sat: u64,
    /// Standard deviation of the natural logarithm of each new forward's amount.
    #[serde(default)]
    pub htlc_sigma: f64,
    /// Whether the set-up leaves every limit, including `fee_reserve_sat`, at its default.
    #[serde(default)]
    pub keeps_default_limits: bool,
    /// Peer secrets stored per channel before the load.
    #[serde(default)]
    pub preloaded_secrets: u64,
    /// Fraction of forwards that the receiving peer fails instead of fulfilling.
    #[serde(default)]
    pub failed_forward_fraction: f64,
    /// Intervals in which another rate replaces `updates_per_s`.
    #[serde(default)]
    pub bursts: Vec<Burst>,
}

/// A `[[traffic.bursts]]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// Start, from the start of the load.
    pub at_s: f64,
    /// Length.
    pub duration_s: f64,
    /// Arrivals per second during the burst.
    pub updates_per_s: f64,
}

/// The `[peers]` table.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerProfile {
    /// Round trip between each peer and the node.
    #[serde(default)]
    pub round_trip_ms: f64,
    /// Whether the peers only listen after the set-up, so that the node must dial them.
    #[serde(default)]
    pub never_redials: bool,
}

impl PeerProfile {
    /// Returns `round_trip_ms`, or an error if it is out of range.
    pub fn get_round_trip(&self) -> Result<Duration, WorkloadError> {
        check_range(
            "peers.round_trip_ms",
            self.round_trip_ms,
            0.0,
            MAX_PEER_ROUND_TRIP_MS,
        )
        .map_err(WorkloadError::InvalidValue)?;
        Ok(Duration::from_secs_f64(self.round_trip_ms / 1000.0))
    }
}

/// A `[[devices]]` or `[[witnesses]]` table.
#[derive(Clone, Copy, Debug, Default, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct VoterProfile {
    /// Index among the devices or among the witnesses, from 0.
    pub index: u8,
    /// Round trip between the voter and the node.
    #[serde(default)]
    pub round_trip_ms: f64,
    /// Upper bound of a random extra delay on the round trip.
    #[serde(default)]
    pub jitter_ms: f64,
    /// Added to each durable write.
    #[serde(default)]
    pub fsync_ms: f64,
    /// Whether the voter has no bitcoind.
    #[serde(default)]
    pub light: bool,
    /// Whether it gets almost no traffic while all others are healthy.
    #[serde(default)]
    pub dormant: bool,
    /// Whether it dials the node, the watchtowers and the history check.
    #[serde(default)]
    pub dials_out: bool,
    /// The time between two changes of its address. It requires `dials_out`.
    pub address_change_s: Option<f64>,
    /// The rate of each direction, which its shaped links share.
    pub mbit_per_s: Option<f64>,
}

fn get_default_htlc_sat() -> u64 {
    1000
}

impl Workload {
    /// Tells whether the run has two hosts.
    pub fn has_node_fault(&self) -> bool {
        (self.faults.iter()).any(|fault| matches!(fault.kind, FaultKind::NodeFault(_)))
    }

    /// Reads and validates the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self, WorkloadError> {
        let text = std::fs::read_to_string(path).map_err(|source| WorkloadError::Read {
            path: path.to_owned(),
            source,
        })?;
        Self::parse_toml(&text)
    }

    /// Parses and validates the contents of a workload file.
    pub fn parse_toml(text: &str) -> Result<Self, WorkloadError> {
        let workload: Self = toml::from_str(text)?;
        workload
            .validate_values()
            .map_err(WorkloadError::InvalidValue)?;
        workload.peers.get_round_trip()?;
        Ok(workload)
    }

    /// Returns `peer_count`, which defaults to `min(channel_count, 4000)`.
    pub fn get_peer_count(&self) -> u32 {
        self.peer_count
            .unwrap_or(self.channel_count.min(DEFAULT_MAX_PEER_COUNT))
    }

    /// Returns the length of the load.
    pub fn get_duration(&self) -> Duration {
        Duration::from_secs_f64(self.duration_s)
    }

    /// Returns the link and disk of device `index`.
    pub fn get_device_profile(&self, index: u8) -> VoterProfile {
        let profile = self.devices.iter().find(|profile| profile.index == index);
        profile.copied().unwrap_or(VoterProfile {
            index,
            ..VoterProfile::default()
        })
    }

    /// Returns the link and disk of witness `index`. Without a table of its own it gets those
    /// of the K-th fastest device, so that witnesses never improve a result.
    pub fn get_witness_profile(&self, index: u8) -> VoterProfile {
        if let Some(profile) = self.witnesses.iter().find(|profile| profile.index == index) {
            return *profile;
        }
        let get_mean_vote_ms = |profile: &VoterProfile| {
            profile.round_trip_ms + profile.jitter_ms / 2.0 + profile.fsync_ms
        };
        let mut devices: Vec<_> = (0..self.device_count)
            .map(|index| self.get_device_profile(index))
            .collect();
        devices.sort_by(|a, b| get_mean_vote_ms(a).total_cmp(&get_mean_vote_ms(b)));
        let device = devices[usize::from(self.threshold) - 1];
        VoterProfile {
            index,
            round_trip_ms: device.round_trip_ms,
            jitter_ms: device.jitter_ms,
            fsync_ms: device.fsync_ms,
            ..VoterProfile::default()
        }
    }

    /// Returns the indexes of the voters whose table `is_selected`, where the witnesses follow the devices.
    pub fn list_voters(&self, is_selected: fn(&VoterProfile) -> bool) -> Vec<u8> {
        let list_indexes = |profiles: &[VoterProfile], offset: u8| {
            let selected = profiles.iter().filter(|profile| is_selected(profile));
            Vec::from_iter(selected.map(|profile| profile.index.saturating_add(offset)))
        };
        [
            list_indexes(&self.devices, 0),
            list_indexes(&self.witnesses, self.device_count),
        ]
        .concat()
    }

    /// Checks that no fault names a witness that a cluster with `witness_count` lacks.
    pub fn check_witness_count(&self, witness_count: u8) -> Result<(), WorkloadError> {
        for (fault_index, fault) in self.faults.iter().enumerate() {
            let witnesses = fault
                .kind
                .get_voters()
                .map_or(&[][..], |voters| &voters.witnesses);
            if let Some(index) = witnesses.iter().find(|index| **index >= witness_count) {
                return Err(WorkloadError::InvalidValue(format!(
                    "faults[{fault_index}].witnesses has index {index}, but the witness count is {witness_count}"
                )));
            }
        }
        Ok(())
    }

    fn validate_values(&self) -> Result<(), String> {
        check_range("channel_count", self.channel_count, 1, MAX_CHANNEL_COUNT)?;
        check_range("peer_count", self.get_peer_count(), 1, self.channel_count)?;
        check_range("duration_s", self.duration_s, 0.001, MAX_TIME_S)?;
        check_range("threshold", self.threshold, 1, self.device_count)?;
        self.traffic.validate_values()?;
        validate_profiles("devices", &self.devices, self.device_count - 1)?;
        validate_profiles("witnesses", &self.witnesses, u8::MAX)?;
        let dormant_count = self.list_voters(|profile| profile.dormant).len();
        check_range("the number of dormant voters", dormant_count, 0, 1)?;
        let has_standby = self.has_node_fault()
            || (self.faults.iter()).any(|fault| fault.kind == FaultKind::Failover);
        if has_standby && !self.list_voters(|profile| profile.dials_out).is_empty() {
            return Err("a workload with dials_out can have no failover or node_fault".into());
        }
        for (index, fault) in self.faults.iter().enumerate() {
            fault
                .validate_values(self)
                .map_err(|message| format!("faults[{index}].{message}"))?;
        }
        let closed_count: u64 = self
            .faults
            .iter()
            .map(|fault| u64::from(fault.kind.get_closed_channel_count()))
            .sum();
        check_range(
            "the sum of faults[].channel_count",
            closed_count,
            0,
            self.channel_count.into(),
        )
    }
}

impl Traffic {
    /// Returns the amount whose logarithm is `deviations` standard deviations above that of `htlc_sat`,
    /// within the range of `htlc_sat`.
    pub fn compute_amount_sat(&self, deviations: f64) -> u64 {
        let factor = (self.htlc_sigma * deviations.min(MAX_AMOUNT_DEVIATIONS)).exp();
        ((self.htlc_sat as f64 * factor) as u64).clamp(DUST_LIMIT_SAT, MAX_HTLC_SAT)
    }

    /// Returns about the mean amount of a forward.
    pub fn compute_mean_amount_sat(&self) -> u64 {
        self.compute_amount_sat(self.htlc_sigma / 2.0)
    }

    /// Returns the largest amount of a forward.
    pub fn compute_max_amount_sat(&self) -> u64 {
        self.compute_amount_sat(MAX_AMOUNT_DEVIATIONS)
    }

    fn validate_values(&self) -> Result<(), String> {
        let max_pending = 2 * MAX_HTLC_COUNT_PER_DIRECTION;
        check_range(
            "traffic.updates_per_s",
            self.updates_per_s,
            0.0,
            MAX_UPDATES_PER_S,
        )?;
        check_range("traffic.zipf_exponent", self.zipf_exponent, 0.0, 10.0)?;
        check_range("traffic.pending_htlcs", self.pending_htlcs, 0, max_pending)?;
        let busiest_pending = self.busiest_pending_htlcs.unwrap_or(0);
        check_range(
            "traffic.busiest_pending_htlcs",
            busiest_pending,
            0,
            max_pending,
        )?;
        check_range(
            "traffic.htlc_sat",
            self.htlc_sat,
            DUST_LIMIT_SAT,
            MAX_HTLC_SAT,
        )?;
        check_range("traffic.htlc_sigma", self.htlc_sigma, 0.0, MAX_HTLC_SIGMA)?;
        check_range(
            "traffic.preloaded_secrets",
            self.preloaded_secrets,
            0,
            1 << 32,
        )?;
        check_range(
            "traffic.failed_forward_fraction",
            self.failed_forward_fraction,
            0.0,
            1.0,
        )?;
        for (index, burst) in self.bursts.iter().enumerate() {
            let key = |name| format!("traffic.bursts[{index}].{name}");
            check_range(&key("at_s"), burst.at_s, 0.0, MAX_TIME_S)?;
            check_range(&key("duration_s"), burst.duration_s, 0.0, MAX_TIME_S)?;
            check_range(
                &key("updates_per_s"),
                burst.updates_per_s,
                0.0,
                MAX_UPDATES_PER_S,
            )?;
        }
        Ok(())
    }
}

fn validate_profiles(table: &str, profiles: &[VoterProfile], max_index: u8) -> Result<(), String> {
    for (position, profile) in profiles.iter().enumerate() {
        let key = |name| format!("{table}[{position}].{name}");
        check_range(&key("index"), profile.index, 0, max_index)?;
        if profiles[..position]
            .iter()
            .any(|other| other.index == profile.index)
        {
            return Err(format!("{} repeats index {}", key("index"), profile.index));
        }
        check_range(
            &key("round_trip_ms"),
            profile.round_trip_ms,
            0.0,
            MAX_DELAY_MS,
        )?;
        check_range(&key("jitter_ms"), profile.jitter_ms, 0.0, MAX_DELAY_MS)?;
        check_range(&key("fsync_ms"), profile.fsync_ms, 0.0, MAX_DELAY_MS)?;
        if let Some(mbit_per_s) = profile.mbit_per_s {
            check_range(&key("mbit_per_s"), mbit_per_s, 0.1, 100_000.0)?;
        }
        if let Some(interval_s) = profile.address_change_s {
            check_range(&key("address_change_s"), interval_s, 1.0, MAX_TIME_S)?;
            if !profile.dials_out {
                return Err(format!("{} requires dials_out", key("address_change_s")));
            }
        }
    }
    Ok(())
}

fn check_range<T>(key: &str, value: T, min: T, max: T) -> Result<(), String>
where
    T: PartialOrd + std::fmt::Display,
{
    if value >= min && value <= max {
        return Ok(());
    }
    Err(format!("{key} is {value}, but must be from {min} to {max}"))
}
