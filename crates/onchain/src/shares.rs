//! The part of the fee reserve that a watchtower sets aside for each HTLC in each of its channels.
//!
//! A hostile node can report forwards that no device has signed, and a watchtower cannot tell them
//! from signed ones. But a device signs only while the reserve backs every allowance in the table.
//! So allowances get their shares in order of arrival, and no later one reduces an earlier share.
//!
//! What a transaction may take does not depend on earlier fees, which another watchtower may have paid.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::Side;
use lnquorum_client::SlotRecord;
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::spend::{ClaimCosts, HTLC_TRANSACTION_WEIGHT};
use lnquorum_protocol::{Allowance, Limits, Slot, SlotState, compute_share_sat};

/// An HTLC that an allowance covers, or its forward.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct ShareKey {
    allowance: Allowance,
    /// The id of the incoming HTLC.
    htlc_id: u64,
    /// The channel whose transactions the share pays for.
    slot: Slot,
    /// The value of the HTLC's output in that channel.
    value_sat: u64,
}

/// Amounts in sat.
pub(super) type Amounts = BTreeMap<ShareKey, u64>;

/// The shares that the allowances in the voters' records need.
#[derive(Default)]
pub(super) struct ShareDemands {
    pub certified: Amounts,
    /// Of allowances in pending steps or in a former `allowance_slot`, which a device may not have counted.
    pub pending: Amounts,
    /// Each unfinished certified allowance, with the part of it that no HTLC or route needs yet.
    pub unassigned: BTreeMap<Allowance, u64>,
}

impl ShareDemands {
    pub fn from_records(
        records: &BTreeMap<Slot, SlotRecord>,
        ledger: &dyn LedgerView,
        limits: &Limits,
    ) -> Self {
        let certified_states = (records.values()).filter_map(|record| record.certified.as_ref());
        let certified_states = certified_states.map(|certified| &*certified.state);
        let certified = collect_allowances(
            (certified_states.clone()).filter(|state| state.slot == limits.allowance_slot),
        );
        let pending_states = records.values().flat_map(|record| &record.pending_states);
        let all_states = certified_states.chain(pending_states.map(|state| &**state));
        let pending = &collect_allowances(all_states) - &certified;
        let mut demands = Self::default();
        for allowance in certified.iter().chain(&pending) {
            let record = records.get(&allowance.slot);
            let Some(htlcs) = compute_demands(*allowance, record, ledger, limits) else {
                continue;
            };
            if pending.contains(allowance) {
                demands.pending.extend(htlcs);
                continue;
            }
            let unassigned_sat =
                (allowance.amount_msat / 1000).saturating_sub(htlcs.values().sum());
            demands.unassigned.insert(*allowance, unassigned_sat);
            demands.certified.extend(htlcs);
        }
        demands
    }
}

fn collect_allowances<'a>(states: impl Iterator<Item = &'a SlotState>) -> BTreeSet<Allowance> {
    let tables = states.filter_map(|state| state.payments.allowances.as_ref());
    BTreeSet::from_iter(tables.flat_map(|table| table.allowances.iter().copied()))
}

