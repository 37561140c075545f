//! Lost disks and damaged files.

mod damaged_files;
mod file_readers;
mod key_recovery;
pub mod lost_state;
mod outages;
