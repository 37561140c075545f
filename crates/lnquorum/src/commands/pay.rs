//! `lnquorum pay`: pays an invoice, or a peer's bare hash, from the node's own funds.

use std::path::PathBuf;

use lnquorum_node::control::{
    ControlError, Hop, InvoicePayRequest, InvoiceReceipt, PayRequest, PaymentReceipt, Request,
};

use super::node_control::{NodeDirectory, UnknownOutcome, parse_hex};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDirectory,
    /// The BOLT 11 invoice. An approval of an invoice already has it.
    #[arg(required_unless_present_any = ["payment_hash", "approval"])]
    invoice: Vec<String>,
    /// The amount for the recipient, unless the invoice or its approval has one.
    #[arg(long)]
    amount_msat: Option<u64>,
    /// What routing may cost [default: the approval's limit, or else 1% and at least 5000].
    #[arg(long)]
    max_fee_msat: Option<u64>,
    /// The forwarding nodes from a peer up to the payee, as NODE_ID/SHORT_CHANNEL_ID,... It replaces the
    /// invoice's route hints, and can be repeated.
    #[arg(long, value_name = "HOPS", value_parser = parse_route)]
    route: Vec<Route>,
    /// The approved payment. Without it, the amount and the fee count against the daily limit.
    #[arg(long)]
    approval: Option<PathBuf>,
    /// Pay although the hash may be one of the old payments that this host lacks. Ask the recipient first.
    #[arg(long)]
    ignore_old_payments: bool,
    /// A bare hash to pay to a peer, instead of an invoice.
    #[arg(long, value_parser = parse_hex::<32>, requires_all = ["peer_id", "amount_msat"], conflicts_with_all = ["invoice", "route", "max_fee_msat"])]
    payment_hash: Option<[u8; 32]>,
    /// The node id of that peer.
    #[arg(long, value_parser = parse_hex::<33>, requires = "payment_hash")]
    peer_id: Option<[u8; 33]>,
    /// The payment secret for that peer. The default is zeros.
    #[arg(long, value_parser = parse_hex::<32>, requires = "payment_hash")]
    payload: Option<[u8; 32]>,
}

#[derive(Clone)]
struct Route(Vec<Hop>);

fn parse_route(text: &str) -> Result<Route, String> {
    text.split(',')
        .map(str::parse)
        .collect::<Result<_, _>>()
        .map(Route)
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let approval = match &args.approval {
        Some(path) => borsh::to_vec(&args.node.load_approval(path)?)?,
        None => Vec::new(),
    };
    let ignores_old_payments = args.ignore_old_payments;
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
        let receipt_text = match (args.payment_hash, args.peer_id, args.amount_msat) {
            (Some(payment_hash), Some(peer_id), Some(amount_msat)) => {
                let request = Request::Pay(PayRequest {
                    peer_id,
                    payment_hash,
                    amount_msat,
                    payload: args.payload.unwrap_or_default(),
                    approval,
                    ignores_old_payments,
                });
                serde_json::to_string_pretty(&client.call::<PaymentReceipt>(request).await?)?
            }
            _ => {
                let request = Request::PayInvoice(InvoicePayRequest {
                    // The shell splits an invoice that was pasted with spaces.
                    invoice: (!args.invoice.is_empty()).then(|| args.invoice.concat()),
                    amount_msat: args.amount_msat,
                    max_fee_msat: args.max_fee_msat,
                    routes: args.route.into_iter().map(|Route(hops)| hops).collect(),
                    approval,
                    ignores_old_payments,
                });
                serde_json::to_string_pretty(&client.call::<InvoiceReceipt>(request).await?)?
            }
        };
        println!("{receipt_text}");
        Ok(())
    })
}
