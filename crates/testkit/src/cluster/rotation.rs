//! A rotation of a local cluster, with the commands that an operator runs on real hosts.

use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use lnquorum_protocol::{Cluster, Request, Response, VoterIndex};
use lnquorum_setup::{
    CONFIG_FILE, CoordinatorDirectory, MANIFEST_FILE, ManifestFile, Name, RosterFile,
};

use super::child::POLL_INTERVAL;
use super::directory::EXCHANGE_DIRECTORY;
use super::provision::{COORDINATORS, run_commands};
use super::{ClusterError, ClusterOptions, LocalCluster, Process};
use crate::script::{TlsLinks, VoterLinks};

const QUORUM_TIMEOUT: Duration = Duration::from_secs(300);

/// A rotation whose keys are generated.
pub struct LocalRotation {
    options: ClusterOptions,
    /// It also has the old directory of each replaced voter.
    pub exchange_directory: PathBuf,
    /// Devices first.
    pub voter_names: Vec<Name>,
    /// Further arguments of every `rotation switch`.
    pub switch_options: Vec<String>,
    fingerprint_option: String,
    replace_options: Vec<String>,
}

impl LocalCluster {
    /// Blocks until an update quorum votes under the first watchtower's manifest, and returns that
    /// directory. Use it outside an async runtime.
    pub fn wait_for_update_quorum(&self) -> Result<CoordinatorDirectory, ClusterError> {
        let (directory, started_at) = (self.load_coordinator(Name::Watchtower(0))?, Instant::now());
        let cluster = Cluster::new(directory.manifest.clone()).map_err(std::io::Error::other)?;
        let mut links = TlsLinks::new(&directory).map_err(std::io::Error::other)?;
        while started_at.elapsed() < QUORUM_TIMEOUT {
            let voting = (0..self.voter_count()).filter(|voter| {
                let response = links.call(*voter, Request::GetStatus);
                matches!(response, Some(Response::Status(status)) if status.reporters.is_none())
            });
            if voting.count() >= cluster.quorums().update {
                return Ok(directory);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Err(ClusterError::Timeout("an update quorum".into()))
    }
}

impl LocalRotation {
    /// Kills the `replaced` voters, gives each a new directory, and generates all keys.
    pub fn generate_keys(
        cluster: &mut LocalCluster,
        replaced: &[VoterIndex],
    ) -> Result<Self, ClusterError> {
        let root = cluster.directory().join(EXCHANGE_DIRECTORY);
        let get_name = |voter| cluster.get_voter_name(voter);
        let mut rotation = Self {
            options: cluster.options.clone(),
            exchange_directory: root.join(format!("rotation{}", root.read_dir()?.count())),
            voter_names: (0..cluster.voter_count()).map(get_name).collect(),
            switch_options: Vec::new(),
            fingerprint_option: String::new(),
            replace_options: (replaced.iter())
                .map(|voter| format!("--replace={}", get_name(*voter)))
                .collect(),
        };
        std::fs::create_dir(&rotation.exchange_directory)?;
        let mut commands = Vec::new();
        for (voter, &name) in (0..).zip(&rotation.voter_names) {
            if !replaced.contains(&voter) {
                commands.push(rotation.build_command("rotation init", name));
                continue;
            }
            let (process, address) = (Process::Voter(voter), cluster.get_voter_address(voter));
            cluster.kill(process);
            std::fs::rename(
                cluster.get_directory(process),
                rotation.exchange_directory.join(name.to_string()),
            )?;
            let url = cluster.get_ledger_config().url;
            let source = match cluster.options.light_voters.contains(&voter) {
                true => "--light".into(),
                false => format!("--ledger-url {url}"),
            };
            let mut arguments = format!("setup init --name {name} {source} --no-passphrase");
            if !cluster.options.dial_out_voters.contains(&voter) {
                arguments += &format!(" --address {address} --listen {address}");
            }
            if cluster.options.dormant_voter == Some(voter) {
                arguments += " --dormant";
            }
            commands.push(rotation.build_command(&arguments, name));
        }
        run_commands(&rotation.options, commands)?;
        run_commands(
            &rotation.options,
            [rotation.build_command("rotation roster", Name::Node)],
        )?;
        let fingerprint = RosterFile::load(&rotation.exchange_directory)?.compute_fingerprint();
        rotation.fingerprint_option = format!("--fingerprint={fingerprint}");
        let commands = rotation.voter_names.iter().map(|name| {
            let mut command = rotation.build_command("rotation keygen --wait", *name);
            command
                .arg(&rotation.fingerprint_option)
                .args(&rotation.replace_options);
            command
        });
        run_commands(&rotation.options, commands)?;
        // A replacement dials the same addresses, which can be those of proxies.
        for &voter in
            (replaced.iter()).filter(|voter| cluster.options.dial_out_voters.contains(voter))
        {
            let old_directory =
                (rotation.exchange_directory).join(cluster.get_voter_name(voter).to_string());
            let directory = cluster.get_directory(Process::Voter(voter));
            std::fs::copy(old_directory.join(CONFIG_FILE), directory.join(CONFIG_FILE))?;
        }
        Ok(rotation)
    }

    /// Builds `lnquorum ARGUMENTS` with the directory of `name` and the exchange directory.
    /// `arguments` is split at spaces.
    pub fn build_command(&self, arguments: &str, name: impl ToString) -> Command {
        let mut command = self.options.build_command();
        command.args(arguments.split(' '));
        command
            .arg("--dir")
            .arg(self.options.directory.join(name.to_string()));
        command.arg("--exchange").arg(&self.exchange_directory);
        command
    }

    /// Builds the command that drains a stopped node.
    pub fn build_drain_command(&self) -> Command {
        let mut command = self.build_command("rotation drain", Name::Node);
        command.args(&self.replace_options);
        command
    }

    /// Switches all voters and coordinators while they run. The caller starts the replacements.
    pub fn switch_running_cluster(&self) -> Result<(), ClusterError> {
        self.switch_voters_and_watchtowers([self.build_waiting_drain_command()])
    }

    /// Builds the command that drains a running node, and installs its next manifest.
    pub fn build_waiting_drain_command(&self) -> Command {
        let mut command = self.build_drain_command();
        command.args(["--wait", &self.fingerprint_option]);
        command
    }

    /// Runs every command of [`Self::switch_running_cluster`] but the drain, beside `other_commands`.
    pub fn switch_voters_and_watchtowers(
        &self,
        other_commands: impl IntoIterator<Item = Command>,
    ) -> Result<(), ClusterError> {
        let switches = (self.voter_names.iter()).map(|name| {
            let mut command = self.build_command("rotation switch --wait", name);
            command.args(&self.switch_options);
            command
        });
        let joins = self.build_join_commands(&COORDINATORS[1..])?;
        run_commands(&self.options, switches.chain(joins).chain(other_commands))
    }

    /// Installs the decided manifest on all coordinators.
    pub fn join_coordinators(&self) -> Result<(), ClusterError> {
        run_commands(&self.options, self.build_join_commands(&COORDINATORS)?)
    }

    /// Leaves out a coordinator that a restored snapshot lacks, and so is of another cluster.
    fn build_join_commands(&self, names: &[Name]) -> Result<Vec<Command>, ClusterError> {
        let read_fingerprint = |name: Name| {
            ManifestFile::read_fingerprint(
                &self
                    .options
                    .directory
                    .join(name.to_string())
                    .join(MANIFEST_FILE),
            )
        };
        let mut commands = Vec::new();
        for &name in names {
            if read_fingerprint(name)? == read_fingerprint(Name::Node)? {
                let mut command = self.build_command("rotation join --wait", name);
                command.arg(&self.fingerprint_option);
                commands.push(command);
            }
        }
        Ok(commands)
    }
}
