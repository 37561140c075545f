//! Finds and sweeps our balances on the peers' commitments, for channels that no device remembers.
//!
//! The script of such an output depends only on its slot's `payment_basepoint`. The search derives
//! those keys in batches, looks for each batch in the UTXO set, and for all of them in new blocks.
//! A later command continues from the [`KeyCache`], so it searches only the blocks since.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::convert::Infallible;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bitcoin::{BlockHash, FeeRate, OutPoint, ScriptBuf, TxOut};
use futures::{StreamExt, TryStreamExt, stream};
use lnquorum_channel::CommitmentFormat;
use lnquorum_channel::borsh_adapter::Consensus;
use lnquorum_client::Client;
use lnquorum_crypto::{DeviceSet, Point, interpolate_public_key};
use lnquorum_ledger::{ChainTip, RpcClient};
use lnquorum_protocol::spend::RemoteBalance;
use lnquorum_protocol::{MAX_PAYMENT_POINT_COUNT, Slot};
use rayon::prelude::*;
use tokio::sync::watch;

use super::key_cache::{KeyCache, SearchCursor, SlotKeys};
use super::payment_keys::{build_refusal, read_share_points, sign_sweep};
use super::{FundingStatus, Recovery};
use crate::AdminError;

/// Slots are used in ascending order, so the first batch is small and has most channels.
const FIRST_BATCH_SLOT_COUNT: Slot = 16_384;
/// Each batch costs one pass over the UTXO set, and its request must stay below bitcoind's 32 MiB.
const MAX_BATCH_SCRIPT_COUNT: Slot = 262_144;
/// The keys of this many slots are derived without the thread pool.
const MAX_INLINE_SLOT_COUNT: usize = 256;
/// After more blocks, the passes over the UTXO set are repeated instead of reading each block.
const MAX_RESUMED_BLOCK_COUNT: u32 = 4096;
/// A stored search follows a reorganization of this many blocks.
const STORED_BLOCK_COUNT: usize = 144;
const CONCURRENT_REQUEST_COUNT: usize = 4;
const CONCURRENT_SWEEP_COUNT: usize = 32;
const CONFIRMATION_TARGET_BLOCKS: u32 = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The state of the search by key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeySearchProgress {
    /// The slots below this one have been searched.
    pub searched_slot_count: Slot,
    /// The slots to search.
    pub slot_count: Slot,
    /// The outputs that have been found, by earlier commands too.
    pub found_count: usize,
    /// The total of those whose sweep has not confirmed.
    pub pending_sat: u64,
    /// The total of those that are worth less than their fee.
    pub abandoned_sat: u64,
    /// The open channels whose opening no device saw certified. Only their peers can close them.
    pub uncertified_count: usize,
    /// The other uncertified openings without a found close. Their funding may still confirm.
    pub unfunded_count: usize,
}

impl KeySearchProgress {
    /// Tells whether every slot has been searched, and no sweep is due.
    pub fn is_idle(&self) -> bool {
        self.searched_slot_count == self.slot_count && self.pending_sat == 0
    }
}

pub(super) struct KeySearch<'a> {
    recovery: &'a Recovery,
    client: &'a Client,
    rpc: &'a RpcClient,
    devices: DeviceSet,
    /// The resolver sweeps these.
    recorded_slots: BTreeSet<Slot>,
    slot_count: Slot,
    /// The `slot_count` once the search has found a channel that the devices do not know.
    max_slot_count: Slot,
    cache: KeyCache,
    /// Compressed, by slot.
    payment_basepoints: Vec<[u8; 33]>,
    scripts: HashMap<ScriptBuf, (Slot, CommitmentFormat)>,
    /// The scripts of the last batch, until the UTXO set has been searched for them.
    unscanned_scripts: Vec<ScriptBuf>,
    /// The blocks that have been searched, by height.
    block_hashes: BTreeMap<u32, BlockHash>,
    /// Swept outputs stay, because a reorganization can undo a sweep. So do those of `recorded_slots`,
    /// because a later command may lack their records.
    balances: BTreeMap<OutPoint, RemoteBalance>,
}

