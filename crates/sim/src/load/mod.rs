//! The open-loop load generator.

pub mod arrivals;
