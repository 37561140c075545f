//! Disconnects a peer that answers pings, but not the channel's messages. `channel_reestablish`
//! often resumes such a peer, long before an HTLC's deadline would close the channel.

use std::time::Duration;

use lnquorum_channel::Side;
use lnquorum_protocol::Phase;
use tokio::time::Instant;

use super::session::Session;
use super::{ChannelTask, Interruption};

/// How long a peer may take to send a message that it owes.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

/// The greatest `minimum_depth` that lnd and LDK accept. At this depth any peer owes `channel_ready`.
const MAX_MINIMUM_DEPTH: u32 = 144;

/// A message that the peer owes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct OwedReply {
    name: &'static str,
    /// Distinguishes consecutive messages with one name.
    commitment_number: Option<u64>,
}

impl ChannelTask {
    /// Call it when the task has no work left, so that only the peer's time is measured.
    pub(super) fn check_reply_timeout(&mut self) -> Result<(), Interruption> {
        let owed = (self.session.as_ref()).and_then(|session| self.find_owed_reply(session));
        let Some(session) = &mut self.session else {
            return Ok(());
        };
        (session.reply_deadline).take_if(|(reply, _)| Some(*reply) != owed);
        // The reply may be among the messages that wait for admission.
        let Some(reply) = owed.filter(|_| session.queue.is_empty()) else {
            return Ok(());
        };
        let now = Instant::now();
        let (_, deadline) = *(session.reply_deadline).get_or_insert((reply, now + REPLY_TIMEOUT));
        if now >= deadline {
            return Err(Interruption::Disconnect(format!(
                "expected {} within {} s",
                reply.name,
                REPLY_TIMEOUT.as_secs()
            )));
        }
        self.schedule_wakeup(deadline);
        Ok(())
    }

    fn find_owed_reply(&self, session: &Session) -> Option<OwedReply> {
        let channel = self.get_channel();
        let (name, commitment_number) = if !session.is_usable {
            (self.find_owed_opening_message(session)?, None)
        } else if channel.is_awaiting_revocation() && !session.is_commitment_withheld {
            ("revoke_and_ack", Some(channel.history.count))
        } else if !session.unsigned.updates.is_empty() || channel.is_commitment_due(Side::Local) {
            (
                "commitment_signed",
                Some(self.state.get_next_local_number()),
            )
        } else {
            (self.find_owed_closing_message()?, None)
        };
        Some(OwedReply {
            name,
            commitment_number,
        })
    }

    /// Returns the name of the message without which `session` does not become usable. None is owed
    /// for an unconfirmed funding or a broadcast close, after which the peer may forget the channel.
    fn find_owed_opening_message(&self, session: &Session) -> Option<&'static str> {
        let get_depth = || self.handle.get_funding_depth(&self.node);
        if session.is_reestablished {
            let is_ready_owed = || session.has_sent_ready && get_depth() >= MAX_MINIMUM_DEPTH;
            return (self.find_owed_closing_message())
                .or_else(|| is_ready_owed().then_some("channel_ready"));
        }
        let is_owed = match self.get_channel().phase {
            Phase::Opening => get_depth() > 0,
            Phase::Ready => true,
            Phase::Shutdown => self.get_accepted_closing_fee_sat().is_none(),
        };
        is_owed.then_some("channel_reestablish")
    }
}
