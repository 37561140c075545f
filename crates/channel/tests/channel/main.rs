//! Tests of the channel crate's public API.

#![allow(clippy::unwrap_used, reason = "test code panics on failure")]

mod claims;
mod closing;
mod commitments;
mod fixture;
mod onion;
mod vectors;
mod wire;
mod zero_fee;
