//! The operator's tools. None of them needs the node.
//!
//! This crate adds the coordinator of a [`recovery`] to the tools of `lnquorum_console`, which a
//! voter's host has too.

pub mod recovery;

pub use lnquorum_console::*;
