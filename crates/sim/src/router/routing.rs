//! What becomes of each incoming HTLC and of each offer.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use lnquorum_channel::wire::{Features, ONION_SIZE, OnionPacket, PeeledOnion};
use lnquorum_gateway::proto::route_change::Kind as Change;
use lnquorum_gateway::proto::update::Kind;
use lnquorum_gateway::proto::{self, backing};
use tokio::time::{Instant, timeout};
use tonic::{Code, Status};

use super::calls::call;
use super::channel::ChannelTask;
use super::conversion::{parse_bytes, wrap_update};
use super::{PeerId, Router};
use crate::Property;

const OFFER_TIMEOUT: Duration = Duration::from_secs(3);
const PAYMENT_PART_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_PART_EXPIRY_BLOCKS: u32 = 18;
const WRITE_OFF_BLOCKS: u32 = 8;
/// The default of `small_forward_sat`.
const MAX_WRITE_OFF_MSAT: u64 = 10_000_000;
const REFUSED_FAILURE_DELAY: Duration = Duration::from_secs(1);

/// The slot and the id of an incoming HTLC.
pub(super) type IncomingHtlcId = (u32, u64);

#[derive(Default)]
pub(super) struct Tables {
    pub features: BTreeMap<PeerId, Features>,
    pub reserved_slots: BTreeMap<u32, proto::ChannelKeys>,
    pub funding_inputs: Vec<proto::WalletInput>,
    /// By offer id. No two channels use the same one.
    pub offers: Vec<Offer>,
    pub decisions: BTreeMap<IncomingHtlcId, Decision>,
    pub invoices: BTreeMap<[u8; 32], Invoice>,
    /// The hashes of the payments that have a call in progress.
    pub running_payments: Vec<[u8; 32]>,
    /// By slot, the evidence of a close at depth.
    pub close_evidence: BTreeMap<u32, Vec<u8>>,
    /// By outpoint, the last `output_spent` event's transaction.
    pub reported_spends: BTreeMap<bitcoin::OutPoint, Vec<u8>>,
    /// By slot, when the failures that the gateway has refused are due again.
    failure_times: BTreeMap<u32, Instant>,
}

#[derive(Clone)]
pub(super) struct Offer {
    pub slot: u32,
    pub terms: proto::AddHtlc,
    pub onion: OnionPacket,
    pub stage: OfferStage,
    /// Whether its incoming HTLC or its payment no longer needs the offer id.
    pub is_unrouted: bool,
}

#[derive(Clone, PartialEq)]
pub(super) enum OfferStage {
    /// Its circuit is being recorded.
    Planned,
    Queued(Instant),
    /// Its offer id must be cancelled.
    Withdrawn,
    Offered,
    Fulfilled([u8; 32]),
    /// It has the evidence of a close, or no bytes.
    Released(Vec<u8>),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Decision {
    /// The call that routes it to this offer id has had no final answer.
    Routing(u64),
    /// It has the offer id.
    Forwarded(u64),
    /// A part of an invoice that waits for the others since this time.
    Waiting(Instant),
    Settling,
    Fulfill([u8; 32]),
    Fail,
}

pub(super) struct Invoice {
    pub preimage: [u8; 32],
    pub amount_msat: u64,
    /// The waiting parts with their amounts. `None` while it is being settled, and once it is paid.
    pub parts: Option<BTreeMap<IncomingHtlcId, u64>>,
}

impl Offer {
    pub fn build_circuit(&self) -> proto::Route {
        proto::Route {
            slot: self.slot,
            ticket: self.terms.backing.unwrap_or_default().ticket,
            amount_msat: self.terms.amount_msat,
            cltv_expiry: self.terms.cltv_expiry,
        }
    }
}

impl Router {
    /// Returns the new offer's offer id, which it also puts into `terms`.
    pub(super) fn plan_offer(
        &self,
        slot: u32,
        mut terms: proto::AddHtlc,
        onion: OnionPacket,
    ) -> u64 {
        let offers = &mut self.tables.borrow_mut().offers;
        let offer_id = offers.len() as u64;
        terms.backing.get_or_insert_default().ticket = offer_id;
        offers.push(Offer {
            slot,
            terms,
            onion,
            stage: OfferStage::Planned,
            is_unrouted: false,
        });
        offer_id
    }

    pub(super) fn get_offer(&self, offer_id: u64) -> Offer {
        self.tables.borrow().offers[offer_id as usize].clone()
    }

