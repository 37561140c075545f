//! The broadcast of a transaction or a package.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid, Wtxid, consensus::encode::serialize_hex};
use serde::Deserialize;
use serde_json::json;

use crate::{RpcClient, RpcError, error_code};

/// Disables bitcoind's `maxfeerate`; the devices enforce the fee caps.
const NO_MAX_FEERATE: u8 = 0;
const MISSING_INPUTS_REASON: &str = "bad-txns-inputs-missingorspent";
/// The reason of `submitpackage` for a confirmed transaction with an output in the UTXO cache.
const CONFIRMED_REASON: &str = "txn-already-known";
/// The only reason of `submitpackage` that a carve-out of `sendrawtransaction` can overcome.
const CHAIN_LIMIT_REASON: &str = "too-long-mempool-chain";

/// The result of `submitpackage`.
#[derive(Deserialize)]
struct Outcome {
    package_msg: String,
    #[serde(rename = "tx-results", default)]
    results: BTreeMap<Wtxid, TransactionResult>,
}

#[derive(Deserialize)]
struct TransactionResult {
    error: Option<String>,
}

impl RpcClient {
    /// Adds `transaction` to the mempool and broadcasts it. Succeeds too if it is already in the
    /// mempool or confirmed. Either of `submitpackage` and `sendrawtransaction` suffices.
    ///
    /// `submitpackage` is first, because with `-privatebroadcast` `sendrawtransaction` skips the
    /// mempool. Only the latter has the carve-out of Core 29 and 30, and recognizes every confirmed
    /// transaction with an unspent output.
    pub async fn send_transaction(&self, transaction: &Transaction) -> Result<(), RpcError> {
        self.send_with_fallback(transaction, false).await
    }

    /// Like [`Self::send_transaction`], but a rejection proves that this call has relayed nothing:
    /// after a `submitpackage` without a response, a failed fallback returns that call's error.
    pub async fn send_transaction_strictly(
        &self,
        transaction: &Transaction,
    ) -> Result<(), RpcError> {
        self.send_with_fallback(transaction, true).await
    }

    async fn send_with_fallback(
        &self,
        transaction: &Transaction,
        is_strict: bool,
    ) -> Result<(), RpcError> {
        let encoded = serialize_hex(transaction);
        let params = json!([[encoded], NO_MAX_FEERATE]);
        // A probe has no transaction, which it could broadcast after the caller has abandoned it.
        let outcome = self
            .call_with_probe("submitpackage", params, json!([[]]))
            .await;
        let (method, params) = ("sendrawtransaction", json!([encoded, NO_MAX_FEERATE]));
        let result = match outcome {
            Ok(outcome) => {
                let Err(rejection) = self.check_outcome(outcome, transaction).await else {
                    return Ok(());
                };
                // No second call, which could time out and still take effect.
                if rejection.get_code() == Some(error_code::REJECTED)
                    && !rejection.to_string().contains(CHAIN_LIMIT_REASON)
                {
                    return Err(rejection);
                }
                let result = self.call_with_probe::<Txid>(method, params, json!([""]));
                result.await.map_err(|error| match error.get_code() {
                    Some(error_code::ALREADY_CONFIRMED..=error_code::MISSING_INPUTS) => error,
                    _ => rejection,
                })
            }
            Err(package_error) => {
                let result = self.call_coalesced::<Txid>(method, params);
                result.await.map_err(|error| match error.get_code() {
                    // With `-privatebroadcast` and Tor unreachable, the transaction was not validated.
                    Some(error_code::MISCELLANEOUS) => package_error,
                    Some(error_code::ALREADY_CONFIRMED) => error,
                    _ if is_strict && package_error.get_code().is_none() => package_error,
                    _ => error,
                })
            }
        };
        match result {
            Err(error) if error.get_code() == Some(error_code::ALREADY_CONFIRMED) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Broadcasts parents followed by one child that pays for them (`submitpackage`). Succeeds if
    /// the child is in the mempool or confirmed, although bitcoind rejects a confirmed parent.
    pub async fn submit_package(&self, transactions: &[&Transaction]) -> Result<(), RpcError> {
        let Some(child) = transactions.last() else {
            return Ok(());
        };
        let encoded: Vec<_> = transactions.iter().map(serialize_hex).collect();
        let params = json!([encoded, NO_MAX_FEERATE]);
        let outcome = self.call_coalesced("submitpackage", params).await?;
        self.check_outcome(outcome, child).await
    }

    /// Returns the rejection of the package that ends with `child`, if `outcome` is one.
    async fn check_outcome(&self, outcome: Outcome, child: &Transaction) -> Result<(), RpcError> {
        let Outcome {
            package_msg,
            results,
        } = outcome;
        let child_result = results.get(&child.compute_wtxid());
        if let Some(None | Some(CONFIRMED_REASON)) =
            child_result.map(|result| result.error.as_deref())
        {
            return Ok(());
        }
        let reasons = Vec::from_iter(
            results
                .values()
                .filter_map(|result| result.error.as_deref()),
        );
        let lacks_only_inputs = !reasons.is_empty()
            && (reasons.iter())
                .all(|reason| [MISSING_INPUTS_REASON, CONFIRMED_REASON].contains(reason));
        // That is also the reply for a confirmed transaction whose outputs are all spent.
        if lacks_only_inputs && self.is_confirmed(child.compute_txid()).await {
            return Ok(());
        }
        Err(RpcError::Rejected {
            code: match lacks_only_inputs {
                true => error_code::MISSING_INPUTS,
                false => error_code::REJECTED,
            },
            message: format!("{package_msg} {reasons:?}"),
        })
    }
}
