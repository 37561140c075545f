//! A local cluster with shaped links, to which faults are applied. Its methods block.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::VoterIndex;
use lnquorum_setup::{CoordinatorDirectory, KeyFile, Name, NodeConfig, NodeLimits};

use super::BenchError;
use super::faults::{VoterFaults, affects_voter};
use super::host_pair::{HOSTS, HostPair};
use super::resources::ResourceUsage;
use crate::workload::{FaultKind, NodeBehavior, VoterProfile, Workload};
use lnquorum_testkit::cluster::{
    ClusterError, ClusterOptions, LocalCluster, LocalRotation, Process, ReservedPort, Standby,
};
use lnquorum_testkit::faulty_voter::write_behavior_file;
use lnquorum_testkit::link::{LinkConditions, ShapedLink, Uplink};

const BEHAVIOR_FILE: &str = "behavior";

pub struct Testbed {
    pub cluster: LocalCluster,
    workload: Workload,
    voters: Vec<VoterHarness>,
    is_active: Vec<bool>,
    /// What killed incarnations of each process consumed.
    past_usage: BTreeMap<Process, ResourceUsage>,
    peers_port: ReservedPort,
    /// Where the voters that dial out reach the history check.
    checker_port: ReservedPort,
    /// Present if the workload has a `failover` or a `node_fault`.
    pub standby: Option<Standby>,
    /// Present if it has a `node_fault`.
    host_pair: Option<HostPair>,
    /// The index of the host that the last one has hit.
    faulty_host: usize,
    /// The node that was started last.
    active_node: Process,
    /// After a `replace`: a watchtower's directory with the last roster, and the longest rotation.
    pub rotation: Option<(CoordinatorDirectory, Duration)>,
}

struct VoterHarness {
    profile: VoterProfile,
    /// One for each host of a [`HostPair`], or else at most one. Without any, the node dials directly.
    /// A voter that dials out has one for each coordinator.
    links: Vec<ShapedLink>,
    uplink: Arc<Uplink>,
    address_changed_at: Instant,
    faults: VoterFaults,
    /// The indexes of the faults that ended when the voter was replaced.
    ended_faults: Vec<usize>,
}

impl Testbed {
    /// Runs key generation, then starts the cluster and the peers' process.
    pub fn launch(
        workload: &Workload,
        options: ClusterOptions,
        limits: NodeLimits,
    ) -> Result<Self, BenchError> {
        let uses_anchors = options.limits.allow_anchor_channels;
        let cluster = LocalCluster::create(options)?;
        let node = NodeConfig {
            limits,
            ..cluster.get_node_config()
        };
        cluster.edit_coordinator_config(Name::Node, |config| config.node = Some(node))?;
        workload.check_witness_count(cluster.voter_count() - workload.device_count)?;
        let mut testbed = Self {
            cluster,
            workload: workload.clone(),
            voters: Vec::new(),
            is_active: vec![false; workload.faults.len()],
            past_usage: BTreeMap::new(),
            peers_port: ReservedPort::reserve()?,
            checker_port: ReservedPort::reserve()?,
            standby: None,
            host_pair: None,
            faulty_host: 0,
            active_node: Process::Node,
            rotation: None,
        };
        for voter in 0..testbed.cluster.voter_count() {
            let harness = testbed.prepare_voter(voter)?;
            testbed.voters.push(harness);
        }
        if workload.has_node_fault() {
            let standby = testbed
                .standby
                .insert(Standby::create(&mut testbed.cluster)?);
            let links = Vec::from_iter(testbed.voters.iter().map(|voter| &voter.links[1]));
            let host_pair =
                HostPair::create(&mut testbed.cluster, standby, &links, workload.max_sync_ms);
            testbed.host_pair = Some(host_pair?);
        }
        testbed.cluster.start_all()?;
        let mut arguments = vec![
            "sim-peers".into(),
            format!("--listen={}", testbed.get_peers_address()),
            format!("--node={}", testbed.cluster.get_node_config().peer_listen),
            format!(
                "--node-id={}",
                testbed.cluster.load_node_key()?.get_node_id().0
            ),
            format!("--ledger-url={}", testbed.cluster.get_ledger_config().url),
            format!("--peer-count={}", workload.get_peer_count()),
            format!("--seed={}", workload.seed),
            format!("--round-trip-ms={}", workload.peers.round_trip_ms),
            "--no-close-on-error".into(),
            format!("--reply-timeout-s={}", super::PEER_REPLY_TIMEOUT.as_secs()),
        ];
        if (workload.faults.iter()).any(|fault| fault.kind == FaultKind::Failover) {
            testbed.standby = Some(Standby::create(&mut testbed.cluster)?);
        }
        if let Some(standby) = &testbed.standby {
            arguments.push(format!("--node={}", standby.config.peer_listen));
        }
        arguments.extend(uses_anchors.then(|| "--anchors".into()));
        testbed.cluster.spawn("peers", arguments)?;
        Ok(testbed)
    }

