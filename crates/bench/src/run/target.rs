//! The cluster under test: a fresh local one, or one that is already deployed.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lnquorum_channel::wire::NodeKey;
use lnquorum_setup::{CoordinatorDirectory, KeyFile, Name};
use parking_lot::Mutex;

use super::BenchError;
use super::limits::DeploymentLimits;
use super::resources::ResourceUsage;
use super::session::IDLE_TIMEOUT;
use super::testbed::Testbed;
use crate::load::ChannelPlan;
use crate::workload::Workload;
use lnquorum_testkit::cluster::{ClusterError, ClusterOptions, Process};
use lnquorum_testkit::ledger::LedgerClient;
use lnquorum_testkit::peers::{Dialer, PeerOptions, Peers, PeersConfig};

/// Where a benchmark runs.
#[derive(Clone, Debug)]
pub enum TargetOptions {
    /// A fresh cluster on this machine.
    Local {
        /// The `lnquorum` binary.
        executable: PathBuf,
        /// `None` means the default count.
        witness_count: Option<u8>,
    },
    /// A running cluster on the simulated ledger. The bench runs on the node's host, starts the
    /// peers in its own process, and neither shapes links nor touches other processes.
    Deployed {
        /// The node's directory, for its addresses and its control token.
        node_directory: PathBuf,
        /// The directory of an operator key, with which the voters' records are read.
        operator_directory: PathBuf,
        /// The peer addresses of standby nodes, which the peers try in turn with the node's.
        standby_addresses: Vec<SocketAddr>,
        /// The control addresses of `sim-peers` processes that run the peers in place of the bench.
        shard_addresses: Vec<SocketAddr>,
    },
}

/// The addresses and handles of the cluster under test.
pub struct Target {
    pub operator: CoordinatorDirectory,
    /// The control address and the directory of the node, and of a local standby.
    pub nodes: Vec<(SocketAddr, PathBuf)>,
    pub ledger: LedgerClient,
    pub limits: DeploymentLimits,
    /// With which peers in this process reach the node.
    pub peers_config: PeersConfig,
    pub testbed: TestbedHandle,
}

/// Runs the blocking methods of the local testbed, if there is one.
#[derive(Clone, Default)]
pub struct TestbedHandle(Option<Arc<Mutex<Testbed>>>);

