//! A channel's first step in this process.

use lnquorum_protocol::Phase;

use super::{ChannelTask, Interruption};
use crate::receipts::list_unrouted_htlcs;

impl ChannelTask {
    /// Certifies a step without an effect if this process has made none, and returns whether it did.
    ///
    /// That is due at once if an earlier process may have proposed a route. A voter that this process
    /// cannot reach would keep that step, and a watchtower would close the outgoing channel at the
    /// route's expiry. A restored receipt waits for it too, also for an unroutable part.
    /// Otherwise it is due when the channel is warmed, so that no update waits for
    /// the decision that a slot's first step needs.
    pub(super) async fn take_ownership(&mut self) -> Result<bool, Interruption> {
        let is_reconnecting = self
            .session
            .as_ref()
            .is_some_and(|session| !session.is_usable);
        let is_due = self.is_warmed && !is_reconnecting && self.get_channel().phase == Phase::Ready;
        if !is_due && list_unrouted_htlcs(&self.state).next().is_none() {
            return Ok(false);
        }
        let Some(operation) = self.node.client.plan_ownership_step(self.handle.slot) else {
            return Ok(false);
        };
        Box::pin(self.submit_step(vec![operation], None)).await?;
        Ok(true)
    }
}
