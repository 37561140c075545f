//! A whole cluster on one machine: real processes, sockets, key generation and `fsync`.
//!
//! ```text
//! DIR/device0 ... witness0 ... node watchtower ...        one directory per participant
//! DIR/exchange                                            the public files of set-up
//! DIR/logs/NAME.log                                       each process's output
//! DIR/cluster.lock                                        locked while the cluster runs
//! ```

mod child;
mod directory;
mod local_cluster;
mod pass_observer;
mod pass_reporter;
mod port;
mod provision;
mod reserve;
mod rotation;
mod standby;

use std::io;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::time::Duration;

pub use child::{Child, bind_to_parent_process, limit_thread_pools, read_log_tail};
pub use directory::{copy_directory, stop_cluster_owner};
use lnquorum_channel::CommitmentFormat;
use lnquorum_protocol::{Limits, VoterIndex};
pub use local_cluster::LocalCluster;
pub use pass_observer::PassObserver;
pub use port::ReservedPort;
pub use reserve::{build_fee_outputs, build_reserve_outputs};
pub use rotation::LocalRotation;
pub use standby::Standby;

/// The shape of a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `lnquorum` binary.
    pub executable: PathBuf,
    /// Where everything is stored. A stopped local cluster in it is replaced.
    pub directory: PathBuf,
    /// K.
    pub threshold: u8,
    /// N.
    pub device_count: u8,
    /// W; `None` means the largest valid count.
    pub witness_count: Option<u8>,
    /// The limits of the policy rules.
    pub limits: Limits,
    /// The format of the simulated peers that a test connects.
    pub peer_format: CommitmentFormat,
    /// Whether [`LocalCluster::start_all`] deposits twice `fee_reserve_sat` on a new ledger.
    pub funds_fee_reserve: bool,
    /// Whether [`LocalCluster::start_all`] starts the node.
    pub starts_node: bool,
    /// Whether [`LocalCluster::start_all`] starts the first watchtower. Without one, it reports passes
    /// in place of the second.
    pub starts_watchtower: bool,
    /// Whether it starts the second.
    pub starts_second_watchtower: bool,
    /// The watchtowers' `--poll-interval-s`, unless they have the default.
    pub watchtower_poll_interval_s: Option<u64>,
    /// The ledger mines one block per interval; with `None`, only on request.
    pub block_interval: Option<Duration>,
    /// Whether the processes run with [`limit_thread_pools`].
    pub limits_thread_pools: bool,
    /// Whether the node keeps few key slots and nonces. Filling the default pools takes most of a
    /// short test's CPU time.
    pub has_small_pools: bool,
    /// The voters without bitcoind, which get blocks only while a watchtower runs.
    pub light_voters: Vec<u8>,
    /// The voter with `dormant = true`.
    pub dormant_voter: Option<u8>,
    /// The voters that dial the node and the watchtowers. They also listen, but no coordinator has that address.
    pub dial_out_voters: Vec<u8>,
    /// With a value, the ledger is pruned and has no `txindex`. The default is `LNQUORUM_RETAINED_BLOCKS`.
    pub retained_block_count: Option<u32>,
    /// The simulated ledger of another cluster, to use instead of a new one.
    pub shared_ledger_url: Option<String>,
}

impl ClusterOptions {
    /// Returns the options of a 3-of-5 cluster with two witnesses and a node, and a funded fee reserve.
    pub fn new(executable: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            executable: executable.into(),
            directory: directory.into(),
            threshold: 3,
            device_count: 5,
            witness_count: None,
            limits: crate::build_test_limits(),
            peer_format: CommitmentFormat::ZeroFee,
            funds_fee_reserve: true,
            starts_node: true,
            starts_watchtower: false,
            starts_second_watchtower: false,
            watchtower_poll_interval_s: Some(1),
            block_interval: None,
            limits_thread_pools: true,
            has_small_pools: true,
            light_voters: Vec::new(),
            dormant_voter: None,
            shared_ledger_url: None,
            dial_out_voters: Vec::new(),
            retained_block_count: std::env::var("LNQUORUM_RETAINED_BLOCKS")
                .ok()
                .and_then(|count| count.parse().ok()),
        }
    }

    /// Has the simulated peers use `format`, and allows it.
    pub fn set_format(&mut self, format: CommitmentFormat) {
        self.peer_format = format;
        self.limits.allow_anchor_channels |= format == CommitmentFormat::Anchors;
    }

    /// Returns the options of the default deployment, with both watchtowers.
    pub fn for_deployment(executable: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            limits: Limits::default(),
            starts_watchtower: true,
            starts_second_watchtower: true,
            watchtower_poll_interval_s: None,
            limits_thread_pools: false,
            has_small_pools: false,
            ..Self::new(executable, directory)
        }
    }

    /// Returns a command that runs `executable` without arguments.
    fn build_command(&self) -> Command {
        let mut command = Command::new(&self.executable);
        if self.limits_thread_pools {
            limit_thread_pools(&mut command);
        }
        command
    }
}

/// One process of a [`LocalCluster`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Process {
    /// The simulated ledger. Its chain is in memory, so it cannot be restarted.
    Ledger,
    /// A device or a witness. Devices come first.
    Voter(VoterIndex),
    /// The reference node.
    Node,
    /// The first watchtower.
    Watchtower,
    /// The second watchtower.
    SecondWatchtower,
    /// A further subcommand, such as the simulated peers, with the name of its log.
    Other(&'static str),
}

/// Why a local cluster failed.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// A file, socket or process operation failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The options are invalid, or a participant's directory is.
    #[error(transparent)]
    Setup(#[from] lnquorum_setup::SetupError),
    /// Another process runs a cluster in the directory.
    #[error("a cluster is running in {}; stop it with `lnquorum cluster down`", .0.display())]
    DirectoryInUse(PathBuf),
    /// The directory has an entry that no local cluster created.
    #[error("{} exists and does not belong to a local cluster; use another directory", .0.display())]
    ForeignEntry(PathBuf),
    /// A process ended although nothing stopped it.
    #[error("{name} ended with {status}; the end of its log:\n{log_tail}")]
    Exited {
        /// The process's name.
        name: String,
        /// How it ended.
        status: ExitStatus,
        /// Its last output.
        log_tail: String,
    },
    /// A process did not become ready, or did not stop.
    #[error("timed out waiting for {0}")]
    Timeout(String),
    /// The operation needs a running process.
    #[error("{0} is not running")]
    NotRunning(String),
}
