//! How an urgent claim frees a fee input that an unconfirmed transaction spends.
//!
//! The mempool shows these holders, whichever process sent them. [`priority`] decides which of them
//! the claim may replace. The others' feerates are raised, so that a block confirms their change.

pub(super) mod priority;
mod takeover;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{FeeRate, OutPoint, Transaction, Txid};
use futures::future::join_all;
use lnquorum_ledger::MempoolEntry;
use lnquorum_protocol::spend::{Account, WalletInput};
use tokio::time::Instant;

use self::priority::ClaimPriority;
use crate::broadcast::Broadcaster;
use crate::coins::Coins;
use crate::escalation::{FeeAttempt, MIN_URGENT_FACTOR};
use crate::mempool::{find_entry, find_spender, find_spenders, find_transaction};

/// The claims that wait for an input share one read of the mempool for this long.
const CACHE_LIFETIME: Duration = Duration::from_secs(1);
/// The age at which a bump request expires. A claim that still waits renews it.
const REQUEST_LIFETIME_BLOCKS: u32 = 3;
/// A holder's own pass runs every 10 s and after each block. One that is unchanged for this long
/// after a bump request, or for [`BUMP_TIMEOUT_BLOCKS`], cannot pay more.
const BUMP_TIMEOUT: Duration = Duration::from_secs(30);
const BUMP_TIMEOUT_BLOCKS: u32 = 2;

/// A mempool claim, withdrawal, payout or maintenance that spends confirmed outputs of an account.
#[derive(Clone)]
pub(super) struct InputHolder {
    pub txid: Txid,
    pub entry: MempoolEntry,
    /// The highest feerate at which a miner can select it, alone or with descendants.
    pub paid: FeeAttempt,
    pub inputs: Vec<WalletInput>,
    pub is_claim: bool,
    /// Includes the claims that descend from it. `None` until this process's pass has seen the claim.
    pub priority: Option<ClaimPriority>,
    /// Its change, unless BIP 431 forbids a child with a second parent.
    pub change: Option<WalletInput>,
    /// The outputs that a claim splits off its change.
    pub extra_change_count: usize,
    /// The spend of its change.
    pub child_txid: Option<Txid>,
    pub is_maintenance: bool,
}

/// The last read of one account's [`InputHolder`]s, with its time and height.
#[derive(Default)]
pub(super) struct HolderCache(tokio::sync::Mutex<Option<(Instant, u32, Vec<InputHolder>)>>);

impl Coins {
    /// Removes `txid`, which has left the mempool, from the results of [`Broadcaster::list_holders`].
    pub async fn remove_holder(&self, txid: Txid) {
        if let Some((.., holders)) = &mut *self.holder_cache.0.lock().await {
            holders.retain(|holder| holder.txid != txid);
        }
    }

    /// Returns the last output of `transaction`, if it pays this account.
    fn find_change(&self, transaction: &Transaction) -> Option<WalletInput> {
        let (vout, output) = transaction.output.iter().enumerate().next_back()?;
        (output.script_pubkey == self.script).then(|| WalletInput {
            outpoint: OutPoint::new(transaction.compute_txid(), vout as u32),
            value_sat: output.value.to_sat(),
        })
    }
}

