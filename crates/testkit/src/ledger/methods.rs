//! The JSON-RPC methods: bitcoind's, then the test-only ones.

use bitcoin::{
    BlockHash, FeeRate, OutPoint, ScriptBuf, Transaction, TxOut, Txid,
    consensus::encode::{deserialize_hex, serialize, serialize_hex},
};
use lnquorum_ledger::error_code;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{
    CallError, Ledger, Rejection, TransactionIndex,
    mempool_queries::{describe_mempool_entry, describe_spenders},
    state::State,
};

/// bitcoind's `RPC_DESERIALIZATION_ERROR`.
const DESERIALIZATION_ERROR: i64 = -22;
const MAX_MINED_BLOCK_COUNT: u32 = 100_000;

impl From<Rejection> for CallError {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::MissingInput(_) => Self::new(error_code::MISSING_INPUTS, rejection),
            Rejection::AlreadyConfirmed => Self::new(
                error_code::ALREADY_CONFIRMED,
                "Transaction outputs already in utxo set",
            ),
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
        .map(|hex| {
            deserialize_hex(hex).map_err(|_| {
                CallError::new(
                    DESERIALIZATION_ERROR,
                    "TX decode failed. Make sure the tx has at least one input.",
                )
            })
        })
        .collect()
}

/// Runs one call. It may block.
pub(super) fn dispatch_call(
    ledger: &Ledger,
    method: &str,
    params: &[Value],
) -> Result<Value, CallError> {
    let behavior = ledger.get_behavior();
    if let Some(error) = behavior.errors.get(method) {
        return Err(error.clone());
    }
    match method {
        "sendrawtransaction" => {
            let package = decode_transactions(vec![parse_param(params, 0)?])?;
            ledger.send_raw_transaction(&package[0])
        }
        "submitpackage" => ledger.submit_package(&decode_transactions(parse_param(params, 0)?)?),
        "invalidateblock" if ledger.invalidate_block(parse_param(params, 0)?) => Ok(Value::Null),
        "invalidateblock" => Err(CallError::new(error_code::NOT_FOUND, "Block not found")),
        "getblock" => {
            let state = ledger.state.read();
            let found = state.chain.find_block(parse_param(params, 0)?);
            if found.is_some_and(|(height, _)| Some(height) < state.get_prune_height()) {
                return Err(CallError::new(
                    error_code::MISCELLANEOUS,
                    "Block not available (pruned data)",
                ));
            }
            let block = found.map(|(_, block)| block.clone());
            drop(state);
            let block =
                block.ok_or_else(|| CallError::new(error_code::NOT_FOUND, "Block not found"))?;
            Ok(Value::String(hex::encode(serialize(&block))))
        }
        _ if method.starts_with("sim") => dispatch_test_call(ledger, method, params),
        _ => dispatch_query(ledger, method, params),
    }
}

fn to_btc_per_kvb(feerate: FeeRate) -> f64 {
    feerate.to_sat_per_kwu() as f64 * 4.0 / 1e8
}

/// Returns `txid` and the hash of its block, or the error of `getrawtransaction`.
fn find_transaction(
    state: &State,
    txid: Txid,
) -> Result<(&Transaction, Option<BlockHash>), CallError> {
    let chain = &state.chain;
    let genesis = chain
        .get_block(0)
        .map(|stored| stored.block.header.merkle_root);
    if genesis == Some(txid.to_raw_hash().into()) {
        let message = "The genesis block coinbase is not considered an ordinary transaction and cannot be retrieved";
        return Err(CallError::new(error_code::NOT_FOUND, message));
    }
    if let Some(candidate) = state.mempool.get_candidate(&txid) {
        return Ok((&candidate.transaction, None));
    }
    let reason = match state.get_transaction_index() {
        TransactionIndex::Synced => {
            if let Some((height, index)) = chain.get_location(txid)
                && let Some(stored) = chain.get_block(height)
            {
                return Ok((&stored.block.txdata[index], Some(stored.hash)));
            }
            for (_, block) in chain.list_stale_blocks() {
                if let Some(stale) = block
                    .txdata
                    .iter()
                    .find(|stale| stale.compute_txid() == txid)
                {
                    return Ok((stale, Some(block.block_hash())));
                }
            }
            "No such mempool or blockchain transaction"
        }
        TransactionIndex::Incomplete => {
            "No such mempool transaction. Blockchain transactions are still in the process of being indexed"
        }
        TransactionIndex::Disabled => {
            "No such mempool transaction. Use -txindex or provide a block hash to enable blockchain transaction queries"
        }
    };
    let message = format!("{reason}. Use gettransaction for wallet transactions.");
    Err(CallError::new(error_code::NOT_FOUND, message))
}

