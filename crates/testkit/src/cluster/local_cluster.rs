//! Starting, stopping and disturbing the processes of a local cluster.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::net::{SocketAddr, TcpStream};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use lnquorum_channel::MAX_HTLC_COUNT;
use lnquorum_channel::wire::NodeKey;
use lnquorum_crypto::Threshold;
use lnquorum_ledger::RpcConfig;
use lnquorum_protocol::{Quorums, VoterIndex};
use lnquorum_setup::{
    CONFIG_FILE, CoordinatorConfig, CoordinatorDirectory, DATA_DIRECTORY, Name, NodeConfig,
    SetupError, VoterConfig, read_toml, write_toml,
};
use rustix::process::Signal;

use super::child::POLL_INTERVAL;
use super::directory::{LOG_DIRECTORY, SNAPSHOT_DIRECTORY, claim_directory, remove_directory};
use super::pass_reporter::PassReporter;
use super::provision::provision_participants;
use super::{Child, ClusterError, ClusterOptions, Process, ReservedPort, copy_directory};

const START_TIMEOUT: Duration = Duration::from_secs(120);

/// A cluster on loopback. Its methods block. Its processes are killed when it is dropped or its
/// process dies, and keep their addresses across restarts.
pub struct LocalCluster {
    /// Declared before `_lock`, so that the processes are dead when the directory is released.
    children: BTreeMap<Process, Child>,
    pub(super) options: ClusterOptions,
    threshold: Threshold,
    voter_count: u8,
    /// The port on which each process accepts connections; for the node, its control port.
    ports: BTreeMap<Process, ReservedPort>,
    peer_port: ReservedPort,
    /// Where the voters that dial out connect, if there are any.
    coordinator_ports: BTreeMap<Name, ReservedPort>,
    arguments: BTreeMap<Process, Vec<OsString>>,
    pass_reporter: Option<PassReporter>,
    _lock: File,
}

impl LocalCluster {
    /// Reserves ports and runs key generation. It starts no lasting process.
    pub fn create(mut options: ClusterOptions) -> Result<Self, ClusterError> {
        let threshold =
            Threshold::new(options.threshold, options.device_count).map_err(SetupError::from)?;
        let default_witness_count = Quorums::get_default_witness_count(threshold);
        let witness_count = options
            .witness_count
            .map_or(default_witness_count, usize::from);
        Quorums::derive(threshold, witness_count).map_err(SetupError::from)?;
        let voter_count = options.device_count + witness_count as u8;
        options.directory = std::path::absolute(&options.directory)?;
        let mut ports = BTreeMap::new();
        for process in (0..voter_count)
            .map(Process::Voter)
            .chain([Process::Ledger, Process::Node])
        {
            ports.insert(process, ReservedPort::reserve()?);
        }
        let mut coordinator_ports = BTreeMap::new();
        if !options.dial_out_voters.is_empty() {
            for name in [Name::Node, Name::Watchtower(0), Name::Watchtower(1)] {
                coordinator_ports.insert(name, ReservedPort::reserve()?);
            }
        }
        let cluster = Self {
            coordinator_ports,
            _lock: claim_directory(&options.directory)?,
            children: BTreeMap::new(),
            options,
            threshold,
            voter_count,
            ports,
            peer_port: ReservedPort::reserve()?,
            arguments: BTreeMap::new(),
            pass_reporter: None,
        };
        let voters: Vec<_> = (0..voter_count)
            .map(|index| {
                (
                    cluster.get_voter_name(index),
                    cluster.get_voter_address(index),
                )
            })
            .collect();
        let (addresses, ledger) = (
            cluster.list_coordinator_addresses(),
            cluster.get_ledger_config(),
        );
        provision_participants(&cluster.options, &voters, &addresses, &ledger.url)?;
        for &voter in &cluster.options.dial_out_voters {
            let address = cluster.get_voter_address(voter);
            cluster.edit_voter_config(voter, |config| config.listen = Some(address))?;
        }
        cluster.edit_coordinator_config(Name::Node, |config| {
            config.node = Some(cluster.get_node_config());
        })?;
        Ok(cluster)
    }

    /// Creates a cluster and starts it.
    pub fn launch(options: ClusterOptions) -> Result<Self, ClusterError> {
        let mut cluster = Self::create(options)?;
        cluster.start_all()?;
        Ok(cluster)
    }

