//! The four BOLT 2 messages of an update: their single calls, their replays and their operations.
//! Also the check of a claimed secret.

use std::sync::Arc;

use lnquorum_client::{Action, ClientError, Origin};
use lnquorum_crypto::{Point, PublicNonce};
use lnquorum_protocol::{
    Channel, HtlcPreimage, LocalCommitment, LocalUpdate, OfferId, Operation, PeerSignatures, Phase,
    RemoteSecret, RemoteUpdate, Rule, SecretClaim, Update, Verdict,
};

use super::Service;
use super::replay::{
    Call, CallKind, has_local_updates, has_remote_updates, has_replacement,
    matches_held_commitment, sort_updates,
};
use super::slot::LockedSlot;
use super::update::{PlannedStep, UpdateParts};
use crate::error::{CallError, CallResult};
use crate::parse::*;
use crate::proto::{self, check_holder_secret_response};

/// The peer's `revoke_and_ack`.
pub(super) struct PeerRevocation {
    number: u64,
    secret: RemoteSecret,
    next_point: Point,
}

/// The peer's `commitment_signed`, with the updates before it.
pub(super) struct HolderCommitment {
    number: u64,
    updates: Vec<RemoteUpdate>,
    signatures: Arc<PeerSignatures>,
}

/// What our `commitment_signed` signs.
pub(super) struct PeerCommitment {
    number: u64,
    updates: Vec<LocalUpdate>,
    /// Sorted.
    dropped_offer_ids: Vec<OfferId>,
    pub peer_nonce: PublicNonce,
}

impl PeerRevocation {
    pub fn parse(request: &proto::ValidateCounterpartyRevocationRequest) -> CallResult<Self> {
        let (secret, point) = (
            &request.per_commitment_secret,
            &request.next_per_commitment_point,
        );
        Ok(Self {
            number: request.commitment_number,
            secret: RemoteSecret(parse_bytes("per_commitment_secret", secret)?),
            next_point: parse_point("next_per_commitment_point", point)?,
        })
    }

    /// Adds `StoreRemoteSecret` to `step`, unless this is a replay.
    pub fn plan(self, slot: &LockedSlot<'_>, step: &mut PlannedStep) -> CallResult<()> {
        let channel = slot.get_channel()?;
        if channel.history.count.checked_sub(1) == Some(self.number)
            && channel.last_remote_secret == self.secret
            && channel.remote_points.last() == Some(&self.next_point)
        {
            return Ok(());
        }
        // The number is the caller's, so a wrong one is no fault of the peer.
        let rule = Rule::CommitmentOrder;
        rule.require_equal("commitment_number", self.number, channel.history.count)?;
        step.operations.push(Operation::StoreRemoteSecret {
            number: self.number,
            secret: self.secret,
            next_point: self.next_point,
            proof: None,
        });
        Ok(())
    }
}

impl HolderCommitment {
    pub fn parse(request: &proto::ValidateHolderCommitmentRequest) -> CallResult<Self> {
        let updates = parse_remote_updates(&request.updates)?;
        let signatures = require_field("signatures", request.signatures.as_ref())?;
        Ok(Self {
            number: request.commitment_number,
            updates,
            signatures: Arc::new(parse_signatures(signatures)?),
        })
    }

