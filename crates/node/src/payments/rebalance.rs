//! Moves our balance from one channel to another, in circular payments under the daily spending limit.
//!
//! The node knows each preimage, so a hostile one could give away whatever is in flight. The voters
//! therefore charge a part whole, and credit it only once it has returned. The parts are sent in turn,
//! each as large as the limit allows. See `journal/rebalancing.md`.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::compute_payment_hash;
use lnquorum_channel::wire::PaymentData;
use lnquorum_client::SpendingAllowance;
use lnquorum_protocol::{Backing, MAX_CHARGE_COUNT, Slot, build_return_preimage};

use super::attempts::{
    CREDIT_TIMEOUT, Destination, FINAL_EXPIRY_BLOCKS, FailureTally, PartFailure, PartResult,
    allocate_offer_id, build_router, list_first_channels, send_part, wait_for_allowance,
};
use crate::channel::ChannelHandle;
use crate::control::{ChannelSummary, ControlError, RebalanceReceipt, RebalanceRequest};
use crate::node::Node;
use crate::routing::{PlannedPart, Router, add_fees, subtract_fees};

/// The most parts of one command. Each takes an entry of the allowance table for a day.
const MAX_PART_COUNT: usize = 256;
/// The rest of the allowance table is for payments, fundings and write-offs.
const MAX_USED_CHARGE_COUNT: usize = MAX_CHARGE_COUNT / 2;

struct Rebalance<'a> {
    node: &'a Node,
    outgoing: Arc<ChannelHandle>,
    incoming_slot: Slot,
    router: Router,
    amount_msat: u64,
    max_fee_msat: u64,
    receipt: RebalanceReceipt,
}

pub(super) async fn run_rebalance(
    node: &Node,
    request: RebalanceRequest,
) -> Result<RebalanceReceipt, ControlError> {
    let _guard = (node.payments.rebalance_lock.try_lock())
        .map_err(|_| ControlError::Unavailable("another rebalance is running".into()))?;
    // The daily limit may have just been raised.
    node.client.refresh_settings().await?;
    let mut rebalance = Rebalance::new(node, request)?;
    let result = rebalance.send_parts().await;
    let Rebalance {
        amount_msat,
        receipt,
        ..
    } = rebalance;
    let add_progress = |cause: String| {
        format!(
            "moved {} of {amount_msat} msat, for {} msat of fees: {cause}",
            receipt.amount_msat, receipt.fee_msat
        )
    };
    match result {
        Ok(()) => Ok(receipt),
        Err(ControlError::Pending(cause)) => Err(ControlError::Pending(add_progress(cause))),
        // The same request would move the whole amount again.
        Err(ControlError::Refused(cause) | ControlError::Unavailable(cause))
            if receipt.part_count > 0 =>
        {
            Err(ControlError::Refused(add_progress(cause)))
        }
        Err(error) => Err(error),
    }
}

impl<'a> Rebalance<'a> {
    fn new(node: &'a Node, request: RebalanceRequest) -> Result<Self, ControlError> {
        let refuse = |message: String| Err(ControlError::Refused(message));
        let find_usable = |channel_id| {
            let handle = (node.registry.find_by_id(&channel_id))
                .ok_or_else(|| ControlError::Refused(format!("unknown channel {channel_id}")))?;
            let summary = handle.build_summary().filter(|summary| summary.is_usable);
            let summary = summary.ok_or_else(|| {
                ControlError::Unavailable(format!("channel {channel_id} is not usable"))
            })?;
            Ok::<_, ControlError>((handle, summary))
        };
        let ((outgoing, from), (incoming, to)) = (
            find_usable(request.from_channel_id)?,
            find_usable(request.to_channel_id)?,
        );
        if from.slot == to.slot {
            return refuse("--from and --to are the same channel".into());
        }
        let amount_msat = request
            .amount_msat
            .unwrap_or(compute_even_amount_msat(&from, &to));
        if amount_msat == 0 {
            return refuse("nothing to move: --amount-msat is 0, or without it, --from has at most half of its capacity or --to at least half".into());
        }
        let (spendable_msat, receivable_msat) = (from.local_balance_msat, to.remote_balance_msat);
        if amount_msat > spendable_msat.min(receivable_msat) {
            return refuse(format!(
                "amount_msat is {amount_msat}, but our balance in --from is {spendable_msat} msat, and the peer's in --to is {receivable_msat}"
            ));
        }
        let path = Vec::from_iter(
            request
                .route
                .into_iter()
                .chain(incoming.build_inbound_hop(node)),
        );
        if path.first().map(|hop| hop.node_id.to_compressed()) != Some(from.peer_id) {
            return refuse(format!(
                "this node has no gossip, so --route must name the hops from node {} to node {}",
                hex::encode(from.peer_id),
                hex::encode(to.peer_id)
            ));
        }
        let own_id = node.node_key.get_node_id().to_compressed();
        Ok(Self {
            node,
            outgoing,
            incoming_slot: incoming.slot,
            router: build_router(node, own_id, vec![path], false, FINAL_EXPIRY_BLOCKS),
            amount_msat,
            max_fee_msat: request.max_fee_msat,
            receipt: RebalanceReceipt::default(),
        })
    }

