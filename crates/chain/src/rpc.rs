//! JSON-RPC over HTTP with bitcoind's authentication methods.

use std::{collections::VecDeque, fmt, path::PathBuf, sync::Arc, time::Duration};

use base64::Engine;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, StatusCode, Uri, header};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::sync::{Semaphore, oneshot};

const MAX_RESPONSE_BYTES: usize = 256 << 20;
const MAX_BATCH_CALL_COUNT: usize = 1000;
const MAX_COALESCED_CALL_COUNT: usize = 32;
/// Below bitcoind's smallest default `rpcworkqueue`, 16.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 12;
/// Below bitcoind's default `rpcservertimeout`, 30 s.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// bitcoind's error codes.
pub mod error_code {
    /// The block or transaction is unknown.
    pub const NOT_FOUND: i64 = -5;
    /// A parameter is invalid.
    pub const INVALID_PARAMETER: i64 = -8;
    /// An input of the transaction is unknown or spent by a confirmed transaction.
    pub const MISSING_INPUTS: i64 = -25;
    /// The transaction violates a consensus or mempool rule.
    pub const REJECTED: i64 = -26;
    /// The transaction is already confirmed.
    pub const ALREADY_CONFIRMED: i64 = -27;
    /// The method does not exist.
    pub const METHOD_NOT_FOUND: i64 = -32601;
}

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
}

impl RpcConfig {
    /// Returns a configuration without credentials.
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            ..Self::default()
        }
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

/// Why a call failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum RpcError {
    /// The server did not answer; retry later.
    #[error("ledger is unreachable: {0}")]
    Unreachable(String),
    /// The URL or the credentials are wrong.
    #[error("ledger RPC configuration is invalid: {0}")]
    InvalidConfig(String),
    /// The server answered with an error; see [`error_code`].
    #[error("ledger returned error {code}: {message}")]
    Rejected {
        /// bitcoind's error code.
        code: i64,
        /// bitcoind's error message.
        message: String,
    },
    /// The response does not have the expected format.
    #[error("ledger response is malformed: {0}")]
    Malformed(String),
}

impl RpcError {
    /// Returns bitcoind's error code, if the server answered with an error.
    pub fn get_code(&self) -> Option<i64> {
        match self {
            Self::Rejected { code, .. } => Some(*code),
            _ => None,
        }
    }

    pub(crate) fn from_malformed(error: impl fmt::Display) -> Self {
        Self::Malformed(error.to_string())
    }
}

/// An asynchronous bitcoind client. Clones share one connection pool.
#[derive(Clone, Debug)]
pub struct RpcClient {
    http: Client<HttpConnector, Full<Bytes>>,
    uri: Uri,
    config: Arc<RpcConfig>,
    request_permits: Arc<Semaphore>,
    queued_calls: Arc<Mutex<VecDeque<QueuedCall>>>,
    timeout: Duration,
}

#[derive(Debug)]
struct QueuedCall {
    method: &'static str,
    params: Value,
    reply: oneshot::Sender<Result<Response, RpcError>>,
}

#[derive(Debug, Deserialize)]
struct Response {
    #[serde(default)]
    id: Option<usize>,
    #[serde(default)]
    result: Value,
    error: Option<ResponseError>,
}

#[derive(Debug, Deserialize)]
struct ResponseError {
    code: i64,
    message: String,
}

impl Response {
    fn into_result<T: DeserializeOwned>(self) -> Result<T, RpcError> {
        match self.error {
            Some(ResponseError { code, message }) => Err(RpcError::Rejected { code, message }),
            None => serde_json::from_value(self.result).map_err(RpcError::from_malformed),
        }
    }
}

