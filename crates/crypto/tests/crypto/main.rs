//! Tests of the public API, with stock libsecp256k1 as the peer.

#![allow(clippy::unwrap_used)]

mod batch;
mod batched_points;
mod commitment;
mod fixture;
mod identity;
mod setup;
mod share_points;
mod signing;
mod terms;
mod vote_lock;
