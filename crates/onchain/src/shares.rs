//! The part of the fee reserve that a watchtower sets aside for each HTLC in each of its channels.
//!
//! A hostile node can report forwards that no device has signed, and a watchtower cannot tell them
//! from signed ones. But only confirmed entries of the table have shares, and the reserve covers them all.
//!
//! What a transaction may take does not depend on earlier fees, which another watchtower may have paid.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lnquorum_client::SlotRecord;
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::spend::{ClaimCosts, HTLC_TRANSACTION_WEIGHT};
use lnquorum_protocol::{
    ActiveTables, Allowance, AllowanceTable, Channel, Cluster, Limits, Operation, ShareAssignment,
    Slot, SlotState, compute_share_sat,
};

pub(super) use crate::budgets::HtlcKey as ShareKey;

/// A part of one allowance.
#[derive(Clone, Copy)]
struct Share {
    allowance: Allowance,
    condition: ShareCondition,
    /// The channel whose transactions it pays for.
    slot: Slot,
    key: ShareKey,
    amount_sat: u64,
}

/// What a share needs besides its allowance.
#[derive(Clone, Copy)]
enum ShareCondition {
    None,
    Assignment(ShareAssignment),
    /// No table is confirmed yet. The takeover requires an assignment in place of such a share.
    TablesPredateAssignments,
}

#[derive(Default)]
pub(super) struct ReserveShares {
    /// The latest table of each slot, with its sequence number.
    tables: BTreeMap<Slot, (u64, Arc<AllowanceTable>)>,
    /// The shares in the last records. Each counts only while `tables` back it.
    by_slot: BTreeMap<Slot, Vec<Share>>,
    /// The shares that an allowance of format 3 or 4 had when this process first read it. No later
    /// forward is signed with them, so they follow no later HTLC or route.
    inherited: BTreeMap<Allowance, Vec<Share>>,
    /// [`ActiveTables::compute_total_sat`] of the last records.
    pub allowance_total_sat: u64,
}

impl ReserveShares {
    /// Takes over those of the tables in `states` that are later.
    pub fn update_tables<'a>(&mut self, states: impl IntoIterator<Item = &'a Arc<SlotState>>) {
        for state in states {
            if let Some(table) = &state.payments.allowances
                && self
                    .tables
                    .get(&state.slot)
                    .is_none_or(|(sequence, _)| *sequence < state.sequence)
            {
                self.tables
                    .insert(state.slot, (state.sequence, table.clone()));
            }
        }
    }

    /// Derives the shares from `records`.
    pub fn update_shares(
        &mut self,
        records: &BTreeMap<Slot, SlotRecord>,
        cluster: &Cluster,
        ledger: &dyn LedgerView,
        limits: &Limits,
    ) {
        self.update_tables(
            records
                .values()
                .filter_map(|record| Some(&record.certified.as_ref()?.state)),
        );
        for (slot, (sequence, table)) in &mut self.tables {
            // The node may hide the certificate of a confirmation, but its checks prove it.
            let mut steps = records
                .get(slot)
                .into_iter()
                .flat_map(|record| &record.pending_steps)
                .map(|signed| &signed.step);
            if steps.any(|step| {
                step.header.sequence == *sequence + 1
                    && matches!(
                        step.operations.first(),
                        Some(Operation::ConfirmAllowances { .. })
                    )
                    && step.has_valid_checks(cluster)
            }) {
                // No share depends on `max_locked_sat`.
                Arc::make_mut(table).confirm_entries(0);
            }
        }
        let (tables, mut inherited) = (
            self.get_active_tables(),
            std::mem::take(&mut self.inherited),
        );
        self.by_slot.clear();
        for &allowance in tables
            .list_allowances()
            .filter(|allowance| tables.backs_allowance(allowance))
        {
            let channel = (records.get(&allowance.slot))
                .and_then(|record| record.certified.as_ref()?.state.channel.as_ref());
            let Some(channel) = channel.filter(|channel| {
                ledger.get_height() <= Some(allowance.cltv_expiry)
                    && !allowance.is_finished(channel)
                    && allowance
                        .find_resolution_height(channel, ledger, limits)
                        .is_none()
            }) else {
                continue;
            };
            let mut shares = list_table_shares(allowance, &tables);
            if allowance.is_window() || tables.predates_assignments() {
                let kept = inherited
                    .remove(&allowance)
                    .unwrap_or_else(|| list_inherited_shares(allowance, channel));
                shares.extend(&kept);
                self.inherited.insert(allowance, kept);
            }
            for share in shares {
                self.by_slot.entry(share.slot).or_default().push(share);
            }
        }
    }

    pub fn get_channel_shares(&self, slot: Slot) -> ChannelShares {
        let (tables, mut amounts_sat) = (self.get_active_tables(), BTreeMap::new());
        let is_backed = |share: &&Share| {
            tables.backs_allowance(&share.allowance)
                && match &share.condition {
                    ShareCondition::None => true,
                    ShareCondition::Assignment(assignment) => tables.backs_assignment(assignment),
                    ShareCondition::TablesPredateAssignments => tables.predates_assignments(),
                }
        };
        for share in self
            .by_slot
            .get(&slot)
            .into_iter()
            .flatten()
            .filter(is_backed)
        {
            *amounts_sat.entry(share.key).or_default() += share.amount_sat;
        }
        ChannelShares(amounts_sat)
    }

    pub fn find_max_channel_total_sat(&self) -> u64 {
        let sum_shares_sat =
            |shares: &Vec<Share>| shares.iter().map(|share| share.amount_sat).sum();
        self.by_slot.values().map(sum_shares_sat).fold(0, u64::max)
    }

    /// Returns the largest share of an allowance that has none in `slot`.
    pub fn find_max_other_share_sat(&self, slot: Slot) -> u64 {
        let own_shares = self.by_slot.get(&slot).into_iter().flatten();
        let own_allowances = BTreeSet::from_iter(own_shares.map(|share| share.allowance));
        (self.by_slot.values().flatten())
            .filter(|share| !own_allowances.contains(&share.allowance))
            .fold(0, |max_sat, share| max_sat.max(share.amount_sat))
    }

    fn get_active_tables(&self) -> ActiveTables {
        self.tables
            .values()
            .map(|(_, table)| table.clone())
            .collect()
    }
}

