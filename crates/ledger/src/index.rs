//! The index of watched outpoints, their descendants and the wallet's outputs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, Transaction, TxOut, Txid, constants::COINBASE_MATURITY,
};

/// Level 0 is a funding outpoint, 1 a commitment's output, 2 a second-level transaction's output.
pub(crate) const MAX_LEVEL: u8 = 2;

/// A block's transactions with their ids, computed outside the index's lock.
pub(crate) type BlockTransactions = Vec<(Txid, Arc<Transaction>)>;

pub(crate) fn compute_txids(block: Block) -> BlockTransactions {
    let transactions = block.txdata.into_iter();
    transactions
        .map(|transaction| (transaction.compute_txid(), Arc::new(transaction)))
        .collect()
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Entry {
    pub level: u8,
    /// The output and the height of its block.
    pub output: Option<(TxOut, u32)>,
    /// Whether a coinbase transaction created the output.
    pub is_coinbase: bool,
    /// The spending transaction and the height of its block.
    pub spend: Option<(Arc<Transaction>, u32)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct WalletEntry {
    /// The index in `ChainTrackerConfig::wallet_scripts`.
    pub script_index: usize,
    pub value: Amount,
    pub height: u32,
    pub spend_height: Option<u32>,
    pub is_coinbase: bool,
}

impl WalletEntry {
    /// Tells whether the block after `tip_height` can spend the output.
    pub fn is_spendable(&self, tip_height: u32) -> bool {
        self.spend_height.is_none() && is_mature(self.is_coinbase, self.height, tip_height)
    }
}

/// Tells whether consensus lets the block after `tip_height` spend an output from `height`.
pub(crate) fn is_mature(is_coinbase: bool, height: u32, tip_height: u32) -> bool {
    !is_coinbase || (tip_height + 1).saturating_sub(height) >= COINBASE_MATURITY
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    pub entries: BTreeMap<OutPoint, Entry>,
    /// The level 0 entries that have a spend.
    pub spent_roots: BTreeSet<OutPoint>,
    pub wallet: BTreeMap<OutPoint, WalletEntry>,
    /// The total of the spendable entries of `wallet`, by script index.
    pub balances_sat: BTreeMap<usize, u64>,
}

impl Index {
    /// Watches `outpoint` at level 0. Returns false if it was already watched.
    pub fn insert_root(&mut self, outpoint: OutPoint) -> bool {
        if self.is_root(&outpoint) {
            return false;
        }
        self.entries.entry(outpoint).or_default().level = 0;
        true
    }

    pub fn is_root(&self, outpoint: &OutPoint) -> bool {
        self.entries
            .get(outpoint)
            .is_some_and(|entry| entry.level == 0)
    }

    pub fn list_roots(&self) -> Vec<OutPoint> {
        let roots = self.entries.iter().filter(|(_, entry)| entry.level == 0);
        roots.map(|(outpoint, _)| *outpoint).collect()
    }

    /// Tells whether the index has the creation or the spend of the root `outpoint`, with all
    /// descendants. It lacks some of those if it first recorded `outpoint` as another root's descendant.
    pub fn has_history(&self, outpoint: &OutPoint) -> bool {
        self.has_subtree(outpoint, 0)
    }

    fn has_subtree(&self, outpoint: &OutPoint, level: u8) -> bool {
        let Some(entry) = (self.entries.get(outpoint)).filter(|entry| entry.level <= level) else {
            return false;
        };
        match &entry.spend {
            None => entry.output.is_some(),
            Some(_) if level == MAX_LEVEL => true,
            Some((spend, _)) => {
                let txid = spend.compute_txid();
                (0..spend.output.len() as u32)
                    .all(|vout| self.has_subtree(&OutPoint::new(txid, vout), level + 1))
            }
        }
    }

    /// Stops watching `outpoint` and its descendants.
    pub fn remove_root(&mut self, outpoint: &OutPoint) {
        // It stays if it is also a descendant of another root.
        if let Some(entry) = (self.entries.get_mut(outpoint)).filter(|entry| entry.level == 0) {
            entry.level = 1;
            self.spent_roots.remove(outpoint);
            self.remove_unreachable_entries();
        }
    }

    /// Two roots can share descendants, so those are removed only with the last.
    fn remove_unreachable_entries(&mut self) {
        let mut reachable = BTreeSet::new();
        let mut parents: Vec<OutPoint> = self.spent_roots.iter().copied().collect();
        for _ in 0..MAX_LEVEL {
            let mut children = Vec::new();
            for (spend, _) in parents
                .iter()
                .filter_map(|parent| self.entries.get(parent)?.spend.as_ref())
            {
                let txid = spend.compute_txid();
                if reachable.insert(txid) {
                    children.extend(
                        (0..spend.output.len() as u32).map(|vout| OutPoint::new(txid, vout)),
                    );
                }
            }
            parents = children;
        }
        self.entries
            .retain(|outpoint, entry| entry.level == 0 || reachable.contains(&outpoint.txid));
    }

    /// Records the outputs and spends of the block at `height`. A forged block can repeat a spend or a
    /// transaction. That replaces no earlier fact, which the block's removal would then erase.
    pub fn connect_block(
        &mut self,
        block: &BlockTransactions,
        height: u32,
        wallet_scripts: &[ScriptBuf],
    ) {
        for (txid, transaction) in block {
            let mut child_level = MAX_LEVEL + 1;
            for input in &transaction.input {
                if let Some(entry) = self.entries.get_mut(&input.previous_output) {
                    (entry.spend).get_or_insert_with(|| (transaction.clone(), height));
                    child_level = child_level.min(entry.level + 1);
                    if entry.level == 0 {
                        self.spent_roots.insert(input.previous_output);
                    }
                }
                if let Some(entry) = self.wallet.get_mut(&input.previous_output) {
                    entry.spend_height.get_or_insert(height);
                }
            }
            for (vout, output) in (0..).zip(&transaction.output) {
                let outpoint = OutPoint::new(*txid, vout);
                if child_level <= MAX_LEVEL {
                    let entry = Entry {
                        level: child_level,
                        ..Entry::default()
                    };
                    self.entries.entry(outpoint).or_insert(entry);
                }
                if let Some(entry) = self.entries.get_mut(&outpoint)
                    && entry.output.is_none()
                {
                    entry.output = Some((output.clone(), height));
                    entry.is_coinbase = transaction.is_coinbase();
                }
                if let Some(script_index) =
                    (wallet_scripts.iter()).position(|script| *script == output.script_pubkey)
                {
                    let entry = WalletEntry {
                        script_index,
                        value: output.value,
                        height,
                        spend_height: None,
                        is_coinbase: transaction.is_coinbase(),
                    };
                    self.wallet.entry(outpoint).or_insert(entry);
                }
            }
        }
        self.update_balances(height);
    }

    /// Computes `balances_sat` after a change to `wallet`.
    pub fn update_balances(&mut self, tip_height: u32) {
        self.balances_sat.clear();
        for entry in (self.wallet.values()).filter(|entry| entry.is_spendable(tip_height)) {
            let balance_sat = self.balances_sat.entry(entry.script_index).or_default();
            // A forged block can create any amount, and callers add balances.
            *balance_sat =
                (balance_sat.saturating_add(entry.value.to_sat())).min(Amount::MAX_MONEY.to_sat());
        }
    }

    /// Removes everything that blocks above `height` recorded. Returns the roots that need a look-up,
    /// because only their spend was known.
    pub fn disconnect_blocks_above(&mut self, height: u32) -> Vec<OutPoint> {
        let mut unknown_roots = Vec::new();
        self.entries.retain(|outpoint, entry| {
            entry
                .output
                .take_if(|(_, output_height)| *output_height > height);
            if entry
                .spend
                .take_if(|(_, spend_height)| *spend_height > height)
                .is_some()
                && self.spent_roots.remove(outpoint)
                && entry.output.is_none()
            {
                unknown_roots.push(*outpoint);
            }
            entry.level == 0 || entry.output.is_some()
        });
        self.wallet.retain(|_, entry| {
            entry
                .spend_height
                .take_if(|spend_height| *spend_height > height);
            entry.height <= height
        });
        self.update_balances(height);
        unknown_roots
    }

    /// Adds the result of a rescan that ended at the same block as this index.
    pub fn merge(&mut self, rescanned: Index) {
        for (outpoint, mut entry) in rescanned.entries {
            let current_level = self.entries.get(&outpoint).map(|current| current.level);
            let is_removed_root = entry.level == 0 && current_level != Some(0);
            if is_removed_root || (entry.output.is_none() && entry.spend.is_none()) {
                continue;
            }
            entry.level = entry.level.min(current_level.unwrap_or(MAX_LEVEL));
            if entry.level == 0 && entry.spend.is_some() {
                self.spent_roots.insert(outpoint);
            }
            // A look-up may have found an output below the rescan's first block.
            if let Some(current) = self
                .entries
                .remove(&outpoint)
                .filter(|_| entry.output.is_none())
            {
                (entry.output, entry.is_coinbase) = (current.output, current.is_coinbase);
            }
            self.entries.insert(outpoint, entry);
        }
    }

    /// Frees wallet outputs spent at or below `final_height`.
    pub fn prune_wallet(&mut self, final_height: u32) {
        self.wallet.retain(|_, entry| {
            entry
                .spend_height
                .is_none_or(|height| height > final_height)
        });
    }
}
