//! The faults that voters and links suffer under an honest node.

use std::rc::Rc;

use lnquorum_protocol::VoterIndex;

use super::network::LinkFaults;
use super::simulation::Simulation;

impl Simulation {
    /// Gives `voter` one random fault, which lasts until the next fault or repair.
    pub fn inject_fault(&self, voter: VoterIndex) {
        let mut faults = LinkFaults::default();
        match self.draw_range(0..8) {
            0 => self.crash_voter(voter),
            1 => faults.sync_crash_probability = 0.5,
            2 => {
                self.count_event("faults/slow links");
                faults.delay_ms = self.draw_range(20..=400);
            }
            3 | 4 => {
                self.count_event("faults/lossy links");
                faults.jitter_ms = self.draw_range(1..=60);
                faults.loss_probability = self.draw_range(0.0..0.15);
                faults.duplication_probability = self.draw_range(0.0..0.3);
            }
            5 => {
                self.count_event("faults/silent partitions");
                faults.loss_probability = 1.0;
            }
            6 => return self.disconnect_voter(voter),
            _ => {
                self.count_event("faults/connection resets");
                self.reset_connections(voter);
            }
        }
        self.get_machine(voter).link_faults = faults;
    }

    pub fn disconnect_voter(&self, voter: VoterIndex) {
        self.count_event("faults/partitions with a reset");
        self.get_machine(voter).link_faults.is_unreachable = true;
        self.reset_connections(voter);
    }

    pub fn repair_voter(self: &Rc<Self>, voter: VoterIndex) {
        self.restart_voter(voter);
        self.get_machine(voter).link_faults = LinkFaults::default();
    }

    /// Crashes every voter at once, and starts them again.
    pub fn cut_power(self: &Rc<Self>) {
        self.count_event("faults/power losses of all voters");
        for voter in self.plan.list_voters() {
            self.crash_voter(voter);
            self.restart_voter(voter);
        }
    }

    pub fn set_lying(&self, is_lying: bool) {
        for &voter in &self.plan.byzantine_voters {
            self.get_machine(voter).is_lying = is_lying;
        }
    }

    /// Breaks and repairs `voter` at random, and never returns. `up_ms` is the longest repaired time.
    pub async fn inject_voter_faults(self: Rc<Self>, voter: VoterIndex, up_ms: u64) {
        loop {
            self.sleep_between(0..=up_ms).await;
            if self.plan.unreliable_voters.contains(&voter) && self.draw_bool(0.5) {
                self.damage_disk(voter);
            } else {
                self.inject_fault(voter);
            }
            let is_long = self.draw_bool(0.1);
            self.sleep_between(1..=if is_long { 3000 } else { 120 })
                .await;
            self.repair_voter(voter);
        }
    }
}
