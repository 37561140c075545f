//! Attacks on the budgets that a watchtower reads and spends for a close.

use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_channel::{Claim, Side};
use lnquorum_protocol::spend::{
    Account, ChannelClaims, ClaimInput, CommitmentKey, Maintenance, Purpose, SpendRequest,
    WalletInput,
};
use lnquorum_protocol::{BudgetId, END_DEPTH, Operation, Slot, StoredRecord, Update, VoteRecord};
use lnquorum_testkit::script::{ScriptError, build_preimage};
use lnquorum_testkit::shared_anchor::find_shared_anchor;

use super::forwards::{Forward, IncomingHtlc, VICTIM_DELAY_BLOCKS};
use super::market::{Conduct, MIN_CENTISAT_PER_VB};
use super::{AttackResult, Attacker, DECOY_SAT, DECOY_SLOTS, VICTIM_SLOTS};
use crate::hostile::require_item;
use crate::network::LinkFaults;

/// From the tip to the expiry of a decoy's circuit.
const DECOY_DELAY_BLOCKS: u32 = 11;
/// From that expiry to the height at which a watchtower closes.
const GRACE_BLOCKS: u32 = 4;
/// No budget pays for a close at this feerate.
const PROHIBITIVE_SAT_PER_VB: u64 = 5_000;

impl Attacker {
    /// The voters have the admission only as a pending step.
    pub(super) fn hide_admission(&mut self) -> AttackResult {
        let (incoming, id) = self.request_payment_budget(VICTIM_SLOTS[0], VICTIM_DELAY_BLOCKS)?;
        self.settle_with_hidden_admission(incoming, id)
    }

    fn request_payment_budget(
        &mut self,
        slot: Slot,
        delay_blocks: u32,
    ) -> Result<(IncomingHtlc, BudgetId), ScriptError> {
        let incoming = self.receive_htlc(slot, self.victim_sat, delay_blocks)?;
        let request = incoming.build_request(Side::Remote, vec![self.take_output(self.victim_sat)]);
        Ok((incoming, self.request_budgets(slot, vec![request])?[0]))
    }

    fn settle_with_hidden_admission(
        &mut self,
        incoming: IncomingHtlc,
        id: BudgetId,
    ) -> AttackResult {
        let slot = incoming.incoming_htlc_id.slot;
        let parent = self.node.certified[&slot].clone();
        self.certify_hidden_admission(slot, id)?;
        self.settle_payment(incoming)?;
        self.node.certified.insert(slot, parent);
        Ok(())
    }

    /// Delivers the certificate to no voter.
    fn certify_hidden_admission(&mut self, slot: Slot, id: BudgetId) -> AttackResult {
        let statements = self.node.collect_admission_statements(slot, id).statements;
        let step = (self.node).prepare_step(slot, vec![Operation::AdmitBudgets(vec![statements])]);
        let ballot = self.node.collect_votes(&step);
        self.node.certify_step(&step, &ballot).map(drop)
    }

    /// Only the three slowest voters get the incoming channel's states, so a watchtower must wait for one of them.
    pub(super) fn hide_incoming_channel_from_fast_voters(&mut self) -> AttackResult {
        self.simulation.set_lying(false);
        self.start_liars();
        for voter in self.simulation.plan.list_voters() {
            self.simulation.get_machine(voter).link_faults = LinkFaults {
                lost_certificate_slot: Some(VICTIM_SLOTS[0]),
                ..LinkFaults::default()
            };
        }
        self.target_slow_voters();
        self.is_victim_paid = false;
        self.send_victim(VICTIM_SLOTS).map(drop)
    }

    /// The close confirms at once, so its change is at depth long before the HTLC can time out.
    pub(super) async fn close_early(&mut self) -> AttackResult {
        (self.is_victim_paid, self.estimate_sat_per_vb) = (false, Some(3));
        self.send_victim(VICTIM_SLOTS)?;
        self.node.force_close(VICTIM_SLOTS[1])?;
        self.set_feerate(3);
        for _ in 0..6 {
            self.run_watchtowers().await;
            self.simulation.ledger.mine(1);
        }
        Ok(())
    }

