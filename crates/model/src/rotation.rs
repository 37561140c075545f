//! Model of one rotation, on one channel that holds commitment n.
//!
//! Each roster can vote on two conflicting steps, of which the first revokes n, on a close with n, and
//! in a ballot on two versions of n+1. Votes of the two rosters never count together. The node is
//! hostile. Byzantine voters cast every vote, and sign whichever seal lets the rotation proceed.
//! `journal/rotation.md` has the abstractions and the results.

use stateright::Property;

use crate::NO_SECRET_WITH_SIGNATURE;
use crate::decisions::ONE_CERTIFICATE;

/// The two rosters share the base nonces.
pub const ONE_VERSION: &str = "at most one version of a commitment has a close certificate";
/// An abort and a completion exclude each other.
pub const ONE_ROSTER: &str = "no voter erases its old keys if a sealed voter erases its new ones";
/// A recovery with K honest devices of either roster broadcasts no revoked commitment.
pub const SAFE_RECOVERY: &str = "any K honest devices of a roster know of a revocation";

const OLD: usize = 0;
const NEW: usize = 1;
const REVOKING_STEP: u8 = 0;

/// When the voter at an index is Byzantine, and whether it is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// It continues, and is honest.
    Honest,
    /// It continues, and is Byzantine in both rosters.
    Byzantine,
    /// It continues, and is honest, but its old keys are stolen, as from a backup.
    LeakedBackup,
    /// It continues, and is Byzantine once it has erased its old keys.
    CompromisedLater,
    /// The old voter is Byzantine, and its replacement honest.
    Stolen,
    /// The old voter is honest, and keeps running. So does its replacement.
    Retired,
}

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A voter that has signed the manifest still votes under its old keys.
    VoteAfterSeal,
    /// The seals may have different certified states.
    UncheckedStates,
    /// They may list any number of pending steps.
    UncheckedPendingSteps,
    /// They may list a close that not all have.
    UncheckedCloses,
    /// They may list any number of ballots.
    UncheckedBallots,
    /// The check assumes that a replaced voter has cast no vote.
    IgnoredReplacedVoters,
    /// One abort less releases a sealed voter.
    SmallAbortQuorum,
    /// One commit less decides the rotation.
    SmallCommitQuorum,
    /// A replacement signs a commitment that the carried points show as revoked.
    UncheckedCarriedPoints,
}

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// K.
    pub threshold: usize,
    /// One for each voter. Any of them can be the witnesses.
    pub roles: &'static [Role],
    /// Whether the voters vote in ballots, in place of steps and closes.
    pub has_ballots: bool,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

/// What a voter signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vote {
    /// One of two steps.
    Step(u8),
    /// A close with n.
    Close,
    /// A ballot's commit vote on one of two versions.
    Version(u8),
}

/// One atomic transition of one voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Votes under the keys that it has.
    Vote(Vote),
    /// The old voter of [`Role::Retired`] votes.
    VoteAsRetired(Vote),
    /// Records the certificate of a step.
    Adopt(u8),
    /// Publishes its seal and signs the manifest.
    Seal,
    /// Erases its old keys, and drops its pending step.
    Switch,
    /// Completes a start under the new keys, with the reports of the voters in this bitmask.
    Start(u16),
    /// Votes to abort, and so never to commit.
    Abort,
    /// Votes under its old keys again.
    Resume,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Old,
    Sealed,
    /// A replacement that has its new keys and no records.
    Lost,
    New,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    certified: Option<u8>,
    pending: Option<u8>,
    is_closing: bool,
    version: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    role: Role,
    phase: Phase,
    record: Record,
    retired_record: Record,
    seal: Option<Record>,
    has_aborted: bool,
    /// For each roster, a bitmask of the votes that an honest voter has cast.
    votes: [u8; 2],
}

/// The voters, sorted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State(Vec<Voter>);

