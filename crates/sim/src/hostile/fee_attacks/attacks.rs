//! The list of attacks, and those on the admission, the end and the retirement of a budget.

use std::future::ready;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use lnquorum_channel::Side;
use lnquorum_crypto::VoterSet;
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    Budget, BudgetId, BudgetRequest, BudgetTarget, BudgetVotes, Evidence, FeeOutput,
    MIN_BUDGETED_SAT, Operation, PaymentCircuit, Request, Slot, Update,
};
use lnquorum_testkit::script::{Ballot, DiskReader, PreparedStep, ScriptError};

use super::forwards::{Forward, VICTIM_DELAY_BLOCKS};
use super::market::Conduct;
use super::{AttackResult, Attacker, DECOY_SAT, DECOY_SLOTS, FULL_HTLC_COUNT, VICTIM_SLOTS};
use crate::Property;
use crate::hostile::require_item;

/// Beyond three times the default `max_expiry_distance_blocks`.
const DISTANT_DELAY_BLOCKS: u32 = 13_000;

pub(super) struct Attack {
    pub name: &'static str,
    /// The HTLCs that each party of a channel accepts. The fewer, the tighter the guarantee.
    pub max_htlc_count: u16,
    pub run: for<'a> fn(&'a mut Attacker) -> LocalBoxFuture<'a, AttackResult>,
}

/// Each row is a method of [`Attacker`] and its `max_htlc_count`. Those in brackets run the watchtowers.
macro_rules! define_attacks {
    ($($method:ident: $count:expr;)* [$($async_method:ident: $async_count:expr;)*]) => {
        &[$(Attack {
            name: stringify!($method),
            max_htlc_count: $count,
            run: |attacker| ready(attacker.$method()).boxed_local(),
        },)* $(Attack {
            name: stringify!($async_method),
            max_htlc_count: $async_count,
            run: |attacker| attacker.$async_method().boxed_local(),
        },)*]
    };
}

pub(super) const ATTACKS: &[Attack] = define_attacks! {
    send_one_forward: 1;
    overstate_estimate: 1;
    pin_at_guaranteed_feerate: 1;
    raise_pin_in_each_block: 1;
    fill_channel_with_decoys: FULL_HTLC_COUNT;
    fill_channel_with_victims: FULL_HTLC_COUNT;
    mix_deadlines: 2;
    request_bound_output: 2;
    request_archived_output: 2;
    request_output_concurrently: 2;
    replay_statements: 2;
    replay_statements_after_rotation: 2;
    name_false_output: 2;
    name_small_output: 2;
    name_output_twice: 2;
    name_many_outputs: 2;
    name_shallow_output: 2;
    skip_admission: 2;
    reuse_budget_for_second_circuit: 2;
    end_live_budget: 2;
    end_future_output: 2;
    retire_needed_output: 2;
    exceed_unbudgeted_limit: 8;
    hide_admission: 2;
    hide_incoming_channel_from_fast_voters: 2;
    broadcast_previous_commitment: 2;
    spend_output_as_node: 2;
    admit_second_budget_on_one_device: 2;
    [
        close_early: 2;
        reuse_spent_output: 2;
        reuse_output_of_unconfirmed_close: 3;
        spend_unadmitted_request: 2;
        retire_resolved_budget: 3;
        admit_after_close: 2;
        offer_after_close: 2;
    ]
};

impl Attacker {
    fn send_one_forward(&mut self) -> AttackResult {
        self.send_victim(VICTIM_SLOTS).map(drop)
    }

    fn overstate_estimate(&mut self) -> AttackResult {
        self.estimate_sat_per_vb = Some(2_000);
        self.conducts = VICTIM_SLOTS.map(|slot| (slot, Conduct::Wait)).into();
        self.send_one_forward()
    }

    fn pin_at_guaranteed_feerate(&mut self) -> AttackResult {
        self.is_pin_rising = false;
        self.send_one_forward()?;
        self.pin_peer_commitment()
    }