    /// Returns the address of the peers' control socket.
    pub fn get_peers_address(&self) -> SocketAddr {
        self.peers_port.address()
    }

    /// Makes a client with the running watchtower's `directory` listen on a port of its own.
    pub fn configure_checker(&self, directory: &mut CoordinatorDirectory) {
        if let Some(address) = &mut directory.config.listen {
            *address = self.checker_port.address();
        }
    }

    /// Changes the address of each voter whose `address_change_s` has passed.
    pub fn change_due_addresses(&mut self) {
        for voter in &mut self.voters {
            let age_s = voter.address_changed_at.elapsed().as_secs_f64();
            if (voter.profile.address_change_s).is_some_and(|interval_s| age_s >= interval_s) {
                voter.address_changed_at = Instant::now();
                (voter.links.iter()).for_each(ShapedLink::change_dialer_address);
            }
        }
    }

    /// Starts a standby that waits for a `node_fault`, and copies the disks of the voters that will be
    /// rolled back.
    pub fn prepare_load(&mut self) -> Result<(), ClusterError> {
        if let Some(host_pair) = &self.host_pair {
            self.cluster.start(Standby::PROCESS)?;
            host_pair.wait_for_standby()?;
        }
        for voter in 0..self.cluster.voter_count() {
            if self.has_fault(voter, |kind| matches!(kind, FaultKind::Rollback(_))) {
                self.cluster.snapshot(Process::Voter(voter))?;
            }
        }
        Ok(())
    }

    /// Waits until a host that a `node_fault` has hit is the standby, and kills it, so that no takeover
    /// interrupts the checks.
    pub fn finish_load(&mut self) -> Result<(), ClusterError> {
        if let Some(host_pair) = &self.host_pair {
            self.kill_process(host_pair.wait_for_standby()?);
        }
        Ok(())
    }

