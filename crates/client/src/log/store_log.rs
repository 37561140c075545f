//! The default [`StepLog`], on disk.

use std::path::PathBuf;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use lnquorum_storage::{Batch, StorageError, Store, Table};
use tokio::sync::mpsc;

use crate::{LogError, LogWrite, StepLog};

const TABLE: Table = Table(0);
const CHUNK_VALUE_COUNT: usize = 2048;

/// A [`StepLog`] in a [`Store`].
pub struct StoreLog(Store);

impl StoreLog {
    /// Opens or creates the log in `directory`, and locks it.
    pub async fn open(directory: PathBuf) -> Result<Self, LogError> {
        run_blocking(|| Store::open_log_structured(directory))
            .await
            .map(Self)
    }
}

impl StepLog for StoreLog {
    fn load(&self) -> BoxStream<'_, Result<Vec<Vec<u8>>, LogError>> {
        let store = self.0.clone();
        let (sender, mut receiver) = mpsc::channel(2);
        tokio::task::spawn_blocking(move || {
            let mut chunk = Vec::new();
            let result = store.scan(TABLE, |_, value| {
                chunk.push(value.to_vec());
                if chunk.len() == CHUNK_VALUE_COUNT {
                    sender.blocking_send(Ok(std::mem::take(&mut chunk))).ok();
                }
                Ok::<_, StorageError>(())
            });
            // The directory must be unlocked once the reader has dropped the log.
            drop(store);
            let last = result
                .map(|()| chunk)
                .map_err(|error| LogError(error.to_string()));
            sender.blocking_send(last).ok();
        });
        Box::pin(stream::poll_fn(move |context| receiver.poll_recv(context)))
    }

    fn commit(&self, writes: Vec<LogWrite>) -> BoxFuture<'_, Result<(), LogError>> {
        let store = self.0.clone();
        Box::pin(run_blocking(move || {
            let mut batch = Batch::default();
            for (key, value) in writes {
                match value {
                    Some(value) => batch.put(TABLE, key, value),
                    None => batch.delete(TABLE, key),
                }
            }
            store.commit(batch)
        }))
    }
}

async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, StorageError> + Send + 'static,
) -> Result<T, LogError> {
    let joined = tokio::task::spawn_blocking(work)
        .await
        .map_err(|error| LogError(error.to_string()))?;
    joined.map_err(|error| LogError(error.to_string()))
}
