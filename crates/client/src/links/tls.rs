//! The default links: TLS connections in either dial direction.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Cluster, InvalidRequest, MAX_REPORT_BYTES, Request, SignedEpoch, VoterIndex,
};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_transport::{
    ConnectError, Connection, Endpoint, FrameReceiver, FrameSender, Limits, Listener,
    MAX_FRAME_BYTES,
};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::backoff::compute_backoff;
use crate::error::{ClientError, Result};
use crate::links::io_runtime::IoRuntime;
use crate::links::link::FaultRecord;
use crate::links::pacing::RequestPacer;
use crate::{Client, ClientOptions, ResponseSender, StoreLog, VoterLink, WarmStart};

/// The subdirectory of the node's data directory that holds the log.
pub(crate) const LOG_DIRECTORY: &str = "client";

const _: () = assert!(MAX_REPORT_BYTES < MAX_FRAME_BYTES);

/// A frame is sent once it reaches this size.
const TARGET_FRAME_BYTES: usize = 256 << 10;

/// A connection that lasted this long resets the redial backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(1);

/// Limits the redial backoff to 20 ms while the updates wait for the voters' restart in a rotation.
const MAX_SUSPENDED_RETRY_COUNT: u32 = 2;

/// A voter, its address, and the first attempt to connect.
type Dial = (
    VoterIndex,
    String,
    AbortOnDropHandle<Result<Connection, ConnectError>>,
);

/// The tasks that keep the voters of one roster connected.
pub(crate) struct Dialers {
    runtime: Handle,
    endpoint: Endpoint,
    _tasks: Vec<AbortOnDropHandle<Option<()>>>,
}

impl Client {
    /// Tells whether a process has the log in `directory` open.
    pub fn is_log_open(directory: &CoordinatorDirectory) -> bool {
        lnquorum_storage::is_locked(&directory.data_directory.join(LOG_DIRECTORY))
    }

    /// Starts the node's client, with its log in the data directory.
    pub async fn open(
        directory: &CoordinatorDirectory,
        ledger: Arc<dyn LedgerView>,
    ) -> Result<Self> {
        Self::open_as_successor(directory, ledger, None).await
    }

    /// [`Self::open`] after an election, which `elected` has won with its claim. That client shows the
    /// voters this process's progress while the followed log is handed over, and is then shut down.
    pub async fn open_as_successor(
        directory: &CoordinatorDirectory,
        ledger: Arc<dyn LedgerView>,
        elected: Option<(Self, Arc<SignedEpoch>, WarmStart)>,
    ) -> Result<Self> {
        let mut options = ClientOptions {
            ledger,
            ..build_options(directory)?
        };
        if let Some(node) = &directory.config.node {
            options.slot_pool_size = node.limits.slot_pool_size;
            options.nonce_pool_size = node.limits.nonce_pool_size;
        }
        let Some((predecessor, claim, warm_start)) = elected else {
            let log_directory = directory.data_directory.join(LOG_DIRECTORY);
            return Self::start_with_log_directory(directory, options, Some(log_directory), None)
                .await;
        };
        options.accepted_claim = Some(claim);
        options.start_warm(warm_start);
        Self::start_with_log_directory(directory, options, None, Some(predecessor)).await
    }

    /// Starts a client that proposes no steps, for a watchtower or a command-line tool.
    pub async fn connect(directory: &CoordinatorDirectory) -> Result<Self> {
        Self::start_with_tls(directory, build_options(directory)?).await
    }

    /// Starts a client with `options`, and keeps it connected to the voters that `directory` names.
    pub async fn start_with_tls(
        directory: &CoordinatorDirectory,
        options: ClientOptions,
    ) -> Result<Self> {
        Self::start_with_log_directory(directory, options, None, None).await
    }