    async fn send_parts(&mut self) -> Result<(), ControlError> {
        let (node, mut tally) = (self.node, FailureTally::default());
        let mut allowance = wait_for_allowance(node, 0, Duration::ZERO).await?;
        while self.receipt.amount_msat < self.amount_msat {
            if !tally.allows_retry() {
                return Err(tally.build_error(None));
            }
            let part = match self.plan_part(allowance) {
                Ok(part) => part,
                Err(error) => return Err(tally.build_error(Some(error))),
            };
            self.router.record_offer(&part);
            let mut expected_msat = allowance.available_msat;
            match send_circular_part(node, &part, self.incoming_slot).await {
                PartResult::Fulfilled(_) => {
                    self.receipt.amount_msat += part.amount_msat;
                    self.receipt.fee_msat += part.compute_fee_msat();
                    self.receipt.part_count += 1;
                    expected_msat -= part.compute_fee_msat();
                }
                PartResult::Unknown(error) => return Err(error),
                PartResult::Failed(failure) => {
                    tally.record_failure(&mut self.router, &part, failure)
                }
            }
            match wait_for_allowance(node, expected_msat, CREDIT_TIMEOUT).await {
                Ok(credited) => allowance = credited,
                Err(_) if self.receipt.amount_msat == self.amount_msat => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Returns the next part, unless the limits would stop the command before its end.
    fn plan_part(&self, allowance: SpendingAllowance) -> Result<PlannedPart, ControlError> {
        crate::data_log::check_capacity(self.node)?;
        let remaining_msat = self.amount_msat - self.receipt.amount_msat;
        let channels = list_first_channels(self.node, [self.outgoing.clone()])?;
        let mut part = self
            .router
            .plan_largest_part(remaining_msat, &channels)
            .ok_or_else(|| {
                ControlError::Unavailable(format!(
                    "the route cannot deliver any of {remaining_msat} msat"
                ))
            })?;
        let max_part_count = (MAX_PART_COUNT - self.receipt.part_count)
            .min(MAX_USED_CHARGE_COUNT.saturating_sub(allowance.charge_count));
        let available_msat = allowance.available_msat;
        let fee_msat = project_fee_msat(&part, remaining_msat, available_msat, max_part_count).ok_or_else(|| {
            let is_limit_at_fault = project_fee_msat(&part, remaining_msat, u64::MAX, max_part_count).is_some();
            ControlError::Refused(match is_limit_at_fault {
                true => format!(
                    "rule daily_limit: {} sat of daily_spending_limit_sat are left, which cannot move {remaining_msat} msat in \
                     {max_part_count} parts; raise that limit, or lower --amount-msat",
                    available_msat / 1000
                ),
                false => format!("{max_part_count} more parts of {} msat cannot move {remaining_msat} msat", part.amount_msat),
            })
        })?;
        let total_fee_msat = fee_msat.saturating_add(self.receipt.fee_msat);
        if total_fee_msat > self.max_fee_msat {
            return Err(ControlError::Refused(format!(
                "the fees would total {total_fee_msat} msat, but max_fee_msat is {}",
                self.max_fee_msat
            )));
        }
        part.amount_msat = part
            .amount_msat
            .min(subtract_fees(&part.hops, available_msat));
        Ok(part)
    }
}

/// Returns the most that can move before either channel passes half of its capacity.
fn compute_even_amount_msat(from: &ChannelSummary, to: &ChannelSummary) -> u64 {
    let surplus_msat = from
        .local_balance_msat
        .saturating_sub(from.funding_sat * 500);
    surplus_msat.min((to.funding_sat * 500).saturating_sub(to.local_balance_msat))
}

/// Returns the fees of the parts that move `remaining_msat`, or `None` if `max_part_count` do not suffice.
/// Each is at most `largest_part`, and fits what the earlier fees leave of `available_msat`.
fn project_fee_msat(
    largest_part: &PlannedPart,
    mut remaining_msat: u64,
    available_msat: u64,
    max_part_count: usize,
) -> Option<u64> {
    let (hops, mut fee_msat) = (&largest_part.hops, 0);
    for _ in 0..max_part_count {
        let amount_msat = subtract_fees(hops, available_msat - fee_msat)
            .min(largest_part.amount_msat)
            .min(remaining_msat);
        if amount_msat == 0 {
            break;
        }
        fee_msat += add_fees(hops, amount_msat) - amount_msat;
        remaining_msat -= amount_msat;
    }
    (remaining_msat == 0).then_some(fee_msat)
}

/// Pays `part` to this node on `incoming_slot`. Its preimage leaves only with a receipt, as that of any invoice.
async fn send_circular_part(node: &Node, part: &PlannedPart, incoming_slot: Slot) -> PartResult {
    let (channel, offer_id) = match allocate_offer_id(node, part) {
        Ok(allocated) => allocated,
        Err(error) => return PartResult::Failed(PartFailure::Local(error)),
    };
    let randomness = node.client.generate_randomness();
    let preimage = build_return_preimage(
        part.slot,
        offer_id,
        &std::array::from_fn(|index| randomness[index]),
    );
    let destination = Destination {
        payee_id: node.node_key.get_node_id().to_compressed(),
        payment_hash: compute_payment_hash(&preimage),
        payment_data: PaymentData {
            payment_secret: node.client.generate_randomness(),
            total_msat: part.amount_msat,
        },
        metadata: None,
        is_bare_hash: false,
        expiry_blocks: FINAL_EXPIRY_BLOCKS,
    };
    node.invoices
        .insert_return(preimage, destination.payment_data, incoming_slot);
    let result = send_part(
        node,
        &channel,
        offer_id,
        part,
        &destination,
        Backing::DailyLimit,
    )
    .await;
    let is_bypassed = node.invoices.remove_return(&destination.payment_hash);
    match result {
        PartResult::Failed(_) if is_bypassed => PartResult::Failed(PartFailure::Unattributed(
            "it returned over another channel than --to",
        )),
        result => result,
    }
}
