//! `channel open --batch`: funds those of the listed channels that do not exist yet.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bitcoin::{Amount, FeeRate, TxOut, Txid};
use lnquorum_channel::Side;
use lnquorum_protocol::spend::MAX_FUNDED_CHANNEL_COUNT;
use tokio::time::{sleep, timeout};

use super::funder::{Outcome, fund_channels, parse_feerate};
use crate::accounting::is_known_funded;
use crate::channel::ChannelHandle;
use crate::control::{BatchOutcome, BatchRequest, ControlError, OpenRequest, OpenedChannel};
use crate::node::Node;

/// Each further attempt uses new key slots, and can wait for another peer's timeout.
const MAX_ATTEMPT_COUNT: usize = 3;
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(10);
const RESUMPTION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the outcome of each channel of `request`, in order.
pub(crate) async fn open_batch(
    node: &Arc<Node>,
    request: BatchRequest,
) -> Result<Vec<BatchOutcome>, ControlError> {
    let feerate = parse_feerate(node, request.feerate_per_kw)?;
    // A repetition must see the channels of a request that still runs, or of an earlier process.
    let _lock = node.fundings.batch_lock.lock().await;
    wait_for_resumptions(node).await?;
    let requests = Vec::from_iter(request.channels.iter().map(|channel| OpenRequest {
        peer_id: channel.peer_id,
        funding_sat: channel.funding_sat,
        push_approval: Vec::new(),
        feerate_per_kw: request.feerate_per_kw,
    }));
    let mut outcomes = match_existing_channels(node, &requests).await;
    let mut indexes =
        Vec::from_iter((0..requests.len()).filter(|&index| outcomes[index].is_none()));
    // So that the rows of offline peers do not fill the transaction.
    indexes
        .sort_by_key(|&index| (node.registry.find_connection(&requests[index].peer_id)).is_none());
    let fail_requests = |outcomes: &mut [Option<BatchOutcome>], indexes: Vec<usize>, error| {
        for index in indexes {
            outcomes[index] = Some(BatchOutcome::Failed(ControlError::clone(&error)));
        }
    };
    let excess_indexes = indexes.split_off(indexes.len().min(MAX_FUNDED_CHANNEL_COUNT));
    let error = ControlError::Unavailable(format!(
        "one transaction funds at most {MAX_FUNDED_CHANNEL_COUNT} channels; repeat the command once it has confirmed"
    ));
    fail_requests(&mut outcomes, excess_indexes, error);

    for _ in 0..MAX_ATTEMPT_COUNT {
        if indexes.is_empty() {
            break;
        }
        let attempted = Vec::from_iter(indexes.iter().map(|&index| requests[index].clone()));
        let attempt = async {
            check_funds(node, &attempted, feerate).await?;
            fund_channels(node, &attempted, feerate).await
        };
        let results = match attempt.await {
            Ok(results) => results,
            Err(error) => {
                fail_requests(&mut outcomes, mem::take(&mut indexes), error);
                break;
            }
        };
        let mut failed_peer_ids = BTreeSet::new();
        for (index, result) in mem::take(&mut indexes).into_iter().zip(results) {
            outcomes[index] = match result {
                Outcome::Finished(Ok(opened)) => Some(BatchOutcome::Funded(opened)),
                Outcome::Finished(Err(error)) => Some(BatchOutcome::Failed(error)),
                Outcome::Unsigned(error) => {
                    failed_peer_ids.insert(requests[index].peer_id);
                    Some(BatchOutcome::Failed(error))
                }
                Outcome::Aborted => {
                    indexes.push(index);
                    None
                }
            };
        }
        // Otherwise one peer could fail every attempt, each with another of its channels.
        let excluded_indexes = (indexes.extract_if(.., |index| {
            failed_peer_ids.contains(&requests[*index].peer_id)
        }))
        .collect();
        let error = ControlError::Unavailable("another channel of this peer has failed".into());
        fail_requests(&mut outcomes, excluded_indexes, error);
    }
    let error = ControlError::Unavailable(format!(
        "other channels have failed each of {MAX_ATTEMPT_COUNT} funding transactions; remove their peers from the file"
    ));
    fail_requests(&mut outcomes, indexes, error);
    Ok(outcomes.into_iter().flatten().collect())
}

