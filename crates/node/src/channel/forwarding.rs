//! Both halves of a forward.
//!
//! The incoming channel allocates an offer id of the outgoing one, certifies the circuit, and sends an
//! [`Offer`] once its HTLC is irrevocable and has its budgets. The outgoing channel answers with an [`Outcome`], and
//! keeps the evidence for it until the incoming channel drops the offer id.

use std::collections::btree_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lnquorum_channel::wire::{Failure, FailureCode, ForwardPayload};
use lnquorum_channel::{Htlc, Side};
use lnquorum_client::{Client, ClientError, HtlcRefusal};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Backing, Channel, Evidence, IncomingHtlcId, LiveHtlc, OfferId, Operation,
    PADDING_HTLC_PAYMENT_HASH, PaymentCircuit, Slot,
};
use tokio::time::Instant;

use super::handle::OFFER_TIMEOUT;
use super::queues::{QueuedOffer, Resolution};
use super::step_metadata::Instruction;
use super::terms::get_expiry_gap_blocks;
use super::{ChannelHandle, ChannelTask, Input, Offer, Outcome, get_channel};
use crate::failure_reason::{FailureReason, select_failure_code};
use crate::node::{check_offer_expiry, is_expiry_too_soon};
use crate::stalled_circuits::cancel_offer_id;

/// The node's threshold for a forward that is worth claiming, relative to the devices'. Their fee
/// estimates can be higher than its own.
const CLAIMABLE_THRESHOLD_PERCENT: u64 = 125;
/// Blocks from the tip to the expiry of a padding HTLC.
const PADDING_HTLC_EXPIRY_BLOCKS: u32 = 144;

/// What has been started for an incoming HTLC.
pub(super) struct CircuitEntry {
    /// The circuit whose offer id this channel retains; `None` if the HTLC pays an invoice.
    circuit: Option<PaymentCircuit>,
    /// Whether the outgoing channel, or the invoice, has been told.
    is_dispatched: bool,
}

/// The incoming half.
impl ChannelTask {
    /// Allocates the circuit that `instruction` asks for, or decides to fail `htlc`.
    pub(super) fn select_circuit(
        &mut self,
        htlc: &Htlc,
        instruction: Instruction,
    ) -> Option<PaymentCircuit> {
        let result = self.allocate_circuit(htlc, instruction);
        match result {
            Ok(circuit) => drop(self.circuits.insert(
                htlc.id,
                CircuitEntry {
                    circuit: Some(circuit),
                    is_dispatched: false,
                },
            )),
            // The step that holds the HTLC can make other budgets obsolete, so the next one decides.
            Err(HtlcRefusal::FeeReserve) if htlc.id >= self.get_channel().next_remote_htlc_id => {}
            Err(reason) => {
                self.refuse_forward(htlc.id, reason);
                self.node.client.abandon_htlc(self.handle.slot, htlc.id);
                self.resolutions
                    .insert(htlc.id, Resolution::Fail(Evidence::Certified));
            }
        }
        result.ok()
    }

    /// Counts a refusal of the forward of `htlc_id`, and gives it a failure reason unless it has one.
    pub(super) fn refuse_forward(&self, htlc_id: u64, refusal: HtlcRefusal) {
        self.record_refusal(refusal);
        self.set_first_failure(htlc_id, Failure::new(select_failure_code(refusal)));
    }

    /// Adds the outgoing channel's `channel_update` to a `failure` whose code has one.
    fn set_first_failure(&self, htlc_id: u64, mut failure: Failure) {
        if self
            .handle
            .shared
            .lock()
            .failure_reasons
            .contains_key(&htlc_id)
        {
            return;
        }
        if failure.code.has_update()
            && let Some(outgoing) = self.find_outgoing_channel(htlc_id)
        {
            let timestamp = self.node.client.get_time_s() as u32;
            let update = outgoing.build_update(&self.node, outgoing.alias, timestamp);
            failure.channel_update = Some(Box::new(update));
        }
        (self.handle.shared.lock().failure_reasons.entry(htlc_id))
            .or_insert(FailureReason::Plain(failure));
    }

    fn find_outgoing_channel(&self, htlc_id: u64) -> Option<Arc<ChannelHandle>> {
        let registry = &self.node.registry;
        match self.step_metadata.onions.instructions.get(&htlc_id) {
            Some(Instruction::Forward(payload, _)) => {
                registry.find_by_alias(payload.short_channel_id)
            }
            _ => registry.find_by_slot(self.circuits.get(&htlc_id)?.circuit?.slot),
        }
    }

