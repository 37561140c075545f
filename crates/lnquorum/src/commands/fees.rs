//! `lnquorum fees`: shows and sets the routing fees of a running node.

use lnquorum_channel::wire::ChannelId;
use lnquorum_node::control::{FeePolicy, FeeSchedule, Request};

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
        channel_id: Option<ChannelId>,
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
        channel_id: ChannelId,
    },
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (node, request) = match args.action {
        Action::Show { node } => (node, Request::GetFees),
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
            let request = match channel_id {
                Some(channel_id) => Request::SetChannelFee {
                    channel_id,
                    policy: Some(policy),
                },
                None => Request::SetDefaultFee(policy),
            };
            (node, request)
        }
        Action::Unset { node, channel_id } => (
            node,
            Request::SetChannelFee {
                channel_id,
                policy: None,
            },
        ),
    };
    super::block_on(async {
        let schedule: FeeSchedule = node.connect().await?.call(request).await?;
        println!("{}", serde_json::to_string_pretty(&schedule)?);
        Ok(())
    })
}
