//! Claims that the budgets of their HTLCs pay for.
//!
//! This module selects a channel's budgets, [`planner`] chooses the inputs and the fee of each claim, and
//! [`payment`] reads the mempool for it and broadcasts the result.

mod free_outputs;
mod payment;
mod planner;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use lnquorum_protocol::ledger::{ConfirmedSpend, LedgerView};
use lnquorum_protocol::spend::{Account, WalletInput};
use lnquorum_protocol::{
    Backing, Budget, BudgetId, BudgetPurpose, Cluster, Limits, LiveHtlc, OfferId, Operation,
    SlotState,
};

use self::planner::BudgetOutputs;
use crate::resolver::Pass;
use crate::{ChannelRecord, Role};

/// An HTLC of one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HtlcKey {
    /// With the peer's id.
    Incoming(u64),
    Outgoing(OfferId),
}

impl HtlcKey {
    pub fn from_htlc(live: &LiveHtlc) -> Self {
        live.get_backing()
            .map_or(Self::Incoming(live.htlc.id), |(offer_id, _)| {
                Self::Outgoing(offer_id)
            })
    }

    fn from_budget(budget: &Budget) -> Option<Self> {
        match budget.purpose {
            BudgetPurpose::Incoming(htlc) => Some(Self::Incoming(htlc.id)),
            BudgetPurpose::Outgoing(_, circuit) => Some(Self::Outgoing(circuit.offer_id)),
            BudgetPurpose::Retirement => None,
        }
    }
}

/// The proof that the voters have recorded a channel's close, and what they reported afterwards. From
/// then on a budget for the channel that its record does not show as obsolete cannot end off chain.
#[derive(Default)]
pub(super) struct RecordedClose {
    incoming_states: Vec<Arc<SlotState>>,
    /// The budgets that a pending step admits. The node may hide its certificate.
    pending_ids: BTreeSet<BudgetId>,
}

/// The budgets that pay for one channel's claims.
pub(super) struct ChannelBudgets {
    /// The unspent outputs of each budget.
    outputs: BTreeMap<HtlcKey, Vec<BudgetOutputs>>,
    /// Those that are the change of a confirmed anchor spend.
    change_outpoints: BTreeSet<OutPoint>,
    /// For each HTLC, the blocks by which its forward's expiry gap exceeds `min_expiry_gap_blocks`. Its
    /// claims may reach their caps that much later.
    slack_blocks: BTreeMap<HtlcKey, u32>,
}

impl Pass<'_> {
    /// Returns the budgets that this process may spend on the channel's close or, once that is the
    /// confirmed `commitment`, on its HTLC transactions. While the voters fail, other sources pay.
    pub(super) async fn load_budgets(
        &mut self,
        commitment: Option<&Transaction>,
        limits: &Limits,
    ) -> ChannelBudgets {
        let (scheduler, slot) = (self.scheduler, self.slot);
        if scheduler.config.role == Role::Node {
            return ChannelBudgets::EMPTY;
        }
        let cluster = scheduler.backend.get_cluster();
        if self.cache.recorded_close.is_none() {
            match scheduler.backend.record_close(slot).await {
                Ok(records) => {
                    let close = self.cache.recorded_close.insert(RecordedClose::default());
                    close.incoming_states = records.incoming_states;
                    if let Some(record) = ChannelRecord::from_slot_record(records.record) {
                        close.add_pending_admissions(&record, cluster);
                        scheduler.update_record(record);
                    }
                }
                Err(error) => tracing::warn!(slot, %error, "cannot read the channel's budgets"),
            }
        }
        let Some((close, record)) =
            (self.cache.recorded_close.as_mut()).zip(scheduler.get_record(slot))
        else {
            return ChannelBudgets::EMPTY;
        };
        // An incoming channel can admit a budget after the record of the close, as for a forward from before an upgrade.
        for offered in record.list_offered_htlcs() {
            if let Backing::Forward(incoming_htlc_id) = offered.backing
                && let Some(incoming_record) = scheduler.get_record(incoming_htlc_id.slot)
            {
                close.merge_incoming_state(incoming_record.state);
            }
        }
        let budgets = close.list_budgets(&record.state, &scheduler.chain_tracker, limits);
        ChannelBudgets::locate_outputs(
            &budgets,
            commitment,
            cluster,
            &scheduler.chain_tracker,
            limits,
        )
    }
}

impl RecordedClose {
    /// Keeps the later of two certified states of an incoming channel.
    fn merge_incoming_state(&mut self, state: Arc<SlotState>) {
        match (self.incoming_states.iter_mut()).find(|known| known.slot == state.slot) {
            Some(known) if known.sequence < state.sequence => *known = state,
            Some(_) => {}
            None => self.incoming_states.push(state),
        }
    }

    /// Adds the admissions in the pending steps of `record` that have an update quorum's statements.
    fn add_pending_admissions(&mut self, record: &ChannelRecord, cluster: &Cluster) {
        for operation in record.list_pending_operations() {
            if let Operation::AdmitBudgets(items) = operation
                && (cluster.verify_budget_statements(std::slice::from_ref(operation))).is_ok()
            {
                self.pending_ids.extend(items.iter().map(|item| item.id));
            }
        }
    }

