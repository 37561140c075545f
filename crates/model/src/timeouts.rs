//! Model of the ballots' timers: a hostile coordinator cannot preempt an honest one forever.
//!
//! [`crate::ballots`] shows that the honest coordinator closes if it has one undisturbed ballot. This
//! model shows that it gets one. The cluster has 3K-2 voters, and its K-1 Byzantine ones sign any
//! entry for the hostile coordinators and never answer the honest one. The network is asynchronous
//! until [`Action::Stabilize`]. From then on time passes in round trips of the honest coordinator,
//! and the hostile coordinators act any number of times between two of them.

use stateright::Property;

/// The honest coordinator has a close certificate within [`Config::max_round_count`] round trips.
pub const BOUNDED_CLOSE: &str = "a close within the bound";

/// The highest ballot, after renumbering, that a voter reaches before the network is stable, or that
/// a mutation lets the adversary move it to.
const MAX_BALLOT: u8 = 6;

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// K.
    pub threshold: usize,
    /// The owners of ballots. One of them is honest.
    pub coordinator_count: u8,
    /// A ballot's timeout, in round trips of the honest coordinator.
    pub timeout_round_count: u8,
    /// The bound of [`BOUNDED_CLOSE`].
    pub max_round_count: u8,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A voter starts its timer when it enters a ballot, without having seen a quorum there.
    TimerStartsOnEntry,
    /// A voter follows K-1 entries to a later ballot.
    FollowTooFewEntries,
    /// A voter leaves a ballot as soon as it sees a quorum there.
    NoTimeout,
    /// Any coordinator may propose in any ballot.
    NoOwner,
}

/// A global state, in canonical form.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The 2K-1 honest voters, sorted so that permutations are one state.
    voters: Vec<Voter>,
    /// Round trips since the network became stable.
    round_count: Option<u8>,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    ballot: u8,
    /// Round trips until the timer expires, if it has started.
    timer: Option<u8>,
    /// Whether it has prepared a hostile proposal in `ballot`.
    has_prepared: bool,
    /// The ballot of its latest entry that the honest coordinator has.
    reported_ballot: u8,
}

/// The request that the honest coordinator has in flight beside its polls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Idle,
    Prepare(u8),
    Commit(u8),
    Closed,
}

/// One atomic transition. `voter` is an index into the current state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A hostile coordinator presents K entries of the ballot after the voter's.
    Follow { voter: usize },
    /// A hostile coordinator presents a quorum of entries at or above the voter's ballot.
    PresentQuorum { voter: usize },
    /// A hostile coordinator has the voter prepare its own proposal.
    Prepare { voter: usize },
    /// A round trip's time passes for one voter, before the network is stable.
    AdvanceTimer { voter: usize },
    /// The network becomes stable.
    Stabilize,
    /// The honest coordinator's requests reach all honest voters, and their responses return.
    RoundTrip,
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_honest_ballot(&self, ballot: u8) -> bool {
        ballot.is_multiple_of(self.coordinator_count)
    }

    fn enter_ballot(&self, voter: &mut Voter, ballot: u8) {
        if ballot > voter.ballot {
            voter.ballot = ballot;
            voter.has_prepared = false;
            voter.timer = (self.has_mutation(Mutation::TimerStartsOnEntry))
                .then_some(self.timeout_round_count);
        }
    }

    /// Starts the timer, or leaves the ballot if it has expired.
    fn check_timer(&self, voter: &mut Voter) {
        let timer = *voter.timer.get_or_insert(self.timeout_round_count);
        if timer == 0 || self.has_mutation(Mutation::NoTimeout) {
            self.enter_ballot(voter, voter.ballot + 1);
        }
    }

    fn run_round_trip(&self, state: &mut State) {
        let reported = state.list_reported_ballots();
        let (followed, established) = (reported[self.threshold - 1], reported[0]);
        for voter in &mut state.voters {
            self.enter_ballot(voter, followed);
            if established >= voter.ballot || self.has_mutation(Mutation::TimerStartsOnEntry) {
                self.check_timer(voter);
            }
            voter.reported_ballot = voter.ballot;
            voter.timer = voter.timer.map(|timer| timer.saturating_sub(1));
        }
        let reported = state.list_reported_ballots();
        let (target, established) = (reported[self.threshold - 1], reported[0]);
        let is_accepted = |ballot| {
            (state.voters.iter()).all(|voter| voter.ballot == ballot && !voter.has_prepared)
        };
        state.phase = match state.phase {
            Phase::Prepare(ballot) if is_accepted(ballot) => Phase::Commit(ballot),
            Phase::Commit(ballot) if state.voters.iter().all(|voter| voter.ballot == ballot) => {
                Phase::Closed
            }
            _ if established == target && self.is_honest_ballot(target) => Phase::Prepare(target),
            _ => Phase::Idle,
        };
        state.round_count = state.round_count.map(|count| count + 1);
    }

    /// Sorts the voters, and renumbers the ballots by whole turns of the coordinators.
    fn canonicalize(&self, state: &mut State) {
        let lowest = match state.round_count {
            Some(_) => state.list_reported_ballots()[0],
            None => (state.voters.iter()).fold(u8::MAX, |lowest, voter| lowest.min(voter.ballot)),
        };
        let offset = lowest - lowest % self.coordinator_count;
        for voter in &mut state.voters {
            voter.ballot -= offset;
            voter.reported_ballot = voter.reported_ballot.saturating_sub(offset);
        }
        if let Phase::Prepare(ballot) | Phase::Commit(ballot) = &mut state.phase {
            *ballot -= offset;
        }
        state.voters.sort_unstable();
    }
}