async fn wait_for_resumptions(node: &Node) -> Result<(), ControlError> {
    let wait = async {
        while node.unresumed_slot_count.load(Ordering::SeqCst) > 0 {
            sleep(RESUMPTION_POLL_INTERVAL).await;
        }
    };
    timeout(RESUMPTION_TIMEOUT, wait).await.map_err(|_| {
        ControlError::Pending(
            "the node is finishing earlier openings, which may include these; repeat the command"
                .into(),
        )
    })
}

/// Assigns each channel that we fund and that is not ending to one request with its peer and capacity.
/// Funded channels come first, because a new host can list those of an abandoned funding as opening.
async fn match_existing_channels(
    node: &Node,
    requests: &[OpenRequest],
) -> Vec<Option<BatchOutcome>> {
    let get_key = |request: &OpenRequest| (request.peer_id, request.funding_sat);
    let mut existing =
        BTreeMap::from_iter((requests.iter()).map(|request| (get_key(request), VecDeque::new())));
    let mut mempool_presence = BTreeMap::new();
    for handle in node.registry.list_channels() {
        let parameters = handle.setup.context.parameters();
        if parameters.funder == Side::Local
            && !handle.is_ending()
            && let Some(outcomes) =
                existing.get_mut(&(handle.setup.peer_id, parameters.funding_sat))
        {
            outcomes.push_back(describe_channel(node, &handle, &mut mempool_presence).await);
        }
    }
    for outcomes in existing.values_mut() {
        (outcomes.make_contiguous())
            .sort_by_key(|outcome| matches!(outcome, BatchOutcome::Failed(_)));
    }
    (requests.iter())
        .map(|request| existing.get_mut(&get_key(request))?.pop_front())
        .collect()
}

/// `mempool_presence` caches whether the mempool has a funding.
async fn describe_channel(
    node: &Node,
    handle: &ChannelHandle,
    mempool_presence: &mut BTreeMap<Txid, bool>,
) -> BatchOutcome {
    let funding_txid = handle.setup.context.parameters().funding_outpoint.txid;
    let is_ready = (handle.get_state().channel.as_ref()).is_some_and(is_known_funded);
    if !is_ready && !mempool_presence.contains_key(&funding_txid) {
        let entry = (node.chain_tracker.get_rpc().get_mempool_entry(funding_txid)).await;
        mempool_presence.insert(funding_txid, entry.is_ok());
    }
    if is_ready || mempool_presence[&funding_txid] || handle.get_funding_depth(node) > 0 {
        return BatchOutcome::Existing(OpenedChannel {
            channel_id: handle.id,
            funding_txid,
        });
    }
    let reason = (handle.get_funding_error()).unwrap_or_else(|| "repeat the command".into());
    BatchOutcome::Failed(ControlError::Pending(format!(
        "the ledger lacks the funding of channel {} from an earlier request: {reason}",
        handle.id
    )))
}

/// Refuses, before any peer is asked, what the wallet or `daily_fee_limit_sat` cannot pay for.
async fn check_funds(
    node: &Node,
    requests: &[OpenRequest],
    feerate: Option<FeeRate>,
) -> Result<(), ControlError> {
    let wallet = node.onchain.get_wallet();
    let connected = (requests.iter())
        .filter(|request| node.registry.find_connection(&request.peer_id).is_some());
    let capacities_sat = Vec::from_iter(connected.map(|request| request.funding_sat));
    if capacities_sat.is_empty() {
        return Ok(());
    }
    // The wallet's script has the size of a funding output's.
    let outputs = capacities_sat.iter().map(|&funding_sat| TxOut {
        value: Amount::from_sat(funding_sat),
        script_pubkey: wallet.get_script().into(),
    });
    let plan = wallet.plan_funding(outputs.collect(), feerate).await?;
    wallet.cancel_funding(&plan);
    Ok((node.client).check_daily_fee_limit(capacities_sat, plan.fee_sat)?)
}
