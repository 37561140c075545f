//! The index on disk, so that a restart repeats neither the wallet scan nor a rescan. Everything in
//! it can be recomputed, so a missing, damaged or unwritable file costs only time.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bitcoin::{Amount, BlockHash, Transaction};
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_protocol::chain_sync::Consensus;
use lnquorum_storage::{read_snapshot, write_snapshot};
use tokio::time::Instant;

use crate::{
    ChainTrackerConfig, SearchStage,
    index::{Entry, Index, WalletEntry},
    methods::check_height,
    replay::Replay,
    rescan::Job,
    state::{Search, Shared},
};

const FORMAT_VERSION: i64 = 1;
const MIN_STORE_INTERVAL: Duration = Duration::from_secs(2);
/// The interval is at least this many times the duration of a write.
const STORE_INTERVAL_FACTOR: u32 = 50;
/// Each write replaces the whole file. So a small change waits this long for each entry beyond a small index, about
/// half an hour with 100,000 channels, or for this many blocks.
const MIN_INTERVAL_PER_ENTRY: Duration = Duration::from_millis(20);
const SMALL_ENTRY_COUNT: usize = 2048;
const MAX_UNSTORED_BLOCK_COUNT: u32 = 72;

type StoredOutPoint = Consensus<bitcoin::OutPoint>;

#[derive(BorshSerialize, BorshDeserialize)]
struct Snapshot {
    scope: Scope,
    height: u32,
    hashes: Vec<Consensus<BlockHash>>,
    wallet_scan_height: Option<u32>,
    index: StoredIndex,
    /// Each with its creation height, if it is known to be spent.
    searches: Vec<(StoredOutPoint, Option<u32>)>,
    /// The jobs of each window.
    jobs: Vec<Vec<StoredJob>>,
    /// The indexes of formats 1 to 5 end before this.
    #[borsh(deserialize_with = "read_appended_heights")]
    min_funding_heights: Vec<(StoredOutPoint, u32)>,
}

