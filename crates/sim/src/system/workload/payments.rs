//! Forwards, invoices and our own payments.

use std::ops::RangeInclusive;
use std::rc::Rc;

use lnquorum_channel::compute_payment_hash;
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::{Invoice, PayRequest, Request};
use lnquorum_protocol::AdminOperation;
use lnquorum_testkit::peers::{ChannelAction, Forward, Instruction, Payment, Resolution};

use super::Workload;
use super::calls::Command;
use crate::Violation;
use crate::reference::{ForwardTerms, Purpose, Subject};

/// Each of these is worth its close and its claim at every feerate of a run.
const HTLC_RANGE_SAT: RangeInclusive<u64> = 100_000..=300_000;
/// From below the dust limit to nearly `small_forward_sat`.
const SMALL_HTLC_RANGE_SAT: RangeInclusive<u64> = 200..=9_000;
/// More than one channel can send.
const LARGE_PAYMENT_RANGE_SAT: RangeInclusive<u64> = 1_200_000..=2_000_000;
const EXPIRY_GAP_BLOCKS: u32 = 46;
/// The blocks to the expiry of a part that is refused even if the voters' views lag.
const LATE_PART_BLOCKS: u32 = 10;

impl Workload {
    pub async fn send_forward(&self) -> Result<(), Violation> {
        use Resolution::*;
        let resolution = self
            .simulation
            .choose(&[Fulfill, Fulfill, Fail, Hold, Hold]);
        self.send_valid_forward(HTLC_RANGE_SAT, resolution);
        Ok(())
    }

    /// Sends the hash of an earlier forward again, on any circuit.
    pub async fn repeat_forward(&self) -> Result<(), Violation> {
        use Resolution::*;
        let resolution = self.simulation.choose(&[Fulfill, Fail, Hold]);
        if let Some(payment_id) = self.simulation.draw_item(&self.forwarded_ids.borrow())
            && let Some((incoming, payment)) =
                self.build_forward(payment_id, HTLC_RANGE_SAT, resolution)
        {
            (self.held_payments.borrow_mut()).insert(self.compute_hash(payment_id), payment_id);
            (self.system.peers).send_action(incoming, ChannelAction::AddHtlc(payment));
        }
        Ok(())
    }

    pub async fn send_small_forwards(&self) -> Result<(), Violation> {
        let resolution = (self.simulation).choose(&[Resolution::Fulfill, Resolution::Hold]);
        for _ in 0..self.simulation.draw_range(1..=4) {
            self.send_valid_forward(SMALL_HTLC_RANGE_SAT, resolution);
        }
        Ok(())
    }

    /// Sends enough small forwards at once to reach a limit of a channel or of the policy.
    pub async fn send_many_forwards(&self) -> Result<(), Violation> {
        use Resolution::*;
        let range_sat = self.simulation.choose(&[SMALL_HTLC_RANGE_SAT, 200..=900]);
        for _ in 0..self.simulation.draw_range(8..=32) {
            let resolution = self.simulation.choose(&[Fulfill, Fail, Hold, Hold]);
            self.send_valid_forward(range_sat.clone(), resolution);
        }
        Ok(())
    }

    /// Returns the id of the payment, if two channels exist.
    pub fn send_valid_forward(
        &self,
        range_sat: RangeInclusive<u64>,
        resolution: Resolution,
    ) -> Option<u64> {
        let payment_id = self.create_payment(resolution).0;
        let (incoming, payment) = self.build_forward(payment_id, range_sat, resolution)?;
        self.forwarded_ids.borrow_mut().push(payment_id);
        (self.system.peers).send_action(incoming, ChannelAction::AddHtlc(payment));
        Some(payment_id)
    }

    pub async fn send_invalid_forward(&self) -> Result<(), Violation> {
        if let Some((incoming, mut payment)) = self.build_forward(
            self.create_payment(Resolution::Fulfill).0,
            HTLC_RANGE_SAT,
            Resolution::Fulfill,
        ) {
            let reason = if self.simulation.draw_bool(0.5) {
                payment.amount_msat = self.draw_unique_sat(50_000..=99_000) * 1000;
                "exceeds its incoming HTLC"
            } else {
                payment.cltv_expiry -= EXPIRY_GAP_BLOCKS - 33;
                "has an expiry gap of 33 blocks"
            };
            (self.get_model()).forbid_offer(self.compute_hash(payment.payment_id), reason);
            (self.system.peers).send_action(incoming, ChannelAction::AddHtlc(payment));
        }
        Ok(())
    }

    fn build_forward(
        &self,
        payment_id: u64,
        range_sat: RangeInclusive<u64>,
        resolution: Resolution,
    ) -> Option<(ChannelId, Payment)> {
        let incoming = self.draw_channel(|_| true)?;
        let outgoing = self.draw_channel(|id| id != incoming)?;
        let hash = self.compute_hash(payment_id);
        let amount_msat = self.draw_unique_sat(range_sat) * 1000;
        let expiry = self.simulation.ledger.get_height() + self.simulation.draw_range(22..=36);
        self.get_model().add_forward(ForwardTerms {
            hash,
            outgoing: outgoing.0,
            amount_msat,
            expiry,
        });
        let payment = Payment {
            payment_id,
            payment_hash: None,
            amount_msat,
            cltv_expiry: expiry + EXPIRY_GAP_BLOCKS,
            forward: Some(Forward {
                channel_id: outgoing,
                amount_msat,
                cltv_expiry: expiry,
                resolution,
            }),
        };
        Some((incoming, payment))
    }