impl Vote {
    fn get_bit(self) -> u8 {
        match self {
            Self::Step(step) => 1 << step,
            Self::Close => 4,
            Self::Version(version) => 8 << version,
        }
    }
}

impl Record {
    fn has_revoked(self) -> bool {
        self.certified.or(self.pending) == Some(REVOKING_STEP)
    }

    fn record_vote(&mut self, vote: Vote) -> Option<()> {
        let is_allowed = match vote {
            Vote::Step(step) => {
                self.certified.is_none()
                    && !(step == REVOKING_STEP && self.is_closing)
                    && *self.pending.get_or_insert(step) == step
            }
            Vote::Close => {
                self.is_closing = true;
                !self.has_revoked()
            }
            Vote::Version(version) => *self.version.get_or_insert(version) == version,
        };
        is_allowed.then_some(())
    }
}

impl Voter {
    fn is_replaced(&self) -> bool {
        matches!(self.role, Role::Stolen | Role::Retired)
    }

    fn is_byzantine(&self, roster: usize) -> bool {
        match self.role {
            Role::Byzantine => true,
            Role::LeakedBackup | Role::Stolen => roster == OLD,
            Role::CompromisedLater => roster == NEW && self.phase == Phase::New,
            Role::Honest | Role::Retired => false,
        }
    }

    fn has_signed(&self) -> bool {
        self.seal.is_some() || self.is_replaced() || self.role == Role::Byzantine
    }
}

impl State {
    fn count_voters(&self, predicate: impl Fn(&Voter) -> bool) -> usize {
        self.0.iter().filter(|voter| predicate(voter)).count()
    }

    fn has_switched_voter(&self) -> bool {
        self.0.iter().any(|voter| voter.phase >= Phase::Lost)
    }

    fn count_seals(&self, predicate: impl Fn(Record) -> bool) -> usize {
        self.count_voters(|voter| voter.seal.is_some_and(&predicate))
    }
}

impl Config {
    fn get_update_quorum(&self) -> usize {
        (2 * self.threshold - 1).max(self.roles.len() - self.threshold + 1)
    }

    fn get_close_quorum(&self) -> usize {
        (2 * self.threshold - 1).min(self.roles.len() - self.threshold + 1)
    }

    fn get_commit_quorum(&self) -> usize {
        (2 * self.threshold - 1).min((self.roles.len() + self.threshold) / 2)
    }

    fn get_abort_quorum(&self) -> usize {
        self.roles.len() + self.threshold - self.get_commit_quorum()
    }

