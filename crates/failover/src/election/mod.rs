//! One host's part in the election. See `journal/election.md`.
//!
//! No I/O and no clock: `now` is a monotonic time since the start of the process. Fencing keeps the
//! channels safe, so a wrong decision here costs only time.

mod backoff;
mod message;
mod probe_history;
#[cfg(test)]
mod simulation;
mod voter_watch;

use std::time::Duration;

use lnquorum_crypto::VoterSet;
use lnquorum_protocol::{Epoch, VoterIndex};

use self::backoff::Backoff;
pub use self::message::{HostMessage, HostState, Obstacle, Resource, Role};
use self::probe_history::HostHealth;
use self::voter_watch::VoterWatch;

/// The time between two polls of a voter, and between two messages to the other host.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A claim is abandoned after this long, or it would replace a working process when a partition heals.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a standby must be healthy before the active process yields to it.
const HEALTHY_PERIOD: Duration = Duration::from_secs(5);
/// A process that has yielded resumes if no claim follows in this time.
const YIELD_TIMEOUT: Duration = Duration::from_secs(2);
/// After that, a degraded process works for this long before it yields again.
const YIELD_RETRY_DELAY: Duration = Duration::from_secs(30);
/// The other host's message counts only while the message that it echoes is younger than this.
const MAX_ECHO_AGE: Duration = Duration::from_secs(1);
/// A bitcoind that is further behind the other host's counts as failed. One block can be in transit.
const MAX_LEDGER_LAG_BLOCKS: u32 = 1;
/// The most time that one observation shows. A pause of this process, or a step of its clock, thus
/// expires no timeout.
const MAX_OBSERVED_STEP: Duration = Duration::from_millis(250);

/// The inputs of an election that are fixed for one run.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Rules {
    /// How long an update quorum must see no progress, before any backoff.
    pub timeout: Duration,
    /// A slower sync counts toward [`Resource::Disk`].
    pub max_sync_duration: Duration,
    pub update_quorum: usize,
    /// Random, for this run's claim.
    pub process_id: [u8; 32],
}

/// How current the data on a standby's disk is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataState {
    /// It follows the active process.
    Attached,
    /// It lags, but the voters have the rest.
    Detached,
    /// It lacks records that only the other host has, so this host claims only on command.
    Incomplete,
}

pub(crate) struct Election {
    rules: Rules,
    phase: Phase,
    voters: VoterWatch,
    backoff: Backoff,
    pub health: HostHealth,
    pub data_state: DataState,
    /// Whether an operator waits for this host to become the standby.
    pub is_handover_requested: bool,
    /// Whether an operator waits for this host to become active.
    pub is_takeover_requested: bool,
    ledger_height: Option<u32>,
    healthy_since: Option<Duration>,
    next_yield_at: Duration,
    /// In the time of [`HostHealth::get_observed_time`].
    claimed_at: Duration,
    other_host: Option<HostMessage>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    Standby,
    Claiming {
        epoch: Epoch,
        deadline: Duration,
        accepting_voters: VoterSet,
    },
    Active {
        epoch: Epoch,
    },
    Yielding {
        epoch: Epoch,
        deadline: Duration,
        has_stopped: bool,
    },
    /// Until the next run, whose connections are under no epoch.
    Replaced,
}

impl Election {
    /// Returns an election that waits for [`Self::start_run`].
    pub fn new() -> Self {
        Self {
            rules: Rules::default(),
            phase: Phase::Replaced,
            voters: VoterWatch::default(),
            backoff: Backoff::default(),
            health: HostHealth::new(Duration::ZERO),
            data_state: DataState::Attached,
            is_handover_requested: false,
            is_takeover_requested: false,
            ledger_height: None,
            healthy_since: None,
            next_yield_at: Duration::ZERO,
            claimed_at: Duration::ZERO,
            other_host: None,
        }
    }

    /// Makes this host a standby that remembers only the earlier epochs.
    pub fn start_run(&mut self, rules: Rules) {
        *self = Self {
            rules,
            phase: Phase::Standby,
            backoff: self.backoff,
            health: HostHealth::new(rules.max_sync_duration),
            ..Self::new()
        };
    }

