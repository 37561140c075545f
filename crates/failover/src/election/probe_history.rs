//! Whether a host's disk and bitcoind work, judged from the probes of each.

use std::time::Duration;

use super::{MAX_OBSERVED_STEP, Resource};

/// How long the syncs must be slow or fail, before the host is degraded.
const DISK_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The same for the ledger.
const LEDGER_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// A slower probe of the ledger counts as failed.
const MAX_LEDGER_PROBE_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct HostHealth {
    /// By [`Resource`].
    probes: [Probes; 2],
    /// The time of `probes`.
    observed_time: Duration,
    advanced_at: Duration,
}

/// The probes of one resource, of which one runs at a time.
#[derive(Debug)]
struct Probes {
    resource: Resource,
    max_duration: Duration,
    grace_period: Duration,
    running_since: Option<Duration>,
    /// The start of the first of the consecutive probes that have failed or were slow.
    failing_since: Option<Duration>,
}

impl HostHealth {
    pub fn new(max_sync_duration: Duration) -> Self {
        let probes = [
            (Resource::Disk, max_sync_duration, DISK_GRACE_PERIOD),
            (
                Resource::Ledger,
                MAX_LEDGER_PROBE_DURATION,
                LEDGER_GRACE_PERIOD,
            ),
        ];
        Self {
            probes: probes.map(|(resource, max_duration, grace_period)| Probes {
                resource,
                max_duration,
                grace_period,
                running_since: None,
                failing_since: None,
            }),
            observed_time: Duration::ZERO,
            advanced_at: Duration::ZERO,
        }
    }

    pub fn start_probe(&mut self, resource: Resource, now: Duration) {
        self.advance(now);
        self.probes[resource as usize].running_since = Some(self.observed_time);
    }

    pub fn finish_probe(&mut self, resource: Resource, is_ok: bool, now: Duration) {
        self.advance(now);
        let (probes, time) = (&mut self.probes[resource as usize], self.observed_time);
        let started_at = probes.running_since.take().unwrap_or(time);
        let has_failed = !is_ok || time > started_at + probes.max_duration;
        probes.failing_since = has_failed.then(|| probes.failing_since.unwrap_or(started_at));
    }

    pub(super) fn advance(&mut self, now: Duration) {
        let step = now.saturating_sub(std::mem::replace(&mut self.advanced_at, now));
        self.observed_time += step.min(MAX_OBSERVED_STEP);
    }

    /// Returns a time that omits the pauses of this process and the steps of its clock.
    pub(super) fn get_observed_time(&self) -> Duration {
        self.observed_time
    }

    /// Returns a resource whose latest probe has failed or is slow.
    pub(super) fn find_failure(&self) -> Option<Resource> {
        self.find_resource(|_| Duration::ZERO)
    }

    /// Returns a resource that has failed for its whole grace period.
    pub(super) fn find_degradation(&self) -> Option<Resource> {
        self.find_resource(|probes| probes.grace_period)
    }

    fn find_resource(&self, get_min_duration: impl Fn(&Probes) -> Duration) -> Option<Resource> {
        let time = self.observed_time;
        self.probes.iter().find_map(|probes| {
            let overdue =
                (probes.running_since).filter(|since| time > *since + probes.max_duration);
            let failing_since = probes.failing_since.or(overdue)?;
            (time >= failing_since + get_min_duration(probes)).then_some(probes.resource)
        })
    }
}
