//! The node's side of the control socket.

use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use lnquorum_transport::{Admission, ConnectionPool, serve_connections};
use serde_json::Value;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, broadcast, mpsc};
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, FramedWrite, LinesCodec, LinesCodecError};

use super::handlers::handle_request;
use super::{ControlError, Event, Request, RequestLine, ResponseLine, TOKEN_FILE};
use crate::NodeHandle;

const MAX_TOKEN_SIZE: usize = 256;
const MAX_REQUEST_SIZE: usize = 4 << 20;
const MAX_CLIENT_COUNT: usize = 256;
/// The most unanswered requests of one client; further ones stay in the socket.
const MAX_PENDING_REQUEST_COUNT: usize = 1 << 17;
const RESPONSE_QUEUE_CAPACITY: usize = 1024;
const TOKEN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request waits for the node to recover its channels from the voters.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Writes a new token that only the owner can read, and returns its hash.
pub(crate) fn create_token(node_directory: &Path) -> io::Result<blake3::Hash> {
    let path = node_directory.join(TOKEN_FILE);
    let token = hex::encode(rand::random::<[u8; 32]>());
    std::fs::remove_file(&path).or_else(|error| {
        if error.kind() == io::ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })?;
    OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)?
        .write_all(token.as_bytes())?;
    Ok(blake3::hash(token.as_bytes()))
}

pub(crate) async fn serve_clients(
    handle: NodeHandle,
    listener: TcpListener,
    token_hash: blake3::Hash,
) {
    let pool = ConnectionPool::new(MAX_CLIENT_COUNT);
    serve_connections(listener, pool.clone(), |stream, admission| {
        serve_client(handle.clone(), stream, pool.clone(), admission, token_hash)
    })
    .await;
}

async fn serve_client(
    handle: NodeHandle,
    stream: TcpStream,
    pool: ConnectionPool,
    mut admission: Admission,
    token_hash: blake3::Hash,
) -> Option<()> {
    let (read_half, write_half) = stream.into_split();
    let mut reader = FramedRead::new(read_half, LinesCodec::new_with_max_length(MAX_TOKEN_SIZE));
    let mut writer = FramedWrite::new(write_half, LinesCodec::new());
    let token = timeout(TOKEN_TIMEOUT, reader.next()).await.ok()??.ok()?;
    // `blake3::Hash` compares in constant time.
    (blake3::hash(token.as_bytes()) == token_hash).then_some(())?;
    admission.protect();
    *reader.decoder_mut() = LinesCodec::new_with_max_length(MAX_REQUEST_SIZE);

    let (responses, mut response_queue) = mpsc::channel(RESPONSE_QUEUE_CAPACITY);
    // It owns `responses`, so the queue ends after the input and all answers.
    let read_requests = async move {
        let permits = Arc::new(Semaphore::new(MAX_PENDING_REQUEST_COUNT));
        while let Ok(permit) = permits.clone().acquire_owned().await
            && let Some(line) = reader.next().await
        {
            let RequestLine { id, request } = match parse_request(line) {
                Ok(Some(request)) => request,
                Ok(None) => continue,
                Err((id, error)) => {
                    let result = Err(error);
                    drop(
                        responses
                            .send((ResponseLine::Response { id, result }, None))
                            .await,
                    );
                    continue;
                }
            };
            let (handle, responses) = (handle.clone(), responses.clone());
            // A request runs to its end even if the client leaves.
            tokio::spawn(async move {
                let events =
                    matches!(request, Request::Subscribe).then(|| handle.node.events.subscribe());
                let result = if events.is_some() {
                    Ok(Value::Null)
                } else if timeout(RECOVERY_TIMEOUT, handle.wait_until_rebuilt())
                    .await
                    .is_ok()
                {
                    Box::pin(handle_request(&handle, request)).await
                } else {
                    Err(ControlError::Unavailable(
                        "the node is waiting for the reports of a quorum".into(),
                    ))
                };
                drop((
                    responses
                        .send((ResponseLine::Response { id, result }, events))
                        .await,
                    permit,
                ));
            });
        }
    };
    let write_responses = async {
        let mut events: Option<broadcast::Receiver<Event>> = None;
        loop {
            let line = tokio::select! {
                response = response_queue.recv() => {
                    let Some((line, subscription)) = response else {
                        return SinkExt::<String>::close(&mut writer).await.ok();
                    };
                    events = events.or(subscription);
                    line
                }
                // A subscriber that lags is disconnected rather than given a stream with a gap.
                Some(event) = async { Some(events.as_mut()?.recv().await) } => ResponseLine::Event(event.ok()?),
            };
            writer.feed(serde_json::to_string(&line).ok()?).await.ok()?;
            if response_queue.is_empty()
                && events.as_ref().is_none_or(broadcast::Receiver::is_empty)
            {
                SinkExt::<String>::flush(&mut writer).await.ok()?;
            }
        }
    };
    let read_until_evicted = async {
        read_requests.await;
        // A client that has left looks like one that has closed only its sending half, so the
        // connection becomes evictable while it waits for its answers.
        let source = admission.get_source();
        drop(admission);
        let admission = pool.admit(source)?;
        admission.get_eviction_token().cancelled().await;
        None
    };
    tokio::select! {
        result = read_until_evicted => result,
        // Otherwise it would yield after 128 events, and wait behind all runnable channels.
        result = tokio::task::coop::unconstrained(write_responses) => result,
    }
}

/// Returns `None` for a blank `line`. An error has the line's `id`, or 0 if it has none.
fn parse_request(
    line: Result<String, LinesCodecError>,
) -> Result<Option<RequestLine>, (u64, ControlError)> {
    let build_error = |error: &dyn std::fmt::Display| {
        ControlError::Refused(format!("invalid request line: {error}"))
    };
    let line = line.map_err(|error| (0, build_error(&error)))?;
    if line.trim().is_empty() {
        return Ok(None);
    }
    serde_json::from_str(&line).map(Some).map_err(|error| {
        let value: Value = serde_json::from_str(&line).unwrap_or_default();
        (value["id"].as_u64().unwrap_or(0), build_error(&error))
    })
}
