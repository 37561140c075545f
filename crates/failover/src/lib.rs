//! The life cycle of a node or a gateway on two hosts. `docs/failover.md` describes it.
//!
//! A process consists of runs, each on its own Tokio runtime. A run starts a [`Host`] as the standby,
//! opens the client once it is elected, and ends once it is replaced. A host without the table
//! `[failover]` claims at once, and stays idle once it is fenced.

mod command;
mod data;
mod election;
mod exporter;
mod host;
mod probes;
mod process;
mod voter_polls;

pub use self::command::{Command, CommandError, HostStatus, run_command};
pub use self::data::{StandbyParts, StoreState};
pub use self::election::{DataState, HostMessage, HostState, Obstacle, Resource, Role};
pub use self::host::{Host, HostError};
pub use self::process::ProcessState;
