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
const PASS_TIMEOUT: Duration = Duration::from_secs(300);

/// Counts the passes after its creation. Use it outside an async runtime.
pub struct PassObserver {
    links: TlsLinks,
    voter_count: u8,
    key: PublicIdentity,
    last_pass_ms: u64,
    pass_count: usize,
    deadline: Instant,
}

impl PassObserver {
    /// Polls the voters, and tells whether the watchtower has acted on the ledger at `height` and on
    /// all that preceded the observer. Fails if it reports no such pass.
    pub fn is_settled(&mut self, height: u32) -> Result<bool, ClusterError> {
        let min_interval_ms = match self.pass_count {
            0 => 1,
            _ => MIN_PASS_INTERVAL_MS,
        };
        let is_new = |pass: &WatchtowerPass| pass.height == height;
        match self.read_last_pass().filter(is_new) {
            Some(pass) if pass.completed_at_ms >= self.last_pass_ms + min_interval_ms => {
                self.last_pass_ms = pass.completed_at_ms;
                self.deadline = Instant::now() + PASS_TIMEOUT;
                self.pass_count += 1;
                Ok(match pass.failing_channel_count {
                    0 => self.pass_count >= SETTLED_PASS_COUNT,
                    _ => self.pass_count >= FAILING_PASS_COUNT,
                })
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
            last_pass_ms: 0,
            pass_count: 0,
            deadline: Instant::now() + PASS_TIMEOUT,
        };
        observer.last_pass_ms = observer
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