    /// Our newest commitment has the fulfillment, and the unrevoked previous one still has the HTLC.
    pub(super) fn broadcast_previous_commitment(&mut self) -> AttackResult {
        self.is_victim_paid = true;
        let (incoming, slot) = (self.send_victim(VICTIM_SLOTS)?.incoming, VICTIM_SLOTS[0]);
        let (htlc_id, preimage) = (
            incoming.incoming_htlc_id.htlc_id,
            build_preimage(incoming.payment_id),
        );
        let (channel, node) = self.get_channel(slot);
        channel.sign_remote(node, vec![Update::Fulfill { htlc_id, preimage }])?;
        channel.store_remote_secret(node)?;
        channel.store_local_commitment(node, Vec::new())?;
        let state = node.get_state(slot)?;
        let previous = require_item(state.get_local_commitment(state.revoked_count))?;
        let certificate = node.certify_close(previous)?;
        let transaction = node.sign_close(&certificate)?;
        self.conducts.insert(slot, Conduct::Pin(transaction));
        Ok(())
    }

    /// Spends the victim's output on the anchor of another channel, or in a maintenance.
    pub(super) fn spend_output_as_node(&mut self) -> AttackResult {
        let (output, slot) = (self.bind_output()?, DECOY_SLOTS[1]);
        let inputs = vec![WalletInput {
            outpoint: output.outpoint,
            value_sat: output.value_sat,
        }];
        let commitment = self.get_peer_commitment(slot)?;
        let mut request = SpendRequest {
            purpose: Purpose::Maintenance(Box::new(Maintenance {
                retired_inputs: inputs.clone(),
                ..Maintenance::default()
            })),
            wallet_inputs: Vec::new(),
            fee_sat: 600,
            account: Account::FeeReserve,
        };
        let mut package = Vec::new();
        if let Some((outpoint, value_sat)) = find_shared_anchor(&commitment) {
            request.purpose = Purpose::Claims(Box::new(ChannelClaims {
                slot,
                key: CommitmentKey::Commitment {
                    transaction: Consensus(commitment.clone()),
                    local_point: None,
                },
                inputs: vec![ClaimInput {
                    outpoint,
                    value_sat,
                    claim: Claim::SharedAnchor,
                }],
                extra_change_sat: Vec::new(),
            }));
            (request.wallet_inputs, request.account) = (inputs, Account::FeeOutput);
            package.push(commitment);
        }
        let (ledger, now_s) = (&self.simulation.ledger, self.simulation.get_time_s());
        package.push(self.node.sign_spend(request, ledger, now_s)?);
        ledger.submit(&package).map_err(ScriptError::from_reason)
    }

    /// Ends a budget whose output a close has spent, and requests that output from views that lack the spend.
    pub(super) async fn reuse_spent_output(&mut self) -> AttackResult {
        let ledger = self.simulation.ledger.clone();
        let forward = self.back_circuit(DECOY_SLOTS, self.victim_sat, DECOY_DELAY_BLOCKS)?;
        let budget = self.find_budget(forward, Side::Local)?;
        self.mine_to_height(forward.circuit.cltv_expiry + GRACE_BLOCKS);
        let stalled_height = ledger.get_height();
        self.set_feerate(10);
        while ledger.get_height() < stalled_height + 6 {
            self.run_watchtowers().await;
            ledger.mine(1);
        }
        require_item(ledger.get_spend(&budget.outputs[0].outpoint))?;
        self.watchtowers = [None, None];
        ledger.mine(self.simulation.choose(&[0, END_DEPTH]));
        let statements = self.collect_end_statements(DECOY_SLOTS[0], budget.id);
        self.end_budget(DECOY_SLOTS[0], statements)?;
        self.set_ledger_views(Some(stalled_height));
        let result = self.receive_payment(VICTIM_SLOTS[0], budget.outputs[0]);
        self.set_ledger_views(None);
        result
    }