    /// Records the answer to a poll that was sent at `sent_at`. The caller has one poll in flight
    /// for each voter, and has verified the signature of `epoch`.
    pub fn handle_liveness(
        &mut self,
        voter: VoterIndex,
        request_count: Option<u64>,
        epoch: Option<Epoch>,
        sent_at: Duration,
        now: Duration,
    ) {
        if let Some(epoch) = epoch {
            self.backoff.record_epoch(epoch, now);
        }
        (self.voters).record_answer(voter, request_count, sent_at, self.rules.timeout, now);
    }

    /// Records the answer to this host's claim: the highest epoch of `voter`, with a valid signature.
    pub fn handle_claim_answer(&mut self, voter: VoterIndex, highest: Epoch, now: Duration) {
        self.backoff.record_epoch(highest, now);
        let Phase::Claiming {
            epoch,
            accepting_voters,
            ..
        } = &mut self.phase
        else {
            return;
        };
        if highest == *epoch {
            accepting_voters.insert(voter);
        }
        if highest > *epoch {
            self.phase = Phase::Replaced;
        } else if accepting_voters.len() >= self.rules.update_quorum {
            // A smaller quorum could consist of liars and one voter, beside a working predecessor.
            self.phase = Phase::Active { epoch: *epoch };
        }
    }

    /// Records a probe of the ledger. `height` is `None` if it has failed.
    ///
    /// A bitcoind without peers still answers, so only the other host's height shows that it is stale.
    pub fn finish_ledger_probe(&mut self, height: Option<u32>, now: Duration) {
        self.ledger_height = height;
        let other_height = (self.find_fresh_message(now)).and_then(|other| other.ledger_height);
        let min_height = (other_height.unwrap_or(0)).saturating_sub(MAX_LEDGER_LAG_BLOCKS);
        let is_ok = height.is_some_and(|height| height >= min_height);
        self.health.finish_probe(Resource::Ledger, is_ok, now);
    }

    /// Records that later epochs leave this process no update quorum.
    pub fn handle_fence(&mut self) {
        self.phase = Phase::Replaced;
    }

    /// Records that a yielding process proposes nothing, and that the standby has all its data.
    pub fn handle_stop(&mut self) {
        if let Phase::Yielding { has_stopped, .. } = &mut self.phase {
            *has_stopped = true;
        }
    }

    pub fn handle_message(&mut self, message: HostMessage, now: Duration) {
        self.other_host = Some(message);
        let Some(epoch) = message.state.epoch else {
            return;
        };
        self.backoff.record_epoch(epoch, now);
        (self.backoff).record_age(epoch, Duration::from_millis(message.epoch_age_ms), now);
        if message.state.role == Role::Active && self.get_epoch().is_some_and(|own| own < epoch) {
            self.phase = Phase::Replaced;
        }
    }

    /// Applies the rules. Call it after each input, and at least once in [`POLL_INTERVAL`].
    pub fn advance(&mut self, now: Duration) {
        self.health.advance(now);
        self.healthy_since = match self.find_current_obstacle(now) {
            None => self.healthy_since.or(Some(now)),
            Some(_) => None,
        };
        match self.phase {
            Phase::Standby if self.should_claim(now) => {
                let epoch = Epoch {
                    number: self.backoff.compute_next_number(self.rules.timeout, now),
                    process_id: self.rules.process_id,
                };
                self.backoff.record_epoch(epoch, now);
                self.claimed_at = self.health.get_observed_time();
                self.phase = Phase::Claiming {
                    epoch,
                    deadline: now + CLAIM_TIMEOUT.max(self.rules.timeout),
                    accepting_voters: VoterSet::EMPTY,
                };
            }
            Phase::Claiming { deadline, .. } if now >= deadline => self.phase = Phase::Replaced,
            Phase::Active { epoch } if self.should_yield(now) => {
                self.phase = Phase::Yielding {
                    epoch,
                    deadline: now + YIELD_TIMEOUT,
                    has_stopped: false,
                };
            }
            Phase::Yielding {
                epoch, deadline, ..
            } if now >= deadline => {
                self.phase = Phase::Active { epoch };
                self.is_handover_requested = false;
                self.next_yield_at = now + YIELD_RETRY_DELAY;
            }
            _ => {}
        }
    }

