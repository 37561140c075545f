//! The voter daemon.
