//! Two hosts and their voters on a virtual clock. The elections and the voters' counters are the
//! product's. The links, the voters' fencing and the active client are modelled.

use std::collections::VecDeque;
use std::time::Duration;

use lnquorum_protocol::{Epoch, LivenessCounter, VoterIndex};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::election::{Election, HostMessage, Resource, Role, Rules};

const TICK_MS: u64 = 10;
const INTERVAL_MS: u64 = 100;
/// The transport's timeout without a byte, and the client's without a response.
const TRANSPORT_SILENCE_MS: u64 = 750;
const RESPONSE_SILENCE_MS: u64 = 5000;
/// The transport closes a silent connection after this long.
const IDLE_TIMEOUT_MS: u64 = 15_000;
/// The longest delay before a voter that dials out reconnects.
const MAX_REDIAL_MS: u64 = 2000;
const MAX_SYNC_DURATION: Duration = Duration::from_millis(200);
const DISK_PROBE_INTERVAL_MS: u64 = 200;

pub struct World {
    pub now_ms: u64,
    pub rng: StdRng,
    pub hosts: [Host; 2],
    pub voters: Vec<Voter>,
    pub quorum: usize,
    /// The time and the host of each claim, and of each one that an update quorum has accepted.
    pub claims: Vec<(u64, usize)>,
    pub activations: Vec<(u64, usize)>,
}

pub struct Host {
    pub election: Election,
    /// `None` while the process is down.
    started_at_ms: Option<u64>,
    pub paused_until_ms: u64,
    /// The sum of the steps of its monotonic clock.
    pub clock_offset_ms: u64,
    /// The process stalls for this long after each activation.
    pub activation_stall_ms: u64,
    /// Whether only its client does, while its election continues.
    pub stalls_only_client: bool,
    client_stalled_until_ms: u64,
    pub sync_ms: u64,
    pub ledger_height: Option<u32>,
    /// The ticks in which the process has been yielding.
    pub yielding_ms: u64,
    pub links: Vec<Link>,
    /// The messages to the other host.
    pub outbox: Pipe<HostMessage>,
    previous_role: Role,
    next_send_ms: u64,
    next_probe_ms: u64,
    probe_end_ms: Option<u64>,
}

#[derive(Default)]
pub struct Voter {
    counter: LivenessCounter,
    epoch: Option<Epoch>,
    pub round_trip_ms: u64,
    pub paused_until_ms: u64,
    /// Until then it answers nothing, but its transport sends heartbeats.
    pub disk_stalled_until_ms: u64,
    down_until_ms: u64,
    starting_until_ms: u64,
    pub lie: Option<Lie>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Lie {
    /// It serves the active process, and tells the standby of no progress.
    Stall,
    /// It tells the standby of progress.
    Progress,
    /// Like `Stall`, and it accepts each claim without fencing anyone.
    Acceptance,
}

/// One direction of a TCP connection. A partition delays its messages, and loses none.
pub struct Pipe<T> {
    queue: VecDeque<(u64, T)>,
    pub cut_until_ms: u64,
}

#[derive(Default)]
pub struct Link {
    pub requests: Pipe<Request>,
    pub responses: Pipe<Response>,
    connects_at_ms: u64,
    /// The voter's record of the connection's epoch.
    claimed: Option<Epoch>,
    /// The voter's last answer to a claim.
    answered: Option<Epoch>,
    is_voter_started: bool,
    last_byte_ms: u64,
    last_response_ms: u64,
    /// The host's time when it sent the poll or the claim that is in flight.
    sent_at: Option<Duration>,
    next_poll_ms: u64,
}

#[derive(Clone, Copy)]
pub enum Request {
    GetLiveness,
    Claim(Epoch),
    Heartbeat(bool),
}

#[derive(Clone, Copy)]
pub enum Response {
    TransportHeartbeat,
    Liveness(Option<u64>, Option<Epoch>),
    Epoch(Epoch),
    Status { is_started: bool },
    Fenced,
}

impl<T> Default for Pipe<T> {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            cut_until_ms: 0,
        }
    }
}

