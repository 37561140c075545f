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
    /// Set the default policy, or that of one outgoing channel. An omitted value stays as it is.
    Set {
        #[command(flatten)]
        node: NodeDirectory,
        /// The outgoing channel. Without it, the default is set.
        #[arg(long)]
        channel_id: Option<ChannelSelector>,
        /// The constant part of the fee.
        #[arg(long, required_unless_present = "proportional_ppm")]
        base_msat: Option<u32>,
        /// Millionths of the outgoing amount.
        #[arg(long)]
        proportional_ppm: Option<u32>,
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
                let client = node.connect().await?;
                let channel_id = match channel_id {
                    Some(selector) => Some(selector.resolve_id(&client).await?),
                    None => None,
                };
                let schedule: FeeSchedule = client.call(Request::GetFees).await?;
                let current = channel_id
                    .and_then(|channel_id| schedule.channels.get(&channel_id.to_string()))
                    .unwrap_or(&schedule.default);
                let policy = FeePolicy {
                    base_msat: base_msat.unwrap_or(current.base_msat),
                    proportional_ppm: proportional_ppm.unwrap_or(current.proportional_ppm),
                };
                let request = match channel_id {
                    Some(channel_id) => Request::SetChannelFee {
                        channel_id,
                        policy: Some(policy),
                    },
                    None => Request::SetDefaultFee(policy),
                };
                client.call(request).await?
            }
            Action::Unset { node, channel_id } => {
                let client = node.connect().await?;
                let (channel_id, policy) = (channel_id.resolve_id(&client).await?, None);
                (client.call(Request::SetChannelFee { channel_id, policy })).await?
            }
        };
        println!("{}", serde_json::to_string_pretty(&schedule)?);
        Ok(())
    })
}
