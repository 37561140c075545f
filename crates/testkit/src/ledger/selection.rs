//! The selection of a block's transactions by ancestor feerate (`node/miner.cpp`).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bitcoin::{FeeRate, Txid, Weight};

use super::{
    blocks::MAX_TRANSACTIONS_WEIGHT,
    consensus::Candidate,
    mempool::{Mempool, Totals},
};

/// A transaction's score, then its arrival index, which breaks ties.
type Rank = (u128, Reverse<u64>, Txid);

impl Mempool {
    /// Removes and returns a block's transactions: those of the faucet, then the packages that pay
    /// `min_feerate` and fit, by descending feerate.
    pub fn take_block_transactions(&mut self, min_feerate: FeeRate) -> Vec<Candidate> {
        let (mut selected, mut free_weight) = (Vec::new(), MAX_TRANSACTIONS_WEIGHT);
        let entries = self
            .list_entries()
            .filter(|(_, entry)| entry.is_from_faucet);
        for (txid, weight) in Vec::from_iter(entries.map(|(_, entry)| (entry.txid, entry.weight))) {
            // Any other transaction may spend a faucet transaction that does not fit.
            if weight > free_weight {
                return selected;
            }
            free_weight -= weight;
            selected.extend(self.remove(&txid));
        }
        let mut queue =
            BinaryHeap::from_iter(self.list_entries().map(|entry| self.compute_rank(entry)));
        while let Some(rank @ (_, Reverse(index), txid)) = queue.pop() {
            // The selection of an ancestor has queued the transaction again with its new rank.
            if (self.get_candidate(&txid))
                .is_none_or(|entry| self.compute_rank((index, entry)) != rank)
            {
                continue;
            }
            let package = Vec::from_iter(self.collect_ancestors([txid]).into_values());
            let totals = Totals::new(package.iter().copied());
            let weight: Weight = package.iter().map(|entry| entry.weight).sum();
            if weight > free_weight || totals.fee < totals.compute_fee(min_feerate) {
                continue;
            }
            free_weight -= weight;
            let txids = Vec::from_iter(package.iter().map(|entry| entry.txid));
            let descendants = self.collect_descendants(txids.iter().copied());
            let descendants = Vec::from_iter(
                descendants
                    .iter()
                    .map(|(index, entry)| (*index, entry.txid)),
            );
            selected.extend(txids.iter().filter_map(|txid| self.remove(txid)));
            queue.extend(descendants.into_iter().filter_map(|(index, txid)| {
                Some(self.compute_rank((index, self.get_candidate(&txid)?)))
            }));
        }
        selected
    }

    /// The score is the lower of the transaction's feerate and that with its ancestors.
    fn compute_rank(&self, (index, candidate): (u64, &Candidate)) -> Rank {
        let compute_score =
            |totals: Totals| (u128::from(totals.fee.to_sat()) << 32) / u128::from(totals.vsize);
        let score = compute_score(Totals::new([candidate]))
            .min(compute_score(self.sum_ancestors(candidate.txid)));
        (score, Reverse(index), candidate.txid)
    }
}
