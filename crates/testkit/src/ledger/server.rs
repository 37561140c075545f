//! The ledger's HTTP server and its mining timer.

use std::{convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use base64::Engine;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Request, Response, StatusCode, body::Incoming, header, server::conn::http1, service::service_fn,
};
use hyper_util::rt::TokioIo;
use lnquorum_ledger::RpcConfig;
use tokio::{net::TcpListener, task::JoinSet};
use tokio_util::task::AbortOnDropHandle;

use super::{Ledger, request::Request as RpcRequest};

const MAX_REQUEST_BYTES: usize = 64 << 20;
const MAX_CONNECTION_COUNT: usize = 1024;

/// Settings of a [`LedgerServer`].
#[derive(Clone)]
pub struct ServerOptions {
    /// The address to listen on. The default is an ephemeral loopback port.
    pub listen_address: SocketAddr,
    /// The `user:password` that requests must carry. `None` accepts every request.
    pub credentials: Option<String>,
    /// Mines one block per interval. `None` mines only on request.
    pub block_interval: Option<Duration>,
}

impl Default for ServerOptions {
    fn default() -> Self {
        Self {
            listen_address: ([127, 0, 0, 1], 0).into(),
            credentials: None,
            block_interval: None,
        }
    }
}

/// Serves a [`Ledger`] until it is dropped.
pub struct LedgerServer {
    rpc_config: RpcConfig,
    _task: AbortOnDropHandle<()>,
}

struct Service {
    ledger: Ledger,
    expected_authorization: Option<String>,
}

impl LedgerServer {
    /// Binds the listener and serves `ledger` on the current Tokio runtime.
    pub async fn start(ledger: Ledger, options: ServerOptions) -> io::Result<Self> {
        let listener = TcpListener::bind(options.listen_address).await?;
        let url = format!("http://{}", listener.local_addr()?);
        let expected_authorization = (options.credentials.as_ref()).map(|credentials| {
            format!(
                "Basic {}",
                base64::engine::general_purpose::STANDARD.encode(credentials)
            )
        });
        let service = Arc::new(Service {
            ledger: ledger.clone(),
            expected_authorization,
        });
        let task = tokio::spawn(async move {
            tokio::join!(
                accept_connections(listener, service),
                mine_periodically(ledger, options.block_interval)
            );
        });
        Ok(Self {
            rpc_config: RpcConfig {
                credentials: options.credentials,
                ..RpcConfig::new(url)
            },
            _task: AbortOnDropHandle::new(task),
        })
    }

    /// Returns the configuration with which a client reaches this server.
    pub fn get_rpc_config(&self) -> &RpcConfig {
        &self.rpc_config
    }
}

async fn mine_periodically(ledger: Ledger, block_interval: Option<Duration>) {
    let Some(block_interval) = block_interval else {
        return;
    };
    loop {
        tokio::time::sleep(block_interval).await;
        let ledger = ledger.clone();
        if let Err(error) = tokio::task::spawn_blocking(move || ledger.mine(1)).await {
            tracing::error!(%error, "mining failed");
        }
    }
}

async fn accept_connections(listener: TcpListener, service: Arc<Service>) {
    let mut connections = JoinSet::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(Duration::from_millis(50)).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if connections.len() < MAX_CONNECTION_COUNT && stream.set_nodelay(true).is_ok() {
            let service = service.clone();
            let handler = service_fn(move |request| {
                let service = service.clone();
                async move { Ok::<_, Infallible>(build_response(service.handle_request(request).await)) }
            });
            connections
                .spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), handler));
        }
    }
}

fn build_response(result: Result<Vec<u8>, StatusCode>) -> Response<Full<Bytes>> {
    let mut response = Response::default();
    match result {
        Ok(body) => *response.body_mut() = Full::from(body),
        Err(status) => *response.status_mut() = status,
    }
    response
}

impl Service {
    async fn handle_request(&self, request: Request<Incoming>) -> Result<Vec<u8>, StatusCode> {
        if let Some(expected) = &self.expected_authorization
            && request
                .headers()
                .get(header::AUTHORIZATION)
                .is_none_or(|actual| actual != expected)
        {
            return Err(StatusCode::UNAUTHORIZED);
        }
        let body = Limited::new(request.into_body(), MAX_REQUEST_BYTES)
            .collect()
            .await;
        let body = body.map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)?.to_bytes();
        let request = RpcRequest::parse(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
        request.wait_until_ready(&self.ledger).await;
        let ledger = self.ledger.clone();
        tokio::task::spawn_blocking(move || request.run_calls(&ledger))
            .await
            .map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
    }
}
