//! The client side of the control socket.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;

use bitcoin::Txid;
use futures::{SinkExt, StreamExt};
use lnquorum_channel::wire::ChannelId;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio_util::codec::{Framed, LinesCodec};

use super::{
    ChannelSummary, ControlError, Event, NodeInfo, OpenRequest, OpenedChannel, Request,
    RequestLine, ResponseLine, TOKEN_FILE,
};

const REQUEST_QUEUE_CAPACITY: usize = 1024;
const EVENT_QUEUE_CAPACITY: usize = 1 << 18;
/// The longest response, which allows a list of several hundred thousand channels.
const MAX_RESPONSE_SIZE: usize = 1 << 29;

/// A connection to a running node. Clones share it, and their requests are pipelined.
#[derive(Clone)]
pub struct ControlClient {
    calls: mpsc::Sender<Call>,
}

struct Call {
    request: Request,
    reply: oneshot::Sender<Result<serde_json::Value, ControlError>>,
    events: Option<mpsc::Sender<Event>>,
}

impl ControlClient {
    /// Connects to `address` with the token in `node_directory`.
    pub async fn connect(address: SocketAddr, node_directory: &Path) -> Result<Self, ControlError> {
        let build_error = |error: &dyn std::fmt::Display| {
            ControlError::Unavailable(format!("cannot connect to the node at {address}: {error}"))
        };
        let stream = TcpStream::connect(address)
            .await
            .map_err(|error| build_error(&error))?;
        stream
            .set_nodelay(true)
            .map_err(|error| build_error(&error))?;
        let token_path = node_directory.join(TOKEN_FILE);
        let token = std::fs::read_to_string(&token_path).map_err(|error| {
            ControlError::Refused(format!("cannot read {}: {error}", token_path.display()))
        })?;
        let mut lines = Framed::new(stream, LinesCodec::new_with_max_length(MAX_RESPONSE_SIZE));
        lines
            .send(token.trim())
            .await
            .map_err(|error| build_error(&error))?;
        let (calls, receiver) = mpsc::channel(REQUEST_QUEUE_CAPACITY);
        tokio::spawn(run_connection(lines, receiver));
        Ok(Self { calls })
    }

    /// Sends `request` and decodes the answer that its documentation names.
    pub async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T, ControlError> {
        serde_json::from_value(self.send_call(request, None).await?).map_err(|error| {
            ControlError::Refused(format!("invalid response of the node: {error}"))
        })
    }

    /// Returns the events from now on. The stream ends with the connection.
    pub async fn subscribe_events(&self) -> Result<mpsc::Receiver<Event>, ControlError> {
        let (sender, receiver) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        self.send_call(Request::Subscribe, Some(sender)).await?;
        Ok(receiver)
    }

    /// Returns the state of the node.
    pub async fn get_info(&self) -> Result<NodeInfo, ControlError> {
        self.call(Request::GetInfo).await
    }

    /// Lists all channels.
    pub async fn list_channels(&self) -> Result<Vec<ChannelSummary>, ControlError> {
        self.call(Request::ListChannels).await
    }

    /// Returns one channel, with the progress of its on-chain resolution.
    pub async fn show_channel(
        &self,
        channel_id: ChannelId,
    ) -> Result<ChannelSummary, ControlError> {
        self.call(Request::ShowChannel { channel_id }).await
    }

    /// Opens and funds a channel with a connected peer, without a push.
    pub async fn open_channel(
        &self,
        peer_id: [u8; 33],
        funding_sat: u64,
    ) -> Result<OpenedChannel, ControlError> {
        let push_approval = Vec::new();
        self.call(Request::OpenChannel(OpenRequest {
            peer_id,
            funding_sat,
            push_approval,
            feerate_per_kw: None,
        }))
        .await
    }

    /// Closes a channel and returns the transaction that was broadcast.
    pub async fn close_channel(
        &self,
        channel_id: ChannelId,
        force: bool,
    ) -> Result<Txid, ControlError> {
        self.call(Request::CloseChannel { channel_id, force }).await
    }

    async fn send_call(
        &self,
        request: Request,
        events: Option<mpsc::Sender<Event>>,
    ) -> Result<serde_json::Value, ControlError> {
        let build_error = || {
            ControlError::Unavailable(format!(
                "the node closed the control connection: it has stopped, or {TOKEN_FILE} is not the one that it wrote at its start"
            ))
        };
        let has_effect = request.has_effect_without_answer();
        let (reply, receiver) = oneshot::channel();
        let call = Call {
            request,
            reply,
            events,
        };
        self.calls.send(call).await.map_err(|_| build_error())?;
        receiver.await.map_err(|_| match has_effect {
            true => ControlError::Pending(
                "the control connection closed before the answer, and the node may still carry out the request".into(),
            ),
            false => build_error(),
        })?
    }
}

/// Runs until the connection fails, or until no handle and no subscriber is left.
async fn run_connection(
    mut lines: Framed<TcpStream, LinesCodec>,
    mut calls: mpsc::Receiver<Call>,
) -> Option<()> {
    let mut replies = HashMap::new();
    let mut events: Option<mpsc::Sender<Event>> = None;
    let mut has_handles = true;
    let mut next_id = 0;
    while has_handles || events.is_some() {
        tokio::select! {
            call = calls.recv(), if has_handles => match call {
                Some(call) => {
                    next_id += 1;
                    replies.insert(next_id, call.reply);
                    events = call.events.or(events);
                    let line = RequestLine { id: next_id, request: call.request };
                    lines.send(serde_json::to_string(&line).ok()?).await.ok()?;
                }
                None => has_handles = false,
            },
            line = lines.next() => match serde_json::from_str(&line?.ok()?).ok()? {
                ResponseLine::Response { id, result } => drop(replies.remove(&id)?.send(result)),
                ResponseLine::Event(event) => {
                    if let Some(sender) = &events && sender.send(event).await.is_err() {
                        events = None;
                    }
                }
            },
        }
    }
    Some(())
}