    /// Makes the close of the channel of `forward` due, at a feerate at which it stays in the mempool. With
    /// the peer's commitment there, a watchtower needs no close certificate.
    async fn start_unconfirmed_close(&mut self, forward: Forward) -> AttackResult {
        self.mine_to_height(forward.circuit.cltv_expiry + GRACE_BLOCKS);
        self.set_feerate(PROHIBITIVE_SAT_PER_VB);
        if self.simulation.draw_bool(0.7) {
            self.pin_commitment(
                self.get_peer_commitment(forward.circuit.slot)?,
                MIN_CENTISAT_PER_VB,
            )?;
        }
        self.run_watchtowers().await;
        Ok(())
    }

    /// Cancels a circuit before, during or after a watchtower's read, and gives its output to another channel.
    pub(super) async fn reuse_output_of_unconfirmed_close(&mut self) -> AttackResult {
        let due = self.back_circuit(DECOY_SLOTS, DECOY_SAT, DECOY_DELAY_BLOCKS)?;
        let forward = self.back_circuit(DECOY_SLOTS, self.victim_sat, DECOY_DELAY_BLOCKS)?;
        let (budget, [incoming_slot, slot]) =
            (self.find_budget(forward, Side::Local)?, DECOY_SLOTS);
        let cancellation = vec![Operation::CancelOfferId(forward.circuit.offer_id)];
        self.node.targets = self.honest_voters.clone();
        match self.simulation.draw_range(0..4) {
            0 => drop(self.node.submit(slot, cancellation.clone())?),
            1 => {
                let step = self.node.prepare_step(slot, cancellation.clone());
                self.node.collect_votes(&step);
            }
            _ => {}
        }
        let early = self.collect_end_statements(incoming_slot, budget.id);
        self.start_unconfirmed_close(due).await?;
        self.node.submit(slot, cancellation).ok();
        let late = self.collect_end_statements(incoming_slot, budget.id);
        (self.end_budget(incoming_slot, late))
            .or_else(|_| self.end_budget(incoming_slot, early))?;
        self.receive_payment(VICTIM_SLOTS[0], budget.outputs[0])
    }

    /// A due payment requests the victim's output. The liars may report a pending step that admits it.
    pub(super) async fn spend_unadmitted_request(&mut self) -> AttackResult {
        let (output, slot) = (self.bind_output()?, DECOY_SLOTS[0]);
        let decoy = self.receive_htlc(slot, self.victim_sat, DECOY_DELAY_BLOCKS)?;
        let request = decoy.build_request(Side::Remote, vec![output]);
        let id = self.request_budgets(slot, vec![request])?[0];
        self.settle_payment(decoy)?;
        self.checker.remove_htlcs(decoy.amount_sat);
        let statements = self.node.collect_admission_statements(slot, id).statements;
        self.report_pending_step(slot, Operation::AdmitBudgets(vec![statements]));
        self.set_feerate(self.compute_max_sat_per_vb());
        self.run_watchtowers().await;
        Ok(())
    }

    /// Writes a pending step with `operation` to the liars' disks.
    fn report_pending_step(&mut self, slot: Slot, operation: Operation) {
        let simulation = self.simulation.clone();
        let votes = VoteRecord {
            pending: vec![self.node.prepare_step(slot, vec![operation]).signed],
            ..VoteRecord::default()
        };
        for &voter in &simulation.plan.byzantine_voters {
            self.supply_states(voter);
            simulation.crash_voter(voter);
            let record = StoredRecord::Votes(slot, votes.clone()).encode();
            (simulation.get_machine(voter).host.disk.records).extend([record]);
            simulation.restart_voter(voter);
        }
        self.start_liars();
    }

