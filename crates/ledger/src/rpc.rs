//! JSON-RPC calls and batches over a transport.

use std::{
    collections::{HashMap, VecDeque},
    fmt,
    sync::{Arc, atomic::AtomicU32},
    time::{Duration, UNIX_EPOCH},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::{
    sync::{Semaphore, SemaphorePermit, oneshot},
    time::Instant,
};

use crate::{RpcConfig, http::HttpTransport, mempool_index::MempoolIndex, server_pool::ServerPool};

const MAX_BATCH_CALL_COUNT: usize = 1000;
const MAX_COALESCED_CALL_COUNT: usize = 32;
/// Below bitcoind's default `rpcthreads`, 16. Its `rpcworkqueue` of 64 then serves six processes.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 12;
/// The requests of one method, so that a method that hangs leaves permits for the others.
const MAX_METHOD_REQUEST_COUNT: usize = 8;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

/// bitcoind's error codes.
pub mod error_code {
    /// The call has too many parameters, or failed for a reason without a code of its own.
    pub const MISCELLANEOUS: i64 = -1;
    /// The block or transaction is unknown.
    pub const NOT_FOUND: i64 = -5;
    /// A parameter is invalid.
    pub const INVALID_PARAMETER: i64 = -8;
    /// An input of the transaction is unknown or spent by a confirmed transaction.
    pub const MISSING_INPUTS: i64 = -25;
    /// The transaction violates a consensus or mempool rule.
    pub const REJECTED: i64 = -26;
    /// The transaction is confirmed, and one of its outputs is unspent.
    pub const ALREADY_CONFIRMED: i64 = -27;
    /// The method does not exist.
    pub const METHOD_NOT_FOUND: i64 = -32601;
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

/// Carries JSON-RPC messages to a ledger.
pub trait RpcTransport: fmt::Debug + Send + Sync {
    /// Sends the JSON of one call or batch, and returns the JSON of its response. The client drops
    /// the future after its timeout.
    fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>>;

    /// Returns how often another server has taken the place of the one that gets the requests.
    fn get_switch_count(&self) -> u64 {
        0
    }
}

/// An asynchronous bitcoind client. Clones share one connection pool.
#[derive(Clone, Debug)]
pub struct RpcClient {
    transport: Arc<dyn RpcTransport>,
    /// The creation time of a deterministic client.
    virtual_epoch: Option<Instant>,
    request_permits: Arc<Semaphore>,
    methods: Arc<Mutex<HashMap<String, Arc<MethodQueue>>>>,
    timeout: Duration,
    pub(crate) mempool_index: Arc<MempoolIndex>,
    /// The server's last reported `CLIENT_VERSION`, or 0.
    pub(crate) server_version: Arc<AtomicU32>,
}

/// The calls of one method. They share no request with those of another, which may hang.
#[derive(Debug)]
struct MethodQueue {
    request_permits: Semaphore,
    queued_calls: Mutex<VecDeque<QueuedCall>>,
    /// While a probe of this method is in flight, the number of calls that were skipped for it.
    skipped_call_count: Mutex<Option<u64>>,
}

#[derive(Debug)]
struct QueuedCall {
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
        if config.fallbacks.is_empty() {
            return Ok(Self::build(Arc::new(HttpTransport::new(config)?), None));
        }
        let servers = (std::iter::once(config).chain(&config.fallbacks)).map(|server| {
            Ok((
                server.url.clone(),
                Arc::new(HttpTransport::new(server)?) as _,
            ))
        });
        let pool = ServerPool::new(servers.collect::<Result<_, RpcError>>()?);
        Ok(Self::build(Arc::new(pool), None))
    }

    /// Creates a client that uses no thread, file or clock but Tokio's, so that it and its
    /// [`ChainTracker`](crate::Follower) are deterministic on a paused runtime.
    pub fn with_transport(transport: Arc<dyn RpcTransport>) -> Self {
        Self::build(transport, Some(Instant::now()))
    }

    /// Creates a client whose calls all fail.
    pub(crate) fn without_server(is_deterministic: bool) -> Self {
        Self::build(
            Arc::new(crate::light::NoServer),
            is_deterministic.then(Instant::now),
        )
    }

    fn build(transport: Arc<dyn RpcTransport>, virtual_epoch: Option<Instant>) -> Self {
        Self {
            transport,
            virtual_epoch,
            request_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
            methods: Arc::default(),
            timeout: REQUEST_TIMEOUT,
            mempool_index: Arc::default(),
            server_version: Arc::default(),
        }
    }

    /// Returns the time since an arbitrary epoch. Over HTTP it is wall-clock time, which unlike
    /// `Instant` advances during a suspend.
    pub fn get_time(&self) -> Duration {
        match self.virtual_epoch {
            Some(epoch) => epoch.elapsed(),
            None => UNIX_EPOCH.elapsed().unwrap_or_default(),
        }
    }

    /// See [`RpcTransport::get_switch_count`].
    pub(crate) fn get_switch_count(&self) -> u64 {
        self.transport.get_switch_count()
    }

    /// Runs `work` on the blocking pool, or inline if the client is deterministic.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        if self.virtual_epoch.is_some() {
            return work();
        }
        (tokio::task::spawn_blocking(work).await).map_err(RpcError::from_malformed)?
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
        let queue = self.get_queue(method);
        let _permits = self.acquire_permits(&queue).await;
        self.post::<Response>(&request).await?.into_result()
    }

    /// Like [`Self::call`], for a quick call with a small result. Calls of `method` that wait for a
    /// connection share one batch request, so thousands of concurrent ones take few round trips.
    pub(crate) async fn call_coalesced<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, RpcError> {
        let (reply, response) = oneshot::channel();
        let queue = self.get_queue(method);
        queue
            .queued_calls
            .lock()
            .push_back(QueuedCall { params, reply });
        // A task of its own, because the request may carry the calls of others.
        tokio::spawn(self.clone().send_queued_calls(method, queue));
        response
            .await
            .map_err(|_| RpcError::Unreachable("the runtime is shutting down".into()))??
            .into_result()
    }

    /// Like [`Self::call_coalesced`], for a read that no claim may wait for. After a timeout, calls
    /// of `method` fail at once, until a probe in the background gets a response.
    pub(crate) async fn call_optional<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
    ) -> Result<T, RpcError> {
        self.call_with_probe(method, params.clone(), params).await
    }

    /// Like [`Self::call_optional`], for a call that must not be repeated: its probe has `probe_params`.
    pub(crate) async fn call_with_probe<T: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
        probe_params: Value,
    ) -> Result<T, RpcError> {
        let queue = self.get_queue(method);
        if let Some(call_count) = &mut *queue.skipped_call_count.lock() {
            *call_count += 1;
            return Err(RpcError::Unreachable(format!("{method} times out")));
        }
        let started_at = Instant::now();
        let result = self.call_coalesced(method, params).await;
        if has_timed_out(&result, started_at)
            && queue.skipped_call_count.lock().replace(1).is_none()
        {
            tokio::spawn(self.clone().probe_method(method, probe_params, queue));
        }
        result
    }

    /// Repeats a call while it times out, and while other calls are skipped for it.
    async fn probe_method(self, method: &'static str, params: Value, queue: Arc<MethodQueue>) {
        loop {
            let started_at = Instant::now();
            let result = self.call::<Value>(method, params.clone()).await;
            let mut call_count = queue.skipped_call_count.lock();
            if call_count.replace(0) == Some(0) || !has_timed_out(&result, started_at) {
                *call_count = None;
                return;
            }
        }
    }

    /// Calls `method` once for each element of `params`, in batch requests, and returns the
    /// results in the same order. A request that fails is an error for each of its calls.
    pub async fn call_batch<T: DeserializeOwned>(
        &self,
        method: &str,
        params: &[Value],
    ) -> Vec<Result<T, RpcError>> {
        let mut results = Vec::with_capacity(params.len());
        let queue = self.get_queue(method);
        for chunk in params.chunks(MAX_BATCH_CALL_COUNT) {
            let _permits = self.acquire_permits(&queue).await;
            let responses = self
                .post_batch(chunk.iter().map(|params| (method, params)).collect())
                .await;
            match responses {
                Ok(responses) => results.extend(responses.into_iter().map(Response::into_result)),
                Err(error) => results.extend(chunk.iter().map(|_| Err(error.clone()))),
            }
        }
        results
    }

    fn get_queue(&self, method: &str) -> Arc<MethodQueue> {
        let create_queue = || {
            Arc::new(MethodQueue {
                request_permits: Semaphore::new(MAX_METHOD_REQUEST_COUNT),
                queued_calls: Mutex::default(),
                skipped_call_count: Mutex::default(),
            })
        };
        let mut methods = self.methods.lock();
        methods
            .entry(method.to_owned())
            .or_insert_with(create_queue)
            .clone()
    }

    async fn acquire_permits<'a>(
        &'a self,
        queue: &'a MethodQueue,
    ) -> [Option<SemaphorePermit<'a>>; 2] {
        [
            queue.request_permits.acquire().await.ok(),
            self.request_permits.acquire().await.ok(),
        ]
    }

    async fn send_queued_calls(self, method: &'static str, queue: Arc<MethodQueue>) {
        let _permits = self.acquire_permits(&queue).await;
        let calls: Vec<_> = {
            let mut queue = queue.queued_calls.lock();
            let call_count = queue.len().min(MAX_COALESCED_CALL_COUNT);
            queue.drain(..call_count).collect()
        };
        if calls.is_empty() {
            return;
        }
        let result = self
            .post_batch(calls.iter().map(|call| (method, &call.params)).collect())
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
        let exchange = self.transport.exchange(body.to_string().into_bytes());
        let response = tokio::time::timeout(self.timeout, exchange)
            .await
            .map_err(|_| RpcError::Unreachable(format!("no response in {:?}", self.timeout)))??;
        serde_json::from_slice(&response).map_err(RpcError::from_malformed)
    }
}

