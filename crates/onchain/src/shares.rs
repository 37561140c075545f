//! The part of the fee reserve that a watchtower sets aside for each channel.
//!
//! A hostile node can report forwards that no device has signed, and a watchtower cannot tell them
//! from signed ones. But a device signs only while the reserve backs every allowance in the table.
//! So allowances get their shares in order of arrival, and no later one reduces an earlier share.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use lnquorum_channel::{Side, extract_preimage};
use lnquorum_client::SlotRecord;
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::{
    Allowance, Channel, Limits, Route, Slot, SlotState, compute_reserve_fee_sat,
};

use crate::ChannelRecord;

/// Each channel of a forward needs at most an anchor spend and an HTLC transaction.
const TRANSACTIONS_PER_SHARE: u64 = 2;

/// Amounts in sat, by allowance and by the channel whose transactions they pay for.
pub(super) type Amounts = BTreeMap<(Allowance, Slot), u64>;

/// The shares that the allowances in the voters' records need.
#[derive(Default)]
pub(super) struct ShareDemands {
    pub certified: Amounts,
    /// Of allowances in pending steps, which a device may not have counted.
    pub pending: Amounts,
    /// The part of both that is for an outgoing channel which need not time out the forward.
    pub settled: Amounts,
}

impl ShareDemands {
    pub fn from_records(records: &[SlotRecord], ledger: &dyn LedgerView, limits: &Limits) -> Self {
        let by_slot = BTreeMap::from_iter(records.iter().map(|record| (record.slot, record)));
        let certified_states = (records.iter()).filter_map(|record| record.certified.as_ref());
        let certified = collect_allowances(certified_states.map(|certified| &*certified.state));
        let pending_states = records.iter().flat_map(|record| &record.pending_states);
        let pending = &collect_allowances(pending_states.map(|state| &**state)) - &certified;
        let mut settled = Amounts::new();
        let [certified, pending] = [certified, pending].map(|allowances| {
            let mut demands = Amounts::new();
            for allowance in allowances {
                add_demands(
                    &mut demands,
                    &mut settled,
                    allowance,
                    &by_slot,
                    ledger,
                    limits,
                );
            }
            demands
        });
        Self {
            certified,
            pending,
            settled,
        }
    }
}

fn collect_allowances<'a>(states: impl Iterator<Item = &'a SlotState>) -> BTreeSet<Allowance> {
    let tables = states.filter_map(|state| state.payments.allowances.as_ref());
    BTreeSet::from_iter(tables.flat_map(|table| table.allowances.iter().copied()))
}

/// Adds the demands of the HTLCs that `allowance` covers, for both of their channels.
fn add_demands(
    demands: &mut Amounts,
    settled: &mut Amounts,
    allowance: Allowance,
    records: &BTreeMap<Slot, &SlotRecord>,
    ledger: &dyn LedgerView,
    limits: &Limits,
) {
    let Some(record) = records.get(&allowance.slot) else {
        return;
    };
    let Some(channel) = (record.certified.as_ref())
        .and_then(|certified| certified.state.channel.as_ref())
        .filter(|channel| !allowance.is_resolved(channel, ledger, limits))
        .filter(|_| ledger.get_height() <= Some(allowance.cltv_expiry))
    else {
        return;
    };
    let mut htlcs = Vec::from_iter(allowance.list_live_htlcs(channel));
    htlcs.sort_by_key(|live| live.htlc.id);
    let mut remaining_msat = allowance.amount_msat;
    for live in htlcs.into_iter().filter(|live| live.may_need_reserve()) {
        let counted_msat = live.htlc.amount_msat.min(remaining_msat);
        remaining_msat -= counted_msat;
        let demand_sat = TRANSACTIONS_PER_SHARE * compute_reserve_fee_sat(counted_msat / 1000);
        if demand_sat == 0 {
            continue;
        }
        *demands.entry((allowance, allowance.slot)).or_default() += demand_sat;
        let pending_routes = (record.pending_states.iter()).filter_map(|state| {
            (state
                .channel
                .as_ref()?
                .find_htlc(Side::Remote, live.htlc.id))?
            .get_route()
        });
        let routes = match live.get_route() {
            Some(route) => vec![route],
            None => pending_routes.collect(),
        };
        for route in &routes {
            let (key, part_sat) = ((allowance, route.slot), demand_sat / routes.len() as u64);
            *demands.entry(key).or_default() += part_sat;
            if (records.get(&route.slot)).is_some_and(|outgoing| {
                is_settled(route, &live.htlc.payment_hash, outgoing, ledger)
            }) {
                *settled.entry(key).or_default() += part_sat;
            }
        }
    }
}

