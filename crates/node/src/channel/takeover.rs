//! A channel's first step in this process, and what an earlier process may have left at the voters
//! for its incoming HTLCs without a route.

use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_protocol::{LiveHtlc, Operation, Phase, SlotState};

use super::queues::Resolution;
use super::{ChannelTask, Interruption, get_channel};

impl ChannelTask {
    /// Queues the fulfillment of each received part in `state` whose preimage the voters have. The
    /// payer may have that preimage, and this process's disk may lack the invoice or its receipt.
    pub(super) async fn restore_preimages(
        &mut self,
        state: &SlotState,
    ) -> Result<(), Interruption> {
        if list_unrouted_htlcs(state).next().is_none() {
            return Ok(());
        }
        for recorded in self.node.client.read_preimages(state.slot).await? {
            let payment_hash = compute_payment_hash(&recorded.preimage);
            let htlcs = list_unrouted_htlcs(state)
                .map(|live| live.htlc)
                .filter(|htlc| {
                    htlc.payment_hash == payment_hash
                        && recorded.htlc_id.is_none_or(|id| id == htlc.id)
                });
            let resolution = Resolution::Fulfill(recorded.preimage);
            (self.resolutions).extend(htlcs.map(|htlc| (htlc.id, resolution)));
        }
        Ok(())
    }

    /// Certifies a step without an effect if this process has made none, and returns whether it did.
    ///
    /// That is due at once if an earlier process may have proposed a route. A voter that this process
    /// cannot reach would keep that step, and a watchtower would close the outgoing channel at the
    /// route's expiry. Otherwise it is due when the channel is warmed, so that no update waits for
    /// the decision that a slot's first step needs.
    pub(super) async fn take_ownership(&mut self) -> Result<bool, Interruption> {
        let is_reconnecting = self
            .session
            .as_ref()
            .is_some_and(|session| !session.is_usable);
        let is_due = self.is_warmed && !is_reconnecting && self.get_channel().phase == Phase::Ready;
        if self.restored_sequence != Some(self.state.sequence)
            || !(is_due || list_unrouted_htlcs(&self.state).any(LiveHtlc::is_routable))
        {
            return Ok(false);
        }
        let operation = Operation::RaiseTicketFloor(self.get_channel().tickets.floor);
        Box::pin(self.submit_step(vec![operation], None)).await?;
        Ok(true)
    }
}

fn list_unrouted_htlcs(state: &SlotState) -> impl Iterator<Item = &LiveHtlc> {
    get_channel(state).htlcs.iter().filter(|live| {
        live.htlc.offerer == Side::Remote && live.removal.is_none() && live.get_route().is_none()
    })
}
