//! The task that asks the server about newly watched outpoints. Each outpoint has its own outcome,
//! and an error leaves it unknown: a rescan then searches the blocks while the calls are retried.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bitcoin::{OutPoint, Txid};
use tokio::time::Instant;

use crate::{
    RpcError, SearchStage, UnspentOutput,
    state::{Shared, State, record_error},
};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Serves the searches until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    let mut retry_time = Instant::now();
    loop {
        // Retries keep their own schedule, so new outpoints neither multiply nor postpone them.
        drop(tokio::time::timeout_at(retry_time, shared.lookup_wakeup.notified()).await);
        let is_retry = Instant::now() >= retry_time;
        if is_retry {
            retry_time = Instant::now() + RETRY_INTERVAL;
        }
        let is_due = |stage| match stage {
            SearchStage::Pending => true,
            SearchStage::Failed | SearchStage::Absent => is_retry,
            SearchStage::Spent { .. } => false,
        };
        let outpoints: Vec<_> = (shared.state.read().searches.iter())
            .filter(|(_, search)| is_due(search.stage))
            .map(|(outpoint, _)| *outpoint)
            .collect();
        if outpoints.is_empty() {
            continue;
        }
        if shared.light.is_some() {
            queue_replays(shared);
            continue;
        }
        let error = look_up_outpoints(shared, &outpoints).await.err();
        if is_retry || error.is_some() {
            let last_error = &mut shared.state.write().lookup_error;
            record_error(last_error, error.map(Into::into), "a ledger look-up");
        }
        shared.announce_progress();
    }
}

/// A light voter has no UTXO set, so only blocks end its searches.
fn queue_replays(shared: &Shared) {
    let mut state = shared.state.write();
    for search in state.searches.values_mut() {
        search.stage = SearchStage::Absent;
    }
    let mut outpoints = Vec::from_iter(state.searches.keys().copied());
    // The index has yet to apply every block that can have these.
    outpoints.retain(|outpoint| state.get_search_start(outpoint) > state.height);
    for outpoint in &outpoints {
        state.searches.remove(outpoint);
    }
    shared.rescans.queue_searches(&mut state);
    shared.announce_progress();
}

/// Records every answer, and returns one of the errors.
async fn look_up_outpoints(shared: &Shared, outpoints: &[OutPoint]) -> Result<(), RpcError> {
    let generation = shared.wait_until_current().await;
    let answers = shared.rpc.query_unspent_outputs(outpoints).await;
    let mut result = Ok(());
    let mut absent_outpoints = BTreeMap::new();
    apply_answers(shared, generation, |state| {
        for (outpoint, answer) in outpoints.iter().zip(answers) {
            match answer {
                Ok(Some(unspent)) => record_unspent_output(state, outpoint, unspent),
                Ok(None) => drop(absent_outpoints.insert(*outpoint, SearchStage::Absent)),
                Err(error) => {
                    absent_outpoints.insert(*outpoint, SearchStage::Failed);
                    result = Err(error);
                }
            }
        }
    })
    .await;
    if absent_outpoints.is_empty() {
        return result;
    }
    let txids = BTreeSet::from_iter(absent_outpoints.keys().map(|outpoint| outpoint.txid));
    let txids = Vec::from_iter(txids);
    let heights = shared.rpc.query_confirmation_heights(&txids).await;
    let heights: BTreeMap<Txid, _> = txids.into_iter().zip(heights).collect();
    apply_answers(shared, generation, |state| {
        for (outpoint, stage) in absent_outpoints {
            let Some(search) = state.searches.get_mut(&outpoint) else {
                continue;
            };
            search.stage = stage;
            match heights[&outpoint.txid].clone() {
                // The index has had the outpoint since before the call, so it sees a confirmation.
                Ok(None) => {
                    state.searches.remove(&outpoint);
                    state.min_funding_heights.insert(outpoint, 0);
                }
                Ok(Some(creation_height)) if stage == SearchStage::Absent => {
                    search.stage = SearchStage::Spent { creation_height }
                }
                Ok(Some(_)) => {}
                Err(error) if error.is_missing_index() => {}
                Err(error) => result = Err(error),
            }
        }
        shared.rescans.queue_searches(state);
    })
    .await;
    result
}

/// Calls `apply` once the index has every block that the answers can refer to, unless they may
/// come from another chain.
async fn apply_answers(shared: &Shared, generation: u64, apply: impl FnOnce(&mut State)) {
    shared.wait_until_current().await;
    let mut state = shared.state.write();
    if state.generation != generation {
        return shared.lookup_wakeup.notify_one();
    }
    let list_stages =
        |state: &State| Vec::from_iter(state.searches.values().map(|search| search.stage));
    let stages = list_stages(&state);
    apply(&mut state);
    if list_stages(&state) != stages {
        shared.announce_change();
    }
}

fn record_unspent_output(state: &mut State, outpoint: &OutPoint, unspent: UnspentOutput) {
    let age = (state.hashes.iter().rev()).position(|hash| *hash == unspent.tip_hash);
    let height = age
        .and_then(|age| (state.height + 1).checked_sub((age as u32).checked_add(unspent.depth)?));
    // Without a height, the answer is from a block that was disconnected since, and is retried.
    if let (Some(height), Some(entry)) = (height, state.index.entries.get_mut(outpoint)) {
        (entry.output, entry.is_coinbase) = (Some((unspent.output, height)), unspent.is_coinbase);
        state.searches.remove(outpoint);
    }
}
