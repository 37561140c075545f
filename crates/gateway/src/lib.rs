//! The client API over gRPC, for nodes in other languages. `proto/lnquorum.proto` documents it.

mod credentials;
mod error;
mod format;
mod parse;
mod service;

use std::path::Path;
use std::sync::Arc;

use lnquorum_chain::{Follower, FollowerConfig, RpcClient};
use lnquorum_client::Client;
use lnquorum_protocol::Cluster;
use lnquorum_protocol::spend::Account;
use lnquorum_setup::CoordinatorDirectory;
use tokio::net::TcpListener;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Server, ServerTlsConfig};

pub use self::credentials::{CREDENTIALS_DIRECTORY, build_client_tls_config};
pub use self::error::GatewayError;
use self::proto::signer_server::SignerServer;
use self::service::Service;

/// The messages, the client and the server that are generated from the `.proto` file.
#[allow(clippy::large_enum_variant, reason = "generated code")]
pub mod proto {
    tonic::include_proto!("lnquorum.v1");
}

/// The most calls in progress on one connection; later ones wait in HTTP/2 flow control.
const MAX_CONCURRENT_CALL_COUNT: u32 = 4096;

/// A coordinator with the credentials to serve it.
pub struct Gateway {
    client: Client,
    follower: Follower,
    tls_config: ServerTlsConfig,
}

impl Gateway {
    /// Opens the node's directory at `path`, and creates the credentials in it at the first start.
    pub async fn open(path: &Path) -> Result<Self, GatewayError> {
        let directory = CoordinatorDirectory::load(path)?;
        let cluster = Cluster::new(directory.manifest.clone())?;
        let follower = Follower::start(
            RpcClient::new(&directory.config.ledger)?,
            FollowerConfig::for_accounts(&cluster, &[Account::FeeReserve])
                .with_data_directory(&directory.data_directory),
        );
        let client = Client::open(&directory, Arc::new(follower.clone())).await?;
        Ok(Self {
            client,
            follower,
            tls_config: credentials::load_server_tls_config(path)?,
        })
    }

    /// Serves calls on `listener` until `shutdown` completes.
    pub async fn serve(
        self,
        listener: TcpListener,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), GatewayError> {
        let serve = async {
            let service = Service::start(self.client.clone(), self.follower).await;
            let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
            let mut server = Server::builder()
                .tls_config(self.tls_config)?
                .max_concurrent_streams(MAX_CONCURRENT_CALL_COUNT);
            Ok(server
                .add_service(SignerServer::new(service))
                .serve_with_incoming(incoming)
                .await?)
        };
        let result = tokio::select! {
            result = serve => result,
            () = shutdown => Ok(()),
        };
        self.client.shut_down().await;
        result
    }
}