    /// A store in `log_directory` replaces the log of `options`.
    async fn start_with_log_directory(
        directory: &CoordinatorDirectory,
        mut options: ClientOptions,
        log_directory: Option<PathBuf>,
        predecessor: Option<Self>,
    ) -> Result<Self> {
        let has_log = options.log.is_some() || log_directory.is_some();
        let voter_keys = options
            .cluster
            .voters()
            .iter()
            .map(|identity| identity.signing_key);
        // Further requests wait in their link, where they can expire.
        let limits = Limits {
            max_queued_bytes: TARGET_FRAME_BYTES,
            ..Limits::default()
        };
        let endpoint =
            Endpoint::new(options.identity.ed25519_seed(), voter_keys).with_limits(limits);
        let io_runtime = (has_log.then(IoRuntime::new).transpose()).map_err(|error| {
            ClientError::from_unavailable(format_args!("cannot start the I/O runtime: {error}"))
        })?;
        // The first handshakes run while the log is loaded.
        let runtime = (io_runtime.as_ref()).map_or_else(Handle::current, |io| io.handle().clone());
        let dials = start_dials(&runtime, &endpoint, &options.cluster, directory);
        if let Some(log_directory) = log_directory {
            options.log = Some(Arc::new(StoreLog::open(log_directory).await?));
        }
        let client = Self::start_with_io_runtime(options, io_runtime).await?;
        if let Some(predecessor) = predecessor {
            predecessor.shut_down().await;
        }
        if let Some(address) = directory.config.listen {
            let listener = endpoint
                .listen(address)
                .map_err(|error| ClientError::Listen(format!("{address}: {error}")))?;
            client.spawn_io(|client| client.accept_voters(listener));
        }
        client.spawn_dialers(runtime, endpoint, dials);
        Ok(client)
    }

    /// Closes the connections of the previous roster, forgets its faults, and dials the current one.
    pub(crate) fn replace_links(&self, directory: &CoordinatorDirectory) {
        let dialers = self.shared.dialers.lock().take();
        if let Some(dialers) = &dialers {
            let voters = self.cluster().voters().iter();
            (dialers.endpoint).set_allowed_keys(voters.map(|identity| identity.signing_key));
        }
        for voter in self.list_voters().iter() {
            let mut link = self.lock_link(voter);
            link.disconnect();
            link.faults = FaultRecord::default();
        }
        self.update_availability();
        if let Some(Dialers {
            runtime, endpoint, ..
        }) = dialers
        {
            let dials = start_dials(&runtime, &endpoint, self.cluster(), directory);
            self.spawn_dialers(runtime, endpoint, dials);
        }
    }

    fn spawn_dialers(&self, runtime: Handle, endpoint: Endpoint, dials: Vec<Dial>) {
        let tasks = dials.into_iter().map(|(voter, address, attempt)| {
            let dial = |client: Self| client.dial_voter(endpoint.clone(), voter, address, attempt);
            AbortOnDropHandle::new(self.spawn_io(dial))
        });
        let _tasks = tasks.collect();
        *self.shared.dialers.lock() = Some(Dialers {
            runtime,
            endpoint,
            _tasks,
        });
    }

    async fn dial_voter(
        self,
        endpoint: Endpoint,
        voter: VoterIndex,
        address: String,
        first_attempt: AbortOnDropHandle<Result<Connection, ConnectError>>,
    ) {
        let key = self.cluster().voters()[usize::from(voter)].signing_key;
        let mut retry_count = 0;
        let dial = || endpoint.connect(address.as_str(), key);
        let Ok(mut result) = first_attempt.await else {
            return;
        };
        loop {
            match result {
                Ok(connection) => {
                    let connected_at = Instant::now();
                    let serve = |connection| self.serve_connection(voter, connection);
                    connection.serve_and_replace(serve, dial).await;
                    if connected_at.elapsed() >= STABLE_CONNECTION_AGE {
                        retry_count = 0;
                    }
                }
                Err(error) => tracing::debug!(voter, address, "cannot connect: {error}"),
            }
            if self.is_suspended() {
                retry_count = retry_count.min(MAX_SUSPENDED_RETRY_COUNT);
            }
            sleep(compute_backoff(retry_count)).await;
            retry_count = retry_count.saturating_add(1);
            result = dial().await;
        }
    }

