//! The links between real clients and the voters, and the voters' group commit.

use std::mem;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use lnquorum_client::{Client, ClientOptions, ResponseSender, StepLog, VoterLink};
use lnquorum_crypto::{IdentityKey, PublicIdentity};
use lnquorum_protocol::{Reply, Request, VoterIndex};
use rand::RngExt;
use tokio_util::sync::CancellationToken;

use super::world::World;
use super::{Property, Violation, liar};
use crate::script::ClusterKeys;

/// The fraction of commits that replace a voter's stored steps with states.
const CHECKPOINT_PROBABILITY: f64 = 0.05;

/// Short, because every virtual second of waiting costs status polls.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// What happens to one voter's messages, in both directions, and to its process.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LinkFaults {
    pub delay_ms: u64,
    /// A random further delay for each message, which reorders them.
    pub jitter_ms: u64,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    /// While set, no connection can be made.
    pub is_unreachable: bool,
    /// The probability that the voter crashes during a sync that has writes.
    pub sync_crash_probability: f64,
}

/// A request, and the way back to its sender.
#[derive(Clone)]
struct Envelope {
    id: u64,
    request: Request,
    sender: PublicIdentity,
    responses: Weak<ResponseSender>,
}

pub(super) struct QueuedReply(Envelope, Reply);

impl World {
    /// Starts a real client, which runs until `process` is cancelled.
    pub async fn start_client(
        self: &Rc<Self>,
        identity: &IdentityKey,
        log: Option<Arc<dyn StepLog>>,
        process: &CancellationToken,
    ) -> Result<Client, Violation> {
        let has_log = log.is_some();
        let rng_seed = self.get_rng().random();
        let options = ClientOptions {
            log,
            ledger: Arc::new(self.ledger.clone()),
            rng_seed,
            start_time_s: ClusterKeys::NOW_S,
            offload_computation: false,
            vote_locked_outputs: self.draw_bool(0.7),
            standby_steps_per_s: if rng_seed[0] < 100 { 0.0 } else { f64::MAX },
            request_timeout: REQUEST_TIMEOUT,
            slot_pool_size: 1,
            // Filling the pools is a tenth of a run's cost, so some runs fetch nonces on demand.
            nonce_pool_size: if has_log && self.draw_bool(0.6) {
                64
            } else {
                0
            },
            ..ClientOptions::new(self.keys.cluster.clone(), identity.clone())
        };
        let client = Client::start(options).await;
        let client = client.map_err(|error| Property::Execution.build_violation(error))?;
        for voter in self.plan.list_voters() {
            let task =
                self.clone()
                    .keep_connected(client.clone(), identity.public_identity(), voter);
            self.spawn(process, task);
        }
        Ok(client)
    }

    /// Ends the connections of `voter`, as a TCP reset does.
    pub fn reset_connections(&self, voter: VoterIndex) {
        let mut machine = self.get_machine(voter);
        let connections = machine.process.child_token();
        mem::replace(&mut machine.connections, connections).cancel();
    }

    async fn keep_connected(
        self: Rc<Self>,
        client: Client,
        sender: PublicIdentity,
        voter: VoterIndex,
    ) {
        loop {
            let (connections, faults) = {
                let machine = self.get_machine(voter);
                (machine.connections.clone(), machine.link_faults)
            };
            if !connections.is_cancelled() && !faults.is_unreachable {
                let VoterLink {
                    mut requests,
                    responses,
                } = client.connect_voter(voter);
                let responses = Rc::new(responses);
                while let Some(Some(batch)) = connections
                    .run_until_cancelled(requests.receive_batch())
                    .await
                {
                    for (id, request) in batch {
                        let responses = Rc::downgrade(&responses);
                        let envelope = Envelope {
                            id,
                            request,
                            sender,
                            responses,
                        };
                        self.transmit(voter, move |world| world.receive_request(voter, envelope));
                    }
                }
            }
            self.sleep_between(10..=50).await;
        }
    }

