//! Routes whose ticket the outgoing channel has not used.
//!
//! Devices may have signed such a forward in a step that no record shows, and a hostile node can
//! certify it at any later time. So the route counts as an offered HTLC of the outgoing channel.

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_protocol::{Route, Slot, SlotState, Ticket};

use crate::ChannelRecord;

/// The routes of all channels, by outgoing slot and ticket.
#[derive(Default)]
pub(super) struct RouteIndex {
    routes: BTreeMap<(Slot, Ticket), Route>,
}

impl RouteIndex {
    /// A ticket pays one forward, so routes that share it count once, with the largest amount and
    /// the earliest expiry.
    pub fn from_records<'a>(records: impl Iterator<Item = &'a ChannelRecord>) -> Self {
        let mut routes = BTreeMap::new();
        for record in records {
            let certified = record.state.list_routes().map(|(_, route)| route);
            for route in certified.chain(record.pending_routes.iter().copied()) {
                let merged = routes.entry((route.slot, route.ticket)).or_insert(route);
                merged.amount_msat = merged.amount_msat.max(route.amount_msat);
                merged.cltv_expiry = merged.cltv_expiry.min(route.cltv_expiry);
            }
        }
        Self { routes }
    }

    /// Lists the outgoing slot of each route with an expiry up to `max_expiry`.
    pub fn list_expiring_slots(&self, max_expiry: u32) -> impl Iterator<Item = Slot> {
        (self.routes.values())
            .filter(move |route| route.cltv_expiry <= max_expiry)
            .map(|route| route.slot)
    }

    /// Lists the routes into the channel of `record` whose ticket its certified state has not used.
    pub fn list_unused_routes(&self, record: &ChannelRecord) -> impl Iterator<Item = Route> {
        let SlotState { slot, channel, .. } = &*record.state;
        (self.routes.range((*slot, 0)..=(*slot, Ticket::MAX)))
            .map(|(_, route)| *route)
            .filter(move |route| {
                (channel.as_ref()).is_some_and(|channel| channel.tickets.is_unused(route.ticket))
            })
    }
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
