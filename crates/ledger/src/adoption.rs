//! The adoption of index entries that K voters have signed, in place of blocks that a view would
//! need long to read, or that its bitcoind has pruned. `Shared::adoption` is locked before `State`,
//! and that before the light chain.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bitcoin::OutPoint;
use lnquorum_protocol::chain_sync::{BlockId, Consensus, EntryKey, EntryQuery};

use crate::index::Index;
use crate::replay::Replay;
use crate::rescan::Job;
use crate::state::{Search, SearchStage, Shared, State};

/// A light voter reads at most this many blocks without asking for entries.
const MAX_REPLAY_BLOCK_COUNT: u32 = 12;
/// How far below the tip the entries of successive queries end. A lagging signer lacks the tip, and
/// one that has just built its index lacks every block below it.
const QUERY_DEPTHS: [u32; 2] = [6, 0];
/// Signers keep the hashes of twice as many blocks.
const MAX_BLOCK_DEPTH: u32 = 144;
/// After this long without a new entry, an incomplete set is dropped for one of a later block.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_QUERY_KEY_COUNT: usize = 65_536;

/// Verified entries that the index does not have yet.
#[derive(Debug)]
pub(crate) struct Adoption {
    block: BlockId,
    entries: BTreeMap<EntryKey, Index>,
    updated_at: Duration,
}

/// Tells whether [`build_query`] may return a query.
pub(crate) fn needs_entries(shared: &Shared, state: &State) -> bool {
    is_far_behind(shared, state) || iter_long_searches(shared, state).next().is_some()
}

/// Returns the entries that would save the view from reading many blocks, or pruned ones.
pub(crate) fn build_query(shared: &Shared) -> Option<EntryQuery> {
    let (mut adoption, state) = (shared.adoption.lock(), shared.state.read());
    drop_outdated_entries(shared, &state, &mut adoption);
    let block = match &*adoption {
        Some(adoption) => adoption.block,
        None => select_block(shared, &state)?,
    };
    let mut keys = Vec::new();
    if block.height > state.height {
        keys.push(EntryKey::Accounts);
        keys.extend((state.index.list_roots().iter()).map(|root| build_key(&state, *root)));
    } else {
        keys.extend(iter_long_searches(shared, &state).map(|root| build_key(&state, root)));
    }
    keys.retain(|key| !(adoption.iter()).any(|adoption| adoption.entries.contains_key(key)));
    keys.truncate(MAX_QUERY_KEY_COUNT);
    (!keys.is_empty()).then_some(EntryQuery { block, keys })
}

/// Keeps the verified `entry` for [`apply_entries`], if the view needs it, and its `block` is the
/// current one or the first.
pub(crate) fn stage_entry(shared: &Shared, block: BlockId, key: EntryKey, entry: Index) {
    let (mut adoption, state) = (shared.adoption.lock(), shared.state.read());
    let advances_tip =
        block.height > state.height && (adoption.is_some() || is_far_behind(shared, &state));
    let is_expected = match key {
        EntryKey::Accounts => advances_tip,
        EntryKey::Funding { outpoint, .. } => {
            state.index.is_root(&outpoint.0)
                && key == build_key(&state, outpoint.0)
                && (advances_tip
                    || (block.height <= state.height
                        && has_long_search(shared, &state, &outpoint.0)))
        }
    };
    if !is_expected || (adoption.is_none() && !is_usable(shared, &state, block)) {
        return;
    }
    let updated_at = shared.rpc.get_time();
    let adoption = adoption.get_or_insert_with(|| Adoption {
        block,
        entries: BTreeMap::new(),
        updated_at,
    });
    if adoption.block == block && adoption.entries.insert(key, entry).is_none() {
        adoption.updated_at = updated_at;
    }
}

/// Adds the staged entries to the view if they suffice. Returns whether the index has a new tip.
/// Only the synchronizer may call it, because nothing else moves the tip.
pub(crate) fn apply_entries(shared: &Shared) -> bool {
    let mut adoption = shared.adoption.lock();
    if adoption.is_none() {
        return false;
    }
    let mut state = shared.state.write();
    drop_outdated_entries(shared, &state, &mut adoption);
    let is_ready = |staged: &mut Adoption| {
        staged.block.height <= state.height || covers_known_facts(&state, staged)
    };
    match adoption.take_if(is_ready) {
        Some(staged) if staged.block.height > state.height => {
            advance_index(shared, &mut state, staged)
        }
        Some(staged) => {
            queue_replays(shared, &mut state, staged);
            false
        }
        None => false,
    }
}

fn build_key(state: &State, outpoint: OutPoint) -> EntryKey {
    EntryKey::Funding {
        outpoint: Consensus(outpoint),
        min_height: state.get_min_funding_height(&outpoint),
    }
}

fn is_far_behind(shared: &Shared, state: &State) -> bool {
    (shared.light.as_ref()).is_some_and(|light| {
        light.chain.lock().headers.get_best_height() > state.height + MAX_REPLAY_BLOCK_COUNT
    })
}

fn iter_long_searches(shared: &Shared, state: &State) -> impl Iterator<Item = OutPoint> {
    (state.searches.keys().copied())
        .filter(move |outpoint| has_long_search(shared, state, outpoint))
}