    /// Has the recipient settle a held payment on one channel, so its parts can end differently.
    pub async fn release_held_payment(&self) -> Result<(), Violation> {
        let payment_ids = Vec::from_iter(self.held_payments.borrow().values().copied());
        let Some(payment_id) = self.simulation.draw_item(&payment_ids) else {
            return Ok(());
        };
        for channel_id in self.list_funded_channels().into_keys() {
            let resolution = self.simulation.choose(&[
                Resolution::Fulfill,
                Resolution::Fulfill,
                Resolution::Fail,
            ]);
            let action = ChannelAction::ResolveHtlc {
                payment_id,
                resolution,
            };
            self.system.peers.send_action(channel_id, action);
        }
        Ok(())
    }

    /// Has the peers pay an invoice in up to three parts. One may be late or missing.
    pub async fn pay_new_invoice(self: &Rc<Self>) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let part_count = simulation.choose(&[1, 2, 2, 3]);
        let mut parts_msat =
            Vec::from_iter((0..part_count).map(|_| self.draw_unique_sat(HTLC_RANGE_SAT) * 1000));
        let amount_msat = parts_msat.iter().sum();
        let request = Request::CreateInvoice { amount_msat };
        let Some(Invoice { payment_hash, .. }) = self.query_node(request).await else {
            return Ok(());
        };
        (self.get_model()).add_purpose(payment_hash, Purpose::Invoice { amount_msat });
        self.invoices.borrow_mut().push((payment_hash, amount_msat));
        parts_msat.pop_if(|_| simulation.draw_bool(0.15));
        let max_gap_ms = simulation.choose(&[0, 20, 500]);
        for part_msat in parts_msat {
            simulation.sleep_between(0..=max_gap_ms).await;
            self.send_invoice_part(payment_hash, part_msat);
        }
        Ok(())
    }

    /// Sends a further part, or the whole amount again, to an invoice that may be paid.
    pub async fn pay_old_invoice(&self) -> Result<(), Violation> {
        if let Some((hash, amount_msat)) = self.simulation.draw_item(&self.invoices.borrow()) {
            let amount_sat = amount_msat / 1000;
            let range_sat = self
                .simulation
                .choose(&[HTLC_RANGE_SAT, amount_sat..=amount_sat]);
            self.send_invoice_part(hash, self.draw_unique_sat(range_sat) * 1000);
        }
        Ok(())
    }

    fn send_invoice_part(&self, payment_hash: [u8; 32], amount_msat: u64) {
        let Some(channel_id) = self.draw_channel(|_| true) else {
            return;
        };
        let distance_blocks =
            self.simulation
                .choose(&[LATE_PART_BLOCKS, 19, 21, 24, 30, 30, 45, 45, 45, 60, 60]);
        if distance_blocks == LATE_PART_BLOCKS {
            self.get_model().forbid_fulfillment(amount_msat);
        }
        self.send_htlc(channel_id, payment_hash, amount_msat, distance_blocks);
    }

    /// Has the peer offer an HTLC whose recipient is the node. Returns the id of the payment.
    pub fn send_htlc(
        &self,
        channel_id: ChannelId,
        payment_hash: [u8; 32],
        amount_msat: u64,
        distance_blocks: u32,
    ) -> u64 {
        let payment_id = self.create_payment(Resolution::Fulfill).0;
        let payment = Payment {
            payment_id,
            payment_hash: Some(payment_hash),
            amount_msat,
            cltv_expiry: self.simulation.ledger.get_height() + distance_blocks,
            forward: None,
        };
        (self.system.peers).send_action(channel_id, ChannelAction::AddHtlc(payment));
        payment_id
    }

    pub async fn pay_peer(self: &Rc<Self>) -> Result<(), Violation> {
        use Resolution::*;
        let simulation = &self.simulation;
        let resolution = simulation.choose(&[Fulfill, Fulfill, Fulfill, Fail, Hold, Hold]);
        let is_approved = simulation.draw_bool(0.6);
        let amount_msat = 1000
            * self.draw_unique_sat(match is_approved && simulation.draw_bool(0.3) {
                true => LARGE_PAYMENT_RANGE_SAT,
                false => HTLC_RANGE_SAT,
            });
        let command = self.build_payment(self.draw_peer(), amount_msat, resolution, is_approved);
        self.issue_command(command).await
    }

    pub fn build_payment(
        &self,
        peer_index: u32,
        amount_msat: u64,
        resolution: Resolution,
        is_approved: bool,
    ) -> Command {
        let (payment_id, payment_hash) = self.create_payment(resolution);
        let purpose = Purpose::Payment {
            amount_msat,
            is_approved,
        };
        self.get_model().add_purpose(payment_hash, purpose);
        let admin_operation = AdminOperation::Pay(lnquorum_protocol::Payment {
            payment_hash,
            amount_msat,
            fee_limit_msat: 0,
        });
        let instruction = Instruction {
            payment_id,
            resolution,
        };
        Command {
            subject: Subject::Payment(payment_hash),
            request: Request::Pay(PayRequest {
                peer_id: self.get_peer_id(peer_index),
                payment_hash,
                amount_msat,
                payload: instruction.to_payload(),
                approval: Vec::new(),
                ignores_old_payments: false,
            }),
            admin_operation: is_approved.then(|| (admin_operation, self.draw_expiry_s())),
        }
    }

    /// Returns a new payment id with its hash.
    fn create_payment(&self, resolution: Resolution) -> (u64, [u8; 32]) {
        let payment_id = self.next_payment_id.replace(self.next_payment_id.get() + 1);
        let hash = self.compute_hash(payment_id);
        if resolution == Resolution::Hold {
            self.held_payments.borrow_mut().insert(hash, payment_id);
        }
        (payment_id, hash)
    }

    fn compute_hash(&self, payment_id: u64) -> [u8; 32] {
        compute_payment_hash(&self.system.peers.seed.derive_preimage(payment_id))
    }
}