    /// Starts the ledger, the voters and the coordinators that the options name, unless they are
    /// running, and waits until they listen.
    pub fn start_all(&mut self) -> Result<(), ClusterError> {
        let voters: Vec<_> = (0..self.voter_count).map(Process::Voter).collect();
        let options = &self.options;
        let watchtowers = [
            options.starts_watchtower.then_some(Process::Watchtower),
            options
                .starts_second_watchtower
                .then_some(Process::SecondWatchtower),
        ];
        let is_ledger_new = match self.options.shared_ledger_url {
            Some(_) => self.children.is_empty(),
            None => {
                let is_new = !self.children.contains_key(&Process::Ledger);
                self.start(Process::Ledger)?;
                self.wait_until_listening(Process::Ledger)?;
                is_new
            }
        };
        if is_ledger_new && self.options.funds_fee_reserve {
            self.fund_fee_reserve()?;
        }
        for stage in [voters, watchtowers.into_iter().flatten().collect()] {
            stage.iter().try_for_each(|&process| self.start(process))?;
            stage
                .iter()
                .try_for_each(|&process| self.wait_until_listening(process))?;
        }
        if !self.options.starts_watchtower {
            self.pass_reporter = Some(PassReporter::start(self)?);
        } else {
            self.wait_for_first_pass()?;
        }
        if self.options.starts_node {
            self.start(Process::Node)?;
            self.wait_until_listening(Process::Node)?;
        }
        Ok(())
    }

    /// Starts `process` unless it is running, and returns without waiting for it.
    pub fn start(&mut self, process: Process) -> Result<(), ClusterError> {
        if let Some(child) = self.children.get_mut(&process)
            && child.poll_exit()?.is_none()
        {
            return Ok(());
        }
        let child = Child::spawn(self.build_command(process), &self.get_log_path(process))?;
        self.children.insert(process, child);
        Ok(())
    }

    /// Starts `lnquorum ARGUMENTS` as `Process::Other(name)`.
    pub fn spawn(
        &mut self,
        name: &'static str,
        arguments: impl IntoIterator<Item = impl Into<OsString>>,
    ) -> Result<Process, ClusterError> {
        self.set_command(Process::Other(name), arguments);
        self.start(Process::Other(name))?;
        Ok(Process::Other(name))
    }

