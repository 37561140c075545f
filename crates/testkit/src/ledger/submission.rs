//! `sendrawtransaction` and `submitpackage` (`rpc/mempool.cpp` and `node/transaction.cpp`).

use std::collections::{HashMap, HashSet};

use bitcoin::{Transaction, Weight};
use lnquorum_ledger::error_code;
use serde_json::{Value, json};

use super::{
    CallError, Ledger, MempoolPolicy, PrivateBroadcast, Rejection,
    admission::PackageOutcome,
    consensus::{self, Candidate},
    limits::CarveOuts,
};

const MAX_PACKAGE_SIZE: usize = 25;
const MAX_PACKAGE_WEIGHT: Weight = Weight::from_wu(404_000);

impl Ledger {
    /// Adds one transaction to the mempool like `sendrawtransaction`, or parents followed by their
    /// child like `submitpackage`. Transactions that the ledger already has are skipped.
    pub fn submit(&self, package: &[Transaction]) -> Result<(), Rejection> {
        if let [transaction] = package {
            return match self.verify_transaction(transaction, &[]) {
                Err(Rejection::AlreadyConfirmed) => Ok(()),
                Err(Rejection::MissingInput(_)) if self.is_confirmed(transaction) => Ok(()),
                result => (self.state.write()).accept_transaction(&result?, CarveOuts::Allowed),
            };
        }
        self.check_package_structure(package)?;
        let mut outcome = self.accept_package(package);
        (outcome.rejections).retain(|index, _| !self.is_confirmed(&package[*index]));
        outcome.into_result()
    }

    pub(super) fn send_raw_transaction(
        &self,
        transaction: &Transaction,
    ) -> Result<Value, CallError> {
        let (txid, private_broadcast) = (
            transaction.compute_txid(),
            self.get_behavior().private_broadcast,
        );
        if private_broadcast == PrivateBroadcast::Unreachable {
            let message =
                "-privatebroadcast is enabled, but none of the Tor or I2P networks is reachable.";
            return Err(CallError::new(error_code::MISCELLANEOUS, message));
        }
        let candidate = self.verify_transaction(transaction, &[])?;
        let mut state = self.state.write();
        if private_broadcast == PrivateBroadcast::Disabled {
            state.accept_transaction(&candidate, CarveOuts::Allowed)?;
        } else if !state.has_transaction(txid) {
            state.check_admission(&candidate, CarveOuts::Allowed)?;
        }
        Ok(json!(txid))
    }

    pub(super) fn submit_package(&self, package: &[Transaction]) -> Result<Value, CallError> {
        check_topology(package)?;
        let outcome = match self.check_package_structure(package) {
            Ok(()) => self.accept_package(package),
            Err(rejection) if self.state.read().policy == MempoolPolicy::Core29 => {
                return Ok(json!({"package_msg": rejection.to_string(), "tx-results": {}}));
            }
            Err(rejection) => PackageOutcome {
                package_rejection: Some(rejection),
                rejections: (0..package.len())
                    .map(|index| (index, Rejection::Malformed("package-not-validated")))
                    .collect(),
            },
        };
        let message = match (
            &outcome.package_rejection,
            outcome.rejections.values().last(),
        ) {
            (Some(rejection), _) => rejection.to_string(),
            (_, Some(Rejection::UnspentDust(_))) if outcome.rejections.len() > 1 => {
                "unspent-dust".into()
            }
            (_, Some(_)) => "transaction failed".into(),
            (_, None) => "success".into(),
        };
        let describe_result = |(index, transaction): (usize, &Transaction)| {
            let mut result = json!({"txid": transaction.compute_txid()});
            if let Some(rejection) = outcome.rejections.get(&index) {
                result["error"] = json!(rejection.to_string());
            }
            (transaction.compute_wtxid().to_string(), result)
        };
        let results = serde_json::Map::from_iter(package.iter().enumerate().map(describe_result));
        Ok(json!({"package_msg": message, "tx-results": results}))
    }

