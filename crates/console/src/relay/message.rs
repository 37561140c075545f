//! The wire format: a preamble from each side, then Borsh messages with a big-endian `u16` length.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{Entry, FileName, RelayError};

/// The most bytes of one read or write, which must complete within `IO_TIMEOUT`.
pub(super) const CHUNK_BYTES: usize = 64 << 10;
const IO_TIMEOUT: Duration = Duration::from_secs(30);
const PREAMBLE: &[u8] = b"lnquorum relay 1\n";

/// A host's request, or the relay's response.
#[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Requests a `Listing`.
    List,
    /// The relay's files.
    Listing(Vec<Entry>),
    /// Requests a `File`.
    Get(FileName),
    /// Precedes a file's content. The relay responds to a host's with `Stored`.
    File(Entry),
    /// The relay has a file of that name.
    Stored,
    /// The reason why the relay closes the connection.
    Refused(String),
}

pub(super) struct Connection(TcpStream);

impl Connection {
    pub async fn connect(address: &str) -> Result<Self, RelayError> {
        Self::exchange_preambles(run_with_timeout(TcpStream::connect(address)).await?).await
    }

    pub async fn exchange_preambles(stream: TcpStream) -> Result<Self, RelayError> {
        stream.set_nodelay(true).map_err(RelayError::Connection)?;
        let (mut connection, mut preamble) = (Self(stream), [0; PREAMBLE.len()]);
        connection.send_bytes(PREAMBLE).await?;
        connection.receive_bytes(&mut preamble).await?;
        if preamble != PREAMBLE {
            let (expected, actual) = (PREAMBLE.escape_ascii(), preamble.escape_ascii());
            return Err(RelayError::Protocol(format!(
                "expected the preamble `{expected}`, got `{actual}`"
            )));
        }
        Ok(connection)
    }

    pub async fn send_message(&mut self, message: &Message) -> Result<(), RelayError> {
        let body = borsh::to_vec(message).map_err(RelayError::Connection)?;
        let length = u16::try_from(body.len()).map_err(|_| {
            RelayError::Protocol(format!(
                "a message of {} bytes exceeds {}",
                body.len(),
                u16::MAX
            ))
        })?;
        self.send_bytes(&[&length.to_be_bytes()[..], &body].concat())
            .await
    }

    /// Returns [`Message::Refused`] as an error.
    pub async fn receive_message(&mut self) -> Result<Message, RelayError> {
        let mut body = vec![0; run_with_timeout(self.0.read_u16()).await?.into()];
        self.receive_bytes(&mut body).await?;
        match borsh::from_slice(&body) {
            Ok(Message::Refused(reason)) => Err(RelayError::Refused(reason)),
            result => result.map_err(|error| RelayError::Protocol(error.to_string())),
        }
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) -> Result<(), RelayError> {
        run_with_timeout(self.0.write_all(bytes)).await
    }

    pub async fn receive_bytes(&mut self, bytes: &mut [u8]) -> Result<(), RelayError> {
        run_with_timeout(self.0.read_exact(bytes)).await.map(drop)
    }
}

async fn run_with_timeout<T>(
    operation: impl Future<Output = io::Result<T>>,
) -> Result<T, RelayError> {
    let result = tokio::time::timeout(IO_TIMEOUT, operation).await;
    result
        .unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
        .map_err(RelayError::Connection)
}