impl State {
    /// Returns them in ascending order, so the K-th highest has index K-1.
    fn list_reported_ballots(&self) -> Vec<u8> {
        let mut ballots = Vec::from_iter(self.voters.iter().map(|voter| voter.reported_ballot));
        ballots.sort_unstable();
        ballots
    }

    fn count_voters_from(&self, ballot: u8) -> usize {
        (self.voters.iter().filter(|voter| voter.ballot >= ballot)).count()
    }
}

impl stateright::Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut voter = Voter::default();
        self.enter_ballot(&mut voter, 1);
        vec![State {
            voters: vec![voter; 2 * self.threshold - 1],
            round_count: None,
            phase: Phase::Idle,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.phase == Phase::Closed || state.round_count > Some(self.max_round_count) {
            return;
        }
        actions.push(
            state
                .round_count
                .map_or(Action::Stabilize, |_| Action::RoundTrip),
        );
        for (voter, &Voter { ballot, timer, .. }) in state.voters.iter().enumerate() {
            // With the Byzantine entries, 1 honest entry makes K, and K honest entries make a quorum.
            let has_quorum = state.count_voters_from(ballot) >= self.threshold;
            let has_later_entries = state.count_voters_from(ballot + 1) > 0
                || self.has_mutation(Mutation::FollowTooFewEntries);
            if self.mutation.is_none() || ballot < MAX_BALLOT {
                if has_later_entries {
                    actions.push(Action::Follow { voter });
                }
                if has_quorum || self.has_mutation(Mutation::TimerStartsOnEntry) {
                    actions.push(Action::PresentQuorum { voter });
                }
            }
            if has_quorum
                && (!self.is_honest_ballot(ballot) || self.has_mutation(Mutation::NoOwner))
            {
                actions.push(Action::Prepare { voter });
            }
            if state.round_count.is_none() && timer > Some(0) {
                actions.push(Action::AdvanceTimer { voter });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Follow { voter } => {
                self.enter_ballot(&mut next.voters[voter], state.voters[voter].ballot + 1);
            }
            Action::PresentQuorum { voter } => self.check_timer(&mut next.voters[voter]),
            Action::Prepare { voter } => {
                let voter = &mut next.voters[voter];
                // A prepare vote in a hostile ballot does not affect the honest coordinator.
                voter.has_prepared = self.is_honest_ballot(voter.ballot);
            }
            Action::AdvanceTimer { voter } => {
                next.voters[voter].timer = state.voters[voter].timer.map(|timer| timer - 1);
            }
            Action::Stabilize => next.round_count = Some(0),
            Action::RoundTrip => self.run_round_trip(&mut next),
        }
        self.canonicalize(&mut next);
        (next != *state).then_some(next)
    }

    fn within_boundary(&self, state: &State) -> bool {
        let highest = state.voters[state.voters.len() - 1].ballot;
        state.round_count.is_some() || highest <= MAX_BALLOT
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BOUNDED_CLOSE, |config: &Self, state: &State| {
                state.round_count <= Some(config.max_round_count)
            }),
            Property::sometimes(
                "a close takes the whole bound",
                |config: &Self, state: &State| {
                    state.phase == Phase::Closed
                        && state.round_count == Some(config.max_round_count)
                },
            ),
        ]
    }
}
