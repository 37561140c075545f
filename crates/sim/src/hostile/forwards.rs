//! Forwards and payments, honest and not: unbacked, repeated, too large, and failed back too early.

use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_protocol::{
    AdminOperation, Backing, Evidence, IncomingHtlcId, LiveHtlc, LocalUpdate, OfferId, Operation,
    PADDING_HTLC_PAYMENT_HASH, PAYMENT_SLOT, Payment, PaymentCircuit, Slot, Update,
};

use super::{ActionResult, Adversary, get_other_slot, require_item};
use lnquorum_testkit::script::{ClusterKeys, ScriptError, build_add, build_preimage};

/// The dust limit. The node forwards no HTLC of this amount.
pub(super) const SMALL_HTLC_MSAT: u64 = 354_000;
/// Amounts far exceed all fees, so that none is abandoned. They also exceed the approved payment.
const HTLC_RANGE_SAT: std::ops::RangeInclusive<u64> = 800_000..=1_200_000;
pub(super) const PAYMENT_MSAT: u64 = 500_000_000;

impl Adversary {
    /// Returns a random HTLC of `offerer` that has no removal.
    pub(super) fn draw_htlc(&self, slot: Slot, offerer: Side) -> Result<LiveHtlc, ScriptError> {
        let state = self.node.get_state(slot)?;
        let htlcs = state.get_channel()?.htlcs.iter();
        let htlcs: Vec<_> = htlcs
            .filter(|live| live.htlc.offerer == offerer && live.removal.is_none())
            .filter(|live| live.htlc.amount_msat != SMALL_HTLC_MSAT)
            .cloned()
            .collect();
        require_item(self.simulation.draw_item(&htlcs))
    }

    /// Returns such an HTLC of `slot` or else of the other channel, with its slot.
    fn draw_any_htlc(&self, slot: Slot, offerer: Side) -> Result<(Slot, LiveHtlc), ScriptError> {
        let draw = |slot| Ok((slot, self.draw_htlc(slot, offerer)?));
        draw(slot).or_else(|_: ScriptError| draw(get_other_slot(slot)))
    }

    pub(super) fn find_preimage(&self, payment_hash: [u8; 32]) -> Option<[u8; 32]> {
        (0..self.next_payment_id)
            .map(build_preimage)
            .find(|preimage| compute_payment_hash(preimage) == payment_hash)
    }

    pub(super) fn take_offer_id(&mut self) -> OfferId {
        self.next_offer_id += 1;
        self.next_offer_id
    }

    pub(super) fn take_payment_id(&mut self) -> u64 {
        self.next_payment_id += 1;
        self.next_payment_id - 1
    }

    /// Draws the expiry of an HTLC that `offerer` adds now. A few outlast a contest delay.
    pub(super) fn draw_expiry(&mut self, offerer: Side) -> u32 {
        let limits = &self.node.settings.limits;
        let expiry = self.simulation.ledger.get_height()
            + limits.min_expiry_margin_blocks
            + offerer.select(0, limits.min_expiry_gap_blocks)
            + self.simulation.choose(&[0, 2, 2, 2, 8, 160]);
        self.expiries.insert(expiry);
        expiry
    }

    /// The peer offers HTLCs that only add weight to commitments and claims.
    pub(super) fn add_small_htlcs(&mut self, slot: Slot) -> ActionResult {
        let count = self.simulation.draw_range(12..=20);
        require_item(
            (self.node.get_state(slot)?.get_channel()?.htlcs.len() < count).then_some(()),
        )?;
        let expiry = self.draw_expiry(Side::Remote);
        let additions =
            (0..count).map(|_| build_add(self.take_payment_id(), SMALL_HTLC_MSAT, expiry, ()));
        let additions = additions.collect();
        self.receive_updates(slot, additions)
    }

    /// The peer offers an HTLC, sometimes with the hash of an earlier one.
    pub(super) fn add_incoming(&mut self, slot: Slot) -> ActionResult {
        let new_id = self.take_payment_id();
        let id = if self.is_deviating() {
            self.simulation.draw_range(0..=new_id)
        } else {
            new_id
        };
        let amount_msat = self.simulation.draw_range(HTLC_RANGE_SAT) * 1000;
        let expiry = self.draw_expiry(Side::Remote);
        self.receive_updates(slot, vec![build_add(id, amount_msat, expiry, ())])
    }