impl<T> Pipe<T> {
    fn send(&mut self, message: T, arrival_ms: u64) {
        self.queue.push_back((arrival_ms, message));
    }

    fn receive(&mut self, now_ms: u64) -> Option<T> {
        let arrival_ms = self.queue.front()?.0.max(self.cut_until_ms);
        let (_, message) = (now_ms >= arrival_ms).then(|| self.queue.pop_front())??;
        Some(message)
    }
}

impl Link {
    /// Replaces the connection by one that opens at `connects_at_ms`. Partitions stay.
    fn reconnect(&mut self, connects_at_ms: u64) {
        let cuts = (self.requests.cut_until_ms, self.responses.cut_until_ms);
        *self = Self {
            connects_at_ms,
            last_byte_ms: connects_at_ms,
            last_response_ms: connects_at_ms,
            ..Self::default()
        };
        (self.requests.cut_until_ms, self.responses.cut_until_ms) = cuts;
    }
}

impl Voter {
    fn serve_request(&mut self, request: Request, link: &mut Link, now_ms: u64) -> Response {
        let is_started = now_ms >= self.starting_until_ms;
        if let Request::Claim(epoch) = request {
            if Some(epoch) > self.epoch {
                self.epoch = Some(epoch);
                self.counter.record_heartbeat(true);
            }
            link.claimed = link.claimed.max(Some(epoch));
            let is_lying = self.lie == Some(Lie::Acceptance);
            return Response::Epoch(self.epoch.filter(|_| !is_lying).unwrap_or(epoch));
        }
        if link.claimed.is_some() && self.lie != Some(Lie::Acceptance) {
            if self.epoch > link.claimed {
                return Response::Fenced;
            }
            if let Request::Heartbeat(has_quorum) = request {
                self.counter.record_heartbeat(has_quorum);
            }
            self.counter.record_request();
        }
        match (request, self.lie) {
            (Request::GetLiveness, None) => Response::Liveness(
                is_started.then(|| self.counter.get_request_count()),
                self.epoch,
            ),
            (Request::GetLiveness, Some(Lie::Progress)) => Response::Liveness(Some(now_ms), None),
            (Request::GetLiveness, Some(_)) => Response::Liveness(Some(0), None),
            _ => Response::Status { is_started },
        }
    }
}

impl Host {
    pub fn get_role(&self) -> Option<Role> {
        self.started_at_ms.map(|_| self.election.get_role())
    }

    fn count_ready_voters(&self, now_ms: u64) -> usize {
        let is_ready = |link: &&Link| {
            link.is_voter_started
                && link.answered == self.election.get_epoch()
                && now_ms < link.last_byte_ms + TRANSPORT_SILENCE_MS
                && now_ms < link.last_response_ms + RESPONSE_SILENCE_MS
        };
        self.links.iter().filter(is_ready).count()
    }

    fn run_probes(&mut self, now_ms: u64, now: Duration) {
        let health = &mut self.election.health;
        if self
            .probe_end_ms
            .take_if(|end_ms| now_ms >= *end_ms)
            .is_some()
        {
            health.finish_probe(Resource::Disk, true, now);
        }
        if self.probe_end_ms.is_none() && now_ms >= self.next_probe_ms {
            health.start_probe(Resource::Disk, now);
            self.probe_end_ms = Some(now_ms + self.sync_ms);
            self.next_probe_ms = now_ms + DISK_PROBE_INTERVAL_MS;
            self.election.finish_ledger_probe(self.ledger_height, now);
        }
    }

