//! The commands of a voter's host, and the process set-up that they need. The binaries
//! `lnquorum-device` and `lnquorum` both run them from here.
//!
//! With `#[macro_use]`, this crate replaces `print!`, `println!` and `eprintln!`; see [`output`].

// First, so that its macros apply in all other modules.
#[macro_use]
pub mod output;

pub mod commands;
mod logging;
pub mod process;
pub mod reload;
mod thread_pool;
