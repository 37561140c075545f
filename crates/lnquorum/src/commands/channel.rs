//! `lnquorum channel`: opens, lists and closes the channels of a running node.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_node::control::{
    ChannelPhase, ChannelSummary, ControlClient, ControlError, OpenRequest, OpenedChannel, Request,
};
use lnquorum_protocol::check_expiry;
use lnquorum_setup::get_unix_time_s;

use super::channel_selector::ChannelSelector;
use super::node_control::{NodeDirectory, parse_hex};

/// `channel close` waits at least this long for a starting node, whatever `--timeout-s` is.
const MIN_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Open a channel with a connected peer, funded from the wallet.
    Open {
        #[command(flatten)]
        node: NodeDirectory,
        /// The peer's node id.
        #[arg(long, value_parser = parse_hex::<33>)]
        peer_id: [u8; 33],
        /// The capacity.
        #[arg(long)]
        amount_sat: u64,
        /// An approved push, which gives part of the capacity to the peer.
        #[arg(long)]
        push_approval: Option<PathBuf>,
    },
    /// Reserve a key slot for the approval of a push, and print it.
    Reserve {
        #[command(flatten)]
        node: NodeDirectory,
    },
    /// List all channels.
    List {
        #[command(flatten)]
        node: NodeDirectory,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Print one channel as JSON, with the progress of its on-chain resolution.
    Show {
        #[command(flatten)]
        node: NodeDirectory,
        /// The channel.
        channel_id: ChannelSelector,
    },
    /// Close one channel or all, and print each closing transaction's id. A repetition raises the
    /// fee of an unconfirmed mutual close to the current estimate.
    Close {
        #[command(flatten)]
        node: NodeDirectory,
        /// The channel.
        #[arg(required_unless_present = "all", conflicts_with = "all")]
        channel_id: Option<ChannelSelector>,
        /// Close every channel, in order of HTLC deadline.
        #[arg(long)]
        all: bool,
        /// Broadcast our commitment instead of negotiating, unless a mutual close can confirm.
        #[arg(long)]
        force: bool,
        /// How long to wait. The node continues the close afterwards.
        #[arg(long, default_value_t = 60)]
        timeout_s: u64,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        match args.action {
            Action::Open {
                node,
                peer_id,
                amount_sat,
                push_approval,
            } => {
                let push_approval = match push_approval {
                    Some(path) => {
                        let approval = node.load_approval(&path)?;
                        // A refusal by the voters would use up the reserved slot.
                        check_expiry(approval.proposal.expires_at_s, get_unix_time_s())?;
                        borsh::to_vec(&approval)?
                    }
                    None => Vec::new(),
                };
                let request = OpenRequest {
                    peer_id,
                    funding_sat: amount_sat,
                    push_approval,
                };
                let opened: OpenedChannel = node
                    .connect()
                    .await?
                    .call(Request::OpenChannel(request))
                    .await?;
                println!(
                    "channel {} funded by {}",
                    opened.channel_id, opened.funding_txid
                );
            }
            Action::Reserve { node } => println!(
                "{}",
                node.connect()
                    .await?
                    .call::<u32>(Request::ReserveSlot)
                    .await?
            ),
            Action::List { node, json } => {
                let channels = node.connect().await?.list_channels().await?;
                if json {
                    println!("{}", serde_json::to_string_pretty(&channels)?);
                } else {
                    print_table(&channels);
                }
            }
            Action::Show { node, channel_id } => {
                let client = node.connect().await?;
                let channel = (client.show_channel(channel_id.resolve_id(&client).await?)).await?;
                println!("{}", serde_json::to_string_pretty(&channel)?);
            }
            Action::Close {
                node,
                channel_id,
                all: _,
                force,
                timeout_s,
            } => {
                let timeout = Duration::from_secs(timeout_s);
                let client =
                    tokio::time::timeout(timeout.max(MIN_CONNECT_TIMEOUT), node.connect()).await;
                let client = (client.context("the node does not answer").flatten())
                    .context("this run requested no close")?;
                close_channels(&client, channel_id, force, timeout).await?;
            }
        }
        Ok(())
    })
}

fn print_table(channels: &[ChannelSummary]) {
    println!(
        "{:<64}  {:<13}  {:>12}  {:>12}  {:>5}  {:>8}",
        "CHANNEL", "STATE", "OURS (SAT)", "PEER (SAT)", "HTLCS", "UPDATES"
    );
    for channel in channels {
        let state = match channel.phase {
            ChannelPhase::Opening => "opening",
            ChannelPhase::Ready if channel.is_usable => "usable",
            ChannelPhase::Ready => "offline",
            ChannelPhase::ShuttingDown => "shutting down",
            ChannelPhase::Closing => "closing",
            ChannelPhase::Closed => "closed",
        };
        let (local_sat, remote_sat) = (
            channel.local_balance_msat / 1000,
            channel.remote_balance_msat / 1000,
        );
        println!(
            "{}  {state:<13}  {local_sat:>12}  {remote_sat:>12}  {:>5}  {:>8}",
            channel.channel_id, channel.pending_htlc_count, channel.local_number
        );
    }
}

/// Closes `channel_id`, or every open channel if it is `None`.
async fn close_channels(
    client: &ControlClient,
    channel_id: Option<ChannelSelector>,
    force: bool,
    timeout: Duration,
) -> anyhow::Result<()> {
    let channel_ids = match channel_id {
        Some(selector) => vec![selector.resolve_id(client).await?],
        None => {
            let mut channels = client.list_channels().await?;
            channels.retain(|channel| match channel.phase {
                ChannelPhase::Closed => false,
                // Its closing transaction may not be broadcast yet.
                ChannelPhase::Closing => force,
                _ => true,
            });
            channels.sort_by_key(|channel| channel.nearest_htlc_expiry.unwrap_or(u32::MAX));
            channels.iter().map(|channel| channel.channel_id).collect()
        }
    };
    let close = |channel_id| async move {
        let result = tokio::time::timeout(timeout, client.close_channel(channel_id, force)).await;
        let reason = format!("no answer within {timeout:?}; `channel list` shows the progress");
        (
            channel_id,
            result.unwrap_or(Err(ControlError::Pending(reason))),
        )
    };
    let mut closes: FuturesUnordered<_> = channel_ids.iter().copied().map(close).collect();
    let (mut closed_count, mut pending_count) = (0, 0);
    while let Some((channel_id, result)) = closes.next().await {
        match result {
            Ok(txid) => {
                closed_count += 1;
                println!("channel {channel_id} closed by {txid}");
            }
            Err(error) => {
                pending_count += usize::from(matches!(error, ControlError::Pending(_)));
                eprintln!("channel {channel_id}: {error}");
            }
        }
    }
    let summary = format!(
        "{closed_count} of {} channels are closed",
        channel_ids.len()
    );
    ensure!(
        pending_count == 0,
        ControlError::Pending(format!("{summary}, and {pending_count} are closing"))
    );
    ensure!(closed_count == channel_ids.len(), summary);
    Ok(())
}
