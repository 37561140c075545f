//! The selection of a block's transactions (`node/miner.cpp`).

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashSet};

use bitcoin::{FeeRate, Txid, Weight};

use super::{
    MempoolPolicy,
    blocks::MAX_TRANSACTIONS_WEIGHT,
    consensus::Candidate,
    linearization::split_into_chunks,
    mempool::{Mempool, Totals},
};

/// A transaction's score, then its arrival index, which breaks ties.
type Rank = (u128, Reverse<u64>, Txid);

impl Mempool {
    /// Removes and returns a block's transactions: those of the faucet, then the packages that pay
    /// `min_feerate` and fit, by descending feerate.
    pub fn take_block_transactions(
        &mut self,
        policy: MempoolPolicy,
        min_feerate: FeeRate,
    ) -> Vec<Candidate> {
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
        selected.extend(match policy {
            MempoolPolicy::Core29 => self.take_ancestor_sets(min_feerate, free_weight),
            MempoolPolicy::Core31 => self.take_chunks(min_feerate, free_weight),
        });
        selected
    }

    /// A chunk that is omitted excludes the later chunks of its cluster.
    fn take_chunks(&mut self, min_feerate: FeeRate, mut free_weight: Weight) -> Vec<Candidate> {
        let (mut chunks, mut visited_indexes) = (Vec::new(), HashSet::new());
        for (index, entry) in self.list_entries() {
            if !visited_indexes.contains(&index) {
                let cluster = self.collect_clusters([entry.txid]);
                visited_indexes.extend(cluster.keys().copied());
                let members = cluster.into_values().collect();
                let linearization = split_into_chunks(members, MempoolPolicy::Core31);
                chunks.extend(linearization.into_iter().map(|chunk| (index, chunk)));
            }
        }
        chunks.sort_by(|(_, left), (_, right)| right.compare_feerate(left));
        let (mut txids, mut excluded_clusters) = (Vec::new(), HashSet::new());
        for (cluster_index, chunk) in chunks {
            let totals = Totals::new(chunk.members.iter().copied());
            let weight: Weight = chunk.members.iter().map(|member| member.weight).sum();
            if weight > free_weight || totals.fee < totals.compute_fee(min_feerate) {
                excluded_clusters.insert(cluster_index);
            } else if !excluded_clusters.contains(&cluster_index) {
                free_weight -= weight;
                txids.extend(chunk.members.iter().map(|member| member.txid));
            }
        }
        txids.iter().filter_map(|txid| self.remove(txid)).collect()
    }

    fn take_ancestor_sets(
        &mut self,
        min_feerate: FeeRate,
        mut free_weight: Weight,
    ) -> Vec<Candidate> {
        let mut selected = Vec::new();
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
