//! The calls that tie HTLCs to what pays for them.

use std::collections::HashMap;

use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_client::Origin;
use lnquorum_protocol::{
    Channel, Evidence, IncomingHtlcId, LiveHtlc, Missing, OfferId, Operation, PAYMENT_SLOT,
    Refusal, Rule, Slot,
};

use super::Service;
use super::slot::require_channel;
use super::update::UpdateParts;
use crate::error::{CallError, CallResult};
use crate::format::format_circuit;
use crate::parse::*;
use crate::proto::{self, route_change, update_payment_request};

/// What a circuit change acts on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Target {
    Htlc(u64),
    OfferId(OfferId),
    Preimage(OfferId),
    OfferIdFloor(OfferId),
}

/// One change of `UpdateRoutes`.
struct PlannedChange {
    operation: Operation,
    target: Target,
    /// Whether the channel has the change's effect before the call.
    is_applied: bool,
}

impl Service {
    pub(super) async fn update_routes(
        &self,
        request: proto::UpdateRoutesRequest,
    ) -> CallResult<proto::Channel> {
        let parts = UpdateParts {
            route_changes: request.changes,
            ..UpdateParts::default()
        };
        self.apply_and_describe(request.slot, parts).await
    }

    /// Lists the HTLCs that `changes` write off, each with its circuit's `amount_msat`.
    pub(super) async fn list_write_offs(
        &self,
        slot: Slot,
        changes: &[proto::RouteChange],
    ) -> CallResult<Vec<(IncomingHtlcId, u64)>> {
        let mut write_offs = Vec::new();
        for change in changes {
            if let Some(route_change::Kind::WriteOffHtlc(htlc_id)) = change.kind
                && let state = self.require_state(slot)?
                && let Some(live) = require_channel(&state)?.find_htlc(Side::Remote, htlc_id)
                && let Some(circuit) = live.get_circuit()
            {
                self.client
                    .get_settings()
                    .limits
                    .check_small_forward(&circuit)?;
                if self.client.get_highest_height() < Some(circuit.cltv_expiry) {
                    // Only a current view may refuse.
                    let is_current = self.wait_for_channels(&[]).await && self.has_voters_height();
                    let height = (self.client.get_highest_height())
                        .filter(|&height| is_current || height >= circuit.cltv_expiry)
                        .ok_or(Refusal::NotYet(Missing::Ledger))?;
                    Rule::FailBack.require_at_least(
                        "height of a write-off",
                        height,
                        circuit.cltv_expiry,
                    )?;
                }
                // While the gateway's bitcoind lags, only a watchtower sees the next peer's claim.
                let is_fulfilled = (self.client.read_preimages(slot).await?.iter()).any(|item| {
                    item.htlc_id.is_none_or(|id| id == htlc_id)
                        && compute_payment_hash(&item.preimage) == live.htlc.payment_hash
                });
                Rule::FailBack.require(
                    !is_fulfilled,
                    "a write-off of an HTLC without a preimage",
                    format_args!("HTLC {htlc_id}, whose recorded_preimage is in GetChannel"),
                )?;
                write_offs.push((IncomingHtlcId { slot, htlc_id }, circuit.amount_msat));
            }
        }
        Ok(write_offs)
    }

    /// Returns the operations for those of `changes` that `channel` still lacks.
    pub(super) async fn plan_circuit_changes(
        &self,
        channel: &Channel,
        changes: &[proto::RouteChange],
    ) -> CallResult<Vec<Operation>> {
        let changes = (changes.iter()).map(|change| plan_circuit_change(channel, change));
        let mut operations = Vec::new();
        for operation in select_operations(changes.collect::<CallResult<_>>()?) {
            self.check_offer_id(&operation).await?;
            let bar = match operation {
                Operation::UnrouteHtlc { htlc_id, .. }
                    if !self.is_release_listed(channel, htlc_id) =>
                {
                    Some(Operation::BarCircuits { htlc_id })
                }
                _ => None,
            };
            operations.push(operation);
            operations.extend(bar);
        }
        Ok(operations)
    }

    /// Tells whether the outgoing channel lists the offer id of the incoming HTLC `htlc_id` as released.
    fn is_release_listed(&self, channel: &Channel, htlc_id: u64) -> bool {
        let live = channel.find_htlc(Side::Remote, htlc_id);
        live.and_then(LiveHtlc::get_circuit).is_some_and(|circuit| {
            let state = self.client.get_state(circuit.slot);
            let outgoing = state.as_ref().and_then(|state| state.channel.as_ref());
            outgoing.is_some_and(|outgoing| outgoing.offer_ids.released.contains(&circuit.offer_id))
        })
    }

