//! The client API over gRPC, for nodes in other languages. `proto/lnquorum.proto` documents it.

mod credentials;
mod error;
mod format;
mod introspection;
mod listener;
mod parse;
mod service;

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{Client, ClientError};
use lnquorum_failover::{Host, ProcessState};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::CoordinatorDirectory;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use tonic::transport::Server;

pub use self::credentials::{CREDENTIALS_DIRECTORY, build_client_tls_config};
pub use self::error::GatewayError;
use self::proto::signer_server::{Signer, SignerServer};
use self::service::Service;

/// The messages, the client and the server that are generated from the `.proto` file.
#[allow(clippy::large_enum_variant, reason = "generated code")]
pub mod proto {
    tonic::include_proto!("lnquorum.v1");
}

/// The most calls in progress on one connection; later ones wait in HTTP/2 flow control.
const MAX_CONCURRENT_CALL_COUNT: u32 = 4096;
/// A caller gets an HTTP/2 ping this often, and is disconnected if it does not answer.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);

/// The response of `FollowEvents`.
#[doc(hidden)]
pub type EventStream = futures::stream::BoxStream<'static, Result<proto::Event, tonic::Status>>;

/// For the fuzzer and the simulation: serves the calls without a listener, until the second value is dropped.
#[doc(hidden)]
pub async fn start_service(
    client: Client,
    chain_tracker: ChainTracker,
) -> (
    impl Signer<FollowEventsStream = EventStream>,
    impl Send + Sync,
) {
    let (service, events) = Service::new(client, chain_tracker);
    let resolver = service.start(events).await;
    (service, resolver)
}

/// A coordinator with the credentials to serve it.
pub struct Gateway {
    host: Host,
    directory: CoordinatorDirectory,
    chain_tracker: ChainTracker,
    acceptor: TlsAcceptor,
}

impl Gateway {
    /// Opens the node's directory at `path`, and creates the credentials in it at the first start.
    pub async fn open(path: &Path) -> Result<Self, GatewayError> {
        Self::start_run(
            path,
            CoordinatorDirectory::load(path)?,
            &ProcessState::default(),
        )
        .await
    }

    /// [`Self::open`] for one of the runs of `process`, each of which needs a new runtime.
    pub async fn start_run(
        path: &Path,
        directory: CoordinatorDirectory,
        process: &ProcessState,
    ) -> Result<Self, GatewayError> {
        // Before the client starts, which fences a running gateway.
        let acceptor = credentials::load_tls_acceptor(path)?;
        let cluster = Cluster::new(directory.manifest.clone())?;
        let chain_tracker = ChainTracker::start(
            RpcClient::new(&directory.config.ledger)?,
            ChainTrackerConfig::for_accounts(&cluster, &Account::ALL)
                .with_data_directory(&directory.data_directory),
        );
        let host = Host::start(path, &directory, &chain_tracker, process).await?;
        Ok(Self {
            host,
            directory,
            chain_tracker,
            acceptor,
        })
    }

    /// Serves calls on `listener` until `shutdown` completes, a write of the log fails, or the other host
    /// has taken over. A standby closes each connection, so that the caller tries the other address.
    pub async fn serve(
        mut self,
        listener: TcpListener,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), GatewayError> {
        let mut shutdown = pin!(shutdown);
        let client = tokio::select! {
            biased;
            client = self.host.wait_until_active(&self.directory, &mut shutdown) => client?,
            never = listener::refuse_callers(&listener) => match never {},
        };
        let Some(client) = client else {
            return Ok(());
        };
        let (service, events) = Service::new(client.clone(), self.chain_tracker);
        (service.onchain.get_wallet()).set_data_directory(&self.directory.data_directory);
        let service = Arc::new(service);
        client.spawn_ownership_steps();
        let (routes, health_reporter) = introspection::build_routes().await;
        let run_resolver = async {
            let _resolver = service.start(events).await;
            introspection::report_health(&health_reporter, &client).await;
            std::future::pending().await
        };
        let serve = async {
            let incoming = listener::accept_callers(listener, self.acceptor);
            let mut server = Server::builder()
                .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
                .max_concurrent_streams(MAX_CONCURRENT_CALL_COUNT);
            Ok(server
                .add_routes(routes)
                .add_service(SignerServer::from_arc(service.clone()))
                .serve_with_incoming(incoming)
                .await?)
        };
        let result = tokio::select! {
            result = serve => result,
            result = run_resolver => result,
            error = client.wait_for_log_failure() => Err(ClientError::Log(error).into()),
            () = self.host.wait_until_replaced() => Ok(()),
            () = shutdown => Ok(()),
        };
        client.shut_down().await;
        result
    }
}
