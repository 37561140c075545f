//! The open-loop load generator. It has no I/O: the bench feeds it events and sends its commands.

pub mod arrivals;
mod generator;
mod history;
mod plan;

pub use generator::LoadGenerator;
pub use history::{Arrival, ChannelHistory, Commit, ForwardRecord, History, Outcome};
pub use plan::{ChannelPlan, plan_channels, plan_held_forwards};
