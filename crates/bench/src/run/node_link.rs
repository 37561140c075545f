//! A control connection to the node that survives the node's restarts and failovers.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use lnquorum_node::control::{ChannelPhase, ControlClient, ControlError, Event, Request};
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, watch};

use super::session::Input;
use lnquorum_testkit::clock::Timestamp;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const CALL_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The current control connection of each node. Clones share them.
#[derive(Clone)]
pub struct NodeLink {
    clients: Vec<watch::Receiver<Option<ControlClient>>>,
}

impl NodeLink {
    /// Returns the link to the control addresses and directories in `nodes`, and the task that
    /// maintains it. The task timestamps the nodes' events on receipt, which needs no clock on a
    /// node's host and can only overstate a latency.
    pub fn new(
        nodes: Vec<(SocketAddr, PathBuf)>,
        inputs: mpsc::Sender<Input>,
    ) -> (Self, impl Future<Output = ()>) {
        let start_link = |(address, directory): (_, PathBuf)| {
            let ((sender, client), inputs) = (watch::channel(None), inputs.clone());
            let task = async move {
                loop {
                    let connection = ControlClient::connect(address, &directory).await;
                    if let Err(error) = relay_events(connection, &sender, &inputs).await {
                        tracing::debug!(%error, "the control connection failed");
                    }
                    sender.send_replace(None);
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            };
            (client, task)
        };
        let (clients, tasks): (_, Vec<_>) = nodes.into_iter().map(start_link).unzip();
        (Self { clients }, join_all(tasks).map(drop))
    }

    /// Sends `request` until a node answers it or refuses it for good.
    pub async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T, ControlError> {
        loop {
            for client in &self.clients {
                let Some(client) = client.borrow().clone() else {
                    continue;
                };
                match client.call(request.clone()).await {
                    Err(ControlError::Unavailable(reason)) => {
                        tracing::debug!(reason, "retrying a request")
                    }
                    result => return result,
                }
            }
            tokio::time::sleep(CALL_RETRY_INTERVAL).await;
        }
    }
}

async fn relay_events(
    connection: Result<ControlClient, ControlError>,
    current: &watch::Sender<Option<ControlClient>>,
    inputs: &mpsc::Sender<Input>,
) -> Result<(), ControlError> {
    let client = connection?;
    let mut events = client.subscribe_events().await?;
    current.send_replace(Some(client.clone()));
    let send_event = async |event| drop(inputs.send(Input::Node(Timestamp::now(), event)).await);
    let relay_new_events = async {
        while let Some(event) = events.recv().await {
            send_event(event).await;
        }
        Ok(())
    };
    // The list stands in for the events from before the subscription.
    let relay_missed_events = async {
        for channel in client.list_channels().await? {
            let channel_id = channel.channel_id;
            if let Some(commitment_number) = channel.remote_number.checked_sub(1) {
                send_event(Event::RemoteRevocationStored {
                    channel_id,
                    commitment_number,
                })
                .await;
            }
            if channel.is_usable {
                send_event(Event::ChannelUsable { channel_id }).await;
            } else if matches!(channel.phase, ChannelPhase::Closing | ChannelPhase::Closed) {
                send_event(Event::ChannelClosing {
                    channel_id,
                    reason: channel.close_reason.unwrap_or_default(),
                })
                .await;
            }
        }
        Ok(())
    };
    tokio::try_join!(relay_new_events, relay_missed_events).map(drop)
}