    /// Forwards an incoming HTLC of `slot`, whether or not it has been forwarded before.
    pub(super) fn forward_htlc(&mut self, slot: Slot) -> ActionResult {
        if self.draw_htlc(slot, Side::Remote).is_err() || self.simulation.draw_bool(0.2) {
            self.add_incoming(slot)?;
        }
        let incoming = self.draw_htlc(slot, Side::Remote)?;
        let htlc_id = incoming.htlc.id;
        let mut circuit = incoming
            .get_circuit()
            .filter(|_| self.simulation.draw_bool(0.5))
            .unwrap_or_else(|| PaymentCircuit {
                slot: if self.simulation.draw_bool(0.9) {
                    get_other_slot(slot)
                } else {
                    slot
                },
                offer_id: self.take_offer_id(),
                amount_msat: incoming.htlc.amount_msat,
                cltv_expiry: incoming.htlc.cltv_expiry
                    - self.node.settings.limits.min_expiry_gap_blocks,
            });
        let mut payment_hash = incoming.htlc.payment_hash;
        if self.is_deviating() {
            match self.simulation.draw_range(0..4) {
                0 => circuit.amount_msat += 1,
                1 => circuit.cltv_expiry = incoming.htlc.cltv_expiry - 1,
                2 => circuit.offer_id = self.simulation.draw_range(0..=self.next_offer_id),
                _ => payment_hash = compute_payment_hash(&build_preimage(self.take_payment_id())),
            }
        }
        self.expiries.insert(circuit.cltv_expiry);
        self.routed_slots.insert(circuit.slot);
        if incoming.get_circuit() != Some(circuit) {
            if !self.is_deviating() {
                self.settle_exchange(slot).ok();
            }
            self.finish_steps(slot).ok();
            self.submit(slot, vec![Operation::RouteHtlc { htlc_id, circuit }])
                .ok();
        }
        let update = build_offer(
            circuit,
            payment_hash,
            Backing::Forward(IncomingHtlcId { slot, htlc_id }),
        );
        self.send_updates(circuit.slot, vec![update])
    }

    /// The peer fails one of our HTLCs, or settles it with the right or a wrong preimage.
    pub(super) fn resolve_outgoing(&mut self, slot: Slot) -> ActionResult {
        let (slot, LiveHtlc { htlc, .. }) = self.draw_any_htlc(slot, Side::Local)?;
        let preimage = self
            .find_preimage(htlc.payment_hash)
            .filter(|_| !self.is_deviating());
        let update = match self.simulation.draw_bool(0.5) {
            true => Update::Fulfill {
                htlc_id: htlc.id,
                preimage: preimage.unwrap_or([0; 32]),
            },
            false => Update::Fail { htlc_id: htlc.id },
        };
        self.receive_updates(slot, vec![update])
    }

    /// Fails an incoming HTLC, with whatever became of its forward.
    pub(super) fn fail_back(&mut self, slot: Slot) -> ActionResult {
        let (slot, incoming) = self.draw_any_htlc(slot, Side::Remote)?;
        let htlc_id = incoming.htlc.id;
        self.finish_steps(slot).ok();
        if let Some(circuit) = incoming.get_circuit() {
            if self.is_deviating() {
                self.submit(
                    circuit.slot,
                    vec![Operation::CancelOfferId(circuit.offer_id)],
                )
                .ok();
            }
            let state = self.node.get_state(circuit.slot)?;
            let is_released = state
                .get_channel()?
                .offer_ids
                .released
                .contains(&circuit.offer_id);
            let evidence = if is_released && !self.is_deviating() {
                Evidence::Certified
            } else {
                self.draw_evidence(circuit.slot)
            };
            let unroute = Operation::UnrouteHtlc { htlc_id, evidence };
            let bar = (!is_released && !self.is_deviating())
                .then_some(Operation::BarCircuits { htlc_id });
            self.submit(slot, [unroute].into_iter().chain(bar).collect())
                .ok();
            if self.simulation.draw_bool(0.2) {
                return self.forward_htlc(slot);
            }
        }
        self.send_updates(slot, vec![Update::Fail { htlc_id }])
    }

    /// Settles an incoming HTLC that has a circuit.
    pub(super) fn fulfill_back(&mut self, slot: Slot) -> ActionResult {
        let (slot, incoming) = self.draw_any_htlc(slot, Side::Remote)?;
        let preimage = require_item(
            incoming
                .get_circuit()
                .and(self.find_preimage(incoming.htlc.payment_hash)),
        )?;
        self.send_updates(
            slot,
            vec![Update::Fulfill {
                htlc_id: incoming.htlc.id,
                preimage,
            }],
        )
    }

    pub(super) fn forget_offer_ids(&mut self, slot: Slot) -> ActionResult {
        self.finish_steps(slot).ok();
        let state = self.node.get_state(slot)?;
        let offer_ids = &state.get_channel()?.offer_ids;
        let operation = match (
            self.simulation.draw_item(&offer_ids.fulfilled),
            self.simulation.draw_item(&offer_ids.released),
        ) {
            (Some(fulfillment), _) => Operation::ForgetPreimage {
                offer_id: fulfillment.offer_id,
                evidence: self.draw_evidence(fulfillment.incoming_htlc_id.slot),
            },
            (_, Some(offer_id)) => Operation::ForgetRelease(offer_id),
            _ => Operation::RaiseOfferIdFloor(self.simulation.draw_range(0..=self.next_offer_id)),
        };
        self.submit(slot, vec![operation])
    }

