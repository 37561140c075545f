//! The HTTP transport, with bitcoind's authentication methods.

use std::{
    fmt,
    path::{Path, PathBuf},
    time::Duration,
};

use base64::Engine;
use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, StatusCode, Uri, header};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use serde::{Deserialize, Serialize};

use crate::{RpcError, RpcTransport};

const MAX_RESPONSE_BYTES: usize = 256 << 20;
/// Below bitcoind's default `rpcservertimeout`, 30 s.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// Core 32 serves 16 connections by default (`rpcmaxconnections`), idle ones included, and leaves further
/// ones in its listen queue. A voter, a watchtower, the node and commands can share one server.
const MAX_IDLE_CONNECTION_COUNT: usize = 2;

/// The address and credentials of a bitcoind.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RpcConfig {
    /// For example `http://127.0.0.1:8332`.
    pub url: String,
    /// `user:password`, as configured with `rpcauth`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<String>,
    /// A file that contains `user:password`, such as bitcoind's `.cookie`. Read for each request,
    /// because bitcoind rewrites it at every start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cookie_file: Option<PathBuf>,
    /// Further bitcoinds, which are trusted as much. One of them serves while this one fails or lags.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fallbacks: Vec<RpcConfig>,
}

impl RpcConfig {
    /// Returns a configuration without credentials.
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            ..Self::default()
        }
    }

    /// Makes each relative `cookie_file` relative to `directory`.
    pub fn resolve_cookie_files(&mut self, directory: &Path) {
        self.cookie_file = self.cookie_file.take().map(|file| directory.join(file));
        (self.fallbacks.iter_mut()).for_each(|fallback| fallback.resolve_cookie_files(directory));
    }
}

impl fmt::Debug for RpcConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("RpcConfig")
            .field("url", &self.url)
            .finish_non_exhaustive()
    }
}

#[derive(Debug)]
pub(crate) struct HttpTransport {
    http: Client<HttpConnector, Full<Bytes>>,
    uri: Uri,
    config: RpcConfig,
}

impl RpcTransport for HttpTransport {
    fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(self.post(request))
    }
}

impl HttpTransport {
    pub fn new(config: &RpcConfig) -> Result<Self, RpcError> {
        let uri = (config.url.parse::<Uri>().ok())
            .filter(|uri| uri.scheme_str() == Some("http") && !config.url.contains('@'))
            .ok_or_else(|| {
                RpcError::InvalidConfig("url must have the form http://HOST:PORT".into())
            })?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let http = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .pool_max_idle_per_host(MAX_IDLE_CONNECTION_COUNT)
            .build(connector);
        Ok(Self {
            http,
            uri,
            config: config.clone(),
        })
    }

    async fn post(&self, body: Vec<u8>) -> Result<Vec<u8>, RpcError> {
        let mut request = Request::post(&self.uri).header(header::CONTENT_TYPE, "application/json");
        if let Some(credentials) = self.read_credentials().await? {
            let encoded = base64::engine::general_purpose::STANDARD.encode(credentials.trim_end());
            request = request.header(header::AUTHORIZATION, format!("Basic {encoded}"));
        }
        let request = request
            .body(Full::from(body))
            .map_err(|error| RpcError::InvalidConfig(error.to_string()))?;
        let exchange = async {
            let response = self.http.request(request).await?;
            let status = response.status();
            let body = Limited::new(response.into_body(), MAX_RESPONSE_BYTES)
                .collect()
                .await?;
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>((status, body.to_bytes()))
        };
        let (status, body) = exchange
            .await
            .map_err(|error| RpcError::Unreachable(format!("{}: {error}", self.uri)))?;
        match status {
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Err(RpcError::InvalidConfig(
                format!("{} refused the credentials with status {status}", self.uri),
            )),
            StatusCode::SERVICE_UNAVAILABLE => Err(RpcError::Unreachable(status.to_string())),
            // bitcoind reports a failed call with status 500 or 404 and a JSON body.
            _ => Ok(body.into()),
        }
    }

    async fn read_credentials(&self) -> Result<Option<String>, RpcError> {
        let Some(path) = &self.config.cookie_file else {
            return Ok(self.config.credentials.clone());
        };
        // The file is absent while bitcoind is stopped.
        tokio::fs::read_to_string(path)
            .await
            .map(Some)
            .map_err(|error| {
                RpcError::Unreachable(format!(
                    "cannot read cookie_file {}: {error}",
                    path.display()
                ))
            })
    }
}
