//! The calls on received payments, and the hold of their parts.

use std::time::Duration;

use lnquorum_client::{Action, ClientError, PaymentVerdict};
use lnquorum_protocol::{IncomingHtlcId, LocalUpdate, PartStatus, Refusal, Rule, Slot, Update};
use tokio::time::timeout;

use super::Service;
use crate::error::{CallError, CallResult};
use crate::parse::parse_bytes;
use crate::proto;

/// How long a failure waits for the step on slot 0 that tells whether an inbound payment record lists its HTLC.
const DECISION_TIMEOUT: Duration = Duration::from_secs(3);

impl Service {
    pub(super) async fn settle_payment(
        &self,
        request: proto::SettlePaymentRequest,
    ) -> CallResult<proto::SettlePaymentResponse> {
        let preimage = parse_bytes("preimage", &request.preimage)?;
        let parts = Vec::from_iter(request.parts.iter().map(|part| IncomingHtlcId {
            slot: part.slot,
            htlc_id: part.htlc_id,
        }));
        for part in &parts {
            self.read_channel_state(part.slot).await?;
        }
        for part in parts
            .iter()
            .take(lnquorum_protocol::MAX_INBOUND_PAYMENT_PART_COUNT)
        {
            if self.client.plan_ownership_step(part.slot).is_some() {
                self.client.spawn_ownership_step(part.slot);
            }
        }
        let verdict = self
            .receiver
            .settle_payment(preimage, &parts, &self.onchain);
        match self.client.run_while_available(verdict).await {
            Ok(PaymentVerdict::Settled) => Ok(proto::SettlePaymentResponse {}),
            Ok(PaymentVerdict::Refused(error)) => {
                Err(CallError::from_action(&error, Action::DropUpdate))
            }
            Err(ClientError::Rejected(Refusal::Policy(violation))) => {
                Err(CallError::from_argument(violation.to_string()))
            }
            Err(error) => Err(CallError::from_action(&error, Action::Retry)),
        }
    }

    /// Requires that no inbound payment record holds an HTLC of `slot` that `updates` fail. No later inbound payment record lists them.
    pub(super) async fn check_failures(
        &self,
        slot: Slot,
        updates: &[LocalUpdate],
    ) -> CallResult<()> {
        let parts = Vec::from_iter(updates.iter().filter_map(|update| match *update {
            Update::Fail { htlc_id } => Some(IncomingHtlcId { slot, htlc_id }),
            _ => None,
        }));
        let is_undecided = |status| matches!(status, PartStatus::Inherited | PartStatus::Proposed);
        let check = async {
            let check = self.receiver.wait_to_fail_parts(&parts, is_undecided);
            (timeout(DECISION_TIMEOUT, check).await).map_err(|_| {
                ClientError::Unavailable("a failed HTLC may be a part of a pending receipt".into())
            })
        };
        (self.client.run_while_available(check).await?).map_err(|(part, _)| {
            let actual = format_args!(
                "id {}, a part of a payment that is to be settled",
                part.htlc_id
            );
            Rule::FailBack
                .build_violation("an HTLC that may fail", actual)
                .into()
        })
    }

    pub(super) async fn request_allowance(
        &self,
        request: proto::RequestAllowanceRequest,
    ) -> CallResult<proto::RequestAllowanceResponse> {
        let proto::RequestAllowanceRequest { slot, htlc_id } = request;
        let incoming_htlc_id = IncomingHtlcId { slot, htlc_id };
        match self.try_accept_part(incoming_htlc_id).await? {
            Err(ClientError::Rejected(Refusal::NotYet(_))) => {
                self.client.wait_for_allowances(&[incoming_htlc_id]).await;
                self.try_accept_part(incoming_htlc_id).await??
            }
            result => result?,
        }
        Ok(proto::RequestAllowanceResponse {})
    }

    /// Returns the client's decision on the slot's latest state. It holds the slot's lock only for that.
    async fn try_accept_part(
        &self,
        incoming_htlc_id: IncomingHtlcId,
    ) -> CallResult<Result<(), ClientError>> {
        let slot = incoming_htlc_id.slot;
        self.read_channel_state(slot).await?;
        // A signed commitment may lack the HTLC, and its close can block the slot's lock for good.
        let check_open = || {
            let is_open = !self.client.has_close_request(slot);
            Rule::FeeReserve.require(is_open, "an open channel", "a force close")
        };
        check_open()?;
        // A pending step, or one of a later process, may fail the HTLC.
        let _slot = self.lock_slot(slot).await?;
        // The caller needs an update quorum to record the preimage.
        let confirmation = self.client.run_while_available(self.client.confirm_epoch());
        // The view may lack a recent deposit, or a block that expires the HTLC or closes its channel.
        let slots = [slot];
        tokio::join!(
            confirmation,
            self.wait_for_ledger(),
            self.wait_for_channels(&slots)
        )
        .0?;
        check_open()?;
        Ok(self.client.accept_payment_part(incoming_htlc_id))
    }
}