impl<'a> KeySearch<'a> {
    pub fn new(recovery: &'a Recovery, slot_counts: RangeInclusive<Slot>) -> Self {
        Self {
            recovery,
            client: &recovery.client,
            rpc: recovery.chain_tracker.get_rpc(),
            devices: recovery.devices,
            recorded_slots: (recovery.iter_channels().map(|(state, _)| state.slot)).collect(),
            slot_count: *slot_counts.start(),
            max_slot_count: *slot_counts.end(),
            cache: KeyCache {
                directory: recovery.data_directory.clone(),
                source: (*recovery.cluster().id(), recovery.devices),
            },
            payment_basepoints: Vec::new(),
            scripts: HashMap::new(),
            unscanned_scripts: Vec::new(),
            block_hashes: BTreeMap::new(),
            balances: BTreeMap::new(),
        }
    }

    /// Searches and sweeps until the future is dropped. `progress` is `None` after a failed pass.
    pub async fn run(mut self, progress: watch::Sender<Option<KeySearchProgress>>) -> Infallible {
        if self.slot_count == 0 {
            progress.send_replace(Some(KeySearchProgress::default()));
            return std::future::pending().await;
        }
        if let Err(error) = self.resume_search().await {
            tracing::warn!(%error, "cannot continue the earlier search by key; repeating it");
            self = Self::new(self.recovery, self.slot_count..=self.max_slot_count);
        }
        let (mut finished_tip, mut last_error) = (None, None);
        loop {
            let pass = async {
                let tip = self.rpc.get_tip().await?;
                if finished_tip != Some(tip.hash) {
                    let current = self.run_pass().await?;
                    finished_tip =
                        (current.searched_slot_count == self.slot_count).then_some(tip.hash);
                    progress.send_replace(Some(current));
                }
                Ok::<_, AdminError>(())
            };
            let error = pass.await.err().map(|error| error.to_string());
            if let Some(error) = &error {
                progress.send_replace(None);
                finished_tip = None;
                if last_error.as_ref() != Some(error) {
                    tracing::warn!(error, "the search by key has failed; retrying");
                }
            }
            tokio::time::sleep(error.as_ref().map_or(POLL_INTERVAL, |_| RETRY_INTERVAL)).await;
            last_error = error;
        }
    }

    /// Restores the results of an earlier command, and searches the blocks since.
    async fn resume_search(&mut self) -> Result<(), AdminError> {
        let Some(cursor) = self.cache.read_cursor().await else {
            return Ok(());
        };
        let tip = self.rpc.get_tip().await?;
        let oldest_height = tip.height.saturating_sub(MAX_RESUMED_BLOCK_COUNT);
        if cursor.block_hashes.range(oldest_height..).next().is_none() {
            return Ok(());
        }
        (cursor.balances.into_iter()).for_each(|balance| self.insert_balance(balance));
        let slot_count = self.slot_count.min(cursor.slot_count);
        while (self.payment_basepoints.len() as Slot) < slot_count {
            self.add_next_batch(slot_count).await?;
        }
        let block_hashes = cursor.block_hashes.into_iter();
        (self.block_hashes).extend(block_hashes.map(|(height, hash)| (height, hash.0)));
        self.search_blocks(&tip).await
    }

    /// Requires that the UTXO set has been searched for all scripts.
    async fn store_cursor(&self) {
        let block_hashes = self.block_hashes.iter().rev().take(STORED_BLOCK_COUNT);
        let cursor = SearchCursor {
            slot_count: self.payment_basepoints.len() as Slot,
            block_hashes: (block_hashes.map(|(height, hash)| (*height, Consensus(*hash))))
                .collect(),
            balances: self.balances.values().cloned().collect(),
        };
        self.cache.write_cursor(cursor).await;
    }