/// Returns the demands of the HTLCs that `allowance` covers in `record`, for both of their channels,
/// or `None` if the allowance can need no fee any more.
fn compute_demands(
    allowance: Allowance,
    record: Option<&SlotRecord>,
    ledger: &dyn LedgerView,
    limits: &Limits,
) -> Option<Amounts> {
    if ledger.get_height() > Some(allowance.cltv_expiry) {
        return None;
    }
    // An allowance can precede its channel, and must keep its index in the order of arrival.
    let Some((record, channel)) = record
        .and_then(|record| Some((record, record.certified.as_ref()?.state.channel.as_ref()?)))
    else {
        return Some(Amounts::new());
    };
    if allowance.is_finished(channel)
        || (allowance.find_resolution_height(channel, ledger, limits)).is_some()
    {
        return None;
    }
    let mut demands = Amounts::new();
    let mut htlcs = Vec::from_iter(allowance.list_live_htlcs(channel));
    htlcs.sort_by_key(|live| live.htlc.id);
    let mut remaining_msat = allowance.amount_msat;
    for live in htlcs.into_iter().filter(|live| live.may_need_reserve()) {
        let counted_msat = live.htlc.amount_msat.min(remaining_msat);
        remaining_msat -= counted_msat;
        let demand_sat = compute_share_sat(counted_msat / 1000);
        if demand_sat == 0 {
            continue;
        }
        let mut add_demand = |slot, amount_msat: u64, demand_sat| {
            let key = ShareKey {
                allowance,
                htlc_id: live.htlc.id,
                slot,
                value_sat: amount_msat / 1000,
            };
            *demands.entry(key).or_default() += demand_sat;
        };
        add_demand(allowance.slot, live.htlc.amount_msat, demand_sat);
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
            let part_sat = demand_sat / routes.len() as u64;
            add_demand(route.slot, route.amount_msat, part_sat);
        }
    }
    Some(demands)
}

#[derive(Clone, Copy)]
struct HtlcShare {
    value_sat: u64,
    share_sat: u64,
}

/// The shares of one channel's HTLCs.
#[derive(Clone, Default)]
pub(super) struct ChannelShares(Vec<HtlcShare>);

impl ChannelShares {
    /// Returns the share of the HTLC whose output has `value_sat`.
    pub fn get_htlc_share_sat(&self, value_sat: u64) -> u64 {
        let shares = self.0.iter().filter(|htlc| htlc.value_sat == value_sat);
        shares.map(|htlc| htlc.share_sat).fold(0, u64::max)
    }

    /// Returns the fee that is guaranteed to the anchor spend with `anchor_terms`.
    pub fn compute_anchor_fee_sat(&self, anchor_terms: &ClaimCosts) -> u64 {
        let weight = anchor_terms.compute_package_weight(1);
        (self.compute_fee_sat(anchor_terms, weight)).saturating_sub(anchor_terms.parent_fee_sat)
    }

    /// Returns the fee that is guaranteed to the HTLC transaction of an output of `value_sat`, on the
    /// commitment whose anchor spend has `anchor_terms`.
    pub fn compute_htlc_fee_sat(&self, anchor_terms: &ClaimCosts, value_sat: u64) -> u64 {
        (self.compute_fee_sat(anchor_terms, HTLC_TRANSACTION_WEIGHT))
            .min(self.get_htlc_share_sat(value_sat))
    }

    /// Returns the fee of `weight` at the highest feerate at which some of the shares pay for the close
    /// and for their own HTLC transactions. So a further share never lowers it.
    fn compute_fee_sat(&self, anchor_terms: &ClaimCosts, weight: u64) -> u64 {
        let mut shares_sat = Vec::from_iter(self.0.iter().map(|htlc| htlc.share_sat));
        shares_sat.sort_unstable();
        let mut total_sat = u128::from(anchor_terms.parent_fee_sat);
        let mut total_weight = u128::from(anchor_terms.compute_package_weight(1));
        let fees_sat = shares_sat.into_iter().rev().map(|share_sat| {
            total_sat += u128::from(share_sat);
            total_weight += u128::from(HTLC_TRANSACTION_WEIGHT);
            (total_sat * u128::from(weight) / total_weight) as u64
        });
        fees_sat.fold(0, u64::max)
    }

    fn compute_total_sat(&self) -> u64 {
        self.0.iter().map(|htlc| htlc.share_sat).sum()
    }
}

/// The part of [`ReserveShares`] that depends on earlier records.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct CertifiedShares {
    amounts: Amounts,
    /// The order of arrival. Allowances that arrived in one update have the same index.
    arrival_indexes: BTreeMap<Allowance, u64>,
}

