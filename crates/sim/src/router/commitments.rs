//! The exchange of commitments, and its resumption after a reconnection.

use std::rc::Rc;

use lnquorum_channel::wire::{
    ChannelReestablish, CommitmentSigned, Message, NextLocalNonces, RevokeAndAck, UpdateAddHtlc,
    UpdateFailHtlc, UpdateFulfillHtlc,
};
use lnquorum_gateway::proto::check_holder_secret_response::Verdict;
use lnquorum_gateway::proto::update::Kind;
use lnquorum_gateway::proto::{self, Stage};
use tonic::{Code, Status};

use super::Connection;
use super::calls::call;
use super::channel::{ChannelTask, Link};
use super::conversion::*;
use crate::Property;

impl ChannelTask {
    pub async fn handle_message(&mut self, message: Message) -> Result<(), Status> {
        let update = match message {
            Message::UpdateAddHtlc(add) => {
                self.onions.insert(add.id, add.onion);
                Kind::Add(proto::AddHtlc {
                    amount_msat: add.amount_msat,
                    payment_hash: add.payment_hash.into(),
                    cltv_expiry: add.cltv_expiry,
                    backing: None,
                })
            }
            Message::UpdateFulfillHtlc(fulfill) => Kind::Fulfill(proto::FulfillHtlc {
                htlc_id: fulfill.id,
                preimage: fulfill.payment_preimage.into(),
            }),
            Message::UpdateFailHtlc(fail) => Kind::Fail(fail.id),
            Message::UpdateFee(fee) => Kind::FeeratePerKw(fee.feerate_per_kw),
            Message::CommitmentSigned(signed) => return self.receive_commitment(signed).await,
            Message::RevokeAndAck(revocation) => return self.receive_revocation(revocation).await,
            Message::ChannelReestablish(claim) => return self.receive_reestablish(claim).await,
            Message::ChannelReady(ready) => {
                let request = proto::ActivateChannelRequest {
                    slot: self.slot,
                    counterparty_second_point: format_point(ready.second_per_commitment_point),
                };
                if self.get_view().phase() == proto::channel::Phase::Opening {
                    self.link.peer_nonce = Some(ready.next_local_nonce);
                    let view =
                        call!(self.router, call_with_replay, activate_channel, request).await?;
                    self.set_view(view);
                }
                return Ok(());
            }
            Message::Error(_) => return Err(Status::aborted("the peer has sent an error")),
            message => return self.handle_closing_message(message).await,
        };
        self.link.received_updates.push(wrap_update(update));
        Ok(())
    }

    /// Validates and revokes, in one call or in two.
    async fn receive_commitment(&mut self, signed: CommitmentSigned) -> Result<(), Status> {
        let (slot, number) = (self.slot, self.get_view().next_holder_commitment_number);
        let commitment = proto::ValidateHolderCommitmentRequest {
            slot,
            commitment_number: number,
            updates: std::mem::take(&mut self.link.received_updates),
            signatures: Some(format_signatures(
                &signed.signature,
                &signed.htlc_signatures,
            )),
        };
        let mut request = proto::UpdateChannelRequest {
            slot,
            holder_revocation: Some(proto::RevokeHolderCommitmentRequest {
                slot,
                commitment_number: number - 1,
            }),
            ..Default::default()
        };
        if self.router.simulation.draw_bool(0.5) {
            request.holder_commitment = Some(commitment);
        } else {
            call!(
                self.router,
                call_or_abandon,
                validate_holder_commitment,
                commitment
            )
            .await?;
        }
        let response = call!(self.router, call_or_abandon, update_channel, request).await?;
        self.set_view(response.channel.unwrap_or_default());
        self.send_revocation(response.holder_revocation.unwrap_or_default());
        Ok(())
    }

    async fn receive_revocation(&mut self, revocation: RevokeAndAck) -> Result<(), Status> {
        let request = proto::ValidateCounterpartyRevocationRequest {
            slot: self.slot,
            commitment_number: self.get_view().counterparty_revoked_count,
            per_commitment_secret: revocation.per_commitment_secret.into(),
            next_per_commitment_point: format_point(revocation.next_per_commitment_point),
        };
        let view = call!(
            self.router,
            call_or_abandon,
            validate_counterparty_revocation,
            request
        )
        .await?;
        self.link.peer_nonce = (revocation
            .next_local_nonces
            .find_nonce(&self.funding_outpoint.txid))
        .copied();
        self.set_view(view);
        Ok(())
    }

