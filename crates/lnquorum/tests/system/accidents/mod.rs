//! Lost disks and damaged files.

mod damaged_files;
mod file_readers;
mod lost_state;
mod outages;
