//! The commitment formats of a run's channels.

use lnquorum_channel::CommitmentFormat;

use crate::simulation::Simulation;

impl Simulation {
    pub fn draw_format(&self) -> CommitmentFormat {
        let format = self.choose(&CommitmentFormat::ALL);
        self.count_event(&format!("seeds/peers with {format}"));
        format
    }
}
