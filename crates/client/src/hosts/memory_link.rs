//! The two ends of a [`super::link::HostLink`] within one process, for a simulation.

use std::io;

use lnquorum_transport::{ConnectError, Connection};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::sync::{mpsc, watch};

/// The bytes in flight in each direction, as in a socket's buffers.
const BUFFER_BYTES: usize = 64 << 10;

/// Opens connections to the other end.
pub(super) struct MemoryDialer {
    /// Whether the bytes of this end arrive.
    pub is_reachable: watch::Sender<bool>,
    is_reverse_reachable: watch::Receiver<bool>,
    other_end: mpsc::UnboundedSender<Connection>,
}

/// Returns the dialer and the accepted connections of each end.
pub(super) fn create_ends() -> [(MemoryDialer, mpsc::UnboundedReceiver<Connection>); 2] {
    let flags = [true; 2].map(watch::Sender::new);
    let [(first_sender, first), (second_sender, second)] =
        [(); 2].map(|()| mpsc::unbounded_channel());
    let build_dialer = |index: usize, other_end| MemoryDialer {
        is_reachable: flags[index].clone(),
        is_reverse_reachable: flags[1 - index].subscribe(),
        other_end,
    };
    [
        (build_dialer(0, second_sender), first),
        (build_dialer(1, first_sender), second),
    ]
}

impl MemoryDialer {
    /// Like a TCP handshake, it needs both directions.
    pub fn connect(&self) -> Result<Connection, ConnectError> {
        let refusal = || io::Error::from(io::ErrorKind::ConnectionRefused).into();
        if !*self.is_reachable.borrow() || !*self.is_reverse_reachable.borrow() {
            return Err(refusal());
        }
        let [(own, own_wire), (other, other_wire)] = [BUFFER_BYTES; 2].map(duplex);
        let [(own_reader, own_writer), (other_reader, other_writer)] =
            [own_wire, other_wire].map(split);
        tokio::spawn(copy_bytes(
            own_reader,
            other_writer,
            self.is_reachable.subscribe(),
        ));
        tokio::spawn(copy_bytes(
            other_reader,
            own_writer,
            self.is_reverse_reachable.clone(),
        ));
        (self.other_end.send(Connection::from_stream(other))).map_err(|_| refusal())?;
        Ok(Connection::from_stream(own))
    }
}

/// Holds the bytes and the end of the stream back while `is_reachable` is false, as TCP does.
async fn copy_bytes(
    mut reader: ReadHalf<DuplexStream>,
    mut writer: WriteHalf<DuplexStream>,
    mut is_reachable: watch::Receiver<bool>,
) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    loop {
        let byte_count = reader.read_buf(&mut buffer).await?;
        if is_reachable
            .wait_for(|is_reachable| *is_reachable)
            .await
            .is_err()
            || byte_count == 0
        {
            return writer.shutdown().await;
        }
        writer.write_all(&buffer).await?;
        buffer.clear();
    }
}
