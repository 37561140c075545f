//! Takes a running node through a rotation. Its peers stay connected, and their updates wait.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_failover::ProcessState;
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_setup::rotation::{DrainRequest, PauseRequest};
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard, mpsc, oneshot};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout_at};

use crate::node::Node;
use crate::{NodeError, NodeHandle};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Passes a `rotation drain` command to the current run of the node. Clones share it.
#[derive(Clone, Default)]
pub struct RotationHandle {
    requests: Arc<Mutex<Option<mpsc::Sender<oneshot::Sender<bool>>>>>,
}

/// Holds back the channels' tasks during a rotation.
#[derive(Default)]
pub(crate) struct UpdateGate(RwLock<()>);

impl RotationHandle {
    /// Returns `true` once the running node has served the command and uses the next roster.
    /// After `false`, the caller must end the run, which may take no further step.
    pub async fn switch_roster(self) -> bool {
        let Some(requests) = self.requests.lock().clone() else {
            return false;
        };
        let (sender, result) = oneshot::channel();
        requests.send(sender).await.is_ok() && result.await.unwrap_or(false)
    }

    /// Serves [`Self::switch_roster`] for the node whose `directory` is from `path`. It never returns.
    pub(crate) async fn serve_requests(
        &self,
        handle: &NodeHandle,
        path: &Path,
        directory: &CoordinatorDirectory,
        process: &ProcessState,
    ) {
        handle.wait_until_rebuilt().await;
        let (sender, mut requests) = mpsc::channel(1);
        *self.requests.lock() = Some(sender);
        while let Some(reply) = requests.recv().await {
            // Every rotation drains the latest epoch. If it has ended before this run's drain, that
            // epoch is another process's, and the voters' new keys keep them from reporting it.
            let cluster = handle.node.client.cluster();
            let is_superseded = block_in_place(|| directory.reload_public_files(path))
                .is_ok_and(|next| next.manifest.roster.voters != cluster.voters());
            if is_superseded {
                process.mark_fenced(path);
            }
            let result = handle.node.switch_roster(path, directory).await;
            match &result {
                Ok(()) => {}
                Err(_) if is_superseded || handle.node.client.is_fenced() => {
                    tracing::info!("the node is fenced, and stays idle through the rotation");
                }
                Err(error) => tracing::warn!("the node restarts for the rotation: {error}"),
            }
            reply.send(result.is_ok()).ok();
        }
        std::future::pending().await
    }
}

impl UpdateGate {
    /// Waits out a rotation, and delays the next one until the result is dropped. A task that holds
    /// the result must not call this again.
    pub async fn enter(&self) -> RwLockReadGuard<'_, ()> {
        self.0.read().await
    }
}

impl Node {
    async fn switch_roster(
        &self,
        path: &Path,
        directory: &CoordinatorDirectory,
    ) -> Result<(), NodeError> {
        let find_request = || {
            DrainRequest::find_active(path)
                .map_err(|error| NodeError::new("cannot read the request", error))
        };
        let request = find_request()?
            .ok_or_else(|| NodeError::new("cannot drain", "no command has requested it"))?;
        if !self.client.is_available() {
            return Err(NodeError::new("cannot drain", "no update quorum"));
        }
        tracing::info!("suspending the updates for a rotation");
        let started_at = Instant::now();
        let deadline = started_at + request.get_timeout();
        let _gate = (timeout_at(deadline, self.update_gate.0.write()).await)
            .map_err(|error| NodeError::new("a channel's step does not finish", error))?;
        let duration = deadline.saturating_duration_since(Instant::now());
        let epoch = (self.client.suspend_steps(request.replaced, duration).await)
            .map_err(|error| NodeError::new("cannot drain", error))?;
        let answer_request = |request: &DrainRequest| {
            block_in_place(|| request.write_result(path, epoch))
                .map_err(|error| NodeError::new("cannot report the drain", error))
        };
        answer_request(&request)?;
        tracing::info!("drained; waiting for the next manifest");
        while PauseRequest::is_active(path) {
            // The pause can be that of a repeated command.
            if let Some(repeated) = find_request()? {
                if repeated.replaced != request.replaced {
                    let reason = "a later command has another value of --replace";
                    return Err(NodeError::new("cannot drain", reason));
                }
                answer_request(&repeated)?;
            }
            sleep(POLL_INTERVAL).await;
        }
        let next = block_in_place(|| directory.reload_public_files(path))
            .map_err(|error| NodeError::new("cannot load the directory", error))?;
        (self.client.switch_roster(&next).await)
            .map_err(|error| NodeError::new("cannot switch the roster", error))?;
        self.step_load.start_catch_up(started_at.elapsed());
        tracing::info!("resuming the updates with the next roster");
        Ok(())
    }
}