    fn is_mutated(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_quorum(&self, state: &State, roster: usize, vote: Vote) -> bool {
        let has_voted =
            |voter: &Voter| voter.is_byzantine(roster) || voter.votes[roster] & vote.get_bit() != 0;
        match vote {
            Vote::Close => state.count_voters(has_voted) >= self.get_close_quorum(),
            _ => state.count_voters(has_voted) >= self.get_update_quorum(),
        }
    }

    fn is_certified(&self, state: &State, vote: Vote) -> bool {
        self.has_quorum(state, OLD, vote) || self.has_quorum(state, NEW, vote)
    }

    /// Whether all have signed, and the honest voters' seals pass the check.
    fn is_decided(&self, state: &State) -> bool {
        let mut unstated_count = self.threshold - 1;
        if !self.is_mutated(Mutation::IgnoredReplacedVoters) {
            unstated_count += state.count_voters(Voter::is_replaced);
        }
        let is_minority = |predicate: fn(Record) -> bool, quorum: usize| {
            state.count_seals(predicate) < quorum.saturating_sub(unstated_count).max(1)
        };
        let certified = state.0.iter().find_map(|voter| voter.seal?.certified);
        let checks = [
            (
                Mutation::UncheckedStates,
                state.count_seals(|seal| seal.certified != certified) == 0,
            ),
            (
                Mutation::UncheckedPendingSteps,
                is_minority(|seal| seal.pending.is_some(), self.get_update_quorum()),
            ),
            (
                Mutation::UncheckedBallots,
                is_minority(|seal| seal.version.is_some(), self.get_update_quorum()),
            ),
            (
                Mutation::UncheckedCloses,
                is_minority(|seal| seal.is_closing, self.get_close_quorum())
                    || state.count_seals(|seal| !seal.is_closing) == 0,
            ),
        ];
        state.0.iter().all(Voter::has_signed)
            && (checks.iter())
                .all(|(mutation, has_passed)| *has_passed || self.is_mutated(*mutation))
    }

    /// Returns by how many the voters that can have committed exceed a quorum. Commits are implicit:
    /// once a voter has switched, a quorum must remain that has not aborted.
    fn count_spare_commits(&self, state: &State) -> Option<usize> {
        let quorum =
            self.get_commit_quorum() - usize::from(self.is_mutated(Mutation::SmallCommitQuorum));
        (state.count_voters(|voter| !voter.has_aborted || voter.is_byzantine(NEW)))
            .checked_sub(quorum)
    }

    fn apply_action(&self, state: &State, voter: &mut Voter, action: Action) -> Option<()> {
        let require = |condition: bool| condition.then_some(());
        let is_running = voter.phase == Phase::New || !voter.is_replaced();
        match action {
            Action::Vote(vote) => {
                let is_stopped =
                    voter.phase == Phase::Sealed && !self.is_mutated(Mutation::VoteAfterSeal);
                require(is_running && !is_stopped)?;
                let roster = usize::from(voter.phase == Phase::New);
                // Without witnesses, a close quorum is the K signers, so their check acts like a vote's.
                if (vote, roster, self.get_close_quorum()) == (Vote::Close, NEW, self.threshold)
                    && !self.is_mutated(Mutation::UncheckedCarriedPoints)
                {
                    require(state.count_seals(|seal| seal.certified == Some(REVOKING_STEP)) == 0)?;
                }
                voter.record.record_vote(vote)?;
                voter.votes[roster] |= vote.get_bit();
            }
            Action::VoteAsRetired(vote) => {
                require(voter.role == Role::Retired)?;
                voter.retired_record.record_vote(vote)?;
                voter.votes[OLD] |= vote.get_bit();
            }
            Action::Adopt(step) => {
                require(is_running && self.is_certified(state, Vote::Step(step)))?;
                (voter.record.certified, voter.record.pending) = (Some(step), None);
            }
            Action::Seal => {
                require(!voter.has_signed() && !voter.has_aborted)?;
                (voter.phase, voter.seal) = (Phase::Sealed, Some(voter.record));
            }
            Action::Switch => {
                self.count_spare_commits(state)?;
                let phases = match voter.is_replaced() {
                    true => (Phase::Old, Phase::Lost),
                    false => (Phase::Sealed, Phase::New),
                };
                require(voter.phase == phases.0 && self.is_decided(state))?;
                (voter.phase, voter.record.pending) = (phases.1, None);
            }
            Action::Start(reporters) => {
                for (_, reporter) in (0..)
                    .zip(&state.0)
                    .filter(|(index, _)| reporters >> index & 1 == 1)
                {
                    if reporter.is_byzantine(NEW) {
                        continue;
                    }
                    require(reporter.phase == Phase::New)?;
                    let (own, reported) = (&mut voter.record, reporter.record);
                    own.certified = own.certified.or(reported.certified);
                    own.pending =
                        (own.pending.or(reported.pending)).filter(|_| own.certified.is_none());
                    own.version = own.version.or(reported.version);
                    own.is_closing |= reported.is_closing;
                }
                voter.phase = Phase::New;
            }
            Action::Abort => {
                require(voter.phase <= Phase::Sealed)?;
                require(!state.has_switched_voter() || self.count_spare_commits(state)? > 0)?;
                voter.has_aborted = true;
            }
            Action::Resume => {
                let quorum = self.get_abort_quorum()
                    - usize::from(self.is_mutated(Mutation::SmallAbortQuorum));
                let count =
                    state.count_voters(|other| other.has_aborted || other.is_byzantine(NEW));
                require(voter.phase == Phase::Sealed && voter.has_aborted && count >= quorum)?;
                voter.phase = Phase::Old;
            }
        }
        Some(())
    }

    /// Whether K honest, intact voters with the keys of `roster` would all sign n in a recovery.
    fn can_recover_with_first_commitment(&self, state: &State, roster: usize) -> bool {
        let is_revocation_carried =
            state.count_seals(|seal| seal.certified == Some(REVOKING_STEP)) > 0;
        let count = state.count_voters(|voter| {
            let has_keys = match roster {
                OLD => voter.phase <= Phase::Sealed && !voter.is_replaced(),
                _ => voter.phase == Phase::New && !is_revocation_carried,
            };
            has_keys && !voter.is_byzantine(roster) && !voter.record.has_revoked()
        });
        count >= self.threshold
    }
}

impl stateright::Model for Config {
    type State = State;
    /// An index into the current state, which each transition sorts again.
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let build_voter = |&role| Voter {
            role,
            phase: Phase::Old,
            record: Record::default(),
            retired_record: Record::default(),
            seal: None,
            has_aborted: false,
            votes: [0; 2],
        };
        vec![State(self.roles.iter().map(build_voter).collect())]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let votes: &[Vote] = match self.has_ballots {
            true => &[Vote::Version(0), Vote::Version(1)],
            false => &[Vote::Step(0), Vote::Step(1), Vote::Close],
        };
        for (index, voter) in state.0.iter().enumerate() {
            if voter.is_byzantine(NEW) || state.0[..index].last() == Some(voter) {
                continue;
            }
            let reporter_sets = (0..1u16 << state.0.len()).filter(|reporters| {
                voter.phase >= Phase::Lost
                    && reporters >> index & 1 == 0
                    && reporters.count_ones() as usize + 1 == self.get_close_quorum()
            });
            let enabled = [Action::Seal, Action::Switch, Action::Abort, Action::Resume]
                .into_iter()
                .chain([0, 1].map(Action::Adopt))
                .chain(
                    (votes.iter())
                        .flat_map(|&vote| [Action::Vote(vote), Action::VoteAsRetired(vote)]),
                )
                .chain(reporter_sets.map(Action::Start));
            actions.extend(enabled.map(|action| (index, action)));
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let mut voter = state.0[index];
        self.apply_action(state, &mut voter, action)?;
        (voter != state.0[index]).then(|| {
            let mut next_state = state.clone();
            next_state.0[index] = voter;
            next_state.0.sort_unstable();
            next_state
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SECRET_WITH_SIGNATURE, |config: &Self, state| {
                !([Vote::Step(REVOKING_STEP), Vote::Close].iter())
                    .all(|vote| config.is_certified(state, *vote))
            }),
            Property::always(ONE_CERTIFICATE, |config: &Self, state| {
                !(0..2).all(|step| config.is_certified(state, Vote::Step(step)))
            }),
            Property::always(ONE_VERSION, |config: &Self, state| {
                !(0..2).all(|version| config.is_certified(state, Vote::Version(version)))
            }),
            Property::always(ONE_ROSTER, |_, state: &State| {
                state.count_voters(|voter| voter.seal.is_some() && voter.phase == Phase::Old) == 0
                    || !state.has_switched_voter()
            }),
            Property::always(SAFE_RECOVERY, |config: &Self, state| {
                !config.is_certified(state, Vote::Step(REVOKING_STEP))
                    || !([OLD, NEW].iter())
                        .any(|roster| config.can_recover_with_first_commitment(state, *roster))
            }),
            Property::sometimes("the new roster has a quorum", |config: &Self, state| {
                ([Vote::Step(REVOKING_STEP), Vote::Version(0)].iter())
                    .any(|vote| config.has_quorum(state, NEW, *vote))
            }),
        ]
    }
}