    pub(super) async fn update_payment(
        &self,
        request: proto::UpdatePaymentRequest,
    ) -> CallResult<proto::UpdatePaymentResponse> {
        use update_payment_request::Kind;
        let payment_hash = parse_bytes("payment_hash", &request.payment_hash)?;
        let (mut payment, mut is_removal) = (None, false);
        let operation = match require_field("kind", request.kind)? {
            Kind::Approval(file) => {
                let approval = parse_approval("approval", &file)?;
                match approval.proposal.admin_operation.get_payment() {
                    Some(approved) if approved.payment_hash == payment_hash => {
                        payment = Some((approved, approval.proposal.expires_at_s));
                    }
                    _ => {
                        return Err(CallError::from_argument(
                            "approval: expected a payment of payment_hash",
                        ));
                    }
                }
                Operation::AddPayment(Box::new(approval))
            }
            Kind::AddPart(circuit) => Operation::RoutePayment {
                payment_hash,
                circuit: parse_circuit(circuit),
            },
            Kind::RemovePart(circuit) => Operation::UnroutePayment {
                payment_hash,
                circuit: parse_circuit(circuit),
            },
            Kind::RemovePayment(is_set) => {
                is_removal = is_set;
                Operation::RemovePayment { payment_hash }
            }
        };
        self.client.reserve_payment_slot().await?;
        let mut slot = self.lock_slot(PAYMENT_SLOT).await?;
        let entry = slot.state.payments.find_entry(&payment_hash);
        let has_part = |circuit| entry.is_some_and(|entry| entry.parts.contains(circuit));
        let is_applied = match &operation {
            Operation::RoutePayment { circuit, .. } => has_part(circuit),
            Operation::UnroutePayment { circuit, .. } => !has_part(circuit),
            Operation::RemovePayment { .. } => !is_removal || entry.is_none(),
            _ => entry.map(|entry| (entry.payment, entry.expires_at_s)) == payment,
        };
        if is_applied {
            self.client.confirm_epoch().await?;
        } else {
            self.check_offer_id(&operation).await?;
            let operations = vec![operation];
            if let Operation::UnroutePayment { circuit, .. } = operations[0] {
                let dry_run = || self.client.dry_run(PAYMENT_SLOT, &operations);
                let result = self.require_evidence(&[circuit.slot], dry_run).await?;
                slot.check_result(result, Origin::OwnUpdate)?;
            }
            (slot.submit_step(operations, None, Origin::OwnUpdate)).await?;
        }
        let parts = slot
            .state
            .payments
            .find_entry(&payment_hash)
            .into_iter()
            .flat_map(|entry| &entry.parts);
        Ok(proto::UpdatePaymentResponse {
            parts: parts.copied().map(format_circuit).collect(),
        })
    }

    /// A used offer id can never be offered, and its release may be forgotten. A replay that routed
    /// to it again could leave an HTLC that can never be failed. So could a slot without a channel.
    async fn check_offer_id(&self, operation: &Operation) -> CallResult<()> {
        let (Operation::RouteHtlc { circuit, .. } | Operation::RoutePayment { circuit, .. }) =
            operation
        else {
            return Ok(());
        };
        let state = self.read_channel_state(circuit.slot).await?;
        Ok(Rule::ForwardOnce.require(
            require_channel(&state)?
                .offer_ids
                .is_unused(circuit.offer_id),
            "an unused ticket",
            format_args!("used ticket {} of slot {}", circuit.offer_id, circuit.slot),
        )?)
    }
}

/// Leaves out all changes to a target that has the effect of the last of them, and for the other
/// targets the first change if it is applied.
fn select_operations(changes: Vec<PlannedChange>) -> Vec<Operation> {
    let mut index_ranges = HashMap::new();
    for (index, change) in changes.iter().enumerate() {
        index_ranges
            .entry(change.target)
            .or_insert((index, index))
            .1 = index;
    }
    let is_needed = |(index, change): &(usize, &PlannedChange)| {
        let (first_index, last_index) = index_ranges[&change.target];
        !(changes[last_index].is_applied || (change.is_applied && *index == first_index))
    };
    (changes.iter().enumerate().filter(is_needed))
        .map(|(_, change)| change.operation.clone())
        .collect()
}

fn plan_circuit_change(
    channel: &Channel,
    change: &proto::RouteChange,
) -> CallResult<PlannedChange> {
    use route_change::Kind;
    let get_circuit = |htlc_id| {
        channel
            .find_htlc(Side::Remote, htlc_id)
            .and_then(LiveHtlc::get_circuit)
    };
    let offer_ids = &channel.offer_ids;
    let (operation, target, is_applied) =
        match require_field("kind of a change", change.kind.as_ref())? {
            &Kind::RouteHtlc(proto::RouteHtlc {
                htlc_id,
                route: circuit,
            }) => {
                let circuit = parse_circuit(require_field("route", circuit)?);
                (
                    Operation::RouteHtlc { htlc_id, circuit },
                    Target::Htlc(htlc_id),
                    get_circuit(htlc_id) == Some(circuit),
                )
            }
            Kind::UnrouteHtlc(resolution) => {
                let (htlc_id, evidence) = (resolution.id, parse_evidence(resolution)?);
                (
                    Operation::UnrouteHtlc { htlc_id, evidence },
                    Target::Htlc(htlc_id),
                    get_circuit(htlc_id).is_none(),
                )
            }
            &Kind::WriteOffHtlc(htlc_id) => (
                Operation::UnrouteHtlc {
                    htlc_id,
                    evidence: Evidence::WriteOff,
                },
                Target::Htlc(htlc_id),
                get_circuit(htlc_id).is_none(),
            ),
            &Kind::CancelTicket(offer_id) => (
                Operation::CancelOfferId(offer_id),
                Target::OfferId(offer_id),
                offer_ids.released.contains(&offer_id),
            ),
            &Kind::RaiseTicketFloor(floor) => (
                Operation::RaiseOfferIdFloor(floor),
                Target::OfferIdFloor(floor),
                floor <= offer_ids.floor,
            ),
            &Kind::ForgetRelease(offer_id) => (
                Operation::ForgetRelease(offer_id),
                Target::OfferId(offer_id),
                !offer_ids.is_unused(offer_id) && !offer_ids.released.contains(&offer_id),
            ),
            Kind::ForgetPreimage(resolution) => {
                let (offer_id, evidence) = (resolution.id, parse_evidence(resolution)?);
                (
                    Operation::ForgetPreimage { offer_id, evidence },
                    Target::Preimage(offer_id),
                    (offer_ids.fulfilled.iter())
                        .all(|fulfillment| fulfillment.offer_id != offer_id),
                )
            }
        };
    Ok(PlannedChange {
        operation,
        target,
        is_applied,
    })
}
