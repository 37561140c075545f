//! The watchtower: a resolver that learns about channels from the voters alone.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::Client;
use lnquorum_ledger::Follower;

use crate::{ChannelRecord, OnChain, OnChainConfig, OnChainError};

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Closes, sweeps and punishes until the future is dropped. It reads the voters' records after
/// each block, and at least once per `poll_interval`. `follower` must track both accounts.
pub async fn run_watchtower(
    client: Client,
    follower: Follower,
    poll_interval: Duration,
) -> Infallible {
    let mut ledger_changes = follower.subscribe_changes();
    let (onchain, _) = OnChain::start(
        Arc::new(client.clone()),
        follower,
        OnChainConfig::for_watchtower(),
    );
    let mut reported_channel_count = None;
    let mut is_failing = false;
    loop {
        let result = load_records(&client, &onchain).await;
        match &result {
            Ok(channel_count)
                if reported_channel_count.replace(*channel_count) != Some(*channel_count)
                    || is_failing =>
            {
                tracing::info!(channel_count, "watching channels");
            }
            Err(error) if !is_failing => {
                tracing::warn!(%error, "cannot read the voters' records; retrying")
            }
            _ => {}
        }
        is_failing = result.is_err();
        // A timeout starts the next poll too.
        let _ = tokio::time::timeout(
            if is_failing {
                RETRY_DELAY
            } else {
                poll_interval
            },
            ledger_changes.changed(),
        )
        .await;
    }
}

/// Passes every record and recorded preimage to the resolver, and returns the number of channels.
async fn load_records(client: &Client, onchain: &OnChain) -> Result<usize, OnChainError> {
    let records = client
        .list_records()
        .await?
        .into_iter()
        .filter_map(ChannelRecord::from_slot_record);
    let records: Vec<_> = records
        .filter(|record| record.state.channel.is_some())
        .collect();
    let channel_count = records.len();
    onchain.update_records(records);
    let voter_count = client.cluster().quorums().close;
    for (slot, preimages) in client.list_preimages_from(voter_count).await? {
        for preimage in preimages {
            onchain.add_preimage(slot, preimage);
        }
    }
    Ok(channel_count)
}
