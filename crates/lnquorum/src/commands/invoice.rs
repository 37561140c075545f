//! `lnquorum invoice`: creates, lists and cancels the invoices of a running node.

use anyhow::Context;
use lnquorum_channel::invoice::{DecodedInvoice, InvoiceDescription};
use lnquorum_node::control::{
    DEFAULT_INVOICE_EXPIRY_S, Hop, Invoice, InvoiceRequest, InvoiceSummary, Request,
};

use super::node_control::{NodeDirectory, parse_hex};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    node: Option<NodeDirectory>,
    /// Create a bare payment hash for at least this amount, without BOLT 11. 0 accepts any amount.
    #[arg(long, required = true)]
    amount_msat: Option<u64>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a BOLT 11 invoice, and print it.
    Create {
        #[command(flatten)]
        node: NodeDirectory,
        /// The amount. Without it, the payer chooses.
        #[arg(long)]
        amount_msat: Option<u64>,
        /// What the payment is for, in at most 639 bytes.
        #[arg(long, default_value = "", allow_hyphen_values = true)]
        description: String,
        /// How long the node accepts a payment.
        #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_INVOICE_EXPIRY_S)]
        expiry_s: u64,
        /// Print what `invoice show` prints.
        #[arg(long)]
        json: bool,
    },
    /// Print the fields of anybody's invoice. It needs no running node.
    Decode {
        #[command(flatten)]
        node: NodeDirectory,
        /// The BOLT 11 invoice.
        #[arg(required = true)]
        invoice: Vec<String>,
    },
    /// Print all invoices with their status, the oldest first.
    List {
        #[command(flatten)]
        node: NodeDirectory,
    },
    /// Print one invoice with its status.
    Show(InvoiceArgs),
    /// Refuse all later payments of an unpaid invoice.
    Cancel(InvoiceArgs),
}

#[derive(clap::Args)]
struct InvoiceArgs {
    #[command(flatten)]
    node: NodeDirectory,
    /// The invoice, or its payment hash.
    invoice: String,
}

impl InvoiceArgs {
    fn parse_payment_hash(&self) -> anyhow::Result<[u8; 32]> {
        let text = self.invoice.trim();
        match text
            .trim_start_matches("0x")
            .bytes()
            .all(|byte| byte.is_ascii_hexdigit())
        {
            true => parse_hex(text).map_err(anyhow::Error::msg),
            false => Ok(decode_invoice(&self.node, text)?.payment_hash),
        }
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    super::block_on(async {
        match args.action {
            None => {
                let (node, amount_msat) = (args.node.zip(args.amount_msat))
                    .context("expected --dir and --amount-msat")?;
                node.print_answer::<Invoice>(Request::CreateInvoice { amount_msat })
                    .await
            }
            Some(Action::List { node }) => {
                node.print_answer::<Vec<InvoiceSummary>>(Request::ListInvoices)
                    .await
            }
            Some(Action::Create {
                node,
                amount_msat,
                description,
                expiry_s,
                json,
            }) => {
                let amount_msat = amount_msat.unwrap_or(0);
                let request = Request::CreateBolt11Invoice(InvoiceRequest {
                    amount_msat,
                    description,
                    expiry_s,
                });
                if json {
                    return node.print_answer::<InvoiceSummary>(request).await;
                }
                let summary: InvoiceSummary = node.connect().await?.call(request).await?;
                println!(
                    "{}",
                    summary
                        .invoice
                        .context("the node has returned no invoice")?
                );
                Ok(())
            }
            Some(Action::Decode { node, invoice }) => {
                print_fields(decode_invoice(&node, &invoice.concat())?)
            }
            Some(Action::Show(args)) => {
                let payment_hash = args.parse_payment_hash()?;
                args.node
                    .print_answer::<InvoiceSummary>(Request::ShowInvoice { payment_hash })
                    .await
            }
            Some(Action::Cancel(args)) => {
                let payment_hash = args.parse_payment_hash()?;
                args.node
                    .print_answer::<InvoiceSummary>(Request::CancelInvoice { payment_hash })
                    .await
            }
        }
    })
}

fn decode_invoice(node: &NodeDirectory, text: &str) -> anyhow::Result<DecodedInvoice> {
    let cluster = lnquorum_protocol::Cluster::new(node.load_directory()?.manifest.clone())?;
    Ok(lnquorum_setup::decode_invoice(&cluster, text)?)
}

fn print_fields(invoice: DecodedInvoice) -> anyhow::Result<()> {
    let routes = invoice
        .route_hints
        .iter()
        .map(|hint| Vec::from_iter(hint.0.iter().map(|hop| Hop::from(hop).to_string())).join(","));
    let (description, description_hash) = match &invoice.description {
        InvoiceDescription::Text(text) => (Some(text), None),
        InvoiceDescription::Hash(hash) => (None, Some(hex::encode(hash))),
    };
    let fields = serde_json::json!({
        "payee_id": hex::encode(invoice.payee_id),
        "payment_hash": hex::encode(invoice.payment_hash),
        "amount_msat": invoice.amount_msat,
        "description": description,
        "description_hash": description_hash,
        "expires_at_s": invoice.expires_at_s,
        "min_final_expiry_blocks": invoice.min_final_expiry_blocks,
        "allows_parts": invoice.allows_parts,
        "route_hints": Vec::from_iter(routes),
    });
    println!("{}", serde_json::to_string_pretty(&fields)?);
    Ok(())
}
