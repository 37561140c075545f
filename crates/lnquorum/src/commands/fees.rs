//! `lnquorum fees`: shows and sets the routing fees of a running node.

use lnquorum_node::control::{FeePolicy, FeeSchedule, Request};

use super::channel_selector::ChannelSelector;
use super::node_control::NodeDirectory;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the default policy and those of single channels, as JSON.
    Show {
        #[command(flatten)]
        node: NodeDirectory,
    },
    /// Set the default policy, or that of one outgoing channel.
    Set {
        #[command(flatten)]
        node: NodeDirectory,
        /// The outgoing channel. Without it, the default is set.
        #[arg(long)]
        channel_id: Option<ChannelSelector>,
        /// The constant part of the fee.
        #[arg(long)]
        base_msat: u32,
        /// Millionths of the outgoing amount.
        #[arg(long)]
        proportional_ppm: u32,
    },
    /// Return a channel to the default policy.
    Unset {
        #[command(flatten)]
        node: NodeDirectory,
        /// The outgoing channel.
        #[arg(long)]
        channel_id: ChannelSelector,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        let schedule = match args.action {
            Action::Show { node } => node.find_records().await?.read_fees().await?,
            Action::Set {
                node,
                channel_id,
                base_msat,
                proportional_ppm,
            } => {
                let policy = FeePolicy {
                    base_msat,
                    proportional_ppm,
                };
                match channel_id {
                    Some(selector) => set_channel_fee(&node, &selector, Some(policy)).await?,
                    None => (node.connect().await?.call(Request::SetDefaultFee(policy))).await?,
                }
            }
            Action::Unset { node, channel_id } => set_channel_fee(&node, &channel_id, None).await?,
        };
        println!("{}", serde_json::to_string_pretty(&schedule)?);
        Ok(())
    })
}

async fn set_channel_fee(
    node: &NodeDirectory,
    selector: &ChannelSelector,
    policy: Option<FeePolicy>,
) -> anyhow::Result<FeeSchedule> {
    let client = node.connect().await?;
    let channel_id = selector.resolve_id(&client).await?;
    Ok((client.call(Request::SetChannelFee { channel_id, policy })).await?)
}
