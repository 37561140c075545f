//! Tests of the channel crate's public API.

#![allow(clippy::unwrap_used, reason = "test helpers panic on failure")]

mod claims;
mod closing;
mod commitments;
mod fixture;
mod vectors;
mod wire;
