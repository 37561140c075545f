//! Reports passes in the name of the second watchtower, and resolves nothing. A node then accepts
//! HTLCs in a test that checks what it does alone.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lnquorum_protocol::{Request, WatchtowerPass};
use lnquorum_setup::Name;

use super::{ClusterError, LocalCluster};
use crate::script::{TlsLinks, VoterLinks};

const REPORT_INTERVAL: Duration = Duration::from_millis(250);
const PASS: WatchtowerPass = WatchtowerPass {
    height: u32::MAX,
    completed_at_ms: 0,
    failing_channel_count: 0,
};

/// One thread for each voter, until it is dropped.
pub(super) struct PassReporter {
    _stop_senders: Vec<mpsc::Sender<()>>,
}

impl PassReporter {
    /// Returns after the first attempt on every voter.
    pub fn start(cluster: &LocalCluster) -> Result<Self, ClusterError> {
        let directory = cluster.load_coordinator(Name::Watchtower(1))?;
        let (attempt_sender, attempts) = mpsc::channel::<()>();
        let mut stop_senders = Vec::new();
        for voter in 0..cluster.voter_count() {
            let mut links = TlsLinks::new(&directory).map_err(std::io::Error::other)?;
            let (stop_sender, stop) = mpsc::channel();
            let mut attempt_sender = Some(attempt_sender.clone());
            stop_senders.push(stop_sender);
            std::thread::spawn(move || {
                loop {
                    links.call(voter, Request::RecordWatchtowerPass(PASS));
                    drop(attempt_sender.take());
                    if stop.recv_timeout(REPORT_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                        return;
                    }
                }
            });
        }
        drop(attempt_sender);
        // It fails once every thread has dropped its sender.
        let _ = attempts.recv();
        Ok(Self {
            _stop_senders: stop_senders,
        })
    }
}
