//! A voter's workers and commit thread, around the daemon's own [`ReplySchedule`].

use std::rc::Rc;

use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{Progress, Reply, Request, SyncProof, VoterIndex};
use lnquorum_voter::{ReplySchedule, Urgency};
use tokio::time::Instant;

use super::byzantine;
use super::network::Envelope;
use super::rpc::LedgerHost;
use super::simulation::Simulation;

/// The fraction of commits that replace a voter's stored steps with states.
const CHECKPOINT_PROBABILITY: f64 = 0.05;

pub(super) type QueuedReply = (Envelope, Reply);

impl Simulation {
    /// Starts the ledger view and the commit task of a voter that has just loaded its disk.
    pub fn start_voter_tasks(self: &Rc<Self>, voter: VoterIndex) {
        let process = self.get_machine(voter).process.clone();
        self.get_machine(voter).replies = ReplySchedule::new(Instant::now().into_std());
        if self.plan.get_dormant_voter() == Some(voter) {
            self.get_machine(voter).host.core.allow_dormancy();
        }
        if self.plan.has_followers() {
            let chain_tracker =
                match self.plan.sources.has_light_voters && voter < self.plan.shape.0 {
                    true => self.start_light_chain_tracker(),
                    false => self.start_chain_tracker(Some(LedgerHost::Voter(voter)), &process),
                };
            let machine = &mut *self.get_machine(voter);
            machine.host.ledger = std::sync::Arc::new(chain_tracker.clone());
            machine.chain_tracker = Some(chain_tracker);
            let writes = machine.take_writes();
            machine.host.disk.apply_writes(writes);
        }
        self.spawn(&process, self.clone().run_committer(voter));
    }

    pub fn receive_request(self: &Rc<Self>, voter: VoterIndex, envelope: Envelope) {
        let mut machine = self.get_machine(voter);
        if machine.host.is_down {
            return;
        }
        match envelope.request {
            Request::SetActivation(true) => self.add_to_count("dormancy/active polls", 1),
            Request::SetActivation(false) => self.add_to_count("dormancy/dormant polls", 1),
            _ => {}
        }
        let now = Instant::now().into_std();
        let is_vote = matches!(envelope.request, Request::Propose { .. });
        machine.replies.expect_votes(is_vote.into());
        machine.is_due_earlier.notify_one();
        machine.host.now_s = self.get_time_s();
        machine.host.connection_epoch = envelope.connection_epoch.clone();
        let progress = match (&envelope.request, &machine.chain_tracker) {
            (Request::Ledger(request), Some(chain_tracker)) => {
                // Simulated blocks are 600 s apart, and so run ahead of the clocks.
                let now_s = self
                    .ledger
                    .get_tip_time_s()
                    .unwrap_or(0)
                    .max(machine.host.now_s);
                let voter = &machine.host.core;
                Reply::from(chain_tracker.serve_request(voter, envelope.sender, request, now_s))
                    .into()
            }
            _ => (machine.host).start_request(envelope.sender, envelope.request.clone()),
        };
        machine.host.connection_epoch = Default::default();
        let reply = match progress {
            Progress::Finished(reply) => reply,
            Progress::Recorded(vote) => {
                let is_device = self.keys.cluster.is_device(voter);
                let early_commit = is_device.then(|| machine.replies.request_early_commit(now));
                let reply = machine.host.finish_vote(envelope.sender, vote);
                if let Some(number) = early_commit.flatten() {
                    // The curve operations end before, during or after the sync.
                    let simulation = self.clone();
                    return self.spawn(&machine.process, async move {
                        simulation.sleep_between(0..=3).await;
                        let durable = (simulation.get_machine(voter).replies)
                            .push_covered_reply((envelope, reply), number);
                        if let Some((queued, proof)) = durable {
                            simulation.release_replies(voter, vec![queued], proof);
                        }
                    });
                }
                reply
            }
        };
        match Urgency::classify(&envelope.request, &reply) {
            Some(urgency) => machine.replies.push_reply((envelope, reply), urgency, now),
            None => {
                drop(machine);
                self.release_replies(voter, vec![(envelope, reply)], SyncProof::default());
            }
        }
    }

    async fn run_committer(self: Rc<Self>, voter: VoterIndex) {
        let is_due_earlier = self.get_machine(voter).is_due_earlier.clone();
        loop {
            let batch = (self.get_machine(voter).replies).take_batch(Instant::now().into_std());
            let Some(mut batch) = batch else {
                let due_at = self.get_machine(voter).replies.get_due_time();
                match due_at {
                    Some(due_at) => {
                        let wait =
                            tokio::time::timeout_at(due_at.into(), is_due_earlier.notified());
                        wait.await.ok();
                    }
                    None => is_due_earlier.notified().await,
                }
                continue;
            };
            let mut proof = SyncProof::default();
            if batch.needs_commit {
                let Some(synced) = self.sync_writes(voter).await else {
                    return self.crash_voter(voter);
                };
                proof = synced;
                (batch.replies).extend(self.get_machine(voter).replies.finish_commit(proof));
            }
            self.release_replies(voter, batch.replies, proof);
        }
    }

    /// Returns `None` if the voter is to crash between the write and its sync.
    async fn sync_writes(&self, voter: VoterIndex) -> Option<SyncProof> {
        // A run has too few steps for a state to become due.
        let is_checkpoint = self.draw_bool(CHECKPOINT_PROBABILITY);
        if is_checkpoint {
            self.get_machine(voter).host.core.checkpoint_states();
        }
        let writes = self.get_machine(voter).take_writes();
        let has_writes = !writes.records.is_empty();
        self.get_machine(voter).syncing_writes = Some(writes);
        if has_writes {
            let start = Instant::now();
            self.sleep_between(1..=2).await;
            let mut machine = self.get_machine(voter);
            machine.replies.record_commit(start.elapsed());
            if self.draw_bool(machine.link_faults.sync_crash_probability) {
                return None;
            }
        }
        let machine = &mut *self.get_machine(voter);
        let proof = (machine.host.disk).apply_writes(machine.syncing_writes.take()?);
        // A run also has too few slots for an eviction.
        if is_checkpoint && machine.host.evict_idle_states() {
            self.add_to_count("storage/evictions", 1);
        }
        Some(proof)
    }

    fn release_replies(
        self: &Rc<Self>,
        voter: VoterIndex,
        queued: Vec<QueuedReply>,
        proof: SyncProof,
    ) {
        let (envelopes, replies): (Vec<_>, Vec<_>) = queued.into_iter().unzip();
        let responses = (self.get_machine(voter).host.core).release_replies(replies, proof);
        for (envelope, mut response) in envelopes.into_iter().zip(responses) {
            self.capture_response(voter, &envelope.request, &response);
            if !self.get_machine(voter).is_lying
                || byzantine::falsify_response(self, voter, &envelope.request, &mut response)
            {
                self.send_response(voter, envelope, response);
            }
        }
    }
}
