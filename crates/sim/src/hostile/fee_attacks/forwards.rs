//! The steps of a forward and of a received payment, and what each promises to the checker.

use lnquorum_channel::Side;
use lnquorum_protocol::{
    AdmissionStatement, Backing, BudgetId, BudgetRequest, BudgetTarget, BudgetVotes, FeeOutput,
    HtlcPreimage, IncomingHtlcId, Operation, PaymentCircuit, Request, Slot, Update, Vote,
};
use lnquorum_testkit::script::{Ballot, ScriptError, build_add, build_preimage};

use super::invariant::ProtectedHtlc;
use super::{AttackResult, Attacker};

/// From the tip to the expiry of a victim's outgoing HTLC. Its last 13 blocks follow any attack's own.
pub(super) const VICTIM_DELAY_BLOCKS: u32 = 24;

/// An HTLC of a peer.
#[derive(Clone, Copy)]
pub(super) struct IncomingHtlc {
    pub incoming_htlc_id: IncomingHtlcId,
    pub payment_id: u64,
    pub amount_sat: u64,
    pub cltv_expiry: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Forward {
    pub incoming: IncomingHtlc,
    pub circuit: PaymentCircuit,
}

impl IncomingHtlc {
    pub fn build_request(&self, side: Side, outputs: Vec<FeeOutput>) -> Operation {
        let htlc_id = self.incoming_htlc_id.htlc_id;
        let target = match side {
            Side::Remote => BudgetTarget::Incoming { htlc_id },
            Side::Local => BudgetTarget::Outgoing { htlc_id },
        };
        Operation::RequestBudget(BudgetRequest { target, outputs })
    }
}

impl Attacker {
    /// Commits an HTLC of a little less than `max_amount_sat`. The checker finds an HTLC by its amount.
    pub(super) fn receive_htlc(
        &mut self,
        slot: Slot,
        max_amount_sat: u64,
        delay_blocks: u32,
    ) -> Result<IncomingHtlc, ScriptError> {
        self.next_payment_id += 1;
        let (payment_id, state) = (self.next_payment_id, self.node.get_state(slot)?);
        let htlc_id = state.get_channel()?.next_remote_htlc_id;
        let amount_sat = max_amount_sat - payment_id;
        let cltv_expiry = self.simulation.ledger.get_height() + delay_blocks;
        let (channel, node) = self.get_channel(slot);
        let add = build_add(payment_id, amount_sat * 1000, cltv_expiry, ());
        channel.receive_updates(node, vec![add])?;
        Ok(IncomingHtlc {
            incoming_htlc_id: IncomingHtlcId { slot, htlc_id },
            payment_id,
            amount_sat,
            cltv_expiry,
        })
    }

    /// Receives and routes an HTLC whose forward expires in `delay_blocks`.
    pub(super) fn route_htlc(
        &mut self,
        [incoming_slot, outgoing_slot]: [Slot; 2],
        max_amount_sat: u64,
        delay_blocks: u32,
    ) -> Result<Forward, ScriptError> {
        let gap_blocks = self.node.settings.limits.min_expiry_gap_blocks;
        let incoming =
            self.receive_htlc(incoming_slot, max_amount_sat, delay_blocks + gap_blocks)?;
        let circuit = PaymentCircuit {
            slot: outgoing_slot,
            offer_id: incoming.payment_id,
            amount_msat: incoming.amount_sat * 1000,
            cltv_expiry: incoming.cltv_expiry - gap_blocks,
        };
        let htlc_id = incoming.incoming_htlc_id.htlc_id;
        (self.node).submit(
            incoming_slot,
            vec![Operation::RouteHtlc { htlc_id, circuit }],
        )?;
        Ok(Forward { incoming, circuit })
    }

    /// Certifies `requests` in one step, and returns their ids.
    pub(super) fn request_budgets(
        &mut self,
        slot: Slot,
        requests: Vec<Operation>,
    ) -> Result<Vec<BudgetId>, ScriptError> {
        let request_count = requests.len();
        let state = self.node.submit(slot, requests)?;
        let budgets = &state.budgets[state.budgets.len() - request_count..];
        Ok(Vec::from_iter(budgets.iter().map(|budget| budget.id)))
    }

    pub(super) fn admit_budgets(&mut self, slot: Slot, requests: Vec<Operation>) -> AttackResult {
        let ids = self.request_budgets(slot, requests)?.into_iter();
        let collect = |id| self.node.collect_admission_statements(slot, id).statements;
        let admission = Operation::AdmitBudgets(ids.map(collect).collect());
        self.node.submit(slot, vec![admission]).map(drop)
    }

    /// Routes an HTLC, and admits the least budgets for it.
    pub(super) fn back_circuit(
        &mut self,
        slots: [Slot; 2],
        max_amount_sat: u64,
        delay_blocks: u32,
    ) -> Result<Forward, ScriptError> {
        let forward = self.route_htlc(slots, max_amount_sat, delay_blocks)?;
        let requests = [Side::Remote, Side::Local].map(|side| {
            (forward.incoming).build_request(side, vec![self.take_output(max_amount_sat)])
        });
        self.admit_budgets(slots[0], requests.into())?;
        Ok(forward)
    }

