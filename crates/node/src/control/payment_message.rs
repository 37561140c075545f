//! The control socket's types for BOLT 11 invoices, routed payments and rebalancing.

use lnquorum_channel::wire::ChannelId;
use serde::{Deserialize, Serialize};

use super::message::channel_id_text;
pub use crate::routing::Hop;

/// The lifetime of an invoice whose request names none.
pub const DEFAULT_INVOICE_EXPIRY_S: u64 = 3600;

/// The terms of a new BOLT 11 invoice.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct InvoiceRequest {
    /// The least total amount; 0 lets the payer choose.
    pub amount_msat: u64,
    /// What the payment is for, in at most 639 bytes.
    pub description: String,
    /// How long the node accepts a payment.
    pub expiry_s: u64,
}

impl Default for InvoiceRequest {
    fn default() -> Self {
        Self {
            amount_msat: 0,
            description: String::new(),
            expiry_s: DEFAULT_INVOICE_EXPIRY_S,
        }
    }
}

/// What has become of an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InvoiceStatus {
    /// It can be paid.
    Open,
    /// Its parts add up, and the node is deciding on them.
    Settling,
    /// The node has released its preimage for the whole amount.
    Paid,
    /// An earlier process has accepted a payment, and left no record of the result. The history has it.
    Closed,
    /// It is unpaid, and past its expiry.
    Expired,
    /// It is unpaid, and the operator has cancelled it.
    Cancelled,
}

/// An invoice of the node. The optional fields are those of BOLT 11.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InvoiceSummary {
    /// The hash to pay.
    #[serde(with = "hex")]
    pub payment_hash: [u8; 32],
    /// The least total amount; 0 accepts any.
    pub amount_msat: u64,
    /// What has become of it.
    pub status: InvoiceStatus,
    /// What the payment is for.
    pub description: Option<String>,
    /// The Unix time of its creation.
    pub created_at_s: Option<u64>,
    /// The Unix time from which the node refuses a payment.
    pub expires_at_s: Option<u64>,
    /// The text for the payer.
    pub invoice: Option<String>,
}

/// The payment of a BOLT 11 invoice from our own funds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct InvoicePayRequest {
    /// The invoice, as it was pasted. `None` takes it from the approval.
    pub invoice: Option<String>,
    /// The amount for the payee, if the invoice and the approval have none.
    pub amount_msat: Option<u64>,
    /// What routing may cost. The default is the approval's limit, or else 1% and at least 5,000.
    pub max_fee_msat: Option<u64>,
    /// Routes that replace the invoice's hints. Each lists the forwarding nodes from our peer on.
    pub routes: Vec<Vec<Hop>>,
    /// The Borsh encoding of the approval; empty to pay under the daily limit.
    #[serde(with = "hex")]
    pub approval: Vec<u8>,
    /// Whether to pay although the hash matches the filter of old payments that this host lacks.
    pub ignores_old_payments: bool,
}

/// The proof that an invoice is paid, and its cost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvoiceReceipt {
    /// The preimage.
    #[serde(with = "hex")]
    pub preimage: [u8; 32],
    /// What the payee got.
    pub amount_msat: u64,
    /// What the forwarding nodes got.
    pub fee_msat: u64,
    /// The HTLCs that were fulfilled.
    pub part_count: usize,
    /// The HTLCs that this request has offered, including failed ones.
    pub attempt_count: usize,
}

/// A move of our balance from one channel to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RebalanceRequest {
    /// The channel in which our balance falls.
    #[serde(with = "channel_id_text")]
    pub from_channel_id: ChannelId,
    /// The channel in which it rises.
    #[serde(with = "channel_id_text")]
    pub to_channel_id: ChannelId,
    /// `None` moves as much as leaves both channels on their side of half their capacity.
    pub amount_msat: Option<u64>,
    /// What all parts may cost together.
    pub max_fee_msat: u64,
    /// The forwarding nodes from the first channel's peer up to, but without, the second channel's.
    #[serde(default)]
    pub route: Vec<Hop>,
}

/// What a rebalance has moved.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RebalanceReceipt {
    /// What has returned to us.
    pub amount_msat: u64,
    /// What the forwarding nodes got, and what stays charged to the daily limit.
    pub fee_msat: u64,
    /// The circular payments that were fulfilled.
    pub part_count: usize,
}
