//! Sends the parts of one payment, and replaces those that fail.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lnquorum_channel::wire::{FinalPayload, OnionPacket, PaymentData};
use lnquorum_client::{HtlcRefusal, SpendingAllowance};
use lnquorum_crypto::Point;
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Backing, Evidence, OfferId, PaymentCircuit};
use tokio::time::{Instant, sleep};

use super::{FailureCause, offer_part};
use crate::channel::{ChannelHandle, Offer, Outcome};
use crate::control::ControlError;
use crate::failure_reason::FailureReason;
use crate::node::{Node, check_offer_expiry};
use crate::payment_split::compute_part_range;
use crate::routing::{FirstChannel, Hop, PlanError, PlannedPart, RemoteFailure, Router};

/// The least number of blocks from the tip to the expiry of a part's last HTLC.
pub(super) const FINAL_EXPIRY_BLOCKS: u32 = 80;
/// A payment gives up after this many failed parts whose failures do not change the next attempt.
const MAX_UNEXPLAINED_FAILURE_COUNT: usize = 3;
/// It gives up after this many failed parts of any kind.
const MAX_FAILURE_COUNT: usize = 24;
/// How long the voters may take to credit a part that has ended.
pub(super) const CREDIT_TIMEOUT: Duration = Duration::from_secs(5);
const CREDIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What the last node of a payment gets.
pub(super) struct Destination {
    pub payee_id: [u8; 33],
    pub payment_hash: [u8; 32],
    pub payment_data: PaymentData,
    pub metadata: Option<Vec<u8>>,
    /// Blocks from the tip to the expiry of its HTLCs.
    pub expiry_blocks: u32,
    /// Whether it has issued no invoice, and so may not know the hash yet.
    pub is_bare_hash: bool,
}

/// How a part has ended.
pub(super) enum PartResult {
    Fulfilled([u8; 32]),
    /// It may still be paid.
    Unknown(ControlError),
    /// It can never be paid.
    Failed(PartFailure),
}

pub(super) enum PartFailure {
    Remote(RemoteFailure),
    /// This node or the devices have refused it.
    Local(ControlError),
    /// The text completes "the last because".
    Unattributed(&'static str),
    /// It was on a channel that has closed.
    Closed,
}

/// The parts of a payment that have failed.
#[derive(Default)]
pub(super) struct FailureTally {
    count: usize,
    unexplained_count: usize,
    /// Whether a part is sent again although the payee has refused it for good.
    retries_refusals: bool,
    /// Whether the payee has refused the payment for good.
    is_permanent: bool,
    last_error: Option<ControlError>,
}

impl FailureTally {
    /// Counts `failure`, and lets `router` learn from it.
    pub fn record_failure(
        &mut self,
        router: &mut Router,
        part: &PlannedPart,
        failure: PartFailure,
    ) {
        let remote = match &failure {
            PartFailure::Remote(remote) => Some(remote),
            _ => None,
        };
        self.count += 1;
        self.unexplained_count += usize::from(!router.record_failure(part, remote));
        if self.is_permanent {
            return;
        }
        self.is_permanent = !self.retries_refusals
            && remote.is_some_and(|remote| {
                remote.hop_index == part.hops.len() && remote.failure.code.is_permanent()
            });
        let cause = match failure {
            PartFailure::Local(error) => return self.last_error = Some(error),
            PartFailure::Remote(remote) => remote.describe(part),
            PartFailure::Unattributed(cause) => cause.into(),
            PartFailure::Closed => "its channel has closed".into(),
        };
        self.last_error = Some(ControlError::Refused(match self.count {
            1 => format!("a part was failed because {cause}"),
            count => format!("{count} parts were failed, the last because {cause}"),
        }));
    }

    pub fn allows_retry(&self) -> bool {
        !self.is_permanent
            && self.count < MAX_FAILURE_COUNT
            && self.unexplained_count < MAX_UNEXPLAINED_FAILURE_COUNT
    }

