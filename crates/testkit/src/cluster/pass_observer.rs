//! Tells a test when the first watchtower has done all that it can, from the passes that it reports.

use std::time::{Duration, Instant};

use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::{Request, Response, WatchtowerPass};
use lnquorum_setup::Name;

use super::child::POLL_INTERVAL;
use super::{ClusterError, LocalCluster};
use crate::script::{TlsLinks, VoterLinks};

/// The first new pass, and the read of the records for the second, may precede the observer.
const SETTLED_PASS_COUNT: usize = 3;
/// Half of the poll interval. A pass that follows sooner was caused by a change of the ledger view,
/// such as one finished look-up after a start, and other look-ups may be pending.
const MIN_PASS_INTERVAL_MS: u64 = 500;
/// A channel that fails in this many passes counts as failing for good.
const FAILING_PASS_COUNT: usize = 8;
/// Ends the wait if passes keep coming in bursts, as a slow pass and the one that was due during it do.
const MAX_PASS_COUNT: usize = 20;
const PASS_TIMEOUT: Duration = Duration::from_secs(300);

/// Counts the passes after its creation. Use it outside an async runtime.
pub struct PassObserver {
    links: TlsLinks,
    voter_count: u8,
    key: PublicIdentity,
    counter: PassCounter,
    deadline: Instant,
}

#[derive(Default)]
struct PassCounter {
    last_pass_ms: u64,
    /// The time of the last pass that raised `pass_count`.
    counted_pass_ms: u64,
    /// The passes that are at least [`MIN_PASS_INTERVAL_MS`] apart, whichever others are between them.
    pass_count: usize,
    /// The last passes, none of which followed another within [`MIN_PASS_INTERVAL_MS`].
    periodic_pass_count: usize,
}

impl PassCounter {
    /// Counts `pass`, which is later than `last_pass_ms`, and tells whether the watchtower is settled.
    fn count_pass(&mut self, pass: &WatchtowerPass) -> bool {
        let time_ms = pass.completed_at_ms;
        if time_ms < self.last_pass_ms + MIN_PASS_INTERVAL_MS {
            self.periodic_pass_count = 0;
        }
        self.periodic_pass_count += 1;
        self.last_pass_ms = time_ms;
        if time_ms >= self.counted_pass_ms + MIN_PASS_INTERVAL_MS {
            self.counted_pass_ms = time_ms;
            self.pass_count += 1;
        }
        match pass.failing_channel_count {
            0 => {
                self.periodic_pass_count >= SETTLED_PASS_COUNT || self.pass_count >= MAX_PASS_COUNT
            }
            _ => self.pass_count >= FAILING_PASS_COUNT,
        }
    }
}

impl PassObserver {
    /// Polls the voters, and tells whether the watchtower has acted on the ledger at `height` and on
    /// all that preceded the observer. Fails if it reports no such pass.
    pub fn is_settled(&mut self, height: u32) -> Result<bool, ClusterError> {
        let last_pass_ms = self.counter.last_pass_ms;
        let is_new =
            |pass: &WatchtowerPass| pass.height == height && pass.completed_at_ms > last_pass_ms;
        match self.read_last_pass().filter(is_new) {
            Some(pass) => {
                self.deadline = Instant::now() + PASS_TIMEOUT;
                Ok(self.counter.count_pass(&pass))
            }
            _ if Instant::now() < self.deadline => Ok(false),
            _ => Err(ClusterError::Timeout(format!(
                "a pass of the watchtower at height {height}"
            ))),
        }
    }

    fn read_last_pass(&mut self) -> Option<WatchtowerPass> {
        let list_passes = |voter| match self.links.call(voter, Request::GetStatus) {
            Some(Response::Status(status)) => status.watchtower_passes,
            _ => Vec::new(),
        };
        ((0..self.voter_count).flat_map(list_passes))
            .filter_map(|(key, pass)| (key == self.key).then_some(pass))
            .max_by_key(|pass| pass.completed_at_ms)
    }
}

impl LocalCluster {
    /// Starts counting the passes of the first watchtower.
    pub fn observe_passes(&self) -> Result<PassObserver, ClusterError> {
        let directory = self.load_coordinator(Name::Watchtower(0))?;
        let mut observer = PassObserver {
            links: TlsLinks::new(&directory).map_err(std::io::Error::other)?,
            voter_count: self.voter_count(),
            key: directory.identity.public_identity(),
            counter: PassCounter::default(),
            deadline: Instant::now() + PASS_TIMEOUT,
        };
        observer.counter.last_pass_ms = observer
            .read_last_pass()
            .map_or(0, |pass| pass.completed_at_ms);
        Ok(observer)
    }

    /// Blocks until [`PassObserver::is_settled`]. The caller may be inside an async runtime.
    pub fn wait_for_watchtower(&self, height: u32) -> Result<(), ClusterError> {
        self.poll_passes(|observer| observer.is_settled(height))
    }

    /// Blocks until the watchtower has reported a pass, without which a node refuses HTLCs.
    pub fn wait_for_first_pass(&self) -> Result<(), ClusterError> {
        self.poll_passes(|observer| match observer.read_last_pass() {
            None if Instant::now() >= observer.deadline => Err(ClusterError::Timeout(
                "the first pass of the watchtower".into(),
            )),
            pass => Ok(pass.is_some()),
        })
    }

    fn poll_passes(
        &self,
        is_done: impl Fn(&mut PassObserver) -> Result<bool, ClusterError> + Sync,
    ) -> Result<(), ClusterError> {
        let poll_until_done = || {
            let mut observer = self.observe_passes()?;
            while !is_done(&mut observer)? {
                std::thread::sleep(POLL_INTERVAL);
            }
            Ok(())
        };
        std::thread::scope(|scope| scope.spawn(poll_until_done).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first of `times_ms` at which a watchtower without a failing channel is settled.
    fn find_settled_time_ms(times_ms: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut counter = PassCounter::default();
        times_ms.into_iter().find(|&completed_at_ms| {
            counter.count_pass(&WatchtowerPass {
                height: 0,
                completed_at_ms,
                failing_channel_count: 0,
            })
        })
    }

    #[test]
    fn watchtower_is_settled_two_periodic_passes_after_its_last_lookup() {
        assert_eq!(find_settled_time_ms([1_000, 2_000, 3_000]), Some(3_000));
        let lookup_times_ms = (1_000..=4_000).step_by(100);
        let times_ms = lookup_times_ms.chain([5_000, 6_000, 7_000]);
        assert_eq!(find_settled_time_ms(times_ms), Some(6_000));
    }

    #[test]
    fn endless_bursts_of_passes_end_the_wait() {
        assert_eq!(find_settled_time_ms((1_000..).step_by(100)), Some(10_500));
    }
}
