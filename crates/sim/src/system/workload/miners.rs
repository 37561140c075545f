//! What miners and the relay network do to our transactions.

use std::cell::Cell;
use std::collections::BTreeSet;

use bitcoin::{FeeRate, OutPoint, Transaction, TxIn, Txid};
use lnquorum_channel::ANCHOR_SAT;
use lnquorum_channel::wire::ChannelId;
use lnquorum_testkit::ledger::Behavior;

use super::Workload;
use super::outages::Outage;
use crate::rpc::LedgerHost;
use crate::{Property, Violation};

/// The highest feerate that miners require while HTLCs are pending.
const MAX_SAT_PER_VB: u64 = 25;
/// A waiting transaction is announced again every 6 blocks.
const MAX_UNANNOUNCED_BLOCKS: u32 = 8;

#[derive(Default)]
pub(super) struct Miners {
    lost_announcement: Cell<Option<LostAnnouncement>>,
    is_mempool_full: Cell<bool>,
    /// Whether a fault has occurred since the last block.
    has_fault: Cell<bool>,
    /// Below this height no further fault is injected, because the deadlines leave no room for one.
    next_fault_height: Cell<u32>,
}

/// A transaction that our mempools have, and that the miners lack until it is submitted again.
#[derive(Clone, Copy)]
struct LostAnnouncement {
    txid: Txid,
    needs_node: bool,
    /// The number of our broadcasts, and the ledger's height, at the loss.
    broadcast_count: usize,
    height: u32,
}

impl Miners {
    pub fn record_fault(&self) {
        self.has_fault.set(true);
    }

    pub fn relay_all_transactions(&self) {
        self.lost_announcement.take();
    }

    pub fn suspend_faults(&self, until_height: u32) {
        self.next_fault_height.set(until_height);
    }

    pub fn are_faults_suspended(&self, height: u32) -> bool {
        height < self.next_fault_height.get()
    }
}

impl Workload {
    /// Mines a block. Returns whether it took all that pays 1 sat/vB, with no fault since the last one.
    pub fn mine_block_now(&self, unreachable: &BTreeSet<ChannelId>) -> bool {
        let (ledger, miners) = (&self.simulation.ledger, &self.miners);
        self.record_next_block(unreachable);
        // A peer can pay a miner for its commitment. Such a block has no other transaction.
        let closes = Vec::from_iter(
            (self.list_confirmed_channels().into_values())
                .filter_map(|channel| ledger.get_spend(&channel.funding_outpoint))
                .filter(|close| close.height.is_none())
                .map(|close| close.transaction),
        );
        let mut is_calm = false;
        if !closes.is_empty()
            && !miners.are_faults_suspended(ledger.get_height())
            && self.simulation.draw_bool(0.15)
            && ledger.mine_transactions(&closes).is_ok()
        {
            self.simulation
                .count_event("faults/blocks with only closes");
        } else if let Some(lost) = self.find_lost_announcement() {
            let copy = ledger.fork();
            copy.evict_transaction(lost.txid);
            let reports = copy.list_transactions_from(copy.mine(1));
            let transactions = Vec::from_iter(reports.into_iter().map(|report| report.transaction));
            // If the ledger refuses that block, the transaction counts as relayed.
            if ledger.mine_transactions(&transactions).is_err() {
                ledger.mine(1);
            }
        } else {
            ledger.mine(1);
            is_calm = ledger.get_behavior().mining_sat_per_vb <= 1 && !miners.is_mempool_full.get();
        }
        tracing::debug!(height = ledger.get_height(), "mined a block");
        is_calm & !miners.has_fault.take()
    }

    /// The history does not undo a reorganization of the tip at which it began. And the new blocks
    /// would leave the operator no time to replace a payout.
    pub fn may_reorganize(&self) -> bool {
        let (nodes, height) = (&self.system.nodes, self.simulation.ledger.get_height());
        (nodes.get_history_height()).is_some_and(|history_height| height >= history_height + 2)
            && !self.has_wrong_payout()
    }