    /// A fulfillment is final.
    pub(super) fn set_stage(&self, offer_id: u64, stage: OfferStage) {
        let current = &mut self.tables.borrow_mut().offers[offer_id as usize].stage;
        if *current != stage && !matches!(current, OfferStage::Fulfilled(_)) {
            *current = stage;
            self.wake_channels();
        }
    }

    /// Returns the HTLC that gets a replaced commitment of `slot` revoked.
    pub(super) fn build_padding_htlc(&self, slot: u32) -> proto::Update {
        let terms = proto::AddHtlc {
            amount_msat: 1,
            payment_hash: b"lnquorum probe without preimage.".into(),
            cltv_expiry: self.simulation.ledger.get_height() + 144,
            backing: Some(proto::Backing {
                kind: backing::Kind::Probe.into(),
                ..Default::default()
            }),
        };
        wrap_update(Kind::Add(
            self.get_offer(self.plan_offer(slot, terms, OnionPacket::from_bytes(&[0; ONION_SIZE])))
                .terms,
        ))
    }

    /// Brings the offers of a channel to the stages that its `view` shows.
    pub(super) fn update_offers(&self, view: &proto::Channel) {
        for (offer_id, offer) in self.list_offers(view.slot) {
            let htlc = (view.htlcs.iter().chain(&view.replaced_htlcs))
                .find(|htlc| htlc.ticket == Some(offer_id));
            let removal = htlc
                .and_then(|htlc| htlc.removal.as_ref())
                .map(|removal| &removal.preimage);
            let stored = view
                .preimages
                .iter()
                .find(|stored| stored.ticket == offer_id);
            let preimage = (removal.filter(|preimage| !preimage.is_empty()))
                .or(stored.map(|stored| &stored.preimage));
            let stage = match (preimage, htlc, offer.stage) {
                (Some(preimage), ..) => OfferStage::Fulfilled(parse_bytes(preimage)),
                (.., OfferStage::Released(_)) => continue,
                (_, Some(_), _) => OfferStage::Offered,
                (.., OfferStage::Offered) => OfferStage::Released(Vec::new()),
                _ if view.released_tickets.contains(&offer_id) => OfferStage::Released(Vec::new()),
                _ => continue,
            };
            self.set_stage(offer_id, stage);
        }
    }

    pub(super) fn list_due_updates(
        &self,
        view: &proto::Channel,
        may_offer: bool,
    ) -> Vec<proto::Update> {
        let tables = self.tables.borrow();
        let may_fail = tables
            .failure_times
            .get(&view.slot)
            .is_none_or(|time| *time <= Instant::now());
        let removals = list_incoming_htlcs(view).filter_map(|htlc| {
            match tables.decisions.get(&(view.slot, htlc.id))? {
                Decision::Fulfill(preimage) => Some(Kind::Fulfill(proto::FulfillHtlc {
                    htlc_id: htlc.id,
                    preimage: preimage.into(),
                })),
                Decision::Fail if may_fail => Some(Kind::Fail(htlc.id)),
                _ => None,
            }
        });
        let offers = (tables.offers.iter())
            .filter(|offer| {
                may_offer && offer.slot == view.slot && matches!(offer.stage, OfferStage::Queued(_))
            })
            .map(|offer| Kind::Add(offer.terms.clone()));
        removals.chain(offers).map(wrap_update).collect()
    }

    /// Withdraws the offer `offer_id` or else all of `updates`, or delays their failures. Returns whether
    /// the next commitment differs.
    pub(super) fn refuse_updates(
        &self,
        slot: u32,
        offer_id: Option<u64>,
        updates: &[proto::Update],
    ) -> bool {
        let kinds = updates.iter().filter_map(|update| update.kind.as_ref());
        if offer_id.is_none() && kinds.clone().any(|kind| matches!(kind, Kind::Fail(_))) {
            (self.tables.borrow_mut().failure_times)
                .insert(slot, Instant::now() + REFUSED_FAILURE_DELAY);
            self.wake_channels();
            return true;
        }
        let offer_ids = kinds.filter_map(|kind| match kind {
            Kind::Add(add) => Some(add.backing?.ticket)
                .filter(|own| offer_id.is_none_or(|offer_id| offer_id == *own)),
            _ => None,
        });
        offer_ids
            .map(|offer_id| self.set_stage(offer_id, OfferStage::Withdrawn))
            .count()
            > 0
    }

