//! A coordinator's process.

use lnquorum_client::Client;
use tokio_util::sync::CancellationToken;

/// Dropping it is a crash: whatever tasks remain reach no voter, peer, ledger or disk.
pub(super) struct Process<T> {
    pub handle: T,
    pub client: Client,
    pub token: CancellationToken,
}

impl<T> Drop for Process<T> {
    fn drop(&mut self) {
        self.token.cancel();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            let client = self.client.clone();
            runtime.spawn(async move { client.shut_down().await });
        }
    }
}