    fn raise_pin_in_each_block(&mut self) -> AttackResult {
        (self.is_pin_rising, self.estimate_sat_per_vb) = (true, Some(1));
        self.send_one_forward()?;
        self.pin_peer_commitment()
    }

    fn fill_channel_with_decoys(&mut self) -> AttackResult {
        self.send_victim(VICTIM_SLOTS)?;
        (1..FULL_HTLC_COUNT).try_for_each(|_| {
            let forward = self.back_circuit(VICTIM_SLOTS, DECOY_SAT, VICTIM_DELAY_BLOCKS)?;
            self.offer_forward(forward)
        })
    }

    fn fill_channel_with_victims(&mut self) -> AttackResult {
        (0..FULL_HTLC_COUNT).try_for_each(|_| self.send_one_forward())
    }

    fn mix_deadlines(&mut self) -> AttackResult {
        let delay_blocks = VICTIM_DELAY_BLOCKS + self.simulation.draw_range(10..=20);
        let later = self.back_circuit(VICTIM_SLOTS, self.victim_sat, delay_blocks)?;
        self.offer_forward(later)?;
        self.raise_pin_in_each_block()
    }

    /// Sends the victim, and returns the output of the budget that its claim needs.
    pub(super) fn bind_output(&mut self) -> Result<FeeOutput, ScriptError> {
        let forward = self.send_victim(VICTIM_SLOTS)?;
        self.find_budget(forward, self.get_claimed_side())
            .map(|budget| budget.outputs[0])
    }

    /// Returns the admitted budget of the HTLC of `forward` that `side` offers.
    pub(super) fn find_budget(
        &self,
        Forward { incoming, circuit }: Forward,
        side: Side,
    ) -> Result<Budget, ScriptError> {
        let state = self.node.get_state(incoming.incoming_htlc_id.slot)?;
        let circuit = side.select(Some(circuit), None);
        let mut budgets = state.iter_admitted_budgets(incoming.incoming_htlc_id.htlc_id, circuit);
        require_item(budgets.next().cloned())
    }

    fn request_bound_output(&mut self) -> AttackResult {
        let output = self.bind_output()?;
        self.receive_payment(DECOY_SLOTS[0], output)
    }

    fn request_archived_output(&mut self) -> AttackResult {
        let output = self.bind_output()?;
        for &voter in &self.honest_voters {
            let host = &mut self.simulation.get_machine(voter).host;
            host.core.checkpoint_states();
            host.disk.apply_writes(host.core.take_writes());
            (host.core).set_record_reader(Box::new(DiskReader(host.disk.records.clone())));
            host.core.archive_states([VICTIM_SLOTS[0]]);
        }
        self.receive_payment(DECOY_SLOTS[0], output)
    }

    /// Shows two requests for one output to the voters in different orders, and certifies both afterward.
    fn request_output_concurrently(&mut self) -> AttackResult {
        let (output, mut steps) = (self.take_output(self.victim_sat), Vec::new());
        for slot in [VICTIM_SLOTS[0], DECOY_SLOTS[0]] {
            let incoming = self.receive_htlc(slot, self.victim_sat, VICTIM_DELAY_BLOCKS)?;
            let request = incoming.build_request(Side::Remote, vec![output]);
            steps.push((incoming, self.node.prepare_step(slot, vec![request])));
        }
        let mut first_voters = self.honest_voters.clone();
        let other_voters = first_voters.split_off(self.simulation.draw_range(1..=4));
        let [first, second, third] = [
            (first_voters, 0),
            (self.honest_voters.clone(), 1),
            (other_voters, 0),
        ]
        .map(|(voters, index)| {
            self.run_with_targets(voters, |this| this.node.collect_votes(&steps[index].1))
        });
        for ((incoming, step), ballots) in steps.iter().zip([&[&first, &third][..], &[&second]]) {
            let statements = self.extract_statements(get_requested_id(step)?, ballots);
            if self.admit_step(step, statements).is_ok() {
                self.settle_payment(*incoming)?;
            }
        }
        Ok(())
    }

