//! Turns the parts of an update into as few steps as the cluster allows.

use futures::future::join_all;
use lnquorum_channel::Side;
use lnquorum_client::peer_rules::{check_new_offers, check_replaceable};
use lnquorum_client::{
    ClientError, CommitmentSignatures, HtlcRefusal, Origin, PendingOutput, RevocationSecret,
};
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    Backing, Channel, IncomingHtlcId, LiveHtlc, LocalUpdate, OfferId, Operation, Refusal, Rule,
    Slot, SlotState, Transition, Update, Violation,
};

use super::Service;
use super::commitments::{HolderCommitment, PeerCommitment, PeerRevocation};
use super::evidence::find_linked_slot;
use super::replay::Call;
use super::slot::LockedSlot;
use crate::error::{CallError, CallResult};
use crate::format::format_commitment_point;
use crate::proto;

/// The parts of an update. Each is a replay, or becomes operations.
#[derive(Default)]
pub(super) struct UpdateParts {
    pub peer_revocation: Option<PeerRevocation>,
    pub holder_commitment: Option<HolderCommitment>,
    /// Whether `holder_commitment` precedes `peer_revocation`.
    pub is_commitment_first: bool,
    /// The number of the commitment of ours to revoke.
    pub revoked_number: Option<u64>,
    pub route_changes: Vec<proto::RouteChange>,
    pub peer_commitment: Option<PeerCommitment>,
}

/// What `revoked_number` and `peer_commitment` of [`UpdateParts`] yield.
pub(super) struct UpdateOutputs {
    pub revocation: Option<proto::Revocation>,
    pub signatures: Option<proto::CommitmentSignatures>,
}

/// Operations, with the calls that their step logs. Those include replays, because the step can
/// remove their arguments from the state.
#[derive(Default)]
pub(super) struct PlannedStep {
    pub operations: Vec<Operation>,
    pub calls: Vec<Call>,
    /// The HTLCs that the operations write off, each with the `amount_msat` to charge.
    pub write_offs: Vec<(IncomingHtlcId, u64)>,
}

#[derive(Default)]
struct PendingOutputs {
    secret: Option<PendingOutput<RevocationSecret>>,
    signatures: Option<PendingOutput<CommitmentSignatures>>,
}

impl Service {
    pub(super) async fn update_channel(
        &self,
        request: proto::UpdateChannelRequest,
    ) -> CallResult<proto::UpdateChannelResponse> {
        let slot = request.slot;
        if let Some(revocation) = &request.counterparty_revocation {
            self.keep_remote_secret(slot, revocation);
        }
        let parts = parse_parts(request)?;
        let mut slot = self.lock_slot(slot).await?;
        let outputs = self.apply_parts(&mut slot, parts).await?;
        Ok(proto::UpdateChannelResponse {
            channel: Some(slot.describe_channel().await?),
            holder_revocation: outputs.revocation,
            counterparty_commitment: outputs.signatures,
        })
    }

    /// Serves a call that has no output but the channel.
    pub(super) async fn apply_and_describe(
        &self,
        slot: Slot,
        parts: UpdateParts,
    ) -> CallResult<proto::Channel> {
        let mut slot = self.lock_slot(slot).await?;
        self.apply_parts(&mut slot, parts).await?;
        slot.describe_channel().await
    }

