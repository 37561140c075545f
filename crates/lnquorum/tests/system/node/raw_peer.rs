//! An authenticated connection to the node on which a test sends any message.

use std::net::SocketAddr;

use bitcoin::constants::ChainHash;
use bytes::BytesMut;
use futures::StreamExt;
use lnquorum_channel::wire::{Init, Message, MessageDecoder, MessageEncoder, NodeKey, Session};
use lnquorum_crypto::Point;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_util::codec::FramedRead;

use super::fixture::{Fixture, TIMEOUT};

pub struct RawPeer {
    reader: FramedRead<TcpStream, MessageDecoder>,
    encoder: MessageEncoder,
}

impl RawPeer {
    /// Connects with the key of peer `peer_index`, past the proxy, and exchanges `init`.
    pub async fn connect(fixture: &Fixture, peer_index: u32) -> Self {
        let address = fixture.cluster.get_node_config().peer_listen;
        let key = fixture.peer_options.seed.derive_node_key(peer_index);
        let peer = Self::dial(address, &key, fixture.proxy.node_id).await;
        let mut peer = peer.expect("the node must complete the handshake");
        peer.send(Init::new(ChainHash::REGTEST).into())
            .await
            .unwrap();
        assert_eq!(peer.receive_reply().await, "init");
        peer
    }

    /// Runs only the handshake.
    pub async fn dial(address: SocketAddr, key: &NodeKey, node_id: Point) -> Option<Self> {
        let mut stream = TcpStream::connect(address).await.ok()?;
        let session = Session::initiate(&mut stream, key, node_id).await.ok()?;
        Some(Self {
            reader: FramedRead::new(stream, session.decoder),
            encoder: session.encoder,
        })
    }

    pub async fn send(&mut self, message: Message) -> std::io::Result<()> {
        self.send_bytes(&message.encode().unwrap()).await
    }

    /// Sends `bytes` as one message.
    pub async fn send_bytes(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        let mut frame = BytesMut::new();
        self.encoder.encode_bytes(bytes, &mut frame).unwrap();
        self.reader.get_mut().write_all(&frame).await
    }

    /// Returns `None` once the node has closed the connection.
    pub async fn receive_message(&mut self) -> Option<Message> {
        let frame = tokio::time::timeout(TIMEOUT, self.reader.next()).await;
        frame.expect("the node must answer or disconnect")?.ok()
    }

    /// Returns the name of the next message, with the text of an `error` or a `warning`.
    pub async fn receive_reply(&mut self) -> String {
        match self.receive_message().await {
            Some(Message::Error(error)) => {
                format!("error: {}", String::from_utf8_lossy(&error.data))
            }
            Some(Message::Warning(warning)) => {
                format!("warning: {}", String::from_utf8_lossy(&warning.data))
            }
            Some(message) => message.get_name().into(),
            None => "disconnected".into(),
        }
    }
}
