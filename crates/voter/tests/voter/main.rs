//! One voter daemon in this process, driven over TLS.
#![allow(clippy::unwrap_used)]

mod durability;
mod fixture;
mod links;
mod ordering;
