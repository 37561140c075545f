//! The links between real clients and the voters.

use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_client::{Client, ClientOptions, ResponseSender, StepLog, VoterLink};
use lnquorum_crypto::{IdentityKey, PublicIdentity, VoterSet};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{ConnectionEpoch, Request, Response, Slot, VoterIndex};
use lnquorum_transport::MAX_FRAME_BYTES;
use rand::RngExt;
use tokio_util::sync::CancellationToken;

use super::simulation::Simulation;
use super::{Property, Violation};

/// Short, because every virtual second of waiting costs status polls.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const REPLAY_PROBABILITY: f64 = 0.01;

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
    /// While set, every proposal of a step is lost.
    pub drops_proposals: bool,
    /// While set, the voter answers only the requests of a status poll.
    pub answers_only_polls: bool,
    /// While set, every proposal on this slot is lost.
    pub lost_proposal_slot: Option<Slot>,
    /// While set, every certificate of this slot is lost.
    pub lost_certificate_slot: Option<Slot>,
    /// The probability that the voter crashes during a sync that has writes.
    pub sync_crash_probability: f64,
}

/// A request, and the way back to its sender.
#[derive(Clone)]
pub(super) struct Envelope {
    id: u64,
    pub request: Request,
    pub sender: PublicIdentity,
    pub connection_epoch: Arc<ConnectionEpoch>,
    responses: Weak<ResponseSender>,
}

impl Simulation {
    /// Starts a real client, which runs until `process` is cancelled.
    pub async fn start_client(
        self: &Rc<Self>,
        identity: &IdentityKey,
        log: Option<Arc<dyn StepLog>>,
        ledger: Arc<dyn LedgerView>,
        process: &CancellationToken,
    ) -> Result<Client, Violation> {
        let voters = self.plan.list_voters().collect();
        (self.start_client_for(voters, identity, log, ledger, process)).await
    }

    /// Like [`Self::start_client`], for a client that has only the addresses of `voters`.
    pub async fn start_client_for(
        self: &Rc<Self>,
        voters: VoterSet,
        identity: &IdentityKey,
        log: Option<Arc<dyn StepLog>>,
        ledger: Arc<dyn LedgerView>,
        process: &CancellationToken,
    ) -> Result<Client, Violation> {
        let options = self.draw_client_options(identity, log, ledger);
        self.start_client_with(voters, options, process).await
    }

    pub fn draw_client_options(
        &self,
        identity: &IdentityKey,
        log: Option<Arc<dyn StepLog>>,
        ledger: Arc<dyn LedgerView>,
    ) -> ClientOptions {
        let has_log = log.is_some();
        let rng_seed = self.get_rng().random();
        ClientOptions {
            log,
            ledger,
            rng_seed,
            start_time: self.get_time(),
            offload_computation: false,
            vote_locked_outputs: self.draw_bool(0.7),
            standby_steps_per_s: if rng_seed[0] < 100 { 0.0 } else { f64::MAX },
            request_timeout: REQUEST_TIMEOUT,
            slot_pool_size: 4,
            // Filling the pools is a tenth of a run's cost, so some runs fetch nonces on demand.
            nonce_pool_size: if has_log && self.draw_bool(0.6) {
                64
            } else {
                0
            },
            ..ClientOptions::new(self.get_roster_keys().cluster, identity.clone())
        }
    }