    fn list_offers(&self, slot: u32) -> Vec<(u64, Offer)> {
        let offers = (0..).zip(self.tables.borrow().offers.clone());
        offers.filter(|(_, offer)| offer.slot == slot).collect()
    }

    fn decide(&self, incoming_htlc_id: IncomingHtlcId, decision: Decision) {
        self.tables
            .borrow_mut()
            .decisions
            .insert(incoming_htlc_id, decision);
        self.wake_channels();
    }

    fn add_invoice_part(
        self: &Rc<Self>,
        incoming_htlc_id: IncomingHtlcId,
        htlc: &proto::Htlc,
    ) -> Decision {
        let (tables, hash) = (
            &mut *self.tables.borrow_mut(),
            parse_bytes(&htlc.payment_hash),
        );
        let Some(Invoice {
            amount_msat,
            parts: open_parts @ Some(_),
            ..
        }) = tables.invoices.get_mut(&hash)
        else {
            return Decision::Fail;
        };
        let parts = open_parts.get_or_insert_default();
        parts.retain(|part, _| matches!(tables.decisions.get(part), Some(Decision::Waiting(_))));
        let total_msat = parts.values().sum::<u64>() + htlc.amount_msat;
        if total_msat > 2 * *amount_msat {
            return Decision::Fail;
        }
        parts.insert(incoming_htlc_id, htlc.amount_msat);
        if total_msat < *amount_msat {
            return Decision::Waiting(Instant::now());
        }
        let incoming_htlc_ids = Vec::from_iter(open_parts.take().unwrap_or_default().into_keys());
        (tables.decisions).extend(
            incoming_htlc_ids
                .iter()
                .map(|incoming_htlc_id| (*incoming_htlc_id, Decision::Settling)),
        );
        self.spawn(self.clone().settle_payment(hash, incoming_htlc_ids));
        Decision::Settling
    }

    async fn settle_payment(
        self: Rc<Self>,
        hash: [u8; 32],
        incoming_htlc_ids: Vec<IncomingHtlcId>,
    ) {
        let preimage = self.tables.borrow().invoices[&hash].preimage;
        let parts =
            (incoming_htlc_ids.iter()).map(|&(slot, htlc_id)| proto::PaymentPart { slot, htlc_id });
        let request = proto::SettlePaymentRequest {
            preimage: preimage.into(),
            parts: parts.collect(),
        };
        let decision = match call!(self, call_with_replay, settle_payment, request).await {
            Ok(_) => Decision::Fulfill(preimage),
            Err(_) => {
                (self.tables.borrow_mut().invoices.entry(hash))
                    .and_modify(|invoice| invoice.parts = Some(BTreeMap::new()));
                Decision::Fail
            }
        };
        incoming_htlc_ids
            .into_iter()
            .for_each(|incoming_htlc_id| self.decide(incoming_htlc_id, decision));
    }
}

impl ChannelTask {
    /// Makes the calls that the channel's HTLCs and offer ids need outside a commitment.
    pub async fn route_htlcs(&mut self) -> Result<(), Status> {
        for (offer_id, offer) in self.router.list_offers(self.slot) {
            self.follow_offer(offer_id, offer).await?;
        }
        for htlc in list_incoming_htlcs(&self.get_view()) {
            let incoming_htlc_id = (self.slot, htlc.id);
            let decision = self
                .router
                .tables
                .borrow()
                .decisions
                .get(&incoming_htlc_id)
                .copied();
            let next = match decision {
                None if self.handle.is_closing.get() => None,
                None => Some(self.receive_htlc(htlc).await?),
                Some(Decision::Routing(offer_id)) => {
                    Some(self.route_htlc(htlc.id, offer_id).await?)
                }
                Some(Decision::Forwarded(offer_id)) => self.follow_forward(htlc, offer_id).await?,
                Some(Decision::Waiting(since)) => {
                    let is_due = since.elapsed() > PAYMENT_PART_TIMEOUT
                        || self.handle.is_closing.get()
                        || htlc.cltv_expiry
                            <= self.router.simulation.ledger.get_height() + MIN_PART_EXPIRY_BLOCKS;
                    is_due.then_some(Decision::Fail)
                }
                Some(_) => None,
            };
            next.into_iter()
                .for_each(|next| self.router.decide(incoming_htlc_id, next));
        }
        Ok(())
    }

