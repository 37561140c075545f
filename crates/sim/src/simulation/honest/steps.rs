//! The next step of an honest node, as a function of the certified states, so that it survives
//! the loss of the node's memory.

use lnquorum_channel::Side;
use lnquorum_protocol::{
    Backing, Channel, Evidence, LocalUpdate, Operation, RemoteUpdate, Route, Slot, Source, Stage,
    Update,
};

use crate::script::{build_add, build_preimage};

const INCOMING_EXPIRY: u32 = 1000;
const OUTGOING_EXPIRY: u32 = 900;

/// A payment that a peer sends through the node. Its index among the peer's payments is its HTLC
/// id and its ticket.
#[derive(Clone, Copy)]
pub(super) struct Payment {
    pub id: u64,
    pub amount_msat: u64,
    pub is_fulfilled: bool,
}

/// One channel, seen together with the other.
pub(super) struct ChannelPair<'a> {
    pub channel: &'a Channel,
    /// What this channel's peer sends.
    pub payments: &'a [Payment],
    pub other_slot: Slot,
    pub other: &'a Channel,
    pub other_payments: &'a [Payment],
}

impl ChannelPair<'_> {
    /// Lists the peer's next payment, and its answers to our HTLCs.
    pub fn list_remote_updates(&self) -> Vec<RemoteUpdate> {
        let next_payment = self.payments.get(self.channel.next_remote_htlc_id as usize);
        let addition = next_payment
            .map(|payment| build_add(payment.id, payment.amount_msat, INCOMING_EXPIRY, ()));
        let committed = self
            .channel
            .htlcs
            .iter()
            .filter(|live| live.stage == Stage::Committed && live.removal.is_none());
        let removals = committed.filter_map(|live| {
            let (payment, htlc_id) = (
                self.other_payments[live.get_backing()?.0 as usize],
                live.htlc.id,
            );
            Some(match payment.is_fulfilled {
                true => Update::Fulfill {
                    htlc_id,
                    preimage: build_preimage(payment.id),
                },
                false => Update::Fail { htlc_id },
            })
        });
        removals.chain(addition).collect()
    }

    /// Lists the forwards that are routed here, and the answers to the peer's HTLCs.
    pub fn list_local_updates(&self) -> Vec<LocalUpdate> {
        let mut updates = Vec::new();
        for live in self
            .other
            .htlcs
            .iter()
            .filter(|live| self.other.is_irrevocable(live))
        {
            if let Some(route) = live
                .get_route()
                .filter(|route| self.channel.tickets.is_unused(route.ticket))
            {
                let backing = Backing::Forward(Source {
                    slot: self.other_slot,
                    htlc_id: live.htlc.id,
                });
                let id = self.other_payments[route.ticket as usize].id;
                updates.push(build_add(
                    id,
                    route.amount_msat,
                    route.cltv_expiry,
                    (route.ticket, backing),
                ));
            }
        }
        for (htlc_id, route) in self.list_open_incoming() {
            let tickets = &self.other.tickets;
            if let Some(fulfillment) = tickets
                .fulfilled
                .iter()
                .find(|fulfillment| fulfillment.ticket == htlc_id)
            {
                updates.push(Update::Fulfill {
                    htlc_id,
                    preimage: fulfillment.preimage,
                });
            } else if route.is_none() && tickets.released.contains(&htlc_id) {
                updates.push(Update::Fail { htlc_id });
            }
        }
        updates
    }

    /// Lists the changes to routes and stored preimages that are due.
    pub fn list_route_operations(&self) -> Vec<Operation> {
        let evidence = Evidence::Certified;
        let routes = self.list_open_incoming().filter_map(|(htlc_id, route)| {
            let ticket = htlc_id;
            match route {
                None if self.other.tickets.is_unused(ticket) => {
                    let amount_msat = self.payments[htlc_id as usize].amount_msat;
                    let route = Route {
                        slot: self.other_slot,
                        ticket,
                        amount_msat,
                        cltv_expiry: OUTGOING_EXPIRY,
                    };
                    Some(Operation::RouteHtlc { htlc_id, route })
                }
                Some(_) if self.other.tickets.released.contains(&ticket) => {
                    Some(Operation::UnrouteHtlc { htlc_id, evidence })
                }
                _ => None,
            }
        });
        let settled = self
            .channel
            .tickets
            .fulfilled
            .iter()
            .filter(|fulfillment| self.other.is_incoming_finished(fulfillment.source.htlc_id));
        routes
            .chain(settled.map(|fulfillment| Operation::ForgetPreimage {
                ticket: fulfillment.ticket,
                evidence,
            }))
            .collect()
    }

    /// Tells whether the peer has sent all its payments, and nothing is left of any.
    pub fn is_finished(&self) -> bool {
        self.channel.next_remote_htlc_id == self.payments.len() as u64
            && self.channel.htlcs.is_empty()
            && self.channel.tickets.fulfilled.is_empty()
    }

    /// Lists the irrevocable incoming HTLCs that have no answer, with their routes.
    fn list_open_incoming(&self) -> impl Iterator<Item = (u64, Option<Route>)> {
        let htlcs = self.channel.htlcs.iter();
        htlcs
            .filter(|live| {
                live.htlc.offerer == Side::Remote
                    && self.channel.is_irrevocable(live)
                    && live.removal.is_none()
            })
            .map(|live| (live.htlc.id, live.get_route()))
    }
}