fn has_long_search(shared: &Shared, state: &State, outpoint: &OutPoint) -> bool {
    let first_readable_height = match shared.light {
        Some(_) => state.height.saturating_sub(MAX_REPLAY_BLOCK_COUNT),
        None => state.prune_height,
    };
    (state.searches.get(outpoint)).is_some_and(|search| search.stage == SearchStage::Absent)
        && state.get_search_start(outpoint) < first_readable_height
}

fn select_block(shared: &Shared, state: &State) -> Option<BlockId> {
    let depth =
        QUERY_DEPTHS[shared.query_count.fetch_add(1, Ordering::Relaxed) % QUERY_DEPTHS.len()];
    if is_far_behind(shared, state) {
        let chain = shared.light.as_ref()?.chain.lock();
        return chain.find_best_header(chain.headers.get_best_height() - depth);
    }
    let heights = state.height.saturating_sub(depth)..=state.height;
    (heights.into_iter())
        .find_map(|height| Some(BlockId::new(height, state.get_block_hash(height)?)))
}

/// Tells whether `block` is a recent one of the index, or else of a light voter's best headers.
fn is_usable(shared: &Shared, state: &State, block: BlockId) -> bool {
    if block.height <= state.height {
        return state.get_block_hash(block.height) == Some(block.hash.0)
            && state.height - block.height <= MAX_BLOCK_DEPTH;
    }
    (shared.light.as_ref()).is_some_and(|light| {
        let chain = light.chain.lock();
        chain.headers.get_best_height().saturating_sub(block.height) <= MAX_BLOCK_DEPTH
            && chain.find_best_header(block.height) == Some(block)
    })
}

fn drop_outdated_entries(shared: &Shared, state: &State, adoption: &mut Option<Adoption>) {
    adoption.take_if(|staged| {
        shared.rpc.get_time().saturating_sub(staged.updated_at) > PROGRESS_TIMEOUT
            || !is_usable(shared, state, staged.block)
    });
}

/// A source that withholds some entries must not make the view forget what it knows.
fn covers_known_facts(state: &State, staged: &Adoption) -> bool {
    staged.entries.contains_key(&EntryKey::Accounts)
        && state.index.entries.iter().all(|(outpoint, entry)| {
            entry.level > 0
                || (entry.output.is_none() && entry.spend.is_none())
                || staged.entries.contains_key(&build_key(state, *outpoint))
        })
}

/// Replaces the index with the entries of a later block. Each other root gets a search.
fn advance_index(shared: &Shared, state: &mut State, mut staged: Adoption) -> bool {
    let (height, hash) = (staged.block.height, staged.block.hash.0);
    let (Some(light), Some(mut index)) =
        (&shared.light, staged.entries.remove(&EntryKey::Accounts))
    else {
        return false;
    };
    let mut chain = light.chain.lock();
    chain.mark_complete(hash);
    if chain.get_block_hash(height) != Some(hash) {
        return false;
    }
    // The index can end with orphaned or forged blocks, whose outputs and spends must not be kept.
    let common_height = (state.hashes.iter().rev().zip((0..=state.height).rev()))
        .find(|(hash, height)| chain.get_block_hash(*height) == Some(**hash))
        .map_or(0, |(_, height)| height);
    drop(chain);
    state.index.disconnect_blocks_above(common_height);
    // `height` is an upper bound for the skipped spends, and so their depth is never overstated.
    for (outpoint, mut entry) in std::mem::take(&mut state.index.wallet) {
        entry.spend_height.get_or_insert(height);
        index.wallet.entry(outpoint).or_insert(entry);
    }
    let roots = state.index.list_roots();
    for root in &roots {
        index.insert_root(*root);
    }
    state.searches.clear();
    for root in roots {
        match staged.entries.remove(&build_key(state, root)) {
            Some(entry) => index.merge(entry),
            None => drop(state.searches.insert(root, Search::default())),
        }
    }
    index.update_balances(height);
    tracing::info!(
        height,
        skipped_block_count = height - state.height,
        "adopted the ledger index of other voters"
    );
    (state.index, state.height, state.hashes) = (index, height, [hash].into());
    state.wallet_scan_height = Some(height);
    shared.lookup_wakeup.notify_one();
    true
}

/// Continues the searches for the staged outpoints after the staged block.
fn queue_replays(shared: &Shared, state: &mut State, staged: Adoption) {
    let (mut jobs, entry_count) = (BTreeMap::new(), staged.entries.len());
    tracing::info!(entry_count, "adopted index entries of other voters");
    for (key, entry) in staged.entries {
        let EntryKey::Funding {
            outpoint: Consensus(outpoint),
            min_height,
        } = key
        else {
            continue;
        };
        let Some(search) = state.searches.get_mut(&outpoint) else {
            continue;
        };
        search.is_queued = true;
        // Only an absence depends on the first block.
        let first_height = if entry.has_history(&outpoint) {
            0
        } else {
            min_height
        };
        let job = jobs.entry(first_height).or_insert_with(|| Job {
            targets: Vec::new(),
            first_height,
            replay: Replay {
                next_height: staged.block.height + 1,
                parent_hash: Some(staged.block.hash.0),
                ..Replay::default()
            },
        });
        job.targets.push(outpoint);
        job.replay.index.insert_root(outpoint);
        job.replay.index.merge(entry);
    }
    jobs.into_values()
        .for_each(|job| shared.rescans.queue_job(job));
}
