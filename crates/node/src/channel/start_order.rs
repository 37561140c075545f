//! Starts the tasks of the channels from before the node's start, the busiest first.
//!
//! Each task needs rounds with the voters before its channel is usable. If all started at once, they would
//! share every queue, and all end at the same time. See `journal/large-takeover.md`.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::{ChannelHandle, ChannelTask};
use crate::node::Node;

/// The channels that are being resumed at one time. It covers a round trip of the voters.
const MAX_STARTING_COUNT: usize = 2048;
/// If no channel is resumed for this long, as without an update quorum, all others start. Their closes
/// need only a close quorum.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

impl ChannelTask {
    /// Restores the tasks of `handles` now, and starts them in the background.
    pub fn spawn_all_restored(node: &Arc<Node>, handles: Vec<Arc<ChannelHandle>>) {
        let restore = |handle| Self::restore(node.clone(), handle);
        let mut tasks = Vec::from_iter(handles.into_iter().map(restore));
        tasks.sort_by_cached_key(|task| {
            Reverse((task.get_channel().htlcs.len(), task.state.sequence))
        });
        tokio::spawn(start_in_order(tasks, |mut task, permit| {
            task.start_permit = permit;
            tokio::spawn(task.run());
        }));
    }
}

/// Calls `start` for each of `items`, with a permit that the item drops once it is resumed.
async fn start_in_order<T>(items: Vec<T>, mut start: impl FnMut(T, Option<OwnedSemaphorePermit>)) {
    let permits = Arc::new(Semaphore::new(MAX_STARTING_COUNT));
    for item in items {
        let acquired = timeout(PROGRESS_TIMEOUT, permits.clone().acquire_owned()).await;
        if acquired.is_err() {
            permits.close();
        }
        start(item, acquired.ok().and_then(Result::ok));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_resumed_channel_starts_one_more_and_a_stall_starts_all() {
        let (sender, mut started) = unbounded_channel();
        let items = Vec::from_iter(0..3 * MAX_STARTING_COUNT);
        tokio::spawn(start_in_order(items, move |item, permit| {
            sender.send((item, permit)).unwrap()
        }));
        sleep(PROGRESS_TIMEOUT / 4).await;
        assert_eq!(started.len(), MAX_STARTING_COUNT);
        assert_eq!(started.recv().await.map(|(item, _)| item), Some(0));
        sleep(PROGRESS_TIMEOUT / 4).await;
        assert_eq!(started.len(), MAX_STARTING_COUNT);
        sleep(PROGRESS_TIMEOUT).await;
        assert_eq!(started.len(), 3 * MAX_STARTING_COUNT - 1);
    }
}
