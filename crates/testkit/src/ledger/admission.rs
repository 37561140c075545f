//! Admission to the mempool, as in Bitcoin Core with default settings (`validation.cpp`).

use std::collections::BTreeMap;

use bitcoin::Txid;

use super::{
    MempoolPolicy, Rejection,
    consensus::Candidate,
    limits::{CarveOuts, TRUC_VERSION},
    mempool::{Entries, Totals, list_txids},
    replacement::ChangeSet,
    standardness::{check_standardness, list_dust_outpoints},
    state::State,
};

const MAX_MEMPOOL_SIZE: usize = 1_000_000;

/// The result of `submitpackage`.
#[derive(Default)]
pub(super) struct PackageOutcome {
    /// The violated rule on the package as a whole.
    pub package_rejection: Option<Rejection>,
    /// The rejected transactions, by index in the package.
    pub rejections: BTreeMap<usize, Rejection>,
}

impl PackageOutcome {
    /// Fails with the rejection that a higher fee would not end, or else with the first.
    pub fn into_result(self) -> Result<(), Rejection> {
        let rejection = (self.rejections.into_values()).min_by_key(Rejection::is_reconsiderable);
        self.package_rejection.or(rejection).map_or(Ok(()), Err)
    }
}

impl State {
    /// Adds `candidate`, whose scripts are verified, to the mempool, unless the ledger has it.
    pub fn accept_transaction(
        &mut self,
        candidate: &Candidate,
        carve_outs: CarveOuts,
    ) -> Result<(), Rejection> {
        if !self.has_transaction(candidate.txid) {
            let evicted = self.check_admission(candidate, carve_outs)?;
            self.insert_package(std::slice::from_ref(candidate), evicted);
        }
        Ok(())
    }

    /// Checks that the mempool accepts `candidate` alone, and returns what that evicts.
    pub fn check_admission(
        &self,
        candidate: &Candidate,
        carve_outs: CarveOuts,
    ) -> Result<Vec<Txid>, Rejection> {
        let package = std::slice::from_ref(candidate);
        self.check_transaction(candidate, &[])?;
        self.check_min_feerate(package)?;
        let siblings = self.mempool.check_truc_rules(package)?;
        let change_set = ChangeSet::new(&self.mempool, self.policy, package, siblings);
        change_set.check_limits(carve_outs)?;
        change_set.check_replacement()?;
        self.check_ephemeral_spends(candidate, &[])?;
        Ok(list_txids(&change_set.evicted).collect())
    }

    /// Adds each transaction of `package` that is acceptable alone, then the others together.
    pub fn accept_package(&mut self, package: Vec<Result<Candidate, Rejection>>) -> PackageOutcome {
        let (mut remaining, mut outcome) = (Vec::new(), PackageOutcome::default());
        for (index, candidate) in package.into_iter().enumerate() {
            let result = candidate.and_then(|candidate| {
                self.accept_transaction(&candidate, CarveOuts::Disallowed)
                    .inspect_err(|_| remaining.push(candidate))
            });
            (outcome.rejections).extend(result.err().map(|rejection| (index, rejection)));
        }
        if remaining.len() < outcome.rejections.len().max(2)
            || !(outcome.rejections.values()).all(Rejection::is_reconsiderable)
        {
            return outcome;
        }
        for (index, recorded) in outcome.rejections.values_mut().enumerate() {
            let (candidate, parents) = (&remaining[index], &remaining[..index]);
            let mut result = self.check_transaction(candidate, parents);
            if index + 1 == remaining.len() {
                result = result.and_then(|()| self.check_min_feerate(&remaining));
            }
            if let Err(rejection) =
                result.and_then(|()| self.check_ephemeral_spends(candidate, parents))
            {
                *recorded = rejection;
                return outcome;
            }
        }
        match self.check_package(&remaining) {
            Ok(evicted) => {
                self.insert_package(&remaining, evicted);
                outcome.rejections.clear();
            }
            Err(rejection) => outcome.package_rejection = Some(rejection),
        }
        outcome
    }