    async fn follow_offer(&mut self, offer_id: u64, offer: Offer) -> Result<(), Status> {
        let (router, view) = (self.router.clone(), self.get_view());
        let evidence = router
            .tables
            .borrow()
            .close_evidence
            .get(&self.slot)
            .cloned();
        let backing = offer.terms.backing.unwrap_or_default();
        let is_incoming_htlc_settled = || {
            let incoming = router
                .list_channels()
                .into_iter()
                .find(|handle| handle.slot == backing.source_slot);
            incoming.is_some_and(|handle| {
                (handle.view.borrow().htlcs.iter())
                    .all(|htlc| htlc.is_offered || htlc.id != backing.source_htlc_id)
            })
        };
        let change = match (offer.stage, evidence) {
            (OfferStage::Queued(_) | OfferStage::Withdrawn, Some(evidence)) => {
                router.set_stage(offer_id, OfferStage::Released(evidence));
                return Ok(());
            }
            _ if self.handle.is_closing.get() => return Ok(()),
            (OfferStage::Queued(since), _) if since.elapsed() > OFFER_TIMEOUT => {
                router.set_stage(offer_id, OfferStage::Withdrawn);
                return Ok(());
            }
            (OfferStage::Withdrawn, _) => Change::CancelTicket(offer_id),
            _ if !router.forgets_offer_ids => return Ok(()),
            _ if offer.is_unrouted && view.released_tickets.contains(&offer_id) => {
                Change::ForgetRelease(offer_id)
            }
            _ if view
                .preimages
                .iter()
                .any(|stored| stored.ticket == offer_id)
                && is_incoming_htlc_settled() =>
            {
                Change::ForgetPreimage(proto::Resolution {
                    id: offer_id,
                    ..Default::default()
                })
            }
            _ => return Ok(()),
        };
        self.attempt_circuit_change(change).await.map(drop)
    }

    /// The gateway alone checks a forward's amount and expiry.
    async fn receive_htlc(&mut self, htlc: &proto::Htlc) -> Result<Decision, Status> {
        let router = self.router.clone();
        let peel =
            |onion: &OnionPacket| onion.peel(&router.node_key, &parse_bytes(&htlc.payment_hash));
        let (payload, onion) = match self.onions.get(&htlc.id).map(peel) {
            Some(Ok(PeeledOnion::Forward(payload, onion))) => (payload, onion),
            Some(Ok(PeeledOnion::Final(_))) => {
                return Ok(router.add_invoice_part((self.slot, htlc.id), htlc));
            }
            Some(Err(_)) | None => return Ok(Decision::Fail),
        };
        let outgoing = (router.list_channels().into_iter())
            .find(|handle| handle.alias == payload.short_channel_id);
        let Some(outgoing) = outgoing.filter(|outgoing| outgoing.is_usable.get()) else {
            return Ok(Decision::Fail);
        };
        let terms = proto::AddHtlc {
            amount_msat: payload.amount_msat,
            payment_hash: htlc.payment_hash.clone(),
            cltv_expiry: payload.cltv_expiry,
            backing: Some(proto::Backing {
                kind: backing::Kind::Forward.into(),
                ticket: 0,
                source_slot: self.slot,
                source_htlc_id: htlc.id,
            }),
        };
        let offer_id = router.plan_offer(outgoing.slot, terms, onion);
        self.route_htlc(htlc.id, offer_id).await
    }

    /// Gives the channel's other calls a turn while the gateway answers `UNAVAILABLE`.
    async fn route_htlc(&mut self, htlc_id: u64, offer_id: u64) -> Result<Decision, Status> {
        let router = self.router.clone();
        let request = self.build_circuit_request(Change::RouteHtlc(proto::RouteHtlc {
            htlc_id,
            route: Some(router.get_offer(offer_id).build_circuit()),
        }));
        let call = call!(router, call_with_replay, update_routes, request);
        let Ok(result) = timeout(OFFER_TIMEOUT, call).await else {
            return Ok(Decision::Routing(offer_id));
        };
        match result {
            Ok(view) => {
                self.set_view(view);
                router.set_stage(offer_id, OfferStage::Queued(Instant::now()));
                Ok(Decision::Forwarded(offer_id))
            }
            Err(status) => {
                router.set_stage(offer_id, OfferStage::Withdrawn);
                router.decide((self.slot, htlc_id), Decision::Fail);
                match status.code() {
                    Code::Aborted => Err(status),
                    _ => Ok(Decision::Fail),
                }
            }
        }
    }

