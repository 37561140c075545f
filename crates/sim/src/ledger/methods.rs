//! The JSON-RPC methods: bitcoind's, then the test-only ones.

use bitcoin::{
    BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid,
    consensus::encode::{deserialize_hex, serialize, serialize_hex},
};
use lnquorum_chain::error_code;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use super::{Ledger, Rejection};

const MAX_PACKAGE_SIZE: usize = 25;
const MAX_MINED_BLOCK_COUNT: u32 = 100_000;

/// The `error` member of a response.
#[derive(Debug, serde::Serialize)]
pub(super) struct CallError {
    code: i64,
    message: String,
}

impl CallError {
    pub fn new(code: i64, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
        }
    }
}

impl From<Rejection> for CallError {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::MissingInput(_) => Self::new(error_code::MISSING_INPUTS, rejection),
            _ => Self::new(error_code::REJECTED, rejection),
        }
    }
}

fn build_parameter_error(message: impl ToString) -> CallError {
    CallError::new(error_code::INVALID_PARAMETER, message)
}

/// Parses the parameter at `index`; an absent parameter parses as null.
pub(super) fn parse_param<T: DeserializeOwned>(
    params: &[Value],
    index: usize,
) -> Result<T, CallError> {
    T::deserialize(params.get(index).unwrap_or(&Value::Null))
        .map_err(|error| build_parameter_error(format!("parameter {index}: {error}")))
}

fn decode_transactions(encoded: Vec<String>) -> Result<Vec<Transaction>, CallError> {
    encoded
        .iter()
        .map(|hex| deserialize_hex(hex).map_err(build_parameter_error))
        .collect()
}

/// Runs one call. It may block.
pub(super) fn dispatch_call(
    ledger: &Ledger,
    method: &str,
    params: &[Value],
) -> Result<Value, CallError> {
    match method {
        "sendrawtransaction" => {
            let package = decode_transactions(vec![parse_param(params, 0)?])?;
            let txid = package[0].compute_txid();
            if ledger.state.read().chain.get_location(txid).is_some() {
                let message = "Transaction outputs already in utxo set";
                return Err(CallError::new(error_code::ALREADY_CONFIRMED, message));
            }
            ledger.submit(&package)?;
            Ok(json!(txid))
        }
        "submitpackage" => submit_package(ledger, &decode_transactions(parse_param(params, 0)?)?),
        "invalidateblock" if ledger.invalidate_block(parse_param(params, 0)?) => Ok(Value::Null),
        "invalidateblock" => Err(CallError::new(error_code::NOT_FOUND, "Block not found")),
        "getblock" => {
            let state = ledger.state.read();
            let height = state.chain.get_block_height(parse_param(params, 0)?);
            let block =
                height.and_then(|height| Some(state.chain.get_block(height)?.block.clone()));
            drop(state);
            let block =
                block.ok_or_else(|| CallError::new(error_code::NOT_FOUND, "Block not found"))?;
            Ok(Value::String(hex::encode(serialize(&*block))))
        }
        _ if method.starts_with("sim") => dispatch_test_call(ledger, method, params),
        _ => dispatch_query(ledger, method, params),
    }
}

fn submit_package(ledger: &Ledger, package: &[Transaction]) -> Result<Value, CallError> {
    let (child, parents) = (package.split_last())
        .filter(|_| package.len() <= MAX_PACKAGE_SIZE)
        .ok_or_else(|| build_parameter_error("Array must contain between 1 and 25 transactions"))?;
    let is_spent_by_child = |txid| {
        child
            .input
            .iter()
            .any(|input| input.previous_output.txid == txid)
    };
    if !parents
        .iter()
        .map(Transaction::compute_txid)
        .all(is_spent_by_child)
    {
        return Err(build_parameter_error(
            "package topology disallowed. not child-with-parents",
        ));
    }
    Ok(match ledger.submit(package) {
        Ok(()) => json!({"package_msg": "success", "tx-results": {}}),
        Err(rejection) => json!({
            "package_msg": "transaction failed",
            "tx-results": {child.compute_wtxid().to_string(): {"error": rejection.to_string()}},
        }),
    })
}

