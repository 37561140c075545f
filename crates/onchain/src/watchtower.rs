//! The watchtower: a resolver that learns about channels from the voters alone.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::Client;
use lnquorum_ledger::{Follower, LedgerView};
use lnquorum_protocol::WatchtowerPass;
use tokio::sync::watch;

use crate::budget_file::BudgetFile;
use crate::shares::ShareDemands;
use crate::{ChannelRecord, OnChain, OnChainConfig, OnChainError};

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Closes, sweeps and punishes until the future is dropped. It reads the voters' records after
/// each block, and at least once per `poll_interval`. `follower` must track both accounts.
/// With a `data_directory`, the fee budget survives a restart.
pub async fn run_watchtower(
    client: Client,
    follower: Follower,
    poll_interval: Duration,
    data_directory: Option<&Path>,
) -> Infallible {
    let (onchain, _) = OnChain::start(
        Arc::new(client.clone()),
        follower,
        OnChainConfig::for_watchtower(),
    );
    let budget_file = match data_directory {
        Some(directory) => {
            Some(BudgetFile::load_budget(directory, &onchain.get_wallet().fee_budget).await)
        }
        None => None,
    };
    let (loaded_height, receiver) = watch::channel(0);
    tokio::select! {
        biased;
        never = poll_records(&client, &onchain, poll_interval, &loaded_height) => never,
        never = report_passes(&client, &onchain, receiver, budget_file) => never,
    }
}

/// Reports a pass once the resolver has acted on the records that were read at `loaded_height`.
/// It runs beside [`poll_records`], so that a slow channel does not delay the next read.
async fn report_passes(
    client: &Client,
    onchain: &OnChain,
    mut loaded_height: watch::Receiver<u32>,
    mut budget_file: Option<BudgetFile>,
) -> Infallible {
    loop {
        // The caller owns the sender, so the wait cannot fail.
        let _ = loaded_height.changed().await;
        let height = *loaded_height.borrow_and_update();
        let failing_channel_count = onchain.scheduler.resolve_closing_channels().await;
        if let Some(file) = &mut budget_file {
            file.store_budget(&onchain.get_wallet().fee_budget).await;
        }
        client.report_watchtower_pass(WatchtowerPass {
            height,
            completed_at_ms: client.get_time().as_millis() as u64,
            failing_channel_count,
        });
    }
}

/// Publishes in `loaded_height` the height of the ledger view before each complete read.
async fn poll_records(
    client: &Client,
    onchain: &OnChain,
    poll_interval: Duration,
    loaded_height: &watch::Sender<u32>,
) -> Infallible {
    let follower = &onchain.scheduler.follower;
    let mut ledger_changes = follower.subscribe_changes();
    let mut reported_channel_count = None;
    let mut is_failing = false;
    loop {
        // Without the outputs of the fee reserve, a watchtower can pay for no claim.
        let height = (follower.get_height()).filter(|_| follower.is_balance_known());
        let result = load_records(client, onchain).await;
        if let (Some(height), Ok(_)) = (height, &result) {
            loaded_height.send_replace(height);
        }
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
    let (records, scheduler) = (client.list_records().await?, &onchain.scheduler);
    let demands =
        ShareDemands::from_records(&records, &scheduler.follower, &client.get_settings().limits);
    scheduler.wallet.fee_budget.update_shares(&demands).await;
    let records = records
        .into_iter()
        .filter_map(ChannelRecord::from_slot_record);
    let records: Vec<_> = records
        .filter(|record| record.state.channel.is_some())
        .collect();
    let channel_count = records.len();
    onchain.update_records(records);
    onchain.load_preimages(client).await?;
    Ok(channel_count)
}