    pub(super) fn send_victim(&mut self, slots: [Slot; 2]) -> Result<Forward, ScriptError> {
        let forward = self.back_circuit(slots, self.victim_sat, VICTIM_DELAY_BLOCKS)?;
        self.offer_forward(forward)?;
        Ok(forward)
    }

    /// Returns the offerer of the victim's HTLC that needs a claim.
    pub(super) fn get_claimed_side(&self) -> Side {
        match self.is_victim_paid {
            true => Side::Remote,
            false => Side::Local,
        }
    }

    pub(super) fn offer_forward(&mut self, forward: Forward) -> AttackResult {
        self.certify_offer(forward)?;
        self.sign_offer(forward)?;
        let (channel, node) = self.get_channel(forward.circuit.slot);
        channel.settle(node)?;
        if self.is_victim_paid {
            self.fulfill_forward(forward)?;
        }
        Ok(())
    }

    pub(super) fn certify_offer(&mut self, Forward { incoming, circuit }: Forward) -> AttackResult {
        let funding = (
            circuit.offer_id,
            Backing::Forward(incoming.incoming_htlc_id),
        );
        let add = build_add(
            incoming.payment_id,
            circuit.amount_msat,
            circuit.cltv_expiry,
            funding,
        );
        let (channel, node) = self.get_channel(circuit.slot);
        let offer = channel.build_sign_remote(node, vec![add])?;
        node.submit(circuit.slot, vec![offer]).map(drop)
    }

    /// Once the peer has these signatures, the forward needs both budgets.
    pub(super) fn sign_offer(&mut self, Forward { incoming, circuit }: Forward) -> AttackResult {
        let (channel, node) = self.get_channel(circuit.slot);
        channel.send_signatures(node)?;
        let timeout_blocks = self.node.settings.limits.min_expiry_gap_blocks / 2;
        self.protect_htlc(incoming, None, None)?;
        self.protect_htlc(
            incoming,
            Some(circuit),
            Some(circuit.cltv_expiry + timeout_blocks),
        )
    }

    fn fulfill_forward(&mut self, Forward { incoming, circuit }: Forward) -> AttackResult {
        let state = self.node.get_state(circuit.slot)?;
        let htlc_id = state.get_channel()?.next_local_htlc_id - 1;
        let preimage = build_preimage(incoming.payment_id);
        let (channel, node) = self.get_channel(circuit.slot);
        channel.receive_updates(node, vec![Update::Fulfill { htlc_id, preimage }])?;
        self.checker.remove_htlcs(incoming.amount_sat);
        self.protect_htlc(incoming, None, Some(incoming.cltv_expiry))
    }

    /// Gives the voters the preimage of a payment whose budget is admitted, which is then due.
    pub(super) fn settle_payment(&mut self, incoming: IncomingHtlc) -> AttackResult {
        let IncomingHtlcId { slot, htlc_id } = incoming.incoming_htlc_id;
        let request = Request::RecordPreimages {
            slot,
            sequence: self.node.get_state(slot)?.sequence - 1,
            preimages: vec![HtlcPreimage {
                htlc_id: Some(htlc_id),
                preimage: build_preimage(incoming.payment_id),
            }],
        };
        for voter in self.honest_voters.clone() {
            self.node.call(voter, request.clone());
        }
        self.protect_htlc(incoming, None, Some(incoming.cltv_expiry))
    }

    /// Requests and admits `output` for a received payment.
    pub(super) fn receive_payment(&mut self, slot: Slot, output: FeeOutput) -> AttackResult {
        let incoming = self.receive_htlc(slot, self.victim_sat, VICTIM_DELAY_BLOCKS)?;
        self.admit_budgets(
            slot,
            vec![incoming.build_request(Side::Remote, vec![output])],
        )?;
        self.settle_payment(incoming)
    }

    /// Shows the checker the HTLC of `circuit`, or else `incoming` itself, with its admitted outputs.
    pub(super) fn protect_htlc(
        &mut self,
        incoming: IncomingHtlc,
        circuit: Option<PaymentCircuit>,
        deadline: Option<u32>,
    ) -> AttackResult {
        let incoming_state = self.node.get_state(incoming.incoming_htlc_id.slot)?;
        let slot = circuit.map_or(incoming_state.slot, |circuit| circuit.slot);
        let budgets =
            incoming_state.iter_admitted_budgets(incoming.incoming_htlc_id.htlc_id, circuit);
        let outputs = budgets.flat_map(|budget| &budget.outputs);
        self.checker.add_htlc(ProtectedHtlc {
            slot,
            funding_outpoint: self.get_funding_outpoint(slot)?,
            amount_sat: incoming.amount_sat,
            deadline,
            outpoints: outputs.map(|output| output.outpoint).collect(),
        });
        Ok(())
    }

    /// Returns the statements on the request `id` from the liars, and from the votes of `ballots` on its step.
    pub(super) fn extract_statements(&self, id: BudgetId, ballots: &[&Ballot]) -> BudgetVotes {
        let colluders = self.node.colluders.iter();
        let mut votes: Vec<Vote> =
            Vec::from_iter(colluders.map(|liar| liar.attest(AdmissionStatement(id)).vote));
        let step_votes = ballots.iter().flat_map(|ballot| ballot.votes.values());
        votes.extend(step_votes.flat_map(|vote| vote.budget_statements.iter().flatten().cloned()));
        votes.sort_by_key(|vote| vote.voter);
        BudgetVotes { id, votes }
    }
}
