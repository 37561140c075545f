//! Serves the operator's requests with the gateway's calls.

use std::rc::Rc;
use std::time::Duration;

use bitcoin::hex::DisplayHex;
use bitcoin::{Transaction, consensus};
use lnquorum_channel::compute_payment_hash;
use lnquorum_channel::wire::{ChannelId, FinalPayload, OnionPacket};
use lnquorum_gateway::proto::update_payment_request::Kind;
use lnquorum_gateway::proto::{self, backing};
use lnquorum_node::control::{self, ControlError, PayRequest, PaymentReceipt, Request};
use lnquorum_setup::ProposalFile;
use rand::RngExt;
use serde_json::{Value, json};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tonic::{Code, Status};

use super::Router;
use super::calls::call;
use super::channel::Input;
use super::routing::{Invoice, Offer, OfferStage};
use crate::simulation::Simulation;

const PAYMENT_EXPIRY_BLOCKS: u32 = 40;
/// What a payment leaves in a channel, for its reserve and its fee.
const UNSPENDABLE_MSAT: u64 = 150_000_000;
const PAYMENT_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Router {
    pub async fn handle_request(self: Rc<Self>, request: Request) -> Result<Value, ControlError> {
        Ok(match request {
            Request::ReserveSlot => {
                let keys = self.reserve_slot().await.map_err(convert_status)?;
                let slot = keys.slot;
                self.tables.borrow_mut().reserved_slots.insert(slot, keys);
                json!(slot)
            }
            Request::OpenChannel(request) => json!(self.open_channel(request).await?),
            Request::CloseChannel { channel_id, force } => {
                json!(self.close_channel(channel_id, force).await?)
            }
            Request::CreateInvoice { amount_msat } => {
                let preimage = self.simulation.get_rng().random();
                let (payment_hash, parts) =
                    (compute_payment_hash(&preimage), Some(Default::default()));
                (self.tables.borrow_mut().invoices).insert(
                    payment_hash,
                    Invoice {
                        preimage,
                        amount_msat,
                        parts,
                    },
                );
                json!(control::Invoice {
                    payment_hash,
                    amount_msat
                })
            }
            Request::Pay(request) => json!(self.send_payment(request).await?),
            Request::Withdraw { approval } => {
                let approval = format_approval_file(&self.simulation, &approval);
                let result = call!(
                    self,
                    call_once,
                    withdraw,
                    proto::WithdrawRequest { approval }
                )
                .await;
                json!(result.map_err(convert_status)?.txids)
            }
            request => {
                return Err(ControlError::Refused(format!(
                    "the router does not serve {request:?}"
                )));
            }
        })
    }

    async fn close_channel(
        &self,
        channel_id: ChannelId,
        force: bool,
    ) -> Result<bitcoin::Txid, ControlError> {
        let handle = self.channels.borrow().get(&channel_id).cloned();
        let handle = handle.ok_or(ControlError::Refused("unknown channel".into()))?;
        let (reply, result) = oneshot::channel();
        handle.send_input(match force {
            true => Input::ForceClose(reply),
            false => {
                drop(reply);
                Input::Shutdown
            }
        });
        // The gateway withholds a close that costs over half of what we have at risk.
        let is_worth_fee = |_: &_| handle.view.borrow().holder_balance_msat > UNSPENDABLE_MSAT;
        let signed = result.await.ok().and_then(Result::ok).filter(is_worth_fee);
        let signed = signed.ok_or(ControlError::Pending(
            "the router keeps closing the channel".into(),
        ))?;
        let transaction = consensus::deserialize::<Transaction>(&signed.transaction);
        Ok(transaction
            .expect("ForceClose returns a transaction")
            .compute_txid())
    }

    /// Makes one attempt, unless an earlier one runs or has a fulfilled part.
    async fn send_payment(&self, request: PayRequest) -> Result<PaymentReceipt, ControlError> {
        let hash = request.payment_hash;
        if self.tables.borrow().running_payments.contains(&hash) {
            return Err(ControlError::Pending("the payment is in flight".into()));
        }
        if self.list_paid_parts(hash).is_empty() {
            self.tables.borrow_mut().running_payments.push(hash);
            self.attempt_payment(&request).await;
            self.tables
                .borrow_mut()
                .running_payments
                .retain(|running| *running != hash);
        }
        let paid_parts = self.list_paid_parts(hash);
        match paid_parts.first() {
            Some(&(preimage, _))
                if paid_parts
                    .iter()
                    .map(|(_, amount_msat)| amount_msat)
                    .sum::<u64>()
                    == request.amount_msat =>
            {
                Ok(PaymentReceipt {
                    preimage,
                    attempt_count: 0,
                })
            }
            Some((preimage, _)) => Err(ControlError::Refused(format!(
                "partly paid: {}",
                preimage.as_hex()
            ))),
            None => Err(ControlError::Refused("no part was fulfilled".into())),
        }
    }

    /// Lists the preimage and the amount of each fulfilled part of `hash`.
    fn list_paid_parts(&self, hash: [u8; 32]) -> Vec<([u8; 32], u64)> {
        let get_part = |offer: &Offer| match offer.stage {
            OfferStage::Fulfilled(preimage) if offer.terms.payment_hash == hash => {
                Some((preimage, offer.terms.amount_msat))
            }
            _ => None,
        };
        self.tables
            .borrow()
            .offers
            .iter()
            .filter_map(get_part)
            .collect()
    }

    /// Returns once each part has ended.
    async fn attempt_payment(&self, request: &PayRequest) {
        let update_payment = async |kind| {
            let (payment_hash, kind) = (request.payment_hash.into(), Some(kind));
            let update = proto::UpdatePaymentRequest { payment_hash, kind };
            request.approval.is_empty()
                || call!(self, call_with_replay, update_payment, update)
                    .await
                    .is_ok()
        };
        if !update_payment(Kind::Approval(format_approval_file(
            &self.simulation,
            &request.approval,
        )))
        .await
        {
            return;
        }
        let (offer_ids, mut is_routed) = (self.plan_parts(request), true);
        for &offer_id in &offer_ids {
            is_routed = is_routed
                && update_payment(Kind::AddPart(self.get_offer(offer_id).build_circuit())).await;
        }
        for &offer_id in &offer_ids {
            self.set_stage(
                offer_id,
                if is_routed {
                    OfferStage::Queued(Instant::now())
                } else {
                    OfferStage::Withdrawn
                },
            );
        }
        for offer_id in offer_ids {
            while !matches!(
                self.get_offer(offer_id).stage,
                OfferStage::Fulfilled(_) | OfferStage::Released(_)
            ) {
                sleep(PAYMENT_POLL_INTERVAL).await;
            }
            if self.get_offer(offer_id).stage == OfferStage::Released(Vec::new()) {
                let is_unrouted =
                    update_payment(Kind::RemovePart(self.get_offer(offer_id).build_circuit()))
                        .await;
                self.tables.borrow_mut().offers[offer_id as usize].is_unrouted = is_unrouted;
            }
        }
    }

    /// Divides the amount among the peer's channels. Returns no offer id if they cannot send it.
    fn plan_parts(&self, request: &PayRequest) -> Vec<u64> {
        let (mut unsent_msat, mut parts) = (request.amount_msat, Vec::new());
        // The model finds an HTLC's output by its value, so two payments' parts must differ.
        let [first_byte, second_byte, ..] = request.payment_hash;
        let offset_msat = u64::from(u16::from_le_bytes([first_byte, second_byte]) % 4096) * 1000;
        for handle in self.list_channels() {
            let spendable_msat = handle
                .view
                .borrow()
                .holder_balance_msat
                .saturating_sub(UNSPENDABLE_MSAT + offset_msat);
            let amount_msat = unsent_msat.min(spendable_msat);
            if handle.peer_id == request.peer_id && handle.is_usable.get() && amount_msat > 0 {
                parts.push((handle.slot, amount_msat));
                unsent_msat -= amount_msat;
            }
        }
        let kind = match request.approval.is_empty() {
            true => backing::Kind::Allowance,
            false => backing::Kind::Payment,
        };
        let plan_part = |(slot, amount_msat)| {
            let terms = proto::AddHtlc {
                amount_msat,
                payment_hash: request.payment_hash.into(),
                cltv_expiry: self.simulation.ledger.get_height() + PAYMENT_EXPIRY_BLOCKS,
                backing: Some(proto::Backing {
                    kind: kind.into(),
                    ..Default::default()
                }),
            };
            let payload = FinalPayload::new(
                amount_msat,
                terms.cltv_expiry,
                request.payload,
                request.amount_msat,
            );
            let session_key = std::array::from_fn(|_| self.simulation.draw_range(0..=u8::MAX));
            let result = OnionPacket::build_direct(
                &session_key,
                &request.peer_id,
                payload,
                &request.payment_hash,
            );
            self.plan_offer(slot, terms, result.expect("a peer's id is a point").0)
        };
        parts
            .into_iter()
            .filter(|_| unsent_msat == 0)
            .map(plan_part)
            .collect()
    }
}

/// Only `UNAVAILABLE` may still take effect.
pub(super) fn convert_status(status: Status) -> ControlError {
    match status.code() {
        Code::Unavailable => ControlError::Pending(status.message().into()),
        _ => ControlError::Refused(status.message().into()),
    }
}

/// Returns the file of the Borsh encoding `approval`, or no bytes for none.
pub(super) fn format_approval_file(simulation: &Simulation, approval: &[u8]) -> Vec<u8> {
    let file = borsh::from_slice(approval).map(|approval| ProposalFile {
        cluster_id: *simulation.keys.cluster.id(),
        amendments: Vec::new(),
        approval,
    });
    file.and_then(|file| file.to_bytes()).unwrap_or_default()
}