/// The settings that the contents depend on.
#[derive(BorshSerialize, BorshDeserialize, PartialEq)]
struct Scope {
    chain_hash: Option<[u8; 32]>,
    wallet_scripts: Vec<Vec<u8>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredJob {
    targets: Vec<StoredOutPoint>,
    first_height: u32,
    next_height: u32,
    parent_hash: Option<Consensus<BlockHash>>,
    index: StoredIndex,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredIndex {
    /// Each spending transaction once, however many entries it spends.
    transactions: Vec<Consensus<Transaction>>,
    entries: Vec<StoredEntry>,
    wallet: Vec<StoredWalletEntry>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredEntry {
    outpoint: StoredOutPoint,
    level: u8,
    is_coinbase: bool,
    output: Option<(Consensus<bitcoin::TxOut>, u32)>,
    /// An index in `transactions`, and a height.
    spend: Option<(usize, u32)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct StoredWalletEntry {
    outpoint: StoredOutPoint,
    script_index: usize,
    value_sat: u64,
    height: u32,
    spend_height: Option<u32>,
    is_coinbase: bool,
}

/// Tells one state of the index from another.
#[derive(PartialEq)]
struct Version {
    tip_hash: Option<BlockHash>,
    height: u32,
    /// Watched outputs and wallet outputs.
    entry_count: usize,
    /// The progress of the wallet scan and of the rescans, which is costly to repeat.
    scan_progress: (Option<u32>, u64),
    search_count: usize,
}

impl Version {
    fn read(shared: &Shared) -> Self {
        let state = shared.state.read();
        let remaining_block_count = shared.rescans.summarize(&state).remaining_block_count;
        Self {
            tip_hash: state.get_tip_hash(),
            height: state.height,
            entry_count: state.index.entries.len() + state.index.wallet.len(),
            scan_progress: (state.wallet_scan_height, remaining_block_count),
            search_count: state.searches.len(),
        }
    }

    /// Tells whether a start from `stored` would reach this version with a few blocks and look-ups.
    fn is_close_to(&self, stored: &Self) -> bool {
        let changed_count = self.entry_count.abs_diff(stored.entry_count)
            + self.search_count.abs_diff(stored.search_count);
        self.scan_progress == stored.scan_progress
            && self.height.abs_diff(stored.height) < MAX_UNSTORED_BLOCK_COUNT
            && changed_count <= stored.entry_count / 8
    }
}

/// Stores the index after its changes, until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    if shared.config.index_path.is_none() {
        return;
    }
    let (mut stored_version, mut interval) = (Version::read(shared), MIN_STORE_INTERVAL);
    let (mut is_failing, mut due_at) = (false, Instant::now());
    loop {
        tokio::time::sleep(interval).await;
        let (version, start) = (Version::read(shared), Instant::now());
        if version == stored_version || start < due_at && version.is_close_to(&stored_version) {
            continue;
        }
        match store_snapshot(shared).await {
            Ok(()) => {
                due_at = start
                    + MIN_INTERVAL_PER_ENTRY
                        * version.entry_count.saturating_sub(SMALL_ENTRY_COUNT) as u32;
                (stored_version, is_failing) = (version, false);
            }
            Err(_) if std::mem::replace(&mut is_failing, true) => {}
            Err(error) => tracing::warn!(%error, "cannot store the ledger index; retrying"),
        }
        interval = MIN_STORE_INTERVAL.max(start.elapsed() * STORE_INTERVAL_FACTOR);
    }
}

/// Replaces the stored index, if there is a file for it.
pub(crate) async fn store_snapshot(shared: &Shared) -> io::Result<()> {
    let Some(path) = shared.config.index_path.clone() else {
        return Ok(());
    };
    let guard = shared.snapshot_lock.clone().lock_owned().await;
    let state = shared.state.read().clone();
    let jobs = (shared.rescans.windows.each_ref()).map(|window| window.lock().jobs.clone());
    let scope = Scope::new(&shared.config);
    let write = move || {
        let _guard = guard;
        let encode_search = |(outpoint, search): (_, Search)| match search.stage {
            SearchStage::Spent { creation_height } => (Consensus(outpoint), Some(creation_height)),
            _ => (Consensus(outpoint), None),
        };
        let snapshot = Snapshot {
            scope,
            height: state.height,
            hashes: state.hashes.into_iter().map(Consensus).collect(),
            wallet_scan_height: state.wallet_scan_height,
            index: state.index.into(),
            min_funding_heights: Vec::from_iter(
                (state.min_funding_heights.into_iter())
                    .map(|(outpoint, height)| (Consensus(outpoint), height)),
            ),
            searches: state.searches.into_iter().map(encode_search).collect(),
            jobs: (jobs.map(|jobs| jobs.into_iter().map(StoredJob::from).collect())).into(),
        };
        write_snapshot(&path, FORMAT_VERSION, &snapshot).map_err(io::Error::other)
    };
    tokio::task::spawn_blocking(write).await?
}

/// Fills a new `shared` from the stored index, if that is usable.
pub(crate) fn load_snapshot(shared: &Shared) {
    let Some(path) = &shared.config.index_path else {
        return;
    };
    let scope = Scope::new(&shared.config);
    let snapshot = match read_snapshot::<Snapshot>(path, FORMAT_VERSION) {
        Ok(Some(snapshot)) if scope.extends(&snapshot.scope) => snapshot,
        Ok(_) => return,
        Err(error) => return tracing::warn!(%error, "cannot read the ledger index; rebuilding it"),
    };
    if !snapshot.is_consistent() {
        return tracing::warn!(?path, "the ledger index is inconsistent; rebuilding it");
    }
    let mut state = shared.state.write();
    state.height = snapshot.height;
    state.hashes = snapshot.hashes.into_iter().map(|hash| hash.0).collect();
    // An added script needs a scan. The rest is kept, because a pruned ledger cannot supply it again.
    state.wallet_scan_height = (snapshot.wallet_scan_height).filter(|_| snapshot.scope == scope);
    state.index = snapshot.index.into();
    (state.min_funding_heights).extend(
        (snapshot.min_funding_heights.into_iter()).map(|(outpoint, height)| (outpoint.0, height)),
    );
    state.index.update_balances(snapshot.height);
    // Format 3 could end a search before the index had all descendants of its outpoint.
    for outpoint in state.index.spent_roots.clone() {
        if !state.index.has_history(&outpoint) {
            state.searches.insert(outpoint, Search::default());
        }
    }
    for (outpoint, creation_height) in snapshot.searches {
        let stage = creation_height.map_or(SearchStage::Pending, |creation_height| {
            SearchStage::Spent { creation_height }
        });
        let is_queued = false;
        state
            .searches
            .insert(outpoint.0, Search { stage, is_queued });
    }
    for (window, jobs) in shared.rescans.windows.iter().zip(snapshot.jobs) {
        for job in jobs.into_iter().map(Job::from) {
            for outpoint in &job.targets {
                (state.searches.entry(*outpoint)).and_modify(|search| search.is_queued = true);
            }
            window.lock().jobs.push_back(job);
        }
    }
    shared.rescans.queue_searches(&mut state);
}

impl Snapshot {
    /// Tells whether the height and every index of a transaction or a script are in range.
    fn is_consistent(&self) -> bool {
        let script_count = self.scope.wallet_scripts.len();
        let is_in_range = |index: &StoredIndex| {
            let mut spends = index.entries.iter().filter_map(|entry| entry.spend);
            spends.all(|(position, _)| position < index.transactions.len())
                && (index.wallet.iter()).all(|entry| entry.script_index < script_count)
        };
        check_height(self.height).is_ok()
            && is_in_range(&self.index)
            && (self.jobs.iter().flatten()).all(|job| is_in_range(&job.index))
    }
}

impl Scope {
    fn new(config: &ChainTrackerConfig) -> Self {
        let scripts = config.wallet_scripts.iter();
        Self {
            chain_hash: config.chain_hash,
            wallet_scripts: scripts.map(|script| script.to_bytes()).collect(),
        }
    }

    /// Tells whether `stored` has the same network, and a prefix of the scripts.
    fn extends(&self, stored: &Self) -> bool {
        self.chain_hash == stored.chain_hash
            && self.wallet_scripts.starts_with(&stored.wallet_scripts)
    }
}

impl From<Job> for StoredJob {
    fn from(job: Job) -> Self {
        Self {
            targets: job.targets.into_iter().map(Consensus).collect(),
            first_height: job.first_height,
            next_height: job.replay.next_height,
            parent_hash: job.replay.parent_hash.map(Consensus),
            index: job.replay.index.into(),
        }
    }
}

impl From<StoredJob> for Job {
    fn from(job: StoredJob) -> Self {
        Self {
            targets: job.targets.into_iter().map(|target| target.0).collect(),
            first_height: job.first_height,
            replay: Replay {
                index: job.index.into(),
                next_height: job.next_height,
                parent_hash: job.parent_hash.map(|hash| hash.0),
            },
        }
    }
}

impl From<Index> for StoredIndex {
    fn from(index: Index) -> Self {
        let (mut transactions, mut indexes) = (Vec::new(), BTreeMap::new());
        let mut store_transaction = |transaction: &Arc<Transaction>| {
            *indexes.entry(Arc::as_ptr(transaction)).or_insert_with(|| {
                transactions.push(Consensus(Transaction::clone(transaction)));
                transactions.len() - 1
            })
        };
        let entries = index.entries.iter().map(|(outpoint, entry)| StoredEntry {
            outpoint: Consensus(*outpoint),
            level: entry.level,
            is_coinbase: entry.is_coinbase,
            output: (entry.output.clone()).map(|(output, height)| (Consensus(output), height)),
            spend: (entry.spend.as_ref())
                .map(|(spend, height)| (store_transaction(spend), *height)),
        });
        let wallet = index
            .wallet
            .iter()
            .map(|(outpoint, entry)| StoredWalletEntry {
                outpoint: Consensus(*outpoint),
                script_index: entry.script_index,
                value_sat: entry.value.to_sat(),
                height: entry.height,
                spend_height: entry.spend_height,
                is_coinbase: entry.is_coinbase,
            });
        Self {
            entries: entries.collect(),
            wallet: wallet.collect(),
            transactions,
        }
    }
}

impl From<StoredIndex> for Index {
    fn from(stored: StoredIndex) -> Self {
        let transactions = Vec::from_iter(
            stored
                .transactions
                .into_iter()
                .map(|stored| Arc::new(stored.0)),
        );
        let mut index = Self::default();
        for StoredEntry {
            outpoint,
            level,
            is_coinbase,
            output,
            spend,
        } in stored.entries
        {
            if level == 0 && spend.is_some() {
                index.spent_roots.insert(outpoint.0);
            }
            let entry = Entry {
                level,
                is_coinbase,
                output: output.map(|(output, height)| (output.0, height)),
                spend: spend.map(|(position, height)| (transactions[position].clone(), height)),
            };
            index.entries.insert(outpoint.0, entry);
        }
        for stored in stored.wallet {
            let entry = WalletEntry {
                script_index: stored.script_index,
                value: Amount::from_sat(stored.value_sat),
                height: stored.height,
                spend_height: stored.spend_height,
                is_coinbase: stored.is_coinbase,
            };
            index.wallet.insert(stored.outpoint.0, entry);
        }
        index
    }
}

fn read_appended_heights(reader: &mut impl io::Read) -> io::Result<Vec<(StoredOutPoint, u32)>> {
    let mut bytes = Vec::new();
    match reader.read_to_end(&mut bytes)? {
        0 => Ok(Vec::new()),
        _ => borsh::from_slice(&bytes),
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Network, OutPoint, constants::genesis_block};

    use super::*;

    /// Returns a snapshot with one transaction and one script.
    fn build_snapshot(height: u32, transaction_index: usize, script_index: usize) -> Snapshot {
        let index = StoredIndex {
            transactions: vec![Consensus(genesis_block(Network::Regtest).txdata.remove(0))],
            entries: vec![StoredEntry {
                outpoint: Consensus(OutPoint::null()),
                level: 0,
                is_coinbase: false,
                output: None,
                spend: Some((transaction_index, 1)),
            }],
            wallet: vec![StoredWalletEntry {
                outpoint: Consensus(OutPoint::null()),
                script_index,
                value_sat: 1,
                height: 1,
                spend_height: None,
                is_coinbase: false,
            }],
        };
        Snapshot {
            scope: Scope {
                chain_hash: None,
                wallet_scripts: vec![Vec::new()],
            },
            height,
            hashes: Vec::new(),
            wallet_scan_height: None,
            index,
            searches: Vec::new(),
            jobs: Vec::new(),
            min_funding_heights: Vec::new(),
        }
    }

    #[test]
    fn value_out_of_range_is_inconsistent() {
        assert!(build_snapshot(1, 0, 0).is_consistent());
        assert!(!build_snapshot(u32::MAX, 0, 0).is_consistent());
        assert!(!build_snapshot(1, 1, 0).is_consistent());
        assert!(!build_snapshot(1, 0, 1).is_consistent());
    }
}