    /// Starts or ends fault `fault_index`, and brings every process to the resulting state.
    /// Returns the voters that it has launched, with their keys and addresses.
    pub fn apply_transition(
        &mut self,
        fault_index: usize,
        is_start: bool,
    ) -> Result<Vec<(VoterIndex, PublicIdentity, SocketAddr)>, ClusterError> {
        self.is_active[fault_index] = is_start;
        let mut launched_voters = Vec::new();
        let (kind, device_count) = (
            self.workload.faults[fault_index].kind.clone(),
            self.workload.device_count,
        );
        let voters = Vec::from_iter(
            (0..self.cluster.voter_count())
                .filter(|voter| affects_voter(&kind, *voter, device_count)),
        );
        let rotation_start = (is_start && matches!(kind, FaultKind::Replace(_))).then(Instant::now);
        if rotation_start.is_some() {
            (voters.iter()).for_each(|voter| self.kill_process(Process::Voter(*voter)));
            LocalRotation::generate_keys(&mut self.cluster, &voters)?.switch_running_cluster()?;
        }
        for voter in voters {
            let process = Process::Voter(voter);
            let ended_faults = &mut self.voters[usize::from(voter)].ended_faults;
            let active = (0..self.is_active.len()).filter(|index| self.is_active[*index]);
            if rotation_start.is_some() {
                ended_faults.extend(active.clone());
            }
            let active = (active.filter(|index| !ended_faults.contains(index)))
                .map(|index| &self.workload.faults[index].kind);
            let faults = VoterFaults::combine(active, voter, device_count);
            if faults.is_down {
                self.kill_process(process);
            }
            match kind {
                FaultKind::Wipe(_) if is_start => self.cluster.wipe(process)?,
                FaultKind::Rollback(_) if is_start => self.cluster.restore_snapshot(process)?,
                FaultKind::Lie { .. } => {
                    write_behavior_file(&self.get_behavior_path(voter), faults.lie)?
                }
                _ => {}
            }
            let harness = &mut self.voters[usize::from(voter)];
            let previous = std::mem::replace(&mut harness.faults, faults);
            for link in &harness.links {
                link.set_conditions(build_conditions(&harness.profile, &faults));
            }
            if !faults.is_down {
                self.cluster.start(process)?;
                // A dormant voter catches up only if it is activated.
                if previous.is_down && !harness.profile.dormant {
                    let keys = KeyFile::load(&self.cluster.get_directory(process))?;
                    launched_voters.push((
                        voter,
                        keys.identity.public_identity(),
                        self.cluster.get_voter_address(voter),
                    ));
                }
                if faults.is_paused {
                    self.cluster.pause(process)?;
                } else if previous.is_paused {
                    self.cluster.resume(process)?;
                }
            }
        }
        if let Some(started_at) = rotation_start {
            let mut directory = self.cluster.wait_for_update_quorum()?;
            self.configure_checker(&mut directory);
            let earlier = self
                .rotation
                .take()
                .map_or(Duration::ZERO, |(_, time)| time);
            self.rotation = Some((directory, earlier.max(started_at.elapsed())));
        }
        if let FaultKind::NodeFault(behavior) = kind {
            self.apply_node_fault(behavior, is_start)?;
        }
        if kind == FaultKind::Failover && is_start {
            self.active_node = match self.active_node {
                Process::Node => Standby::PROCESS,
                _ => Process::Node,
            };
            self.kill_process(self.active_node);
            self.cluster.start(self.active_node)?;
        }
        if self
            .list_active_faults()
            .any(|kind| *kind == FaultKind::NodeRestart)
        {
            self.kill_process(self.active_node);
        } else if kind == FaultKind::NodeRestart {
            self.cluster.start(self.active_node)?;
        }
        Ok(launched_voters)
    }

    /// Kills the coordinators and all voters, and restarts the voters alone. With no coordinator to bring
    /// them up to date, they can report only what they had written.
    pub fn restart_voters_without_node(&mut self) -> Result<(), ClusterError> {
        let voters: Vec<_> = (0..self.cluster.voter_count())
            .map(Process::Voter)
            .collect();
        for process in [
            Process::Node,
            Standby::PROCESS,
            Process::Watchtower,
            Process::SecondWatchtower,
        ] {
            self.kill_process(process);
        }
        voters
            .iter()
            .for_each(|process| self.kill_process(*process));
        voters
            .iter()
            .try_for_each(|process| self.cluster.start(*process))?;
        voters
            .iter()
            .try_for_each(|process| self.cluster.wait_until_listening(*process))
    }

    /// Returns what each process has consumed over all its incarnations.
    pub fn read_usage(&self) -> BTreeMap<Process, ResourceUsage> {
        let mut usage = self.past_usage.clone();
        for process in self.cluster.list_processes() {
            let total = usage.entry(process).or_default();
            *total = total.add_successor(self.read_current_usage(process));
        }
        for (voter, harness) in (0..).zip(&self.voters) {
            usage
                .entry(Process::Voter(voter))
                .or_default()
                .traffic_bytes =
                (!harness.links.is_empty()).then(|| harness.uplink.get_byte_count());
        }
        usage
    }

    fn apply_node_fault(
        &mut self,
        behavior: NodeBehavior,
        is_start: bool,
    ) -> Result<(), ClusterError> {
        let Some(host_pair) = &self.host_pair else {
            return Ok(());
        };
        if is_start {
            self.faulty_host = host_pair.find_active_host()?;
        }
        let host = self.faulty_host;
        let links = self.voters.iter().map(|voter| &voter.links[host]);
        host_pair.apply_behavior(&mut self.cluster, host, links, behavior, is_start)?;
        if is_start && behavior == NodeBehavior::Crash {
            self.kill_process(HOSTS[host]);
        }
        Ok(())
    }

