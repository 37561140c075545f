//! The mempool's spenders. While `gettxspendingprevout` fails they come from the whole mempool,
//! because a pin hides a commitment or a preimage from a process that cannot find its transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bitcoin::{OutPoint, Txid};
use futures::future::join_all;
use serde_json::json;
use tokio::{sync::Mutex, time::Instant};

use crate::{RpcClient, RpcError, error_code};

const MAX_CONCURRENT_READ_COUNT: usize = 64;
/// The most transactions that a caller waits for. More are read in the background.
const MAX_AWAITED_READ_COUNT: usize = 2_000;
/// How long an unused index is kept, so that intermittent failures share one read of the mempool.
const INDEX_LIFETIME: Duration = Duration::from_secs(600);

/// Empty unless `gettxspendingprevout` has failed within [`INDEX_LIFETIME`].
#[derive(Debug, Default)]
pub(crate) struct MempoolIndex {
    started_refresh_count: AtomicU64,
    /// Whether a background task has taken the contents.
    is_loading: AtomicBool,
    contents: Mutex<IndexContents>,
}

#[derive(Debug, Default)]
struct IndexContents {
    txids: BTreeSet<Txid>,
    spenders: BTreeMap<OutPoint, Txid>,
    /// Whether the last refresh has read every transaction.
    is_complete: bool,
    refreshed_at: Option<Instant>,
}

impl RpcClient {
    /// Returns, for each outpoint, the mempool transaction that spends it.
    pub async fn get_mempool_spenders(
        &self,
        outpoints: &[OutPoint],
    ) -> Result<Vec<Option<Txid>>, RpcError> {
        let index = &self.mempool_index;
        let mut result = self.query_mempool_spenders(outpoints).await;
        if result.is_err() {
            result = self.query_mempool_spenders(outpoints).await;
        }
        if result.is_ok() {
            if let Ok(mut contents) = index.contents.try_lock()
                && (contents.refreshed_at).is_some_and(|time| time.elapsed() > INDEX_LIFETIME)
            {
                *contents = IndexContents::default();
            }
            return result;
        }
        // All calls that wait for the lock share one refresh, which starts after each of them.
        let refresh_count = index.started_refresh_count.load(Ordering::SeqCst);
        let mut contents = index.contents.lock().await;
        if !index.is_loading.load(Ordering::SeqCst)
            && (index.started_refresh_count).fetch_max(refresh_count + 1, Ordering::SeqCst)
                == refresh_count
        {
            // The caller may drop this future during the refresh.
            (contents.is_complete, contents.refreshed_at) = (false, Some(Instant::now()));
            match contents.refresh_txids(self).await {
                Ok(new_txids) if new_txids.len() > MAX_AWAITED_READ_COUNT => {
                    index.is_loading.store(true, Ordering::SeqCst);
                    let contents = std::mem::take(&mut *contents);
                    tokio::spawn(self.clone().load_index(contents, new_txids));
                }
                Ok(new_txids) => {
                    contents.is_complete = contents.read_spenders(self, &new_txids).await.is_ok()
                }
                Err(_) => {}
            }
        }
        let find_spender = |outpoint| contents.spenders.get(outpoint).copied();
        match contents.is_complete {
            true => Ok(outpoints.iter().map(find_spender).collect()),
            false => result,
        }
    }

    /// Adds `new_txids` to `contents`, and returns those to the index. The next refresh completes them.
    async fn load_index(self, mut contents: IndexContents, new_txids: Vec<Txid>) {
        if let Err(error) = contents.read_spenders(&self, &new_txids).await {
            tracing::debug!(%error, "cannot read the mempool's transactions");
        }
        *self.mempool_index.contents.lock().await = contents;
        (self.mempool_index.is_loading).store(false, Ordering::SeqCst);
    }
}