    fn receive_responses(&mut self, now_ms: u64, now: Duration) {
        for (voter, link) in (0 as VoterIndex..).zip(&mut self.links) {
            while let Some(response) = link.responses.receive(now_ms) {
                link.last_byte_ms = now_ms;
                match response {
                    Response::TransportHeartbeat => continue,
                    Response::Liveness(count, epoch) => {
                        let sent_at = link.sent_at.take().unwrap();
                        (self.election).handle_liveness(voter, count, epoch, sent_at, now);
                    }
                    Response::Epoch(epoch) => {
                        (link.sent_at, link.answered) = (None, Some(epoch));
                        self.election.handle_claim_answer(voter, epoch, now);
                    }
                    Response::Status { is_started } => link.is_voter_started = is_started,
                    Response::Fenced => link.answered = None,
                }
                link.last_response_ms = now_ms;
            }
        }
    }
}

impl World {
    /// Starts both hosts within 200 ms, for the default cluster with `threshold`: 3K-2 voters.
    pub fn new(seed: u64, threshold: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let voter_count = 3 * threshold - 2;
        let create_host = || Host {
            election: Election::new(),
            started_at_ms: None,
            paused_until_ms: 0,
            clock_offset_ms: 0,
            activation_stall_ms: 0,
            stalls_only_client: false,
            client_stalled_until_ms: 0,
            sync_ms: 0,
            ledger_height: Some(0),
            yielding_ms: 0,
            links: (0..voter_count).map(|_| Link::default()).collect(),
            outbox: Pipe::default(),
            previous_role: Role::Replaced,
            next_send_ms: 0,
            next_probe_ms: 0,
            probe_end_ms: None,
        };
        let create_voter = |_| Voter {
            round_trip_ms: rng.random_range(2..80),
            ..Voter::default()
        };
        let mut world = Self {
            now_ms: 0,
            hosts: [create_host(), create_host()],
            voters: (0..voter_count).map(create_voter).collect(),
            quorum: 2 * threshold - 1,
            rng,
            claims: Vec::new(),
            activations: Vec::new(),
        };
        world.start_host(0);
        let delay_ms = world.rng.random_range(0..200);
        world.run_for(delay_ms);
        world.start_host(1);
        world
    }

    /// Starts the process of `host`, unless it runs.
    pub fn start_host(&mut self, host: usize) {
        let host = &mut self.hosts[host];
        if host.started_at_ms.is_none() {
            (host.election, host.started_at_ms) = (Election::new(), Some(self.now_ms));
            (host.paused_until_ms, host.clock_offset_ms) = (0, 0);
        }
    }

    pub fn crash_host(&mut self, host: usize) {
        self.hosts[host].started_at_ms = None;
    }

    pub fn restart_voter(&mut self, index: usize, downtime_ms: u64) {
        let voter = &mut self.voters[index];
        voter.counter = LivenessCounter::default();
        voter.down_until_ms = self.now_ms + downtime_ms;
        voter.starting_until_ms = voter.down_until_ms + self.rng.random_range(0..3000);
        for host in &mut self.hosts {
            let redial_ms = self.rng.random_range(0..MAX_REDIAL_MS);
            host.links[index].reconnect(voter.down_until_ms + redial_ms);
        }
    }

