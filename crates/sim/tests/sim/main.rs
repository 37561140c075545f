//! Tests that drive real voter cores in this process.

#![allow(clippy::unwrap_used)]

mod life_cycle;
mod mutations;
mod theft;
