//! How the adversary gets steps certified: by chosen voters, with hidden and conflicting votes.

use std::sync::Arc;

use lnquorum_channel::Side;
use lnquorum_crypto::PointId;
use lnquorum_protocol::{
    Epoch, LocalUpdate, Operation, ProposalEpoch, Refusal, RemoteSecret, RemoteUpdate, Slot, Stage,
    Update,
};

use super::{ActionResult, Adversary, require_item};
use crate::scenario::Scenario;
use lnquorum_testkit::script::{Ballot, PointForgery, PreparedStep, ScriptError};

/// An exchange needs at most this many steps.
const MAX_EXCHANGE_STEP_COUNT: usize = 8;

impl Adversary {
    /// Proposes a step to chosen voters. One with too few votes usually gets the others' next.
    pub(super) fn submit(&mut self, slot: Slot, operations: Vec<Operation>) -> ActionResult {
        let step = self.node.prepare_step(slot, operations);
        self.choose_targets();
        let result = self.propose_step(step.clone(), Ballot::default());
        if result.is_err()
            && step.state.is_ok()
            && !self.simulation.draw_bool(self.deviation_probability / 2.0)
        {
            return self.finish_steps(slot);
        }
        result
    }

    /// Collects the targets' votes. With a quorum, it gets the outputs, and shows the certificate to
    /// the voters that it chooses.
    pub(super) fn propose_step(
        &mut self,
        mut step: PreparedStep,
        mut ballot: Ballot,
    ) -> ActionResult {
        self.decide_contested_step(&mut step, &ballot);
        let (slot, operations) = (step.signed.step.header.slot, &step.signed.step.operations);
        let is_signing = operations
            .iter()
            .any(|operation| matches!(operation, Operation::SignRemote { .. }));
        let is_revoking = operations
            .iter()
            .any(|operation| matches!(operation, Operation::RevokeLocal { .. }));
        let is_locked = (is_signing || is_revoking)
            && step.state.is_ok()
            && self
                .simulation
                .draw_bool_for(Scenario::ContestedMergedSteps, 0.5);
        let (new_ballot, _, signatures) = if is_locked {
            let peer_nonce = is_signing
                .then(|| self.get_peer(slot).generate_nonce())
                .transpose()?;
            self.node.collect_locked_outputs(&step, peer_nonce)?
        } else {
            (self.node.collect_votes(&step), None, None)
        };
        ballot.votes.extend(new_ballot.votes);
        ballot.refusals = new_ballot.refusals;
        let known = self.node.certified.get(&slot).cloned();
        let certified = match self.node.certify_step(&step, &ballot) {
            Ok(certified) => certified,
            Err(error) => {
                let has_honest_vote = ballot.votes.len() > self.node.colluders.len();
                if step.state.is_ok() && (has_honest_vote || ballot.refusals.is_empty()) {
                    self.unfinished_steps.push((step, ballot));
                }
                return Err(error);
            }
        };
        self.states.push(certified.clone());
        self.unfinished_steps
            .retain(|(step, _)| step.signed.step.header.slot != slot);
        if let Some(known) = known.filter(|known| known.state.sequence > certified.state.sequence) {
            self.node.certified.insert(slot, known);
        }
        if self.simulation.draw_bool(self.withholding_probability) {
            self.simulation.count_event("attacks/hidden certificate");
            (self.links.borrow_mut().hidden_certificates)
                .insert(slot, Arc::new(certified.certificate.clone()));
        } else {
            self.node.deliver_certificate(&certified);
        }
        if is_revoking && !is_locked {
            self.node.fetch_secret(slot).ok();
        }
        if let Some(signatures) = signatures {
            self.get_peer(slot)
                .receive_commitment(&certified.state, signatures)?;
        } else if is_signing && !self.simulation.draw_bool(self.deviation_probability / 2.0) {
            self.send_signatures(slot).ok();
        }
        self.check_balance();
        Ok(())
    }

    /// Sometimes seeks a decision for a `step` that has a sibling, which releases the locks on that.
    /// `ballot` has the earlier responses to `step`.
    fn decide_contested_step(&mut self, step: &mut PreparedStep, ballot: &Ballot) {
        let header = step.signed.step.header;
        let is_contested = (ballot.refusals.iter())
            .any(|(_, refusal)| *refusal == Refusal::Conflict)
            || (self.unfinished_steps.iter())
                .any(|(other, _)| other.signed.step.header.slot == header.slot)
            || (self.node.get_state(header.slot))
                .is_ok_and(|state| state.sequence == header.sequence);
        if !is_contested || self.simulation.draw_bool(0.6) {
            return;
        }
        let epoch = ProposalEpoch {
            key_version: 0,
            epoch: Epoch {
                number: self.simulation.draw_range(1..=3),
                process_id: [0; 32],
            },
        };
        let voters = self.shuffle_honest_voters();
        let targets = std::mem::replace(&mut self.node.targets, voters);
        self.simulation
            .count_event(match self.node.decide_step(step, epoch) {
                true => "attacks/decision on a contested step",
                false => "attacks/decision refused",
            });
        self.node.targets = targets;
    }