    /// Drops the circuits that a step which was not accepted has left for the peer's new HTLCs. After a
    /// reconnection, the peer can give their ids to other HTLCs.
    pub(super) fn drop_unheld_circuits(&mut self) {
        let unheld = (self.circuits).split_off(&get_channel(&self.state).next_remote_htlc_id);
        for circuit in unheld.into_values().filter_map(|entry| entry.circuit) {
            if let Some(outgoing) = self.node.registry.find_by_slot(circuit.slot) {
                outgoing.drop_offer_id(circuit.offer_id);
            }
        }
    }

    fn allocate_circuit(
        &self,
        htlc: &Htlc,
        instruction: Instruction,
    ) -> Result<PaymentCircuit, HtlcRefusal> {
        let ForwardPayload {
            short_channel_id,
            amount_msat,
            cltv_expiry,
        } = match instruction {
            Instruction::Forward(payload, _) => payload,
            Instruction::Overloaded {
                has_timed_out: true,
            } => return Err(HtlcRefusal::AdmissionTimeout),
            Instruction::Overloaded { .. } => return Err(HtlcRefusal::SlowSteps),
            Instruction::Fail(_) | Instruction::Malformed { .. } => {
                return Err(HtlcRefusal::InvalidPacket);
            }
        };
        // A step that was not accepted has left its circuit behind.
        if let Some(circuit) = self.circuits.get(&htlc.id).and_then(|entry| entry.circuit) {
            return Ok(circuit);
        }
        if self.has_admission_timed_out(htlc.id) {
            return Err(HtlcRefusal::AdmissionTimeout);
        }
        if let Some(reason) = self.node.find_htlc_overload() {
            return Err(reason);
        }
        let outgoing = (self.node.registry.find_by_alias(short_channel_id))
            .ok_or(HtlcRefusal::UnknownChannel)?;
        let refuse = |refusal, code, data: &[u8]| {
            self.set_first_failure(htlc.id, Failure::with_data(code, data));
            Err(refusal)
        };
        let refuse_fee = |refusal| {
            refuse(
                refusal,
                FailureCode::FEE_INSUFFICIENT,
                &htlc.amount_msat.to_be_bytes(),
            )
        };
        if amount_msat > htlc.amount_msat {
            return refuse_fee(HtlcRefusal::Uncovered);
        }
        if htlc.cltv_expiry.saturating_sub(cltv_expiry) < get_expiry_gap_blocks(&self.node) {
            let code = FailureCode::INCORRECT_CLTV_EXPIRY;
            return refuse(HtlcRefusal::Uncovered, code, &cltv_expiry.to_be_bytes());
        }
        match check_offer_expiry(&self.node, cltv_expiry) {
            Err(refusal @ HtlcRefusal::InvalidExpiry) => {
                return match is_expiry_too_soon(&self.node, cltv_expiry) {
                    true => refuse(refusal, FailureCode::EXPIRY_TOO_SOON, &[]),
                    false => refuse(refusal, FailureCode::EXPIRY_TOO_FAR, &[]),
                };
            }
            result => result?,
        }
        if outgoing.is_ending() {
            return refuse(
                HtlcRefusal::ChannelNotReady,
                FailureCode::PERMANENT_CHANNEL_FAILURE,
                &[],
            );
        }
        let remote_config = &outgoing.setup.context.parameters().remote_config;
        if amount_msat < remote_config.htlc_minimum_msat.max(1) {
            let code = FailureCode::AMOUNT_BELOW_MINIMUM;
            return refuse(
                HtlcRefusal::OfferCancelled,
                code,
                &amount_msat.to_be_bytes(),
            );
        }
        self.check_unclaimable_forwards(amount_msat)?;
        if [self.handle.slot, outgoing.slot]
            .into_iter()
            .any(|slot| self.lacks_confirmations(slot))
        {
            return Err(HtlcRefusal::ChannelNotReady);
        }
        let fee_msat = htlc.amount_msat - amount_msat;
        if !(self.node.fee_policies).is_fee_sufficient(outgoing.id, amount_msat, fee_msat) {
            return refuse_fee(HtlcRefusal::FeeInsufficient);
        }
        if exceeds_value_at_risk(get_channel(&outgoing.get_state()), amount_msat) {
            return Err(HtlcRefusal::OfferCancelled);
        }
        (self
            .node
            .client
            .request_forward_allowance(&self.state, htlc, outgoing.slot))
        .map_err(|error| match error {
            ClientError::Rejected(refusal) => HtlcRefusal::from_rejection(&refusal),
            _ => HtlcRefusal::ChannelNotReady,
        })?;
        Ok(PaymentCircuit {
            slot: outgoing.slot,
            offer_id: outgoing.allocate_offer_id()?,
            amount_msat,
            cltv_expiry,
        })
    }

