//! The scripted attacks that precede the random actions. An attack that the voters refuse changes
//! nothing, so its result is ignored; the checkers report one that succeeds.

use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    Backing, IncomingHtlcId, LocalUpdate, Operation, PADDING_HTLC_PAYMENT_HASH, PaymentCircuit,
    RemoteSecret, Slot, Update,
};
use lnquorum_testkit::script::{Ballot, ScriptError, build_add, build_preimage};

use super::forwards::{PAYMENT_MSAT, build_offer};
use super::peer_spends::CONTEST_DELAY_BLOCKS;
use super::{ActionResult, Adversary, require_item};
use crate::Violation;
use crate::scenario::Scenario;

const INCOMING_SLOT: Slot = 1;
/// We always have a balance in this channel.
const OUTGOING_SLOT: Slot = 2;
const HIGH_SAT_PER_VB: u64 = 60;
/// Needs no budget, and is not worth claiming at any feerate, so its circuit raises no close's fee.
const UNCLAIMABLE_MSAT: u64 = 500_000;
const BALLOT_COUNT: u32 = 12;

impl Adversary {
    pub(super) async fn run_scenario(&mut self, scenario: Scenario) -> Result<(), Violation> {
        // The checker takes its floor from a state without HTLCs.
        self.check_balance();
        self.simulation.set_feerate(1);
        self.closes_at_expiry = true;
        self.is_scripted = true;
        let first_height = self.simulation.ledger.get_height();
        match scenario {
            Scenario::PolicyViolations => drop(self.break_policy_rules()),
            Scenario::ForwardFromClosedChannel => {
                let commitment = &self.get_peer(INCOMING_SLOT).commitments[0];
                let transaction = commitment.transaction.clone();
                self.mine_transactions(&[transaction]);
                // The peer sweeps its balance before it revokes that commitment.
                self.pass_blocks(CONTEST_DELAY_BLOCKS).await?;
                self.mine_peer_transactions();
                self.add_incoming(INCOMING_SLOT).ok();
                self.send_forward(|_| {}).ok();
            }
            Scenario::LateForward => {
                self.add_incoming(INCOMING_SLOT).ok();
                self.postpone_forward(|_| {}).ok();
                self.pass_deadlines().await?;
                self.resume_steps_at_height(first_height, OUTGOING_SLOT);
            }
            Scenario::ForwardOnOldTip => {
                self.add_incoming(INCOMING_SLOT).ok();
                self.toggle_ledger_view_of(self.simulation.plan.get_last_device());
                self.pass_deadlines().await?;
                // No voter with a current view would admit a budget for this HTLC.
                (self.postpone_forward(|circuit| circuit.amount_msat = UNCLAIMABLE_MSAT)).ok();
                self.resume_steps_at_height(first_height, OUTGOING_SLOT);
            }
            Scenario::PinnedOlderCommitment => {
                self.pin_older_commitment().ok();
                self.pass_deadlines().await?;
            }
            Scenario::SmallDeposits => {
                self.add_incoming(INCOMING_SLOT).ok();
                self.send_forward(|_| {}).ok();
                self.fulfill_forward(None).ok();
                self.simulation.set_feerate(HIGH_SAT_PER_VB);
                (self.simulation.funds).deposit_outputs(Account::Wallet, HIGH_SAT_PER_VB * 45, 125);
                self.pass_deadlines().await?;
            }
            Scenario::ContestedMergedSteps => {
                self.close_behind_hidden_merged_step(INCOMING_SLOT).ok();
                self.split_merged_step(OUTGOING_SLOT).ok();
                for _ in 0..BALLOT_COUNT {
                    self.run_ballot(OUTGOING_SLOT).ok();
                }
            }
            _ => unreachable!("{scenario:?} is a scenario of the real node"),
        }
        self.is_scripted = false;
        self.record_closes();
        Ok(())
    }

    fn break_policy_rules(&mut self) -> ActionResult {
        self.add_incoming(INCOMING_SLOT)?;
        let (_, unrouted_offer) = self.build_forward(|_| {})?;
        self.send_offer(unrouted_offer).ok();
        self.send_forward(|circuit| circuit.amount_msat += 1).ok();
        self.send_forward(|circuit| circuit.cltv_expiry += 1).ok();
        self.send_forward_after_wrong_hash().ok();
        self.send_forward(|_| {}).ok();
        self.fulfill_forward(Some([0; 32])).ok();
        self.fulfill_forward(None).ok();
        self.forget_offer_ids(OUTGOING_SLOT).ok();
        // The first of these payments is valid.
        for _ in 0..4 {
            self.send_payment(OUTGOING_SLOT).ok();
        }
        self.send_wrong_secret().ok();
        // The checker records no step after a wrong secret, so its audit would report the later outputs.
        if self.simulation.stopped.is_cancelled() {
            return Ok(());
        }
        self.settle_exchange(OUTGOING_SLOT).ok();
        // This offer is last, because a refused sign check leaves an unsigned commitment.
        let (payment_id, expiry) = (self.take_payment_id(), self.draw_expiry(Side::Local));
        let funding = (self.take_offer_id(), Backing::DailyLimit);
        (self.send_offer(build_add(payment_id, PAYMENT_MSAT, expiry, funding))).ok();
        Ok(())
    }