impl Target {
    /// Starts or locates the cluster, and starts the peers.
    pub async fn start(
        workload: &Workload,
        plans: &[ChannelPlan],
        options: &TargetOptions,
        directory: PathBuf,
    ) -> Result<(Self, Peers), BenchError> {
        let mut peer_addresses = Vec::new();
        let required_limits = DeploymentLimits::for_workload(workload, plans);
        let format = required_limits.get_format();
        let (node_directory, operator_directory, testbed) = match options.clone() {
            TargetOptions::Local {
                executable,
                witness_count,
            } => {
                let options = ClusterOptions {
                    threshold: workload.threshold,
                    device_count: workload.device_count,
                    witness_count,
                    limits: required_limits.policy.clone(),
                    // The set-up deposits it, as on a deployed cluster.
                    funds_fee_reserve: false,
                    light_voters: workload.list_voters(|profile| profile.light),
                    dormant_voter: workload.list_voters(|profile| profile.dormant).pop(),
                    dial_out_voters: workload.list_voters(|profile| profile.dials_out),
                    ..ClusterOptions::for_deployment(executable, &directory)
                };
                let (workload, node_limits) = (workload.clone(), required_limits.node);
                let testbed = tokio::task::spawn_blocking(move || {
                    Testbed::launch(&workload, options, node_limits)
                })
                .await??;
                (
                    testbed.cluster.get_directory(Process::Node),
                    // Without the node, this key must relay the reports of restarted voters.
                    directory.join(Name::Watchtower(0).to_string()),
                    Some(testbed),
                )
            }
            TargetOptions::Deployed {
                node_directory,
                operator_directory,
                standby_addresses,
                ..
            } => {
                peer_addresses = standby_addresses;
                check_deployed_workload(workload)?;
                (node_directory, operator_directory, None)
            }
        };
        let mut operator = CoordinatorDirectory::load(&operator_directory)?;
        if let Some(testbed) = &testbed {
            testbed.configure_checker(&mut operator);
        }
        let threshold = operator.manifest.roster.threshold;
        if (threshold.k(), threshold.n()) != (workload.threshold, workload.device_count) {
            return Err(BenchError::Unsupported(format!(
                "the workload is for {}-of-{}, but the cluster is {}-of-{}",
                workload.threshold,
                workload.device_count,
                threshold.k(),
                threshold.n()
            )));
        }
        let config: lnquorum_setup::CoordinatorConfig =
            lnquorum_setup::read_toml(&node_directory.join(lnquorum_setup::CONFIG_FILE))?;
        let node = config.node.ok_or_else(|| {
            BenchError::Unsupported(format!(
                "{} is not the directory of a node",
                node_directory.display()
            ))
        })?;
        let limits = DeploymentLimits {
            policy: operator.manifest.settings.limits.clone(),
            node: node.limits,
        };
        let (actual, required) = (&limits.policy, &required_limits.policy);
        for (name, actual_sat, required_sat) in [
            (
                "fee_reserve_sat",
                actual.fee_reserve_sat,
                required.fee_reserve_sat,
            ),
            (
                "max_unbudgeted_sat",
                actual.max_unbudgeted_sat,
                required.max_unbudgeted_sat,
            ),
        ] {
            if actual_sat < required_sat {
                return Err(BenchError::Unsupported(format!(
                    "the workload needs a cluster with {name} at least {required_sat}, got {actual_sat}"
                )));
            }
        }
        (limits.policy.check_format(format))
            .map_err(|error| BenchError::Unsupported(error.to_string()))?;
        let ledger = LedgerClient::new(&config.ledger)?;
        peer_addresses.insert(0, node.peer_listen);
        let peers_config = PeersConfig {
            dialer: Dialer::for_addresses(peer_addresses)
                .add_round_trip(workload.peers.get_round_trip()?)?,
            node_id: NodeKey::derive(&KeyFile::load(&node_directory)?.identity).get_node_id(),
            ledger: ledger.clone(),
            peer_count: workload.get_peer_count(),
            options: PeerOptions {
                closes_on_error: false,
                reply_timeout: Some(super::PEER_REPLY_TIMEOUT),
                ..PeerOptions::new(workload.seed).with_format(format)
            },
        };
        let peers = match (&testbed, options) {
            (Some(testbed), _) => connect_peers(testbed.get_peers_address()).await?,
            (
                _,
                TargetOptions::Deployed {
                    shard_addresses, ..
                },
            ) if !shard_addresses.is_empty() => Peers::connect_shards(shard_addresses).await?,
            _ => Peers::start(peers_config.clone()),
        };
        let mut nodes = vec![(node.control_listen, node_directory)];
        let standby = testbed.iter().flat_map(|testbed| &testbed.standby);
        nodes.extend(
            standby.map(|standby| (standby.config.control_listen, standby.directory.clone())),
        );
        let testbed = TestbedHandle(testbed.map(|testbed| Arc::new(Mutex::new(testbed))));
        Ok((
            Self {
                operator,
                nodes,
                ledger,
                limits,
                peers_config,
                testbed,
            },
            peers,
        ))
    }
}

impl TestbedHandle {
    /// Calls `function` on a blocking thread. Without a testbed it returns the default value.
    pub async fn call<T: Default + Send + 'static>(
        &self,
        function: impl FnOnce(&mut Testbed) -> Result<T, ClusterError> + Send + 'static,
    ) -> Result<T, BenchError> {
        let Some(testbed) = self.0.clone() else {
            return Ok(T::default());
        };
        Ok(tokio::task::spawn_blocking(move || function(&mut testbed.lock())).await??)
    }

    /// Returns each process with its name and what it has consumed.
    pub async fn read_usage(
        &self,
    ) -> Result<BTreeMap<Process, (String, ResourceUsage)>, BenchError> {
        self.call(|testbed| {
            let name_process =
                |(process, usage)| (process, (testbed.cluster.get_name(process), usage));
            Ok(testbed.read_usage().into_iter().map(name_process).collect())
        })
        .await
    }

    /// Fails as soon as a process ends that no fault has killed. It also changes the voters' addresses.
    pub async fn supervise_processes(self) -> Result<(), BenchError> {
        loop {
            tokio::time::sleep(Duration::from_millis(250)).await;
            self.call(|testbed| {
                testbed.change_due_addresses();
                testbed.cluster.check_processes()
            })
            .await?;
        }
    }
}

async fn connect_peers(address: SocketAddr) -> std::io::Result<Peers> {
    let deadline = Instant::now() + IDLE_TIMEOUT;
    loop {
        match Peers::connect(address).await {
            Err(_) if Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(20)).await
            }
            result => return result,
        }
    }
}

fn check_deployed_workload(workload: &Workload) -> Result<(), BenchError> {
    let has_process_fault = workload
        .faults
        .iter()
        .any(|fault| fault.kind.needs_testbed());
    if has_process_fault
        || !workload.devices.is_empty()
        || !workload.witnesses.is_empty()
        || workload.traffic.preloaded_secrets > 0
    {
        return Err(BenchError::Unsupported(
            "on a deployed cluster a workload cannot have [[devices]], [[witnesses]], preloaded_secrets, or faults other than reconnect_all, force_close and peer_breach".into(),
        ));
    }
    Ok(())
}
