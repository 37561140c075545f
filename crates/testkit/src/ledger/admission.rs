//! Admission to the mempool, as in Bitcoin Core 29 with default settings (`validation.cpp`).

use bitcoin::{FeeRate, Txid, Weight, Wtxid};

use super::{
    Rejection,
    consensus::Candidate,
    limits::{CarveOuts, TRUC_VERSION},
    mempool::Totals,
    standardness::check_standardness,
    state::State,
};

const MAX_MEMPOOL_SIZE: usize = 1_000_000;
const MAX_PACKAGE_WEIGHT: Weight = Weight::from_wu(404_000);
const MIN_RELAY_FEERATE: FeeRate = FeeRate::from_sat_per_kwu(250);

/// Why `submitpackage` did not accept every transaction.
pub(super) enum PackageFailure {
    /// The rejected transactions, in order. The others are in the mempool.
    Transactions(Vec<(Wtxid, Rejection)>),
    /// A rule on the package as a whole.
    Package(Rejection),
}

impl PackageFailure {
    pub fn into_rejection(self) -> Rejection {
        match self {
            Self::Transactions(mut rejections) => rejections.swap_remove(0).1,
            Self::Package(rejection) => rejection,
        }
    }
}

impl State {
    /// Adds `candidate`, whose scripts are verified, to the mempool, unless the ledger has it.
    pub fn accept_transaction(
        &mut self,
        candidate: &Candidate,
        carve_outs: CarveOuts,
    ) -> Result<(), Rejection> {
        if self.has_transaction(candidate.txid) {
            return Ok(());
        }
        let package = std::slice::from_ref(candidate);
        self.check_transaction(candidate, &[])?;
        self.check_min_feerate(package)?;
        self.mempool.check_limits(candidate, carve_outs)?;
        self.mempool.check_truc_rules(package)?;
        self.mempool.check_replacement(candidate)?;
        self.insert_package(package);
        Ok(())
    }

    /// Adds each transaction of `package` that is acceptable alone, then the others together.
    pub fn accept_package(&mut self, package: Vec<Candidate>) -> Result<(), PackageFailure> {
        let weight: Weight = package.iter().map(|candidate| candidate.weight).sum();
        if package.len() > 1 && weight > MAX_PACKAGE_WEIGHT {
            return Err(PackageFailure::Package(Rejection::Malformed(
                "package-too-large",
            )));
        }
        let (mut remaining, mut rejections) = (Vec::new(), Vec::new());
        for candidate in package {
            if let Err(rejection) = self.accept_transaction(&candidate, CarveOuts::Disallowed) {
                rejections.push((candidate.transaction.compute_wtxid(), rejection));
                remaining.push(candidate);
            }
        }
        if remaining.is_empty() {
            return Ok(());
        }
        if remaining.len() == 1
            || !rejections
                .iter()
                .all(|(_, rejection)| rejection.is_reconsiderable())
        {
            return Err(PackageFailure::Transactions(rejections));
        }
        for (index, candidate) in remaining.iter().enumerate() {
            let mut result = self.check_transaction(candidate, &remaining[..index]);
            if index + 1 == remaining.len() {
                result = result.and_then(|()| self.check_min_feerate(&remaining));
            }
            if let Err(rejection) = result {
                rejections[index].1 = rejection;
                return Err(PackageFailure::Transactions(rejections));
            }
        }
        self.check_package(&remaining)
            .map_err(PackageFailure::Package)?;
        self.insert_package(&remaining);
        Ok(())
    }

    /// Adds a transaction of the faucet, to which no limit applies.
    pub fn accept_faucet_transaction(&mut self, mut candidate: Candidate) -> Result<(), Rejection> {
        self.check_transaction(&candidate, &[])?;
        candidate.is_from_faucet = true;
        self.insert_package(&[candidate]);
        Ok(())
    }

    fn has_transaction(&self, txid: Txid) -> bool {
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
        check_standardness(candidate)?;
        candidate.check_for_next_block(&self.chain, |txid| {
            self.mempool.get_candidate(txid).is_some()
                || parents.iter().any(|parent| parent.txid == *txid)
        })?;
        let (fee, required) = (
            candidate.fee,
            Totals::new([candidate]).compute_fee(MIN_RELAY_FEERATE),
        );
        if fee < required && candidate.transaction.version != TRUC_VERSION {
            return Err(Rejection::RelayFeeTooLow { fee, required });
        }
        Ok(())
    }

    fn check_min_feerate(&self, package: &[Candidate]) -> Result<(), Rejection> {
        let totals = Totals::new(package);
        match (totals.fee, totals.compute_fee(self.min_feerate)) {
            (fee, required) if fee < required => Err(Rejection::FeeTooLow { fee, required }),
            _ => Ok(()),
        }
    }

    fn check_package(&self, package: &[Candidate]) -> Result<(), Rejection> {
        (1..=package.len())
            .try_for_each(|count| self.mempool.check_truc_rules(&package[..count]))?;
        self.mempool.check_package_limits(package)?;
        (self.mempool.check_package_replacement(package)).map_err(Rejection::PackageReplacement)
    }

    /// Evicts the conflicts of `package`, and inserts it.
    fn insert_package(&mut self, package: &[Candidate]) {
        let conflicts = self.mempool.collect_conflicts(package).into_values();
        for txid in Vec::from_iter(conflicts.map(|conflict| conflict.txid)) {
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