    /// Tells whether the funding of `slot` is confirmed below `confirmation_depth`, as after an amendment.
    fn lacks_confirmations(&self, slot: Slot) -> bool {
        let client = &self.node.client;
        let funding = client.get_state(slot).and_then(|state| {
            let outpoint = state.channel.as_ref()?.parameters().funding_outpoint;
            self.node
                .chain_tracker
                .get_unspent_output(&outpoint)
                .into_found()
        });
        funding.is_some_and(|output| output.depth < client.get_settings().limits.confirmation_depth)
    }

    /// Bounds this channel's forwards that are not worth claiming at the current feerate, with a new
    /// one of `amount_msat`. A close loses them like dust.
    fn check_unclaimable_forwards(&self, amount_msat: u64) -> Result<(), HtlcRefusal> {
        let limits = &self.node.client.get_settings().limits;
        let min_claimable_sat =
            limits.compute_min_claimable_sat(self.node.chain_tracker.get_feerate());
        let threshold_sat = min_claimable_sat.saturating_mul(CLAIMABLE_THRESHOLD_PERCENT) / 100;
        let is_unclaimable = |amount_msat: &u64| amount_msat / 1000 < threshold_sat;
        let circuits = self.circuits.values().filter_map(|entry| entry.circuit);
        let amounts = circuits
            .map(|circuit| circuit.amount_msat)
            .filter(is_unclaimable);
        if is_unclaimable(&amount_msat)
            && (amount_msat + amounts.sum::<u64>()).div_ceil(1000) > limits.max_dust_exposure_sat
        {
            return Err(HtlcRefusal::DustExposure);
        }
        Ok(())
    }

    pub(super) fn receive_outcome(&mut self, htlc_id: u64, outcome: Outcome) {
        if self
            .get_channel()
            .find_htlc(Side::Remote, htlc_id)
            .is_none_or(|live| live.removal.is_some())
        {
            return;
        }
        if matches!(outcome, Outcome::Released(..)) {
            self.node.client.abandon_htlc(self.handle.slot, htlc_id);
            self.discard_unfounded_reason(htlc_id);
            self.blame_outgoing_channel(htlc_id);
        }
        match outcome {
            Outcome::Fulfilled(preimage) => drop(
                self.resolutions
                    .insert(htlc_id, Resolution::Fulfill(preimage)),
            ),
            Outcome::Released(evidence) => {
                let failure = Resolution::Fail(evidence);
                let resolution = self.resolutions.entry(htlc_id).or_insert(failure);
                // The charge of a write-off loses its validity, and other evidence does not.
                if matches!(resolution, Resolution::Fail(_)) && evidence != Evidence::WriteOff {
                    *resolution = failure;
                }
            }
            // Only a payment has this outcome.
            Outcome::Forgotten => {}
        }
    }

    /// Gives a released forward a failure reason, unless the next peer has.
    fn blame_outgoing_channel(&self, htlc_id: u64) {
        let Some(circuit) = self.circuits.get(&htlc_id).and_then(|entry| entry.circuit) else {
            return;
        };
        let outgoing = self.node.registry.find_by_slot(circuit.slot);
        let code = match outgoing.is_none_or(|outgoing| outgoing.is_ending()) {
            true => FailureCode::PERMANENT_CHANNEL_FAILURE,
            false => FailureCode::TEMPORARY_CHANNEL_FAILURE,
        };
        self.set_first_failure(htlc_id, Failure::new(code));
    }

    /// An unrouted HTLC of an earlier process can be a forward whose instruction is lost. The payee's
    /// permanent failure would stop its sender from trying another circuit.
    fn discard_unfounded_reason(&self, htlc_id: u64) {
        if htlc_id < self.first_received_htlc_id
            && (self.circuits.get(&htlc_id)).is_some_and(|entry| entry.circuit.is_none())
            && let Entry::Occupied(reason) =
                self.handle.shared.lock().failure_reasons.entry(htlc_id)
            && matches!(reason.get(), FailureReason::Plain(failure) if failure.code == FailureCode::INCORRECT_OR_UNKNOWN_PAYMENT_DETAILS)
        {
            reason.remove();
        }
    }