/// Tells whether `outgoing` has removed the forward on `route`, or its peer has revealed the preimage.
/// A hostile node or peer can keep a paid forward in the state.
fn is_settled(
    route: &Route,
    payment_hash: &[u8; 32],
    outgoing: &SlotRecord,
    ledger: &dyn LedgerView,
) -> bool {
    let Some(record) = ChannelRecord::from_slot_record(outgoing.clone()) else {
        return false;
    };
    record.state.channel.as_ref().is_some_and(|channel| {
        is_removed(route, channel)
            || record.find_preimage(payment_hash).is_some()
            || is_claimed(route, payment_hash, channel, ledger)
    })
}

/// Tells whether the ticket of `route` is used, and no unrevoked commitment of `channel` has its HTLC.
fn is_removed(route: &Route, channel: &Channel) -> bool {
    !channel.tickets.is_unused(route.ticket)
        && (channel.htlcs.iter().chain(&channel.replaced_htlcs))
            .filter_map(|live| live.get_backing())
            .all(|(ticket, _)| ticket != route.ticket)
}

/// Tells whether a confirmed spend of the HTLC of `route` has the preimage of `payment_hash`.
fn is_claimed(
    route: &Route,
    payment_hash: &[u8; 32],
    channel: &Channel,
    ledger: &dyn LedgerView,
) -> bool {
    let Some(closing) = ledger.get_spend(&channel.parameters().funding_outpoint) else {
        return false;
    };
    let txid = closing.transaction.compute_txid();
    ((0..).zip(&closing.transaction.output))
        .filter(|(_, output)| output.value.to_sat() == route.amount_msat / 1000)
        .map(|(vout, _)| OutPoint { txid, vout })
        .any(|outpoint| {
            ledger.get_spend(&outpoint).is_some_and(|spend| {
                (spend.transaction.input.iter()).any(|input| {
                    input.previous_output == outpoint
                        && extract_preimage(&input.witness, payment_hash).is_some()
                })
            })
        })
}

/// The part of the reserve that only one channel's transactions may spend.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    pub total_sat: u64,
    /// The most that the anchor spend takes. The rest is for HTLC transactions.
    pub anchor_sat: u64,
}

#[derive(Default)]
pub(super) struct ReserveShares {
    pub certified: Amounts,
    by_slot: BTreeMap<Slot, Share>,
    total_sat: u64,
}

impl ReserveShares {
    /// Keeps the shares that `demands` still need, and divides the rest of `reserve_sat`.
    /// `spent_sat` has the fees that each channel has already paid from its share.
    pub fn update_shares(
        &mut self,
        demands: &ShareDemands,
        reserve_sat: u64,
        mut spent_sat: BTreeMap<Slot, u64>,
    ) {
        let sum_sat = |shares: &Amounts| shares.values().sum::<u64>();
        self.certified = allocate_shares(&demands.certified, &self.certified, reserve_sat);
        let free_sat = reserve_sat.saturating_sub(sum_sat(&self.certified));
        let pending = allocate_shares(&demands.pending, &Amounts::new(), free_sat);
        self.total_sat = sum_sat(&self.certified) + sum_sat(&pending);
        self.by_slot.clear();
        for (shares, demanded) in [
            (&self.certified, &demands.certified),
            (&pending, &demands.pending),
        ] {
            for (key @ (allowance, slot), &share_sat) in shares {
                // A settled forward needs only the incoming channel's close, which gets the unspent
                // part of the outgoing share.
                let required_sat =
                    share_sat.min(demanded[key] - demands.settled.get(key).unwrap_or(&0));
                let uncovered_sat = spent_sat.entry(*slot).or_default();
                let kept_sat = (*uncovered_sat).clamp(required_sat, share_sat);
                *uncovered_sat = uncovered_sat.saturating_sub(kept_sat);
                let share = self.by_slot.entry(*slot).or_default();
                share.total_sat += kept_sat;
                share.anchor_sat += kept_sat / TRANSACTIONS_PER_SHARE;
                let incoming = self.by_slot.entry(allowance.slot).or_default();
                incoming.total_sat += share_sat - kept_sat;
                incoming.anchor_sat += share_sat - kept_sat;
            }
        }
    }