    /// Checks all `parts` before it submits any of them.
    pub(super) async fn apply_parts(
        &self,
        slot: &mut LockedSlot<'_>,
        parts: UpdateParts,
    ) -> CallResult<UpdateOutputs> {
        slot.get_channel()?;
        let peer_nonce = (parts.peer_commitment.as_ref()).map(|commitment| commitment.peer_nonce);
        let (mut received, mut own) = (PlannedStep::default(), PlannedStep::default());
        if let Some(revocation) = parts.peer_revocation {
            revocation.plan(slot, &mut received)?;
        }
        let stores_secret = !received.operations.is_empty();
        if let Some(commitment) = parts.holder_commitment {
            commitment.plan(slot, &mut received)?;
        }
        if parts.is_commitment_first {
            received.operations.reverse();
        }
        if let Some(number) = parts.revoked_number {
            self.plan_revocation(slot, number, &mut own).await?;
        }
        let mut linked_slots = Vec::new();
        if !parts.route_changes.is_empty() {
            own.write_offs = (self.list_write_offs(slot.state.slot, &parts.route_changes)).await?;
            // The earlier parts can release offer ids and reveal preimages.
            let transition = self.dry_run_steps(slot, &received, &own, &[]).await?;
            let state = transition.map_or(slot.state.clone(), |transition| transition.state);
            let channel = state.get_channel()?;
            let operations = self
                .plan_circuit_changes(channel, &parts.route_changes)
                .await?;
            linked_slots.extend(
                (operations.iter()).filter_map(|operation| find_linked_slot(channel, operation)),
            );
            own.operations.extend(operations);
        }
        if let Some(commitment) = parts.peer_commitment {
            (self.plan_signing(slot, commitment, stores_secret, &mut own)).await?;
        }
        self.check_new_updates(slot.get_channel()?, own.list_new_updates())?;
        self.obtain_backing(slot, own.list_new_updates()).await?;
        let new_offer_ids = own.list_new_offer_ids();
        if !new_offer_ids.is_empty()
            || !linked_slots.is_empty()
            || self.needs_two_steps(&received, &own)
        {
            let transition = (self.dry_run_steps(slot, &received, &own, &linked_slots)).await?;
            if let Some(transition) = transition.filter(|_| !new_offer_ids.is_empty()) {
                self.check_offers(&transition.state, &new_offer_ids).await?;
            }
        }
        (self.check_failures(slot.state.slot, own.list_new_updates())).await?;
        // A charge cannot be undone, so it follows every check.
        if !own.write_offs.is_empty() {
            let charges = self.client.obtain_write_off_charges(&own.write_offs);
            self.client.run_while_available(charges).await?;
        }
        let pending = self.submit_steps(slot, received, own, peer_nonce).await?;
        let revocation = match parts.revoked_number {
            Some(number) => Some(
                self.collect_revocation(slot, number, pending.secret)
                    .await?,
            ),
            None => None,
        };
        let signatures = match peer_nonce {
            Some(nonce) => Some((self.collect_signatures(slot, nonce, pending.signatures)).await?),
            None => None,
        };
        Ok(UpdateOutputs {
            revocation,
            signatures,
        })
    }

    /// Waits until each forward in `updates` is backed. An error names its offer id, which the caller can omit.
    async fn obtain_backing(
        &self,
        slot: &mut LockedSlot<'_>,
        updates: &[LocalUpdate],
    ) -> CallResult<()> {
        let forwards = updates.iter().filter_map(|update| match *update {
            Update::Add {
                funding: (offer_id, Backing::Forward(incoming_htlc_id)),
                ..
            } => Some((incoming_htlc_id, offer_id)),
            _ => None,
        });
        let forwards = Vec::from_iter(forwards.filter(|&(incoming_htlc_id, offer_id)| {
            !self.client.is_forward_backed(incoming_htlc_id, offer_id)
        }));
        let obtain = async |&(incoming_htlc_id, offer_id): &(IncomingHtlcId, OfferId)| {
            let attempt = || {
                (self.client).run_while_available(
                    self.client
                        .obtain_forward_backing(incoming_htlc_id, offer_id),
                )
            };
            let height = self.chain_tracker.get_height();
            match attempt().await {
                // Only a current view may refuse, because a recent block can add fee outputs.
                Err(ClientError::Rejected(_))
                    if self.wait_for_ledger().await
                        && self.chain_tracker.get_height() != height =>
                {
                    attempt().await
                }
                result => result,
            }
        };
        let results = join_all(forwards.iter().map(obtain)).await;
        for ((_, offer_id), result) in forwards.into_iter().zip(results) {
            if let Err(ClientError::Rejected(refusal @ Refusal::Policy(_))) = &result {
                let reason = HtlcRefusal::from_rejection(refusal);
                self.client.record_refused_forward(slot.state.slot, reason);
            }
            (slot.check_result(result, Origin::OwnUpdate))
                .map_err(|error| error.with_offer_id(Some(offer_id)))?;
        }
        Ok(())
    }