    /// Replaces the last one or two blocks with a longer chain. Their transactions confirm later,
    /// unless the mempool drops them.
    pub fn reorganize_ledger(&self, unreachable: &BTreeSet<ChannelId>) {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        simulation.count_event("faults/reorganizations");
        self.record_next_block(unreachable);
        let (last_height, depth) = (ledger.get_height(), simulation.draw_range(1..=2));
        let hash = ledger.get_block_hash(last_height + 1 - depth);
        ledger.invalidate_block(hash.expect("the block is not above the tip"));
        self.get_model().forget_defences(last_height + 1 - depth);
        if simulation.draw_bool(0.4) {
            self.evict_transactions(|_| simulation.draw_bool(0.7));
        }
        for _ in 0..depth + simulation.draw_range(0..=1) {
            (ledger.mine_transactions(&[])).expect("an empty block is valid");
        }
        if ledger.get_height() == last_height {
            ledger.mine(1);
        }
        self.miners.suspend_faults(last_height + 3);
    }

    /// Evicts one transaction, or all.
    pub async fn evict_transaction(&self) -> Result<(), Violation> {
        let simulation = &self.simulation;
        let txid = simulation.draw_item(&self.list_evictable_txids());
        let evicts_all = simulation.draw_bool(0.3);
        self.evict_transactions(|other| evicts_all || Some(other) == txid);
        Ok(())
    }

    fn evict_transactions(&self, is_evicted: impl Fn(Txid) -> bool) {
        for txid in self
            .list_evictable_txids()
            .into_iter()
            .filter(|txid| is_evicted(*txid))
        {
            tracing::debug!(%txid, "evicting");
            self.simulation.count_event("faults/evictions");
            self.simulation.ledger.evict_transaction(txid);
        }
    }

    /// Lists the mempool without the faucet's transactions, whose chain an eviction would break.
    fn list_evictable_txids(&self) -> Vec<Txid> {
        let ledger = &self.simulation.ledger;
        let mut txids = ledger.list_mempool_txids();
        txids.retain(|&txid| {
            let report = ledger.get_transaction(txid);
            report.is_some_and(|report| report.transaction.input[0].witness.size() > 32)
        });
        txids
    }

    pub async fn change_feerate(&self) -> Result<(), Violation> {
        self.clear_mempool_pressure();
        if self.simulation.draw_bool(0.7) {
            self.system.spike_feerate(2..=MAX_SAT_PER_VB);
        }
        Ok(())
    }

    /// Raises the mempool's minimum feerate, which evicts and then refuses what pays less.
    pub async fn fill_mempool(&self) -> Result<(), Violation> {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let sat_per_vb = simulation.draw_range(2..=MAX_SAT_PER_VB);
        simulation.count_event("faults/full mempools");
        simulation.set_feerate(sat_per_vb);
        ledger.set_min_feerate(FeeRate::from_sat_per_vb_u32(sat_per_vb as u32));
        self.miners.is_mempool_full.set(true);
        self.evict_transactions(|txid| {
            (ledger.get_transaction(txid)).is_some_and(|report| {
                report.fee.to_sat() < sat_per_vb * report.transaction.vsize() as u64
            })
        });
        Ok(())
    }

    /// Has miners require more than the ledger estimates, until the next check.
    pub fn understate_estimate(&self) {
        let ledger = &self.simulation.ledger;
        self.system.spike_feerate(8..=16);
        ledger.set_behavior(Behavior {
            estimate_sat_per_vb: Some(4),
            ..Behavior::clone(&ledger.get_behavior())
        });
    }

    /// Has the mempool and the miners take all that pays 1 sat/vB.
    pub fn clear_mempool_pressure(&self) {
        self.simulation.set_feerate(1);
        if self.miners.is_mempool_full.take() {
            (self.simulation.ledger).set_min_feerate(FeeRate::BROADCAST_MIN);
        }
    }