    fn is_confirmed(&self, transaction: &Transaction) -> bool {
        let txid = transaction.compute_txid();
        self.state.read().chain.get_location(txid).is_some()
    }

    /// Applies the rules that reject `package` before any of its transactions is validated.
    fn check_package_structure(&self, package: &[Transaction]) -> Result<(), Rejection> {
        let [parents @ .., child] = package else {
            return Ok(());
        };
        if parents.is_empty() {
            return Ok(());
        }
        if package.iter().map(Transaction::weight).sum::<Weight>() > MAX_PACKAGE_WEIGHT {
            return Err(Rejection::Malformed("package-too-large"));
        }
        let mut outpoints = HashSet::new();
        let mut inputs = package.iter().flat_map(|transaction| &transaction.input);
        if !inputs.all(|input| outpoints.insert(input.previous_output)) {
            return Err(Rejection::Malformed("conflict-in-package"));
        }
        let parent_txids = Vec::from_iter(parents.iter().map(Transaction::compute_txid));
        let state = self.state.read();
        let has_omitted_parent = (child.input.iter())
            .filter_map(|input| state.mempool.get_candidate(&input.previous_output.txid))
            .any(|parent| !parent.is_from_faucet && !parent_txids.contains(&parent.txid));
        if state.policy == MempoolPolicy::Core29 && has_omitted_parent {
            return Err(Rejection::Malformed(
                "package-not-child-with-unconfirmed-parents",
            ));
        }
        Ok(())
    }

    fn accept_package(&self, package: &[Transaction]) -> PackageOutcome {
        let verify_member = |index| self.verify_transaction(&package[index], &package[..index]);
        let candidates = (0..package.len()).map(verify_member).collect();
        self.state.write().accept_package(candidates)
    }

    fn verify_transaction(
        &self,
        transaction: &Transaction,
        parents: &[Transaction],
    ) -> Result<Candidate, Rejection> {
        let state = self.state.read();
        if state.chain.has_unspent_output(transaction) {
            return Err(Rejection::AlreadyConfirmed);
        }
        // bitcoind ignores the witness of a transaction whose txid is in the mempool.
        if let Some(entry) = state.mempool.get_candidate(&transaction.compute_txid()) {
            return Ok(entry.clone());
        }
        if state.rejects_splits
            && let ([input], [_, _, _, ..]) = (&transaction.input[..], &transaction.output[..])
            && let Some(spent) = state.get_output(&input.previous_output)
            && (transaction.output.iter()).all(|output| output.script_pubkey == spent.script_pubkey)
        {
            return Err(Rejection::Malformed("split-rejected"));
        }
        let parents = (parents.iter().map(|parent| (parent.compute_txid(), parent)))
            .filter(|(txid, _)| state.chain.get_location(*txid).is_none());
        let candidate = state.resolve_transaction(transaction, &HashMap::from_iter(parents))?;
        let mode = state.chain.mode;
        // An outpoint determines its output, so the result stays valid after the lock is released.
        drop(state);
        consensus::verify_candidates(std::slice::from_ref(&candidate), mode)?;
        Ok(candidate)
    }
}

fn check_topology(package: &[Transaction]) -> Result<(), CallError> {
    let Some((child, parents)) =
        (package.split_last()).filter(|_| package.len() <= MAX_PACKAGE_SIZE)
    else {
        let message = "Array must contain between 1 and 25 transactions.";
        return Err(CallError::new(error_code::INVALID_PARAMETER, message));
    };
    let has_parent = |transaction: &Transaction, txid| {
        (transaction.input.iter()).any(|input| input.previous_output.txid == txid)
    };
    let is_direct_parent =
        |txid| has_parent(child, txid) && !parents.iter().any(|parent| has_parent(parent, txid));
    if !(parents.iter().map(Transaction::compute_txid)).all(is_direct_parent) {
        let message =
            "package topology disallowed. not child-with-parents or parents depend on each other.";
        // bitcoind's `RPC_VERIFY_ERROR` is also the code of a missing input.
        return Err(CallError::new(error_code::MISSING_INPUTS, message));
    }
    Ok(())
}
