//! The fee reserve: funds that only a watchtower can spend, and that back the forwards in flight.
//!
//! With R = `fee_reserve_sat`, a device signs a forward only while the reserve holds R, and while
//! the forwards that it knows total at most R / (N-K+1). Every forward has an honest signer, so at
//! most R is in flight however the node divides the devices. A forward needs at most two anchor
//! spends and one HTLC transaction, and the reserve pays a fifth of its amount for each.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::ledger::LedgerView;
use crate::spend::Account;
use crate::{Cluster, Limits, LiveHtlc, Missing, Refusal, Rule, SlotState};

/// What the reserve pays for one transaction, relative to the forwards that it protects.
const RESERVE_FEE_PERCENT: u64 = 20;
/// The part of the reserve that anchor spends leave for HTLC transactions.
const HTLC_RESERVE_PERCENT: u64 = 100 - 3 * RESERVE_FEE_PERCENT;
/// The part of the devices' limit that the node fills. The rest is for routes that are not certified.
const NODE_LIMIT_PERCENT: u64 = 90;

/// Returns the largest fee that the reserve pays for a transaction that protects `forward_sat`.
pub fn compute_reserve_fee_sat(forward_sat: u64) -> u64 {
    forward_sat / 100 * RESERVE_FEE_PERCENT
}

impl Limits {
    /// Returns the balance below which the fee reserve pays for no anchor spend.
    pub fn get_htlc_reserve_sat(&self) -> u64 {
        self.fee_reserve_sat / 100 * HTLC_RESERVE_PERCENT
    }

    /// Returns the largest total of the forwards in flight that one device of `cluster` accepts.
    pub fn get_max_forward_sat(&self, cluster: &Cluster) -> u64 {
        let threshold = cluster.threshold();
        self.fee_reserve_sat / u64::from(threshold.n() - threshold.k() + 1)
    }
}

/// Who checks a forward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForwardCheck {
    /// The node, before it routes the forward, with a margin.
    BeforeRouting,
    /// A device that has the certified route, before it signs the forward.
    BeforeSigning,
}

/// An upper bound on the forwards in flight that one process has accepted. It only grows, and is
/// counted again from the states when it reaches the limit, so an update does not maintain it.
#[derive(Debug, Default)]
pub struct ForwardExposure {
    /// `None` before the first count.
    bound_msat: Mutex<Option<u64>>,
}

impl ForwardExposure {
    /// Applies rule `fee_reserve` to a forward of `amount_msat`. `list_states` returns the latest
    /// certified state of every slot.
    pub fn charge_forward(
        &self,
        amount_msat: u64,
        check: ForwardCheck,
        cluster: &Cluster,
        limits: &Limits,
        ledger: &dyn LedgerView,
        list_states: impl FnOnce() -> Vec<Arc<SlotState>>,
    ) -> Result<(), Refusal> {
        if limits.fee_reserve_sat == 0 {
            return Ok(());
        }
        let height = ledger.get_height().ok_or(Missing::Ledger)?;
        Rule::FeeReserve.require_at_least(
            "sat in the fee reserve",
            ledger.get_balance_sat(cluster.get_script(Account::FeeReserve)),
            limits.fee_reserve_sat,
        )?;
        let max_sat = limits.get_max_forward_sat(cluster);
        let (max_sat, unrouted_msat) = match check {
            ForwardCheck::BeforeRouting => (max_sat / 100 * NODE_LIMIT_PERCENT, amount_msat),
            ForwardCheck::BeforeSigning => (max_sat, 0),
        };
        let check_total = |total_msat: u64| {
            let total_sat = total_msat.div_ceil(1000);
            Rule::FeeReserve.require_at_most("sat of forwards in flight", total_sat, max_sat)
        };
        check_total(amount_msat)?;
        let mut bound_msat = self.bound_msat.lock();
        let total_msat = match bound_msat.map(|bound| bound.saturating_add(amount_msat)) {
            Some(total_msat) if total_msat.div_ceil(1000) <= max_sat => total_msat,
            _ => sum_routes_msat(&list_states(), height).saturating_add(unrouted_msat),
        };
        check_total(total_msat)?;
        *bound_msat = Some(total_msat);
        Ok(())
    }
}

/// A route stays from before its forward is signed until the incoming HTLC is settled or can be
/// failed. On a closed channel it stays for good, but no fee protects it after the expiry.
fn sum_routes_msat(states: &[Arc<SlotState>], height: u32) -> u64 {
    let channels = states.iter().filter_map(|state| state.channel.as_ref());
    channels
        .flat_map(|channel| channel.htlcs.iter().chain(&channel.replaced_htlcs))
        .filter(|live| live.htlc.cltv_expiry >= height)
        .filter_map(LiveHtlc::get_route)
        .fold(0, |total, route| total.saturating_add(route.amount_msat))
}