    /// Mines a block with a transaction of ours that was evicted or replaced, if one is still valid.
    pub fn confirm_earlier_transaction(&self, unreachable: &BTreeSet<ChannelId>) {
        let (simulation, ledger) = (&self.simulation, &self.simulation.ledger);
        let is_candidate = |transaction: &Transaction| {
            ledger.get_transaction(transaction.compute_txid()).is_none()
                && transaction.input.iter().all(|input| {
                    (ledger.get_spend(&input.previous_output))
                        .is_none_or(|spend| spend.height.is_none())
                })
        };
        // A payout to a replaced destination cannot be recalled.
        let candidates = Vec::from_iter(
            (simulation.broadcasts.lock().iter())
                .filter(|broadcast| {
                    broadcast.host != LedgerHost::Recovery && is_candidate(&broadcast.transaction)
                })
                .map(|broadcast| broadcast.transaction.clone()),
        );
        if let Some(transaction) = simulation.draw_item(&candidates) {
            self.record_next_block(unreachable);
            let txid = transaction.compute_txid();
            if ledger.mine_transactions(&[transaction]).is_ok() {
                tracing::debug!(%txid, height = ledger.get_height(), "mined an earlier transaction");
                simulation
                    .count_event("faults/confirmations of an evicted or replaced transaction");
            }
        }
    }

    /// Keeps a transaction of ours from the miners until a process submits it again.
    pub fn lose_announcement(&self) {
        let (simulation, txids) = (
            &self.simulation,
            self.simulation.ledger.list_mempool_txids(),
        );
        let broadcasts = simulation.broadcasts.lock().clone();
        let waiting = Vec::from_iter(
            (broadcasts.iter())
                .filter(|broadcast| txids.contains(&broadcast.transaction.compute_txid())),
        );
        if let (Some(broadcast), None) = (
            simulation.draw_item(&waiting),
            self.find_lost_announcement(),
        ) {
            let txid = broadcast.transaction.compute_txid();
            tracing::debug!(%txid, "losing an announcement");
            simulation.count_event("faults/lost announcements");
            self.miners.lost_announcement.set(Some(LostAnnouncement {
                txid,
                needs_node: matches!(broadcast.host, LedgerHost::Node(_)),
                broadcast_count: broadcasts.len(),
                height: simulation.ledger.get_height(),
            }));
        }
    }

    /// Requires that a transaction that the miners lack is submitted again in time. While no
    /// process that would do so works, another node relays it.
    pub fn check_announcement(&self, has_resolver: bool, outage: &Outage) -> Result<(), Violation> {
        let Some(LostAnnouncement {
            txid,
            needs_node,
            height,
            ..
        }) = self.find_lost_announcement()
        else {
            return Ok(());
        };
        if !has_resolver
            || (needs_node && outage.lacks_node)
            || !self.simulation.bitcoind_faults.lock().is_empty()
        {
            self.miners.relay_all_transactions();
            return Ok(());
        }
        Property::Deadline.require(
            self.simulation.ledger.get_height() <= height + MAX_UNANNOUNCED_BLOCKS,
            format_args!("{txid} has not been announced again since height {height}"),
        )
    }

    fn find_lost_announcement(&self) -> Option<LostAnnouncement> {
        let ledger = &self.simulation.ledger;
        // Nobody needs the child of a commitment that has confirmed without it.
        let is_confirmed_anchor = |input: &TxIn| {
            let OutPoint { txid, vout } = input.previous_output;
            (ledger.get_transaction(txid)).is_some_and(|parent| {
                parent.height.is_some()
                    && parent.transaction.output[vout as usize].value.to_sat() <= ANCHOR_SAT
            })
        };
        let lost = self.miners.lost_announcement.take().filter(|lost| {
            let broadcasts = &self.simulation.broadcasts.lock()[lost.broadcast_count..];
            let report = ledger.get_transaction(lost.txid);
            report.is_some_and(|report| {
                report.height.is_none() && !report.transaction.input.iter().any(is_confirmed_anchor)
            }) && (broadcasts.iter())
                .all(|broadcast| broadcast.transaction.compute_txid() != lost.txid)
        });
        self.miners.lost_announcement.set(lost);
        lost
    }
}
