//! The work that must outlive a call.
//!
//! A call's future is dropped at any `await` if its caller cancels it or disconnects, or if the
//! quorum is lost. An effect that must follow an `await` therefore belongs in a [`DropGuard`] or in
//! [`run_to_completion`]. Whole calls are not detached: one that waits for a lock or the ledger could
//! take effect after its caller's later calls.

use std::panic::resume_unwind;

use lnquorum_client::ClientError;

/// Runs a function when it is dropped.
pub(super) struct DropGuard<F: FnOnce()>(Option<F>);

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

impl<F: FnOnce()> DropGuard<F> {
    pub fn new(on_drop: F) -> Self {
        Self(Some(on_drop))
    }

    pub fn disarm(mut self) {
        self.0 = None;
    }
}

impl<F: FnOnce()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        if let Some(on_drop) = self.0.take() {
            on_drop();
        }
    }
}