impl Broadcaster<'_> {
    /// Lists the holders of `account`: claims before withdrawals, each in ascending order of fees.
    pub async fn list_holders(&self, account: Account) -> Vec<InputHolder> {
        let coins = self.wallet.get_coins(account);
        let mut cache = coins.holder_cache.0.lock().await;
        if let Some((read_at, read_height, holders)) = &*cache
            && *read_height == self.height
            && read_at.elapsed() < CACHE_LIFETIME
        {
            return holders.clone();
        }
        let outpoints = Vec::from_iter(coins.list_outputs().iter().map(|(outpoint, _)| *outpoint));
        let spenders = find_spenders(self.rpc, &outpoints).await;
        let txids = BTreeSet::from_iter(spenders.into_iter().flatten());
        let reads = txids
            .into_iter()
            .map(|txid| self.read_holder(account, txid));
        let mut holders = Vec::from_iter(join_all(reads).await.into_iter().flatten());
        holders.sort_by_key(|holder| (!holder.is_claim, holder.entry.fees.descendant));
        *cache = Some((Instant::now(), self.height, holders.clone()));
        holders
    }

    /// Returns `None` for a transaction that may be a funding or its child, whose txid must not change.
    pub async fn read_holder(&self, account: Account, txid: Txid) -> Option<InputHolder> {
        let coins = self.wallet.get_coins(account);
        let Some(transaction) = find_transaction(self.rpc, txid).await else {
            return self.read_unknown_holder(account, txid).await;
        };
        let inputs = coins.list_inputs_of(&transaction);
        let mut priority = self.find_claim_priority(&transaction).await;
        // Only a claim has a first input that is no output of the account.
        let first_input = transaction.input.first()?.previous_output;
        let is_maintenance = self.wallet.is_maintenance(&transaction);
        let is_claim = priority.is_some()
            || !is_maintenance && inputs.first()?.outpoint != first_input && {
                let parent = find_transaction(self.rpc, first_input.txid).await?;
                parent.output.get(first_input.vout as usize)?.script_pubkey != coins.script
            };
        if !is_claim {
            // A funding spends only the wallet, and a withdrawal has a lock time.
            if account == Account::Wallet && transaction.lock_time == LockTime::ZERO {
                return None;
            }
            priority = Some(ClaimPriority::WITHOUT_DEADLINE);
        }
        let change = coins.find_change(&transaction);
        let entry = find_entry(self.rpc, Some(txid)).await?;
        let (mut paid, mut child_txid, mut next_change) = (FeeAttempt::from(&entry), None, change);
        while let Some(input) = next_change
            && let Some(spender) = find_spender(self.rpc, input.outpoint).await
            && let Some(child) = find_transaction(self.rpc, spender).await
        {
            let priorities = priority.zip(self.find_claim_priority(&child).await);
            priority = priorities.map(|(parent, child)| parent.merge_priority(child));
            paid = paid.max(FeeAttempt::from(
                &find_entry(self.rpc, Some(spender)).await?,
            ));
            child_txid = child_txid.or(Some(spender));
            next_change = coins.find_change(&child);
        }
        let changes =
            (transaction.output.iter()).filter(|output| output.script_pubkey == coins.script);
        Some(InputHolder {
            extra_change_count: changes.skip(1).count() * usize::from(is_claim),
            is_maintenance,
            txid,
            entry,
            paid,
            child_txid,
            inputs,
            is_claim,
            priority,
            change: change.filter(|_| transaction.version == Version::TWO),
        })
    }

    /// Describes a holder that `getrawtransaction` does not return as a claim of unknown priority.
    /// Returns `None` for the wallet, whose holder could be a funding.
    async fn read_unknown_holder(&self, account: Account, txid: Txid) -> Option<InputHolder> {
        if account == Account::Wallet {
            return None;
        }
        let entry = find_entry(self.rpc, Some(txid)).await?;
        let coins = self.wallet.get_coins(account);
        Some(InputHolder {
            txid,
            entry,
            paid: FeeAttempt::from(&entry),
            inputs: coins.list_outputs_spent_by(txid).await,
            is_claim: true,
            priority: None,
            change: None,
            extra_change_count: 0,
            child_txid: None,
            is_maintenance: false,
        })
    }

    /// An HTLC transaction is recorded under its inputs, and an anchor spend under its parent's input.
    async fn find_claim_priority(&self, transaction: &Transaction) -> Option<ClaimPriority> {
        let priorities = &self.fee_estimator.claim_priorities;
        let outpoints = Vec::from_iter(transaction.input.iter().map(|input| input.previous_output));
        if let Some(priority) = priorities.find_priority(&outpoints) {
            return Some(priority);
        }
        // A confirmed commitment needs no anchor spend, so its priority has ended.
        let parent_txid = outpoints.first()?.txid;
        find_entry(self.rpc, Some(parent_txid)).await?;
        let parent = find_transaction(self.rpc, parent_txid).await?;
        priorities.find_priority(&[parent.input.first()?.previous_output])
    }
}

/// Returns the feerate that `holder` or its replacement should pay, up to the waiting claim's
/// `max_feerate`. Returns `None` if `holder` pays `max_feerate`, or pays `estimate` and has missed no
/// block. An urgent holder would rise at least as far itself, so claims do not bid the fee up.
pub(super) fn compute_preemption_feerate(
    holder: FeeAttempt,
    estimate: FeeRate,
    max_feerate: FeeRate,
    height: u32,
) -> Option<FeeRate> {
    let paid = holder.feerate;
    let mut feerate = estimate;
    if paid >= estimate && holder.height < height {
        feerate =
            FeeRate::from_sat_per_kwu((paid.to_sat_per_kwu() as f64 * MIN_URGENT_FACTOR) as u64);
    }
    Some(feerate.min(max_feerate)).filter(|feerate| *feerate > paid)
}

/// The feerates at which holders are to be replaced by their own channels' passes.
#[derive(Default)]
pub(super) struct BumpRequests(parking_lot::Mutex<BTreeMap<Txid, BumpRequest>>);

#[derive(Clone, Copy)]
struct BumpRequest {
    feerate: FeeRate,
    created_at: Instant,
    creation_height: u32,
    expiry_height: u32,
}

impl BumpRequests {
    pub fn insert_requests(&self, requests: impl Iterator<Item = (Txid, FeeRate)>, height: u32) {
        let (mut table, expiry_height) = (self.0.lock(), height + REQUEST_LIFETIME_BLOCKS);
        table.retain(|_, request| request.expiry_height > height);
        for (txid, feerate) in requests {
            let request = table.entry(txid).or_insert(BumpRequest {
                feerate,
                created_at: Instant::now(),
                creation_height: height,
                expiry_height,
            });
            if feerate >= request.feerate {
                (request.feerate, request.expiry_height) = (feerate, expiry_height);
            }
        }
    }

    /// Returns the feerate that is requested for `txid` at `height`.
    pub fn find_feerate(&self, txid: Txid, height: u32) -> Option<FeeRate> {
        let request = *self.0.lock().get(&txid)?;
        (request.expiry_height > height).then_some(request.feerate)
    }

    /// Tells whether the request for `txid` is so old at `height` that no pass will fulfill it.
    pub fn has_timed_out(&self, txid: Txid, height: u32) -> bool {
        self.0.lock().get(&txid).is_some_and(|request| {
            request.created_at.elapsed() >= BUMP_TIMEOUT
                || request.creation_height + BUMP_TIMEOUT_BLOCKS <= height
        })
    }
}
