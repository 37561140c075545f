//! The probes of a host's disk and bitcoind. A standby or an idle process has no other load on them.

use std::path::PathBuf;
use std::time::Duration;

use lnquorum_ledger::ChainTracker;
use lnquorum_protocol::ledger::LedgerView;
use tokio::time::{Instant, sleep_until};

use crate::{ProcessState, Resource};

const DISK_PROBE_INTERVAL: Duration = Duration::from_millis(200);
const LEDGER_PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn probe_disk(data_directory: PathBuf, process: ProcessState) {
    loop {
        let (directory, next_probe_at) =
            (data_directory.clone(), Instant::now() + DISK_PROBE_INTERVAL);
        // Timed on the blocking thread, so that a busy runtime does not look like a slow disk.
        let process = process.clone();
        let probe = tokio::task::spawn_blocking(move || {
            process
                .update_election(|election, now| election.health.start_probe(Resource::Disk, now));
            let result = lnquorum_storage::probe_disk(&directory);
            process.update_election(|election, now| {
                election
                    .health
                    .finish_probe(Resource::Disk, result.is_ok(), now)
            });
            if let Err(error) = result {
                tracing::debug!("the probe of the disk has failed: {error}");
            }
        });
        probe.await.ok();
        sleep_until(next_probe_at).await;
    }
}

pub(crate) async fn probe_ledger(chain_tracker: ChainTracker, process: ProcessState) {
    loop {
        let next_probe_at = Instant::now() + LEDGER_PROBE_INTERVAL;
        process.update_election(|election, now| election.health.start_probe(Resource::Ledger, now));
        let tip = chain_tracker.get_rpc().get_tip().await.ok();
        let height = chain_tracker.get_height().and(tip).map(|tip| tip.height);
        process.update_election(|election, now| election.finish_ledger_probe(height, now));
        sleep_until(next_probe_at).await;
    }
}