    /// Adds `StoreLocalCommitment` to `step`, unless this is a replay.
    pub fn plan(self, slot: &LockedSlot<'_>, step: &mut PlannedStep) -> CallResult<()> {
        let Self {
            number,
            updates,
            signatures,
        } = self;
        let (channel, sorted_updates) = (slot.get_channel()?, sort_updates(&updates));
        let call = Call::new(CallKind::for_validation(number), &(number, &sorted_updates));
        step.calls.push(call);
        if let Some(held) = slot.state.get_local_commitment(number) {
            let is_unrecorded =
                number > 0 && number == slot.state.revoked_count && !slot.has_call_kind(call);
            Rule::CommitmentOrder.require(
                slot.has_call(call)
                    || has_remote_updates(&slot.state, number, &sorted_updates)
                    || (is_unrecorded
                        && matches_held_commitment(channel, &held.content, &sorted_updates)),
                format_args!("the updates of the held commitment {number}"),
                "other updates",
            )?;
            if held.signatures != signatures {
                LocalCommitment { signatures, ..held }.check_signatures(&slot.state)?;
            }
            return Ok(());
        }
        // The number and the order of the calls are the caller's, so they are no fault of the peer.
        let (rule, next_number) = (Rule::CommitmentOrder, slot.state.get_next_local_number());
        rule.require_equal("commitment_number", number, next_number)?;
        rule.require(
            channel.local_versions.len() < 2 && (number == 0 || channel.phase != Phase::Opening),
            "ActivateChannel or RevokeHolderCommitment before the next commitment",
            "no such call",
        )?;
        step.operations.push(Operation::StoreLocalCommitment {
            number,
            updates,
            signatures,
        });
        Ok(())
    }
}

impl PeerCommitment {
    pub fn parse(request: &proto::SignCounterpartyCommitmentRequest) -> CallResult<Self> {
        let mut dropped_offer_ids = request.dropped_tickets.clone();
        dropped_offer_ids.sort_unstable();
        Ok(Self {
            number: request.commitment_number,
            updates: parse_local_updates(&request.updates)?,
            dropped_offer_ids,
            peer_nonce: parse_nonce("counterparty_nonce", &request.counterparty_nonce)?,
        })
    }
}

impl Service {
    pub(super) async fn sign_counterparty_commitment(
        &self,
        request: proto::SignCounterpartyCommitmentRequest,
    ) -> CallResult<proto::CommitmentSignatures> {
        let parts = UpdateParts {
            peer_commitment: Some(PeerCommitment::parse(&request)?),
            ..UpdateParts::default()
        };
        let mut slot = self.lock_slot(request.slot).await?;
        let signatures = self.apply_parts(&mut slot, parts).await?.signatures;
        slot.confirm_state().await?;
        Ok(signatures.expect("peer_commitment is set"))
    }

    pub(super) async fn validate_counterparty_revocation(
        &self,
        request: proto::ValidateCounterpartyRevocationRequest,
    ) -> CallResult<proto::Channel> {
        self.keep_remote_secret(request.slot, &request);
        let parts = UpdateParts {
            peer_revocation: Some(PeerRevocation::parse(&request)?),
            ..UpdateParts::default()
        };
        self.apply_and_describe(request.slot, parts).await
    }

    pub(super) async fn validate_holder_commitment(
        &self,
        request: proto::ValidateHolderCommitmentRequest,
    ) -> CallResult<proto::Channel> {
        let parts = UpdateParts {
            holder_commitment: Some(HolderCommitment::parse(&request)?),
            ..UpdateParts::default()
        };
        self.apply_and_describe(request.slot, parts).await
    }

    pub(super) async fn revoke_holder_commitment(
        &self,
        request: proto::RevokeHolderCommitmentRequest,
    ) -> CallResult<proto::Revocation> {
        let parts = UpdateParts {
            revoked_number: Some(request.commitment_number),
            ..UpdateParts::default()
        };
        let mut slot = self.lock_slot(request.slot).await?;
        let revocation = self.apply_parts(&mut slot, parts).await?.revocation;
        slot.confirm_state().await?;
        Ok(revocation.expect("revoked_number is set"))
    }

    /// Adds `RevokeLocal` to `step`, unless commitment `number` is the last revoked one.
    pub(super) async fn plan_revocation(
        &self,
        slot: &mut LockedSlot<'_>,
        number: u64,
        step: &mut PlannedStep,
    ) -> CallResult<()> {
        let revoked_count = slot.state.revoked_count;
        if revoked_count.checked_sub(1) != Some(number) {
            Rule::CommitmentOrder.require_equal("commitment_number", number, revoked_count)?;
            let operation = self.client.prepare_revocation(slot.state.slot);
            let operation = self.client.run_while_available(operation).await;
            (step.operations).push(slot.check_result(operation, Origin::OwnUpdate)?);
        }
        Ok(())
    }

