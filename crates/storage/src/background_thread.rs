//! A thread that lives as long as its handle.

use std::io;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;

use crate::error::Result;

/// Disconnects the thread's receiver and joins the thread when dropped.
pub(crate) struct BackgroundThread(Option<(SyncSender<()>, JoinHandle<()>)>);

impl BackgroundThread {
    /// `run` receives a message for each [`Self::wake`], and must return after a disconnection.
    pub fn spawn(
        name: &'static str,
        run: impl FnOnce(&Receiver<()>) -> Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = sync_channel(1);
        let handle = std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                if let Err(error) = run(&receiver) {
                    tracing::error!(%error, "the {name} thread stopped");
                }
            })?;
        Ok(Self(Some((sender, handle))))
    }

    /// Sends a message, unless one is queued or the thread has stopped.
    pub fn wake(&self) {
        if let Some((sender, _)) = &self.0 {
            let _ = sender.try_send(());
        }
    }
}

impl Drop for BackgroundThread {
    fn drop(&mut self) {
        if let Some((sender, handle)) = self.0.take() {
            drop(sender);
            // The thread logs its own errors.
            let _ = handle.join();
        }
    }
}