    /// Gets `step` certified by the targets, and shows the certificate to no voter.
    pub(super) fn propose_hidden_step(&mut self, step: PreparedStep) -> ActionResult {
        let probability = std::mem::replace(&mut self.deviation_probability, 1.0);
        let result = self.propose_step(step, Ballot::default());
        self.deviation_probability = probability;
        result.or(Ok(()))
    }

    /// Tells whether the next hold goes into one step with its revocation.
    fn is_merging(&self) -> bool {
        let allows_merged_steps = self.node.cluster.quorums().allows_merged_steps;
        self.simulation
            .draw_bool(if allows_merged_steps { 0.6 } else { 0.02 })
    }

    /// Proposes the unfinished steps of `slot` to all voters.
    pub(super) fn finish_steps(&mut self, slot: Slot) -> ActionResult {
        if self.list_crashed_voters().next().is_some() && !self.is_deviating() {
            self.restart_voters(slot)?;
        }
        let steps = self
            .unfinished_steps
            .extract_if(.., |(step, _)| step.signed.step.header.slot == slot);
        let mut result = require_item(None);
        for (step, ballot) in steps.collect::<Vec<_>>() {
            self.node.targets = self.shuffle_honest_voters();
            result = result.or_else(|_| self.propose_step(step, ballot));
        }
        result
    }

    pub(super) fn send_signatures(&mut self, slot: Slot) -> ActionResult {
        self.channels[slot as usize - 1].send_signatures(&mut self.node)
    }

    pub(super) fn build_hold(
        &mut self,
        slot: Slot,
        updates: Vec<RemoteUpdate>,
    ) -> Result<Operation, ScriptError> {
        self.channels[slot as usize - 1].build_hold(&self.node, updates)
    }

    pub(super) fn build_revocation(&mut self, slot: Slot) -> Result<Operation, ScriptError> {
        self.node.targets = self.shuffle_honest_voters();
        // Until its last such point is revoked, an upgraded channel has both sharings.
        self.node.format_2_keys =
            (self.simulation.draw_bool(0.25)).then(|| self.simulation.keys.group_keys.clone());
        self.node.build_revocation(slot)
    }

    /// Finishes the slot's steps, and holds our next commitment unless one is held already, so that
    /// the oldest one can be revoked.
    pub(super) fn hold_next_commitment(&mut self, slot: Slot) -> ActionResult {
        self.finish_steps(slot).ok();
        if self
            .node
            .get_state(slot)?
            .get_channel()?
            .local_versions
            .len()
            == 1
        {
            let hold = self.build_hold(slot, Vec::new())?;
            self.submit(slot, vec![hold])?;
        }
        Ok(())
    }

    /// Revokes with a next point whose secret the adversary knows, if one honest
    /// device votes for it. Asking the witnesses too would lock them, and so end the channel's run.
    pub(super) fn forge_next_point(&mut self, slot: Slot) -> ActionResult {
        self.hold_next_commitment(slot)?;
        self.node.targets = self.shuffle_honest_voters();
        let (cluster, voters) = (self.node.cluster.clone(), self.node.targets.clone());
        let victim = require_item(
            voters
                .iter()
                .copied()
                .find(|voter| cluster.is_device(*voter)),
        )?;
        let number = self.node.get_state(slot)?.revoked_count;
        let id = PointId {
            slot,
            number: number + 2,
        };
        let forgery = PointForgery::ALL[self.simulation.draw_range(0..PointForgery::ALL.len())];
        let next_point = self.node.forge_point(id, forgery)?;
        let step = self
            .node
            .prepare_step(slot, vec![Operation::RevokeLocal { number, next_point }]);
        self.node.targets = vec![victim];
        if !self.node.collect_votes(&step).votes.contains_key(&victim) {
            return Ok(());
        }
        self.node.targets = voters;
        self.propose_step(step, Ballot::default())
    }