impl RpcClient {
    /// Creates a client. It connects at the first call.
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
            .build(connector);
        Ok(Self {
            http,
            uri,
            config: Arc::new(config.clone()),
            request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
            queued_calls: Arc::default(),
            timeout: REQUEST_TIMEOUT,
        })
    }

    /// Returns a client on the same connections whose requests fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// Calls `method` with the positional parameters in the array `params`.
    pub async fn call<T: DeserializeOwned>(
        &self,
        method: &str,
        params: Value,
    ) -> Result<T, RpcError> {
        let request = json!({"id": 0, "method": method, "params": params});
        let _permit = self.request_permits.acquire().await;
        self.post::<Response>(&request).await?.into_result()
    }

    /// Like [`Self::call`], for a quick call with a small result. Calls that wait for a connection
    /// share one batch request, so thousands of concurrent ones take few round trips.
    pub(crate) async fn call_coalesced<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, RpcError> {
        let (reply, response) = oneshot::channel();
        self.queued_calls.lock().push_back(QueuedCall {
            method,
            params,
            reply,
        });
        // A task of its own, because the request may carry the calls of others.
        tokio::spawn(self.clone().send_queued_calls());
        response
            .await
            .map_err(|_| RpcError::Unreachable("the runtime is shutting down".into()))??
            .into_result()
    }

    /// Calls `method` once for each element of `params`, in batch requests, and returns the
    /// results in the same order.
    pub async fn call_batch<T: DeserializeOwned>(
        &self,
        method: &str,
        params: &[Value],
    ) -> Result<Vec<Result<T, RpcError>>, RpcError> {
        let mut results = Vec::with_capacity(params.len());
        for chunk in params.chunks(MAX_BATCH_CALL_COUNT) {
            let _permit = self.request_permits.acquire().await;
            let responses = self
                .post_batch(chunk.iter().map(|params| (method, params)).collect())
                .await?;
            results.extend(responses.into_iter().map(Response::into_result));
        }
        Ok(results)
    }

    async fn send_queued_calls(self) {
        let _permit = self.request_permits.acquire().await;
        let calls: Vec<_> = {
            let mut queue = self.queued_calls.lock();
            let call_count = queue.len().min(MAX_COALESCED_CALL_COUNT);
            queue.drain(..call_count).collect()
        };
        if calls.is_empty() {
            return;
        }
        let result = self
            .post_batch(
                calls
                    .iter()
                    .map(|call| (call.method, &call.params))
                    .collect(),
            )
            .await;
        let responses: Vec<_> = match result {
            Ok(responses) => responses.into_iter().map(Ok).collect(),
            Err(error) => calls.iter().map(|_| Err(error.clone())).collect(),
        };
        for (call, response) in calls.into_iter().zip(responses) {
            // The caller may have stopped waiting.
            let _ = call.reply.send(response);
        }
    }

    /// Returns one response for each of `calls`, in order.
    async fn post_batch(&self, calls: Vec<(&str, &Value)>) -> Result<Vec<Response>, RpcError> {
        let requests = calls
            .iter()
            .enumerate()
            .map(|(id, (method, params))| json!({"id": id, "method": method, "params": params}));
        let mut responses: Vec<Response> = self.post(&Value::from_iter(requests)).await?;
        responses.sort_by_key(|response| response.id);
        if !responses
            .iter()
            .map(|response| response.id)
            .eq((0..calls.len()).map(Some))
        {
            return Err(RpcError::from_malformed(
                "batch response ids differ from request ids",
            ));
        }
        Ok(responses)
    }

    /// The caller holds a request permit.
    async fn post<T: DeserializeOwned>(&self, body: &Value) -> Result<T, RpcError> {
        let mut request = Request::post(&self.uri).header(header::CONTENT_TYPE, "application/json");
        if let Some(credentials) = self.read_credentials().await? {
            let encoded = base64::engine::general_purpose::STANDARD.encode(credentials.trim_end());
            request = request.header(header::AUTHORIZATION, format!("Basic {encoded}"));
        }
        let request = request
            .body(Full::from(body.to_string()))
            .map_err(|error| RpcError::InvalidConfig(error.to_string()))?;
        let exchange = async {
            let response = self.http.request(request).await?;
            let status = response.status();
            let body = Limited::new(response.into_body(), MAX_RESPONSE_BYTES)
                .collect()
                .await?;
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>((status, body.to_bytes()))
        };
        let (status, body) = tokio::time::timeout(self.timeout, exchange)
            .await
            .map_err(|_| RpcError::Unreachable(format!("no response in {:?}", self.timeout)))?
            .map_err(|error| RpcError::Unreachable(format!("{}: {error}", self.uri)))?;
        match status {
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Err(RpcError::InvalidConfig(
                format!("{} refused the credentials with status {status}", self.uri),
            )),
            StatusCode::SERVICE_UNAVAILABLE => Err(RpcError::Unreachable(status.to_string())),
            // bitcoind reports a failed call with status 500 or 404 and a JSON body.
            _ => serde_json::from_slice(&body).map_err(RpcError::from_malformed),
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
