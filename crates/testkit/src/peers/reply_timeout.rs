//! Ends the connection to a node that does not answer a `commitment_signed`, as real peers do.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lnquorum_channel::wire::ChannelId;
use tokio::time::{Instant, sleep_until};

/// The commitments of one connection that await `revoke_and_ack`.
#[derive(Default)]
pub(super) struct ReplyDeadlines {
    /// The commitment number and the deadline of each channel.
    by_channel: BTreeMap<ChannelId, (u64, Instant)>,
    deadlines: BTreeSet<(Instant, ChannelId)>,
}

impl ReplyDeadlines {
    /// Records the number of the commitment that awaits a reply on `channel_id`. A new one starts `timeout`.
    pub fn set_awaited_number(
        &mut self,
        channel_id: ChannelId,
        number: Option<u64>,
        timeout: Duration,
    ) {
        if self.by_channel.get(&channel_id).map(|known| known.0) == number {
            return;
        }
        if let Some((_, deadline)) = self.by_channel.remove(&channel_id) {
            self.deadlines.remove(&(deadline, channel_id));
        }
        if let Some(number) = number {
            let deadline = Instant::now() + timeout;
            self.by_channel.insert(channel_id, (number, deadline));
            self.deadlines.insert((deadline, channel_id));
        }
    }

    /// Completes at the earliest deadline.
    pub async fn wait_for_timeout(&self) {
        match self.deadlines.first() {
            Some(&(deadline, _)) => sleep_until(deadline).await,
            None => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_runs_from_the_oldest_unanswered_commitment() {
        let (mut deadlines, start) = (ReplyDeadlines::default(), Instant::now());
        let timeout = Duration::from_secs(60);
        for (channel_byte, number) in [
            (1, Some(0)),
            (2, Some(0)),
            (3, Some(0)),
            (1, None),
            (2, Some(1)),
            (3, Some(0)),
        ] {
            deadlines.set_awaited_number(ChannelId([channel_byte; 32]), number, timeout);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        deadlines.wait_for_timeout().await;
        assert_eq!(start.elapsed(), timeout + Duration::from_secs(2));
    }
}
