//! Rotations amid traffic and faults: the real drain, seals, check and corrections. The exchange of
//! files is one atomic event.

use std::rc::Rc;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{CarryPlan, Epoch};

use super::System;
use crate::simulation::Simulation;
use crate::{Mode, Violation};

impl System {
    /// Attempts a rotation that replaces some of the faulty voters, and starts the node again.
    pub async fn attempt_rotation(&self) -> Result<(), Violation> {
        let (simulation, nodes) = (&self.simulation, &self.nodes);
        let faulty =
            (simulation.plan.list_voters()).filter(|voter| simulation.plan.is_faulty(*voter));
        let replaced =
            faulty.filter(|_| simulation.plan.mode == Mode::Minority || simulation.draw_bool(0.7));
        let replaced = VoterSet::from_iter(replaced);
        let epoch = nodes.drain_node(nodes.get_host(0), replaced).await?;
        match epoch.map(|epoch| simulation.check_seals(epoch, replaced)) {
            None => simulation.count_event("rotations/whose drain failed"),
            Some(None) => simulation.count_event("rotations/that the seals refused"),
            Some(Some(carry_plan)) => {
                simulation.count_event("rotations/completed");
                simulation.install_next_roster(&carry_plan, replaced)?;
                nodes.restart_watchtower().await?;
            }
        }
        for peer_index in 0..super::peers::PEER_COUNT {
            nodes.start_node(nodes.get_host(peer_index)).await?;
        }
        Ok(())
    }
}

impl Simulation {
    /// Seals what each continuing voter has on its disk. Returns the secrets to carry, if the seals agree.
    fn check_seals(self: &Rc<Self>, epoch: Epoch, replaced: VoterSet) -> Option<CarryPlan> {
        let mut seals = Vec::new();
        for voter in (self.plan.list_voters()).filter(|voter| !replaced.contains(*voter)) {
            self.crash_voter(voter);
            self.restart_voter(voter);
            let seal = self.get_machine(voter).host.core.build_seal(&[]).ok();
            seals.push((voter, seal.filter(|seal| seal.epoch == Some(epoch))?));
        }
        let seals = Vec::from_iter(seals.iter().map(|(voter, seal)| (*voter, seal)));
        self.get_roster_keys().cluster.check_seals(&seals).ok()
    }

    pub fn install_next_roster(
        self: &Rc<Self>,
        carry_plan: &CarryPlan,
        replaced: VoterSet,
    ) -> Result<(), Violation> {
        let keys = (self.get_roster_keys()).rotate_keys(
            carry_plan,
            replaced,
            self.draw_range(0..u64::MAX),
        )?;
        let continuing = (self.plan.list_voters()).filter(|voter| !replaced.contains(*voter));
        let disks = Vec::from_iter(
            continuing.map(|voter| (voter, self.get_machine(voter).host.disk.clone())),
        );
        let void_count = self.checker.borrow_mut().start_next_roster(&keys, &disks)?;
        self.add_to_count("rotations/void table steps", void_count);
        let unreliable =
            (self.plan.unreliable_voters.iter()).filter(|voter| replaced.contains(**voter));
        self.checker
            .borrow_mut()
            .unreliable_voters
            .extend(unreliable);
        self.mask_sources.take();
        for voter in self.plan.list_voters() {
            self.crash_voter(voter);
            let mut machine = self.get_machine(voter);
            machine.host.install_keys(&keys, replaced.contains(voter));
            machine.backup = machine.host.disk.clone();
            drop(machine);
            self.restart_voter(voter);
        }
        Ok(())
    }
}
