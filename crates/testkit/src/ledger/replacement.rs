//! Replacement by one transaction or by a package (`ReplacementChecks` and `PackageRBFChecks` in
//! `validation.cpp`, and `policy/rbf.cpp`). No transaction has to signal it.

use std::collections::BTreeSet;

use bitcoin::Amount;

use super::{
    MempoolPolicy, PackageReplacementError, Rejection,
    consensus::Candidate,
    linearization::{is_diagram_improved, split_into_chunks},
    mempool::{Entries, Mempool, Totals, list_txids},
};

const MAX_REPLACEMENT_COUNT: usize = 100;

/// The addition of `package` to `mempool`, with the evictions that it needs.
pub(super) struct ChangeSet<'a> {
    pub mempool: &'a Mempool,
    pub policy: MempoolPolicy,
    pub package: &'a [Candidate],
    /// The transactions that spend an input of `package`, and an evicted sibling.
    conflicts: Entries<'a>,
    /// `conflicts` and their descendants.
    pub evicted: Entries<'a>,
    pub ancestors: Entries<'a>,
}

impl<'a> ChangeSet<'a> {
    pub fn new(
        mempool: &'a Mempool,
        policy: MempoolPolicy,
        package: &'a [Candidate],
        siblings: Entries<'a>,
    ) -> Self {
        let mut conflicts = mempool.collect_conflicts(package);
        conflicts.extend(siblings);
        Self {
            evicted: mempool.collect_descendants(list_txids(&conflicts)),
            ancestors: mempool.collect_package_ancestors(package),
            mempool,
            policy,
            package,
            conflicts,
        }
    }

    /// Checks that a single transaction may evict its conflicts, if it has any.
    pub fn check_replacement(&self) -> Result<(), Rejection> {
        if self.conflicts.is_empty() {
            return Ok(());
        }
        if (self.conflicts.keys()).any(|index| self.ancestors.contains_key(index)) {
            return Err(Rejection::Malformed("bad-txns-spends-conflicting-tx"));
        }
        let replacement_count = self.count_replacements();
        if replacement_count > MAX_REPLACEMENT_COUNT {
            return Err(Rejection::TooManyReplacements(replacement_count));
        }
        let own = Totals::new(self.package);
        let require_fee = |required: Amount| match own.fee {
            fee if fee < required => Err(Rejection::ReplacementFeeTooLow { fee, required }),
            _ => Ok(()),
        };
        if self.policy == MempoolPolicy::Core29 {
            for conflict in self.conflicts.values() {
                require_fee(
                    conflict.fee * own.vsize / conflict.weight.to_vbytes_ceil() + Amount::ONE_SAT,
                )?;
            }
            self.check_unconfirmed_inputs()?;
        }
        require_fee(self.compute_required_fee())?;
        (self.policy == MempoolPolicy::Core29 || self.is_diagram_improved())
            .then_some(())
            .ok_or(Rejection::FeerateDiagram)
    }

    /// Checks that a package may evict its conflicts, if it has any.
    pub fn check_package_replacement(&self) -> Result<(), PackageReplacementError> {
        if self.conflicts.is_empty() {
            return Ok(());
        }
        let (own, parent) = (Totals::new(self.package), Totals::new(&self.package[..1]));
        if self.package.len() != 2 {
            Err(PackageReplacementError::Size)
        } else if !self.ancestors.is_empty() {
            Err(PackageReplacementError::MempoolAncestors)
        } else if self.count_replacements() > MAX_REPLACEMENT_COUNT {
            Err(PackageReplacementError::TooManyReplacements)
        } else if own.fee < self.compute_required_fee() {
            Err(PackageReplacementError::Fee)
        } else if own.compare_feerate(&parent).is_le() {
            Err(PackageReplacementError::ParentFeerate)
        } else if self.policy == MempoolPolicy::Core29
            && let Some(txid) = list_txids(&self.conflicts)
                .find(|txid| self.mempool.collect_clusters([*txid]).len() > 2)
        {
            Err(PackageReplacementError::ConflictTopology(txid))
        } else if !self.is_diagram_improved() {
            Err(PackageReplacementError::FeerateDiagram)
        } else {
            Ok(())
        }
    }

    /// A replacement pays for its own size on top of the fees that it evicts.
    fn compute_required_fee(&self) -> Amount {
        Totals::new(self.evicted.values().copied()).fee
            + Totals::new(self.package).compute_fee(self.policy.get_relay_feerate())
    }

    /// Core 29 counts a descendant once for each conflict, and Core 31 counts clusters.
    fn count_replacements(&self) -> usize {
        let txids = list_txids(&self.conflicts);
        match self.policy {
            MempoolPolicy::Core29 => {
                (txids.map(|txid| self.mempool.sum_descendants(txid).count)).sum()
            }
            MempoolPolicy::Core31 => {
                let get_first_index =
                    |txid| self.mempool.collect_clusters([txid]).into_keys().next();
                BTreeSet::from_iter(txids.map(get_first_index)).len()
            }
        }
    }

    /// Requires that an evicted transaction spends each unconfirmed parent.
    fn check_unconfirmed_inputs(&self) -> Result<(), Rejection> {
        let new_parent = list_txids(&self.ancestors).find(|txid| {
            self.package.iter().any(|added| added.has_parent(*txid))
                && !(self.evicted.values()).any(|evicted| evicted.has_parent(*txid))
        });
        new_parent.map_or(Ok(()), |txid| Err(Rejection::NewUnconfirmedInput(txid)))
    }

    fn is_diagram_improved(&self) -> bool {
        let affected = list_txids(&self.conflicts).chain(list_txids(&self.ancestors));
        let old = self.mempool.collect_clusters(affected);
        let kept = (old.iter()).filter(|(index, _)| !self.evicted.contains_key(index));
        let new = Vec::from_iter(kept.map(|(_, entry)| *entry).chain(self.package));
        is_diagram_improved(
            &split_into_chunks(old.into_values().collect(), self.policy),
            &split_into_chunks(new, self.policy),
        )
    }
}
