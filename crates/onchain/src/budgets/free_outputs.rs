//! The fee outputs that a recovery treats like the pool. Frozen devices admit no further budget, so an
//! output that no budget needs stays free.

use std::collections::{BTreeMap, BTreeSet};

use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::Account;

use super::{ChannelBudgets, RecordedClose};
use crate::scheduler::Scheduler;
use crate::{ChannelRecord, Role};

impl Scheduler {
    /// In a recovery, restricts the coins of the fee outputs and of their change to those of no budget.
    pub fn update_free_outputs(&self) {
        if self.config.role != Role::Recovery {
            return;
        }
        let _guard = self.free_outputs_lock.lock();
        let (cluster, limits) = (self.backend.get_cluster(), self.backend.get_limits());
        // This read is first, so that a block between the two frees no change of a budget.
        let mut outpoints = BTreeSet::from_iter(
            ([Account::FeeOutput, Account::FeeChange].into_iter())
                .flat_map(|account| {
                    self.chain_tracker
                        .list_wallet_outputs(cluster.get_script(account))
                })
                .map(|(outpoint, _)| outpoint),
        );
        let mut closes = BTreeMap::<_, RecordedClose>::new();
        for state in self.list_states() {
            let paid_slots =
                (state.budgets.iter()).filter_map(|budget| budget.get_paid_slot(state.slot));
            for slot in BTreeSet::from_iter(paid_slots) {
                closes
                    .entry(slot)
                    .or_default()
                    .incoming_states
                    .push(state.clone());
            }
        }
        for (slot, mut close) in closes {
            let Some(record @ ChannelRecord { state, .. }) = &self.get_record(slot) else {
                continue;
            };
            close.add_pending_admissions(record, cluster);
            let budgets = close.list_budgets(state, &self.chain_tracker, &limits);
            let spend = (state.channel.as_ref()).and_then(|channel| {
                self.chain_tracker
                    .get_spend(&channel.parameters().funding_outpoint)
                    .into_found()
            });
            let commitment = spend.as_ref().map(|spend| spend.transaction.as_ref());
            let located = ChannelBudgets::locate_outputs(
                &budgets,
                commitment,
                cluster,
                &self.chain_tracker,
                &limits,
            );
            for output in located.outputs.values().flatten().flatten() {
                outpoints.remove(&output.outpoint);
            }
        }
        for account in [Account::FeeOutput, Account::FeeChange] {
            (self.wallet.get_coins(account)).restrict_outputs(outpoints.clone());
        }
    }
}