impl IndexContents {
    /// Removes the transactions that have left the mempool, and returns its unread ones (`getrawmempool`).
    async fn refresh_txids(&mut self, rpc: &RpcClient) -> Result<Vec<Txid>, RpcError> {
        let txids: BTreeSet<Txid> = rpc.call_optional("getrawmempool", json!([])).await?;
        self.txids.retain(|txid| txids.contains(txid));
        self.spenders.retain(|_, txid| txids.contains(txid));
        Ok(txids.difference(&self.txids).copied().collect())
    }

    async fn read_spenders(&mut self, rpc: &RpcClient, new_txids: &[Txid]) -> Result<(), RpcError> {
        for chunk in new_txids.chunks(MAX_CONCURRENT_READ_COUNT) {
            let reads = chunk.iter().map(|txid| rpc.get_transaction(*txid));
            for (&txid, result) in chunk.iter().zip(join_all(Vec::from_iter(reads)).await) {
                let transaction = match result {
                    // It has left the mempool.
                    Err(error) if error.get_code() == Some(error_code::NOT_FOUND) => continue,
                    result => result?,
                };
                let inputs = transaction.input.iter();
                (self.spenders).extend(inputs.map(|input| (input.previous_output, txid)));
                self.txids.insert(txid);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bitcoin::hashes::Hash;
    use futures::future::BoxFuture;
    use serde::Deserialize;
    use serde_json::Value;

    use super::*;
    use crate::RpcTransport;

    const TRANSACTION_COUNT: u64 = 5_000;

    /// Has a large mempool, in which each transaction spends output 0 of its own txid. A request takes 1 s.
    #[derive(Debug, Default)]
    struct LargeMempool {
        is_query_working: AtomicBool,
        read_count: AtomicU64,
    }

    fn build_txid(index: u64) -> Txid {
        Txid::hash(&index.to_be_bytes())
    }

    impl LargeMempool {
        fn answer_call(&self, call: &Value) -> Value {
            let result = match call["method"].as_str().unwrap() {
                "getrawmempool" => json!(Vec::from_iter((0..TRANSACTION_COUNT).map(build_txid))),
                "getrawtransaction" => {
                    self.read_count.fetch_add(1, Ordering::SeqCst);
                    let txid = Txid::deserialize(&call["params"][0]).unwrap();
                    let (txid, zeros) = (hex::encode(txid), "00".repeat(8));
                    json!(format!(
                        "0200000001{txid}0000000000ffffffff01{zeros}015100000000"
                    ))
                }
                _ if self.is_query_working.load(Ordering::SeqCst) => call["params"][0].clone(),
                _ => return json!({"id": call["id"], "error": {"code": -32603, "message": ""}}),
            };
            json!({"id": call["id"], "result": result})
        }
    }

    impl RpcTransport for LargeMempool {
        fn exchange(&self, request: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
            Box::pin(async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                let calls: Vec<Value> = serde_json::from_slice(&request).unwrap();
                let responses = Value::from_iter(calls.iter().map(|call| self.answer_call(call)));
                Ok(responses.to_string().into_bytes())
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn large_mempool_is_read_once_and_delays_no_caller() {
        let server = Arc::new(LargeMempool::default());
        let rpc = RpcClient::with_transport(server.clone());
        let outpoints = [OutPoint::new(build_txid(0), 0)];
        let find_spender = async || {
            let spenders = rpc.get_mempool_spenders(&outpoints);
            let result = tokio::time::timeout(Duration::from_secs(5), spenders).await;
            result.unwrap().ok().map(|spenders| spenders[0])
        };
        for _ in 0..2 {
            assert_eq!(find_spender().await, None);
        }
        tokio::time::sleep(Duration::from_secs(120)).await;
        for is_query_working in [false, true, false] {
            (server.is_query_working).store(is_query_working, Ordering::SeqCst);
            let expected = (!is_query_working).then(|| build_txid(0));
            assert_eq!(find_spender().await, Some(expected));
        }
        assert_eq!(server.read_count.load(Ordering::SeqCst), TRANSACTION_COUNT);
    }
}
