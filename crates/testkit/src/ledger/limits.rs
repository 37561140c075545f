//! Limits on connected transactions: those of a cluster, those of Core 29 on ancestors and
//! descendants with their exemptions, and those of version 3 (`policy/truc_policy.cpp`).

use bitcoin::{Weight, transaction::Version};

use super::{
    ExceededLimit, MempoolPolicy, Rejection,
    consensus::Candidate,
    mempool::{Entries, Mempool, Totals, list_txids},
    replacement::ChangeSet,
};

const MAX_CLUSTER_COUNT: usize = 64;
const MAX_CLUSTER_WEIGHT: Weight = Weight::from_wu(404_000);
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

/// Whether Core 29's two carve-outs apply. `submitpackage` has neither, even for one transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CarveOuts {
    Allowed,
    Disallowed,
}

impl ChangeSet<'_> {
    pub fn check_limits(&self, carve_outs: CarveOuts) -> Result<(), Rejection> {
        match (self.policy, self.package) {
            (MempoolPolicy::Core31, _) => self.check_cluster_limits(),
            (MempoolPolicy::Core29, [candidate]) => {
                self.mempool.check_chain_limits(candidate, carve_outs)
            }
            // Every transaction of a package counts as a descendant of every ancestor.
            (MempoolPolicy::Core29, package) => {
                (self.mempool.apply_limits(package, DEFAULT_LIMITS))
                    .map_err(Rejection::PackageLimit)
            }
        }
    }

    fn check_cluster_limits(&self) -> Result<(), Rejection> {
        let kept =
            (self.mempool).collect_clusters_without(list_txids(&self.ancestors), &self.evicted);
        let cluster = Vec::from_iter(kept.into_values().chain(self.package));
        let weight: Weight = cluster.iter().map(|member| member.weight).sum();
        (cluster.len() <= MAX_CLUSTER_COUNT && weight <= MAX_CLUSTER_WEIGHT)
            .then_some(())
            .ok_or(Rejection::ClusterLimit)
    }
}

impl Mempool {
    fn check_chain_limits(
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

    /// Applies BIP 431 to the last transaction of `package`. Returns the sibling that it must evict.
    pub fn check_truc_rules(&self, package: &[Candidate]) -> Result<Entries<'_>, Rejection> {
        let Some((child, earlier)) = package.split_last() else {
            return Ok(Entries::new());
        };
        let parents = (earlier.iter()).filter(|parent| child.has_parent(parent.txid));
        let mut family = Vec::from_iter(parents.chain([child]).cloned());
        let ancestors = self.collect_package_ancestors(&family);
        family.extend(ancestors.values().copied().cloned());
        let is_truc = |candidate: &Candidate| candidate.transaction.version == TRUC_VERSION;
        if !family.iter().any(is_truc) {
            return Ok(Entries::new());
        }
        let conflicts = self.collect_conflicts(package);
        let mut siblings = self.collect_descendants(list_txids(&ancestors));
        siblings.retain(|index, _| !ancestors.contains_key(index));
        // Only a reorganization leaves several siblings. The replacement of one is allowed then.
        if siblings.keys().any(|index| conflicts.contains_key(index)) {
            siblings.clear();
        }
        let max_vsize = match family.len() {
            1 => MAX_TRUC_VSIZE,
            2 => MAX_TRUC_CHILD_VSIZE,
            _ => 0,
        };
        (family.iter().all(is_truc)
            && siblings.len() <= 1
            && child.weight.to_vbytes_ceil() <= max_vsize)
            .then_some(siblings)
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