    /// Adds a transaction of the faucet, to which no limit applies.
    pub fn accept_faucet_transaction(&mut self, mut candidate: Candidate) -> Result<(), Rejection> {
        self.check_transaction(&candidate, &[])?;
        candidate.is_from_faucet = true;
        let package = [candidate];
        let conflicts = list_txids(&self.mempool.collect_conflicts(&package)).collect();
        self.insert_package(&package, conflicts);
        Ok(())
    }

    pub fn has_transaction(&self, txid: Txid) -> bool {
        self.mempool.get_candidate(&txid).is_some() || self.chain.get_location(txid).is_some()
    }

    /// Applies the rules for which a package makes no difference, but that it supplies `parents`.
    fn check_transaction(
        &self,
        candidate: &Candidate,
        parents: &[Candidate],
    ) -> Result<(), Rejection> {
        if self.mempool.get_size() >= MAX_MEMPOOL_SIZE {
            return Err(Rejection::Malformed("mempool full"));
        }
        check_standardness(candidate, self.policy)?;
        candidate.check_for_next_block(&self.chain, |txid| {
            self.find_unconfirmed(txid, parents).is_some()
        })?;
        if self.policy == MempoolPolicy::Core29 && candidate.transaction.version != TRUC_VERSION {
            self.check_relay_feerate(Totals::new([candidate]))?;
        }
        Ok(())
    }

    fn find_unconfirmed<'a>(
        &'a self,
        txid: &Txid,
        parents: &'a [Candidate],
    ) -> Option<&'a Candidate> {
        (self.mempool.get_candidate(txid))
            .or_else(|| parents.iter().find(|parent| parent.txid == *txid))
    }

    /// Requires that `child` spends the dust of each unconfirmed parent (`ephemeral_policy.cpp`).
    fn check_ephemeral_spends(
        &self,
        child: &Candidate,
        parents: &[Candidate],
    ) -> Result<(), Rejection> {
        (child.list_inputs())
            .filter_map(|outpoint| self.find_unconfirmed(&outpoint.txid, parents))
            .filter(|parent| !parent.is_from_faucet)
            .flat_map(list_dust_outpoints)
            .find(|dust| !child.list_inputs().any(|outpoint| outpoint == dust))
            .map_or(Ok(()), |dust| Err(Rejection::UnspentDust(dust)))
    }

    fn check_min_feerate(&self, package: &[Candidate]) -> Result<(), Rejection> {
        let totals = Totals::new(package);
        match (
            totals.fee,
            self.min_feerate.map(|feerate| totals.compute_fee(feerate)),
        ) {
            (fee, Some(required)) if fee < required => Err(Rejection::FeeTooLow { fee, required }),
            _ => self.check_relay_feerate(totals),
        }
    }

    fn check_relay_feerate(&self, totals: Totals) -> Result<(), Rejection> {
        match (
            totals.fee,
            totals.compute_fee(self.policy.get_relay_feerate()),
        ) {
            (fee, required) if fee < required => Err(Rejection::RelayFeeTooLow { fee, required }),
            _ => Ok(()),
        }
    }

    /// Applies the rules on `package` as a whole, and returns what it evicts.
    fn check_package(&self, package: &[Candidate]) -> Result<Vec<Txid>, Rejection> {
        for count in 1..=package.len() {
            // Only a single transaction evicts its sibling.
            if !self.mempool.check_truc_rules(&package[..count])?.is_empty() {
                return Err(Rejection::Truc);
            }
        }
        let change_set = ChangeSet::new(&self.mempool, self.policy, package, Entries::new());
        change_set.check_limits(CarveOuts::Disallowed)?;
        (change_set.check_package_replacement()).map_err(Rejection::PackageReplacement)?;
        Ok(list_txids(&change_set.evicted).collect())
    }

    fn insert_package(&mut self, package: &[Candidate], evicted: Vec<Txid>) {
        for txid in evicted {
            self.mempool.evict(txid);
        }
        for candidate in package {
            self.record_acceptance(candidate.txid);
            self.mempool.insert(Candidate {
                entry_height: self.chain.get_height(),
                ..candidate.clone()
            });
        }
    }
}
