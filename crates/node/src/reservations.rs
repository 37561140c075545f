//! The key slots of new channels, and the limit on how fast peers use them up.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::ClientError;
use lnquorum_protocol::{AdminOperation, Approval, SlotState};
use lnquorum_setup::NodeLimits;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::control::ControlError;
use crate::node::Node;

const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);
const RESERVATION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The most `open_channel` requests of all peers in progress.
const MAX_NEGOTIATION_COUNT: usize = 1 << 17;

/// Limits the key slots that peers use up.
pub(crate) struct Reservations {
    pub negotiation_permits: Semaphore,
    /// A token bucket: the available reservations, and when they were counted.
    bucket: Mutex<(f64, Instant)>,
    hourly_limit: f64,
    /// Slots of negotiations that ended before `Open`. Only their public keys were disclosed.
    unused_slots: Mutex<Vec<Arc<SlotState>>>,
}

/// A reserved slot, which is reused if it is dropped before `Open` is submitted.
pub(crate) struct SlotLease<'a> {
    pub state: Arc<SlotState>,
    pub pool: Option<&'a Reservations>,
}

impl Drop for SlotLease<'_> {
    fn drop(&mut self) {
        if let Some(pool) = self.pool {
            pool.unused_slots.lock().push(self.state.clone());
        }
    }
}

impl Reservations {
    pub fn new(limits: &NodeLimits) -> Self {
        let hourly_limit = f64::from(limits.max_reservations_per_hour);
        Self {
            negotiation_permits: Semaphore::new(MAX_NEGOTIATION_COUNT),
            bucket: Mutex::new((hourly_limit, Instant::now())),
            hourly_limit,
            unused_slots: Mutex::default(),
        }
    }

    fn take_token(&self, now: Instant) -> bool {
        let (token_count, counted_at) = &mut *self.bucket.lock();
        let elapsed_hours = now.saturating_duration_since(*counted_at).as_secs_f64() / 3600.0;
        *token_count = (*token_count + elapsed_hours * self.hourly_limit).min(self.hourly_limit);
        *counted_at = now.max(*counted_at);
        let is_available = *token_count >= 1.0;
        *token_count -= f64::from(is_available);
        is_available
    }
}

pub(crate) async fn lease_slot(
    node: &Node,
    is_rate_limited: bool,
) -> Result<SlotLease<'_>, ControlError> {
    if let Some(reason) = node.find_overload() {
        return Err(ControlError::Unavailable(reason.to_string()));
    }
    let pool = &node.reservations;
    let unused = pool.unused_slots.lock().pop();
    let state = match unused.filter(|state| !node.client.cluster().is_retired_slot(state.slot)) {
        Some(state) => state,
        None if is_rate_limited && !pool.take_token(Instant::now()) => {
            return Err(ControlError::Unavailable(format!(
                "max_reservations_per_hour of {} is reached",
                pool.hourly_limit
            )));
        }
        None => reserve_slot(node).await?,
    };
    Ok(SlotLease {
        state,
        pool: Some(pool),
    })
}

/// Reserves a slot. Refilling the pool needs all devices, so it waits for one that is reconnecting.
pub(crate) async fn reserve_slot(node: &Node) -> Result<Arc<SlotState>, ClientError> {
    let deadline = Instant::now() + RESERVATION_TIMEOUT;
    loop {
        match node.client.reserve_slot().await {
            Err(error)
                if error.is_retryable()
                    && node.client.is_available()
                    && Instant::now() < deadline =>
            {
                sleep(RESERVATION_RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

pub(crate) fn find_push_slot<'a>(
    node: &Node,
    approval: &Approval,
) -> Result<(SlotLease<'a>, u64), ControlError> {
    let AdminOperation::Push { slot, amount_msat } = approval.proposal.admin_operation else {
        return Err(ControlError::Refused(
            "the approval is not that of a push".into(),
        ));
    };
    let state = node
        .client
        .get_state(slot)
        .filter(|state| state.channel.is_none());
    let state = state.ok_or_else(|| {
        ControlError::Refused(format!(
            "slot {slot} of the approval is not reserved, or has a channel"
        ))
    })?;
    Ok((SlotLease { state, pool: None }, amount_msat))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_are_limited_and_refill_over_an_hour() {
        let reservations = Reservations::new(&NodeLimits {
            max_reservations_per_hour: 2,
            ..Default::default()
        });
        let start = Instant::now();
        let take_tokens = |elapsed_s| {
            (0..5)
                .filter(|_| reservations.take_token(start + Duration::from_secs(elapsed_s)))
                .count()
        };
        assert_eq!([0, 1_000, 2_000, 100_000].map(take_tokens), [2, 0, 1, 2]);
    }
}
