//! Which requests name which fee outputs, and whether a peer may have more. No I/O and no clock.
//!
//! The client is the only proposer, so it can accept or refuse an HTLC from this, without a round.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use lnquorum_protocol::fee_outputs::Demand;
use lnquorum_protocol::{Budget, FeeOutput, IncomingHtlcId, Rule, Slot, Violation};

use super::inventory::Inventory;
use super::quotas::{PeerId, Quotas, Usage};

/// Fewer outputs count as this many for the quotas, so that a quarter backs any one forward.
const MIN_QUOTA_OUTPUT_COUNT: u64 = 32;
/// The most refused HTLCs that one [`Demand`] reports.
const MAX_REFUSED_HTLC_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct Allocator {
    pub inventory: Inventory,
    pub quotas: Quotas,
    /// The slots that have a request.
    slots: BTreeMap<Slot, SlotRequests>,
    /// The shares of the HTLCs that found no free outputs since the last [`Self::take_demand`].
    refused_shares_sat: BTreeMap<IncomingHtlcId, Vec<u64>>,
}

#[derive(Default)]
pub(super) struct SlotRequests {
    /// `None` for a slot without a channel.
    peer_id: Option<PeerId>,
    pub certified: Vec<Budget>,
    /// The requests of uncertified steps. Voters keep one until its sequence number has a certificate.
    pub proposed: Vec<(u64, Budget)>,
    /// What `quotas` counts for this slot.
    usage: Usage,
}

impl Allocator {
    /// Replaces the unspent fee outputs at depth. It ignores those of each certified retirement that is
    /// admitted or can be.
    pub fn replace_outputs(&mut self, outputs: impl IntoIterator<Item = FeeOutput>) {
        let outputs = BTreeSet::from_iter(outputs);
        let is_admissible = |budget: &Budget| {
            let known = (budget.outputs.iter()).filter(|output| outputs.contains(output));
            BTreeSet::from_iter(known).len() == budget.outputs.len()
        };
        let retirements = (self.slots.values())
            .flat_map(|requests| &requests.certified)
            .filter(|budget| {
                budget.is_retirement() && (budget.is_admitted || is_admissible(budget))
            });
        let retired = BTreeSet::from_iter(retirements.flat_map(iter_outpoints));
        let inventory = &mut self.inventory;
        inventory.replace_outputs(
            (outputs.into_iter()).filter(|output| !retired.contains(&output.outpoint)),
        );
        self.quotas.set_limit(Usage {
            total_sat: inventory.get_total_sat(),
            output_count: (inventory.count_outputs() as u64).max(MIN_QUOTA_OUTPUT_COUNT),
        });
        for requests in self.slots.values_mut() {
            requests.update_usage(inventory, &mut self.quotas);
        }
    }

    /// Selects the outputs of `budget_count` budgets of `share_sat` for `incoming_htlc_id`, and binds nothing.
    /// With a `peer_id`, they must be within its quota.
    pub fn select_budgets(
        &mut self,
        incoming_htlc_id: IncomingHtlcId,
        peer_id: Option<&PeerId>,
        share_sat: u64,
        budget_count: usize,
    ) -> Result<Vec<Vec<FeeOutput>>, Violation> {
        let check_quota = |values_sat: Vec<u64>| {
            let usage = Usage::from_outputs(values_sat.into_iter());
            peer_id.map_or(Ok(()), |id| {
                self.quotas.check_usage(id, usage, "fee outputs")
            })
        };
        let (mut budgets, shares_sat) =
            (Vec::<Vec<FeeOutput>>::new(), vec![share_sat; budget_count]);
        while budgets.len() < budget_count
            && let Some(outputs) = self.inventory.select_outputs(share_sat, &budgets.concat())
        {
            budgets.push(outputs);
        }
        if budgets.len() == budget_count {
            check_quota(
                budgets
                    .iter()
                    .flatten()
                    .map(|output| output.value_sat)
                    .collect(),
            )?;
            return Ok(budgets);
        }
        // Other outputs would not help an HTLC beyond its quota, so that one must not change the plan.
        if check_quota(shares_sat.clone()).is_ok()
            && self.refused_shares_sat.len() < MAX_REFUSED_HTLC_COUNT
        {
            self.refused_shares_sat.insert(incoming_htlc_id, shares_sat);
        }
        Err(Rule::FeeReserve.build_violation(
            format_args!("free fee outputs for {budget_count} shares of {share_sat} sat"),
            format_args!("enough for {}", budgets.len()),
        ))
    }

    /// Changes the requests of `slot`, whose channel is with `peer_id`, and binds exactly their outputs.
    pub fn modify_requests(
        &mut self,
        slot: Slot,
        peer_id: Option<PeerId>,
        modify: impl FnOnce(&mut SlotRequests),
    ) {
        let requests = self.slots.entry(slot).or_default();
        requests.peer_id = requests.peer_id.or(peer_id);
        let previous = Vec::from_iter(requests.iter_budgets().flat_map(iter_outpoints));
        modify(requests);
        let mut added = Vec::from_iter(requests.iter_budgets().flat_map(iter_outpoints));
        let mut removed = previous;
        // Most steps keep all requests, and the others change only a few.
        if added != removed {
            remove_common_outpoints(&mut added, &mut removed);
            (added.into_iter()).for_each(|outpoint| self.inventory.bind_output(outpoint));
            (removed.into_iter()).for_each(|outpoint| self.inventory.release_output(outpoint));
            requests.update_usage(&self.inventory, &mut self.quotas);
        }
        if requests.iter_budgets().next().is_none() {
            self.slots.remove(&slot);
        }
    }

