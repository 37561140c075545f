//! The work that must outlive a call.
//!
//! A call's future is dropped at any `await` if its caller cancels it or disconnects, or if the
//! quorum is lost. An effect that must follow an `await` therefore belongs in a [`scopeguard`] or in
//! [`run_to_completion`]. Whole calls are not detached: one that waits for a lock or the ledger could
//! take effect after its caller's later calls.

use std::panic::resume_unwind;

use lnquorum_client::ClientError;

/// Runs `task` in the background, so that it continues if the returned future is dropped. The task
/// must hold a lock, which bounds the number of tasks and makes a repeated call wait for it.
pub(super) async fn run_to_completion<T: Send + 'static>(
    task: impl Future<Output = T> + Send + 'static,
) -> Result<T, ClientError> {
    (tokio::spawn(task).await).map_err(|error| match error.try_into_panic() {
        Ok(payload) => resume_unwind(payload),
        Err(_) => ClientError::Unavailable("the gateway has stopped".into()),
    })
}