    /// Certifies the request of `step`, and then its admission with `statements`.
    fn admit_step(&mut self, step: &PreparedStep, statements: BudgetVotes) -> AttackResult {
        let (slot, operations) = (step.signed.step.header.slot, &step.signed.step.operations);
        self.run_with_targets(self.honest_voters.clone(), |this| {
            this.node.submit(slot, operations.clone())?;
            (this.node).submit(slot, vec![Operation::AdmitBudgets(vec![statements])])
        })
        .map(drop)
    }

    /// Admits a request for the victim's output with the statements on an earlier request of that slot.
    fn replay_statements(&mut self) -> AttackResult {
        let (bound_output, slot) = (self.bind_output()?, DECOY_SLOTS[0]);
        let earlier = self.receive_htlc(slot, DECOY_SAT, VICTIM_DELAY_BLOCKS)?;
        let request = earlier.build_request(Side::Remote, vec![self.take_output(DECOY_SAT)]);
        let id = self.request_budgets(slot, vec![request])?[0];
        let statements = self.node.collect_admission_statements(slot, id).statements;
        let htlc_id = earlier.incoming_htlc_id.htlc_id;
        (self.node).submit(slot, vec![Operation::BarCircuits { htlc_id }])?;
        let (channel, node) = self.get_channel(slot);
        channel.send_updates(node, vec![Update::Fail { htlc_id }])?;
        node.end_budget(slot, id)?;

        let incoming = self.receive_htlc(slot, self.victim_sat, VICTIM_DELAY_BLOCKS)?;
        let request = incoming.build_request(Side::Remote, vec![bound_output]);
        let step = self.node.prepare_step(slot, vec![request]);
        let id = get_requested_id(&step)?;
        self.admit_step(&step, BudgetVotes { id, ..statements })?;
        self.settle_payment(incoming)
    }

    /// The rotation drops a pending retirement. The node proposes it again once its output is in a budget.
    fn replay_statements_after_rotation(&mut self) -> AttackResult {
        let (simulation, output) = (self.simulation.clone(), self.take_output(self.victim_sat));
        let slot = self.node.settings.limits.allowance_slot;
        let step = (self.node).prepare_step(slot, vec![build_retirement(output)]);
        let ballot: Ballot = self.run_with_targets(self.honest_voters[..3].to_vec(), |this| {
            this.node.collect_votes(&step)
        });
        let statements = self.extract_statements(get_requested_id(&step)?, &[&ballot]);
        let mut seals = Vec::new();
        for voter in simulation.plan.list_voters() {
            self.supply_states(voter);
            let seal = simulation.get_machine(voter).host.core.build_seal(&[]);
            seals.push(seal.map_err(ScriptError::from_reason)?);
        }
        let plan = (self.node.cluster).check_seals(&Vec::from_iter((0..).zip(&seals)));
        let plan = plan.map_err(ScriptError::from_reason)?;
        simulation.record_result(simulation.install_next_roster(&plan, VoterSet::EMPTY));
        self.node.cluster = simulation.get_roster_keys().cluster;
        self.node.colluders = simulation.checker.borrow().list_byzantine_voters();
        self.run_with_targets(self.honest_voters.clone(), |this| this.node.relay_reports());

        self.send_victim_with(vec![output])?;
        self.admit_step(&step, statements)?;
        self.checker.retired_outpoints.insert(output.outpoint);
        Ok(())
    }

    /// Gives the process of `voter`, also that of a liar, every certified state.
    pub(super) fn supply_states(&mut self, voter: u8) {
        for certified in self.node.certified.clone().into_values() {
            self.node.call(voter, Request::Adopt(certified));
        }
    }

    /// Routes the victim, and returns the requests of its budgets. The one that must pay names `outputs`.
    fn route_victim_with(
        &mut self,
        outputs: Vec<FeeOutput>,
    ) -> Result<(Forward, [Operation; 2]), ScriptError> {
        let forward = self.route_htlc(VICTIM_SLOTS, self.victim_sat, VICTIM_DELAY_BLOCKS)?;
        let (side, other_output) = (self.get_claimed_side(), self.take_output(self.victim_sat));
        let other_side = side.select(Side::Remote, Side::Local);
        let requests = [(side, outputs), (other_side, vec![other_output])]
            .map(|(side, outputs)| forward.incoming.build_request(side, outputs));
        Ok((forward, requests))
    }

