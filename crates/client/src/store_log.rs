//! The default [`StepLog`], on disk.

use std::path::PathBuf;

use futures::future::BoxFuture;
use lnquorum_storage::{Batch, StorageError, Store, Table};

use crate::{LogError, LogWrite, StepLog};

const TABLE: Table = Table(0);

/// A [`StepLog`] in a [`Store`].
pub struct StoreLog(Store);

impl StoreLog {
    /// Opens or creates the log in `directory`, and locks it.
    pub async fn open(directory: PathBuf) -> Result<Self, LogError> {
        run_blocking(|| Store::open(directory)).await.map(Self)
    }
}

impl StepLog for StoreLog {
    fn load(&self) -> BoxFuture<'_, Result<Vec<Vec<u8>>, LogError>> {
        let store = self.0.clone();
        Box::pin(run_blocking(move || {
            let mut values = Vec::new();
            store.scan(TABLE, |_, value| {
                values.push(value.to_vec());
                Ok::<_, StorageError>(())
            })?;
            Ok(values)
        }))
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
