//! `lnquorum invoice`: creates a payment hash that the node settles.

use lnquorum_node::control::{Invoice, Request};

use super::node_control::NodeDirectory;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDirectory,
    /// The least total amount that the node accepts.
    #[arg(long)]
    amount_msat: u64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        let request = Request::CreateInvoice {
            amount_msat: args.amount_msat,
        };
        let invoice: Invoice = args.node.connect().await?.call(request).await?;
        println!("{}", serde_json::to_string_pretty(&invoice)?);
        Ok(())
    })
}
