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

impl RpcClient {
    /// Adds `transaction` to the mempool and broadcasts it. Succeeds too if it is already in the
    /// mempool or confirmed.
    ///
    /// `submitpackage` is first, because with `-privatebroadcast` `sendrawtransaction` skips the
    /// mempool. Only the latter has the carve-out of Core 29 and 30.
    pub async fn send_transaction(&self, transaction: &Transaction) -> Result<(), RpcError> {
        let Err(package_error) = self.submit_package(&[transaction]).await else {
            return Ok(());
        };
        let params = json!([serialize_hex(transaction), NO_MAX_FEERATE]);
        let result = self
            .call_coalesced::<Txid>("sendrawtransaction", params)
            .await;
        match result.as_ref().err().and_then(RpcError::get_code) {
            Some(error_code::ALREADY_CONFIRMED) => Ok(()),
            // With `-privatebroadcast` and Tor unreachable, the transaction was not validated.
            Some(error_code::MISCELLANEOUS) => Err(package_error),
            _ => result.map(drop),
        }
    }

    /// Broadcasts parents followed by one child that pays for them (`submitpackage`). Succeeds if
    /// the child is in the mempool or confirmed, although bitcoind rejects a confirmed parent.
    pub async fn submit_package(&self, transactions: &[&Transaction]) -> Result<(), RpcError> {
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
        let Some(child) = transactions.last() else {
            return Ok(());
        };
        let encoded: Vec<_> = transactions.iter().map(serialize_hex).collect();
        let Outcome {
            package_msg,
            results,
        } = self
            .call_coalesced("submitpackage", json!([encoded, NO_MAX_FEERATE]))
            .await?;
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
        if lacks_only_inputs
            && let Ok(heights) = self.get_confirmation_heights(&[child.compute_txid()]).await
            && !heights.is_empty()
        {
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