    pub fn find_requests(&self, slot: Slot) -> Option<&SlotRequests> {
        self.slots.get(&slot)
    }

    /// Lists the slots that have a request.
    pub fn list_slots(&self) -> Vec<Slot> {
        self.slots.keys().copied().collect()
    }

    /// Returns the peak use and the refusals since the last call.
    pub fn take_demand(&mut self) -> Demand {
        let refused = std::mem::take(&mut self.refused_shares_sat);
        Demand {
            peak_counts: self.inventory.take_peak_counts(),
            refused_shares_sat: refused.into_values().flatten().collect(),
        }
    }
}

impl SlotRequests {
    /// Yields the certified and the proposed requests.
    pub fn iter_budgets(&self) -> impl Iterator<Item = &Budget> {
        (self.certified.iter()).chain(self.proposed.iter().map(|(_, budget)| budget))
    }

    /// An output that is spent or retired counts against no peer.
    fn update_usage(&mut self, inventory: &Inventory, quotas: &mut Quotas) {
        let Some(peer_id) = self.peer_id else { return };
        let budgets = self.iter_budgets().filter(|budget| !budget.is_retirement());
        let values_sat = (budgets.flat_map(iter_outpoints))
            .filter_map(|outpoint| inventory.get_value_sat(&outpoint));
        let usage = Usage::from_outputs(values_sat);
        quotas.replace_usage(peer_id, std::mem::replace(&mut self.usage, usage), usage);
    }
}

/// Removes the common prefix and the common suffix of `left` and `right` from both.
fn remove_common_outpoints(left: &mut Vec<OutPoint>, right: &mut Vec<OutPoint>) {
    while !left.is_empty() && left.last() == right.last() {
        left.pop();
        right.pop();
    }
    let count = left
        .iter()
        .zip(&*right)
        .take_while(|(left, right)| left == right)
        .count();
    left.drain(..count);
    right.drain(..count);
}

pub(super) fn iter_outpoints(budget: &Budget) -> impl Iterator<Item = OutPoint> {
    budget.outputs.iter().map(|output| output.outpoint)
}

#[cfg(test)]
mod tests {
    use lnquorum_channel::{Htlc, Side};
    use lnquorum_protocol::{BudgetId, BudgetPurpose};

    use super::super::inventory::tests::build_default_outputs;
    use super::*;

    const PEER_ID: PeerId = [2; 33];
    const INCOMING_HTLC_ID: IncomingHtlcId = IncomingHtlcId {
        slot: 1,
        htlc_id: 0,
    };
    const HTLC: Htlc = Htlc {
        offerer: Side::Remote,
        id: 0,
        amount_msat: 1_000_000_000,
        payment_hash: [0; 32],
        cltv_expiry: 500,
    };

    fn build_budget(purpose: BudgetPurpose, outputs: Vec<FeeOutput>) -> Budget {
        Budget {
            id: BudgetId([0; 32]),
            purpose,
            outputs,
            max_expiry_distance_blocks: 0,
            is_admitted: false,
        }
    }

    /// Proposes the budgets of one forward, and returns their outputs.
    fn add_forward(allocator: &mut Allocator, share_sat: u64) -> Option<Vec<FeeOutput>> {
        let budgets =
            (allocator.select_budgets(INCOMING_HTLC_ID, Some(&PEER_ID), share_sat, 2)).ok()?;
        let budget = build_budget(BudgetPurpose::Incoming(HTLC), budgets.concat());
        allocator.modify_requests(1, Some(PEER_ID), |requests| {
            requests.proposed.push((0, budget))
        });
        Some(budgets.concat())
    }

    fn build_allocator() -> Allocator {
        let mut allocator = Allocator::default();
        allocator.replace_outputs(build_default_outputs());
        allocator
    }

    #[test]
    fn quota_and_outputs_return_when_the_requests_end() {
        let allocator = &mut build_allocator();
        for _ in 0..2 {
            assert_eq!(
                std::iter::from_fn(|| add_forward(allocator, 3_000)).count(),
                19
            );
            allocator.modify_requests(1, None, |requests| requests.proposed.clear());
            assert_eq!(allocator.inventory.iter_free(0).count(), 152);
        }
        assert!(allocator.list_slots().is_empty());
        assert!(allocator.take_demand().refused_shares_sat.is_empty());
    }

    #[test]
    fn retired_outputs_leave_the_inventory_and_the_quota() {
        let allocator = &mut build_allocator();
        let forwards = Vec::from_iter(std::iter::from_fn(|| add_forward(allocator, 500_000)));
        assert_eq!(forwards.len(), 2);
        let retirement = build_budget(BudgetPurpose::Retirement, forwards[0].clone());
        allocator.modify_requests(0, None, |requests| requests.certified.push(retirement));
        allocator.replace_outputs(build_default_outputs());
        assert_eq!(allocator.inventory.count_outputs(), 150);
        assert!(add_forward(allocator, 500_000).is_some());
    }

    #[test]
    fn refused_htlc_counts_once_and_only_within_its_quota() {
        let allocator = &mut Allocator::default();
        allocator.replace_outputs(build_default_outputs()[..48].to_vec());
        (0..3).for_each(|_| assert_eq!(add_forward(allocator, 48_000), None));
        assert_eq!(allocator.take_demand().refused_shares_sat, [48_000; 2]);
        assert_eq!(add_forward(allocator, 48_001), None);
        assert!(allocator.take_demand().refused_shares_sat.is_empty());
    }
}