    /// Without merged steps, a hold must be certified before the revocation that it allows.
    fn needs_two_steps(&self, received: &PlannedStep, own: &PlannedStep) -> bool {
        let is_hold =
            |operation: &Operation| matches!(operation, Operation::StoreLocalCommitment { .. });
        !self.client.cluster().allows_new_merged_steps()
            && received.operations.iter().any(is_hold)
            && matches!(own.operations.first(), Some(Operation::RevokeLocal { .. }))
    }

    /// Returns the transition of the last step, or `None` if there is no operation.
    async fn dry_run_steps(
        &self,
        slot: &mut LockedSlot<'_>,
        received: &PlannedStep,
        own: &PlannedStep,
        linked_slots: &[Slot],
    ) -> CallResult<Option<Transition>> {
        if received.operations.is_empty() && own.operations.is_empty() {
            return Ok(None);
        }
        let index = slot.state.slot;
        let dry_run_last = |parent: Option<&Transition>, operations: &[Operation]| {
            (self.client).dry_run_with_write_offs(index, parent, operations, &own.write_offs)
        };
        let dry_run = || {
            if self.needs_two_steps(received, own) {
                (self.client.dry_run(index, &received.operations))
                    .and_then(|first| dry_run_last(Some(&first), &own.operations))
            } else {
                let operations = [&received.operations[..], &own.operations].concat();
                dry_run_last(None, &operations)
            }
        };
        let result = self.require_evidence(linked_slots, dry_run).await?;
        (self.check_step_result(slot, result, &received.operations, own.get_origin())).map(Some)
    }

    async fn submit_steps(
        &self,
        slot: &mut LockedSlot<'_>,
        mut received: PlannedStep,
        own: PlannedStep,
        peer_nonce: Option<PublicNonce>,
    ) -> CallResult<PendingOutputs> {
        let needs_two_steps = self.needs_two_steps(&received, &own);
        received.calls.iter().for_each(|call| slot.add_call(*call));
        if needs_two_steps {
            let operations = std::mem::take(&mut received.operations);
            (slot.submit_step(operations, None, Origin::PeerMessage)).await?;
        }
        let operations = [&received.operations[..], &own.operations].concat();
        let is_signing = match operations.last() {
            Some(operation) => matches!(operation, Operation::SignRemote { .. }),
            None => return Ok(PendingOutputs::default()),
        };
        own.calls.iter().for_each(|call| slot.add_call(*call));
        let result = (slot.submit(operations, peer_nonce.filter(|_| is_signing))).await;
        let step = self.check_step_result(slot, result, &received.operations, own.get_origin())?;
        Ok(PendingOutputs {
            secret: step.secret,
            signatures: step.signatures,
        })
    }

    /// Attributes an error of a step that starts with the peer's operations `received`. Only a
    /// violation by those is the peer's fault; another one has `own_origin`.
    fn check_step_result<T>(
        &self,
        slot: &mut LockedSlot<'_>,
        result: Result<T, ClientError>,
        received: &[Operation],
        own_origin: Origin,
    ) -> CallResult<T> {
        let origin = match &result {
            _ if received.is_empty() => own_origin,
            Err(ClientError::Rejected(Refusal::Policy(violation)))
                if violation.rule != Rule::PeerSignature =>
            {
                let transition = self.client.dry_run(slot.state.slot, received);
                slot.check_result(transition, Origin::PeerMessage)?;
                own_origin
            }
            _ => Origin::PeerMessage,
        };
        slot.check_result(result, origin)
    }

