//! Sorts the outputs of the fee reserve by what the voters' records say about them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{OutPoint, Txid};
use lnquorum_channel::Side;
use lnquorum_client::SlotRecord;
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::fee_outputs::{FeeOutputPlan, list_fee_outputs};
use lnquorum_protocol::spend::{Account, WalletInput};
use lnquorum_protocol::{Cluster, IncomingHtlcId, Limits, Slot, SlotState, needs_budget};

use crate::scheduler::Scheduler;

/// What a maintenance needs from the records of all slots.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReserveRecords {
    plan: FeeOutputPlan,
    /// The outputs of the certified, admitted retirements.
    retired_outpoints: BTreeSet<OutPoint>,
    /// The funding outpoints of the channels for which an unresolved budget pays.
    paid_channels: BTreeSet<OutPoint>,
    /// See [`ReserveView::backing_sat`].
    backing_sat: u64,
    has_open_channel: bool,
}

/// The confirmed outputs of the fee reserve.
#[derive(Clone, Debug, Default)]
pub(super) struct ReserveView {
    /// The published plan.
    pub plan: FeeOutputPlan,
    /// The fee outputs that are not retired.
    pub active_outputs: Vec<WalletInput>,
    /// The fee outputs of admitted retirements.
    pub retired_outputs: Vec<WalletInput>,
    /// The change that no HTLC transaction needs.
    pub idle_change: Vec<WalletInput>,
    /// The outputs of the pool.
    pub pool_outputs: Vec<WalletInput>,
    /// What the pool must keep unspent for the HTLCs that are from before an upgrade, and have no budget.
    pub backing_sat: u64,
    /// Whether a channel has an unspent funding output.
    pub has_open_channel: bool,
    /// The outputs that another transaction than the replaced one spends in the mempool.
    pub held_outpoints: BTreeSet<OutPoint>,
}

impl ReserveRecords {
    /// Summarizes `records`, which cover all slots.
    pub fn new(
        records: &BTreeMap<Slot, SlotRecord>,
        scheduler: &Scheduler,
        limits: &Limits,
    ) -> Self {
        let ledger = &scheduler.chain_tracker;
        let get_state = |slot| Some(&records.get(&slot)?.certified.as_ref()?.state);
        let plan = get_state(limits.allowance_slot).and_then(|state| state.fee_output_plan.clone());
        let mut summary = Self {
            plan: plan.as_deref().cloned().unwrap_or_default(),
            ..Self::default()
        };
        for state in records.keys().filter_map(|&slot| get_state(slot)) {
            let get_state_copy = |slot| get_state(slot).cloned();
            summary.backing_sat += compute_backing_sat(state, get_state_copy, scheduler, limits);
            summary.has_open_channel = summary.has_open_channel
                || (state.channel.as_ref()).is_some_and(|channel| {
                    (ledger.get_unspent_output(&channel.parameters().funding_outpoint)).is_found()
                });
            for budget in &state.budgets {
                if budget.is_retirement() && budget.is_admitted {
                    let outpoints = budget.outputs.iter().map(|output| output.outpoint);
                    summary.retired_outpoints.extend(outpoints);
                }
                // A pending step may admit a request, so an unadmitted one counts too.
                if let Some(incoming) = &state.channel
                    && let Some(paid_state) = budget.get_paid_slot(state.slot).and_then(get_state)
                    && let Some(paid) = &paid_state.channel
                    && !budget.is_resolved(incoming, Some(paid), ledger, limits)
                {
                    (summary.paid_channels).insert(paid.parameters().funding_outpoint);
                }
            }
        }
        summary
    }

    /// Returns the spends of the outputs of the closes of [`Self::paid_channels`], which include their
    /// anchor spends, unless `ledger` still searches for one.
    fn list_close_spends(&self, ledger: &dyn LedgerView) -> Option<BTreeSet<Txid>> {
        let mut txids = BTreeSet::new();
        for funding_outpoint in &self.paid_channels {
            if let Some(close) = ledger.get_spend(funding_outpoint).require_known().ok()? {
                let txid = close.transaction.compute_txid();
                let spends = (0..close.transaction.output.len() as u32)
                    .filter_map(|vout| ledger.get_spend(&OutPoint { txid, vout }).into_found());
                txids.extend(spends.map(|spend| spend.transaction.compute_txid()));
            }
        }
        Some(txids)
    }
}

/// Returns the shares of the unexpired incoming HTLCs of `state` that need a budget and lack one: two for a
/// forward, and one for a received payment.
fn compute_backing_sat(
    state: &SlotState,
    get_state: impl Fn(Slot) -> Option<Arc<SlotState>>,
    scheduler: &Scheduler,
    limits: &Limits,
) -> u64 {
    let Some(channel) = &state.channel else {
        return 0;
    };
    let received = channel.htlcs.iter().map(|live| &live.htlc).filter(|htlc| {
        let (slot, htlc_id) = (state.slot, htlc.id);
        htlc.offerer == Side::Remote
            && needs_budget(htlc.amount_msat)
            && state.iter_admitted_budgets(htlc_id, None).next().is_none()
            && scheduler.has_preimage(IncomingHtlcId { slot, htlc_id }, htlc.payment_hash)
    });
    let forwards = state.iter_forwards_missing_budgets(get_state);
    let height = scheduler.chain_tracker.get_height().unwrap_or(0);
    (forwards.flat_map(|htlc| [htlc; 2]).chain(received))
        .filter(|htlc| height < htlc.cltv_expiry.saturating_add(limits.confirmation_depth))
        .map(|htlc| limits.compute_budget_share_sat(channel, htlc, None))
        .sum()
}

impl ReserveView {
    /// Returns `None` while `ledger` may lack some outputs.
    pub fn read(
        records: &ReserveRecords,
        cluster: &Cluster,
        ledger: &dyn LedgerView,
        limits: &Limits,
    ) -> Option<Self> {
        ledger.is_balance_known().then_some(())?;
        let list_outputs = |account, min_depth| {
            let outputs = ledger.list_unspent_outputs(cluster.get_script(account));
            Vec::from_iter(
                (outputs.into_iter())
                    .filter_map(|(input, depth)| (depth >= min_depth).then_some(input)),
            )
        };
        let (retired_outputs, active_outputs) = (list_fee_outputs(ledger, cluster, 1).into_iter())
            .partition(|output| records.retired_outpoints.contains(&output.outpoint));
        let mut idle_change = list_outputs(Account::FeeChange, limits.confirmation_depth);
        if !idle_change.is_empty() {
            let needed = records.list_close_spends(ledger);
            idle_change.retain(|input| {
                (needed.as_ref()).is_some_and(|txids| !txids.contains(&input.outpoint.txid))
            });
        }
        Some(Self {
            plan: records.plan.clone(),
            active_outputs,
            retired_outputs,
            idle_change,
            pool_outputs: list_outputs(Account::FeeReserve, 1),
            backing_sat: records.backing_sat,
            has_open_channel: records.has_open_channel,
            held_outpoints: BTreeSet::new(),
        })
    }

    /// Returns the total of the outputs outside the pool.
    pub fn sum_split_sat(&self) -> u64 {
        (self.active_outputs.iter())
            .chain(&self.retired_outputs)
            .chain(&self.idle_change)
            .map(|input| input.value_sat)
            .sum()
    }

    /// Yields the outputs that a maintenance may spend.
    pub fn iter_spendable(&self) -> impl Iterator<Item = &WalletInput> {
        (self.pool_outputs.iter())
            .chain(&self.retired_outputs)
            .chain(&self.idle_change)
    }
}