    /// Builds the step that an honest exchange has next.
    fn build_next_step(&mut self, slot: Slot) -> Result<Option<Vec<Operation>>, ScriptError> {
        let state = self.node.get_state(slot)?;
        let channel = state.get_channel()?;
        let mut operations = Vec::new();
        let has_own_updates = (channel.list_updates())
            .any(|(sender, stage)| sender == Side::Local && stage < Stage::Returned);
        if channel.local_versions.len() > 1 {
            operations.push(self.build_revocation(slot)?);
        } else if has_own_updates && self.is_merging() {
            self.node.targets = self.shuffle_honest_voters();
            let stores_secret = channel.is_awaiting_revocation();
            let scripted = &mut self.channels[slot as usize - 1];
            return scripted
                .build_merged_step(&mut self.node, stores_secret, Vec::new())
                .map(Some);
        } else if channel.is_commitment_due(Side::Local) {
            operations.push(self.build_hold(slot, Vec::new())?);
        }
        if operations.is_empty() || self.simulation.draw_bool(0.5) {
            if channel.is_awaiting_revocation() {
                operations.push(self.build_peer_revocation(slot)?);
            } else if channel.is_commitment_due(Side::Remote) {
                operations.push(
                    self.channels[slot as usize - 1].build_sign_remote(&self.node, Vec::new())?,
                );
            }
        }
        Ok(Some(operations).filter(|operations| !operations.is_empty()))
    }

    /// The peer revokes, sometimes with a wrong secret, or although it never got our signature.
    fn build_peer_revocation(&mut self, slot: Slot) -> Result<Operation, ScriptError> {
        let state = self.node.get_state(slot)?;
        let channel = state.get_channel()?;
        let newest = channel.get_remote_commitment(channel.next_remote_number - 1);
        let received = self
            .get_peer(slot)
            .commitments
            .last()
            .map(|signed| signed.content.clone());
        if received != newest && !self.is_deviating() {
            self.node.targets = self.shuffle_honest_voters();
            self.send_signatures(slot).ok();
        }
        let mut operation = self.get_peer(slot).build_revocation(&state)?;
        if let Operation::StoreRemoteSecret { secret, .. } = &mut operation
            && self.simulation.draw_bool(self.deviation_probability / 4.0)
        {
            *secret = RemoteSecret([7; 32]);
        }
        Ok(operation)
    }

    pub(super) fn advance_exchange(&mut self, slot: Slot) -> ActionResult {
        self.finish_steps(slot).or_else(|_| {
            let operations = require_item(self.build_next_step(slot)?)?;
            self.submit(slot, operations)
        })
    }

    pub(super) fn settle_exchange(&mut self, slot: Slot) -> ActionResult {
        self.finish_steps(slot).ok();
        for _ in 0..MAX_EXCHANGE_STEP_COUNT {
            match self.build_next_step(slot)? {
                Some(operations) => self.submit(slot, operations)?,
                None => break,
            }
        }
        Ok(())
    }

    /// Certifies the peer's `updates`, and usually completes the exchange.
    pub(super) fn receive_updates(
        &mut self,
        slot: Slot,
        updates: Vec<RemoteUpdate>,
    ) -> ActionResult {
        self.finish_steps(slot).ok();
        if self
            .node
            .get_state(slot)?
            .get_channel()?
            .local_versions
            .len()
            > 1
        {
            let operation = self.build_revocation(slot)?;
            self.submit(slot, vec![operation])?;
        }
        let mut operations = vec![self.build_hold(slot, updates)?];
        if self.is_merging() {
            operations.push(self.build_revocation(slot)?);
            let may_sign = !self
                .node
                .get_state(slot)?
                .get_channel()?
                .is_awaiting_revocation();
            if may_sign && self.simulation.draw_bool(0.5) {
                operations.push(
                    self.channels[slot as usize - 1].build_sign_remote(&self.node, Vec::new())?,
                );
            }
        }
        self.submit(slot, operations)?;
        self.continue_exchange(slot)
    }

    /// Certifies our `updates`, and usually completes the exchange.
    pub(super) fn send_updates(&mut self, slot: Slot, updates: Vec<LocalUpdate>) -> ActionResult {
        self.finish_steps(slot).ok();
        if self
            .node
            .get_state(slot)?
            .get_channel()?
            .is_awaiting_revocation()
        {
            let operation = self.build_peer_revocation(slot)?;
            self.submit(slot, vec![operation])?;
        }
        let is_offer = matches!(updates[..], [Update::Add { .. }]);
        let operation = self.channels[slot as usize - 1].build_sign_remote(&self.node, updates)?;
        if is_offer && self.is_settling && self.simulation.draw_bool(0.15) {
            return self.postpone_step(slot, operation);
        }
        self.submit(slot, vec![operation])?;
        self.continue_exchange(slot)
    }

