//! What an active process does for the election: it shows that it works, and stops for a handover.

use std::sync::atomic::Ordering;
use std::time::Duration;

use lnquorum_protocol::Request;
use tokio::time::sleep;

use crate::Client;
use crate::error::{ClientError, Result};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Tells the voters, until the client stops, whether it has an update quorum. Without heartbeats a
    /// standby sees only whether the client's requests arrive.
    pub fn spawn_heartbeats(&self) {
        // Not on the I/O runtime, which would keep a deadlocked process active.
        self.spawn(async |client| {
            loop {
                // Not `is_available`: a process that still reads the voters' reports works.
                let has_quorum = client.count_ready_voters() >= client.cluster().quorums().update;
                for voter in client.list_voters().iter() {
                    drop(client.call(voter, Request::Heartbeat { has_quorum }));
                }
                sleep(HEARTBEAT_INTERVAL).await;
            }
        });
    }

    /// While `is_yielding`, the client is unavailable and so logs no new step. Logged ones continue.
    pub fn set_yielding(&self, is_yielding: bool) {
        (self.shared.fence.is_yielding).store(is_yielding, Ordering::SeqCst);
        self.update_availability();
    }

    /// Returns the last argument of [`Self::set_yielding`].
    pub fn is_yielding(&self) -> bool {
        self.shared.fence.is_yielding.load(Ordering::SeqCst)
    }

    pub(crate) fn check_not_yielding(&self) -> Result<()> {
        match self.is_yielding() {
            true => Err(ClientError::from_unavailable(
                "this process is handing over to the standby",
            )),
            false => Ok(()),
        }
    }
}
