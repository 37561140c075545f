//! Refuses an update that the voters would sign, but that would cost a channel or a forward.

use lnquorum_client::peer_rules::check_update_after_shutdown;
use lnquorum_protocol::{Backing, Channel, LocalUpdate, Rule, Update, Violation};

use super::Service;
use crate::error::{CallError, CallResult};

impl Service {
    /// Checks the `updates` of a commitment that `channel` does not have yet.
    pub(super) fn check_new_updates(
        &self,
        channel: &Channel,
        updates: &[LocalUpdate],
    ) -> CallResult<()> {
        updates.iter().try_for_each(|update| {
            let (offer_id, backing) = match *update {
                Update::Add { funding, .. } => Some(funding).unzip(),
                _ => (None, None),
            };
            check_update_after_shutdown(channel, update)
                .and_then(|()| self.check_incoming_htlc(backing))
                .map_err(|violation| CallError::from(violation).with_offer_id(offer_id))
        })
    }

    fn check_incoming_htlc(&self, backing: Option<Backing>) -> Result<(), Violation> {
        let Some(Backing::Forward(incoming_htlc_id)) = backing else {
            return Ok(());
        };
        Rule::ForwardBacking.require(
            !self.client.has_close_request(incoming_htlc_id.slot),
            "an open incoming channel",
            format_args!("a force close of slot {}", incoming_htlc_id.slot),
        )
    }
}
