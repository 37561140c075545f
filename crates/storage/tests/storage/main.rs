//! Tests of the store through its public API and its files.
#![allow(clippy::unwrap_used)]

mod fixtures;
mod history;
mod inconsistent_rows;
mod model;
mod records;
#[cfg(target_os = "linux")]
mod value_log;
mod writes;