/// Lists the shares of `allowance` that follow from `tables` alone.
fn list_table_shares(allowance: Allowance, tables: &ActiveTables) -> Vec<Share> {
    if allowance.is_window() {
        return Vec::new();
    }
    let incoming = Share {
        allowance,
        condition: ShareCondition::None,
        slot: allowance.slot,
        key: ShareKey::Incoming(allowance.first_htlc_id),
        amount_sat: compute_share_sat(allowance.amount_msat / 1000),
    };
    let outgoing = tables.find_assignment(&allowance).map(|assignment| Share {
        condition: ShareCondition::Assignment(assignment),
        slot: assignment.slot,
        key: ShareKey::Outgoing(assignment.ticket),
        ..incoming
    });
    [incoming].into_iter().chain(outgoing).collect()
}

/// Lists the further shares of an `allowance` of format 3 or 4, which follow from its `channel`.
fn list_inherited_shares(allowance: Allowance, channel: &Channel) -> Vec<Share> {
    let mut htlcs = Vec::from_iter(
        allowance
            .list_live_htlcs(channel)
            .filter(|live| live.may_need_reserve()),
    );
    htlcs.sort_by_key(|live| live.htlc.id);
    let (mut shares, mut remaining_msat) = (Vec::new(), allowance.amount_msat);
    for live in htlcs {
        let counted_msat = live.htlc.amount_msat.min(remaining_msat);
        remaining_msat -= counted_msat;
        let incoming = Share {
            allowance,
            condition: match allowance.is_window() {
                true => ShareCondition::None,
                false => ShareCondition::TablesPredateAssignments,
            },
            slot: allowance.slot,
            key: ShareKey::Incoming(live.htlc.id),
            amount_sat: compute_share_sat(counted_msat / 1000),
        };
        shares.extend(allowance.is_window().then_some(incoming));
        shares.extend(live.get_route().map(|route| Share {
            slot: route.slot,
            key: ShareKey::Outgoing(route.ticket),
            ..incoming
        }));
    }
    shares
}

/// The shares of one channel's HTLCs, in sat.
#[derive(Clone, Default)]
pub(super) struct ChannelShares(BTreeMap<ShareKey, u64>);

impl ChannelShares {
    pub fn get_htlc_share_sat(&self, key: ShareKey) -> u64 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    /// Returns the fee that is guaranteed to the anchor spend with `anchor_terms`.
    pub fn compute_anchor_fee_sat(&self, anchor_terms: &ClaimCosts) -> u64 {
        let weight = anchor_terms.compute_package_weight(1);
        (self.compute_fee_sat(anchor_terms, weight)).saturating_sub(anchor_terms.parent_fee_sat)
    }

    /// Returns the fee that is guaranteed to the HTLC transaction of `key`, on the
    /// commitment whose anchor spend has `anchor_terms`.
    pub fn compute_htlc_fee_sat(&self, anchor_terms: &ClaimCosts, key: ShareKey) -> u64 {
        (self.compute_fee_sat(anchor_terms, HTLC_TRANSACTION_WEIGHT))
            .min(self.get_htlc_share_sat(key))
    }

    /// Returns the fee of `weight` at the highest feerate at which some of the shares pay for the close
    /// and for their own HTLC transactions. So a further share never lowers it.
    fn compute_fee_sat(&self, anchor_terms: &ClaimCosts, weight: u64) -> u64 {
        let mut shares_sat = Vec::from_iter(self.0.values().copied());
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
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::spend::WALLET_INPUT_WEIGHT;

    use super::*;

    fn build_shares(shares_sat: &[u64]) -> ChannelShares {
        ChannelShares(
            (0..)
                .map(ShareKey::Incoming)
                .zip(shares_sat.iter().copied())
                .collect(),
        )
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
            let htlc_fee_sat = shares.compute_htlc_fee_sat(&terms, ShareKey::Incoming(0));
            let actual_sat = (shares.compute_anchor_fee_sat(&terms), htlc_fee_sat);
            assert_eq!(actual_sat, expected_sat, "shares_sat {shares_sat:?}");
            assert_eq!(
                shares.compute_htlc_fee_sat(&terms, ShareKey::Outgoing(0)),
                0
            );
        }
    }
}