    async fn run_pass(&mut self) -> Result<KeySearchProgress, AdminError> {
        // Before the tip is read, so that the searched blocks have the close of each omitted opening.
        let openings = self.recovery.find_openings().await?;
        let statuses =
            BTreeMap::from_iter(openings.iter().map(|(state, status)| (state.slot, *status)));
        // In this order, the UTXO set has what the searched blocks pay to the new scripts.
        self.search_blocks(&self.rpc.get_tip().await?).await?;
        if self.unscanned_scripts.is_empty() {
            self.add_next_batch(0).await?;
        }
        if !self.unscanned_scripts.is_empty() {
            for (outpoint, output) in self
                .rpc
                .find_unspent_outputs(&self.unscanned_scripts)
                .await?
            {
                self.add_output(outpoint, &output)?;
            }
            self.unscanned_scripts.clear();
        }
        self.store_cursor().await;
        let unfunded_count = (self.recovery.iter_pending_openings())
            .filter(|record| {
                matches!(
                    statuses.get(&record.slot),
                    None | Some(FundingStatus::Unconfirmed)
                )
            })
            .filter(|record| {
                self.balances
                    .values()
                    .all(|balance| balance.slot != record.slot)
            })
            .count();
        Ok(KeySearchProgress {
            uncertified_count: (statuses.values())
                .filter(|status| **status == FundingStatus::Open)
                .count(),
            unfunded_count,
            ..self.sweep_balances().await?
        })
    }

    /// Searches the blocks from `tip` back to one that was searched, or that precedes the search.
    async fn search_blocks(&mut self, tip: &ChainTip) -> Result<(), AdminError> {
        let first_height = *self.block_hashes.keys().next().unwrap_or(
            &tip.height
                .saturating_sub(self.recovery.limits.get_limits().confirmation_depth),
        );
        let (mut hash, mut searched) = (tip.hash, Vec::new());
        for height in (first_height..=tip.height).rev() {
            if self.block_hashes.get(&height) == Some(&hash) {
                break;
            }
            let block = self.rpc.get_block(hash).await?;
            for transaction in &block.txdata {
                let txid = transaction.compute_txid();
                for (vout, output) in (0..).zip(&transaction.output) {
                    self.add_output(OutPoint::new(txid, vout), output)?;
                }
            }
            searched.push((height, hash));
            hash = block.header.prev_blockhash;
        }
        self.block_hashes.extend(searched);
        Ok(())
    }

    fn add_output(&mut self, outpoint: OutPoint, output: &TxOut) -> Result<(), AdminError> {
        if let Some(&(slot, format)) = self.scripts.get(&output.script_pubkey) {
            let balance = RemoteBalance {
                slot,
                payment_basepoint: Point::from_compressed(&self.payment_basepoints[slot as usize])
                    .map_err(build_refusal)?,
                format,
                outpoint,
                value_sat: output.value.to_sat(),
            };
            self.insert_balance(balance);
        }
        Ok(())
    }

    fn insert_balance(&mut self, balance: RemoteBalance) {
        if !self.recorded_slots.contains(&balance.slot) {
            self.slot_count = self.max_slot_count;
        }
        self.balances.insert(balance.outpoint, balance);
    }

    /// The UTXO set has already been searched for the slots below `scanned_slot_count`.
    async fn add_next_batch(&mut self, scanned_slot_count: Slot) -> Result<(), AdminError> {
        let start = self.payment_basepoints.len() as Slot;
        let batch_slot_count = match start {
            0 => FIRST_BATCH_SLOT_COUNT,
            _ => MAX_BATCH_SCRIPT_COUNT / CommitmentFormat::ALL.len() as Slot,
        };
        let end = self.slot_count.min(start.saturating_add(batch_slot_count));
        if start == end {
            return Ok(());
        }
        let keys = match self.cache.read_batch(start).await {
            Some(keys) if keys.len() >= (start..end).len() => keys,
            _ => {
                (self
                    .cache
                    .write_batch(start, self.derive_batch(start..end).await?))
                .await
            }
        };
        for (slot, keys) in (start..end).zip(keys) {
            self.payment_basepoints.push(keys.payment_basepoint);
            for (Consensus(script), format) in keys.scripts.into_iter().zip(CommitmentFormat::ALL) {
                if slot >= scanned_slot_count {
                    self.unscanned_scripts.push(script.clone());
                }
                self.scripts.insert(script, (slot, format));
            }
        }
        Ok(())
    }

    async fn derive_batch(&self, slots: Range<Slot>) -> Result<Vec<SlotKeys>, AdminError> {
        let end = slots.end;
        let pages = slots.step_by(MAX_PAYMENT_POINT_COUNT as usize);
        let pages: Vec<_> = stream::iter(pages)
            .map(|first| {
                self.derive_keys(first..end.min(first.saturating_add(MAX_PAYMENT_POINT_COUNT)))
            })
            .buffered(CONCURRENT_REQUEST_COUNT)
            .try_collect()
            .await?;
        Ok(pages.into_iter().flatten().collect())
    }

