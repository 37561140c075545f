//! `lnquorum channel`: opens, lists and closes the channels of a running node.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use bitcoin::Txid;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::{
    BatchOutcome, BatchRequest, ChannelDetails, ChannelPhase, ChannelSummary, ControlClient,
    ControlError, OpenRequest, OpenedChannel, Request, parse_batch_file,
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
    /// Open a channel with a connected peer, or many in one transaction, funded from the wallet.
    Open {
        #[command(flatten)]
        node: NodeDirectory,
        /// The peer's node id.
        #[arg(long, value_parser = parse_hex::<33>, required_unless_present = "batch")]
        peer_id: Option<[u8; 33]>,
        /// The capacity.
        #[arg(long, required_unless_present = "batch")]
        amount_sat: Option<u64>,
        /// An approved push, which gives part of the capacity to the peer.
        #[arg(long)]
        push_approval: Option<PathBuf>,
        /// A file with one `peer_id,amount_sat` a line. Channels that exist are not opened again, so
        /// the command can be repeated.
        #[arg(long, value_name = "FILE", conflicts_with_all = ["peer_id", "amount_sat", "push_approval"])]
        batch: Option<PathBuf>,
        /// The funding's feerate in sat/vB, instead of the estimate for 6 blocks.
        #[arg(long = "feerate-sat-per-vb", value_name = "SAT_PER_VB", value_parser = parse_feerate_per_kw)]
        feerate_per_kw: Option<u32>,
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
    /// Print one channel as JSON, with its HTLCs and the progress of its on-chain resolution.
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
        #[arg(required_unless_present_any = ["all", "funding_txid"], conflicts_with = "all")]
        channel_id: Option<ChannelSelector>,
        /// Close every channel, in order of HTLC deadline.
        #[arg(long)]
        all: bool,
        /// Close every channel of this funding transaction. With --force, that cancels a batch that
        /// was never broadcast.
        #[arg(long, conflicts_with_all = ["channel_id", "all"])]
        funding_txid: Option<Txid>,
        /// The feerate of a mutual close in sat/vB, instead of the estimate for 6 blocks.
        #[arg(long = "feerate-sat-per-vb", value_name = "SAT_PER_VB", value_parser = parse_feerate_per_kw, conflicts_with = "force")]
        feerate_per_kw: Option<u32>,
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
                batch: Some(path),
                feerate_per_kw,
                ..
            } => open_batch(&node, &path, feerate_per_kw).await?,
            Action::Open {
                node,
                peer_id,
                amount_sat,
                push_approval,
                batch: None,
                feerate_per_kw,
            } => {
                let (peer_id, amount_sat) =
                    (peer_id.zip(amount_sat)).context("expected --peer-id and --amount-sat")?;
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
                    feerate_per_kw,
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
                let channel_id = channel_id.resolve_id(&client).await?;
                let channel: ChannelDetails =
                    client.call(Request::ShowChannel { channel_id }).await?;
                println!("{}", serde_json::to_string_pretty(&channel)?);
            }
            Action::Close {
                node,
                channel_id,
                all: _,
                funding_txid,
                feerate_per_kw,
                force,
                timeout_s,
            } => {
                let timeout = Duration::from_secs(timeout_s);
                let client =
                    tokio::time::timeout(timeout.max(MIN_CONNECT_TIMEOUT), node.connect()).await;
                let client = (client.context("the node does not answer").flatten())
                    .context("this run requested no close")?;
                let channel_ids = match channel_id {
                    Some(selector) => vec![selector.resolve_id(&client).await?],
                    None => list_open_channels(&client, funding_txid, force).await?,
                };
                close_channels(&client, &channel_ids, force, feerate_per_kw, timeout).await?;
            }
        }
        Ok(())
    })
}

/// Converts a feerate in sat/vB.
fn parse_feerate_per_kw(text: &str) -> Result<u32, String> {
    match text.parse::<f64>() {
        Ok(feerate) if (1.0..=10_000.0).contains(&feerate) => Ok((feerate * 250.0).round() as u32),
        _ => Err("expected a number from 1 to 10000, such as 2.5".into()),
    }
}