    /// Returns the error of a payment that has ended with these failures, and with `plan_error`.
    pub fn build_error(self, plan_error: Option<ControlError>) -> ControlError {
        match (self.last_error, plan_error) {
            (Some(ControlError::Refused(failure)), Some(ControlError::Refused(cause))) => {
                ControlError::Refused(format!("{cause}; {failure}"))
            }
            (Some(ControlError::Refused(failure)), Some(ControlError::Unavailable(cause))) => {
                ControlError::Unavailable(format!("{cause}; {failure}"))
            }
            (last_error, plan_error) => (plan_error.or(last_error))
                .unwrap_or_else(|| ControlError::Refused("no part was sent".into())),
        }
    }
}

impl From<PlanError> for ControlError {
    fn from(error: PlanError) -> Self {
        match error {
            PlanError::FeeLimit { .. } => Self::Refused(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

/// Sends parts until the payee has the whole amount, and follows each to its end. A part is replaced only
/// once its failure is certified. Returns the preimage, and the number of parts that were offered.
pub(super) async fn send_parts(
    node: &Node,
    destination: &Destination,
    mut router: Router,
    backing: Backing,
    mut fee_limit_msat: u64,
) -> Result<([u8; 32], usize), ControlError> {
    let (mut parts, mut tally) = (FuturesUnordered::new(), FailureTally::default());
    tally.retries_refusals = destination.is_bare_hash;
    let (mut unsent_msat, mut attempt_count) = (destination.payment_data.total_msat, 0);
    let (mut preimage, mut pending_error, mut plan_error) = (None, None, None);
    let (mut has_unreleased_part, mut credit_timeout) = (false, Duration::ZERO);
    loop {
        if unsent_msat > 0 && tally.allows_retry() && preimage.is_none() && pending_error.is_none()
        {
            let peer_ids = router.list_first_nodes();
            let handles = peer_ids
                .iter()
                .flat_map(|peer_id| node.registry.list_peer_channels(peer_id));
            let plan = list_first_channels(node, handles).and_then(|channels| {
                Ok(router.plan_parts(unsent_msat, &channels, fee_limit_msat)?)
            });
            plan_error = plan.as_ref().err().cloned();
            let planned = plan.unwrap_or_default();
            let offered_msat = planned.iter().map(PlannedPart::compute_offered_msat).sum();
            for part in planned {
                router.record_offer(&part);
                unsent_msat -= part.amount_msat;
                fee_limit_msat -= part.compute_fee_msat();
                attempt_count += 1;
                parts.push(async move {
                    if backing == Backing::DailyLimit
                        && SpendingAllowance::compute_minimum(&node.client).available_msat
                            < offered_msat
                    {
                        // The devices refuse the part if the allowance is still too low.
                        wait_for_allowance(node, offered_msat, credit_timeout)
                            .await
                            .ok();
                    }
                    let result = match allocate_offer_id(node, &part) {
                        Ok((channel, offer_id)) => {
                            send_part(node, &channel, offer_id, &part, destination, backing).await
                        }
                        Err(error) => PartResult::Failed(PartFailure::Local(error)),
                    };
                    (part, result)
                });
            }
        }
        match parts.next().await {
            None => break,
            Some((_, PartResult::Fulfilled(part_preimage))) => preimage = Some(part_preimage),
            Some((_, PartResult::Unknown(error))) => pending_error = Some(error),
            Some((part, PartResult::Failed(failure))) => {
                unsent_msat += part.amount_msat;
                fee_limit_msat += part.compute_fee_msat();
                has_unreleased_part |=
                    backing == Backing::Payment && matches!(failure, PartFailure::Closed);
                // The voters may not have credited a part that has just returned from its circuit.
                credit_timeout = match failure {
                    PartFailure::Remote(_) => CREDIT_TIMEOUT,
                    _ => Duration::ZERO,
                };
                tally.record_failure(&mut router, &part, failure);
            }
        }
    }
    match (preimage, pending_error) {
        (Some(preimage), _) => Ok((preimage, attempt_count)),
        (None, Some(error)) => Err(error),
        (None, None) if has_unreleased_part => Err(ControlError::Refused(
            "a part failed on a closed channel, and still counts against the approval; a retry needs a new approval".into(),
        )),
        (None, None) => Err(tally.build_error(plan_error)),
    }
}

/// Returns a router for `paths`, on which the payee's HTLCs expire after `expiry_blocks`.
pub(super) fn build_router(
    node: &Node,
    payee_id: [u8; 33],
    paths: Vec<Vec<Hop>>,
    allows_parts: bool,
    expiry_blocks: u32,
) -> Router {
    let max_distance_blocks = node.client.get_settings().limits.max_expiry_distance_blocks;
    Router::new(
        payee_id,
        paths,
        allows_parts,
        max_distance_blocks.saturating_sub(expiry_blocks),
    )
}

/// Lists those of `handles` that can offer an HTLC now.
pub(super) fn list_first_channels(
    node: &Node,
    handles: impl IntoIterator<Item = Arc<ChannelHandle>>,
) -> Result<Vec<FirstChannel>, ControlError> {
    if let Some(reason) = node.find_htlc_overload() {
        return Err(ControlError::Unavailable(reason.to_string()));
    }
    let build_channel = |handle: Arc<ChannelHandle>| {
        handle.build_summary().filter(|summary| summary.is_usable)?;
        Some(FirstChannel {
            slot: handle.slot,
            peer_id: handle.setup.peer_id,
            range_msat: compute_part_range(handle.get_state().channel.as_ref()?)?,
        })
    };
    Ok(handles.into_iter().filter_map(build_channel).collect())
}

/// Returns the daily limit's allowance once it has `expected_msat`, or after `timeout`.
pub(super) async fn wait_for_allowance(
    node: &Node,
    expected_msat: u64,
    timeout: Duration,
) -> Result<SpendingAllowance, ControlError> {
    let deadline = Instant::now() + timeout;
    loop {
        let allowance = SpendingAllowance::synchronize(&node.client).await?;
        if allowance.available_msat >= expected_msat || Instant::now() >= deadline {
            return Ok(allowance);
        }
        sleep(CREDIT_POLL_INTERVAL).await;
    }
}

/// Returns the channel of `part`, and an offer id for [`send_part`].
pub(super) fn allocate_offer_id(
    node: &Node,
    part: &PlannedPart,
) -> Result<(Arc<ChannelHandle>, OfferId), ControlError> {
    let channel = node
        .registry
        .find_by_slot(part.slot)
        .ok_or(HtlcRefusal::UnknownChannel);
    (channel.and_then(|channel| {
        channel
            .allocate_offer_id()
            .map(|offer_id| (channel, offer_id))
    }))
    .map_err(|reason| ControlError::Unavailable(reason.to_string()))
}

/// Offers `part` with `offer_id` of `channel`, and waits until it has ended.
pub(super) async fn send_part(
    node: &Node,
    channel: &ChannelHandle,
    offer_id: OfferId,
    part: &PlannedPart,
    destination: &Destination,
    backing: Backing,
) -> PartResult {
    let build_onion = || {
        let height = node.raise_to_voter_height(node.chain_tracker.get_height().unwrap_or(0));
        let payload = FinalPayload {
            amount_msat: part.amount_msat,
            cltv_expiry: height.saturating_add(destination.expiry_blocks),
            payment_data: Some(destination.payment_data),
            metadata: destination.metadata.clone(),
        };
        let payee_id = Point::from_compressed(&destination.payee_id)
            .map_err(|error| ControlError::Refused(error.to_string()))?;
        let (cltv_expiry, hops) = part.build_onion_hops(payee_id, payload);
        check_offer_expiry(node, cltv_expiry)
            .map_err(|reason| ControlError::Unavailable(reason.to_string()))?;
        let session_key = node.client.generate_randomness();
        let onion = OnionPacket::build(&session_key, &hops, &destination.payment_hash);
        Ok((
            cltv_expiry,
            onion.map_err(|error| ControlError::Refused(error.to_string()))?,
        ))
    };
    let (cltv_expiry, (onion, decoder)) = match build_onion() {
        Ok(built) => built,
        Err(error) => {
            channel.drop_offer_id(offer_id);
            return PartResult::Failed(PartFailure::Local(error));
        }
    };
    let offer = Offer {
        circuit: PaymentCircuit {
            slot: channel.slot,
            offer_id,
            amount_msat: part.compute_offered_msat(),
            cltv_expiry,
        },
        backing,
        payment_hash: destination.payment_hash,
        onion: Some(onion),
    };
    let fee_msat = (!part.hops.is_empty()).then(|| part.compute_fee_msat());
    PartResult::Failed(match offer_part(node, channel, offer, fee_msat).await {
        Ok((Outcome::Fulfilled(preimage), _)) => return PartResult::Fulfilled(preimage),
        Ok((Outcome::Forgotten, _)) => {
            return PartResult::Unknown(ControlError::Pending(
                "the payment may be paid: a part has neither a preimage nor a certified failure"
                    .into(),
            ));
        }
        Err(error @ ControlError::Pending(_)) => return PartResult::Unknown(error),
        Err(error) => PartFailure::Local(error),
        Ok((Outcome::Released(Evidence::Ledger { .. }), _)) => PartFailure::Closed,
        Ok((Outcome::Released(_), cause)) => match cause {
            None => PartFailure::Unattributed("its channel could not offer it in time"),
            Some(FailureCause::Devices(violation)) => PartFailure::Local(ControlError::Refused(
                format!("a part was refused by the devices: {violation}"),
            )),
            Some(FailureCause::Peer(FailureReason::Plain(_))) => {
                PartFailure::Unattributed("the peer cannot read the onion")
            }
            Some(FailureCause::Peer(FailureReason::Encrypted(reason))) => {
                match decoder.decode_failure(&reason) {
                    Some((hop_index, failure)) => {
                        PartFailure::Remote(RemoteFailure { hop_index, failure })
                    }
                    None => {
                        PartFailure::Unattributed("a node of the route gave an unreadable reason")
                    }
                }
            }
        },
    })
}