    /// Checks the funder's balance and makes the devices' sign checks on `state`, before its
    /// commitment is recorded. An error names one of `new_offer_ids`, which the caller can omit.
    async fn check_offers(&self, state: &SlotState, new_offer_ids: &[OfferId]) -> CallResult<()> {
        let channel = state.get_channel()?;
        let build_error = |offer_id: Option<OfferId>, violation: Violation| {
            let offer_id = offer_id.filter(|offer_id| new_offer_ids.contains(offer_id));
            CallError::from(violation).with_offer_id(offer_id.or(new_offer_ids.first().copied()))
        };
        let limits = &self.client.get_settings().limits;
        // Where no padding HTLC fits the dust limit, this check would refuse every offer on an idle channel.
        let check_padding_htlcs = |()| match limits.compute_max_padding_htlc_count(channel) {
            0 => Ok(()),
            _ => check_replaceable(channel, limits),
        };
        (check_new_offers(channel).and_then(check_padding_htlcs))
            .map_err(|(offer_id, violation)| build_error(Some(offer_id), violation))?;
        (self.client.check_watchtowers())
            .and_then(|()| self.client.check_allowance_slot())
            .map_err(|violation| build_error(None, violation))?;
        // The gateway's bitcoind can lag or fail, and the devices count from their own height.
        if let Some(height) = self.client.get_confirmed_height()
            && !self.has_voters_height()
        {
            let margin_blocks = self.client.get_settings().limits.min_expiry_margin_blocks;
            for live in &channel.htlcs {
                if let Some((offer_id, backing)) = live.get_backing()
                    && backing != Backing::PaddingHtlc
                    && new_offer_ids.contains(&offer_id)
                {
                    let distance_blocks = live.htlc.cltv_expiry.saturating_sub(height);
                    Rule::ExpiryMargin
                        .require_at_least("blocks until expiry", distance_blocks, margin_blocks)
                        .map_err(|violation| build_error(Some(offer_id), violation))?;
                }
            }
        }
        if self.client.check_offers(state).is_ok() {
            return Ok(());
        }
        // Only a current view may refuse. Without one, the devices decide.
        self.client.refresh_settings().await?;
        let mut slots = vec![state.slot];
        for live in channel.htlcs.iter().filter(|live| live.is_newly_offered()) {
            if let Some((_, Backing::Forward(incoming_htlc_id))) = live.get_backing() {
                slots.push(incoming_htlc_id.slot);
            }
        }
        if tokio::join!(self.wait_for_ledger(), self.wait_for_channels(&slots)) != (true, true) {
            return Ok(());
        }
        let result = self.client.check_offers(state);
        let offer_id = find_refused_offer_id(state.get_channel()?, result.as_ref().err());
        match result {
            Err(ClientError::SignCheck { violation, htlc_id }) => {
                let backing =
                    (channel.find_htlc(Side::Local, htlc_id)).and_then(LiveHtlc::get_backing);
                if matches!(backing, Some((_, Backing::Forward(_)))) {
                    let reason = HtlcRefusal::from_rejection(&violation.clone().into());
                    self.client.record_refused_forward(state.slot, reason);
                }
                Err(build_error(offer_id, violation))
            }
            _ => Ok(()),
        }
    }

    /// `pending` is `None` in a replay.
    async fn collect_revocation(
        &self,
        slot: &mut LockedSlot<'_>,
        number: u64,
        pending: Option<PendingOutput<RevocationSecret>>,
    ) -> CallResult<proto::Revocation> {
        let result = (self.client).run_while_available(async {
            match pending {
                Some(output) => output.await,
                None => self.client.fetch_last_secret(slot.state.slot).await,
            }
        });
        let result = result.await;
        let revocation = slot.check_result(result, Origin::OwnUpdate)?;
        Ok(proto::Revocation {
            per_commitment_secret: revocation.secret.into(),
            next: format_commitment_point(&slot.state, number + 2)?,
        })
    }