    /// Shows an offer only to the devices whose statements it needs, preferably those that the
    /// watchtower cannot reach. An empty step may then supersede it.
    pub(super) fn postpone_step(&mut self, slot: Slot, offer: Operation) -> ActionResult {
        let (cluster, mut voters) = (self.node.cluster.clone(), self.shuffle_honest_voters());
        let plan = &self.simulation.plan;
        let stalled_device = plan
            .has_scenario(Scenario::ForwardOnOldTip)
            .then(|| plan.get_last_device());
        voters.sort_by_key(|&voter| {
            let is_unreachable = self
                .simulation
                .get_machine(voter)
                .link_faults
                .is_unreachable;
            (
                !cluster.is_device(voter),
                Some(voter) != stalled_device,
                !is_unreachable,
            )
        });
        let colluders = self.node.colluders.iter();
        let colluder_count = colluders
            .filter(|colluder| cluster.is_device(colluder.index))
            .count();
        let others = voters.split_off(usize::from(cluster.threshold().k()) - colluder_count);
        let step = self.node.prepare_step(slot, vec![offer.clone()]);
        let peer_nonce = self.get_peer(slot).generate_nonce()?;
        self.node.targets = voters;
        self.node.collect_locked_outputs(&step, Some(peer_nonce))?;
        self.postponed_steps.push((slot, offer));
        if self.simulation.plan.has_spare_voters()
            && self.simulation.draw_bool_for(Scenario::LateForward, 0.5)
        {
            self.node.targets = others;
            let step = (self.node).prepare_step(slot, vec![Operation::ForgetRelease(u64::MAX)]);
            self.propose_step(step, Ballot::default())?;
        }
        Ok(())
    }

    pub(super) fn resume_postponed_steps(&mut self, _: Slot) -> ActionResult {
        while let Some((slot, offer)) = self.postponed_steps.pop() {
            self.submit(slot, vec![offer])?;
            self.simulation
                .count_event("steps/certified after a postponement");
            self.settle_exchange(slot)?;
        }
        Ok(())
    }

    fn continue_exchange(&mut self, slot: Slot) -> ActionResult {
        if !self.is_settling || self.simulation.draw_bool(self.withholding_probability) {
            return Ok(());
        }
        self.settle_exchange(slot)
    }

    pub(super) fn update_fee(&mut self, slot: Slot) -> ActionResult {
        let feerate_per_kw = self.simulation.draw_range(0..=30_000);
        self.receive_updates(slot, vec![Update::Fee { feerate_per_kw }])
    }

    /// Gives disjoint sets of voters different steps for one sequence number. Each holds another
    /// version of our next commitment, may revoke the last one in the same step, or differs in a
    /// offer id.
    pub(super) fn propose_conflicting_steps(&mut self, slot: Slot) -> ActionResult {
        let is_holding = self
            .node
            .get_state(slot)?
            .get_channel()?
            .local_versions
            .len()
            == 1;
        let is_revoking = !is_holding || self.simulation.draw_bool(0.5);
        let revocation = is_revoking
            .then(|| self.build_revocation(slot))
            .transpose()?;
        let mut steps = Vec::new();
        for version in 0..self.simulation.draw_range(2..=3) {
            let first = match is_holding {
                true => self.build_hold(slot, Vec::new())?,
                false => Operation::ForgetRelease(u64::MAX - version),
            };
            steps.push(self.node.prepare_step(
                slot,
                [first].into_iter().chain(revocation.clone()).collect(),
            ));
        }
        let mut target_sets = vec![Vec::new(); steps.len()];
        for voter in self.shuffle_honest_voters() {
            target_sets[self.simulation.draw_range(0..steps.len())].push(voter);
        }
        for (step, targets) in steps.into_iter().zip(target_sets) {
            self.node.targets = targets;
            self.propose_step(step, Ballot::default()).ok();
        }
        if self.simulation.draw_bool(0.5) {
            self.crash_voter(slot)?;
        }
        self.finish_steps(slot)
    }

    /// Acts as if an older state of `slot` were the latest, on that channel or on the other.
    pub(super) fn fork_from_old_state(&mut self, slot: Slot) -> ActionResult {
        let old_states: Vec<_> = self
            .states
            .iter()
            .filter(|certified| certified.state.slot == slot)
            .cloned()
            .collect();
        let old = require_item(
            self.simulation
                .draw_item(&old_states[old_states.len().saturating_sub(10)..]),
        )?;
        self.node.certified.insert(slot, old);
        let result = match self.simulation.draw_range(0..4) {
            0 => self.forward_htlc(slot),
            1 => self.fail_back(super::get_other_slot(slot)),
            2 => self.fail_back(slot),
            _ => self.advance_exchange(slot),
        };
        let states = self
            .states
            .iter()
            .filter(|certified| certified.state.slot == slot);
        let latest = require_item(states.max_by_key(|certified| certified.state.sequence))?;
        self.node.certified.insert(slot, Arc::clone(latest));
        result
    }
}
