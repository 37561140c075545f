//! A thread that is stopped and joined when its handle is dropped.

use std::io;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;

use crate::error::Result;

#[derive(PartialEq, Eq)]
pub(crate) enum Signal {
    Wake,
    Stop,
}

pub(crate) struct BackgroundThread {
    signals: SyncSender<Signal>,
    handle: Option<JoinHandle<()>>,
}

impl BackgroundThread {
    /// Starts `run`, which must return after it receives [`Signal::Stop`].
    pub fn spawn(
        name: &'static str,
        run: impl FnOnce(&Receiver<Signal>) -> Result<()> + Send + 'static,
    ) -> io::Result<Self> {
        let (signals, receiver) = sync_channel(1);
        let handle = std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                if let Err(error) = run(&receiver) {
                    tracing::error!(%error, "the {name} thread stopped");
                }
            })?;
        Ok(Self {
            signals,
            handle: Some(handle),
        })
    }

    /// Sends [`Signal::Wake`] unless one is pending.
    pub fn send_wake(&self) {
        let _ = self.signals.try_send(Signal::Wake);
    }
}

impl Drop for BackgroundThread {
    fn drop(&mut self) {
        // The send fails only if the thread has stopped, and the thread logs its own errors.
        let _ = self.signals.send(Signal::Stop);
        let _ = self.handle.take().map(JoinHandle::join);
    }
}
