//! Routes whose ticket the outgoing channel has not used.
//!
//! Devices may have signed such a forward in a step that no record shows, and a hostile node can
//! certify it at any later time. So the route counts as an offered HTLC of the outgoing channel.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lnquorum_protocol::{Route, Slot, SlotState, Ticket};

use crate::ChannelRecord;

/// The outgoing slot, its ticket and the incoming slot.
type RouteKey = (Slot, Ticket, Slot);

/// The routes of all channels. A ticket pays one forward, so routes that share it count once, with
/// the largest amount and the earliest expiry.
#[derive(Default)]
pub(super) struct RouteIndex {
    routes: BTreeMap<RouteKey, Route>,
    keys_by_expiry: BTreeSet<(u32, RouteKey)>,
    keys_by_incoming_slot: BTreeMap<Slot, Vec<RouteKey>>,
}

impl RouteIndex {
    /// Replaces the routes out of `incoming_slot`.
    pub fn replace_routes(&mut self, incoming_slot: Slot, routes: impl Iterator<Item = Route>) {
        for key in (self.keys_by_incoming_slot.remove(&incoming_slot)).unwrap_or_default() {
            if let Some(route) = self.routes.remove(&key) {
                self.keys_by_expiry.remove(&(route.cltv_expiry, key));
            }
        }
        for route in merge_routes(routes) {
            let key = (route.slot, route.ticket, incoming_slot);
            self.routes.insert(key, route);
            self.keys_by_expiry.insert((route.cltv_expiry, key));
            (self.keys_by_incoming_slot.entry(incoming_slot).or_default()).push(key);
        }
    }

    /// Lists the outgoing slot of each route with an expiry up to `max_expiry`.
    pub fn list_expiring_slots(&self, max_expiry: u32) -> impl Iterator<Item = Slot> {
        (self.keys_by_expiry.iter())
            .take_while(move |(expiry, _)| *expiry <= max_expiry)
            .map(|&(_, (slot, ..))| slot)
    }

    /// Lists the routes into the channel of `record` whose ticket its certified state has not used.
    pub fn list_unused_routes(&self, record: &ChannelRecord) -> impl Iterator<Item = Route> {
        let SlotState { slot, channel, .. } = &*record.state;
        self.list_routes_into(*slot).filter(move |route| {
            (channel.as_ref()).is_some_and(|channel| channel.tickets.is_unused(route.ticket))
        })
    }

    fn list_routes_into(&self, slot: Slot) -> impl Iterator<Item = Route> {
        let keys = (slot, 0, 0)..=(slot, Ticket::MAX, Slot::MAX);
        merge_routes(self.routes.range(keys).map(|(_, route)| *route))
    }
}

/// Returns one route for each outgoing slot and ticket.
fn merge_routes(routes: impl Iterator<Item = Route>) -> impl Iterator<Item = Route> {
    let mut by_ticket = BTreeMap::new();
    for route in routes {
        let merged = by_ticket.entry((route.slot, route.ticket)).or_insert(route);
        merged.amount_msat = merged.amount_msat.max(route.amount_msat);
        merged.cltv_expiry = merged.cltv_expiry.min(route.cltv_expiry);
    }
    by_ticket.into_values()
}

/// Lists the routes that `pending_states` add to `certified`. A step with an invalid signature of
/// the peer gets no vote of an honest device, so its routes back nothing.
pub(super) fn list_pending_routes(
    certified: &SlotState,
    pending_states: &[Arc<SlotState>],
) -> Vec<Route> {
    let known_routes = Vec::from_iter(certified.list_routes().map(|(_, route)| route));
    let mut routes = Vec::new();
    for state in pending_states {
        let mut new_routes = (state.list_routes().map(|(_, route)| route))
            .filter(|route| !known_routes.contains(route))
            .peekable();
        if new_routes.peek().is_some()
            && (state.get_local_commitment(certified.get_next_local_number()))
                .is_none_or(|held| held.check_signatures(state).is_ok())
        {
            routes.extend(new_routes);
        }
    }
    routes
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_route(amount_msat: u64, cltv_expiry: u32) -> Route {
        Route {
            slot: 9,
            ticket: 0,
            amount_msat,
            cltv_expiry,
        }
    }

    #[test]
    fn shared_ticket_keeps_the_routes_of_the_incoming_slots_that_are_not_replaced() {
        let mut index = RouteIndex::default();
        index.replace_routes(1, [build_route(10, 200), build_route(30, 300)].into_iter());
        index.replace_routes(2, [build_route(20, 100)].into_iter());
        assert!(index.list_routes_into(9).eq([build_route(30, 100)]));
        assert!(index.list_expiring_slots(100).eq([9]));

        index.replace_routes(2, std::iter::empty());
        assert!(index.list_routes_into(9).eq([build_route(30, 200)]));
        assert_eq!(index.list_expiring_slots(199).count(), 0);
        assert!(index.list_expiring_slots(200).eq([9]));

        index.replace_routes(1, std::iter::empty());
        assert_eq!(index.list_routes_into(9).count(), 0);
        assert_eq!(index.list_expiring_slots(u32::MAX).count(), 0);
    }
}