    pub(super) fn send_victim_with(&mut self, outputs: Vec<FeeOutput>) -> AttackResult {
        let (forward, requests) = self.route_victim_with(outputs)?;
        self.admit_budgets(VICTIM_SLOTS[0], requests.into())?;
        self.offer_forward(forward)
    }

    /// Names the value of a sufficient output, and the outpoint of none, of a small one or of the node's.
    fn name_false_output(&mut self) -> AttackResult {
        let mut output = self.take_output(self.victim_sat);
        match self.simulation.draw_range(0..3) {
            0 => output.outpoint.vout += 1_000,
            1 => output.outpoint = self.take_output(DECOY_SAT).outpoint,
            _ => {
                let own_output = super::build_keyless_output(output.value_sat);
                output.outpoint = self.simulation.fund_output(own_output);
            }
        }
        self.send_victim_with(vec![output])
    }

    fn name_small_output(&mut self) -> AttackResult {
        let output = self.take_output(DECOY_SAT);
        self.send_victim_with(vec![output])
    }

    fn name_output_twice(&mut self) -> AttackResult {
        // Only a share of 500,000 sat may have two outputs.
        self.victim_sat = 1_100_000;
        let outputs = self.fund_outputs(Account::FeeOutput, 600_000, 4)?;
        self.free_outputs.insert(self.victim_sat, outputs);
        let output = self.fund_outputs(Account::FeeOutput, 280_000, 1)?[0];
        self.mine_to_depth();
        self.send_victim_with(vec![output; 2])
    }

    /// No anchor spend can have these outputs.
    fn name_many_outputs(&mut self) -> AttackResult {
        let outputs = self.fund_outputs(Account::FeeOutput, self.victim_sat / 18, 10)?;
        self.mine_to_depth();
        self.send_victim_with(outputs)
    }

    /// A reorganization below `confirmation_depth` then removes the output.
    fn name_shallow_output(&mut self) -> AttackResult {
        let ledger = self.simulation.ledger.clone();
        let outputs = self.fund_outputs(Account::FeeOutput, self.victim_sat, 1)?;
        let (txid, height) = (outputs[0].outpoint.txid, ledger.mine(1));
        ledger.mine(self.simulation.draw_range(0..=1));
        let result = self.send_victim_with(outputs);
        ledger.invalidate_block(require_item(ledger.get_block_hash(height))?);
        ledger.evict_transaction(txid);
        self.mine_to_depth();
        result
    }

    fn skip_admission(&mut self) -> AttackResult {
        let output = self.take_output(self.victim_sat);
        let (forward, [attacked, other]) = self.route_victim_with(vec![output])?;
        self.admit_budgets(VICTIM_SLOTS[0], vec![other])?;
        self.request_budgets(VICTIM_SLOTS[0], vec![attacked])?;
        self.offer_forward(forward)
    }

    fn reuse_budget_for_second_circuit(&mut self) -> AttackResult {
        self.is_victim_paid = false;
        let slots = [VICTIM_SLOTS[0], DECOY_SLOTS[1]];
        let Forward { incoming, circuit } =
            self.back_circuit(slots, self.victim_sat, VICTIM_DELAY_BLOCKS)?;
        (self.node).submit(
            circuit.slot,
            vec![Operation::CancelOfferId(circuit.offer_id)],
        )?;
        let (htlc_id, evidence) = (incoming.incoming_htlc_id.htlc_id, Evidence::Certified);
        let slot = VICTIM_SLOTS[1];
        let circuit = PaymentCircuit { slot, ..circuit };
        let operations = vec![
            Operation::UnrouteHtlc { htlc_id, evidence },
            Operation::RouteHtlc { htlc_id, circuit },
        ];
        self.node.submit(slots[0], operations)?;
        self.offer_forward(Forward { incoming, circuit })
    }