    /// Removes from the queues what the state covers, and starts what it allows.
    pub(super) fn reconcile_queues(&mut self) {
        self.upgrade_plain_routing();
        let state = self.state.clone();
        let channel = get_channel(&state);
        let all_htlcs = channel.htlcs.iter().chain(&channel.replaced_htlcs);
        let incoming: HashMap<u64, &LiveHtlc> = all_htlcs
            .filter(|live| live.htlc.offerer == Side::Remote)
            .map(|live| (live.htlc.id, live))
            .collect();

        let registry = &self.node.registry;
        self.circuits.retain(|id, entry| {
            let is_current = incoming
                .get(id)
                .is_some_and(|live| live.get_circuit() == entry.circuit);
            if !is_current
                && let Some(circuit) = entry.circuit
                && let Some(outgoing) = registry.find_by_slot(circuit.slot)
            {
                outgoing.drop_offer_id(circuit.offer_id);
            }
            is_current
        });
        self.resolutions
            .retain(|id, _| incoming.get(id).is_some_and(|live| live.removal.is_none()));
        for live in channel
            .htlcs
            .iter()
            .filter(|live| live.htlc.offerer == Side::Remote)
        {
            self.dispatch_incoming(live, channel.is_irrevocable(live));
        }

        self.reconcile_onions(|id| incoming.get(&id).map(|live| live.get_circuit()));
        let taken: Vec<_> = self
            .offers
            .extract_if(.., |queued| {
                !channel.offer_ids.is_unused(queued.offer.circuit.offer_id)
            })
            .collect();
        taken.iter().for_each(|queued| {
            self.report_known_outcome(queued.offer.circuit.offer_id, queued.offer.backing)
        });
    }

    /// Retains the offer id of an incoming HTLC and, once it is irrevocable, passes it on.
    fn dispatch_incoming(&mut self, live: &LiveHtlc, is_irrevocable: bool) {
        let (htlc, circuit) = (&live.htlc, live.get_circuit());
        if self
            .circuits
            .get(&htlc.id)
            .is_some_and(|entry| entry.is_dispatched)
        {
            return;
        }
        let incoming_htlc_id = IncomingHtlcId {
            slot: self.handle.slot,
            htlc_id: htlc.id,
        };
        let instruction = self.step_metadata.onions.instructions.get(&htlc.id);
        let is_due = is_irrevocable && live.removal.is_none();
        if let Some(circuit) = circuit {
            self.circuits.insert(
                htlc.id,
                CircuitEntry {
                    circuit: Some(circuit),
                    is_dispatched: is_due,
                },
            );
            let Some(outgoing) = self.node.registry.find_by_slot(circuit.slot) else {
                return;
            };
            outgoing.retain_offer_id(circuit.offer_id);
            if is_due {
                let onion = match instruction {
                    Some(Instruction::Forward(_, onion)) => Some(onion.clone()),
                    _ => None,
                };
                let offer = Offer {
                    circuit,
                    backing: Backing::Forward(incoming_htlc_id),
                    payment_hash: htlc.payment_hash,
                    onion,
                };
                send_backed_offer(
                    &self.node.client,
                    outgoing,
                    incoming_htlc_id,
                    Box::new(offer),
                );
            }
        } else if is_due && instruction.is_none() && !self.resolutions.contains_key(&htlc.id) {
            self.circuits.insert(
                htlc.id,
                CircuitEntry {
                    circuit: None,
                    is_dispatched: true,
                },
            );
            // Outdated step metadata can have the payload of another HTLC with this id.
            let payload = (self.step_metadata.onions.final_payloads.get(&htlc.id))
                .filter(|payload| payload.amount_msat <= htlc.amount_msat);
            crate::invoices::receive_part(&self.node, &self.state, htlc, payload);
        }
    }

    /// Lets the outgoing channels cancel or forget the offer ids of a channel that fails no more HTLCs.
    pub(super) fn drop_all_offer_ids(&mut self) {
        for (htlc_id, entry) in std::mem::take(&mut self.circuits) {
            let Some(circuit) = entry.circuit else {
                continue;
            };
            if let Some(live) = self.get_channel().find_htlc(Side::Remote, htlc_id) {
                cancel_offer_id(&self.node, self.handle.slot, live, circuit);
            }
            if let Some(outgoing) = self.node.registry.find_by_slot(circuit.slot) {
                outgoing.drop_offer_id(circuit.offer_id);
            }
        }
    }
}