    /// Calls `deliver` after the link's delay: once, twice or never.
    fn transmit(
        self: &Rc<Self>,
        voter: VoterIndex,
        deliver: impl FnOnce(&Rc<Self>) + Clone + 'static,
    ) {
        let faults = self.get_machine(voter).link_faults;
        if self.draw_bool(faults.loss_probability) {
            return self.add_to_count("faults/messages lost", 1);
        }
        let is_duplicated = self.draw_bool(faults.duplication_probability);
        self.add_to_count("faults/messages duplicated", is_duplicated.into());
        self.add_to_count(
            "faults/messages delayed at random",
            (faults.jitter_ms > 0).into(),
        );
        for deliver in std::iter::repeat_n(deliver, 1 + usize::from(is_duplicated)) {
            let delay_ms = 1 + faults.delay_ms + self.draw_range(0..=faults.jitter_ms);
            // Timers that expire together fire in no promised order, so a queue orders the messages.
            let arrival = self.schedule_arrival(delay_ms, Box::new(deliver));
            let world = self.clone();
            self.spawn(&self.stopped, async move {
                tokio::time::sleep_until(arrival).await;
                world.deliver_arrivals();
            });
        }
    }

    fn schedule_arrival(&self, delay_ms: u64, deliver: Delivery) -> tokio::time::Instant {
        let arrival = tokio::time::Instant::now() + Duration::from_millis(delay_ms);
        self.arrivals
            .borrow_mut()
            .entry(arrival)
            .or_default()
            .push(deliver);
        arrival
    }

    fn deliver_arrivals(self: &Rc<Self>) {
        let now = tokio::time::Instant::now();
        let due: Vec<_> = self
            .arrivals
            .borrow_mut()
            .extract_if(..=now, |_, _| true)
            .collect();
        due.into_iter()
            .flat_map(|(_, deliveries)| deliveries)
            .for_each(|deliver| deliver(self));
    }

    fn receive_request(self: &Rc<Self>, voter: VoterIndex, envelope: Envelope) {
        let mut machine = self.get_machine(voter);
        if machine.host.is_down {
            return;
        }
        let reply = machine
            .host
            .handle_request(envelope.sender, envelope.request.clone());
        machine.queued_replies.push(QueuedReply(envelope, reply));
        if machine.queued_replies.len() == 1 && machine.syncing_writes.is_none() {
            self.spawn(&machine.process, self.clone().commit_groups(voter));
        }
    }

    /// Takes the replies, takes the writes, syncs and releases, as the daemon does.
    async fn commit_groups(self: Rc<Self>, voter: VoterIndex) {
        while !self.get_machine(voter).queued_replies.is_empty() {
            // A run has too few steps for a state to become due.
            let is_checkpoint = self.draw_bool(CHECKPOINT_PROBABILITY);
            let (queued, has_writes) = {
                let mut machine = self.get_machine(voter);
                if is_checkpoint {
                    machine.host.core.checkpoint_states();
                }
                let writes = machine.host.core.take_writes();
                let has_writes = !writes.records.is_empty();
                machine.syncing_writes = Some(writes);
                (mem::take(&mut machine.queued_replies), has_writes)
            };
            if has_writes {
                self.sleep_between(1..=2).await;
                let faults = self.get_machine(voter).link_faults;
                if self.draw_bool(faults.sync_crash_probability) {
                    return self.crash_voter(voter);
                }
            }
            let (envelopes, replies): (Vec<_>, Vec<_>) = queued
                .into_iter()
                .map(|queued| (queued.0, queued.1))
                .unzip();
            let responses = {
                let mut machine = self.get_machine(voter);
                let writes = machine.syncing_writes.take().unwrap_or_default();
                let proof = machine.host.disk.apply_writes(writes);
                machine.host.core.release_replies(replies, proof)
            };
            for (envelope, mut response) in envelopes.into_iter().zip(responses) {
                self.capture_response(voter, &envelope.request, &response);
                if self.get_machine(voter).is_lying
                    && !liar::falsify_response(&self, voter, &envelope.request, &mut response)
                {
                    continue;
                }
                self.transmit(voter, move |_| {
                    if let Some(responses) = envelope.responses.upgrade() {
                        responses.deliver_batch(vec![(envelope.id, response)]);
                    }
                });
            }
        }
    }
}

/// What happens when a message arrives.
pub(super) type Delivery = Box<dyn FnOnce(&Rc<World>)>;
