//! The peer's messages about a channel that is being opened, and has no task yet.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::wire::{ChannelId, Message};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::channel::ChannelHandle;
use crate::control::ControlError;
use crate::node::Node;
use crate::peer::{Connection, format_peer_reason};

/// The most channel ids being negotiated on one connection. A channel has up to two.
const MAX_ID_COUNT: usize = 2 * 4096;
/// An honest peer sends at most `funding_signed`, `channel_ready`, `shutdown` and `error` in a row.
const MAX_QUEUED_MESSAGE_COUNT: usize = 4;

/// Receives the messages for a temporary channel id and its final one, until it is dropped.
pub(crate) struct Negotiation {
    connection: Arc<Connection>,
    channel_ids: Vec<ChannelId>,
    last_channel_id: ChannelId,
    /// Weak, so that `receiver` ends when the connection drops its senders.
    sender: mpsc::WeakSender<Box<Message>>,
    receiver: mpsc::Receiver<Box<Message>>,
    /// What [`Self::check_peer_error`] has taken from `receiver`.
    early_messages: VecDeque<Message>,
}

impl Negotiation {
    pub fn new(
        node: &Node,
        connection: &Arc<Connection>,
        temporary_id: ChannelId,
    ) -> Result<Self, ControlError> {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
        let mut negotiation = Self {
            connection: connection.clone(),
            channel_ids: Vec::new(),
            last_channel_id: temporary_id,
            sender: sender.downgrade(),
            receiver,
            early_messages: VecDeque::new(),
        };
        negotiation.add_channel_id(node, temporary_id)?;
        Ok(negotiation)
    }

    pub fn add_channel_id(
        &mut self,
        node: &Node,
        channel_id: ChannelId,
    ) -> Result<(), ControlError> {
        if self.channel_ids.contains(&channel_id) {
            return Ok(());
        }
        let is_registered = node.registry.find_by_id(&channel_id).is_some();
        let mut negotiations = self.connection.negotiations.lock();
        let sender = (self.sender.upgrade())
            .filter(|_| !self.connection.is_closed() && negotiations.len() < MAX_ID_COUNT)
            .ok_or_else(|| {
                ControlError::Unavailable(
                    "the connection is closed, or has too many channels being opened".into(),
                )
            })?;
        if is_registered || negotiations.contains_key(&channel_id) {
            return Err(ControlError::Refused(format!(
                "channel id {channel_id} is in use"
            )));
        }
        negotiations.insert(channel_id, sender);
        self.channel_ids.push(channel_id);
        self.last_channel_id = channel_id;
        Ok(())
    }

    /// Returns the id that was added last.
    pub fn get_channel_id(&self) -> ChannelId {
        self.last_channel_id
    }

    pub async fn receive_reply(&mut self, duration: Duration) -> Result<Message, ControlError> {
        let reply = match self.early_messages.pop_front() {
            Some(message) => Some(message),
            None => (timeout(duration, self.receiver.recv()).await)
                .map_err(|_| {
                    ControlError::Unavailable(format!(
                        "the peer did not answer within {duration:?}"
                    ))
                })?
                .map(|message| *message),
        };
        reject_peer_error(reply.ok_or_else(build_disconnection_error)?)
    }

    /// Fails if the peer has sent `error` since its last reply. Other messages stay queued.
    pub fn check_peer_error(&mut self) -> Result<(), ControlError> {
        for _ in 0..MAX_QUEUED_MESSAGE_COUNT {
            if let Ok(message) = self.receiver.try_recv() {
                self.early_messages.push_back(reject_peer_error(*message)?);
            }
        }
        Ok(())
    }

    /// Fails if the peer has disconnected, or has sent `error` for all its channels.
    pub fn check_connection(&self) -> Result<(), ControlError> {
        match self.connection.is_closed() || self.receiver.is_closed() {
            true => Err(build_disconnection_error()),
            false => Ok(()),
        }
    }

    /// Passes the queued messages to the registered channel, which gets all later ones directly.
    pub fn finish(&mut self, node: &Arc<Node>, handle: &Arc<ChannelHandle>) {
        // The lock keeps a later message from overtaking the queued ones.
        let mut negotiations = self.connection.negotiations.lock();
        for channel_id in self.channel_ids.drain(..) {
            negotiations.remove(&channel_id);
        }
        for message in self.early_messages.drain(..) {
            handle.receive_message(node, &self.connection, message);
        }
        while let Ok(message) = self.receiver.try_recv() {
            handle.receive_message(node, &self.connection, *message);
        }
    }
}

impl Drop for Negotiation {
    fn drop(&mut self) {
        let mut negotiations = self.connection.negotiations.lock();
        for channel_id in &self.channel_ids {
            negotiations.remove(channel_id);
        }
    }
}

fn reject_peer_error(message: Message) -> Result<Message, ControlError> {
    match message {
        Message::Error(error) => Err(ControlError::Refused(format!(
            "the peer sent error: {}",
            format_peer_reason(&error.data)
        ))),
        message => Ok(message),
    }
}

fn build_disconnection_error() -> ControlError {
    ControlError::Unavailable("the peer has disconnected".into())
}

/// Queues `message` for the negotiation of `channel_id`. Returns it if there is none.
pub(crate) fn queue_message(
    connection: &Connection,
    channel_id: ChannelId,
    message: Message,
) -> Option<Message> {
    let negotiations = connection.negotiations.lock();
    let Some(sender) = negotiations.get(&channel_id) else {
        return Some(message);
    };
    let result = sender.try_send(Box::new(message));
    drop(negotiations);
    if result.is_err() {
        connection.close_with_warning(
            channel_id,
            "too many messages while the channel is being opened",
        );
    }
    None
}