    pub fn get_role(&self) -> Role {
        match self.phase {
            Phase::Standby => Role::Standby,
            Phase::Claiming { .. } => Role::Claiming,
            Phase::Active { .. } => Role::Active,
            Phase::Yielding { .. } => Role::Yielding,
            Phase::Replaced => Role::Replaced,
        }
    }

    /// Returns the epoch that this process claims or holds.
    pub fn get_epoch(&self) -> Option<Epoch> {
        match self.phase {
            Phase::Claiming { epoch, .. }
            | Phase::Active { epoch }
            | Phase::Yielding { epoch, .. } => Some(epoch),
            Phase::Standby | Phase::Replaced => None,
        }
    }

    /// Returns how long an update quorum must see no progress before a claim.
    pub fn get_timeout(&self, now: Duration) -> Duration {
        self.backoff.get_timeout(self.rules.timeout, now)
    }

    pub fn get_state(&self, now: Duration) -> HostState {
        let is_recovering = (self.healthy_since).is_none_or(|since| now < since + HEALTHY_PERIOD);
        let obstacle = (self.find_current_obstacle(now))
            .or(is_recovering.then_some(Obstacle::RecentlyUnready));
        HostState {
            role: self.get_role(),
            epoch: self.get_epoch(),
            degradation: self.health.find_degradation(),
            obstacle: obstacle.filter(|_| self.phase == Phase::Standby),
        }
    }

    /// Returns the other host's state, if the link works in both directions.
    pub fn get_other_state(&self, now: Duration) -> Option<HostState> {
        self.find_fresh_message(now).map(|message| message.state)
    }

    pub fn build_message(&self, now: Duration) -> HostMessage {
        HostMessage {
            state: self.get_state(now),
            // Each request expires before this process resumes.
            requests_claim: matches!(self.phase, Phase::Yielding { has_stopped: true, deadline, .. } if now + MAX_ECHO_AGE <= deadline),
            epoch_age_ms: (self.health.get_observed_time() - self.claimed_at).as_millis() as u64,
            ledger_height: self.ledger_height,
            time_ms: now.as_millis() as u64,
            echoed_time_ms: self.other_host.map(|message| message.time_ms),
        }
    }

    fn should_claim(&self, now: Duration) -> bool {
        let Rules {
            timeout: max_gap,
            update_quorum,
            ..
        } = self.rules;
        if self.is_takeover_requested {
            return self.voters.count_answering(max_gap, now) >= update_quorum;
        }
        let is_requested = (self.find_fresh_message(now)).is_some_and(|other| other.requests_claim);
        let stalled_count = (self.voters).count_stalled(self.get_timeout(now), max_gap, now);
        self.data_state != DataState::Incomplete && (is_requested || stalled_count >= update_quorum)
    }

    fn should_yield(&self, now: Duration) -> bool {
        let is_degraded = self.get_state(now).degradation.is_some() && now >= self.next_yield_at;
        (is_degraded || self.is_handover_requested)
            && self.get_other_state(now).is_some_and(HostState::is_ready)
    }

    fn find_current_obstacle(&self, now: Duration) -> Option<Obstacle> {
        if let Some(failure) = self.health.find_failure() {
            Some(Obstacle::Degraded(failure))
        } else if self.voters.count_answering(self.rules.timeout, now) < self.rules.update_quorum {
            Some(Obstacle::NoQuorum)
        } else {
            (self.data_state != DataState::Attached).then_some(Obstacle::Detached)
        }
    }

    /// A partition can delay a message for seconds, and can cut one direction only.
    fn find_fresh_message(&self, now: Duration) -> Option<HostMessage> {
        let message = self.other_host?;
        let echo_age = now.checked_sub(Duration::from_millis(message.echoed_time_ms?))?;
        (echo_age < MAX_ECHO_AGE).then_some(message)
    }
}