    /// Adds `SignRemote` to `step`, unless this is a replay. `stores_secret` tells whether the call
    /// has a new revocation of the peer.
    pub(super) async fn plan_signing(
        &self,
        slot: &LockedSlot<'_>,
        commitment: PeerCommitment,
        stores_secret: bool,
        step: &mut PlannedStep,
    ) -> CallResult<()> {
        let PeerCommitment {
            number,
            updates,
            dropped_offer_ids,
            ..
        } = commitment;
        let (channel, sorted_updates) = (slot.get_channel()?, sort_updates(&updates));
        let call = Call::new(
            CallKind::Signing,
            &(number, &sorted_updates, &dropped_offer_ids),
        );
        step.calls.push(call);
        let is_in_state = || match dropped_offer_ids.is_empty() {
            true => has_local_updates(channel, &sorted_updates),
            false => {
                !slot.has_call_kind(call)
                    && has_replacement(channel, &dropped_offer_ids, &sorted_updates)
            }
        };
        if channel.next_remote_number.checked_sub(1) == Some(number)
            && (slot.has_call(call) || is_in_state())
        {
            return Ok(());
        }
        let has_offer = (updates.iter()).any(|update| matches!(update, Update::Add { .. }));
        if has_offer && self.client.has_close_request(slot.state.slot) {
            let error = ClientError::Closing;
            return Err(CallError::from_action(&error, error.get_action()));
        }
        let dropped_htlc_ids = find_htlc_ids(channel, &dropped_offer_ids)?;
        if number == channel.next_remote_number
            && channel.is_awaiting_revocation()
            && !stores_secret
        {
            self.record_unsigned_preimages(slot, &updates).await?;
        }
        step.operations.push(Operation::SignRemote {
            number,
            updates,
            dropped_htlc_ids,
        });
        Ok(())
    }

    /// Keeps the preimages in `updates`, which cannot be signed while the peer owes a revocation.
    /// That is a change, so the caller is told to retry if one of them is new.
    async fn record_unsigned_preimages(
        &self,
        slot: &LockedSlot<'_>,
        updates: &[LocalUpdate],
    ) -> CallResult<()> {
        let preimages = updates.iter().filter_map(|update| match update {
            &Update::Fulfill { htlc_id, preimage } => Some(HtlcPreimage {
                htlc_id: Some(htlc_id),
                preimage,
            }),
            _ => None,
        });
        let preimages = slot.get_channel()?.select_incoming_preimages(preimages);
        let slot = slot.state.slot;
        if preimages.is_empty() || preimages.is_subset(&self.client.read_preimages(slot).await?) {
            return Ok(());
        }
        let preimages = Vec::from_iter(preimages);
        let error = match self.store_preimages(slot, &preimages).await {
            Ok(()) => ClientError::Unavailable(
                "the peer owes a revocation; the preimages are recorded".into(),
            ),
            Err(error) => error,
        };
        Err(CallError::from_action(&error, Action::Retry))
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

/// Returns the ids of the offered HTLCs with `offer_ids`.
fn find_htlc_ids(channel: &Channel, offer_ids: &[OfferId]) -> CallResult<Vec<u64>> {
    let find_id = |&offer_id: &OfferId| {
        let mut htlcs = channel.htlcs.iter();
        let live = htlcs.find(|live| live.get_backing().is_some_and(|(used, _)| used == offer_id));
        let live = live.ok_or_else(|| {
            let actual = format_args!("ticket {offer_id}");
            Rule::CommitmentOrder.build_violation("offered HTLCs in dropped_tickets", actual)
        })?;
        Ok(live.htlc.id)
    };
    offer_ids.iter().map(find_id).collect()
}