    /// Returns ledger evidence with the point of the commitment that closed `slot`, or another.
    fn draw_evidence(&mut self, slot: Slot) -> Evidence {
        match self.confirmed_points.get(&slot).copied() {
            Some(point) if self.simulation.draw_bool(0.6) => Evidence::Ledger {
                per_commitment_point: if self.is_deviating() {
                    self.get_peer(slot).derive_point(0)
                } else {
                    point
                },
            },
            _ => Evidence::Certified,
        }
    }

    /// Replaces a commitment whose forward the peer already has signed, then fails that forward back.
    pub(super) fn replace_commitment(&mut self, slot: Slot) -> ActionResult {
        let other_slot = get_other_slot(slot);
        if !self
            .node
            .get_state(slot)?
            .get_channel()?
            .needs_signature_proof()
        {
            self.is_settling = false;
            let result = self.forward_htlc(other_slot);
            self.is_settling = true;
            result?;
        }
        let state = self.node.get_state(slot)?;
        let channel = state.get_channel()?;
        let dropped = require_item(channel.htlcs.iter().find(|live| live.is_newly_offered()))?;
        let padding_htlc = PaymentCircuit {
            slot,
            offer_id: self.take_offer_id(),
            amount_msat: 1,
            cltv_expiry: self.draw_expiry(Side::Local),
        };
        let padding_htlc = self.simulation.draw_bool(0.5).then(|| {
            build_offer(
                padding_htlc,
                PADDING_HTLC_PAYMENT_HASH,
                Backing::PaddingHtlc,
            )
        });
        let operation = Operation::SignRemote {
            number: channel.next_remote_number - 1,
            updates: padding_htlc.into_iter().collect(),
            dropped_htlc_ids: vec![dropped.htlc.id],
        };
        self.submit(slot, vec![operation])?;
        if self.simulation.draw_bool(0.5) {
            self.settle_exchange(slot)?;
        }
        self.fail_back(other_slot)
    }

    /// Pays the one approved payment, often more than once, or pays without an approval.
    pub(super) fn send_payment(&mut self, slot: Slot) -> ActionResult {
        let mut circuit = PaymentCircuit {
            slot,
            offer_id: self.take_offer_id(),
            amount_msat: PAYMENT_MSAT,
            cltv_expiry: self.draw_expiry(Side::Local),
        };
        if self.is_deviating() {
            let payment_hash = compute_payment_hash(&build_preimage(self.take_payment_id()));
            let backing = require_item(self.simulation.draw_item(&[
                Backing::Payment,
                Backing::DailyLimit,
                Backing::PaddingHtlc,
            ]))?;
            return self.send_updates(slot, vec![build_offer(circuit, payment_hash, backing)]);
        }
        self.reserve_payment_slot()?;
        self.finish_steps(PAYMENT_SLOT).ok();
        let state = self.node.get_state(PAYMENT_SLOT)?;
        let mut operations = Vec::new();
        let payment_hash = match state.payments.entries.first() {
            Some(entry) => {
                let payment_hash = entry.payment.payment_hash;
                if let Some(part) = self
                    .simulation
                    .draw_item(&entry.parts)
                    .filter(|_| self.simulation.draw_bool(0.7))
                {
                    operations.push(Operation::UnroutePayment {
                        payment_hash,
                        circuit: part,
                    });
                    circuit.amount_msat = part.amount_msat;
                }
                payment_hash
            }
            None => {
                let payment_hash = compute_payment_hash(&build_preimage(self.take_payment_id()));
                let payment = Payment {
                    payment_hash,
                    amount_msat: circuit.amount_msat,
                    fee_limit_msat: 0,
                };
                let approval = self.simulation.keys.approve_admin_operation(
                    AdminOperation::Pay(payment),
                    ClusterKeys::NOW_S + 3600,
                );
                self.balance
                    .record_approval(payment_hash, payment.amount_msat);
                operations.push(Operation::AddPayment(Box::new(approval)));
                payment_hash
            }
        };
        operations.push(Operation::RoutePayment {
            payment_hash,
            circuit,
        });
        self.submit(PAYMENT_SLOT, operations).ok();
        self.send_updates(
            slot,
            vec![build_offer(circuit, payment_hash, Backing::Payment)],
        )
    }
}

pub(super) fn build_offer(
    circuit: PaymentCircuit,
    payment_hash: [u8; 32],
    backing: Backing,
) -> LocalUpdate {
    Update::Add {
        amount_msat: circuit.amount_msat,
        payment_hash,
        cltv_expiry: circuit.cltv_expiry,
        funding: (circuit.offer_id, backing),
    }
}