fn dispatch_query(ledger: &Ledger, method: &str, params: &[Value]) -> Result<Value, CallError> {
    let state = ledger.state.read();
    let chain = &state.chain;
    let (tip_height, tip_hash) = (chain.get_height(), chain.get_tip().hash);
    let min_feerate_btc_per_kvb = state.min_feerate.to_sat_per_kwu() as f64 * 4.0 / 1e8;
    Ok(match method {
        "getblockchaininfo" => json!({
            "chain": "regtest", "blocks": tip_height, "bestblockhash": tip_hash, "initialblockdownload": false,
        }),
        // The server has already waited.
        "waitforblockheight" => json!({"height": tip_height, "hash": tip_hash}),
        "getblockhash" => {
            let stored = chain.get_block(parse_param(params, 0)?);
            json!(
                stored
                    .ok_or_else(|| build_parameter_error("Block height out of range"))?
                    .hash
            )
        }
        "getblockheader" => {
            let hash: BlockHash = parse_param(params, 0)?;
            let height = chain.get_block_height(hash);
            json!({"hash": hash, "height": height.ok_or_else(|| CallError::new(error_code::NOT_FOUND, "Block not found"))?})
        }
        "gettxout" => {
            if parse_param::<Option<bool>>(params, 2)? != Some(false) {
                return Err(build_parameter_error(
                    "only include_mempool=false is supported",
                ));
            }
            let outpoint = OutPoint::new(parse_param(params, 0)?, parse_param(params, 1)?);
            chain.get_coin(&outpoint).map_or(Value::Null, |coin| {
                json!({
                    "bestblock": tip_hash,
                    "confirmations": tip_height - coin.height + 1,
                    "value": coin.output.value.to_btc(),
                    "scriptPubKey": {"hex": coin.output.script_pubkey},
                })
            })
        }
        "getrawtransaction" => {
            let txid: Txid = parse_param(params, 0)?;
            let confirmed = chain.get_location(txid).and_then(|(height, index)| {
                let stored = chain.get_block(height)?;
                Some((&stored.block.txdata[index], Some(stored.hash)))
            });
            let (transaction, block_hash) = confirmed
                .or_else(|| Some((&state.mempool.get_candidate(&txid)?.transaction, None)))
                .ok_or_else(|| {
                    CallError::new(
                        error_code::NOT_FOUND,
                        "No such mempool or blockchain transaction",
                    )
                })?;
            match parse_param::<Option<bool>>(params, 1)? {
                Some(true) => json!({"txid": txid, "blockhash": block_hash}),
                _ => json!(serialize_hex(transaction)),
            }
        }
        "gettxspendingprevout" => {
            #[derive(Deserialize)]
            struct Prevout {
                txid: Txid,
                vout: u32,
            }
            let describe = |Prevout { txid, vout }| json!({"txid": txid, "vout": vout, "spendingtxid": state.mempool.get_spender(&OutPoint::new(txid, vout))});
            parse_param::<Vec<Prevout>>(params, 0)?
                .into_iter()
                .map(describe)
                .collect()
        }
        "getmempoolentry" => {
            let txid = parse_param(params, 0)?;
            let candidate = state.mempool.get_candidate(&txid);
            let candidate = candidate.ok_or_else(|| {
                CallError::new(error_code::NOT_FOUND, "Transaction not in mempool")
            })?;
            let (ancestor_fee, ancestor_weight) = state.mempool.sum_ancestors(txid);
            json!({
                "height": candidate.entry_height,
                "vsize": candidate.weight.to_vbytes_ceil(),
                "ancestorsize": ancestor_weight.to_vbytes_ceil(),
                "fees": {
                    "base": candidate.fee.to_btc(),
                    "ancestor": ancestor_fee.to_btc(),
                    "descendant": state.mempool.sum_descendant_fees(txid).to_btc(),
                },
            })
        }
        "scantxoutset" => {
            let mut unspents = Vec::new();
            for descriptor in parse_param::<Vec<String>>(params, 1)? {
                let script = (descriptor.strip_prefix("raw("))
                    .and_then(|rest| ScriptBuf::from_hex(rest.strip_suffix(')')?).ok())
                    .ok_or_else(|| {
                        build_parameter_error("only a raw(HEX) descriptor is supported")
                    })?;
                unspents.extend((chain.list_coins(&script)).map(|(outpoint, coin)| {
                    json!({
                        "txid": outpoint.txid, "vout": outpoint.vout, "scriptPubKey": script,
                        "amount": coin.output.value.to_btc(), "height": coin.height,
                    })
                }));
            }
            json!({"success": true, "height": tip_height, "bestblock": tip_hash, "unspents": unspents})
        }
        "estimatesmartfee" => json!({"feerate": min_feerate_btc_per_kvb, "blocks": 1}),
        "getmempoolinfo" => {
            json!({"size": state.mempool.get_size(), "mempoolminfee": min_feerate_btc_per_kvb})
        }
        _ => {
            return Err(CallError::new(
                error_code::METHOD_NOT_FOUND,
                "Method not found",
            ));
        }
    })
}

/// The calls that bitcoind does not have. No product code makes them.
fn dispatch_test_call(ledger: &Ledger, method: &str, params: &[Value]) -> Result<Value, CallError> {
    Ok(match method {
        "simfund" => json!(ledger.fund(&parse_param::<Vec<TxOut>>(params, 0)?)?),
        "simmine" => match parse_param(params, 0)? {
            block_count @ ..=MAX_MINED_BLOCK_COUNT => json!(ledger.mine(block_count)),
            _ => {
                return Err(build_parameter_error(format!(
                    "block count exceeds {MAX_MINED_BLOCK_COUNT}"
                )));
            }
        },
        "simminetransactions" => {
            json!(ledger.mine_transactions(&decode_transactions(parse_param(params, 0)?)?)?)
        }
        "simevict" => json!(ledger.evict_transaction(parse_param(params, 0)?)),
        "simsetminfeerate" => {
            let sat_per_kwu: u32 = parse_param(params, 0)?;
            json!(ledger.set_min_feerate(FeeRate::from_sat_per_kwu(sat_per_kwu.into())))
        }
        "simgettransaction" => json!(ledger.get_transaction(parse_param(params, 0)?)),
        "simgetspend" => json!(ledger.get_spend(&parse_param(params, 0)?)),
        "simgetbalance" => json!(ledger.get_balance(&parse_param::<ScriptBuf>(params, 0)?)),
        _ => {
            return Err(CallError::new(
                error_code::METHOD_NOT_FOUND,
                "Method not found",
            ));
        }
    })
}