    async fn accept_voters(self, mut listener: Listener) {
        loop {
            let connection = match listener.accept().await {
                Ok(connection) => connection,
                Err(error) => return tracing::error!("cannot accept voters: {error}"),
            };
            let mut voters = (0..).zip(self.cluster().voters());
            if let Some((voter, _)) =
                voters.find(|(_, identity)| identity.signing_key == connection.peer_key)
            {
                self.spawn_io(async move |client| client.serve_connection(voter, connection).await);
            }
        }
    }

    async fn serve_connection(&self, voter: VoterIndex, connection: Connection) {
        let VoterLink {
            requests,
            responses,
        } = self.connect_voter(voter);
        let writer = self.spawn_io(|client| {
            write_requests(
                RequestPacer::new(client, voter, requests),
                connection.sender,
            )
        });
        let reason = read_responses(connection.receiver, responses).await;
        writer.abort();
        tracing::debug!(voter, "the connection ended: {reason}");
    }
}

fn start_dials(
    runtime: &Handle,
    endpoint: &Endpoint,
    cluster: &Cluster,
    directory: &CoordinatorDirectory,
) -> Vec<Dial> {
    let mut dials = Vec::new();
    for (voter, address) in (0..).zip(directory.voter_addresses()) {
        let Some(address) = address else { continue };
        let key = cluster.voters()[usize::from(voter)].signing_key;
        let (endpoint, target) = (endpoint.clone(), address.clone());
        let attempt = runtime.spawn(async move { endpoint.connect(target, key).await });
        dials.push((voter, address, AbortOnDropHandle::new(attempt)));
    }
    dials
}

fn build_options(directory: &CoordinatorDirectory) -> Result<ClientOptions> {
    let cluster = Cluster::new(directory.manifest.clone())
        .map_err(|error| InvalidRequest::Manifest(error.to_string()))?;
    Ok(ClientOptions::new(
        Arc::new(cluster),
        directory.identity.clone(),
    ))
}

/// Writes frames that each decode as a `Vec<(u64, Request)>`.
async fn write_requests(mut requests: RequestPacer, sender: FrameSender) {
    'connection: while let Some(batch) = requests.receive_batch().await {
        let mut remaining = batch.into_iter().peekable();
        while remaining.peek().is_some() {
            let (mut frame, mut request_count) = (vec![0; 4], 0u32);
            while frame.len() < TARGET_FRAME_BYTES
                && let Some(request) = remaining.peek()
            {
                if let (_, Request::SetActivation(is_active)) = request {
                    sender.set_slow_heartbeats(!is_active);
                }
                let start = frame.len();
                borsh::to_writer(&mut frame, request).expect("writing to a vector cannot fail");
                if frame.len() <= MAX_FRAME_BYTES {
                    request_count += 1;
                } else {
                    frame.truncate(start);
                    if request_count > 0 {
                        break;
                    }
                    // Its call expires, and the other calls keep their connection.
                    tracing::error!(id = request.0, "a request exceeds {MAX_FRAME_BYTES} bytes");
                }
                remaining.next();
            }
            frame[..4].copy_from_slice(&request_count.to_le_bytes());
            if sender.send(&frame).await.is_err() {
                break 'connection;
            }
        }
    }
    sender.close();
}

/// Returns why the connection ended.
async fn read_responses(mut receiver: FrameReceiver, responses: ResponseSender) -> String {
    let mut silence = receiver.subscribe_silence();
    let report_silence = async {
        while silence.changed().await.is_ok() {
            responses.set_silent(*silence.borrow_and_update());
        }
        std::future::pending().await
    };
    let deliver_frames = async {
        loop {
            let frame = receiver.receive_with_progress(|_| responses.report_progress());
            match frame.await.map(|frame| borsh::from_slice(&frame)) {
                Ok(Ok(batch)) => responses.deliver_batch(batch),
                Ok(Err(error)) => return format!("a frame does not decode: {error}"),
                Err(error) => return error.to_string(),
            }
        }
    };
    tokio::select! {
        biased;
        reason = report_silence => reason,
        reason = deliver_frames => reason,
    }
}