    fn prepare_voter(&mut self, voter: VoterIndex) -> Result<VoterHarness, ClusterError> {
        let profile = match voter.checked_sub(self.workload.device_count) {
            None => self.workload.get_device_profile(voter),
            Some(witness) => self.workload.get_witness_profile(witness),
        };
        let faults = VoterFaults::default();
        let conditions = build_conditions(&profile, &faults);
        let is_link_fault =
            |kind: &FaultKind| matches!(kind, FaultKind::Slow { .. } | FaultKind::Partition(_));
        let is_shaped = conditions != LinkConditions::default()
            || profile.mbit_per_s.is_some()
            || self.has_fault(voter, is_link_fault);
        let link_count = if self.workload.has_node_fault() {
            HOSTS.len()
        } else {
            is_shaped.into()
        };
        let seed = self.workload.seed.wrapping_add(voter.into());
        let uplink = Arc::new(Uplink::new(profile.mbit_per_s.map(|rate| rate * 1e6)));
        let targets = match profile.dials_out {
            true => Vec::from_iter(self.cluster.list_coordinator_addresses().into_values()),
            false => vec![self.cluster.get_voter_address(voter); link_count],
        };
        let links = (targets.into_iter())
            .map(|target| ShapedLink::start_on_uplink(target, conditions, seed, uplink.clone()));
        let links = links.collect::<Result<Vec<_>, _>>()?;
        if profile.dials_out {
            let addresses =
                (links.iter().map(ShapedLink::get_address)).chain([self.checker_port.address()]);
            let dial = addresses.map(|address| address.to_string()).collect();
            (self.cluster).edit_voter_config(voter, |config| config.dial = dial)?;
        } else if let Some(link) = links.first() {
            self.cluster.set_dial_address(voter, link.get_address())?;
        }
        let mut arguments = vec![
            "sim-voter".into(),
            format!("--fsync-ms={}", profile.fsync_ms),
        ];
        let is_byzantine_voter =
            self.has_fault(voter, |kind| matches!(kind, FaultKind::Lie { .. }));
        if is_byzantine_voter {
            arguments.push(format!(
                "--behavior-file={}",
                self.get_behavior_path(voter).display()
            ));
        }
        if is_byzantine_voter || profile.fsync_ms > 0.0 {
            self.cluster.set_command(Process::Voter(voter), arguments);
        }
        Ok(VoterHarness {
            profile,
            links,
            uplink,
            address_changed_at: Instant::now(),
            faults,
            ended_faults: Vec::new(),
        })
    }

    fn has_fault(&self, voter: VoterIndex, predicate: impl Fn(&FaultKind) -> bool) -> bool {
        let mut kinds = self.workload.faults.iter().map(|fault| &fault.kind);
        kinds.any(|kind| predicate(kind) && affects_voter(kind, voter, self.workload.device_count))
    }

    fn list_active_faults(&self) -> impl Iterator<Item = &FaultKind> {
        let faults = self.workload.faults.iter().zip(&self.is_active);
        faults
            .filter(|(_, is_active)| **is_active)
            .map(|(fault, _)| &fault.kind)
    }

    fn get_behavior_path(&self, voter: VoterIndex) -> PathBuf {
        self.cluster
            .get_directory(Process::Voter(voter))
            .join(BEHAVIOR_FILE)
    }

    fn read_current_usage(&self, process: Process) -> ResourceUsage {
        self.cluster
            .get_pid(process)
            .and_then(ResourceUsage::read_process)
            .unwrap_or_default()
    }

    fn kill_process(&mut self, process: Process) {
        let usage = self.read_current_usage(process);
        let total = self.past_usage.entry(process).or_default();
        *total = total.add_successor(usage);
        self.cluster.kill(process);
    }
}

fn build_conditions(profile: &VoterProfile, faults: &VoterFaults) -> LinkConditions {
    LinkConditions {
        round_trip: Duration::from_secs_f64((profile.round_trip_ms + faults.delay_ms) / 1000.0),
        jitter: Duration::from_secs_f64(profile.jitter_ms / 1000.0),
        is_partitioned: faults.is_partitioned,
    }
}
