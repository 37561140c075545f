//! The graph of unconfirmed transactions.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};

use bitcoin::{Amount, FeeRate, OutPoint, Txid, Weight};

use super::consensus::Candidate;

/// Mempool transactions by arrival index, so parents precede their children.
pub(super) type Entries<'a> = BTreeMap<u64, &'a Candidate>;

pub(super) fn list_txids(entries: &Entries) -> impl Iterator<Item = Txid> {
    entries.values().map(|entry| entry.txid)
}

#[derive(Clone, Default)]
pub(super) struct Mempool {
    candidates: BTreeMap<u64, Candidate>,
    arrival_indexes: HashMap<Txid, u64>,
    spenders: HashMap<OutPoint, Txid>,
    arrival_count: u64,
}

/// The sums over some transactions.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Totals {
    pub count: usize,
    pub fee: Amount,
    pub vsize: u64,
}

impl Totals {
    pub fn new<'a>(candidates: impl IntoIterator<Item = &'a Candidate>) -> Self {
        (candidates.into_iter()).fold(Self::default(), |totals, candidate| Self {
            count: totals.count + 1,
            fee: totals.fee + candidate.fee,
            vsize: totals.vsize + candidate.weight.to_vbytes_ceil(),
        })
    }

    /// Returns the fee for this size at `feerate`.
    pub fn compute_fee(&self, feerate: FeeRate) -> Amount {
        compute_fee(feerate, Weight::from_vb_unchecked(self.vsize))
    }

    pub fn compare_feerate(&self, other: &Self) -> Ordering {
        let multiply = |fee: Amount, vsize: u64| u128::from(fee.to_sat()) * u128::from(vsize);
        multiply(self.fee, other.vsize).cmp(&multiply(other.fee, self.vsize))
    }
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
        Some(self.get_entry(txid)?.1)
    }

    pub fn get_spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).copied()
    }

    /// Lists the transactions with their arrival indexes, in order.
    pub fn list_entries(&self) -> impl Iterator<Item = (u64, &Candidate)> {
        (self.candidates.iter()).map(|(index, candidate)| (*index, candidate))
    }

    /// Returns the totals of `txid` and its ancestors.
    pub fn sum_ancestors(&self, txid: Txid) -> Totals {
        Totals::new(self.collect_ancestors([txid]).into_values())
    }

    /// Returns the totals of `txid` and its descendants.
    pub fn sum_descendants(&self, txid: Txid) -> Totals {
        Totals::new(self.collect_descendants([txid]).into_values())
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
        let descendants = self.collect_descendants([txid]).into_values();
        for txid in Vec::from_iter(descendants.map(|candidate| candidate.txid)) {
            self.remove(&txid);
        }
    }

    /// Removes `txid` alone.
    pub fn remove(&mut self, txid: &Txid) -> Option<Candidate> {
        let candidate = self
            .candidates
            .remove(&self.arrival_indexes.remove(txid)?)?;
        for outpoint in candidate.list_inputs() {
            self.spenders.remove(outpoint);
        }
        Some(candidate)
    }

    /// Returns the transactions that spend an input of `package`.
    pub fn collect_conflicts(&self, package: &[Candidate]) -> Entries<'_> {
        (package.iter().flat_map(Candidate::list_inputs))
            .filter_map(|outpoint| self.get_entry(self.spenders.get(outpoint)?))
            .collect()
    }

    /// Returns the ancestors of `package`, which is not in the mempool.
    pub fn collect_package_ancestors(&self, package: &[Candidate]) -> Entries<'_> {
        let outpoints = package.iter().flat_map(Candidate::list_inputs);
        self.collect_ancestors(outpoints.map(|outpoint| outpoint.txid))
    }

    /// Returns `txids` and their ancestors. The faucet's transactions count as confirmed.
    pub fn collect_ancestors(&self, txids: impl IntoIterator<Item = Txid>) -> Entries<'_> {
        let (mut ancestors, mut pending) = (Entries::new(), Vec::from_iter(txids));
        while let Some(txid) = pending.pop() {
            if let Some((index, candidate)) = self.get_entry(&txid)
                && !candidate.is_from_faucet
                && ancestors.insert(index, candidate).is_none()
            {
                pending.extend(candidate.list_inputs().map(|outpoint| outpoint.txid));
            }
        }
        ancestors
    }

    /// Returns `txids` and their descendants.
    pub fn collect_descendants(&self, txids: impl IntoIterator<Item = Txid>) -> Entries<'_> {
        let (mut descendants, mut pending) = (Entries::new(), Vec::from_iter(txids));
        while let Some(txid) = pending.pop() {
            if let Some((index, candidate)) = self.get_entry(&txid)
                && descendants.insert(index, candidate).is_none()
            {
                pending.extend(self.list_children(candidate));
            }
        }
        descendants
    }

    /// Returns `txids` and the transactions that are connected to them, except through the faucet.
    pub fn collect_clusters(&self, txids: impl IntoIterator<Item = Txid>) -> Entries<'_> {
        self.collect_clusters_without(txids, &Entries::new())
    }

    /// Like [`Self::collect_clusters`], in a mempool without `evicted`.
    pub fn collect_clusters_without(
        &self,
        txids: impl IntoIterator<Item = Txid>,
        evicted: &Entries,
    ) -> Entries<'_> {
        let (mut members, mut pending) = (Entries::new(), Vec::from_iter(txids));
        while let Some(txid) = pending.pop() {
            if let Some((index, candidate)) = self.get_entry(&txid)
                && !candidate.is_from_faucet
                && !evicted.contains_key(&index)
                && members.insert(index, candidate).is_none()
            {
                pending.extend(candidate.list_inputs().map(|outpoint| outpoint.txid));
                pending.extend(self.list_children(candidate));
            }
        }
        members
    }

    fn list_children(&self, parent: &Candidate) -> impl Iterator<Item = Txid> {
        let vouts = 0..parent.transaction.output.len() as u32;
        vouts.filter_map(|vout| self.get_spender(&OutPoint::new(parent.txid, vout)))
    }

    fn get_entry(&self, txid: &Txid) -> Option<(u64, &Candidate)> {
        let index = *self.arrival_indexes.get(txid)?;
        Some((index, self.candidates.get(&index)?))
    }
}
