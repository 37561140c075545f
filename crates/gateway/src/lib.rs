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
use lnquorum_setup::CoordinatorDirectory;
use tokio::net::TcpListener;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;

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

/// Serves the API on `listener` as the node whose directory is `path`, until `shutdown` completes.
pub async fn run_gateway(
    path: &Path,
    listener: TcpListener,
    shutdown: impl Future<Output = ()>,
) -> Result<(), GatewayError> {
    let directory = CoordinatorDirectory::load(path)?;
    let follower = Follower::start(
        RpcClient::new(&directory.config.ledger)?,
        FollowerConfig::default(),
    );
    let client = Client::open(&directory, Arc::new(follower.clone())).await?;
    let tls_config = credentials::load_server_tls_config(path)?;
    let serve = async {
        let service = Service::start(client.clone(), follower).await;
        let incoming = TcpIncoming::from(listener).with_nodelay(Some(true));
        let mut server = Server::builder()
            .tls_config(tls_config)?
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
    client.shut_down().await;
    result
}
