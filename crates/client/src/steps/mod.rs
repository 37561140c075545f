//! The path of a step, from its submission to its certificate.
//!
//! A [`driver::StepDriver`] holds one slot's [`proposer::Proposer`], which names each next round, and
//! passes the responses to that round's tally.

mod certification;
mod checks;
mod decision;
pub(crate) mod driver;
#[cfg(test)]
pub(crate) mod fixture;
mod lagging_voters;
pub(crate) mod own_steps;
mod ownership;
pub(crate) mod precheck;
mod promise_tally;
pub(crate) mod proposer;
mod rate;
mod replication;
pub(crate) mod request;
mod resumption;
mod standby;
pub(crate) mod submission;
mod takeover;
mod tally;
mod write_offs;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::rate::StepRate;
use self::takeover::Takeover;
use crate::roster::StepGate;

/// Steps that are logged and uncertified at one time. Further ones wait in arrival order.
const MAX_ACTIVE_STEP_COUNT: usize = 4096;

/// What the steps of all slots share.
pub(crate) struct Steps {
    pub permits: Semaphore,
    pub gate: StepGate,
    rate: Mutex<StepRate>,
    takeover: Takeover,
    /// Since when no update quorum has the ledger views that statements on budgets need.
    view_outage_at: Mutex<Option<Instant>>,
}

impl Default for Steps {
    fn default() -> Self {
        Self {
            permits: Semaphore::new(MAX_ACTIVE_STEP_COUNT),
            gate: StepGate::default(),
            rate: Mutex::default(),
            takeover: Takeover::default(),
            view_outage_at: Mutex::default(),
        }
    }
}
