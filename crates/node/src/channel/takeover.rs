//! A channel's first step in this process.

use lnquorum_channel::Side;
use lnquorum_protocol::{LiveHtlc, Phase};

use super::{ChannelTask, Interruption};

impl ChannelTask {
    /// Treats the unrouted HTLCs as a standby does, if one has run since this log's last step. It lacked
    /// their instructions, so it may have listed them in an inbound payment record.
    pub(super) fn drop_outdated_instructions(&mut self) {
        if self
            .node
            .client
            .has_outdated_step_metadata(self.handle.slot)
        {
            let routed_ids =
                Vec::from_iter(self.state.list_circuits().map(|(live, _)| live.htlc.id));
            (self.step_metadata.onions.instructions)
                .retain(|htlc_id, _| routed_ids.contains(htlc_id));
            (self.step_metadata.plain.instructions)
                .retain(|htlc_id, _| routed_ids.contains(htlc_id));
        }
    }

    /// Certifies a step without an effect if this process has made none, and returns whether it did.
    ///
    /// That is due at once if an earlier process may have proposed a circuit. A voter that this process
    /// cannot reach would keep that step, and a watchtower would close the outgoing channel at the
    /// circuit's expiry. A new inbound payment record waits for it too, also for an unroutable part.
    /// Otherwise it is due when the channel is warmed, so that no update waits for
    /// the decision that a slot's first step needs.
    pub(super) async fn take_ownership(&mut self) -> Result<bool, Interruption> {
        let is_reconnecting = self
            .session
            .as_ref()
            .is_some_and(|session| !session.is_usable);
        let is_due = self.is_warmed && !is_reconnecting && self.get_channel().phase == Phase::Ready;
        let is_unrouted = |live: &LiveHtlc| {
            live.htlc.offerer == Side::Remote
                && live.removal.is_none()
                && live.get_circuit().is_none()
        };
        if !is_due && !self.get_channel().htlcs.iter().any(is_unrouted) {
            return Ok(false);
        }
        let Some(operation) = self.node.client.plan_ownership_step(self.handle.slot) else {
            return Ok(false);
        };
        Box::pin(self.submit_step(vec![operation], None)).await?;
        Ok(true)
    }
}
