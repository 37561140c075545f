//! A host's side, which only dials and so works behind NAT.

use std::path::Path;

use super::directory::ExchangeDirectory;
use super::message::Connection;
use super::{Entry, Message, RelayError};

/// Synchronizes one exchange directory with a relay. A call that fails or is cancelled can be repeated.
pub struct RelayClient {
    address: String,
    directory: ExchangeDirectory,
    /// `None` during a call, so that no later call continues a partial message.
    idle_connection: Option<Connection>,
}

impl RelayClient {
    /// Creates `exchange_directory`, which the relay at `address` may fill up to `max_bytes`.
    pub fn new(
        address: &str,
        exchange_directory: &Path,
        max_bytes: u64,
    ) -> Result<Self, RelayError> {
        Ok(Self {
            address: address.into(),
            directory: ExchangeDirectory::create(exchange_directory, max_bytes)?,
            idle_connection: None,
        })
    }

    /// Uploads the files that the relay lacks, then downloads those that the directory lacks.
    /// Transfers nothing if the two have different files of one name.
    pub async fn synchronize_files(&mut self) -> Result<(), RelayError> {
        let mut connection = match self.idle_connection.take() {
            Some(connection) => connection,
            None => Connection::connect(&self.address).await?,
        };
        connection.send_message(&Message::List).await?;
        let Message::Listing(remote) = connection.receive_message().await? else {
            return Err(RelayError::Protocol("expected Listing".into()));
        };
        self.directory.check_limits(&remote)?;
        let local = self.directory.list_entries()?;
        let has_conflict = |entry: &&Entry| remote.iter().any(|other| entry.conflicts_with(other));
        if let Some(entry) = local.iter().find(has_conflict) {
            return Err(RelayError::Conflict(entry.name.clone()));
        }
        for entry in local.iter().filter(|entry| entry.is_missing_from(&remote)) {
            self.directory
                .send_file(&entry.name, &mut connection)
                .await?;
            if connection.receive_message().await? != Message::Stored {
                return Err(RelayError::Protocol("expected Stored".into()));
            }
        }
        for entry in remote.iter().filter(|entry| entry.is_missing_from(&local)) {
            self.download_file(entry, &mut connection).await?;
        }
        self.idle_connection = Some(connection);
        Ok(())
    }

    async fn download_file(
        &self,
        entry: &Entry,
        connection: &mut Connection,
    ) -> Result<(), RelayError> {
        connection
            .send_message(&Message::Get(entry.name.clone()))
            .await?;
        match connection.receive_message().await? {
            Message::File(actual) if actual == *entry => {
                self.directory.receive_file(entry, connection).await
            }
            Message::File(_) => Err(RelayError::CorruptFile(entry.name.clone())),
            _ => Err(RelayError::Protocol("expected File".into())),
        }
    }
}
