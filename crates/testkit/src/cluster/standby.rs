//! A second node with the first one's key, as on a second host.

use std::path::PathBuf;

use lnquorum_setup::{
    CONFIG_FILE, CoordinatorConfig, FailoverConfig, NodeConfig, create_backup, read_toml,
    restore_backup, write_toml,
};

use super::{ClusterError, LocalCluster, Process, ReservedPort};

/// The directory and the addresses of [`Standby::PROCESS`].
pub struct Standby {
    pub directory: PathBuf,
    pub config: NodeConfig,
    ports: Vec<ReservedPort>,
}

impl Standby {
    /// Start it with [`LocalCluster::start`].
    pub const PROCESS: Process = Process::Other("standby");

    /// Restores the node's backup into a new directory, and gives it addresses of its own.
    pub fn create(cluster: &mut LocalCluster) -> Result<Self, ClusterError> {
        let directory = cluster.get_directory(Self::PROCESS);
        let backup_path = directory.with_extension("backup");
        create_backup(&cluster.get_directory(Process::Node), &backup_path)?;
        restore_backup(&backup_path, &directory)?;
        let ports = [ReservedPort::reserve()?, ReservedPort::reserve()?];
        let path = directory.join(CONFIG_FILE);
        let mut restored: CoordinatorConfig = read_toml(&path)?;
        let config = NodeConfig {
            peer_listen: ports[0].address(),
            control_listen: ports[1].address(),
            ..restored.node.unwrap_or_default()
        };
        restored.node = Some(config.clone());
        write_toml(&path, &restored)?;
        let arguments = ["node".into(), "--dir".into(), directory.clone()];
        cluster.set_command(Self::PROCESS, arguments);
        Ok(Self {
            directory,
            config,
            ports: ports.into(),
        })
    }

    /// Gives both hosts a table `[failover]` and an exporter, from their next start, and then calls `edit`
    /// with each one's configuration.
    pub fn enable_election(
        &mut self,
        cluster: &LocalCluster,
        mut edit: impl FnMut(Process, &mut CoordinatorConfig),
    ) -> Result<(), ClusterError> {
        let mut reserve_address = || {
            let port = ReservedPort::reserve()?;
            let address = port.address();
            self.ports.push(port);
            Ok::<_, ClusterError>(address)
        };
        let links = [reserve_address()?, reserve_address()?];
        for (index, process) in [Process::Node, Self::PROCESS].into_iter().enumerate() {
            let path = cluster.get_directory(process).join(CONFIG_FILE);
            let mut config: CoordinatorConfig = read_toml(&path)?;
            config.failover = Some(FailoverConfig::new(
                links[index],
                links[1 - index].to_string(),
            ));
            config.metrics_listen = Some(reserve_address()?);
            edit(process, &mut config);
            write_toml(&path, &config)?;
        }
        Ok(())
    }
}
