//! Replacement by one transaction or by a package (`doc/policy/mempool-replacements.md` and
//! `packages.md`). No transaction has to signal it.

use std::collections::BTreeSet;

use bitcoin::{Amount, FeeRate};

use super::{
    PackageReplacementError, Rejection,
    consensus::Candidate,
    mempool::{Entries, Mempool, Totals},
};

/// A replacement pays for its own size at this feerate on top of the fees that it evicts.
const INCREMENTAL_FEERATE: FeeRate = FeeRate::from_sat_per_kwu(250);
const MAX_EVICTED_COUNT: usize = 100;

impl Mempool {
    /// Checks that `candidate` may evict its conflicts, if it has any.
    pub fn check_replacement(&self, candidate: &Candidate) -> Result<(), Rejection> {
        let package = std::slice::from_ref(candidate);
        let conflicts = self.collect_conflicts(package);
        if conflicts.is_empty() {
            return Ok(());
        }
        let ancestors = self.collect_package_ancestors(package);
        if conflicts.keys().any(|index| ancestors.contains_key(index)) {
            return Err(Rejection::Malformed("bad-txns-spends-conflicting-tx"));
        }
        let own = Totals::new(package);
        let require_fee = |required: Amount| match own.fee {
            fee if fee < required => Err(Rejection::ReplacementFeeTooLow { fee, required }),
            _ => Ok(()),
        };
        for conflict in conflicts.values() {
            require_fee(
                conflict.fee * own.vsize / conflict.weight.to_vbytes_ceil() + Amount::ONE_SAT,
            )?;
        }
        let evicted_count = self.count_evictions(&conflicts);
        if evicted_count > MAX_EVICTED_COUNT {
            return Err(Rejection::TooManyReplacements(evicted_count));
        }
        let evicted = self.collect_evictions(&conflicts);
        let outpoints = evicted.values().flat_map(|evicted| evicted.list_inputs());
        let known_parents = BTreeSet::from_iter(outpoints.map(|outpoint| outpoint.txid));
        let new_parent = ancestors
            .values()
            .map(|ancestor| ancestor.txid)
            .find(|txid| {
                !known_parents.contains(txid)
                    && candidate
                        .list_inputs()
                        .any(|outpoint| outpoint.txid == *txid)
            });
        if let Some(txid) = new_parent {
            return Err(Rejection::NewUnconfirmedInput(txid));
        }
        require_fee(Totals::new(evicted.into_values()).fee + own.compute_fee(INCREMENTAL_FEERATE))
    }

    /// Checks that `package` may evict its conflicts, if it has any.
    pub fn check_package_replacement(
        &self,
        package: &[Candidate],
    ) -> Result<(), PackageReplacementError> {
        let conflicts = self.collect_conflicts(package);
        if conflicts.is_empty() {
            return Ok(());
        }
        let (own, evicted) = (Totals::new(package), self.collect_evictions(&conflicts));
        let required =
            Totals::new(evicted.values().copied()).fee + own.compute_fee(INCREMENTAL_FEERATE);
        if package.len() != 2 {
            return Err(PackageReplacementError::Size);
        } else if !self.collect_package_ancestors(package).is_empty() {
            return Err(PackageReplacementError::MempoolAncestors);
        } else if self.count_evictions(&conflicts) > MAX_EVICTED_COUNT {
            return Err(PackageReplacementError::TooManyReplacements);
        } else if own.fee < required {
            return Err(PackageReplacementError::Fee);
        } else if own.compare_feerate(&Totals::new(&package[..1])).is_le() {
            return Err(PackageReplacementError::ParentFeerate);
        }
        let (mut old_chunks, mut new_chunks) = (Vec::new(), vec![own]);
        let mut visited = BTreeSet::new();
        for conflict in conflicts.values() {
            let cluster = self.collect_relatives(conflict);
            if cluster.len() > 2 {
                return Err(PackageReplacementError::ConflictTopology(conflict.txid));
            }
            if visited.insert(Vec::from_iter(cluster.keys().copied())) {
                old_chunks.extend(split_into_chunks(&cluster));
                let kept = cluster
                    .iter()
                    .filter(|(index, _)| !evicted.contains_key(index));
                new_chunks.extend(kept.map(|(_, parent)| Totals::new([*parent])));
            }
        }
        let (old, new) = (Diagram::new(old_chunks), Diagram::new(new_chunks));
        (new.covers(&old) && !old.covers(&new))
            .then_some(())
            .ok_or(PackageReplacementError::FeerateDiagram)
    }

    /// Like bitcoind, counts a descendant once for each conflict.
    fn count_evictions(&self, conflicts: &Entries) -> usize {
        let counts = conflicts
            .values()
            .map(|conflict| self.sum_descendants(conflict.txid).count);
        counts.sum()
    }

    fn collect_evictions(&self, conflicts: &Entries) -> Entries<'_> {
        self.collect_descendants(conflicts.values().map(|conflict| conflict.txid))
    }

    /// Returns the cluster of `candidate` if that has at most two transactions, else more than two.
    fn collect_relatives(&self, candidate: &Candidate) -> Entries<'_> {
        let descendants = self.collect_descendants([candidate.txid]);
        let ancestors = self.collect_ancestors(descendants.values().map(|entry| entry.txid));
        self.collect_descendants(ancestors.values().map(|entry| entry.txid))
    }
}

/// Groups a cluster of at most two transactions as a miner selects them.
fn split_into_chunks(cluster: &Entries) -> Vec<Totals> {
    let singles = Vec::from_iter(cluster.values().map(|entry| Totals::new([*entry])));
    match singles[..] {
        [parent, child] if child.compare_feerate(&parent).is_gt() => {
            vec![Totals::new(cluster.values().copied())]
        }
        _ => singles,
    }
}

/// The fee that a block earns as a function of its size: chunks by descending feerate.
struct Diagram(Vec<Totals>);

impl Diagram {
    fn new(mut chunks: Vec<Totals>) -> Self {
        chunks.sort_by(|left, right| right.compare_feerate(left));
        Self(chunks)
    }

    /// Tells whether this diagram is nowhere below `other`. Both are concave, so it suffices to
    /// compare them at the ends of the chunks of `other`.
    fn covers(&self, other: &Self) -> bool {
        let (mut vsize, mut fee) = (0, Amount::ZERO);
        other.0.iter().all(|chunk| {
            (vsize, fee) = (vsize + chunk.vsize, fee + chunk.fee);
            self.compute_fee(vsize) >= fee
        })
    }

    /// Rounds down.
    fn compute_fee(&self, mut remaining_vsize: u64) -> Amount {
        let take_fee = |chunk: &Totals| {
            let taken_vsize = remaining_vsize.min(chunk.vsize);
            remaining_vsize -= taken_vsize;
            chunk.fee * taken_vsize / chunk.vsize
        };
        self.0.iter().map(take_fee).sum()
    }
}
