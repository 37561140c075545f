//! Times the catch-up of voters that a fault has restarted.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lnquorum_admin::VoterConnection;
use lnquorum_crypto::{IdentityKey, PublicIdentity};
use lnquorum_protocol::history::{HistoryRequest, HistoryResponse};
use lnquorum_protocol::{Request, Response, VoterIndex};
use lnquorum_setup::CoordinatorDirectory;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const STATUS_INTERVAL: Duration = Duration::from_millis(10);
/// Each poll makes the voter flush its history.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// How long [`CatchUpMonitor::collect_times`] waits for each voter's last poll.
const LAST_POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// Times from a voter's launch; `None` if the event has not occurred.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CatchUpTimes {
    /// Until the voter votes.
    pub voting: Option<Duration>,
    /// Until it also has every peer secret.
    pub history: Option<Duration>,
}

/// Polls restarted voters over links of its own, which are never shaped. Clones share it.
#[derive(Clone)]
pub struct CatchUpMonitor {
    identity: IdentityKey,
    launches: Arc<Mutex<Vec<Launch>>>,
}

struct Launch {
    voter: VoterIndex,
    times: watch::Receiver<CatchUpTimes>,
    _task: AbortOnDropHandle<Option<()>>,
}

impl CatchUpMonitor {
    pub fn new(operator: &CoordinatorDirectory) -> Self {
        Self {
            identity: operator.identity.clone(),
            launches: Arc::default(),
        }
    }

    /// Starts timing `voter`. An unfinished earlier launch of it was interrupted, and is dropped.
    pub fn watch_launch(&self, voter: VoterIndex, voter_key: PublicIdentity, address: SocketAddr) {
        let (sender, times) = watch::channel(CatchUpTimes::default());
        let task = poll_voter(self.identity.clone(), voter_key, address, sender);
        let mut launches = self.launches.lock();
        launches.retain(|launch| launch.voter != voter || launch.times.borrow().history.is_some());
        launches.push(Launch {
            voter,
            times,
            _task: AbortOnDropHandle::new(tokio::spawn(task)),
        });
    }

    /// Stops polling, and returns the longest times.
    pub async fn collect_times(&self) -> CatchUpTimes {
        let launches = std::mem::take(&mut *self.launches.lock());
        let mut all_times = Vec::new();
        for mut launch in launches {
            let finished = launch.times.wait_for(|times| times.history.is_some());
            timeout(LAST_POLL_TIMEOUT, finished).await.ok();
            all_times.push(*launch.times.borrow());
        }
        select_longest_times(&all_times)
    }
}

/// A time that one launch lacks is `None`, so that an unfinished catch-up never looks short.
fn select_longest_times(all_times: &[CatchUpTimes]) -> CatchUpTimes {
    let select_longest = |get_time: fn(&CatchUpTimes) -> Option<Duration>| {
        let times: Option<Vec<_>> = all_times.iter().map(get_time).collect();
        times?.into_iter().max()
    };
    CatchUpTimes {
        voting: select_longest(|times| times.voting),
        history: select_longest(|times| times.history),
    }
}

/// Returns `None` if the connection ends first.
async fn poll_voter(
    identity: IdentityKey,
    voter_key: PublicIdentity,
    address: SocketAddr,
    times: watch::Sender<CatchUpTimes>,
) -> Option<()> {
    let launched_at = Instant::now();
    let mut link = loop {
        match VoterConnection::connect(&identity, &voter_key, &address.to_string()).await {
            Ok(link) => break link,
            Err(_) => sleep(STATUS_INTERVAL).await,
        }
    };
    while link.read_status().await.ok()?.reporters.is_some() {
        sleep(STATUS_INTERVAL).await;
    }
    times.send_modify(|times| times.voting = Some(launched_at.elapsed()));
    loop {
        let request = Request::History(HistoryRequest::GetProgress);
        if let Response::History(HistoryResponse::Progress(progress)) =
            link.send_request(request).await.ok()?
            && progress.missing_count == 0
        {
            times.send_modify(|times| times.history = Some(launched_at.elapsed()));
            return Some(());
        }
        sleep(PROGRESS_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_launch_hides_the_times_of_finished_ones() {
        let build_times = |voting_s, history_s: Option<u64>| CatchUpTimes {
            voting: Some(Duration::from_secs(voting_s)),
            history: history_s.map(Duration::from_secs),
        };
        let launches = [build_times(3, Some(4)), build_times(1, None)];
        assert_eq!(select_longest_times(&launches), build_times(3, None));
        assert_eq!(select_longest_times(&[]), CatchUpTimes::default());
    }
}
