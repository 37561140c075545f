//! The background work of one connection: status polls, catch-up and the history relay.

use std::time::Duration;

use futures::future::join;
use lnquorum_protocol::{Request, Response, VoterIndex, VoterStatus};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::Client;
use crate::links::dormancy::DORMANT_STATUS_INTERVAL;

const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const STARTING_STATUS_INTERVAL: Duration = Duration::from_millis(20);
/// Bounds the reports that a voter can make the client collect by stating a wrong settings digest.
const CONFLICT_RETRY_INTERVAL: Duration = Duration::from_secs(5);

impl Client {
    /// Runs until the connection with `connection_id` ends.
    pub(crate) async fn supervise_voter(self, voter: VoterIndex, connection_id: u64) {
        let (challenge_sender, challenge) = watch::channel(None);
        let conflict_found = Notify::new();
        tokio::select! {
            biased;
            () = self.poll_status(voter, connection_id, &challenge_sender, &conflict_found) => {}
            () = self.run_report_relay(voter, challenge) => {}
            () = self.run_catch_up(voter) => {}
            () = self.run_history_relay(voter) => {}
            () = self.run_conflict_resolution(voter, &conflict_found) => {}
        }
    }

    async fn run_conflict_resolution(&self, voter: VoterIndex, conflict_found: &Notify) {
        loop {
            conflict_found.notified().await;
            self.resolve_amendment_conflict(voter).await;
            sleep(CONFLICT_RETRY_INTERVAL).await;
        }
    }

    /// Makes the supervisor of `voter` poll its status now.
    pub(crate) fn request_status(&self, voter: VoterIndex) {
        self.shared.links[usize::from(voter)]
            .status_requested
            .notify_one();
    }

    /// Publishes the voter's challenge in `challenge` for as long as it is starting.
    async fn poll_status(
        &self,
        voter: VoterIndex,
        connection_id: u64,
        challenge: &watch::Sender<Option<[u8; 32]>>,
        conflict_found: &Notify,
    ) {
        let mut has_sent_statements = false;
        loop {
            let is_dormant = self.send_activation(voter);
            self.send_watchtower_pass(voter);
            let ((), response) =
                join(self.claim_link(voter), self.call(voter, Request::GetStatus)).await;
            if self.lock_link(voter).connection_id != connection_id {
                return;
            }
            let mut interval = STATUS_INTERVAL;
            if let Some(Response::Status(status)) = response {
                self.handle_status(voter, connection_id, &status);
                let current =
                    (status.reporters.is_some() && !is_dormant).then_some(status.challenge);
                challenge.send_if_modified(|known| std::mem::replace(known, current) != current);
                if is_dormant {
                    (interval, has_sent_statements) = (DORMANT_STATUS_INTERVAL, false);
                } else if current.is_some() {
                    interval = STARTING_STATUS_INTERVAL;
                } else if !std::mem::replace(&mut has_sent_statements, true) {
                    self.send_current_statements(voter);
                }
                if self.has_amendment_conflict(&status) {
                    conflict_found.notify_one();
                }
                self.exchange_amendments(voter, status.settings_version)
                    .await;
            }
            let status_requested = self.shared.links[usize::from(voter)]
                .status_requested
                .notified();
            timeout(interval, status_requested).await.ok();
        }
    }

    fn handle_status(&self, voter: VoterIndex, connection_id: u64, status: &VoterStatus) {
        if let Some(time_s) = status.time_s {
            self.record_voter_time(voter, time_s);
        }
        let mut link = self.lock_link(voter);
        if link.connection_id != connection_id {
            return;
        }
        if !self.store_dormant_status(&mut link, status)
            && (link.status.replace(status.clone()))
                .is_some_and(|previous| previous.challenge != status.challenge)
        {
            link.nonces.clear();
        }
        drop(link);
        self.update_dormancy();
        self.update_watchtower_lag();
        self.update_availability();
        self.refill_nonces(voter);
    }
}
