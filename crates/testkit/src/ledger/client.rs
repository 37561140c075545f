//! The client for the simulated ledger's test-only calls.

use std::sync::Arc;

use bitcoin::{
    Amount, FeeRate, OutPoint, Script, Transaction, TxOut, Txid, consensus::encode::serialize_hex,
};
use futures::future::BoxFuture;
use lnquorum_ledger::{RpcClient, RpcConfig, RpcError, RpcTransport};
use serde_json::json;

use super::{Behavior, MempoolPolicy, TransactionReport};

/// Calls the methods of [`super::Ledger`] in another process.
#[derive(Clone, Debug)]
pub struct LedgerClient {
    rpc: RpcClient,
}

#[derive(Debug)]
struct FixedFaucet(OutPoint);

impl RpcTransport for FixedFaucet {
    fn exchange(&self, _: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        Box::pin(async { Ok(json!({"result": [self.0]}).to_string().into_bytes()) })
    }
}

impl LedgerClient {
    /// Creates a client. It connects at the first call.
    pub fn new(config: &RpcConfig) -> Result<Self, RpcError> {
        Ok(Self {
            rpc: RpcClient::new(config)?,
        })
    }

    /// Creates a client that makes its calls through `rpc`.
    pub fn from_rpc(rpc: RpcClient) -> Self {
        Self { rpc }
    }

    /// Creates a client that answers every call with `outpoint`, for a peer that names it as its
    /// funding output.
    pub fn with_fixed_faucet(outpoint: OutPoint) -> Self {
        Self::from_rpc(RpcClient::with_transport(Arc::new(FixedFaucet(outpoint))))
    }

    /// Returns the client for the calls that bitcoind has too.
    pub fn get_rpc(&self) -> &RpcClient {
        &self.rpc
    }

    /// See [`super::Ledger::set_behavior`].
    pub async fn set_behavior(&self, behavior: &Behavior) -> Result<(), RpcError> {
        self.rpc.call("simsetbehavior", json!([behavior])).await
    }

    /// See [`super::Ledger::set_policy`].
    pub async fn set_policy(&self, policy: MempoolPolicy) -> Result<(), RpcError> {
        self.rpc.call("simsetpolicy", json!([policy])).await
    }

    /// See [`super::Ledger::set_split_rejection`].
    pub async fn set_split_rejection(&self, is_enabled: bool) -> Result<(), RpcError> {
        (self.rpc.call("simsetsplitrejection", json!([is_enabled]))).await
    }

    /// See [`super::Ledger::fund`].
    pub async fn fund(&self, outputs: &[TxOut]) -> Result<Vec<OutPoint>, RpcError> {
        self.rpc.call("simfund", json!([outputs])).await
    }

    /// See [`super::Ledger::mine`].
    pub async fn mine(&self, block_count: u32) -> Result<u32, RpcError> {
        self.rpc.call("simmine", json!([block_count])).await
    }

    /// Mines at least one block, then more while they shrink the mempool. Returns the new height.
    pub async fn mine_mempool(&self) -> Result<u32, RpcError> {
        let mut previous_size = usize::MAX;
        loop {
            let height = self.mine(1).await?;
            let size = self.get_mempool_size().await?;
            if size == 0 || size >= previous_size {
                return Ok(height);
            }
            previous_size = size;
        }
    }

    /// See [`super::Ledger::mine_transactions`].
    pub async fn mine_transactions(&self, transactions: &[Transaction]) -> Result<u32, RpcError> {
        let encoded: Vec<_> = transactions.iter().map(serialize_hex).collect();
        self.rpc.call("simminetransactions", json!([encoded])).await
    }

    /// Disconnects the blocks from `height` on, and returns their transactions to the mempool.
    pub async fn invalidate_blocks_from(&self, height: u32) -> Result<(), RpcError> {
        self.rpc
            .call(
                "invalidateblock",
                json!([self.rpc.get_block_hash(height).await?]),
            )
            .await
    }

    /// See [`super::Ledger::evict_transaction`].
    pub async fn evict_transaction(&self, txid: Txid) -> Result<(), RpcError> {
        self.rpc.call("simevict", json!([txid])).await
    }

    /// See [`super::Ledger::set_min_feerate`].
    pub async fn set_min_feerate(&self, feerate: FeeRate) -> Result<(), RpcError> {
        self.rpc
            .call("simsetminfeerate", json!([feerate.to_sat_per_kwu()]))
            .await
    }

    /// See [`super::Ledger::get_transaction`].
    pub async fn get_transaction(&self, txid: Txid) -> Result<Option<TransactionReport>, RpcError> {
        self.rpc.call("simgettransaction", json!([txid])).await
    }

    /// Returns [`super::Ledger::get_spend`] for each of `outpoints`.
    pub async fn get_spends(
        &self,
        outpoints: &[OutPoint],
    ) -> Result<Vec<Option<TransactionReport>>, RpcError> {
        let params: Vec<_> = outpoints.iter().map(|outpoint| json!([outpoint])).collect();
        self.rpc
            .call_batch("simgetspend", &params)
            .await
            .into_iter()
            .collect()
    }

    /// See [`super::Ledger::get_balance`].
    pub async fn get_balance(&self, script: &Script) -> Result<Amount, RpcError> {
        self.rpc.call("simgetbalance", json!([script])).await
    }

    /// See [`super::Ledger::get_mempool_size`].
    pub async fn get_mempool_size(&self) -> Result<usize, RpcError> {
        #[derive(serde::Deserialize)]
        struct Mempool {
            size: usize,
        }
        Ok(self
            .rpc
            .call::<Mempool>("getmempoolinfo", json!([]))
            .await?
            .size)
    }
}
