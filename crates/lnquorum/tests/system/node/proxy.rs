//! A relay between the peers and the node that records messages and can hold one back.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use futures::{SinkExt, StreamExt};
use lnquorum_channel::wire::{ChannelId, Message, MessageCodec};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio_util::codec::{FramedRead, FramedWrite};

use super::fixture::TIMEOUT;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sender {
    Node,
    Peer,
}

/// The sender, the channel and the BOLT name of a message.
type Pattern = (Sender, ChannelId, &'static str);

#[derive(Clone)]
pub struct Proxy {
    pub address: SocketAddr,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    interceptions: Vec<(Pattern, oneshot::Sender<HeldMessage>)>,
    messages: Vec<(Sender, Message)>,
}

/// Blocks its direction of the connection. Dropping it loses the message and closes the connection.
pub struct HeldMessage(oneshot::Sender<()>);

impl HeldMessage {
    pub fn deliver(self) {
        self.0.send(()).unwrap();
    }
}

impl Proxy {
    pub async fn start(node_address: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Self {
            address: listener.local_addr().unwrap(),
            state: Arc::default(),
        };
        let shared = proxy.clone();
        tokio::spawn(async move {
            while let Ok((peer, _)) = listener.accept().await {
                tokio::spawn(shared.clone().relay_connection(peer, node_address));
            }
        });
        proxy
    }

    /// Holds back the next matching message. The returned future completes when it has arrived.
    pub fn intercept_message(
        &self,
        sender: Sender,
        channel_id: ChannelId,
        name: &'static str,
    ) -> impl Future<Output = HeldMessage> + use<> {
        let (reply, receiver) = oneshot::channel();
        self.state
            .lock()
            .unwrap()
            .interceptions
            .push(((sender, channel_id, name), reply));
        async move {
            let result = tokio::time::timeout(TIMEOUT, receiver).await;
            result
                .unwrap_or_else(|_| panic!("timed out waiting for {name} from {sender:?}"))
                .unwrap()
        }
    }

    /// Lists the matching messages so far, including lost ones.
    pub fn list_messages(
        &self,
        sender: Sender,
        channel_id: ChannelId,
        name: &'static str,
    ) -> Vec<Message> {
        let state = self.state.lock().unwrap();
        let matching = state
            .messages
            .iter()
            .filter(|(from, message)| is_match((sender, channel_id, name), *from, message));
        matching.map(|(_, message)| message.clone()).collect()
    }

    async fn relay_connection(self, peer: TcpStream, node_address: SocketAddr) -> Option<()> {
        let node = TcpStream::connect(node_address).await.ok()?;
        peer.set_nodelay(true).and(node.set_nodelay(true)).ok()?;
        let ((peer_reader, peer_writer), (node_reader, node_writer)) =
            (peer.into_split(), node.into_split());
        tokio::select! {
            result = self.relay_messages(Sender::Peer, peer_reader, node_writer) => result,
            result = self.relay_messages(Sender::Node, node_reader, peer_writer) => result,
        }
    }

    async fn relay_messages(
        &self,
        sender: Sender,
        reader: OwnedReadHalf,
        writer: OwnedWriteHalf,
    ) -> Option<()> {
        let (mut reader, mut writer) = (
            FramedRead::new(reader, MessageCodec),
            FramedWrite::new(writer, MessageCodec),
        );
        loop {
            let message = reader.next().await?.ok()?;
            if let Some(reply) = self.record_message(sender, &message) {
                let (release, released) = oneshot::channel();
                reply.send(HeldMessage(release)).ok()?;
                released.await.ok()?;
            }
            writer.send(message).await.ok()?;
        }
    }

    fn record_message(
        &self,
        sender: Sender,
        message: &Message,
    ) -> Option<oneshot::Sender<HeldMessage>> {
        let mut state = self.state.lock().unwrap();
        state.messages.push((sender, message.clone()));
        let index = state
            .interceptions
            .iter()
            .position(|(pattern, _)| is_match(*pattern, sender, message))?;
        Some(state.interceptions.remove(index).1)
    }
}

fn is_match(
    (expected_sender, channel_id, name): Pattern,
    sender: Sender,
    message: &Message,
) -> bool {
    (expected_sender, Some(channel_id), name)
        == (sender, message.get_channel_id(), message.get_name())
}
