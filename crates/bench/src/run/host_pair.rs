//! The two hosts of a workload with the fault `node_fault`. The methods block.

use std::io;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use lnquorum_failover::{Command, HostState, HostStatus, Role, run_command};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_testkit::cluster::{ClusterError, LocalCluster, Process, Standby};
use lnquorum_testkit::link::{LinkConditions, Partition, ShapedLink};
use tokio::runtime::Handle;

use crate::workload::NodeBehavior;

pub const HOSTS: [Process; 2] = [Process::Node, Standby::PROCESS];
const SYNC_DELAY_FILE: &str = "sync-delay-ms";
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Its arrays are in the order of [`HOSTS`].
pub struct HostPair {
    /// The link on which each host dials the other.
    links: Vec<ShapedLink>,
    directories: Vec<CoordinatorDirectory>,
}

impl HostPair {
    /// Configures both hosts. `standby_links` are the second one's links to the voters.
    pub fn create(
        cluster: &mut LocalCluster,
        standby: &mut Standby,
        standby_links: &[&ShapedLink],
        max_sync_ms: Option<NonZeroU32>,
    ) -> Result<Self, ClusterError> {
        let mut links = Vec::new();
        standby.enable_election(cluster, |host, config| {
            for (voter, link) in (0..)
                .zip(standby_links)
                .filter(|_| host == Standby::PROCESS)
            {
                (config.voters).insert(
                    cluster.get_voter_name(voter),
                    link.get_address().to_string(),
                );
            }
            links.extend(config.failover.as_mut().map(|failover| {
                failover.max_sync_ms = max_sync_ms.map_or(failover.max_sync_ms, NonZeroU32::get);
                let target = failover.other_host.parse().map_err(io::Error::other)?;
                let link = ShapedLink::start(target, LinkConditions::default(), 0)?;
                failover.other_host = link.get_address().to_string();
                Ok(link)
            }));
        })?;
        let mut directories = Vec::new();
        for host in HOSTS {
            let (path, directory) = (get_delay_path(cluster, host), cluster.get_directory(host));
            let mut arguments = vec!["sim-node".into(), "--sync-delay-file".into(), path];
            directories.push(CoordinatorDirectory::load(&directory)?);
            if host == Standby::PROCESS {
                arguments.extend(["--dir".into(), directory]);
            }
            cluster.set_command(host, arguments);
        }
        Ok(Self {
            links: links.into_iter().collect::<io::Result<_>>()?,
            directories,
        })
    }

    /// Waits until either host is a ready standby, and returns it.
    pub fn wait_for_standby(&self) -> Result<Process, ClusterError> {
        let is_ready = |status: HostStatus| status.other_host.is_some_and(HostState::is_ready);
        Ok(HOSTS[1 - self.wait_for_host("a ready standby", is_ready)?])
    }

    /// Returns the index of the active host.
    pub fn find_active_host(&self) -> Result<usize, ClusterError> {
        self.wait_for_host("an active node", |status| {
            status.this_host.role == Role::Active
        })
    }

    /// Starts or ends `behavior` on `host`, whose links to the voters are `voter_links`. The caller
    /// kills a host that crashes.
    pub fn apply_behavior<'a>(
        &self,
        cluster: &mut LocalCluster,
        host: usize,
        voter_links: impl Iterator<Item = &'a ShapedLink>,
        behavior: NodeBehavior,
        is_start: bool,
    ) -> Result<(), ClusterError> {
        let process = HOSTS[host];
        match (behavior, is_start) {
            (NodeBehavior::Crash, true) | (NodeBehavior::Handover, false) => {}
            (NodeBehavior::Crash, false) => cluster.start(process)?,
            (NodeBehavior::Pause, true) => cluster.pause(process)?,
            (NodeBehavior::Pause, false) => cluster.resume(process)?,
            (NodeBehavior::Partition | NodeBehavior::OneWayPartition, _) => {
                let (inbound, outbound) =
                    (is_start, is_start && behavior == NodeBehavior::Partition);
                let build_partition = |to_target, from_target| Partition {
                    to_target,
                    from_target,
                };
                voter_links.for_each(|link| link.set_partition(build_partition(outbound, inbound)));
                self.links[host].set_partition(build_partition(outbound, inbound));
                self.links[1 - host].set_partition(build_partition(inbound, outbound));
            }
            (NodeBehavior::SlowDisk { delay_ms }, _) => {
                let delay_ms = if is_start { delay_ms } else { 0.0 };
                std::fs::write(get_delay_path(cluster, process), delay_ms.to_string())?;
            }
            (NodeBehavior::Handover, true) => {
                let command =
                    run_command(&self.directories[host], Command::HandOver, ELECTION_TIMEOUT);
                (Handle::current().block_on(command)).map_err(io::Error::other)?;
            }
        }
        Ok(())
    }

    fn wait_for_host(
        &self,
        subject: &str,
        is_expected: impl Fn(HostStatus) -> bool,
    ) -> Result<usize, ClusterError> {
        let deadline = Instant::now() + ELECTION_TIMEOUT;
        while Instant::now() < deadline {
            let host = self.directories.iter().position(|directory| {
                let status = run_command(directory, Command::GetStatus, STATUS_TIMEOUT);
                Handle::current().block_on(status).is_ok_and(&is_expected)
            });
            if let Some(host) = host {
                return Ok(host);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Err(ClusterError::Timeout(subject.into()))
    }
}

fn get_delay_path(cluster: &LocalCluster, host: Process) -> PathBuf {
    cluster.get_directory(host).join(SYNC_DELAY_FILE)
}
