//! `lnquorum rebalance`: moves our balance from one channel to another.

use lnquorum_node::control::{Hop, RebalanceReceipt, RebalanceRequest, Request};

use super::channel_selector::ChannelSelector;
use super::node_control::NodeDirectory;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDirectory,
    /// The channel in which our balance falls.
    #[arg(long, value_name = "CHANNEL_ID")]
    from: ChannelSelector,
    /// The channel in which it rises.
    #[arg(long, value_name = "CHANNEL_ID")]
    to: ChannelSelector,
    /// What routing may cost in total. It counts against daily_spending_limit_sat.
    #[arg(long)]
    max_fee_msat: u64,
    /// The amount to move [default: until one of the channels has half of its capacity].
    #[arg(long)]
    amount_msat: Option<u64>,
    /// The hops from the peer of --from up to that of --to, as NODE_ID/SHORT_CHANNEL_ID,... Not needed if
    /// both channels have one peer.
    #[arg(long, value_name = "HOPS", value_delimiter = ',')]
    route: Vec<Hop>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        let client = args.node.connect().await?;
        let request = RebalanceRequest {
            from_channel_id: args.from.resolve_id(&client).await?,
            to_channel_id: args.to.resolve_id(&client).await?,
            amount_msat: args.amount_msat,
            max_fee_msat: args.max_fee_msat,
            route: args.route,
        };
        let receipt: RebalanceReceipt = client.call(Request::Rebalance(request)).await?;
        println!("{}", serde_json::to_string_pretty(&receipt)?);
        Ok(())
    })
}
