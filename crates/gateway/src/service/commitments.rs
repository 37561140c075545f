//! The four calls of an update, and the check of a claimed secret.

use std::sync::Arc;

use lnquorum_channel::Side;
use lnquorum_client::{Action, ClientError, Origin};
use lnquorum_protocol::{
    Channel, LiveHtlc, LocalCommitment, LocalUpdate, Operation, Phase, RemoteSecret, Rule,
    SecretClaim, Ticket, Update, Verdict,
};

use super::Service;
use super::replay::{Call, CallKind, has_local_updates, has_remote_updates, sort_updates};
use super::slot::LockedSlot;
use crate::error::{CallError, CallResult};
use crate::format::format_commitment_point;
use crate::parse::*;
use crate::proto::{self, check_holder_secret_response};

impl Service {
    pub(super) async fn sign_counterparty_commitment(
        &self,
        request: proto::SignCounterpartyCommitmentRequest,
    ) -> CallResult<proto::CommitmentSignatures> {
        let (number, updates) = (
            request.commitment_number,
            parse_local_updates(&request.updates)?,
        );
        let peer_nonce = parse_nonce("counterparty_nonce", &request.counterparty_nonce)?;
        let mut slot = self.lock_slot(request.slot).await?;
        let channel = slot.get_channel()?;
        let mut dropped_tickets = request.dropped_tickets;
        dropped_tickets.sort_unstable();
        let sorted_updates = sort_updates(&updates);
        let call = Call::new(
            CallKind::Signing,
            &(number, &sorted_updates, &dropped_tickets),
        );
        let is_replay = channel.next_remote_number.checked_sub(1) == Some(number)
            && (slot.has_call(call)
                || (dropped_tickets.is_empty() && has_local_updates(channel, &sorted_updates)));
        let mut output = None;
        if !is_replay {
            let dropped_htlc_ids = find_htlc_ids(channel, &dropped_tickets)?;
            if number == channel.next_remote_number && channel.is_awaiting_revocation() {
                self.record_unsigned_preimages(&slot, &updates).await?;
            }
            let has_offer = (updates.iter()).any(|update| matches!(update, Update::Add { .. }));
            let origin = match updates.is_empty() && dropped_htlc_ids.is_empty() {
                true => Origin::Acknowledgment,
                false => Origin::OwnUpdate,
            };
            let operations = vec![Operation::SignRemote {
                number,
                updates,
                dropped_htlc_ids,
            }];
            if has_offer && dropped_tickets.is_empty() {
                self.check_offers(&mut slot, &operations).await?;
            }
            slot.add_call(call);
            let step = slot.submit_step(operations, Some(peer_nonce), origin);
            output = step.await?.signatures;
        }
        let signatures = match output {
            Some(output) => output.await,
            None => (self.client.sign_remote_commitment(request.slot, peer_nonce)).await,
        };
        let ticket = find_refused_ticket(slot.get_channel()?, signatures.as_ref().err());
        let signatures = (slot.check_result(signatures, Origin::OwnUpdate))
            .map_err(|error| error.with_ticket(ticket))?;
        Ok(proto::CommitmentSignatures {
            partial_signature: signatures.partial_signature.0.into(),
            nonce: signatures.nonce.to_bytes().into(),
            htlc_signatures: signatures
                .htlc_signatures
                .iter()
                .map(|signature| signature.0.into())
                .collect(),
        })
    }

    /// Makes the devices' sign checks before the commitment is recorded.
    async fn check_offers(
        &self,
        slot: &mut LockedSlot<'_>,
        operations: &[Operation],
    ) -> CallResult<()> {
        let transition = self.client.dry_run(slot.state.slot, operations);
        let state = slot.check_result(transition, Origin::OwnUpdate)?.state;
        if self.client.check_offers(&state).is_ok() {
            return Ok(());
        }
        // Only a current view may refuse. Without one, the devices decide.
        self.client.refresh_settings().await?;
        if !self.wait_for_ledger().await {
            return Ok(());
        }
        let result = self.client.check_offers(&state);
        let ticket = find_refused_ticket(state.get_channel()?, result.as_ref().err());
        match result {
            Err(ClientError::SignCheck { violation, .. }) => {
                Err(CallError::from(violation).with_ticket(ticket))
            }
            _ => Ok(()),
        }
    }

    /// Keeps the preimages in `updates`, which cannot be signed while the peer owes a revocation.
    /// That is a change, so the caller is told to retry if one of them is new.
    async fn record_unsigned_preimages(
        &self,
        slot: &LockedSlot<'_>,
        updates: &[LocalUpdate],
    ) -> CallResult<()> {
        let preimages = updates.iter().filter_map(|update| match update {
            Update::Fulfill { preimage, .. } => Some(*preimage),
            _ => None,
        });
        let preimages = slot.get_channel()?.select_incoming_preimages(preimages);
        let slot = slot.state.slot;
        if preimages.is_empty() || preimages.is_subset(&self.client.read_preimages(slot).await?) {
            return Ok(());
        }
        let preimages = Vec::from_iter(preimages);
        let error = match self.client.record_preimages(slot, &preimages).await {
            Ok(()) => ClientError::Unavailable(
                "the peer owes a revocation; the preimages are recorded".into(),
            ),
            Err(error) => error,
        };
        Err(CallError::from_action(&error, Action::Retry))
    }