/// Prints one line for each channel of the file at `path`.
async fn open_batch(
    node: &NodeDirectory,
    path: &Path,
    feerate_per_kw: Option<u32>,
) -> anyhow::Result<()> {
    let read_file = || anyhow::Ok(parse_batch_file(&std::fs::read_to_string(path)?)?);
    let lines = read_file().with_context(|| format!("cannot read {}", path.display()))?;
    let (line_numbers, channels): (Vec<_>, _) = lines.into_iter().unzip();
    let request = Request::OpenBatch(BatchRequest {
        channels,
        feerate_per_kw,
    });
    let outcomes: Vec<BatchOutcome> = node.connect().await?.call(request).await?;
    let (mut failed_lines, mut pending_count) = (Vec::new(), 0);
    for (line_number, outcome) in line_numbers.iter().zip(outcomes) {
        let (opened, verb) = match outcome {
            BatchOutcome::Funded(opened) => (opened, "funded"),
            BatchOutcome::Existing(opened) => (opened, "already funded"),
            BatchOutcome::Failed(error) => {
                pending_count += usize::from(matches!(error, ControlError::Pending(_)));
                failed_lines.push((line_number, error));
                continue;
            }
        };
        let (channel_id, txid) = (opened.channel_id, opened.funding_txid);
        println!("line {line_number}: channel {channel_id} {verb} by {txid}");
    }
    for lines in
        failed_lines.chunk_by(|first, second| first.0 + 1 == *second.0 && first.1 == second.1)
    {
        match lines {
            [(first, error), .., (last, _)] => eprintln!("lines {first} to {last}: {error}"),
            _ => eprintln!("line {}: {}", lines[0].0, lines[0].1),
        }
    }
    let funded_count = line_numbers.len() - failed_lines.len();
    let summary = format!(
        "{funded_count} of {} channels are funded",
        line_numbers.len()
    );
    ensure!(
        pending_count == 0,
        ControlError::Pending(format!("{summary}, and {pending_count} may still be"))
    );
    ensure!(
        failed_lines.is_empty(),
        "{summary}; a repetition opens only the others"
    );
    println!("{summary}");
    Ok(())
}

fn print_table(channels: &[ChannelSummary]) {
    println!(
        "{:<64}  {:<13}  {:>12}  {:>12}  {:>5}  {:>8}  PEER ID",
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
            "{}  {state:<13}  {local_sat:>12}  {remote_sat:>12}  {:>5}  {:>8}  {}",
            channel.channel_id,
            channel.pending_htlc_count,
            channel.local_number,
            hex::encode(channel.peer_id)
        );
    }
}

/// Lists the channels that are left to close, of `funding_txid` if it is given, in order of HTLC deadline.
async fn list_open_channels(
    client: &ControlClient,
    funding_txid: Option<Txid>,
    force: bool,
) -> anyhow::Result<Vec<ChannelId>> {
    let mut channels = client.list_channels().await?;
    if let Some(txid) = funding_txid {
        channels.retain(|channel| channel.funding_outpoint.txid == txid);
        ensure!(!channels.is_empty(), "no channel is funded by {txid}");
    }
    channels.retain(|channel| match channel.phase {
        ChannelPhase::Closed => false,
        // Its closing transaction may not be broadcast yet.
        ChannelPhase::Closing => force,
        _ => true,
    });
    channels.sort_by_key(|channel| channel.nearest_htlc_expiry.unwrap_or(u32::MAX));
    Ok(channels.iter().map(|channel| channel.channel_id).collect())
}

async fn close_channels(
    client: &ControlClient,
    channel_ids: &[ChannelId],
    force: bool,
    feerate_per_kw: Option<u32>,
    timeout: Duration,
) -> anyhow::Result<()> {
    let close = |channel_id| async move {
        let request = match feerate_per_kw {
            Some(feerate_per_kw) => Request::CloseChannelAtFeerate {
                channel_id,
                feerate_per_kw,
            },
            None => Request::CloseChannel { channel_id, force },
        };
        let result = tokio::time::timeout(timeout, client.call::<Txid>(request)).await;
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