fn dispatch_query(ledger: &Ledger, method: &str, params: &[Value]) -> Result<Value, CallError> {
    let state = ledger.state.read();
    let (chain, behavior) = (&state.chain, &state.behavior);
    let (tip_height, tip_hash) = (chain.get_height(), chain.get_tip().hash);
    Ok(match method {
        "getblockchaininfo" => {
            let mut info = json!({
                "chain": behavior.chain.as_deref().unwrap_or("regtest"),
                "blocks": tip_height,
                "bestblockhash": tip_hash,
                "time": chain.get_tip().block.header.time,
                "initialblockdownload": behavior.is_initial_download,
                "pruned": state.get_prune_height().is_some(),
            });
            if let Some(prune_height) = state.get_prune_height() {
                info["pruneheight"] = json!(prune_height);
            }
            if let Some(challenge) = &behavior.signet_challenge {
                info["signet_challenge"] = json!(challenge);
            }
            info
        }
        "getnetworkinfo" => {
            json!({"version": behavior.version.unwrap_or(state.policy.get_version())})
        }
        "getindexinfo" => match state.get_transaction_index() {
            TransactionIndex::Synced => {
                json!({"txindex": {"synced": true, "best_block_height": tip_height}})
            }
            TransactionIndex::Incomplete => {
                json!({"txindex": {"synced": false, "best_block_height": 0}})
            }
            TransactionIndex::Disabled => json!({}),
        },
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
        "getchaintips" => {
            let mut tips = vec![
                json!({"height": tip_height, "hash": tip_hash, "branchlen": 0, "status": "active"}),
            ];
            tips.extend(chain.list_stale_tips().map(|(height, hash, branch_length)| {
                json!({"height": height, "hash": hash, "branchlen": branch_length, "status": "invalid"})
            }));
            json!(tips)
        }
        "getblockheader" => {
            let hash: BlockHash = parse_param(params, 0)?;
            let (height, block) = (chain.find_block(hash))
                .ok_or_else(|| CallError::new(error_code::NOT_FOUND, "Block not found"))?;
            match parse_param::<Option<bool>>(params, 1)? {
                Some(false) => json!(serialize_hex(&block.header)),
                _ => json!({"hash": hash, "height": height}),
            }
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
                    "coinbase": coin.is_coinbase,
                    "scriptPubKey": {"hex": coin.output.script_pubkey},
                })
            })
        }
        "getrawtransaction" => {
            let txid: Txid = parse_param(params, 0)?;
            let (transaction, block_hash) = find_transaction(&state, txid)?;
            match (parse_param::<Option<bool>>(params, 1)?, block_hash) {
                (Some(true), None) => json!({"txid": txid}),
                (Some(true), Some(hash)) => {
                    let depth =
                        (chain.get_block_height(hash)).map_or(0, |height| tip_height + 1 - height);
                    json!({"txid": txid, "blockhash": hash, "confirmations": depth})
                }
                _ => json!(serialize_hex(transaction)),
            }
        }
        "gettxspendingprevout" => describe_spenders(&state, params)?,
        "getmempoolentry" => describe_mempool_entry(&state, parse_param(params, 0)?)?,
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
                        "coinbase": coin.is_coinbase,
                    })
                }));
            }
            json!({"success": true, "height": tip_height, "bestblock": tip_hash, "unspents": unspents})
        }
        "estimatesmartfee" if behavior.lacks_estimate => {
            json!({"errors": ["Insufficient data or no feerate found"], "blocks": 0})
        }
        "estimatesmartfee" => {
            let estimate = (behavior.estimate_sat_per_vb).map(FeeRate::from_sat_per_vb_u32);
            let target_blocks = parse_param::<u32>(params, 0)?.max(2);
            let feerate = estimate.unwrap_or(state.estimate_feerate(target_blocks));
            json!({"feerate": to_btc_per_kvb(feerate), "blocks": target_blocks})
        }
        "getrawmempool" => {
            Value::from_iter((state.mempool.list_entries()).map(|(_, entry)| json!(entry.txid)))
        }
        "getmempoolinfo" => {
            json!({"size": state.mempool.get_size(), "mempoolminfee": to_btc_per_kvb(state.get_admission_feerate())})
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
        "simsetbehavior" => json!(ledger.set_behavior(parse_param(params, 0)?)),
        "simsetpolicy" => json!(ledger.set_policy(parse_param(params, 0)?)),
        "simsetsplitrejection" => json!(ledger.set_split_rejection(parse_param(params, 0)?)),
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
        "simgetheight" => {
            let location = ledger
                .state
                .read()
                .chain
                .get_location(parse_param(params, 0)?);
            json!(location.map(|(height, _)| height))
        }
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
