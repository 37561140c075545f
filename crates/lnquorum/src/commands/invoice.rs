//! `lnquorum invoice`: creates, lists and cancels the invoices of a running node.

use anyhow::Context;
use lnquorum_node::control::{Invoice, InvoiceSummary, Request};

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
    /// The invoice's payment hash.
    #[arg(value_parser = parse_hex::<32>)]
    payment_hash: [u8; 32],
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
            Some(Action::Show(InvoiceArgs { node, payment_hash })) => {
                node.print_answer::<InvoiceSummary>(Request::ShowInvoice { payment_hash })
                    .await
            }
            Some(Action::Cancel(InvoiceArgs { node, payment_hash })) => {
                node.print_answer::<InvoiceSummary>(Request::CancelInvoice { payment_hash })
                    .await
            }
        }
    })
}
