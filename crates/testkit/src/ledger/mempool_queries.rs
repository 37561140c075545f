//! `gettxspendingprevout` and `getmempoolentry` (`rpc/mempool.cpp`).

use bitcoin::{OutPoint, Txid};
use lnquorum_ledger::error_code;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    CallError, MempoolPolicy, TransactionIndex, linearization::split_into_chunks, mempool::Totals,
    methods::parse_param, state::State,
};

pub(super) fn describe_spenders(state: &State, params: &[Value]) -> Result<Value, CallError> {
    #[derive(Deserialize)]
    struct Prevout {
        txid: Txid,
        vout: u32,
    }
    if params.len() > 1 && state.policy == MempoolPolicy::Core29 {
        // The reply to an unknown parameter is the method's help text.
        return Err(CallError::new(
            error_code::MISCELLANEOUS,
            "gettxspendingprevout",
        ));
    }
    let is_mempool_only = params
        .get(1)
        .is_some_and(|options| options["mempool_only"] == true);
    let index = state.behavior.spender_index.filter(|_| !is_mempool_only);
    let describe_spender = |Prevout { txid, vout }| {
        let (outpoint, chain) = (OutPoint::new(txid, vout), &state.chain);
        let mut entry = json!({"txid": txid, "vout": vout});
        if let Some(spender) = state.mempool.get_spender(&outpoint) {
            entry["spendingtxid"] = json!(spender);
        } else if index == Some(TransactionIndex::Incomplete) {
            let message = format!(
                "No spending tx for the outpoint {outpoint} in mempool, and txospenderindex is unavailable."
            );
            return Err(CallError::new(error_code::MISCELLANEOUS, message));
        } else if index == Some(TransactionIndex::Synced)
            && let Some(spender) = chain.get_spender(&outpoint)
            && let Some((height, _)) = chain.get_location(spender)
        {
            entry["spendingtxid"] = json!(spender);
            entry["blockhash"] = json!(chain.get_block(height).map(|stored| stored.hash));
        }
        Ok(entry)
    };
    let prevouts: Vec<Prevout> = parse_param(params, 0)?;
    let mut entries =
        (prevouts.into_iter().map(describe_spender)).collect::<Result<Vec<_>, _>>()?;
    if index.is_some() {
        // Some versions of Core list the mempool's spends before the results of the index.
        entries
            .sort_by_key(|entry| entry["spendingtxid"].is_null() || !entry["blockhash"].is_null());
    }
    Ok(entries.into())
}

pub(super) fn describe_mempool_entry(state: &State, txid: Txid) -> Result<Value, CallError> {
    let candidate = state.mempool.get_candidate(&txid);
    let candidate = candidate
        .ok_or_else(|| CallError::new(error_code::NOT_FOUND, "Transaction not in mempool"))?;
    let descendants = state.mempool.sum_descendants(txid);
    let ancestors = match candidate.is_from_faucet {
        true => Totals::new([candidate]),
        false => state.mempool.sum_ancestors(txid),
    };
    let mut entry = json!({
        "height": candidate.entry_height,
        "vsize": candidate.weight.to_vbytes_ceil(),
        "ancestorcount": ancestors.count,
        "ancestorsize": ancestors.vsize,
        "descendantcount": descendants.count,
        "descendantsize": descendants.vsize,
        "fees": {
            "base": candidate.fee.to_btc(),
            "ancestor": ancestors.fee.to_btc(),
            "descendant": descendants.fee.to_btc(),
        },
    });
    if state.policy == MempoolPolicy::Core31 {
        let cluster = state
            .mempool
            .collect_clusters([txid])
            .into_values()
            .collect();
        let members = (split_into_chunks(cluster, state.policy).into_iter())
            .map(|chunk| chunk.members)
            .find(|members| members.iter().any(|member| member.txid == txid))
            .unwrap_or(vec![candidate]);
        let weight: u64 = members.iter().map(|member| member.weight.to_wu()).sum();
        entry["chunkweight"] = json!(weight);
        entry["fees"]["chunk"] = json!(Totals::new(members).fee.to_btc());
    }
    Ok(entry)
}