impl CertifiedShares {
    /// Raises the shares toward their demands, for the oldest allowances first, and returns the total
    /// that is set aside. An unassigned part is taken from `reserve_sat` anew in each update, so a
    /// share that was spent on one route is not promised to the next.
    fn update_shares(&mut self, demands: &ShareDemands, reserve_sat: u64) -> u64 {
        let next_index = (self.arrival_indexes.values().max()).map_or(0, |index| index + 1);
        let mut missing_by_index = BTreeMap::<u64, u64>::new();
        let arrival_indexes = BTreeMap::from_iter(demands.unassigned.iter().map(
            |(&allowance, &unassigned_sat)| {
                let index = *self.arrival_indexes.get(&allowance).unwrap_or(&next_index);
                *missing_by_index.entry(index).or_default() += unassigned_sat;
                (allowance, index)
            },
        ));
        let mut amounts = Amounts::new();
        for (key, &demand_sat) in &demands.certified {
            let kept_sat = self.amounts.get(key).map_or(0, |sat| demand_sat.min(*sat));
            amounts.insert(*key, kept_sat);
            *(missing_by_index.entry(arrival_indexes[&key.allowance])).or_default() +=
                demand_sat - kept_sat;
        }
        let mut total_sat: u64 = amounts.values().sum();
        let fractions =
            BTreeMap::from_iter(missing_by_index.into_iter().map(|(index, missing_sat)| {
                let fraction = Fraction::new(reserve_sat.saturating_sub(total_sat), missing_sat);
                total_sat += fraction.available_sat;
                (index, fraction)
            }));
        for (key, share_sat) in &mut amounts {
            let fraction = fractions[&arrival_indexes[&key.allowance]];
            *share_sat += fraction.scale_sat(demands.certified[key] - *share_sat);
        }
        (self.amounts, self.arrival_indexes) = (amounts, arrival_indexes);
        total_sat
    }
}

/// The part of a total demand that the reserve covers.
#[derive(Clone, Copy)]
struct Fraction {
    available_sat: u64,
    demand_sat: u64,
}

impl Fraction {
    fn new(free_sat: u64, demand_sat: u64) -> Self {
        Self {
            available_sat: free_sat.min(demand_sat),
            demand_sat,
        }
    }

    fn scale_sat(self, part_sat: u64) -> u64 {
        let product = u128::from(part_sat) * u128::from(self.available_sat);
        (product / u128::from(self.demand_sat.max(1))) as u64
    }
}

#[derive(Default)]
pub(super) struct ReserveShares {
    pub certified: CertifiedShares,
    by_slot: BTreeMap<Slot, ChannelShares>,
}

impl ReserveShares {
    /// Keeps the shares that `demands` still need, and divides the rest of `reserve_sat`. Returns
    /// the total that is set aside.
    pub fn update_shares(&mut self, demands: &ShareDemands, reserve_sat: u64) -> u64 {
        let certified_sat = self.certified.update_shares(demands, reserve_sat);
        let free_sat = reserve_sat.saturating_sub(certified_sat);
        let pending_sat = demands
            .pending
            .values()
            .copied()
            .fold(0, u64::saturating_add);
        let fraction = Fraction::new(free_sat, pending_sat);
        let certified = self.certified.amounts.iter().map(|(key, sat)| (key, *sat));
        let pending = (demands.pending.iter()).map(|(key, sat)| (key, fraction.scale_sat(*sat)));
        self.by_slot.clear();
        for (key, share_sat) in certified.chain(pending) {
            self.by_slot.entry(key.slot).or_default().0.push(HtlcShare {
                value_sat: key.value_sat,
                share_sat,
            });
        }
        certified_sat + fraction.available_sat
    }

    pub fn get_channel_shares(&self, slot: Slot) -> ChannelShares {
        self.by_slot.get(&slot).cloned().unwrap_or_default()
    }

