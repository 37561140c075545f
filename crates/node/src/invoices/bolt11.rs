//! Creates BOLT 11 invoices. No channel is announced, so each names its channels in route hints.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Network;
use bitcoin::hashes::{Hash, sha256};
use lnquorum_channel::compute_payment_hash;
use lnquorum_channel::invoice::{
    InvoiceBuilder, PaymentSecret, RouteHint, check_description, get_currency,
};

use super::InvoiceTerms;
use super::commands::{find_invoice, store_invoice};
use crate::control::{ChannelPhase, ControlError, InvoiceRequest, InvoiceSummary};
use crate::node::Node;
use crate::payment_store::Record;
use crate::routing::Hop;

/// Each hint adds 85 characters, and shows one peer to the payer.
const MAX_HINT_COUNT: usize = 20;
const MAX_DESCRIPTION_BYTES: usize = 639;
const MAX_EXPIRY_S: u64 = 365 * 24 * 3600;
/// What an invoice adds to the least expiry of a part, for the blocks that arrive while parts wait.
const EXTRA_FINAL_EXPIRY_BLOCKS: u32 = 21;

/// Returns a new invoice once it survives this host.
pub(crate) async fn create_bolt11_invoice(
    node: &Node,
    request: InvoiceRequest,
) -> Result<InvoiceSummary, ControlError> {
    let InvoiceRequest {
        amount_msat,
        description,
        expiry_s,
    } = request;
    for (name, value, range) in [
        (
            "amount_msat",
            amount_msat,
            0..=bitcoin::Amount::MAX_MONEY.to_sat() * 500,
        ),
        ("expiry_s", expiry_s, 1..=MAX_EXPIRY_S),
        (
            "the description's size in bytes",
            description.len() as u64,
            0..=MAX_DESCRIPTION_BYTES as u64,
        ),
    ] {
        if !range.contains(&value) {
            let (min, max) = range.into_inner();
            return Err(ControlError::Refused(format!(
                "{name} is {value}, expected {min} to {max}"
            )));
        }
    }
    check_description(&description, false).map_err(ControlError::Refused)?;
    let [preimage, payment_secret] = [(); 2].map(|()| node.client.generate_randomness());
    let (payment_hash, created_at_s) = (compute_payment_hash(&preimage), node.client.get_time_s());
    let network = node.client.cluster().manifest().roster.get_network();
    let expiry_blocks = node.client.get_min_part_expiry_blocks() + EXTRA_FINAL_EXPIRY_BLOCKS;
    let mut builder = InvoiceBuilder::new(get_currency(network.unwrap_or(Network::Regtest)))
        .description(description.clone())
        .payment_hash(sha256::Hash::from_byte_array(payment_hash))
        .payment_secret(PaymentSecret(payment_secret))
        .basic_mpp()
        .duration_since_epoch(Duration::from_secs(created_at_s))
        .expiry_time(Duration::from_secs(expiry_s))
        .min_final_cltv_expiry_delta(expiry_blocks.into());
    if amount_msat > 0 {
        builder = builder.amount_milli_satoshis(amount_msat);
    }
    for hop in select_hints(node) {
        builder = builder.private_route(RouteHint(vec![hop.into()]));
    }
    let invoice = (builder.build_signed(|hash| node.node_key.sign_invoice(hash)))
        .map_err(|error| ControlError::Refused(format!("cannot build the invoice: {error}")))?;
    let terms = Arc::new(InvoiceTerms {
        payment_secret,
        created_at_s,
        expires_at_s: created_at_s + expiry_s,
        description,
        text: invoice.to_string(),
    });
    store_invoice(
        node,
        Record::Bolt11Invoice {
            preimage,
            amount_msat,
            terms,
        },
    )
    .await?;
    find_invoice(node, payment_hash)
}

/// Returns a hop for the ready channels in which the peers have the most, those of connected peers first.
fn select_hints(node: &Node) -> Vec<Hop> {
    let mut channels = Vec::from_iter(node.registry.list_channels().into_iter().filter_map(
        |handle| {
            let summary = handle.build_summary()?;
            let rank = (summary.is_usable, summary.remote_balance_msat);
            (summary.phase == ChannelPhase::Ready && summary.remote_balance_msat > 0)
                .then_some((Reverse(rank), handle))
        },
    ));
    channels.sort_by_key(|(rank, handle)| (*rank, handle.slot));
    let hops = channels
        .into_iter()
        .filter_map(|(_, handle)| handle.build_inbound_hop(node));
    hops.take(MAX_HINT_COUNT).collect()
}
