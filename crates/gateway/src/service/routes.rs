//! The calls that tie HTLCs to what pays for them.

use lnquorum_channel::Side;
use lnquorum_protocol::{Act, Channel, LiveHtlc, Operation, PAYMENT_SLOT};

use super::Service;
use crate::error::{CallError, CallResult};
use crate::format::format_route;
use crate::parse::*;
use crate::proto::{self, route_change, update_payment_request};

impl Service {
    pub(super) async fn update_routes(
        &self,
        request: proto::UpdateRoutesRequest,
    ) -> CallResult<proto::Channel> {
        let mut slot = self.lock_slot(request.slot).await?;
        let channel = slot.get_channel()?;
        let operations = request
            .changes
            .iter()
            .filter_map(|change| plan_route_change(channel, change).transpose());
        let operations: Vec<_> = operations.collect::<CallResult<_>>()?;
        if !operations.is_empty() {
            slot.submit_step(operations, None).await?;
        }
        slot.describe_channel()
    }

    pub(super) async fn update_payment(
        &self,
        request: proto::UpdatePaymentRequest,
    ) -> CallResult<proto::UpdatePaymentResponse> {
        use update_payment_request::Kind;
        let payment_hash = parse_bytes("payment_hash", &request.payment_hash)?;
        self.client.reserve_payment_slot().await?;
        let mut slot = self.lock_slot(PAYMENT_SLOT).await?;
        let entry = slot.state.payments.find_entry(&payment_hash);
        let has_part = |route| entry.is_some_and(|entry| entry.parts.contains(&parse_route(route)));
        let operation = match require_field("kind", request.kind)? {
            Kind::Approval(file) => {
                let approval = parse_approval("approval", &file)?;
                if !matches!(approval.proposal.act, Act::Pay(payment) if payment.payment_hash == payment_hash)
                {
                    return Err(CallError::from_argument(
                        "approval: expected a payment of payment_hash",
                    ));
                }
                entry
                    .is_none()
                    .then(|| Operation::AddPayment(Box::new(approval)))
            }
            Kind::AddPart(route) => (!has_part(route)).then(|| Operation::RoutePayment {
                payment_hash,
                route: parse_route(route),
            }),
            Kind::RemovePart(route) => has_part(route).then(|| Operation::UnroutePayment {
                payment_hash,
                route: parse_route(route),
            }),
            Kind::RemovePayment(is_set) => {
                (is_set && entry.is_some()).then_some(Operation::RemovePayment { payment_hash })
            }
        };
        if let Some(operation) = operation {
            slot.submit_step(vec![operation], None).await?;
        }
        let parts = slot
            .state
            .payments
            .find_entry(&payment_hash)
            .into_iter()
            .flat_map(|entry| &entry.parts);
        Ok(proto::UpdatePaymentResponse {
            parts: parts.copied().map(format_route).collect(),
        })
    }
}

/// Returns the operation for `change`, or `None` if the channel already has its effect.
fn plan_route_change(
    channel: &Channel,
    change: &proto::RouteChange,
) -> CallResult<Option<Operation>> {
    use route_change::Kind;
    let get_route = |htlc_id| {
        channel
            .find_htlc(Side::Remote, htlc_id)
            .and_then(LiveHtlc::get_route)
    };
    let tickets = &channel.tickets;
    Ok(
        match require_field("kind of a change", change.kind.as_ref())? {
            &Kind::RouteHtlc(proto::RouteHtlc { htlc_id, route }) => {
                let route = parse_route(require_field("route", route)?);
                (get_route(htlc_id) != Some(route))
                    .then_some(Operation::RouteHtlc { htlc_id, route })
            }
            Kind::UnrouteHtlc(resolution) => {
                let operation = Operation::UnrouteHtlc {
                    htlc_id: resolution.id,
                    evidence: parse_evidence(resolution)?,
                };
                get_route(resolution.id).map(|_| operation)
            }
            &Kind::CancelTicket(ticket) => {
                (!tickets.released.contains(&ticket)).then_some(Operation::CancelTicket(ticket))
            }
            &Kind::RaiseTicketFloor(floor) => {
                (floor > tickets.floor).then_some(Operation::RaiseTicketFloor(floor))
            }
            &Kind::ForgetRelease(ticket) => tickets
                .released
                .contains(&ticket)
                .then_some(Operation::ForgetRelease(ticket)),
            Kind::ForgetPreimage(resolution) => {
                let operation = Operation::ForgetPreimage {
                    ticket: resolution.id,
                    evidence: parse_evidence(resolution)?,
                };
                tickets
                    .fulfilled
                    .iter()
                    .any(|fulfillment| fulfillment.ticket == resolution.id)
                    .then_some(operation)
            }
        },
    )
}
