//! Answers each call of the ledger client with the fuzzer's bytes.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::constants::genesis_block;
use bitcoin::{Network, OutPoint};
use futures::future::BoxFuture;
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient, RpcError, RpcTransport};
use serde_json::json;
use tokio::task::yield_now;

const CHAIN_TRACKER_POLL_COUNT: usize = 32;

#[derive(Debug)]
struct FixedResponse(Vec<u8>);

impl RpcTransport for FixedResponse {
    fn exchange(&self, _: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(async {
            yield_now().await;
            Ok(self.0.clone())
        })
    }
}

pub fn build_client(response: &[u8]) -> RpcClient {
    RpcClient::with_transport(Arc::new(FixedResponse(response.to_vec())))
}

pub async fn call_methods(response: &[u8]) {
    let rpc = build_client(response);
    let block = genesis_block(Network::Regtest);
    let transaction = &block.txdata[0];
    let txid = transaction.compute_txid();
    let outpoints = [0, 1].map(|vout| OutPoint { txid, vout });
    let _ = rpc.get_tip().await;
    let _ = rpc.get_block_hash(0).await;
    let _ = rpc.get_block(block.block_hash()).await;
    let _ = rpc.wait_for_height(1, Duration::ZERO).await;
    let _ = rpc.get_unspent_outputs(&outpoints[..1]).await;
    let _ = rpc.get_unspent_outputs(&outpoints).await;
    let _ = rpc.get_confirmation_heights(&[txid]).await;
    let _ = rpc.get_mempool_spenders(&outpoints).await;
    let _ = (rpc.get_mempool_entry(txid).await).map(|entry| entry.compute_feerate());
    let _ = rpc.get_transaction(txid).await;
    let _ = rpc.send_transaction(transaction).await;
    let _ = rpc.submit_package(&[transaction]).await;
    let _ = rpc.estimate_feerate(6).await;
    let config = ChainTrackerConfig {
        wallet_scripts: vec![vec![0x51].into()],
        ..ChainTrackerConfig::default()
    };
    let _ = rpc.find_unspent_outputs(&config.wallet_scripts).await;

    // The chain tracker calls the remaining methods, and computes with the results.
    let chain_tracker = ChainTracker::start(rpc, config);
    for _ in 0..CHAIN_TRACKER_POLL_COUNT {
        yield_now().await;
    }
    chain_tracker.get_progress();
}

/// Returns responses that together have every field that the client reads, alone and in a batch.
pub fn build_seeds() -> impl Iterator<Item = String> {
    let block = genesis_block(Network::Regtest);
    let hash = block.block_hash();
    let results = [
        json!(hash),
        json!(serialize_hex(&block)),
        json!(serialize_hex(&block.txdata[0])),
        json!([{"spendingtxid": hash}]),
        json!({
            "blocks": 1, "chain": "regtest", "bestblockhash": hash, "initialblockdownload": false,
            "time": 1, "version": 310000, "success": true,
            "unspents": ([0, 1].map(|vout| {
                json!({"txid": hash, "vout": vout, "amount": 0.1, "height": 1, "scriptPubKey": "51", "coinbase": false})
            })),
            "height": 1, "blockhash": hash, "bestblock": hash, "confirmations": 1, "value": 0.1,
            "scriptPubKey": {"hex": "51"}, "feerate": 0.0001, "mempoolminfee": 0.00001,
            "vsize": 100, "ancestorsize": 200, "descendantsize": 200, "chunkweight": 400, "pruneheight": 0,
            "fees": {"base": 0.1, "ancestor": 0.2, "descendant": 0.2, "chunk": 0.1},
            "package_msg": "error", "tx-results": {"0": {"error": "text"}},
        }),
    ];
    let responses = results.map(|result| json!({"id": 0, "result": result}));
    (responses.into_iter())
        .chain([json!({"id": 0, "error": {"code": -5, "message": "No such mempool"}})])
        .flat_map(|response| [json!([response]).to_string(), response.to_string()])
}