    pub(super) async fn validate_counterparty_revocation(
        &self,
        request: proto::ValidateCounterpartyRevocationRequest,
    ) -> CallResult<proto::Channel> {
        let number = request.commitment_number;
        let secret = RemoteSecret(parse_bytes(
            "per_commitment_secret",
            &request.per_commitment_secret,
        )?);
        let next_point = parse_point(
            "next_per_commitment_point",
            &request.next_per_commitment_point,
        )?;
        let mut slot = self.lock_slot(request.slot).await?;
        let channel = slot.get_channel()?;
        let is_replay = channel.history.count.checked_sub(1) == Some(number)
            && channel.last_remote_secret == secret
            && channel.remote_points.last() == Some(&next_point);
        if !is_replay {
            // The number is the caller's, so a wrong one is no fault of the peer.
            Rule::CommitmentOrder.require_equal(
                "commitment_number",
                number,
                channel.history.count,
            )?;
            let operation = Operation::StoreRemoteSecret {
                number,
                secret,
                next_point,
                proof: None,
            };
            slot.submit_step(vec![operation], None, Origin::PeerMessage)
                .await?;
        }
        slot.describe_channel().await
    }

    pub(super) async fn validate_holder_commitment(
        &self,
        request: proto::ValidateHolderCommitmentRequest,
    ) -> CallResult<proto::Channel> {
        let (number, updates) = (
            request.commitment_number,
            parse_remote_updates(&request.updates)?,
        );
        let signatures = Arc::new(parse_signatures(require_field(
            "signatures",
            request.signatures.as_ref(),
        )?)?);
        let mut slot = self.lock_slot(request.slot).await?;
        let (channel, sorted_updates) = (slot.get_channel()?, sort_updates(&updates));
        let call = Call::new(CallKind::for_validation(number), &(number, &sorted_updates));
        if let Some(held) = slot.state.get_local_commitment(number) {
            Rule::CommitmentOrder.require(
                slot.has_call(call) || has_remote_updates(&slot.state, number, &sorted_updates),
                format_args!("the updates of the held commitment {number}"),
                "other updates",
            )?;
            if held.signatures != signatures {
                LocalCommitment { signatures, ..held }.check_signatures(&slot.state)?;
            }
            return slot.describe_channel().await;
        }
        // The number and the order of the calls are the caller's, so they are no fault of the peer.
        let (rule, next_number) = (Rule::CommitmentOrder, slot.state.get_next_local_number());
        rule.require_equal("commitment_number", number, next_number)?;
        rule.require(
            channel.local_versions.len() < 2 && (number == 0 || channel.phase != Phase::Opening),
            "ActivateChannel or RevokeHolderCommitment before the next commitment",
            "no such call",
        )?;
        let operation = Operation::HoldLocal {
            number,
            updates,
            signatures,
        };
        slot.add_call(call);
        slot.submit_step(vec![operation], None, Origin::PeerMessage)
            .await?;
        slot.describe_channel().await
    }

    pub(super) async fn revoke_holder_commitment(
        &self,
        request: proto::RevokeHolderCommitmentRequest,
    ) -> CallResult<proto::Revocation> {
        let number = request.commitment_number;
        let mut slot = self.lock_slot(request.slot).await?;
        let revoked_count = slot.state.revoked_count;
        let mut output = None;
        if revoked_count.checked_sub(1) != Some(number) {
            slot.get_channel()?;
            Rule::CommitmentOrder.require_equal("commitment_number", number, revoked_count)?;
            let operation = self.client.prepare_revocation(request.slot).await;
            let operation = slot.check_result(operation, Origin::OwnUpdate)?;
            output = (slot
                .submit_step(vec![operation], None, Origin::OwnUpdate)
                .await?)
                .secret;
        }
        let revocation = match output {
            Some(output) => output.await,
            None => self.client.fetch_last_secret(request.slot).await,
        };
        let revocation = slot.check_result(revocation, Origin::OwnUpdate)?;
        Ok(proto::Revocation {
            per_commitment_secret: revocation.secret.into(),
            next: format_commitment_point(&slot.state, number + 2)?,
        })
    }

    pub(super) async fn check_holder_secret(
        &self,
        request: proto::CheckHolderSecretRequest,
    ) -> CallResult<proto::CheckHolderSecretResponse> {
        let secret = RemoteSecret(parse_bytes(
            "per_commitment_secret",
            &request.per_commitment_secret,
        )?);
        let _slot = self.lock_slot(request.slot).await?;
        let verdict = match self
            .client
            .check_secret(SecretClaim {
                slot: request.slot,
                number: request.commitment_number,
                secret,
            })
            .await?
        {
            Verdict::Valid => check_holder_secret_response::Verdict::Valid,
            Verdict::Invalid => check_holder_secret_response::Verdict::Invalid,
            Verdict::Old => check_holder_secret_response::Verdict::Old,
            Verdict::Future => check_holder_secret_response::Verdict::Future,
        };
        Ok(proto::CheckHolderSecretResponse {
            verdict: verdict.into(),
        })
    }
}

/// Returns the ids of the offered HTLCs with `tickets`.
fn find_htlc_ids(channel: &Channel, tickets: &[Ticket]) -> CallResult<Vec<u64>> {
    let find_id = |&ticket: &Ticket| {
        let mut htlcs = channel.htlcs.iter();
        let live = htlcs.find(|live| live.get_backing().is_some_and(|(used, _)| used == ticket));
        let live = live.ok_or_else(|| {
            let actual = format_args!("ticket {ticket}");
            Rule::CommitmentOrder.build_violation("offered HTLCs in dropped_tickets", actual)
        })?;
        Ok(live.htlc.id)
    };
    tickets.iter().map(find_id).collect()
}

fn find_refused_ticket(channel: &Channel, error: Option<&ClientError>) -> Option<Ticket> {
    let ClientError::SignCheck { htlc_id, .. } = error? else {
        return None;
    };
    let backing = (channel.find_htlc(Side::Local, *htlc_id)).and_then(LiveHtlc::get_backing);
    backing.map(|(ticket, _)| ticket)
}
