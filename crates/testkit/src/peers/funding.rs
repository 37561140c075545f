//! Funds the peers' channels from the faucet in batches, and reports confirmations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::opcodes::OP_TRUE;
use bitcoin::{
    Amount, OutPoint, Script, Transaction, TxIn, TxOut, Txid, Witness, absolute, transaction,
};
use lnquorum_channel::wire::ChannelId;
use lnquorum_ledger::RpcError;
use tokio::sync::mpsc;

use super::Shared;
use super::peer::Input;

/// Requests are batched, and confirmations are polled, at this interval.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Enough for a deferred funding transaction to confirm at 200 sat/vB.
const DEFERRED_FEE: Amount = Amount::from_sat(20_000);

/// What a peer asks of the ledger.
pub(super) enum FundingRequest {
    /// Answered with [`Input::Funded`].
    Fund {
        peer_index: u32,
        temporary_id: ChannelId,
        output: TxOut,
    },
    /// The funder has `funding_signed` for this transaction.
    Broadcast(Txid),
    /// Answered with [`Input::Confirmed`].
    Watch { txid: Txid, watcher: Watcher },
}

/// A channel that waits for its funding transaction to reach `depth`.
pub(super) struct Watcher {
    pub peer_index: u32,
    pub channel_id: ChannelId,
    pub depth: u32,
}

pub(super) async fn serve_requests(
    mut requests: mpsc::Receiver<FundingRequest>,
    shared: Arc<Shared>,
) {
    let mut watchers: BTreeMap<Txid, Vec<Watcher>> = BTreeMap::new();
    let (mut deferred, mut due) = (BTreeMap::new(), Vec::new());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (mut recipients, mut outputs) = (Vec::new(), Vec::new());
        while let Ok(request) = requests.try_recv() {
            match request {
                FundingRequest::Fund {
                    peer_index,
                    temporary_id,
                    output,
                } => {
                    recipients.push((peer_index, temporary_id));
                    outputs.push(output);
                }
                FundingRequest::Broadcast(txid) => due.extend(deferred.remove(&txid)),
                FundingRequest::Watch { txid, watcher } => {
                    watchers.entry(txid).or_default().push(watcher)
                }
            }
        }
        if !outputs.is_empty() {
            let result = match shared.config.options.defers_funding {
                true => prepare_transactions(outputs, &mut deferred, &shared).await,
                false => shared.config.ledger.fund(&outputs).await,
            };
            for (index, (peer_index, temporary_id)) in recipients.into_iter().enumerate() {
                let outpoint = result
                    .as_ref()
                    .map(|outpoints| outpoints[index])
                    .map_err(Clone::clone);
                shared
                    .send_input(
                        peer_index,
                        Input::Funded {
                            temporary_id,
                            outpoint,
                        },
                    )
                    .await;
            }
        }
        for transaction in std::mem::take(&mut due) {
            let result = (shared.config.ledger.get_rpc()).send_transaction(&transaction);
            if result.await.is_err() && watchers.contains_key(&transaction.compute_txid()) {
                due.push(transaction);
            }
        }
        if !watchers.is_empty()
            && let Err(error) = report_confirmations(&mut watchers, &shared).await
        {
            tracing::warn!(%error, "cannot check funding confirmations");
        }
    }
}

/// Adds to `deferred` one unpublished transaction for each of `outputs`, and returns their outpoints.
async fn prepare_transactions(
    outputs: Vec<TxOut>,
    deferred: &mut BTreeMap<Txid, Transaction>,
    shared: &Shared,
) -> Result<Vec<OutPoint>, RpcError> {
    let script = [OP_TRUE.to_u8()];
    let build_source = |output: &TxOut| TxOut {
        value: output.value + DEFERRED_FEE,
        script_pubkey: Script::from_bytes(&script).to_p2wsh(),
    };
    let sources = Vec::from_iter(outputs.iter().map(build_source));
    let outpoints = shared.config.ledger.fund(&sources).await?;
    let defer_transaction = |(previous_output, output)| {
        let transaction = Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn {
                previous_output,
                witness: Witness::from_slice(&[script]),
                ..TxIn::default()
            }],
            output: vec![output],
        };
        let txid = transaction.compute_txid();
        deferred.insert(txid, transaction);
        OutPoint::new(txid, 0)
    };
    Ok(outpoints
        .into_iter()
        .zip(outputs)
        .map(defer_transaction)
        .collect())
}

async fn report_confirmations(
    watchers: &mut BTreeMap<Txid, Vec<Watcher>>,
    shared: &Shared,
) -> Result<(), RpcError> {
    let rpc = shared.config.ledger.get_rpc();
    let txids: Vec<Txid> = watchers.keys().copied().collect();
    // The peers work with a ledger without `txindex`.
    let params = Vec::from_iter(txids.iter().map(|txid| serde_json::json!([txid])));
    let heights = rpc.call_batch::<Option<u32>>("simgetheight", &params).await;
    let tip_height = rpc.get_tip().await?.height;
    for (txid, height) in txids.into_iter().zip(heights) {
        let Some(height) = height? else {
            continue;
        };
        let depth = (tip_height + 1).saturating_sub(height);
        let (confirmed, waiting): (Vec<_>, Vec<_>) = watchers
            .remove(&txid)
            .into_iter()
            .flatten()
            .partition(|watcher| watcher.depth <= depth);
        for Watcher {
            peer_index,
            channel_id,
            ..
        } in confirmed
        {
            shared
                .send_input(peer_index, Input::Confirmed(channel_id))
                .await;
        }
        if !waiting.is_empty() {
            watchers.insert(txid, waiting);
        }
    }
    Ok(())
}