    /// `pending` is `None` in a replay.
    async fn collect_signatures(
        &self,
        slot: &mut LockedSlot<'_>,
        peer_nonce: PublicNonce,
        pending: Option<PendingOutput<CommitmentSignatures>>,
    ) -> CallResult<proto::CommitmentSignatures> {
        let index = slot.state.slot;
        let result = (self.client).run_while_available(async {
            match pending {
                Some(output) => output.await,
                None => self.client.sign_remote_commitment(index, peer_nonce).await,
            }
        });
        let result = result.await;
        let offer_id = find_refused_offer_id(slot.get_channel()?, result.as_ref().err());
        let signatures = (slot.check_result(result, Origin::OwnUpdate))
            .map_err(|error| error.with_offer_id(offer_id))?;
        Ok(proto::CommitmentSignatures {
            partial_signature: signatures.partial_signature.0.into(),
            nonce: signatures.nonce.to_bytes().into(),
            htlc_signatures: (signatures.htlc_signatures.iter())
                .map(|signature| signature.0.into())
                .collect(),
        })
    }
}

impl PlannedStep {
    /// Lists our updates, if the step signs a commitment.
    fn list_new_updates(&self) -> &[LocalUpdate] {
        match self.operations.last() {
            Some(Operation::SignRemote { updates, .. }) => updates,
            _ => &[],
        }
    }

    /// Lists the offer ids of the step's offers. It omits a replacement's padding HTLC, which no check may block.
    fn list_new_offer_ids(&self) -> Vec<OfferId> {
        let is_replacement = matches!(
            self.operations.last(),
            Some(Operation::SignRemote { dropped_htlc_ids, .. }) if !dropped_htlc_ids.is_empty()
        );
        let find_offer_id = |update: &LocalUpdate| match *update {
            Update::Add {
                funding: (offer_id, backing),
                ..
            } => (!is_replacement || backing != Backing::PaddingHtlc).then_some(offer_id),
            _ => None,
        };
        Vec::from_iter(self.list_new_updates().iter().filter_map(find_offer_id))
    }

    /// Returns the origin of a step with our own operations.
    fn get_origin(&self) -> Origin {
        match self.operations.last() {
            Some(Operation::SignRemote {
                updates,
                dropped_htlc_ids,
                ..
            }) if updates.is_empty() && dropped_htlc_ids.is_empty() => Origin::Acknowledgment,
            _ => Origin::OwnUpdate,
        }
    }
}

fn parse_parts(request: proto::UpdateChannelRequest) -> CallResult<UpdateParts> {
    let check_slot = |name: &str, slot: Slot| match slot == 0 || slot == request.slot {
        true => Ok(()),
        false => Err(CallError::from_argument(format!(
            "{name}.slot: expected 0 or {}, got {slot}",
            request.slot
        ))),
    };
    let mut parts = UpdateParts {
        is_commitment_first: request.is_commitment_first,
        route_changes: request.route_changes,
        ..UpdateParts::default()
    };
    if let Some(part) = &request.counterparty_revocation {
        check_slot("counterparty_revocation", part.slot)?;
        parts.peer_revocation = Some(PeerRevocation::parse(part)?);
    }
    if let Some(part) = &request.holder_commitment {
        check_slot("holder_commitment", part.slot)?;
        parts.holder_commitment = Some(HolderCommitment::parse(part)?);
    }
    if let Some(part) = &request.holder_revocation {
        check_slot("holder_revocation", part.slot)?;
        parts.revoked_number = Some(part.commitment_number);
    }
    if let Some(part) = &request.counterparty_commitment {
        check_slot("counterparty_commitment", part.slot)?;
        parts.peer_commitment = Some(PeerCommitment::parse(part)?);
    }
    Ok(parts)
}

fn find_refused_offer_id(channel: &Channel, error: Option<&ClientError>) -> Option<OfferId> {
    let ClientError::SignCheck { htlc_id, .. } = error? else {
        return None;
    };
    let backing = (channel.find_htlc(Side::Local, *htlc_id)).and_then(LiveHtlc::get_backing);
    backing.map(|(offer_id, _)| offer_id)
}
