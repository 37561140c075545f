//! The control socket of `lnquorum sim-peers`: length-prefixed Borsh commands and events.
//!
//! It is unauthenticated, like the simulated ledger's faucet, and meant for test networks.

use std::io;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use super::{Peers, PeersConfig, QUEUE_CAPACITY, Shard};

/// Both sides send it first, and the controller then the [`Shard`]. The last byte is the format's version.
const PREAMBLE: [u8; 8] = *b"lnqpeer\x02";

/// Accepts one controller on `listener`, and runs the peers until it disconnects.
pub async fn serve_control_socket(listener: TcpListener, config: PeersConfig) -> io::Result<()> {
    let (mut stream, _) = listener.accept().await?;
    drop(listener);
    exchange_preamble(&mut stream).await?;
    let mut shard = [0; size_of::<Shard>()];
    stream.read_exact(&mut shard).await?;
    let mut peers = Peers::start_shard(config, borsh::from_slice(&shard)?, &[]);
    relay_frames(stream, &mut peers.events, &peers.commands).await
}

impl Peers {
    /// Takes control of the `lnquorum sim-peers` process at `address`. If the connection fails,
    /// `events` ends.
    pub async fn connect(address: SocketAddr) -> io::Result<Self> {
        Self::connect_shard(address, Shard::ALL).await
    }

    pub(super) async fn connect_shard(address: SocketAddr, shard: Shard) -> io::Result<Self> {
        let mut stream = TcpStream::connect(address).await?;
        exchange_preamble(&mut stream).await?;
        stream.write_all(&borsh::to_vec(&shard)?).await?;
        let (commands, mut command_receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (event_sender, events) = mpsc::channel(QUEUE_CAPACITY);
        let mut tasks = JoinSet::new();
        tasks.spawn(async move {
            if let Err(error) = relay_frames(stream, &mut command_receiver, &event_sender).await {
                tracing::warn!(%address, %error, "the connection to the peers failed");
            }
        });
        Ok(Self {
            commands,
            events,
            _tasks: tasks,
        })
    }
}

async fn exchange_preamble(stream: &mut TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.write_all(&PREAMBLE).await?;
    let mut preamble = [0; PREAMBLE.len()];
    stream.read_exact(&mut preamble).await?;
    if preamble != PREAMBLE {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            "not a sim-peers control connection, version 2",
        ));
    }
    Ok(())
}

/// Writes `outgoing` to `stream` and reads `incoming` from it, until either direction ends.
async fn relay_frames<Outgoing: BorshSerialize, Incoming: BorshDeserialize>(
    stream: TcpStream,
    outgoing: &mut mpsc::Receiver<Outgoing>,
    incoming: &mpsc::Sender<Incoming>,
) -> io::Result<()> {
    let (reader, writer) = stream.into_split();
    let write_frames = async {
        let mut writer = FramedWrite::new(writer, LengthDelimitedCodec::new());
        while let Some(value) = outgoing.recv().await {
            let frame = Bytes::from(borsh::to_vec(&value)?);
            if outgoing.is_empty() {
                writer.send(frame).await?
            } else {
                writer.feed(frame).await?
            }
        }
        Ok(())
    };
    let read_frames = async {
        let mut reader = FramedRead::new(reader, LengthDelimitedCodec::new());
        while let Some(frame) = reader.next().await {
            if incoming.send(borsh::from_slice(&frame?)?).await.is_err() {
                break;
            }
        }
        Ok(())
    };
    tokio::select! {
        result = write_frames => result,
        result = read_frames => result,
    }
}