    fn send_revocation(&self, revocation: proto::Revocation) {
        let next = revocation.next.unwrap_or_default();
        self.send_message(RevokeAndAck {
            channel_id: self.id,
            per_commitment_secret: parse_bytes(&revocation.per_commitment_secret),
            next_per_commitment_point: parse_point(&next.per_commitment_point),
            next_local_nonces: NextLocalNonces::new(
                self.funding_outpoint.txid,
                parse_bytes(&next.nonce),
            ),
        });
    }

    async fn revoke_commitment(&self, commitment_number: u64) -> Result<proto::Revocation, Status> {
        let request = proto::RevokeHolderCommitmentRequest {
            slot: self.slot,
            commitment_number,
        };
        call!(
            self.router,
            call_or_abandon,
            revoke_holder_commitment,
            request
        )
        .await
    }

    pub async fn send_reestablish(&mut self, connection: Rc<Connection>) -> Result<(), Status> {
        self.link = Link::default();
        if connection.closed.is_cancelled() || self.handle.is_closing.get() {
            return Ok(());
        }
        self.link.connection = Some(connection);
        self.refresh_view().await?;
        if !self.handle.is_closing.get() && self.get_view().next_holder_commitment.is_none() {
            self.revoke_commitment(self.get_view().holder_revoked_count)
                .await?;
            self.refresh_view().await?;
        }
        let view = self.get_view();
        if let Some(next) = view
            .next_holder_commitment
            .filter(|_| !self.handle.is_closing.get())
        {
            self.send_message(ChannelReestablish {
                channel_id: self.id,
                next_commitment_number: view.next_holder_commitment_number,
                next_revocation_number: view.counterparty_revoked_count,
                your_last_per_commitment_secret: view.last_counterparty_secret[..]
                    .try_into()
                    .unwrap_or_default(),
                my_current_per_commitment_point: parse_point(&next.per_commitment_point),
                next_local_nonces: NextLocalNonces::new(
                    self.funding_outpoint.txid,
                    parse_bytes(&next.nonce),
                ),
            });
        }
        Ok(())
    }

    async fn receive_reestablish(&mut self, claim: ChannelReestablish) -> Result<(), Status> {
        let view = self.get_view();
        if let Some(commitment_number) = claim.next_revocation_number.checked_sub(1) {
            let request = proto::CheckHolderSecretRequest {
                slot: self.slot,
                commitment_number,
                per_commitment_secret: claim.your_last_per_commitment_secret.into(),
            };
            let verdict = call!(self.router, call_or_abandon, check_holder_secret, request)
                .await?
                .verdict();
            let detail = format_args!("CheckHolderSecret calls a true secret {verdict:?}");
            (self.router.simulation)
                .record_result(Property::Answer.require(verdict == Verdict::Valid, detail));
        }
        self.link.is_synchronized = true;
        self.link.peer_nonce = claim
            .next_local_nonces
            .find_nonce(&self.funding_outpoint.txid)
            .copied();
        self.link.has_sent_ready =
            claim.next_commitment_number > 1 || view.next_holder_commitment_number > 1;
        self.link.lacks_commitment =
            claim.next_commitment_number < view.next_counterparty_commitment_number;
        self.is_shutdown_requested |= view.has_sent_shutdown;
        self.send_ready();
        if claim.next_revocation_number < view.holder_revoked_count {
            self.link.lacks_later_revocation =
                self.link.lacks_commitment && view.revoked_after_signing;
            if !self.link.lacks_later_revocation {
                self.send_revocation(self.revoke_commitment(claim.next_revocation_number).await?);
            }
        }
        self.sign_due_commitment().await
    }

    /// Signs the newest commitment again if the peer lacks it, or else a new one if an update is due.
    pub async fn sign_due_commitment(&mut self) -> Result<(), Status> {
        loop {
            let view = self.get_view();
            let Some(request) = self.build_signing(&view) else {
                return Ok(());
            };
            let updates = request.updates.clone();
            let request = proto::UpdateChannelRequest {
                slot: self.slot,
                counterparty_commitment: Some(request),
                ..Default::default()
            };
            let status = match call!(self.router, call_or_abandon, update_channel, request).await {
                Ok(response) => return self.send_commitment(response).await,
                Err(status) if status.code() == Code::FailedPrecondition => status,
                Err(status) => return Err(status),
            };
            let get_trailer = |name| {
                status
                    .metadata()
                    .get(name)?
                    .to_str()
                    .ok()?
                    .parse::<u64>()
                    .ok()
            };
            match (
                get_trailer("lnquorum-ticket"),
                get_trailer("lnquorum-htlc-id"),
            ) {
                (Some(offer_id), Some(_)) if self.dropped_offer_ids.insert(offer_id) => {
                    self.router
                        .simulation
                        .count_event("gateway/replaced commitments");
                    self.refresh_view().await?;
                    self.link.lacks_commitment = true;
                }
                (_, Some(_)) => return Err(status),
                (offer_id, None) if self.router.refuse_updates(self.slot, offer_id, &updates) => {
                    return Ok(());
                }
                _ => return Err(status),
            }
        }
    }

