//! A relay between the peers and the node that records messages and can hold one back.
//! It has the keys of both sides, and ends a BOLT 8 session with each.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use futures::{SinkExt, StreamExt};
use lnquorum_channel::wire::{
    ChannelId, Message, MessageDecoder, MessageEncoder, NodeKey, Session,
};
use lnquorum_crypto::Point;
use lnquorum_testkit::peers::PeerSeed;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio_util::codec::{FramedRead, FramedWrite};

use super::fixture::TIMEOUT;

const MAX_PEER_COUNT: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sender {
    Node,
    Peer,
}

/// The sender, the channel and the BOLT name of a message. [`ChannelId::ALL`] matches any channel.
type Pattern = (Sender, ChannelId, &'static str);

#[derive(Clone)]
pub struct Proxy {
    pub address: SocketAddr,
    pub node_id: Point,
    state: Arc<Mutex<State>>,
}

struct State {
    node_address: SocketAddr,
    /// The connections that peers have opened since `node_address` was set.
    attempt_count: usize,
    node_key: NodeKey,
    peer_seed: PeerSeed,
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
    pub async fn start(node_address: SocketAddr, node_key: NodeKey, peer_seed: PeerSeed) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Self {
            address: listener.local_addr().unwrap(),
            node_id: node_key.get_node_id(),
            state: Arc::new(Mutex::new(State {
                node_address,
                attempt_count: 0,
                node_key,
                peer_seed,
                interceptions: Vec::new(),
                messages: Vec::new(),
            })),
        };
        let shared = proxy.clone();
        tokio::spawn(async move {
            while let Ok((peer, _)) = listener.accept().await {
                tokio::spawn(shared.clone().relay_connection(peer));
            }
        });
        proxy
    }

    /// Sends the peers' later connections to `node_address`.
    pub fn set_node_address(&self, node_address: SocketAddr) {
        let mut state = self.state.lock().unwrap();
        (state.node_address, state.attempt_count) = (node_address, 0);
    }

    pub fn get_attempt_count(&self) -> usize {
        self.state.lock().unwrap().attempt_count
    }

    /// Takes the keys of peers that replace the earlier ones.
    pub fn set_peer_seed(&self, peer_seed: PeerSeed) {
        self.state.lock().unwrap().peer_seed = peer_seed;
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

    async fn relay_connection(self, mut peer: TcpStream) -> Option<()> {
        let (node_address, node_key, seed) = {
            let mut state = self.state.lock().unwrap();
            state.attempt_count += 1;
            (state.node_address, state.node_key.clone(), state.peer_seed)
        };
        let mut node = TcpStream::connect(node_address).await.ok()?;
        peer.set_nodelay(true).and(node.set_nodelay(true)).ok()?;
        let with_peer = Session::respond(&mut peer, &node_key).await.ok()?;
        let peer_key = (0..MAX_PEER_COUNT)
            .map(|peer_index| seed.derive_node_key(peer_index))
            .find(|key| key.get_node_id() == with_peer.remote_id)?;
        let with_node = Session::initiate(&mut node, &peer_key, self.node_id)
            .await
            .ok()?;
        let split_stream = |stream: TcpStream, session: Session| {
            let (reader, writer) = stream.into_split();
            (
                FramedRead::new(reader, session.decoder),
                FramedWrite::new(writer, session.encoder),
            )
        };
        let ((peer_reader, peer_writer), (node_reader, node_writer)) =
            (split_stream(peer, with_peer), split_stream(node, with_node));
        tokio::select! {
            result = self.relay_messages(Sender::Peer, peer_reader, node_writer) => result,
            result = self.relay_messages(Sender::Node, node_reader, peer_writer) => result,
        }
    }

    async fn relay_messages(
        &self,
        sender: Sender,
        mut reader: FramedRead<OwnedReadHalf, MessageDecoder>,
        mut writer: FramedWrite<OwnedWriteHalf, MessageEncoder>,
    ) -> Option<()> {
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
    (expected_sender, name) == (sender, message.get_name())
        && (channel_id == ChannelId::ALL || Some(channel_id) == message.get_channel_id())
}
