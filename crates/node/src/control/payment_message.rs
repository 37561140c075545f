//! The control socket's types for BOLT 11 invoices, routed payments and rebalancing.

use serde::{Deserialize, Serialize};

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
