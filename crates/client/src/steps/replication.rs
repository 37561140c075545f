//! Stores a certificate on the voters before its use.

use std::sync::Arc;

use lnquorum_protocol::{Request, Slot};

use crate::Client;
use crate::error::{ClientError, Result};

impl Client {
    /// Waits until an update quorum has durably stored the latest certified state of `slot`, or a
    /// later one. [`Self::submit`] only queues the certificate, which a crash can then lose. Call this
    /// before an action that depends on the state and that no voter checks against it.
    pub async fn store_state_on_quorum(&self, slot: Slot) -> Result<()> {
        (self.store_state_on_voters(slot, self.cluster().quorums().update)).await
    }

    /// [`Self::store_state_on_quorum`] for any `voter_count` voters.
    pub(crate) async fn store_state_on_voters(&self, slot: Slot, voter_count: usize) -> Result<()> {
        let certified = (self.get_certified(slot)).ok_or(ClientError::UnknownSlot(slot))?;
        // The link and the voter each delay a lone certificate, but a table is too large to send.
        let request = match certified.state.channel {
            Some(_) => Request::Adopt(certified),
            None => Request::Commit(Arc::new(certified.certificate.clone())),
        };
        (self.record_on_voters(request, voter_count, "a quorum to store a certificate")).await
    }
}
