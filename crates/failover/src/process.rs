//! What outlasts the runs of one process.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_setup::rotation::FencedMarker;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::election::{Election, HostState, Role};

/// The election of a process, which remembers earlier epochs for its backoff. Clones share it.
#[derive(Clone)]
pub struct ProcessState(Arc<Shared>);

struct Shared {
    started_at: Instant,
    election: Mutex<Election>,
    role: watch::Sender<Role>,
    fence: Mutex<Option<Fence>>,
}

/// Lacks the marker if the directory is not writable.
struct Fence {
    _marker: Option<FencedMarker>,
}

impl Default for ProcessState {
    fn default() -> Self {
        let election = Election::new();
        Self(Arc::new(Shared {
            started_at: Instant::now(),
            role: watch::Sender::new(election.get_role()),
            election: Mutex::new(election),
            fence: Mutex::default(),
        }))
    }
}

impl ProcessState {
    /// Makes `rotation drain` refuse the directory at `path`, until this process is elected or ends.
    /// The command would otherwise open its log under a new epoch, and fence the active process.
    pub fn mark_fenced(&self, path: &Path) {
        self.0.fence.lock().get_or_insert_with(|| Fence {
            _marker: FencedMarker::acquire(path)
                .inspect_err(|error| tracing::warn!("cannot mark the node as fenced: {error}"))
                .ok(),
        });
    }

    /// Tells whether [`Self::mark_fenced`] is in effect.
    pub fn is_marked_fenced(&self) -> bool {
        self.0.fence.lock().is_some()
    }

    pub(crate) fn clear_fenced_mark(&self) {
        *self.0.fence.lock() = None;
    }

    pub(crate) fn get_time(&self) -> Duration {
        self.0.started_at.elapsed()
    }

    /// Calls `function` with the election and the time, then applies the rules and publishes the role.
    pub(crate) fn update_election<T>(
        &self,
        function: impl FnOnce(&mut Election, Duration) -> T,
    ) -> T {
        let mut election = self.0.election.lock();
        let now = self.get_time();
        let output = function(&mut election, now);
        election.advance(now);
        let state = election.get_state(now);
        let is_changed = (self.0.role)
            .send_if_modified(|role| std::mem::replace(role, state.role) != state.role);
        drop(election);
        if is_changed {
            let epoch = state.epoch.map(|epoch| epoch.number);
            // A new standby has no answers yet.
            let state = HostState {
                obstacle: None,
                ..state
            };
            tracing::info!(epoch, "this host is now: {state}");
        }
        output
    }

    pub(crate) fn subscribe_role(&self) -> watch::Receiver<Role> {
        self.0.role.subscribe()
    }

    pub(crate) async fn wait_for_role(&self, is_expected: impl Fn(Role) -> bool) {
        // `self` keeps the sender.
        drop(
            self.subscribe_role()
                .wait_for(|role| is_expected(*role))
                .await,
        );
    }
}
