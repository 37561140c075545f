//! What `pay` asks for, as a bare hash for a peer or as a BOLT 11 invoice.

use lnquorum_channel::invoice::{DecodedInvoice, InvoiceError, compute_default_fee_limit_msat};
use lnquorum_channel::wire::PaymentData;
use lnquorum_protocol::{AdminOperation, Approval};
use lnquorum_setup::decode_invoice;

use super::attempts::{Destination, FINAL_EXPIRY_BLOCKS, build_router};
use crate::control::{ControlError, InvoicePayRequest, PayRequest, decode_approval};
use crate::node::Node;
use crate::routing::{Hop, Router};

/// What the node adds to an invoice's `min_final_cltv_expiry_delta`, for blocks that arrive meanwhile.
const EXTRA_FINAL_EXPIRY_BLOCKS: u64 = 6;

pub(crate) struct PaymentOrder {
    pub(super) destination: Destination,
    pub(super) invoice: Option<DecodedInvoice>,
    /// The operator's routes, which replace the invoice's hints.
    routes: Vec<Vec<Hop>>,
    pub(super) fee_limit_msat: u64,
    pub(super) approval: Option<Approval>,
    pub(super) ignores_old_payments: bool,
}

impl From<InvoiceError> for ControlError {
    fn from(error: InvoiceError) -> Self {
        Self::Refused(error.to_string())
    }
}

impl PaymentOrder {
    pub fn from_hash(request: PayRequest) -> Result<Self, ControlError> {
        Ok(Self {
            destination: Destination {
                payee_id: request.peer_id,
                payment_hash: request.payment_hash,
                payment_data: PaymentData {
                    payment_secret: request.payload,
                    total_msat: request.amount_msat,
                },
                metadata: None,
                is_bare_hash: true,
                expiry_blocks: FINAL_EXPIRY_BLOCKS,
            },
            invoice: None,
            routes: Vec::new(),
            fee_limit_msat: 0,
            approval: decode_approval(&request.approval)?,
            ignores_old_payments: request.ignores_old_payments,
        })
    }

    pub fn from_invoice(node: &Node, request: InvoicePayRequest) -> Result<Self, ControlError> {
        let refuse = |message: &str| Err(ControlError::Refused(message.into()));
        let approval = decode_approval(&request.approval)?;
        let admin_operation = approval
            .as_ref()
            .map(|approval| &approval.proposal.admin_operation);
        let approved_text = match admin_operation {
            Some(AdminOperation::PayInvoice { invoice, .. }) => Some(invoice),
            _ => None,
        };
        let Some(text) = request.invoice.as_ref().or(approved_text) else {
            return refuse("expected an invoice, or the approval of one");
        };
        let invoice = decode_invoice(node.client.cluster(), text)?;
        if approved_text.is_some_and(|text| *text != invoice.text) {
            return refuse("the approval is that of another invoice");
        } else if invoice.payee_id == node.node_key.get_node_id().to_compressed() {
            return refuse(
                "the invoice is this node's own; `rebalance` moves funds between its channels",
            );
        }
        let payment = admin_operation.and_then(AdminOperation::get_payment);
        let approved_msat = payment
            .filter(|_| invoice.amount_msat.is_none())
            .map(|payment| payment.amount_msat);
        let amount_msat = invoice.select_amount_msat(request.amount_msat.or(approved_msat))?;
        // The voters bound only the sum, but the consoles have shown the payee's amount.
        if let Some(payment) = payment
            && amount_msat > payment.amount_msat
        {
            return refuse(&format!(
                "amount_msat is {amount_msat}, but the approval is for {} msat",
                payment.amount_msat
            ));
        }
        let fee_limit_msat = match payment {
            Some(payment) => (payment.fee_limit_msat).min(request.max_fee_msat.unwrap_or(u64::MAX)),
            None => (request.max_fee_msat).unwrap_or(compute_default_fee_limit_msat(amount_msat)),
        };
        let expiry_blocks =
            (invoice.min_final_expiry_blocks).saturating_add(EXTRA_FINAL_EXPIRY_BLOCKS);
        Ok(Self {
            destination: Destination {
                payee_id: invoice.payee_id,
                payment_hash: invoice.payment_hash,
                payment_data: PaymentData {
                    payment_secret: invoice.payment_secret,
                    total_msat: amount_msat,
                },
                metadata: invoice.payment_metadata.clone(),
                is_bare_hash: false,
                expiry_blocks: (expiry_blocks.try_into().unwrap_or(u32::MAX))
                    .max(FINAL_EXPIRY_BLOCKS),
            },
            invoice: Some(invoice),
            routes: request.routes,
            fee_limit_msat,
            approval,
            ignores_old_payments: request.ignores_old_payments,
        })
    }

    pub(super) fn get_amount_msat(&self) -> u64 {
        self.destination.payment_data.total_msat
    }

    /// Returns the router for a new attempt. Call it once the hash is known to be unpaid, so that the
    /// repetition of a paid order succeeds although its invoice has expired or its channels have closed.
    pub(super) fn build_router(&self, node: &Node) -> Result<Router, ControlError> {
        let Destination {
            payee_id,
            expiry_blocks,
            ..
        } = self.destination;
        let Some(invoice) = &self.invoice else {
            return Ok(Router::new(payee_id, vec![Vec::new()], true, 0));
        };
        invoice.check_expiry(node.client.get_time_s())?;
        let is_peer = |node_id: &[u8; 33]| !node.registry.list_peer_channels(node_id).is_empty();
        let starts_at_peer = |path: &[Hop]| {
            is_peer(
                &path
                    .first()
                    .map_or(payee_id, |hop| hop.node_id.to_compressed()),
            )
        };
        if let Some(hop) = (self.routes.iter())
            .find(|path| !starts_at_peer(path))
            .and_then(|path| path.first())
        {
            return Err(ControlError::Refused(format!(
                "a route starts at node {}, with which this node has no channel",
                hop.node_id.0
            )));
        }
        let mut paths = self.routes.clone();
        if paths.is_empty() {
            paths.extend(is_peer(&payee_id).then(Vec::new));
            for hint in &invoice.route_hints {
                let hops = Vec::from_iter(hint.0.iter().map(Hop::from));
                let own_index = hops
                    .iter()
                    .rposition(|hop| hop.node_id == node.node_key.get_node_id());
                let suffixes = (own_index.map_or(0, |index| index + 1)..hops.len())
                    .map(|index| &hops[index..]);
                paths.extend(
                    suffixes
                        .filter(|path| starts_at_peer(path))
                        .map(<[Hop]>::to_vec),
                );
            }
        }
        if paths.is_empty() {
            return Err(ControlError::Refused(format!(
                "no route: this node has no channel with the payee {} or with a node of the invoice's route hints, \
                 and it has no gossip; pass --route",
                hex::encode(payee_id)
            )));
        }
        Ok(build_router(
            node,
            payee_id,
            paths,
            invoice.allows_parts,
            expiry_blocks,
        ))
    }
}
