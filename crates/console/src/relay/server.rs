//! The relay, which stores the first file of each name and serves it to anybody.

use std::path::Path;
use std::sync::Arc;

use lnquorum_transport::{ConnectionPool, serve_connections};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use super::directory::ExchangeDirectory;
use super::message::Connection;
use super::{Entry, MAX_ROTATION_BYTES, Message, RelayError};

const MAX_CONNECTION_COUNT: usize = 128;

struct Relay {
    directory: ExchangeDirectory,
    /// One permit for each KiB of the uploads in progress.
    upload_permits: Semaphore,
}

/// Serves `exchange_directory` on `listener` until the future is dropped.
pub async fn serve_relay(
    listener: TcpListener,
    exchange_directory: &Path,
) -> Result<(), RelayError> {
    let relay = Arc::new(Relay {
        directory: ExchangeDirectory::create(exchange_directory, MAX_ROTATION_BYTES)?,
        upload_permits: Semaphore::new((MAX_ROTATION_BYTES / 1024) as usize),
    });
    let pool = ConnectionPool::new(MAX_CONNECTION_COUNT);
    serve_connections(listener, pool, |stream, admission| {
        let relay = relay.clone();
        async move {
            let source = admission.get_source();
            match relay.serve_host(stream).await {
                Ok(()) | Err(RelayError::Connection(_)) => {}
                Err(error) => tracing::warn!(%source, %error, "refused a request"),
            }
        }
    })
    .await;
    Ok(())
}

impl Relay {
    async fn serve_host(&self, stream: TcpStream) -> Result<(), RelayError> {
        let mut connection = Connection::exchange_preambles(stream).await?;
        loop {
            match self.serve_request(&mut connection).await {
                Ok(()) => {}
                Err(error @ RelayError::Connection(_)) => return Err(error),
                Err(error) => {
                    let refusal = Message::Refused(error.to_string());
                    connection.send_message(&refusal).await.ok();
                    return Err(error);
                }
            }
        }
    }

    async fn serve_request(&self, connection: &mut Connection) -> Result<(), RelayError> {
        let request = connection.receive_message().await?;
        let entries = self.directory.list_entries()?;
        match request {
            Message::List => connection.send_message(&Message::Listing(entries)).await,
            Message::Get(name) if entries.iter().any(|entry| entry.name == name) => {
                self.directory.send_file(&name, connection).await
            }
            Message::File(entry) => self.store_file(&entry, connection).await,
            _ => Err(RelayError::Protocol(
                "expected List, File, or Get of a listed file".into(),
            )),
        }
    }

    async fn store_file(
        &self,
        entry: &Entry,
        connection: &mut Connection,
    ) -> Result<(), RelayError> {
        let Entry {
            name, size_bytes, ..
        } = entry;
        let size_kib = u32::try_from(size_bytes.div_ceil(1024))
            .ok()
            .filter(|_| *size_bytes <= MAX_ROTATION_BYTES);
        let permits = size_kib.and_then(|count| self.upload_permits.try_acquire_many(count).ok());
        let _permits = permits.ok_or_else(|| {
            RelayError::Protocol(format!(
                "with {name} of {size_bytes} bytes, the uploads in progress exceed {MAX_ROTATION_BYTES} bytes"
            ))
        })?;
        self.directory.receive_file(entry, connection).await?;
        tracing::info!(%name, size_bytes, "received a file");
        connection.send_message(&Message::Stored).await
    }
}