    /// Lists the admitted budgets for the channel with `state` that are neither obsolete nor resolved. No
    /// commitment is consulted, because the node may broadcast any that is unrevoked.
    fn list_budgets<'a>(
        &'a self,
        state: &'a SlotState,
        ledger: &dyn LedgerView,
        limits: &Limits,
    ) -> Vec<&'a Budget> {
        let Some(paid) = &state.channel else {
            return Vec::new();
        };
        let other_states = (self.incoming_states.iter().map(Arc::as_ref))
            .filter(|incoming_state| incoming_state.slot != state.slot);
        let mut budgets = Vec::new();
        for incoming_state in other_states.chain([state]) {
            let Some(incoming) = &incoming_state.channel else {
                continue;
            };
            budgets.extend(incoming_state.budgets.iter().filter(|budget| {
                budget.get_paid_slot(incoming_state.slot) == Some(state.slot)
                    && (budget.is_admitted || self.pending_ids.contains(&budget.id))
                    && !budget.is_obsolete(paid)
                    && !budget.is_resolved(incoming, Some(paid), ledger, limits)
            }));
        }
        budgets
    }
}

impl ChannelBudgets {
    pub const EMPTY: Self = Self {
        outputs: BTreeMap::new(),
        change_outpoints: BTreeSet::new(),
        slack_blocks: BTreeMap::new(),
    };

    /// Finds the unspent outputs of `budgets`. `commitment` is the channel's confirmed close, if it has one.
    fn locate_outputs(
        budgets: &[&Budget],
        commitment: Option<&Transaction>,
        cluster: &Cluster,
        ledger: &dyn LedgerView,
        limits: &Limits,
    ) -> Self {
        let changes = commitment.map_or_else(BTreeMap::new, |commitment| {
            list_changes(commitment, cluster, ledger)
        });
        // The voters have seen each output at depth, so a claim need not wait for the wallet scan.
        let is_unspent = |output: &WalletInput| {
            ledger.get_unspent_output(&output.outpoint).is_found()
                || !ledger.is_balance_known() && !ledger.is_known_spent(&output.outpoint)
        };
        let mut outputs = BTreeMap::<_, Vec<_>>::new();
        let mut slack_blocks = BTreeMap::new();
        for budget in budgets {
            let originals = budget.outputs.iter().map(|output| WalletInput {
                outpoint: output.outpoint,
                value_sat: output.value_sat,
            });
            let mut current = Vec::from_iter(
                (originals.clone()).filter_map(|output| changes.get(&output.outpoint).copied()),
            );
            if current.is_empty() {
                current.extend(originals);
            }
            current.retain(is_unspent);
            if let Some(key) = HtlcKey::from_budget(budget) {
                outputs.entry(key).or_default().push(current);
                let slack = slack_blocks.entry(key).or_insert(u32::MAX);
                *slack = count_slack_blocks(budget, limits).min(*slack);
            }
        }
        Self {
            outputs,
            change_outpoints: changes.values().map(|change| change.outpoint).collect(),
            slack_blocks,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.outputs.is_empty()
    }

    pub fn has_budget(&self, key: HtlcKey) -> bool {
        self.outputs.contains_key(&key)
    }

    /// Returns the owner of `output`, which is of one of the budgets.
    fn get_account(&self, output: &WalletInput) -> Account {
        match self.change_outpoints.contains(&output.outpoint) {
            true => Account::FeeChange,
            false => Account::FeeOutput,
        }
    }
}

fn count_slack_blocks(budget: &Budget, limits: &Limits) -> u32 {
    match budget.purpose {
        BudgetPurpose::Outgoing(incoming, circuit) => (incoming.cltv_expiry)
            .saturating_sub(circuit.cltv_expiry)
            .saturating_sub(limits.min_expiry_gap_blocks),
        BudgetPurpose::Incoming(_) | BudgetPurpose::Retirement => 0,
    }
}

/// Returns, for each confirmed spend of an output of `commitment`, its output i by its input i + 1, if that
/// pays the change account. In an anchor spend, those are a fee output and its change.
fn list_changes(
    commitment: &Transaction,
    cluster: &Cluster,
    ledger: &dyn LedgerView,
) -> BTreeMap<OutPoint, WalletInput> {
    let (commitment_txid, script) = (
        commitment.compute_txid(),
        cluster.get_script(Account::FeeChange),
    );
    let spends = (0..commitment.output.len() as u32).filter_map(|vout| {
        ledger
            .get_spend(&OutPoint::new(commitment_txid, vout))
            .into_found()
    });
    let mut changes = BTreeMap::new();
    for ConfirmedSpend { transaction, .. } in spends {
        let txid = LazyCell::new(|| transaction.compute_txid());
        let pairs = (0..).zip(transaction.input.iter().skip(1).zip(&transaction.output));
        for (vout, (input, output)) in
            pairs.filter(|(_, (_, output))| output.script_pubkey == *script)
        {
            let change = WalletInput {
                outpoint: OutPoint::new(*txid, vout),
                value_sat: output.value.to_sat(),
            };
            changes.insert(input.previous_output, change);
        }
    }
    changes
}
