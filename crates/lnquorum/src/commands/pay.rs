//! `lnquorum pay`: pays a peer from the node's own funds.

use std::path::PathBuf;

use lnquorum_node::control::{ControlError, PayRequest, PaymentReceipt, Request};

use super::node_control::{NodeDirectory, UnknownOutcome, parse_hex};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDirectory,
    /// The recipient's node id.
    #[arg(long, value_parser = parse_hex::<33>)]
    peer_id: [u8; 33],
    /// The hash to pay.
    #[arg(long, value_parser = parse_hex::<32>)]
    payment_hash: [u8; 32],
    /// The total amount.
    #[arg(long)]
    amount_msat: u64,
    /// 32 bytes for the recipient, such as a payment secret. The default is zeros.
    #[arg(long, value_parser = parse_hex::<32>)]
    payload: Option<[u8; 32]>,
    /// The approved payment. Without it, the amount counts against the daily limit.
    #[arg(long)]
    approval: Option<PathBuf>,
    /// Pay although the hash may be one of the old payments that this host lacks. Ask the recipient first.
    #[arg(long)]
    ignore_old_payments: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let request = PayRequest {
        peer_id: args.peer_id,
        payment_hash: args.payment_hash,
        amount_msat: args.amount_msat,
        payload: args.payload.unwrap_or_default(),
        ignores_old_payments: args.ignore_old_payments,
        approval: match &args.approval {
            Some(path) => borsh::to_vec(&args.node.load_approval(path)?)?,
            None => Vec::new(),
        },
    };
    super::block_on(async {
        // An earlier run may have sent the payment, and only a node can tell.
        let client = args
            .node
            .connect()
            .await
            .map_err(|error| match error.downcast_ref() {
                Some(ControlError::Unavailable(cause)) => UnknownOutcome(cause.clone()).into(),
                _ => error,
            })?;
        let receipt: PaymentReceipt = client.call(Request::Pay(request)).await?;
        println!("{}", serde_json::to_string_pretty(&receipt)?);
        Ok(())
    })
}