    async fn derive_keys(&self, slots: Range<Slot>) -> Result<Vec<SlotKeys>, AdminError> {
        let share_points = read_share_points(self.client, self.devices, slots.clone()).await?;
        let devices = self.devices;
        let derive_slot = move |index: usize| {
            let points = Vec::from_iter(share_points.iter().map(|points| points[index]));
            let point = interpolate_public_key(devices, &points).map_err(build_refusal)?;
            let [first, second] = CommitmentFormat::ALL.map(|format| {
                let plan = format.resolve_to_remote(point).map_err(build_refusal);
                plan.map(|plan| Consensus(plan.script_pubkey))
            });
            Ok(SlotKeys {
                payment_basepoint: point.to_compressed(),
                scripts: [first?, second?],
            })
        };
        if slots.len() <= MAX_INLINE_SLOT_COUNT {
            return (0..slots.len()).map(derive_slot).collect();
        }
        let derive_slots = move || (0..slots.len()).into_par_iter().map(derive_slot).collect();
        (tokio::task::spawn_blocking(derive_slots).await).map_err(build_refusal)?
    }

    /// Broadcasts a sweep of each unspent balance at the current feerate.
    async fn sweep_balances(&self) -> Result<KeySearchProgress, AdminError> {
        let balances = Vec::from_iter(
            (self.balances.values()).filter(|balance| !self.recorded_slots.contains(&balance.slot)),
        );
        let outpoints = Vec::from_iter(balances.iter().map(|balance| balance.outpoint));
        let outputs = self.rpc.get_unspent_outputs(&outpoints).await?;
        let feerate = self
            .rpc
            .estimate_feerate(CONFIRMATION_TARGET_BLOCKS)
            .await?;
        let mut progress = KeySearchProgress {
            searched_slot_count: self.payment_basepoints.len() as Slot,
            slot_count: self.slot_count,
            found_count: balances.len(),
            ..KeySearchProgress::default()
        };
        let mut sweeps = Vec::new();
        for (balance, _) in
            (balances.into_iter().zip(outputs)).filter(|(_, output)| output.is_some())
        {
            match self.select_fee_sat(balance, feerate)? {
                Some(fee_sat) => {
                    progress.pending_sat += balance.value_sat;
                    sweeps.push(self.send_sweep(balance, fee_sat));
                }
                None => progress.abandoned_sat += balance.value_sat,
            }
        }
        let sweeps = stream::iter(sweeps).buffer_unordered(CONCURRENT_SWEEP_COUNT);
        Result::<(), _>::from_iter(sweeps.collect::<Vec<_>>().await)?;
        Ok(progress)
    }

    /// Returns `None` if the fee would leave only dust.
    fn select_fee_sat(
        &self,
        balance: &RemoteBalance,
        feerate: FeeRate,
    ) -> Result<Option<u64>, AdminError> {
        let weight = balance.compute_weight().map_err(build_refusal)?;
        let fee_sat = feerate
            .to_sat_per_kwu()
            .saturating_mul(weight)
            .div_ceil(1000);
        let max_fee_sat = (balance.compute_max_fee_sat(&self.recovery.limits.get_limits()))
            .map_err(build_refusal)?;
        let dust_sat = self
            .client
            .cluster()
            .wallet_script()
            .minimal_non_dust()
            .to_sat();
        Ok((balance.value_sat >= fee_sat + dust_sat).then_some(fee_sat.min(max_fee_sat)))
    }

    async fn send_sweep(&self, balance: &RemoteBalance, fee_sat: u64) -> Result<(), AdminError> {
        let transaction = sign_sweep(self.client, self.devices, balance, fee_sat).await?;
        let result = self.rpc.send_transaction(&transaction).await;
        // An earlier sweep stays in the mempool unless the feerate has risen enough to replace it.
        if result.is_err() && self.rpc.get_mempool_spenders(&[balance.outpoint]).await? != [None] {
            return Ok(());
        }
        Ok(result?)
    }
}