    pub fn get_share(&self, slot: Slot) -> Share {
        self.by_slot.get(&slot).copied().unwrap_or_default()
    }

    pub fn find_max_anchor_sat(&self) -> u64 {
        (self.by_slot.values().map(|share| share.anchor_sat)).fold(0, u64::max)
    }

    pub fn get_total_sat(&self) -> u64 {
        self.total_sat
    }
}

/// Raises the `previous` shares toward `demands`, in equal proportions, within `available_sat`.
fn allocate_shares(demands: &Amounts, previous: &Amounts, available_sat: u64) -> Amounts {
    let get_kept_sat =
        |key, demand_sat: u64| previous.get(key).map_or(0, |sat| demand_sat.min(*sat));
    let (mut free_sat, mut missing_sat) = (available_sat, 0u128);
    for (key, &demand_sat) in demands {
        let kept_sat = get_kept_sat(key, demand_sat);
        free_sat = free_sat.saturating_sub(kept_sat);
        missing_sat += u128::from(demand_sat - kept_sat);
    }
    let divided_sat = missing_sat.min(free_sat.into());
    Amounts::from_iter(demands.iter().map(|(key, &demand_sat)| {
        let kept_sat = get_kept_sat(key, demand_sat);
        let added_sat = u128::from(demand_sat - kept_sat) * divided_sat / missing_sat.max(1);
        (*key, kept_sat + added_sat as u64)
    }))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn build_demands(slots: &[Slot]) -> Amounts {
        Amounts::from_iter(slots.iter().map(|&slot| {
            let allowance = Allowance {
                slot,
                first_htlc_id: 0,
                htlc_count: 1,
                amount_msat: 1_000_000,
                cltv_expiry: 1,
            };
            ((allowance, slot), 400)
        }))
    }

    #[test]
    fn later_and_pending_demands_reduce_no_share() {
        let mut shares = ReserveShares::default();
        for (certified, pending, reserve_sat, expected_sat) in [
            (&[][..], &[2, 3][..], 600, [0, 300, 300]),
            (&[1], &[2, 3], 600, [400, 100, 100]),
            (&[1, 2, 3], &[], 600, [400, 100, 100]),
            (&[1, 2, 3], &[], 400, [400, 100, 100]),
            (&[2, 3], &[], 400, [0, 200, 200]),
            (&[2, 3], &[], 9_000, [0, 400, 400]),
        ] {
            let [certified, pending] = [certified, pending].map(build_demands);
            let demands = ShareDemands {
                certified,
                pending,
                settled: Amounts::new(),
            };
            shares.update_shares(&demands, reserve_sat, BTreeMap::new());
            assert_eq!(
                [1, 2, 3].map(|slot| shares.get_share(slot).total_sat),
                expected_sat
            );
        }
    }

    #[test]
    fn incoming_channel_gets_the_share_that_no_unsettled_forward_needs() {
        for (settled_sat, spent_sat, reserve_sat, expected_sat) in [
            (0, 0, 800, [(400, 200), (400, 200)]),
            (100, 0, 800, [(500, 300), (300, 150)]),
            (400, 0, 800, [(800, 600), (0, 0)]),
            (400, 200, 800, [(600, 400), (200, 100)]),
            (400, 500, 800, [(400, 200), (400, 200)]),
            (100, 0, 400, [(200, 100), (200, 100)]),
        ] {
            let mut certified = build_demands(&[1]);
            let outgoing_key = (certified.keys().next().unwrap().0, 2);
            certified.insert(outgoing_key, 400);
            let demands = ShareDemands {
                certified,
                pending: Amounts::new(),
                settled: Amounts::from([(outgoing_key, settled_sat)]),
            };
            let mut shares = ReserveShares::default();
            shares.update_shares(&demands, reserve_sat, BTreeMap::from([(2, spent_sat)]));
            let actual = [1, 2].map(|slot| shares.get_share(slot));
            assert_eq!(
                actual.map(|share| (share.total_sat, share.anchor_sat)),
                expected_sat
            );
        }
    }
}