    /// Waits until `process` accepts connections, if it has a port. Fails if it has ended.
    pub fn wait_until_listening(&mut self, process: Process) -> Result<(), ClusterError> {
        let deadline = Instant::now() + START_TIMEOUT;
        loop {
            self.check_process(process)?;
            if self
                .ports
                .get(&process)
                .is_none_or(|port| TcpStream::connect(port.address()).is_ok())
            {
                return Ok(());
            }
            if Instant::now() > deadline {
                return Err(ClusterError::Timeout(format!(
                    "{} to listen",
                    self.get_name(process)
                )));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Fails if any process has ended without being killed or stopped through this cluster.
    pub fn check_processes(&mut self) -> Result<(), ClusterError> {
        self.list_processes()
            .into_iter()
            .try_for_each(|process| self.check_process(process))
    }

    /// Sends SIGKILL to `process`, if it is running, and waits until it has ended.
    pub fn kill(&mut self, process: Process) {
        self.children.remove(&process);
    }

    /// Sends SIGTERM to `process` and waits until it has ended.
    pub fn stop(&mut self, process: Process) -> Result<ExitStatus, ClusterError> {
        let child = self.children.remove(&process);
        Ok(child
            .ok_or_else(|| ClusterError::NotRunning(self.get_name(process)))?
            .stop()?)
    }

    /// Stops every process with SIGTERM: coordinators first, the ledger last.
    pub fn stop_all(&mut self) -> Result<(), ClusterError> {
        self.list_processes()
            .into_iter()
            .rev()
            .try_for_each(|process| self.stop(process).map(drop))
    }

    /// Stops `process`, starts it again and waits until it listens.
    pub fn restart(&mut self, process: Process) -> Result<(), ClusterError> {
        self.stop(process)?;
        self.start(process)?;
        self.wait_until_listening(process)
    }

    /// Sends SIGSTOP to `process`.
    pub fn pause(&mut self, process: Process) -> Result<(), ClusterError> {
        Ok(self.get_child(process)?.send_signal(Signal::STOP)?)
    }

    /// Sends SIGCONT to `process`.
    pub fn resume(&mut self, process: Process) -> Result<(), ClusterError> {
        Ok(self.get_child(process)?.send_signal(Signal::CONT)?)
    }

    /// Kills `process` and erases all but what its backup holds. It stays down.
    pub fn wipe(&mut self, process: Process) -> Result<(), ClusterError> {
        self.kill(process);
        Ok(remove_directory(&self.get_data_directory(process))?)
    }

    /// Copies the records of `process` as a crash would leave them, pausing it meanwhile.
    pub fn snapshot(&mut self, process: Process) -> Result<(), ClusterError> {
        let (source, target) = (
            self.get_data_directory(process),
            self.get_snapshot_path(process),
        );
        match self.children.get_mut(&process) {
            Some(child) => Ok(child.run_while_paused(|| copy_directory(&source, &target))?),
            None => Ok(copy_directory(&source, &target)?),
        }
    }

    /// Kills `process` and starts it from its last [`Self::snapshot`].
    pub fn rollback(&mut self, process: Process) -> Result<(), ClusterError> {
        self.restore_snapshot(process)?;
        self.start(process)
    }

    /// Kills `process` and replaces its records with its last [`Self::snapshot`]. It stays down.
    pub fn restore_snapshot(&mut self, process: Process) -> Result<(), ClusterError> {
        self.kill(process);
        Ok(copy_directory(
            &self.get_snapshot_path(process),
            &self.get_data_directory(process),
        )?)
    }

    /// Replaces the program of the processes that start from now on, for example by an earlier release.
    pub fn set_executable(&mut self, executable: PathBuf) {
        self.options.executable = executable;
    }

    /// Replaces the subcommand of later starts of `process`, as in `["sim-voter", "--flag"]`.
    /// A voter, the node and the watchtower also get `--dir` with their directory.
    pub fn set_command(
        &mut self,
        process: Process,
        arguments: impl IntoIterator<Item = impl Into<OsString>>,
    ) {
        self.arguments
            .insert(process, arguments.into_iter().map(Into::into).collect());
    }

    /// Makes the node, from its next start, dial the voter at `address`, such as a proxy's.
    pub fn set_dial_address(
        &self,
        voter: VoterIndex,
        address: SocketAddr,
    ) -> Result<(), ClusterError> {
        self.edit_coordinator_config(Name::Node, |config| {
            config
                .voters
                .insert(self.get_voter_name(voter), address.to_string());
        })
    }

    /// Lists the addresses that [`ClusterOptions::dial_out_voters`] dial.
    pub fn list_coordinator_addresses(&self) -> BTreeMap<Name, SocketAddr> {
        (self.coordinator_ports.iter())
            .map(|(name, port)| (*name, port.address()))
            .collect()
    }

    /// Changes a coordinator's `config.toml`.
    pub fn edit_coordinator_config(
        &self,
        name: Name,
        edit: impl FnOnce(&mut CoordinatorConfig),
    ) -> Result<(), ClusterError> {
        edit_config(&self.directory().join(name.to_string()), edit)
    }

    /// Changes a voter's `config.toml`.
    pub fn edit_voter_config(
        &self,
        voter: VoterIndex,
        edit: impl FnOnce(&mut VoterConfig),
    ) -> Result<(), ClusterError> {
        edit_config(&self.get_directory(Process::Voter(voter)), edit)
    }

    /// Loads a coordinator's directory, to act in its name from this process.
    pub fn load_coordinator(&self, name: Name) -> Result<CoordinatorDirectory, ClusterError> {
        Ok(CoordinatorDirectory::load(
            &self.directory().join(name.to_string()),
        )?)
    }

    /// Returns the key of the node's Lightning node id.
    pub fn load_node_key(&self) -> Result<NodeKey, ClusterError> {
        Ok(NodeKey::derive(
            &self.load_coordinator(Name::Node)?.identity,
        ))
    }

    /// The cluster's directory.
    pub fn directory(&self) -> &Path {
        &self.options.directory
    }

    /// K and N.
    pub fn threshold(&self) -> Threshold {
        self.threshold
    }

    /// N + W.
    pub fn voter_count(&self) -> u8 {
        self.voter_count
    }

    /// Lists the processes that were started and not killed or stopped.
    pub fn list_processes(&self) -> Vec<Process> {
        self.children.keys().copied().collect()
    }

    /// Returns the pid of `process`, unless it was killed or stopped.
    pub fn get_pid(&self, process: Process) -> Option<u32> {
        self.children.get(&process).map(Child::pid)
    }

    /// Returns the handle of a started process.
    pub fn get_child(&mut self, process: Process) -> Result<&mut Child, ClusterError> {
        let name = self.get_name(process);
        self.children
            .get_mut(&process)
            .ok_or(ClusterError::NotRunning(name))
    }

    /// Returns the name of the directory and log of `process`.
    pub fn get_name(&self, process: Process) -> String {
        match process {
            Process::Ledger => "ledger".into(),
            Process::Voter(index) => self.get_voter_name(index).to_string(),
            Process::Node => Name::Node.to_string(),
            Process::Watchtower => Name::Watchtower(0).to_string(),
            Process::SecondWatchtower => Name::Watchtower(1).to_string(),
            Process::Other(name) => name.into(),
        }
    }

    /// Returns the name of a voter.
    pub fn get_voter_name(&self, voter: VoterIndex) -> Name {
        Name::from_voter_index(self.threshold, voter)
    }

    /// Returns the directory of a voter or a coordinator.
    pub fn get_directory(&self, process: Process) -> PathBuf {
        self.directory().join(self.get_name(process))
    }

    /// Returns the directory with the records of a voter or a coordinator.
    pub fn get_data_directory(&self, process: Process) -> PathBuf {
        self.get_directory(process).join(DATA_DIRECTORY)
    }

    /// Returns the file that receives the standard output and error of `process`.
    pub fn get_log_path(&self, process: Process) -> PathBuf {
        self.directory()
            .join(LOG_DIRECTORY)
            .join(format!("{}.log", self.get_name(process)))
    }

    /// Returns the address on which a voter listens.
    ///
    /// # Panics
    /// If `voter` is not below [`Self::voter_count`].
    pub fn get_voter_address(&self, voter: VoterIndex) -> SocketAddr {
        self.ports[&Process::Voter(voter)].address()
    }

    /// Returns the node's addresses.
    pub fn get_node_config(&self) -> NodeConfig {
        let mut limits = lnquorum_setup::NodeLimits::default();
        if self.options.has_small_pools {
            (limits.slot_pool_size, limits.nonce_pool_size) = (64, 256);
        }
        NodeConfig {
            peer_listen: self.peer_port.address(),
            control_listen: self.ports[&Process::Node].address(),
            limits: lnquorum_setup::NodeLimits {
                // A benchmark opens all its channels within seconds.
                max_reservations_per_hour: 1_000_000,
                // A workload may fill both directions of a channel.
                max_accepted_htlcs: const { NonZeroU16::new(MAX_HTLC_COUNT as u16).unwrap() },
                ..limits
            },
        }
    }

    /// Returns the ledger's address.
    pub fn get_ledger_config(&self) -> RpcConfig {
        let own_url = format!("http://{}", self.ports[&Process::Ledger].address());
        RpcConfig::new(self.options.shared_ledger_url.clone().unwrap_or(own_url))
    }

    fn get_snapshot_path(&self, process: Process) -> PathBuf {
        self.directory()
            .join(SNAPSHOT_DIRECTORY)
            .join(self.get_name(process))
    }

    fn check_process(&mut self, process: Process) -> Result<(), ClusterError> {
        let name = self.get_name(process);
        let child = self.get_child(process)?;
        match child.poll_exit()? {
            Some(status) => Err(ClusterError::Exited {
                name,
                status,
                log_tail: child.read_log_tail(),
            }),
            None => Ok(()),
        }
    }

    fn build_command(&self, process: Process) -> Command {
        let mut command = self.options.build_command();
        match (self.arguments.get(&process), process) {
            (Some(arguments), _) => command.args(arguments),
            (None, Process::Ledger) => command.arg("sim-ledger"),
            (None, Process::Voter(_)) => command.arg("voter"),
            (None, Process::Watchtower | Process::SecondWatchtower) => {
                let interval_s = self.options.watchtower_poll_interval_s;
                command
                    .arg("watchtower")
                    .args(interval_s.map(|interval_s| format!("--poll-interval-s={interval_s}")))
            }
            (None, _) => command.arg(self.get_name(process)),
        };
        match process {
            Process::Ledger => {
                command.arg(format!("--listen={}", self.ports[&process].address()));
                command.args(
                    (self.options.retained_block_count)
                        .map(|count| format!("--retained-block-count={count}")),
                );
                if let Some(interval) = self.options.block_interval {
                    command.arg(format!("--block-interval-ms={}", interval.as_millis()));
                }
            }
            Process::Voter(_) | Process::Node | Process::Watchtower | Process::SecondWatchtower => {
                command.arg("--dir").arg(self.get_directory(process));
            }
            Process::Other(_) => {}
        }
        command
    }
}

fn edit_config<T: serde::Serialize + serde::de::DeserializeOwned>(
    directory: &Path,
    edit: impl FnOnce(&mut T),
) -> Result<(), ClusterError> {
    let path = directory.join(CONFIG_FILE);
    let mut config = read_toml(&path)?;
    edit(&mut config);
    Ok(write_toml(&path, &config)?)
}
