//! The commitment formats of a run's channels.

use lnquorum_channel::CommitmentFormat;

use crate::DirectedRun;
use crate::scenario::Scenario::{PinnedCommitment, PinnedOlderCommitment, SmallDeposits};
use crate::simulation::Simulation;

impl Simulation {
    pub fn draw_format(&self) -> CommitmentFormat {
        if let Some(DirectedRun::FailingMethod { format, .. }) = self.plan.directed_run {
            return format;
        }
        let format = match self.plan.has_any_scenario(&[
            PinnedCommitment,
            PinnedOlderCommitment,
            SmallDeposits,
        ]) {
            true => CommitmentFormat::Anchors,
            false => self.choose(&CommitmentFormat::ALL),
        };
        self.count_event(&format!("seeds/peers with {format}"));
        format
    }
}
