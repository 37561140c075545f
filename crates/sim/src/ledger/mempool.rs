//! Unconfirmed transactions, replacement and the selection of a block's transactions.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::{Amount, FeeRate, OutPoint, Txid, Weight};

use super::{
    blocks::MAX_TRANSACTIONS_WEIGHT,
    consensus::{Candidate, Rejection},
};

/// A replacement pays for its own size at this feerate on top of the fees that it evicts.
const INCREMENTAL_FEERATE: FeeRate = FeeRate::from_sat_per_kwu(250);

#[derive(Default)]
pub(super) struct Mempool {
    /// Keyed by arrival index, so parents precede their children.
    candidates: BTreeMap<u64, Candidate>,
    arrival_indexes: HashMap<Txid, u64>,
    spenders: HashMap<OutPoint, Txid>,
    arrival_count: u64,
}

/// Returns the total fee and weight of `candidates`.
pub(super) fn sum_package<'a>(
    candidates: impl IntoIterator<Item = &'a Candidate>,
) -> (Amount, Weight) {
    (candidates.into_iter()).fold((Amount::ZERO, Weight::ZERO), |(fee, weight), candidate| {
        (fee + candidate.fee, weight + candidate.weight)
    })
}

/// Returns the fee for `weight` at `feerate`, rounded up to whole virtual bytes as bitcoind does.
pub(super) fn compute_fee(feerate: FeeRate, weight: Weight) -> Amount {
    feerate
        .fee_vb(weight.to_vbytes_ceil())
        .unwrap_or(Amount::MAX_MONEY)
}

impl Mempool {
    pub fn get_size(&self) -> usize {
        self.candidates.len()
    }

    pub fn get_candidate(&self, txid: &Txid) -> Option<&Candidate> {
        self.candidates.get(self.arrival_indexes.get(txid)?)
    }

    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).copied()
    }

    /// Returns the total fee and weight of `txid` and its unconfirmed ancestors.
    pub fn sum_ancestors(&self, txid: Txid) -> (Amount, Weight) {
        sum_package(self.collect_ancestors(txid).into_values())
    }

    /// Returns the total fee of `txid` and its descendants.
    pub fn sum_descendant_fees(&self, txid: Txid) -> Amount {
        let descendants = self.collect_descendants(vec![txid]);
        sum_package(
            descendants
                .iter()
                .filter_map(|txid| self.get_candidate(txid)),
        )
        .0
    }

    pub fn into_candidates(self) -> impl Iterator<Item = Candidate> {
        self.candidates.into_values()
    }

    pub fn insert(&mut self, candidate: Candidate) {
        self.arrival_count += 1;
        self.spenders.extend(
            candidate
                .list_inputs()
                .map(|outpoint| (*outpoint, candidate.txid)),
        );
        self.arrival_indexes
            .insert(candidate.txid, self.arrival_count);
        self.candidates.insert(self.arrival_count, candidate);
    }

    /// Removes `txid` and its descendants.
    pub fn evict(&mut self, txid: Txid) {
        for txid in self.collect_descendants(vec![txid]) {
            self.remove(&txid);
        }
    }

    /// Evicts the transactions that conflict with `package` if it pays enough to replace them.
    pub fn replace_conflicts(&mut self, package: &[Candidate]) -> Result<(), Rejection> {
        let inputs = || package.iter().flat_map(Candidate::list_inputs);
        let conflicts: Vec<Txid> = inputs()
            .filter_map(|input| self.get_spender(input))
            .collect();
        if conflicts.is_empty() {
            return Ok(());
        }
        let evicted = self.collect_descendants(conflicts.clone());
        if inputs().any(|input| evicted.contains(&input.txid)) {
            return Err(Rejection::Malformed("bad-txns-spends-conflicting-tx"));
        }
        let (fee, weight) = sum_package(package);
        let (evicted_fee, _) =
            sum_package(evicted.iter().filter_map(|txid| self.get_candidate(txid)));
        let required = (conflicts.iter().filter_map(|txid| self.get_candidate(txid)))
            .map(|conflict| compute_fee(conflict.fee / conflict.weight, weight) + Amount::ONE_SAT)
            .fold(
                evicted_fee + compute_fee(INCREMENTAL_FEERATE, weight),
                Amount::max,
            );
        if fee < required {
            return Err(Rejection::ReplacementFeeTooLow { fee, required });
        }
        for txid in &evicted {
            self.remove(txid);
        }
        Ok(())
    }

    /// Removes and returns, in arrival order and up to the block weight limit, each transaction
    /// that together with its unconfirmed ancestors pays `min_feerate`.
    pub fn take_block_transactions(&mut self, min_feerate: FeeRate) -> Vec<Candidate> {
        let mut selected = Vec::new();
        let mut block_weight = Weight::ZERO;
        for txid in Vec::from_iter(self.candidates.values().map(|candidate| candidate.txid)) {
            let package = self.collect_ancestors(txid);
            let (fee, weight) = sum_package(package.values().copied());
            if fee < compute_fee(min_feerate, weight) {
                continue;
            }
            block_weight += weight;
            if block_weight > MAX_TRANSACTIONS_WEIGHT {
                break;
            }
            let txids: Vec<_> = package.values().map(|candidate| candidate.txid).collect();
            selected.extend(txids.iter().filter_map(|txid| self.remove(txid)));
        }
        selected
    }

    fn remove(&mut self, txid: &Txid) -> Option<Candidate> {
        let candidate = self
            .candidates
            .remove(&self.arrival_indexes.remove(txid)?)?;
        for outpoint in candidate.list_inputs() {
            self.spenders.remove(outpoint);
        }
        Some(candidate)
    }

    /// Returns `txid` and its unconfirmed ancestors by arrival index.
    fn collect_ancestors(&self, txid: Txid) -> BTreeMap<u64, &Candidate> {
        let mut ancestors = BTreeMap::new();
        let mut pending = vec![txid];
        while let Some(txid) = pending.pop() {
            if let Some(index) = self.arrival_indexes.get(&txid)
                && let Some(candidate) = self.candidates.get(index)
                && ancestors.insert(*index, candidate).is_none()
            {
                pending.extend(candidate.list_inputs().map(|outpoint| outpoint.txid));
            }
        }
        ancestors
    }

    /// Returns `pending` and their descendants.
    fn collect_descendants(&self, mut pending: Vec<Txid>) -> HashSet<Txid> {
        let mut descendants = HashSet::new();
        while let Some(txid) = pending.pop() {
            if let Some(candidate) = self.get_candidate(&txid)
                && descendants.insert(txid)
            {
                let vouts = 0..candidate.transaction.output.len() as u32;
                pending
                    .extend(vouts.filter_map(|vout| self.get_spender(&OutPoint::new(txid, vout))));
            }
        }
        descendants
    }
}