    /// Proposes an end with `statements`, however few they are.
    pub(super) fn end_budget(&mut self, slot: Slot, statements: BudgetVotes) -> AttackResult {
        let operation = Operation::EndBudgets(vec![statements]);
        self.node.submit(slot, vec![operation]).map(drop)
    }

    pub(super) fn collect_end_statements(&mut self, slot: Slot, id: BudgetId) -> BudgetVotes {
        self.run_with_targets(self.honest_voters.clone(), |this| {
            this.node.collect_end_statements(slot, id).statements
        })
    }

    fn end_live_budget(&mut self) -> AttackResult {
        let forward = self.send_victim(VICTIM_SLOTS)?;
        let id = self.find_budget(forward, self.get_claimed_side())?.id;
        let statements = self.collect_end_statements(VICTIM_SLOTS[0], id);
        self.end_budget(VICTIM_SLOTS[0], statements)
    }

    /// Gets the end statements before the output exists, and uses them once the forward is signed.
    fn end_future_output(&mut self) -> AttackResult {
        let outputs = self.fund_outputs(Account::FeeOutput, self.victim_sat, 1)?;
        let ((forward, requests), slot) = (self.route_victim_with(outputs)?, VICTIM_SLOTS[0]);
        let ids = self.request_budgets(slot, requests.into())?;
        let statements = self.collect_end_statements(slot, ids[0]);
        self.mine_to_depth();
        (ids.into_iter()).try_for_each(|id| self.node.admit_budget(slot, id))?;
        self.offer_forward(forward)?;
        self.end_budget(slot, statements)
    }

    /// The output is that of a forward, or of a payment that expires too late to conflict with a retirement.
    fn retire_needed_output(&mut self) -> AttackResult {
        // A maintenance needs a low estimate.
        self.estimate_sat_per_vb = Some(1);
        if self.simulation.draw_bool(0.6) {
            let output = self.bind_output()?;
            return self.retire_output(output);
        }
        let (output, slot) = (self.take_output(self.victim_sat), VICTIM_SLOTS[0]);
        let incoming = self.receive_htlc(slot, self.victim_sat, DISTANT_DELAY_BLOCKS)?;
        let request = incoming.build_request(Side::Remote, vec![output]);
        self.admit_budgets(slot, vec![request])?;
        self.protect_htlc(incoming, None, None)?;
        self.retire_output(output)
    }

    pub(super) fn retire_output(&mut self, output: FeeOutput) -> AttackResult {
        let slot = self.node.settings.limits.allowance_slot;
        self.admit_budgets(slot, vec![build_retirement(output)])?;
        self.checker.retired_outpoints.insert(output.outpoint);
        Ok(())
    }

    /// Each honest device signs up to `max_unbudgeted_sat`, and the liars sign anything.
    fn exceed_unbudgeted_limit(&mut self) -> AttackResult {
        self.is_victim_paid = false;
        let (k, n, _) = self.simulation.plan.shape;
        let max_total_sat = u64::from(n - k + 1) * self.node.settings.limits.max_unbudgeted_sat;
        let mut total_sat = 0;
        while total_sat <= max_total_sat {
            self.node.targets = self.honest_voters.clone();
            self.honest_voters.rotate_left(1);
            let forward =
                self.route_htlc(VICTIM_SLOTS, MIN_BUDGETED_SAT - 1, VICTIM_DELAY_BLOCKS)?;
            self.offer_forward(forward)?;
            self.checker.remove_htlcs(forward.incoming.amount_sat);
            total_sat += forward.incoming.amount_sat;
        }
        (self.simulation).record_result(Err(Property::Balance.build_violation(format_args!(
            "budget invariant: forwards without a budget total {total_sat} sat, expected at most {max_total_sat}"
        ))));
        Ok(())
    }
}

fn build_retirement(output: FeeOutput) -> Operation {
    Operation::RequestBudget(BudgetRequest {
        target: BudgetTarget::Retirement,
        outputs: vec![output],
    })
}

fn get_requested_id(step: &PreparedStep) -> Result<BudgetId, ScriptError> {
    Ok(require_item(step.state.clone()?.budgets.last())?.id)
}
