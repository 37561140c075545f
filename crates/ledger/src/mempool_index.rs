//! The mempool's spenders. While `gettxspendingprevout` fails they come from the whole mempool,
//! because a pin hides a commitment or a preimage from a process that cannot find its transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};

use bitcoin::{OutPoint, Transaction, Txid, consensus::encode::deserialize_hex};
use futures::future::join_all;
use serde_json::json;
use tokio::sync::Mutex;

use crate::{RpcClient, RpcError, error_code};

const MAX_CONCURRENT_READ_COUNT: usize = 64;

/// Empty unless the last `gettxspendingprevout` has failed.
#[derive(Debug, Default)]
pub(crate) struct MempoolIndex {
    started_refresh_count: AtomicU64,
    contents: Mutex<IndexContents>,
}

#[derive(Debug, Default)]
struct IndexContents {
    txids: BTreeSet<Txid>,
    spenders: BTreeMap<OutPoint, Txid>,
    /// Whether the last refresh has read every transaction.
    is_complete: bool,
}

impl RpcClient {
    /// Returns, for each outpoint, the mempool transaction that spends it.
    pub async fn get_mempool_spenders(
        &self,
        outpoints: &[OutPoint],
    ) -> Result<Vec<Option<Txid>>, RpcError> {
        let index = &self.mempool_index;
        let result = self.query_mempool_spenders(outpoints).await;
        if result.is_ok() {
            if !outpoints.is_empty()
                && let Ok(mut contents) = index.contents.try_lock()
            {
                *contents = IndexContents::default();
            }
            return result;
        }
        // All calls that wait for the lock share one refresh, which starts after each of them.
        let refresh_count = index.started_refresh_count.load(Ordering::SeqCst);
        let mut contents = index.contents.lock().await;
        if (index.started_refresh_count).fetch_max(refresh_count + 1, Ordering::SeqCst)
            == refresh_count
        {
            // The caller may drop this future during the refresh.
            contents.is_complete = false;
            contents.is_complete = contents.refresh_spenders(self).await.is_ok();
        }
        let find_spender = |outpoint| contents.spenders.get(outpoint).copied();
        match contents.is_complete {
            true => Ok(outpoints.iter().map(find_spender).collect()),
            false => result,
        }
    }
}

impl IndexContents {
    /// Reads the transactions that are new since the last call (`getrawmempool` and `getrawtransaction`).
    async fn refresh_spenders(&mut self, rpc: &RpcClient) -> Result<(), RpcError> {
        let txids: BTreeSet<Txid> = rpc.call_optional("getrawmempool", json!([])).await?;
        self.txids.retain(|txid| txids.contains(txid));
        self.spenders.retain(|_, txid| txids.contains(txid));
        let new_txids = Vec::from_iter(txids.difference(&self.txids).copied());
        for chunk in new_txids.chunks(MAX_CONCURRENT_READ_COUNT) {
            let reads = (chunk.iter())
                .map(|txid| rpc.call_optional::<String>("getrawtransaction", json!([txid, false])));
            for (&txid, result) in chunk.iter().zip(join_all(Vec::from_iter(reads)).await) {
                let transaction: Transaction = match result {
                    // It has left the mempool.
                    Err(error) if error.get_code() == Some(error_code::NOT_FOUND) => continue,
                    result => deserialize_hex(&result?).map_err(RpcError::from_malformed)?,
                };
                let inputs = transaction.input.iter();
                (self.spenders).extend(inputs.map(|input| (input.previous_output, txid)));
                self.txids.insert(txid);
            }
        }
        Ok(())
    }
}