/// The outgoing half.
impl ChannelTask {
    pub(super) fn receive_offer(&mut self, offer: Offer) {
        let offer_id = offer.circuit.offer_id;
        if !self.get_channel().offer_ids.is_unused(offer_id) {
            self.report_known_outcome(offer_id, offer.backing);
        } else if self
            .offers
            .iter()
            .all(|queued| queued.offer.circuit.offer_id != offer_id)
        {
            self.offers.push(QueuedOffer {
                offer,
                deadline: Instant::now() + OFFER_TIMEOUT,
            });
        }
    }

    /// Reports what the state has on a used offer id, unless its HTLC is still pending.
    fn report_known_outcome(&self, offer_id: OfferId, backing: Backing) {
        let channel = self.get_channel();
        let outcome = if let Some(live) = channel.find_offered_htlc(offer_id) {
            let Some((lnquorum_protocol::Outcome::Fulfilled(preimage), _)) = live.removal else {
                return;
            };
            Outcome::Fulfilled(preimage)
        } else if let Some(fulfillment) = channel
            .offer_ids
            .fulfilled
            .iter()
            .find(|fulfillment| fulfillment.offer_id == offer_id)
        {
            Outcome::Fulfilled(fulfillment.preimage)
        } else if let Some(&preimage) = self.step_metadata.payment_preimages.get(&offer_id) {
            Outcome::Fulfilled(preimage)
        } else if channel.offer_ids.released.contains(&offer_id)
            || matches!(backing, Backing::Forward(_))
        {
            Outcome::Released(Evidence::Certified)
        } else {
            Outcome::Forgotten
        };
        self.node
            .report_outcome(self.handle.slot, offer_id, backing, outcome);
    }

    /// Repeats the stored preimages, which a closed incoming channel does not ask for.
    pub(super) fn report_stored_outcomes(&self) {
        for fulfillment in &self.get_channel().offer_ids.fulfilled {
            self.node.report_outcome(
                self.handle.slot,
                fulfillment.offer_id,
                Backing::Forward(fulfillment.incoming_htlc_id),
                Outcome::Fulfilled(fulfillment.preimage),
            );
        }
    }

    /// Reports each offered HTLC of `previous` that has left the state, unless its fulfillment was
    /// known. The two states can be any number of steps apart.
    pub(super) fn report_finished_htlcs(&self, previous: &Channel) {
        let live_offer_ids: HashSet<_> =
            (iter_offered_htlcs(self.get_channel()).map(|(_, (offer_id, _))| offer_id)).collect();
        for (live, (offer_id, backing)) in iter_offered_htlcs(previous) {
            if live_offer_ids.contains(&offer_id) || live.is_fulfilled() {
                continue;
            }
            if live.removal.is_some() || previous.replaced_htlcs.contains(live) {
                let outcome = Outcome::Released(Evidence::Certified);
                (self.node).report_outcome(self.handle.slot, offer_id, backing, outcome);
            } else {
                self.report_known_outcome(offer_id, backing);
            }
        }
    }

    /// Builds a minimum-value HTLC that nobody can claim.
    pub(super) fn build_padding_htlc(&self) -> Option<Offer> {
        // The other half of the limit is for voters whose ledger views lag.
        let max_distance_blocks = self
            .node
            .client
            .get_settings()
            .limits
            .max_expiry_distance_blocks;
        let height = self.node.client.get_highest_height()?;
        let cltv_expiry = height + PADDING_HTLC_EXPIRY_BLOCKS.min(max_distance_blocks / 2);
        let mut shared = self.handle.shared.lock();
        let offer_id = shared.next_offer_id;
        shared.next_offer_id += 1;
        let amount_msat = self
            .get_channel()
            .parameters()
            .remote_config
            .htlc_minimum_msat
            .max(1);
        let circuit = PaymentCircuit {
            slot: self.handle.slot,
            offer_id,
            amount_msat,
            cltv_expiry,
        };
        Some(Offer {
            circuit,
            backing: Backing::PaddingHtlc,
            payment_hash: PADDING_HTLC_PAYMENT_HASH,
            onion: None,
        })
    }

    pub(super) fn is_incoming_channel_closing(&self, backing: Backing) -> bool {
        matches!(backing, Backing::Forward(incoming_htlc_id) if self.node.registry.find_by_slot(incoming_htlc_id.slot).is_none_or(|incoming| incoming.is_closing()))
    }

