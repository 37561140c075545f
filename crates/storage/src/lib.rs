//! Durable records and peer secret history.
//!
//! A [`Store`] owns one data directory. [`Store::commit`] makes a [`Batch`] of record writes and
//! history operations durable with one `fsync`. A background thread later moves the history
//! operations into the dense per-channel layout, so the size of the history does not affect a
//! commit. `docs/storage.md` describes the files.
//!
//! Every method blocks on the disk.

mod background_thread;
mod batch;
mod database;
mod directory;
mod error;
mod history;
mod journal;
mod operation_queue;
mod probe;
mod reader;
mod records;
mod segment;
mod snapshot_file;
mod store;
mod table;
mod value_log;

pub use batch::{Batch, Table};
pub use directory::{Watermark, is_locked, predates_format_4};
pub use error::StorageError;
pub use history::{HashedChunk, HistorySummary, SECRETS_PER_PAGE};
pub use probe::{probe_disk, set_sync_delay};
pub use reader::RecordReader;
pub use snapshot_file::{read_snapshot, write_snapshot};
pub use store::Store;
