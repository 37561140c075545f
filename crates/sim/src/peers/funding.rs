//! Funds the peers' channels from the faucet in batches, and reports confirmations.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{TxOut, Txid};
use lnquorum_chain::RpcError;
use lnquorum_channel::wire::ChannelId;
use tokio::sync::mpsc;

use super::Shared;
use super::peer::Input;

/// Requests are batched, and confirmations are polled, at this interval.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What a peer asks of the ledger.
pub(super) enum FundingRequest {
    /// Answered with [`Input::Funded`].
    Fund {
        peer_index: u32,
        temporary_id: ChannelId,
        output: TxOut,
    },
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
    let mut watchers: HashMap<Txid, Vec<Watcher>> = HashMap::new();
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
                FundingRequest::Watch { txid, watcher } => {
                    watchers.entry(txid).or_default().push(watcher)
                }
            }
        }
        if !outputs.is_empty() {
            let result = shared.config.ledger.fund(&outputs).await;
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
        if !watchers.is_empty()
            && let Err(error) = report_confirmations(&mut watchers, &shared).await
        {
            tracing::warn!(%error, "cannot check funding confirmations");
        }
    }
}

async fn report_confirmations(
    watchers: &mut HashMap<Txid, Vec<Watcher>>,
    shared: &Shared,
) -> Result<(), RpcError> {
    let rpc = shared.config.ledger.get_rpc();
    let txids: Vec<Txid> = watchers.keys().copied().collect();
    let heights = rpc.get_confirmation_heights(&txids).await?;
    let tip_height = rpc.get_tip().await?.height;
    for (txid, height) in heights {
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