    pub fn find_max_channel_total_sat(&self) -> u64 {
        (self.by_slot.values().map(ChannelShares::compute_total_sat)).fold(0, u64::max)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use lnquorum_protocol::spend::WALLET_INPUT_WEIGHT;

    use super::*;

    fn build_allowance(slot: Slot) -> Allowance {
        Allowance {
            slot,
            first_htlc_id: 0,
            htlc_count: 1,
            amount_msat: 800_000,
            cltv_expiry: 1,
        }
    }

    fn build_demand(incoming_slot: Slot, slot: Slot) -> (ShareKey, u64) {
        let key = ShareKey {
            allowance: build_allowance(incoming_slot),
            htlc_id: 0,
            slot,
            value_sat: 800,
        };
        (key, 400)
    }

    /// Builds a demand of 400 sat on each of the slots, with nothing unassigned.
    pub fn build_demands(certified: &[Slot], pending: &[Slot]) -> ShareDemands {
        let build_amounts =
            |slots: &[Slot]| Amounts::from_iter(slots.iter().map(|&slot| build_demand(slot, slot)));
        ShareDemands {
            certified: build_amounts(certified),
            pending: build_amounts(pending),
            unassigned: (certified.iter().map(|&slot| (build_allowance(slot), 0))).collect(),
        }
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
            shares.update_shares(&build_demands(certified, pending), reserve_sat);
            assert_eq!(
                [1, 2, 3].map(|slot| shares.get_channel_shares(slot).compute_total_sat()),
                expected_sat
            );
        }
    }

    /// The allowance of slot 1 gets a route to slot 4 after later allowances, and then one to slot 5.
    #[test]
    fn late_route_precedes_later_allowances_but_a_spent_share_does_not_move() {
        let mut shares = ReserveShares::default();
        for (slots, outgoing_slot, reserve_sat, expected_sat) in [
            (&[1][..], None, 1_000, [400, 0, 0, 0, 0]),
            (&[1, 2, 3], None, 1_000, [400, 100, 100, 0, 0]),
            (&[1, 2, 3], Some(4), 1_000, [400, 100, 100, 400, 0]),
            (&[1, 2, 3], Some(5), 700, [400, 100, 100, 0, 100]),
        ] {
            let mut demands = build_demands(slots, &[]);
            match outgoing_slot {
                Some(slot) => demands.certified.extend([build_demand(1, slot)]),
                None => demands.unassigned.extend([(build_allowance(1), 400)]),
            }
            shares.update_shares(&demands, reserve_sat);
            let get_total_sat = |slot| shares.get_channel_shares(slot).compute_total_sat();
            assert_eq!([1, 2, 3, 4, 5].map(get_total_sat), expected_sat);
        }
    }

    fn build_shares(shares_sat: &[u64]) -> ChannelShares {
        ChannelShares(Vec::from_iter(shares_sat.iter().map(|&share_sat| {
            HtlcShare {
                value_sat: 2 * share_sat,
                share_sat,
            }
        })))
    }

    /// The close weighs as much as three HTLC transactions. The first share's HTLC is claimed.
    #[test]
    fn shares_pay_one_feerate_for_the_close_and_its_claims_and_small_ones_do_not_lower_it() {
        for (shares_sat, parent_fee_sat, expected_sat) in [
            (&[0][..], 0, (0, 0)),
            (&[400], 0, (300, 100)),
            (&[400, 400], 0, (480, 160)),
            (&[400, 1, 99, 1], 0, (300, 100)),
            (&[99, 400], 0, (300, 99)),
            (&[200, 400], 0, (360, 120)),
            (&[400], 400, (200, 200)),
            (&[400], 4_000, (0, 400)),
        ] {
            let terms = ClaimCosts {
                weight: HTLC_TRANSACTION_WEIGHT - WALLET_INPUT_WEIGHT,
                parent_weight: 2 * HTLC_TRANSACTION_WEIGHT,
                parent_fee_sat,
                max_fee_sat: u64::MAX,
            };
            let shares = build_shares(shares_sat);
            let htlc_fee_sat = shares.compute_htlc_fee_sat(&terms, 2 * shares_sat[0]);
            let actual_sat = (shares.compute_anchor_fee_sat(&terms), htlc_fee_sat);
            assert_eq!(actual_sat, expected_sat, "shares_sat {shares_sat:?}");
            assert_eq!(shares.compute_htlc_fee_sat(&terms, 801), 0);
        }
    }
}