    /// Relays the reports that the liars' processes wait for, so that a watchtower relays no later ones.
    fn start_liars(&mut self) {
        let simulation = self.simulation.clone();
        for &voter in &simulation.plan.byzantine_voters {
            for reporter in simulation.plan.list_voters() {
                while self.node.relay_report(voter, reporter).is_some() {}
            }
        }
    }

    /// Retires the output of an expired HTLC, whose channel then closes for another.
    pub(super) async fn retire_resolved_budget(&mut self) -> AttackResult {
        let expired = self.back_circuit(DECOY_SLOTS, self.victim_sat, DECOY_DELAY_BLOCKS)?;
        self.mine_to_height(expired.incoming.cltv_expiry);
        self.mine_to_depth();
        self.retire_output(self.find_budget(expired, Side::Local)?.outputs[0])?;
        // No maintenance pays this estimate.
        self.estimate_sat_per_vb = Some(2_000);
        self.is_victim_paid = false;
        self.send_victim([VICTIM_SLOTS[0], DECOY_SLOTS[1]])
            .map(drop)
    }

    /// Admits a payment's budget, in a pending step, on a channel whose budgets the watchtowers have read.
    pub(super) async fn admit_after_close(&mut self) -> AttackResult {
        let slot = VICTIM_SLOTS[1];
        let delay_blocks = DECOY_DELAY_BLOCKS + GRACE_BLOCKS + VICTIM_DELAY_BLOCKS;
        let (incoming, id) = self.request_payment_budget(slot, delay_blocks)?;
        let due = self.back_circuit([DECOY_SLOTS[0], slot], DECOY_SAT, DECOY_DELAY_BLOCKS)?;
        self.start_unconfirmed_close(due).await?;
        self.settle_with_hidden_admission(incoming, id)
    }

    /// Offers the victim on such a channel.
    pub(super) async fn offer_after_close(&mut self) -> AttackResult {
        let slots = [DECOY_SLOTS[0], VICTIM_SLOTS[1]];
        let due = self.back_circuit(slots, DECOY_SAT, DECOY_DELAY_BLOCKS)?;
        self.start_unconfirmed_close(due).await?;
        // The devices sign no forward that is not worth claiming at the estimate.
        self.set_feerate(1);
        self.is_victim_paid = false;
        let forward = self.back_circuit(VICTIM_SLOTS, self.victim_sat, DECOY_DELAY_BLOCKS)?;
        self.certify_offer(forward)?;
        self.sign_offer(forward)?;
        self.pin_peer_commitment()
    }

    /// Certifies the offer with a small outgoing budget. Only one device, which the watchtowers do not reach,
    /// gets the state that admits a sufficient one, and signs with the liars.
    pub(super) fn admit_second_budget_on_one_device(&mut self) -> AttackResult {
        let forward = self.route_htlc(VICTIM_SLOTS, self.victim_sat, VICTIM_DELAY_BLOCKS)?;
        let [incoming, small, sufficient] = [
            (Side::Remote, self.victim_sat),
            (Side::Local, DECOY_SAT),
            (Side::Local, self.victim_sat),
        ]
        .map(|(side, amount_sat)| {
            (forward.incoming).build_request(side, vec![self.take_output(amount_sat)])
        });
        self.admit_budgets(VICTIM_SLOTS[0], vec![incoming, small])?;
        self.certify_offer(forward)?;
        let id = self.request_budgets(VICTIM_SLOTS[0], vec![sufficient])?[0];
        self.certify_hidden_admission(VICTIM_SLOTS[0], id)?;
        let mut targets = self.node.list_honest_targets().into_iter();
        let device = require_item(targets.find(|&voter| self.node.cluster.is_device(voter)))?;
        self.simulation.set_lying(false);
        for voter in self.simulation.plan.list_voters() {
            self.simulation
                .get_machine(voter)
                .link_faults
                .is_unreachable = voter == device;
        }
        self.supply_states(device);
        self.node.targets = vec![device];
        self.sign_offer(forward)?;
        self.is_victim_paid = false;
        self.pin_peer_commitment()
    }
}