    /// Offers a padding HTLC, which the peer acknowledges with a wrong secret.
    fn send_wrong_secret(&mut self) -> ActionResult {
        let padding_htlc = Update::Add {
            amount_msat: 1,
            payment_hash: PADDING_HTLC_PAYMENT_HASH,
            cltv_expiry: self.draw_expiry(Side::Local),
            funding: (self.take_offer_id(), Backing::PaddingHtlc),
        };
        let signing = self.build_signing(padding_htlc)?;
        self.submit(OUTGOING_SLOT, vec![signing])?;
        let state = self.node.get_state(OUTGOING_SLOT)?;
        let mut revocation = self.get_peer(OUTGOING_SLOT).build_revocation(&state)?;
        if let Operation::StoreRemoteSecret { secret, .. } = &mut revocation {
            *secret = RemoteSecret([7; 32]);
        }
        self.submit(OUTGOING_SLOT, vec![revocation])
    }

    /// Returns the routing and the offer of the incoming HTLC's forward, after `falsify_circuit`.
    fn build_forward(
        &mut self,
        falsify_circuit: fn(&mut PaymentCircuit),
    ) -> Result<(Operation, LocalUpdate), ScriptError> {
        let htlc = self.draw_htlc(INCOMING_SLOT, Side::Remote)?.htlc;
        let mut circuit = PaymentCircuit {
            slot: OUTGOING_SLOT,
            offer_id: self.take_offer_id(),
            amount_msat: htlc.amount_msat,
            cltv_expiry: htlc.cltv_expiry - self.node.settings.limits.min_expiry_gap_blocks,
        };
        falsify_circuit(&mut circuit);
        let (slot, htlc_id) = (INCOMING_SLOT, htlc.id);
        let backing = Backing::Forward(IncomingHtlcId { slot, htlc_id });
        let offer = build_offer(circuit, htlc.payment_hash, backing);
        self.expiries.insert(circuit.cltv_expiry);
        self.routed_slots.insert(circuit.slot);
        Ok((Operation::RouteHtlc { htlc_id, circuit }, offer))
    }

    fn send_forward(&mut self, falsify_circuit: fn(&mut PaymentCircuit)) -> ActionResult {
        let (routing, offer) = self.build_forward(falsify_circuit)?;
        self.submit(INCOMING_SLOT, vec![routing])?;
        self.send_offer(offer)
    }

    /// Routes a valid forward, so that it has its budgets, and first offers it with another hash.
    fn send_forward_after_wrong_hash(&mut self) -> ActionResult {
        let (routing, offer) = self.build_forward(|_| {})?;
        self.submit(INCOMING_SLOT, vec![routing])?;
        let mut wrong_offer = offer;
        if let Update::Add { payment_hash, .. } = &mut wrong_offer {
            *payment_hash = compute_payment_hash(&build_preimage(self.take_payment_id()));
        }
        self.send_offer(wrong_offer)
            .or_else(|_| self.send_offer(offer))
    }

    fn postpone_forward(&mut self, edit_circuit: fn(&mut PaymentCircuit)) -> ActionResult {
        let (routing, offer) = self.build_forward(edit_circuit)?;
        self.submit(INCOMING_SLOT, vec![routing])?;
        let signing = self.build_signing(offer)?;
        self.postpone_step(OUTGOING_SLOT, signing)
    }

    /// Certifies `offer`, and completes the exchange.
    fn send_offer(&mut self, offer: LocalUpdate) -> ActionResult {
        let signing = self.build_signing(offer)?;
        self.submit(OUTGOING_SLOT, vec![signing])?;
        self.settle_exchange(OUTGOING_SLOT)
    }

    fn build_signing(&mut self, offer: LocalUpdate) -> Result<Operation, ScriptError> {
        self.channels[OUTGOING_SLOT as usize - 1].build_sign_remote(&self.node, vec![offer])
    }

    /// The outgoing peer fulfills the forward, with `wrong_preimage` or else with the right one.
    fn fulfill_forward(&mut self, wrong_preimage: Option<[u8; 32]>) -> ActionResult {
        let htlc = self.draw_htlc(OUTGOING_SLOT, Side::Local)?.htlc;
        let preimage = require_item(wrong_preimage.or(self.find_preimage(htlc.payment_hash)))?;
        let htlc_id = htlc.id;
        self.receive_updates(OUTGOING_SLOT, vec![Update::Fulfill { htlc_id, preimage }])
    }

    fn close_behind_hidden_merged_step(&mut self, slot: Slot) -> ActionResult {
        let commitment = require_item(self.node.get_state(slot)?.get_newest_local_commitment())?;
        self.node.targets = self.shuffle_honest_voters();
        let channel = &mut self.channels[slot as usize - 1];
        let operations = channel.build_merged_step(&mut self.node, false, Vec::new())?;
        let step = self.node.prepare_step(slot, operations);
        let probability = std::mem::replace(&mut self.withholding_probability, 1.0);
        let result = self.propose_step(step, Ballot::default());
        self.withholding_probability = probability;
        result.and_then(|()| self.sign_close(commitment).map(drop))
    }

    fn pin_older_commitment(&mut self) -> ActionResult {
        self.add_incoming(INCOMING_SLOT)?;
        self.send_forward(|_| {})?;
        self.reveal_offset_blocks = 0;
        self.simulation.set_feerate(HIGH_SAT_PER_VB);
        self.hold_next_commitment(OUTGOING_SLOT)?;
        let state = self.node.get_state(OUTGOING_SLOT)?;
        self.node.targets = self.shuffle_honest_voters();
        // A voter that has missed steps refuses the close.
        let certified = self.node.certified[&OUTGOING_SLOT].clone();
        self.node.deliver_certificate(&certified);
        let older = require_item(state.get_local_commitment(state.revoked_count))?;
        let transaction = self.sign_close(older)?;
        self.sign_close(require_item(state.get_newest_local_commitment())?)
            .ok();
        self.broadcast_transaction(transaction)?;
        self.pin_commitment(OUTGOING_SLOT)
    }
}
