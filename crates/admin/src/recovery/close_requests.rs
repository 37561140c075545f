//! Stands in for the lost node, and asks each peer that connects to force close.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::constants::ChainHash;
use futures::{SinkExt, StreamExt};
use lnquorum_channel::wire::{ChannelReestablish, ErrorMessage, Init, Message, NodeKey, Session};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_transport::{ConnectionPool, serve_connections};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::codec::{FramedRead, FramedWrite};

use crate::AdminError;

const MAX_CONNECTION_COUNT: usize = 512;

/// A peer names its channels right after `init`, so no connection is needed for longer.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

/// The node's peer port, with the node's Lightning key.
pub struct CloseRequester {
    listener: TcpListener,
    node_key: Arc<NodeKey>,
    chain_hash: ChainHash,
}

impl CloseRequester {
    /// Listens on `peer_listen` of the node at `node_path`, whose backup suffices.
    pub async fn bind(node_path: &Path) -> Result<Self, AdminError> {
        let directory = CoordinatorDirectory::load(node_path)?;
        let config = directory.config.node.ok_or_else(|| {
            AdminError::Refused(format!(
                "{} is not the node's directory: its config.toml has no [node] table",
                node_path.display()
            ))
        })?;
        let address = config.peer_listen;
        let listener = TcpListener::bind(address).await.map_err(|error| {
            AdminError::Refused(format!("cannot listen on peer_listen {address}: {error}"))
        })?;
        Ok(Self {
            listener,
            node_key: Arc::new(NodeKey::derive(&directory.identity)),
            chain_hash: directory.manifest.roster.chain_hash.into(),
        })
    }

    /// Serves peers until the future is dropped.
    pub async fn serve_peers(self) -> Infallible {
        let pool = ConnectionPool::new(MAX_CONNECTION_COUNT);
        serve_connections(self.listener, pool, |stream, admission| {
            let session = serve_peer(stream, self.node_key.clone(), self.chain_hash);
            async move {
                drop(tokio::time::timeout(CONNECTION_TIMEOUT, session).await);
                drop(admission);
            }
        })
        .await;
        std::future::pending().await
    }
}

async fn serve_peer(
    mut stream: TcpStream,
    node_key: Arc<NodeKey>,
    chain_hash: ChainHash,
) -> Option<()> {
    let session = Session::respond(&mut stream, &node_key).await.ok()?;
    let (read_half, write_half) = stream.split();
    let mut reader = FramedRead::new(read_half, session.decoder);
    let mut writer = FramedWrite::new(write_half, session.encoder);
    writer
        .send(Message::from(Init::new(chain_hash)))
        .await
        .ok()?;
    loop {
        let replies = match reader.next().await?.ok()? {
            Message::Ping(ping) => Vec::from_iter(ping.build_pong().map(Message::from)),
            Message::ChannelReestablish(received) => {
                let (peer_id, channel_id) = (session.remote_id.0, received.channel_id);
                tracing::info!(%peer_id, %channel_id, "asking the peer to force close");
                build_close_request(&received).into()
            }
            _ => Vec::new(),
        };
        for reply in replies {
            writer.send(reply).await.ok()?;
        }
    }
}

/// BOLT 2 has a peer broadcast its latest commitment if `next_commitment_number` is 0, and BOLT 1 if
/// it receives `error`. Implementations differ in which they obey, so a peer gets both.
fn build_close_request(received: &ChannelReestablish) -> [Message; 2] {
    // The point and the nonces only have to parse, because nothing is signed with them.
    let reestablish = ChannelReestablish {
        next_commitment_number: 0,
        next_revocation_number: 0,
        your_last_per_commitment_secret: [0; 32],
        ..received.clone()
    };
    let error = ErrorMessage {
        channel_id: received.channel_id,
        data: "please force close this channel".into(),
    };
    [reestablish.into(), error.into()]
}