    /// Lists the operations that shorten the offer id lists without removing evidence that a
    /// certified or pending step of another slot can still need.
    pub(super) fn list_cleanup_operations(&self, allows_ledger_evidence: bool) -> Vec<Operation> {
        if self.node.unrebuilt_slot_count.load(Ordering::SeqCst) > 0 {
            return Vec::new();
        }
        let offer_ids = &self.get_channel().offer_ids;
        let shared = self.handle.shared.lock();
        let is_unrouted = |offer_id: &u64| !shared.routed_offer_ids.contains(offer_id);
        let mut operations: Vec<_> = offer_ids
            .released
            .iter()
            .copied()
            .filter(is_unrouted)
            .map(Operation::ForgetRelease)
            .collect();
        let fulfillments: Vec<_> = offer_ids
            .fulfilled
            .iter()
            .filter(|fulfillment| is_unrouted(&fulfillment.offer_id))
            .collect();
        let first_routed = shared
            .routed_offer_ids
            .range(offer_ids.floor..)
            .copied()
            .find(|&offer_id| offer_ids.is_unused(offer_id));
        let floor = self
            .offers
            .iter()
            .map(|queued| queued.offer.circuit.offer_id)
            .fold(first_routed.unwrap_or(shared.next_offer_id), u64::min);
        drop(shared);
        if offer_ids.used.iter().any(|&offer_id| offer_id < floor) {
            operations.push(Operation::RaiseOfferIdFloor(floor));
        }
        operations.extend(fulfillments.into_iter().filter_map(|fulfillment| {
            let incoming = self
                .node
                .registry
                .find_by_slot(fulfillment.incoming_htlc_id.slot)?;
            let shared = incoming.shared.lock();
            let evidence = if get_channel(&shared.state)
                .is_incoming_finished(fulfillment.incoming_htlc_id.htlc_id)
            {
                Evidence::Certified
            } else {
                shared
                    .resolution_evidence
                    .filter(|_| allows_ledger_evidence)?
            };
            Some(Operation::ForgetPreimage {
                offer_id: fulfillment.offer_id,
                evidence,
            })
        }));
        operations
    }
}

/// Hands `offer` to `outgoing` once the forward of `incoming_htlc_id` has its budgets, so that no step of that
/// channel waits for them. If it gets none, `outgoing` cancels its offer id.
fn send_backed_offer(
    client: &Client,
    outgoing: Arc<ChannelHandle>,
    incoming_htlc_id: IncomingHtlcId,
    mut offer: Box<Offer>,
) {
    let (client, offer_id) = (client.clone(), offer.circuit.offer_id);
    if offer.onion.is_none() || client.is_forward_backed(incoming_htlc_id, offer_id) {
        return outgoing.send_input(Input::Offer(offer));
    }
    tokio::spawn(async move {
        if let Err(error) = client
            .obtain_forward_backing(incoming_htlc_id, offer_id)
            .await
        {
            tracing::debug!(incoming_htlc_id.slot, incoming_htlc_id.htlc_id, %error, "a forward gets no backing");
            let reason = match &error {
                _ if client.lacks_budget_statements() => HtlcRefusal::MissingStatements,
                ClientError::Rejected(refusal) => HtlcRefusal::from_rejection(refusal),
                _ => HtlcRefusal::NoQuorum,
            };
            (outgoing.shared.lock().cancellation_reasons).insert(offer_id, reason);
            offer.onion = None;
        }
        outgoing.send_input(Input::Offer(offer));
    });
}

/// Tells whether a circuit of `amount_msat` exceeds our balance in `channel`, with the HTLCs that we have
/// fulfilled. Nobody pays for a close for such a circuit, so only a step of `channel` can release it.
pub(super) fn exceeds_value_at_risk(channel: &Channel, amount_msat: u64) -> bool {
    let fulfilled = (channel.htlcs.iter())
        .filter(|live| live.htlc.offerer == Side::Remote && live.is_fulfilled());
    amount_msat
        > channel.local_balance_msat + fulfilled.map(|live| live.htlc.amount_msat).sum::<u64>()
}

/// Lists our HTLCs in any live commitment of `channel`, each with its offer id and backing.
fn iter_offered_htlcs(channel: &Channel) -> impl Iterator<Item = (&LiveHtlc, (OfferId, Backing))> {
    (channel.htlcs.iter().chain(&channel.replaced_htlcs))
        .filter_map(|live| Some((live, live.get_backing()?)))
}