fn has_timed_out<T>(result: &Result<T, RpcError>, started_at: Instant) -> bool {
    matches!(result, Err(RpcError::Unreachable(_))) && started_at.elapsed() >= REQUEST_TIMEOUT
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Never answers a request that contains this method.
    #[derive(Debug)]
    struct HangingTransport(&'static str);

    impl RpcTransport for HangingTransport {
        fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
            match String::from_utf8_lossy(&request).contains(self.0) {
                true => Box::pin(std::future::pending()),
                // A request decodes as a response with its id and a null result.
                false => Box::pin(std::future::ready(Ok(request))),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn hanging_transaction_read_delays_only_its_first_caller() {
        let rpc = RpcClient::with_transport(Arc::new(HangingTransport("getrawtransaction")));
        let started_at = Instant::now();
        for _ in 0..3 {
            let txid = bitcoin::OutPoint::null().txid;
            assert!(rpc.get_transaction(txid).await.is_err());
        }
        assert_eq!(started_at.elapsed(), REQUEST_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn hanging_method_delays_no_other_method() {
        let rpc = RpcClient::with_transport(Arc::new(HangingTransport("estimatesmartfee")));
        for _ in 0..100 {
            let rpc = rpc.clone();
            tokio::spawn(async move { rpc.get_fee_estimate(1).await });
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let started_at = Instant::now();
        rpc.call::<()>("getblockchaininfo", json!([]))
            .await
            .unwrap();
        rpc.call_coalesced::<()>("sendrawtransaction", json!([]))
            .await
            .unwrap();
        assert_eq!(started_at.elapsed(), Duration::ZERO);
    }
}
