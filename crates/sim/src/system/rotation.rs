//! Rotations amid traffic and faults: the real drain, seals, check and corrections. The exchange of
//! files is one atomic event.

use std::rc::Rc;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{CarryPlan, Epoch, SealError, Slot};

use super::System;
use crate::simulation::Simulation;
use crate::{Mode, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RotationOutcome {
    Completed,
    /// A closed channel has unfinished votes. The simulated seals list no channel as resolved.
    AwaitsResolution,
    Failed,
}

impl System {
    /// Attempts a rotation that replaces some of the faulty voters, and starts the node again.
    pub async fn attempt_rotation(&self) -> Result<RotationOutcome, Violation> {
        let (simulation, nodes) = (&self.simulation, &self.nodes);
        let faulty =
            (simulation.plan.list_voters()).filter(|voter| simulation.plan.is_faulty(*voter));
        let replaced =
            faulty.filter(|_| simulation.plan.mode == Mode::Minority || simulation.draw_bool(0.7));
        let replaced = VoterSet::from_iter(replaced);
        let epoch = nodes.drain_node(nodes.get_host(0), replaced).await?;
        let outcome = match epoch.map(|epoch| simulation.check_seals(epoch, replaced)) {
            None => {
                simulation.count_event("rotations/whose drain failed");
                RotationOutcome::Failed
            }
            Some(Err(outcome)) => {
                simulation.count_event("rotations/that the seals refused");
                outcome
            }
            Some(Ok(carry_plan)) => {
                simulation.count_event("rotations/completed");
                simulation.install_next_roster(&carry_plan, replaced)?;
                nodes.restart_watchtower().await?;
                RotationOutcome::Completed
            }
        };
        for peer_index in 0..super::peers::PEER_COUNT {
            nodes.start_node(nodes.get_host(peer_index)).await?;
        }
        Ok(outcome)
    }
}

impl Simulation {
    /// Seals what each continuing voter has on its disk. Returns the secrets to carry, if the seals agree.
    fn check_seals(
        self: &Rc<Self>,
        epoch: Epoch,
        replaced: VoterSet,
    ) -> Result<CarryPlan, RotationOutcome> {
        let mut seals = Vec::new();
        for voter in (self.plan.list_voters()).filter(|voter| !replaced.contains(*voter)) {
            self.crash_voter(voter);
            self.restart_voter(voter);
            let seal = self.get_machine(voter).host.core.build_seal(&[]).ok();
            let seal = seal.filter(|seal| seal.epoch == Some(epoch));
            seals.push((voter, seal.ok_or(RotationOutcome::Failed)?));
        }
        let seals = Vec::from_iter(seals.iter().map(|(voter, seal)| (*voter, seal)));
        (self.get_roster_keys().cluster.check_seals(&seals)).map_err(|error| {
            tracing::debug!("the seals are refused: {error}");
            match error {
                SealError::PendingStep(slot, _)
                | SealError::Ballot(slot, _)
                | SealError::PartialClose(slot, _)
                    if self.has_close(slot) =>
                {
                    RotationOutcome::AwaitsResolution
                }
                _ => RotationOutcome::Failed,
            }
        })
    }

    /// Tells whether the mempool or a block spends the funding output of `slot`.
    fn has_close(&self, slot: Slot) -> bool {
        self.checker.borrow().get_state(slot).is_ok_and(|state| {
            (state.channel.as_ref()).is_some_and(|channel| {
                self.ledger
                    .get_spend(&channel.parameters().funding_outpoint)
                    .is_some()
            })
        })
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
