//! What the commands that talk to a running node share.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
pub use lnquorum_device::commands::parse_hex;
use lnquorum_node::control::{
    ControlClient, ControlError, FeeSchedule, HistoryPage, HistoryRequest, Request,
};
use lnquorum_node::{Accounting, FeePolicies, PaymentStore};
use lnquorum_protocol::{Approval, Cluster};
use lnquorum_setup::rotation::FencedMarker;
use lnquorum_setup::{
    CONFIG_FILE, CoordinatorConfig, CoordinatorDirectory, DATA_DIRECTORY, ProposalFile, read_toml,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// This run reached no node and did nothing, but an earlier run can still take effect.
#[derive(Debug, thiserror::Error)]
#[error(
    "outcome unknown: this run sent nothing, but an earlier one may have; repeat the command, which pays nothing twice: {0}"
)]
pub struct UnknownOutcome(pub String);

/// The directory of a running node.
#[derive(clap::Args)]
pub struct NodeDirectory {
    /// The node's directory, or that of a local cluster.
    #[arg(long)]
    dir: PathBuf,
    /// Loaded once, so that the passphrase is asked for once.
    #[arg(skip)]
    directory: OnceCell<Box<CoordinatorDirectory>>,
}

impl NodeDirectory {
    /// Connects to the node's control socket, and waits until the node serves requests. After that,
    /// a request that gets no answer may have been carried out.
    pub async fn connect(&self) -> anyhow::Result<ControlClient> {
        let client = self.connect_socket().await?;
        client.get_info().await?;
        Ok(client)
    }

    /// Sends `request`, and prints its answer as JSON.
    pub async fn print_answer<T: Serialize + DeserializeOwned>(
        &self,
        request: Request,
    ) -> anyhow::Result<()> {
        let answer: T = self.connect().await?.call(request).await?;
        println!("{}", serde_json::to_string_pretty(&answer)?);
        Ok(())
    }

    /// Returns the source of the history and the fees. Only this host may have them, and its node may be
    /// fenced, or stopped because a start would fence its successor.
    pub async fn find_records(&self) -> anyhow::Result<RecordSource> {
        let error = match self.connect_socket().await {
            Ok(client) => return Ok(RecordSource::Node(client)),
            Err(error) => error,
        };
        let data_directory = self.resolve_path().join(DATA_DIRECTORY);
        // A running standby holds the store, and the active host has its records.
        if !error.is::<ControlError>()
            || PaymentStore::is_open(&data_directory)
            || PaymentStore::open_existing(&data_directory)?.is_none()
        {
            return Err(error);
        }
        eprintln!("The node is not running, so these are its records as of its stop.");
        Ok(RecordSource::Directory(data_directory))
    }

    async fn connect_socket(&self) -> anyhow::Result<ControlClient> {
        let directory = self.resolve_path();
        let path = directory.join(CONFIG_FILE);
        let config: CoordinatorConfig = read_toml(&path)?;
        let node = config
            .node
            .with_context(|| format!("{} has no table [node]", path.display()))?;
        let client = ControlClient::connect(node.control_listen, &directory).await;
        if client.is_err() && config.failover.is_some() && FencedMarker::is_active(&directory) {
            let reason = "this host is the standby; run the command on the active host";
            return Err(ControlError::Unavailable(reason.into()).into());
        }
        Ok(client?)
    }

    /// Loads the proposal file at `path`, which must have K approvals. It may have expired, because
    /// an admin operation that began earlier can still take effect.
    pub fn load_approval(&self, path: &Path) -> anyhow::Result<Approval> {
        let cluster = Cluster::new(self.load_directory()?.manifest.clone())?;
        let file = ProposalFile::load(path, &cluster)?;
        file.check_approval_count(&cluster)?;
        Ok(file.approval)
    }

    /// Loads the keys, the manifest and the configuration.
    pub fn load_directory(&self) -> anyhow::Result<&CoordinatorDirectory> {
        if let Some(directory) = self.directory.get() {
            return Ok(directory);
        }
        let directory = CoordinatorDirectory::load(&self.resolve_path())?;
        Ok(self.directory.get_or_init(|| directory.into()))
    }

    fn resolve_path(&self) -> PathBuf {
        let nested = self.dir.join("node");
        if !self.dir.join(CONFIG_FILE).exists() && nested.is_dir() {
            nested
        } else {
            self.dir.clone()
        }
    }
}

/// Where the history and the fees are read.
pub enum RecordSource {
    Node(ControlClient),
    /// The data directory of a stopped node. Each read opens its store anew, so that a command whose
    /// output blocks does not keep the node from starting.
    Directory(PathBuf),
}

impl RecordSource {
    pub async fn read_history(&self, request: HistoryRequest) -> anyhow::Result<HistoryPage> {
        Ok(match self {
            Self::Node(client) => client.call(Request::ListHistory(request)).await?,
            Self::Directory(path) => {
                let accounting = Arc::new(Accounting::load(PaymentStore::open(path)?.into())?);
                accounting.read_page(request).await?
            }
        })
    }

    pub async fn read_fees(&self) -> anyhow::Result<FeeSchedule> {
        Ok(match self {
            Self::Node(client) => client.call(Request::GetFees).await?,
            Self::Directory(path) => {
                FeePolicies::load(&PaymentStore::open(path)?)?.build_schedule()
            }
        })
    }
}
