//! Ancestor and descendant limits, and their exemptions (`doc/policy/mempool-limits.md`).

use bitcoin::transaction::Version;

use super::{
    ExceededLimit, Rejection,
    consensus::Candidate,
    mempool::{Mempool, Totals},
};

const MAX_CARVE_OUT_VSIZE: u64 = 10_000;
pub(super) const TRUC_VERSION: Version = Version(3);
const MAX_TRUC_VSIZE: u64 = 10_000;
const MAX_TRUC_CHILD_VSIZE: u64 = 1_000;

/// Each limit includes the transaction itself.
#[derive(Clone, Copy)]
struct Limits {
    ancestor_count: usize,
    ancestor_vsize: u64,
    descendant_count: usize,
    descendant_vsize: u64,
}

const DEFAULT_LIMITS: Limits = Limits {
    ancestor_count: 25,
    ancestor_vsize: 101_000,
    descendant_count: 25,
    descendant_vsize: 101_000,
};

/// Whether the two carve-outs apply. `submitpackage` has neither, even for a single transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CarveOuts {
    Allowed,
    Disallowed,
}

impl Mempool {
    pub fn check_limits(
        &self,
        candidate: &Candidate,
        carve_outs: CarveOuts,
    ) -> Result<(), Rejection> {
        let (package, mut limits) = (std::slice::from_ref(candidate), DEFAULT_LIMITS);
        let is_allowed = carve_outs == CarveOuts::Allowed;
        if is_allowed
            && let [conflict] = Vec::from_iter(self.collect_conflicts(package).into_values())[..]
        {
            limits.descendant_count += 1;
            limits.descendant_vsize += self.sum_descendants(conflict.txid).vsize;
        }
        let Err(exceeded) = self.apply_limits(package, limits) else {
            return Ok(());
        };
        let carve_out_limits = Limits {
            ancestor_count: 2,
            descendant_count: limits.descendant_count + 1,
            descendant_vsize: limits.descendant_vsize + MAX_CARVE_OUT_VSIZE,
            ..limits
        };
        let is_exempt = is_allowed
            && candidate.weight.to_vbytes_ceil() <= MAX_CARVE_OUT_VSIZE
            && candidate.transaction.version != TRUC_VERSION
            && self.apply_limits(package, carve_out_limits).is_ok();
        is_exempt
            .then_some(())
            .ok_or(Rejection::ChainLimit(exceeded))
    }

    /// Counts every transaction of `package` as a descendant of every ancestor.
    pub fn check_package_limits(&self, package: &[Candidate]) -> Result<(), Rejection> {
        (self.apply_limits(package, DEFAULT_LIMITS)).map_err(Rejection::PackageLimit)
    }

    /// Applies BIP 431, without sibling eviction, to the last transaction of `package`.
    pub fn check_truc_rules(&self, package: &[Candidate]) -> Result<(), Rejection> {
        let Some((child, earlier)) = package.split_last() else {
            return Ok(());
        };
        let parents = (earlier.iter()).filter(|parent| {
            child
                .list_inputs()
                .any(|outpoint| outpoint.txid == parent.txid)
        });
        let mut family = Vec::from_iter(parents.chain([child]).cloned());
        let ancestors = self.collect_package_ancestors(&family);
        family.extend(ancestors.values().copied().cloned());
        let is_truc = |candidate: &Candidate| candidate.transaction.version == TRUC_VERSION;
        if !family.iter().any(is_truc) {
            return Ok(());
        }
        let conflicts = self.collect_conflicts(package);
        let relatives = self.collect_descendants(ancestors.values().map(|parent| parent.txid));
        let has_sibling = (relatives.keys())
            .any(|index| !ancestors.contains_key(index) && !conflicts.contains_key(index));
        let max_vsize = match family.len() {
            1 => MAX_TRUC_VSIZE,
            2 => MAX_TRUC_CHILD_VSIZE,
            _ => 0,
        };
        (family.iter().all(is_truc) && !has_sibling && child.weight.to_vbytes_ceil() <= max_vsize)
            .then_some(())
            .ok_or(Rejection::Truc)
    }

    fn apply_limits(&self, package: &[Candidate], limits: Limits) -> Result<(), ExceededLimit> {
        let (added, ancestors) = (
            Totals::new(package),
            self.collect_package_ancestors(package),
        );
        for ancestor in ancestors.values() {
            let descendants = self.sum_descendants(ancestor.txid);
            if descendants.vsize + added.vsize > limits.descendant_vsize {
                return Err(ExceededLimit::DescendantSize(ancestor.txid));
            } else if descendants.count + added.count > limits.descendant_count {
                return Err(ExceededLimit::DescendantCount(ancestor.txid));
            }
        }
        let ancestors = Totals::new(ancestors.into_values());
        if ancestors.vsize + added.vsize > limits.ancestor_vsize {
            Err(ExceededLimit::AncestorSize)
        } else if ancestors.count + added.count > limits.ancestor_count {
            Err(ExceededLimit::AncestorCount)
        } else {
            Ok(())
        }
    }
}
