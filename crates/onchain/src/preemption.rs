//! How an urgent claim frees a fee input that an unconfirmed claim spends.
//!
//! The mempool shows these claims, whichever process sent them. The urgent claim replaces one that
//! pays too little. If it cannot, their feerates are raised, so that a block confirms their change.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::{FeeRate, Txid};
use futures::future::join_all;
use lnquorum_ledger::{MempoolEntry, RpcClient};
use lnquorum_protocol::spend::WalletInput;
use tokio::time::Instant;

use crate::coins::Coins;
use crate::escalation::MIN_URGENT_FACTOR;
use crate::mempool::{find_entry, find_spenders, find_transaction};

/// The claims that wait for an input share one read of the mempool for this long.
const CACHE_LIFETIME: Duration = Duration::from_secs(1);
/// The age at which a bump request expires. A claim that still waits renews it.
const REQUEST_LIFETIME_BLOCKS: u32 = 3;

/// A mempool claim that spends confirmed outputs of an account.
#[derive(Clone)]
pub(super) struct InputHolder {
    pub txid: Txid,
    pub entry: MempoolEntry,
    pub inputs: Vec<WalletInput>,
}

/// The last read of one account's [`InputHolder`]s, with its time and height.
#[derive(Default)]
pub(super) struct HolderCache(tokio::sync::Mutex<Option<(Instant, u32, Vec<InputHolder>)>>);

impl Coins {
    /// Lists the mempool claims that spend this account, in ascending order of their fees.
    pub async fn list_holders(&self, rpc: &RpcClient, height: u32) -> Vec<InputHolder> {
        let mut cache = self.holder_cache.0.lock().await;
        if let Some((read_at, read_height, holders)) = &*cache
            && *read_height == height
            && read_at.elapsed() < CACHE_LIFETIME
        {
            return holders.clone();
        }
        let outpoints = Vec::from_iter(self.list_outputs().iter().map(|(outpoint, _)| *outpoint));
        let txids = BTreeSet::from_iter(find_spenders(rpc, &outpoints).await.into_iter().flatten());
        let reads = join_all(txids.into_iter().map(|txid| self.read_holder(rpc, txid))).await;
        let mut holders = Vec::from_iter(reads.into_iter().flatten());
        holders.sort_by_key(|holder| holder.entry.fees.descendant);
        *cache = Some((Instant::now(), height, holders.clone()));
        holders
    }

    /// Removes `txid`, which has left the mempool, from the results of [`Self::list_holders`].
    pub async fn remove_holder(&self, txid: Txid) {
        if let Some((.., holders)) = &mut *self.holder_cache.0.lock().await {
            holders.retain(|holder| holder.txid != txid);
        }
    }

    /// Returns `None` for a funding, a withdrawal or a payout, which no claim may replace. Unlike a
    /// claim, each has an output of the account as its first input.
    async fn read_holder(&self, rpc: &RpcClient, txid: Txid) -> Option<InputHolder> {
        let transaction = find_transaction(rpc, txid).await?;
        let first_input = transaction.input.first()?.previous_output;
        let parent = find_transaction(rpc, first_input.txid).await?;
        if parent.output.get(first_input.vout as usize)?.script_pubkey == self.script {
            return None;
        }
        Some(InputHolder {
            txid,
            entry: find_entry(rpc, Some(txid)).await?,
            inputs: self.list_inputs_of(&transaction),
        })
    }
}

/// Returns the feerate that a claim must pay to take the inputs of `holder`, or `None` if `holder`
/// pays `estimate` and has missed no block. An urgent holder would rise at least as far itself, so
/// claims that take each other's inputs neither delay a confirmation nor bid the fee up.
pub(super) fn compute_preemption_feerate(
    holder: &MempoolEntry,
    estimate: FeeRate,
    height: u32,
) -> Option<FeeRate> {
    let paid = holder.compute_feerate();
    if paid < estimate {
        return Some(estimate);
    }
    let escalated_per_kwu = (paid.to_sat_per_kwu() as f64 * MIN_URGENT_FACTOR) as u64;
    (holder.height < height).then_some(FeeRate::from_sat_per_kwu(escalated_per_kwu))
}

/// The feerates at which holders are to be replaced by their own channels' passes, each with the
/// height of the request.
#[derive(Default)]
pub(super) struct BumpRequests(parking_lot::Mutex<BTreeMap<Txid, (FeeRate, u32)>>);

impl BumpRequests {
    pub fn insert_requests(&self, requests: impl Iterator<Item = (Txid, FeeRate)>, height: u32) {
        let mut table = self.0.lock();
        table.retain(|_, (_, request_height)| *request_height + REQUEST_LIFETIME_BLOCKS > height);
        for (txid, feerate) in requests {
            let request = table.entry(txid).or_insert((feerate, height));
            *request = (feerate, height).max(*request);
        }
    }

    /// Returns the feerate that is requested for `txid` at `height`.
    pub fn find_feerate(&self, txid: Txid, height: u32) -> Option<FeeRate> {
        let (feerate, request_height) = *self.0.lock().get(&txid)?;
        (request_height + REQUEST_LIFETIME_BLOCKS > height).then_some(feerate)
    }
}