    /// Like [`Self::start_client_for`], with the given `options`.
    pub async fn start_client_with(
        self: &Rc<Self>,
        voters: VoterSet,
        options: ClientOptions,
        process: &CancellationToken,
    ) -> Result<Client, Violation> {
        let identity = options.identity.clone();
        let client = Client::start(options).await;
        let client = client.map_err(|error| Property::Execution.build_violation(error))?;
        for voter in voters.iter() {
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
                let connection_epoch = Arc::<ConnectionEpoch>::default();
                while let Some(Some(batch)) = connections
                    .run_until_cancelled(requests.receive_batch())
                    .await
                {
                    for (id, request) in batch
                        .iter()
                        .filter_map(|message| self.encode_and_decode(message))
                    {
                        if self.get_machine(voter).link_faults.answers_only_polls
                            && !matches!(request, Request::GetStatus | Request::ClaimEpoch(_))
                        {
                            continue;
                        }
                        if self.plan.get_dormant_voter() == Some(voter) {
                            self.add_to_count("dormancy/requests", 1);
                        }
                        let faults = self.get_machine(voter).link_faults;
                        if let Request::Propose { step, .. } = &request
                            && (faults.drops_proposals
                                || faults.lost_proposal_slot == Some(step.step.header.slot))
                        {
                            continue;
                        }
                        if matches!(
                            request,
                            Request::Commit(_) | Request::Apply { .. } | Request::Adopt(_)
                        ) && request.slot()
                            == self.get_machine(voter).link_faults.lost_certificate_slot
                        {
                            continue;
                        }
                        self.is_resolver_busy
                            .update(|is_busy| is_busy || is_resolving(&request));
                        let responses = Rc::downgrade(&responses);
                        let envelope = Envelope {
                            id,
                            request,
                            sender,
                            connection_epoch: connection_epoch.clone(),
                            responses,
                        };
                        self.schedule_replay(voter, &envelope);
                        self.transmit(voter, move |simulation| {
                            simulation.receive_request(voter, envelope)
                        });
                    }
                }
            }
            self.sleep_between(10..=50).await;
        }
    }

    /// Delivers a few requests again, long after the state has moved on.
    fn schedule_replay(self: &Rc<Self>, voter: VoterIndex, envelope: &Envelope) {
        if matches!(envelope.request, Request::GetStatus) || !self.draw_bool(REPLAY_PROBABILITY) {
            return;
        }
        let (simulation, envelope) = (self.clone(), envelope.clone());
        self.spawn(&self.stopped, async move {
            let max_delay_ms = simulation.choose(&[300, 3_000, 60_000]);
            simulation.sleep_between(50..=max_delay_ms).await;
            simulation.add_to_count("inputs/replayed requests", 1);
            simulation.receive_request(voter, envelope);
        });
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
            let simulation = self.clone();
            self.spawn(&self.stopped, async move {
                tokio::time::sleep_until(arrival).await;
                simulation.deliver_arrivals();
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

    /// Sends `response` to the sender of `envelope`.
    pub fn send_response(
        self: &Rc<Self>,
        voter: VoterIndex,
        envelope: Envelope,
        response: Response,
    ) {
        let Some(message) = self.encode_and_decode(&(envelope.id, response)) else {
            return;
        };
        self.transmit(voter, move |_| {
            if let Some(responses) = envelope.responses.upgrade() {
                responses.deliver_batch(vec![message]);
            }
        });
    }

    /// Passes `message` through the encoding of a frame. One that fits no frame is a violation,
    /// because its sender can never deliver it.
    fn encode_and_decode<T: BorshSerialize + BorshDeserialize>(&self, message: &T) -> Option<T> {
        let decoded = borsh::to_vec(std::slice::from_ref(message)).and_then(|frame| {
            if frame.len() > MAX_FRAME_BYTES {
                return Err(io::Error::other(format!("it has {} bytes", frame.len())));
            }
            borsh::from_slice::<Vec<T>>(&frame)
        });
        match decoded {
            Ok(mut messages) => messages.pop(),
            Err(error) => {
                let detail = format_args!("a message does not pass as a frame: {error}");
                self.record_result(Err(Property::Execution.build_violation(detail)));
                None
            }
        }
    }
}

fn is_resolving(request: &Request) -> bool {
    matches!(
        request,
        Request::DeliverReport(_)
            | Request::VoteClose(_)
            | Request::EnterBallot { .. }
            | Request::SignClose(_)
            | Request::GetNonces { .. }
            | Request::Sign { .. }
    )
}

/// What happens when a message arrives.
pub(super) type Delivery = Box<dyn FnOnce(&Rc<Simulation>)>;