    fn build_signing(
        &self,
        view: &proto::Channel,
    ) -> Option<proto::SignCounterpartyCommitmentRequest> {
        let mut request = proto::SignCounterpartyCommitmentRequest {
            slot: self.slot,
            commitment_number: view.next_counterparty_commitment_number,
            counterparty_nonce: self.link.peer_nonce?.into(),
            ..Default::default()
        };
        if self.link.lacks_commitment {
            request.commitment_number -= 1;
            let offer_ids = view.htlcs.iter().filter_map(|htlc| htlc.ticket);
            request.dropped_tickets = offer_ids
                .filter(|offer_id| self.dropped_offer_ids.contains(offer_id))
                .collect();
            request.updates = match request.dropped_tickets.is_empty() {
                true => view.unacknowledged_updates.clone(),
                // The commitment keeps the padding HTLC of an earlier replacement.
                false if view.unacknowledged_updates.iter().any(is_padding_htlc) => Vec::new(),
                false => vec![self.router.build_padding_htlc(self.slot)],
            };
            return Some(request);
        }
        let is_acknowledged = |htlc: &proto::Htlc| match &htlc.removal {
            Some(removal) if htlc.is_offered => removal.stage() == Stage::Acknowledged,
            _ => !htlc.is_offered && htlc.stage() == Stage::Acknowledged,
        };
        let owes_commitment = view.htlcs.iter().any(is_acknowledged)
            || (view.fee_updates.iter())
                .any(|update| !view.is_funder && update.stage() == Stage::Acknowledged);
        if view.next_counterparty_commitment_number != view.counterparty_revoked_count + 1
            || !self.link.has_sent_ready
        {
            return None;
        }
        request.updates = self
            .router
            .list_due_updates(view, !self.is_shutdown_requested);
        (owes_commitment || !request.updates.is_empty()).then_some(request)
    }

    async fn send_commitment(
        &mut self,
        response: proto::UpdateChannelResponse,
    ) -> Result<(), Status> {
        let (view, signed) = (
            response.channel.unwrap_or_default(),
            response.counterparty_commitment.unwrap_or_default(),
        );
        for update in &view.unacknowledged_updates {
            self.send_update(&view, update);
        }
        self.send_message(CommitmentSigned {
            channel_id: self.id,
            htlc_signatures: (signed.htlc_signatures.iter())
                .map(|signature| parse_bytes(signature))
                .collect(),
            funding_txid: Some(self.funding_outpoint.txid),
            signature: parse_signature(&signed.partial_signature, &signed.nonce),
        });
        let revoked_count = view.holder_revoked_count;
        self.set_view(view);
        self.link.lacks_commitment = false;
        if std::mem::take(&mut self.link.lacks_later_revocation) {
            self.send_revocation(self.revoke_commitment(revoked_count - 1).await?);
        }
        Ok(())
    }

    fn send_update(&self, view: &proto::Channel, update: &proto::Update) {
        let channel_id = self.id;
        match update.kind.clone() {
            Some(Kind::Add(add)) => {
                let offer_id = add.backing.unwrap_or_default().ticket;
                let htlc = view.htlcs.iter().find(|htlc| htlc.ticket == Some(offer_id));
                self.send_message(UpdateAddHtlc {
                    channel_id,
                    id: htlc
                        .expect("the channel has the HTLC of an unacknowledged offer")
                        .id,
                    amount_msat: add.amount_msat,
                    payment_hash: parse_bytes(&add.payment_hash),
                    cltv_expiry: add.cltv_expiry,
                    onion: self.router.get_offer(offer_id).onion,
                    path_key: None,
                });
            }
            Some(Kind::Fulfill(fulfill)) => self.send_message(UpdateFulfillHtlc {
                channel_id,
                id: fulfill.htlc_id,
                payment_preimage: parse_bytes(&fulfill.preimage),
            }),
            Some(Kind::Fail(id)) => self.send_message(UpdateFailHtlc {
                channel_id,
                id,
                reason: b"rejected".to_vec(),
            }),
            Some(Kind::FeeratePerKw(_)) | None => {}
        }
    }
}

fn is_padding_htlc(update: &proto::Update) -> bool {
    matches!(&update.kind, Some(proto::update::Kind::Add(add))
        if add.backing.is_some_and(|backing| backing.kind() == proto::backing::Kind::Probe))
}