    /// Returns the host that is active and has an update quorum.
    pub fn find_working_host(&self) -> Option<usize> {
        self.hosts.iter().position(|host| {
            host.get_role() == Some(Role::Active)
                && self.now_ms >= host.paused_until_ms
                && host.count_ready_voters(self.now_ms) >= self.quorum
        })
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.now_ms += TICK_MS;
            (0..self.voters.len()).for_each(|index| self.run_voter(index));
            (0..2).for_each(|index| self.run_host(index));
        }
    }

    fn run_voter(&mut self, index: usize) {
        let (voter, now_ms) = (&mut self.voters[index], self.now_ms);
        if now_ms < voter.paused_until_ms.max(voter.down_until_ms) {
            return;
        }
        let arrival_ms = now_ms + voter.round_trip_ms / 2;
        let first_host = self.rng.random_range(0..2);
        for host in [first_host, 1 - first_host] {
            let link = &mut self.hosts[host].links[index];
            if now_ms % INTERVAL_MS == 0 && now_ms >= link.connects_at_ms {
                link.responses
                    .send(Response::TransportHeartbeat, arrival_ms);
            }
            while now_ms >= voter.disk_stalled_until_ms
                && let Some(request) = link.requests.receive(now_ms)
            {
                let response = voter.serve_request(request, link, now_ms);
                link.responses.send(response, arrival_ms);
            }
        }
    }

    fn run_host(&mut self, index: usize) {
        let now_ms = self.now_ms;
        let [host, other] = self.hosts.get_disjoint_mut([index, 1 - index]).unwrap();
        let Some(started_at_ms) = host.started_at_ms else {
            return other.outbox.queue.clear();
        };
        if now_ms < host.paused_until_ms {
            return;
        }
        let now = Duration::from_millis(now_ms - started_at_ms + host.clock_offset_ms);
        if host.election.get_role() == Role::Replaced {
            host.election.start_run(Rules {
                timeout: Duration::from_millis(750),
                max_sync_duration: MAX_SYNC_DURATION,
                update_quorum: self.quorum,
                process_id: self.rng.random(),
            });
            host.probe_end_ms = None;
            (host.links.iter_mut()).for_each(|link| link.reconnect(now_ms + INTERVAL_MS));
        }
        host.run_probes(now_ms, now);
        host.receive_responses(now_ms, now);
        while let Some(message) = other.outbox.receive(now_ms) {
            host.election.handle_message(message, now);
            host.election.advance(now);
        }
        host.election.advance(now);

        let (role, epoch) = (host.election.get_role(), host.election.get_epoch());
        let previous_role = std::mem::replace(&mut host.previous_role, role);
        match (previous_role, role) {
            (Role::Standby, Role::Claiming) => {
                self.claims.push((now_ms, index));
                host.links.iter_mut().for_each(|link| link.next_poll_ms = 0);
            }
            (Role::Claiming, Role::Active) => {
                self.activations.push((now_ms, index));
                host.client_stalled_until_ms = now_ms + host.activation_stall_ms;
                if !host.stalls_only_client {
                    host.paused_until_ms = host.client_stalled_until_ms;
                }
            }
            (_, Role::Yielding) => {
                host.yielding_ms += TICK_MS;
                host.election.handle_stop();
            }
            _ => {}
        }
        let is_serving = matches!(role, Role::Active | Role::Yielding);
        let lost_count = host
            .links
            .iter()
            .filter(|link| link.answered > epoch)
            .count();
        if is_serving && host.links.len() - lost_count < self.quorum {
            return host.election.handle_fence();
        }

        let is_due = now_ms >= host.next_send_ms || role != previous_role;
        if is_due {
            host.next_send_ms = now_ms + INTERVAL_MS + self.rng.random_range(0..2) * TICK_MS;
            (host.outbox).send(host.election.build_message(now), now_ms + TICK_MS);
        }
        let has_quorum = is_due && host.count_ready_voters(now_ms) >= self.quorum;
        for (link, voter) in host.links.iter_mut().zip(&self.voters) {
            if now_ms >= link.last_byte_ms + IDLE_TIMEOUT_MS {
                link.reconnect(now_ms + self.rng.random_range(0..MAX_REDIAL_MS));
            }
            if now_ms < link.connects_at_ms {
                continue;
            }
            let arrival_ms = now_ms + voter.round_trip_ms / 2;
            if is_due && is_serving && now_ms >= host.client_stalled_until_ms {
                link.requests
                    .send(Request::Heartbeat(has_quorum), arrival_ms);
            }
            let needs_request = epoch.is_none() || link.answered != epoch;
            if needs_request && link.sent_at.is_none() && now_ms >= link.next_poll_ms {
                (link.sent_at, link.next_poll_ms) = (Some(now), now_ms + INTERVAL_MS);
                (link.requests).send(
                    epoch.map_or(Request::GetLiveness, Request::Claim),
                    arrival_ms,
                );
            }
        }
    }
}
