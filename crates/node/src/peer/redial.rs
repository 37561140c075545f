//! Keeps a connection to each peer that has a stored address. See `journal/outbound-connections.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{PeerAddress, PeerId, PeerServer};
use crate::node::Node;

const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(60);
/// A connection that lasts this long resets the backoff.
const STABLE_CONNECTION_TIME: Duration = Duration::from_secs(10);

/// The tasks of the stored peers.
#[derive(Default)]
pub(super) struct RedialTasks(Mutex<BTreeMap<PeerId, RedialTask>>);

struct RedialTask {
    addresses: Vec<String>,
    status: Arc<RedialStatus>,
    _stop_guard: DropGuard,
}

#[derive(Default)]
struct RedialStatus {
    /// Why the last dial failed, until the peer is connected.
    error: Mutex<Option<String>>,
    wakeup: Notify,
}

/// The limit on the delay before the next dial.
struct Backoff(Duration);

impl RedialTasks {
    pub fn find_error(&self, peer_id: &PeerId) -> Option<String> {
        self.0.lock().get(peer_id)?.status.error.lock().clone()
    }

    /// Ends the current delay of the task of `peer_id`.
    pub fn wake_task(&self, peer_id: &PeerId) {
        if let Some(task) = self.0.lock().get(peer_id) {
            task.status.wakeup.notify_waiters();
        }
    }
}

impl PeerServer {
    /// Runs one task for each stored peer, and starts them busiest first.
    pub async fn dial_stored_peers(self: &Arc<Self>) {
        self.wait_until_rebuilt().await;
        let mut changes = self.node.peer_addresses.subscribe_changes();
        loop {
            let mut added = {
                let (book, mut tasks) = (changes.borrow_and_update(), self.redial_tasks.0.lock());
                tasks.retain(|peer_id, task| book.get(peer_id) == Some(&task.addresses));
                let added = (book.iter()).filter(|(peer_id, _)| !tasks.contains_key(*peer_id));
                Vec::from_iter(added.map(|(peer_id, addresses)| (*peer_id, addresses.clone())))
            };
            added.sort_by_cached_key(|(peer_id, _)| Reverse(measure_activity(&self.node, peer_id)));
            for (peer_id, texts) in added {
                let addresses = texts.iter().filter_map(|text| text.parse().ok()).collect();
                let (permit, stopped) =
                    (self.dialer.acquire_permit().await, CancellationToken::new());
                let status = Arc::<RedialStatus>::default();
                let task =
                    (self.clone()).keep_connected(peer_id, addresses, status.clone(), permit);
                tokio::spawn(stopped.clone().run_until_cancelled_owned(task));
                let task = RedialTask {
                    addresses: texts,
                    status,
                    _stop_guard: stopped.drop_guard(),
                };
                self.redial_tasks.0.lock().insert(peer_id, task);
            }
            // `self.node` keeps the sender.
            changes.changed().await.ok();
        }
    }

    async fn keep_connected(
        self: Arc<Self>,
        peer_id: PeerId,
        addresses: Vec<PeerAddress>,
        status: Arc<RedialStatus>,
        mut permit: OwnedSemaphorePermit,
    ) {
        let (node, mut backoff) = (&self.node, Backoff(MIN_BACKOFF));
        let mut availability = node.client.subscribe_availability();
        loop {
            if (availability.wait_for(|is_available| *is_available).await).is_err() {
                return;
            }
            let is_needed =
                || !self.has_connection(&peer_id) && node.peer_addresses.contains_peer(&peer_id);
            let result = Box::pin(self.connect_peer(peer_id, &addresses, is_needed)).await;
            drop(permit);
            if let Err(error) = &result {
                tracing::debug!(peer_id = hex::encode(peer_id), error, "cannot dial a peer");
            }
            *status.error.lock() = result.err();
            let mut wakeup = status.wakeup.notified();
            while let Some(connection) = node.registry.find_connection(&peer_id)
                && !connection.is_closed()
            {
                *status.error.lock() = None;
                let start = Instant::now();
                connection.wait_until_closed().await;
                backoff.record_connection(start.elapsed());
                wakeup = status.wakeup.notified();
            }
            timeout(backoff.take_delay(rand::random()), wakeup)
                .await
                .ok();
            permit = self.dialer.acquire_permit().await;
        }
    }
}

impl Backoff {
    /// Returns between half of the limit and all of it, as `fraction` goes from 0 to 1, and doubles the limit.
    /// The randomness separates two nodes that dial each other.
    fn take_delay(&mut self, fraction: f64) -> Duration {
        let delay = self.0.mul_f64((1.0 + fraction) / 2.0);
        self.0 = (self.0 * 2).min(MAX_BACKOFF);
        delay
    }

    fn record_connection(&mut self, lifetime: Duration) {
        if lifetime >= STABLE_CONNECTION_TIME {
            self.0 = MIN_BACKOFF;
        }
    }
}

/// Returns whether the open channels of `peer_id` have an HTLC, which has a deadline, and their step count.
fn measure_activity(node: &Node, peer_id: &PeerId) -> (bool, u64) {
    let handles = node.registry.list_peer_channels(peer_id);
    let states =
        (handles.iter().filter(|handle| !handle.is_closing())).map(|handle| handle.get_state());
    states.fold((false, 0), |(has_htlc, step_count), state| {
        let is_idle = (state.channel.as_ref()).is_none_or(|channel| channel.htlcs.is_empty());
        (has_htlc || !is_idle, step_count + state.sequence)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_doubles_up_to_its_limit_and_only_a_stable_connection_resets_it() {
        let mut backoff = Backoff(MIN_BACKOFF);
        let delays_ms = [(); 12].map(|()| backoff.take_delay(1.0).as_millis());
        assert_eq!(delays_ms[..3], [100, 200, 400]);
        assert_eq!(delays_ms[9..], [51_200, 60_000, 60_000]);
        backoff.record_connection(STABLE_CONNECTION_TIME / 2);
        assert_eq!(backoff.take_delay(0.0), MAX_BACKOFF / 2);
        backoff.record_connection(STABLE_CONNECTION_TIME);
        assert_eq!(backoff.take_delay(0.0), MIN_BACKOFF / 2);
    }
}
