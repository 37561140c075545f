//! The part of the fee reserve that a watchtower sets aside for each channel.
//!
//! A hostile node can report forwards that no device has signed, and a watchtower cannot tell them
//! from signed ones. But a device signs only while the reserve backs every allowance in the table.
//! So allowances get their shares in order of arrival, and no later one reduces an earlier share.

use std::collections::{BTreeMap, BTreeSet};

use lnquorum_channel::Side;
use lnquorum_client::SlotRecord;
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::{Allowance, Limits, Slot, SlotState, compute_reserve_fee_sat};

/// Each channel of a forward needs at most an anchor spend and an HTLC transaction.
pub(super) const TRANSACTIONS_PER_SHARE: u64 = 2;

/// Amounts in sat, by allowance and by the channel whose transactions they pay for.
pub(super) type Amounts = BTreeMap<(Allowance, Slot), u64>;

/// The shares that the allowances in the voters' records need.
#[derive(Default)]
pub(super) struct ShareDemands {
    pub certified: Amounts,
    /// Of allowances in pending steps, which a device may not have counted.
    pub pending: Amounts,
}

impl ShareDemands {
    pub fn from_records(records: &[SlotRecord], ledger: &dyn LedgerView, limits: &Limits) -> Self {
        let by_slot = BTreeMap::from_iter(records.iter().map(|record| (record.slot, record)));
        let certified_states = (records.iter()).filter_map(|record| record.certified.as_ref());
        let certified = collect_allowances(certified_states.map(|certified| &*certified.state));
        let pending_states = records.iter().flat_map(|record| &record.pending_states);
        let pending = &collect_allowances(pending_states.map(|state| &**state)) - &certified;
        let [certified, pending] = [certified, pending].map(|allowances| {
            let mut demands = Amounts::new();
            for allowance in allowances {
                if let Some(record) = by_slot.get(&allowance.slot) {
                    add_demands(&mut demands, allowance, record, ledger, limits);
                }
            }
            demands
        });
        Self { certified, pending }
    }
}

fn collect_allowances<'a>(states: impl Iterator<Item = &'a SlotState>) -> BTreeSet<Allowance> {
    let tables = states.filter_map(|state| state.payments.allowances.as_ref());
    BTreeSet::from_iter(tables.flat_map(|table| table.allowances.iter().copied()))
}

/// Adds the demands of the HTLCs that `allowance` covers in `record`, for both of their channels.
fn add_demands(
    demands: &mut Amounts,
    allowance: Allowance,
    record: &SlotRecord,
    ledger: &dyn LedgerView,
    limits: &Limits,
) {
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
            *demands.entry((allowance, route.slot)).or_default() +=
                demand_sat / routes.len() as u64;
        }
    }
}

#[derive(Default)]
pub(super) struct ReserveShares {
    pub certified: Amounts,
    by_slot: BTreeMap<Slot, u64>,
    total_sat: u64,
}

impl ReserveShares {
    /// Keeps the shares that `demands` still need, and divides the rest of `reserve_sat`.
    pub fn update_shares(&mut self, demands: &ShareDemands, reserve_sat: u64) {
        let sum_sat = |shares: &Amounts| shares.values().sum::<u64>();
        self.certified = allocate_shares(&demands.certified, &self.certified, reserve_sat);
        let free_sat = reserve_sat.saturating_sub(sum_sat(&self.certified));
        let pending = allocate_shares(&demands.pending, &Amounts::new(), free_sat);
        self.total_sat = sum_sat(&self.certified) + sum_sat(&pending);
        self.by_slot.clear();
        for (&(_, slot), share_sat) in self.certified.iter().chain(&pending) {
            *self.by_slot.entry(slot).or_default() += share_sat;
        }
    }

    pub fn get_share_sat(&self, slot: Slot) -> u64 {
        self.by_slot.get(&slot).copied().unwrap_or(0)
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
            shares.update_shares(&ShareDemands { certified, pending }, reserve_sat);
            assert_eq!(
                [1, 2, 3].map(|slot| shares.get_share_sat(slot)),
                expected_sat
            );
        }
    }
}