    async fn follow_forward(
        &mut self,
        htlc: &proto::Htlc,
        offer_id: u64,
    ) -> Result<Option<Decision>, Status> {
        let router = self.router.clone();
        let is_due = htlc.cltv_expiry <= router.simulation.ledger.get_height() + WRITE_OFF_BLOCKS;
        let offer = router.get_offer(offer_id);
        let change = match offer.stage {
            OfferStage::Fulfilled(preimage) => {
                let request = proto::RecordPreimageRequest {
                    slot: self.slot,
                    preimage: preimage.into(),
                    htlc_id: Some(htlc.id),
                };
                call!(router, call_with_replay, record_preimage, request)
                    .await
                    .ok();
                return Ok(Some(Decision::Fulfill(preimage)));
            }
            _ if self.handle.is_closing.get() => return Ok(None),
            OfferStage::Released(confirmed_commitment_point) => {
                Change::UnrouteHtlc(proto::Resolution {
                    id: htlc.id,
                    confirmed_commitment_point,
                })
            }
            _ if is_due && offer.terms.amount_msat < MAX_WRITE_OFF_MSAT => {
                Change::WriteOffHtlc(htlc.id)
            }
            _ => return Ok(None),
        };
        let is_unrouted = self.attempt_circuit_change(change).await?;
        router.tables.borrow_mut().offers[offer_id as usize].is_unrouted = is_unrouted;
        Ok(is_unrouted.then_some(Decision::Fail))
    }

    /// Returns whether `change` has taken effect. Otherwise a later pass repeats it.
    async fn attempt_circuit_change(&mut self, change: Change) -> Result<bool, Status> {
        // A slow caller makes the call of an earlier gateway's event at a later one.
        if self
            .router
            .simulation
            .draw_bool(self.router.delay_probability)
        {
            return Ok(false);
        }
        let is_fail_back = matches!(change, Change::UnrouteHtlc(_) | Change::WriteOffHtlc(_));
        let written_off_id = match change {
            Change::WriteOffHtlc(htlc_id) => Some(htlc_id),
            _ => None,
        };
        match call!(
            self.router,
            call_once,
            update_routes,
            self.build_circuit_request(change)
        )
        .await
        {
            Ok(view) => {
                self.set_view(view);
                Ok(true)
            }
            Err(status) if status.code() == Code::Aborted => Err(status),
            Err(status) => {
                if let Some(htlc_id) = written_off_id
                    && status.code() == Code::FailedPrecondition
                    && self.adopt_recorded_preimage(htlc_id).await?
                {
                    return Ok(false);
                }
                // The caller would drop the fail-back, and the peer would have to close.
                (self.router.simulation).record_result(Property::Answer.require(
                    !is_fail_back || status.code() == Code::Unavailable,
                    format_args!(
                        "a valid fail-back was refused for good: {}",
                        status.message()
                    ),
                ));
                Ok(false)
            }
        }
    }

    /// Marks the forward of the incoming HTLC `htlc_id` as fulfilled if `GetChannel` has its preimage,
    /// for which the gateway refuses a write-off. Returns whether it has.
    async fn adopt_recorded_preimage(&mut self, htlc_id: u64) -> Result<bool, Status> {
        self.refresh_view().await?;
        let fulfillment = (self.handle.view.borrow().htlcs.iter())
            .find(|htlc| !htlc.is_offered && htlc.id == htlc_id)
            .and_then(|htlc| htlc.route.zip(htlc.recorded_preimage[..].try_into().ok()));
        if let Some((circuit, preimage)) = fulfillment {
            (self.router).set_stage(circuit.ticket, OfferStage::Fulfilled(preimage));
        }
        Ok(fulfillment.is_some())
    }

    fn build_circuit_request(&self, change: Change) -> proto::UpdateRoutesRequest {
        proto::UpdateRoutesRequest {
            slot: self.slot,
            changes: vec![proto::RouteChange { kind: Some(change) }],
        }
    }
}

/// Lists the irrevocable incoming HTLCs that no commitment has removed.
fn list_incoming_htlcs(view: &proto::Channel) -> impl Iterator<Item = &proto::Htlc> {
    (view.htlcs.iter())
        .filter(|htlc| !htlc.is_offered && htlc.is_irrevocable && !htlc.is_being_removed)
}
