//! Fee locks and one confirmation, with individual voters whose tables, locks and ledger views differ.
//!
//! The table has four versions: with a confirmed allowance, after its release, with a new allowance,
//! and after its confirmation. The node shows any version to any voter. Two watchtowers pay
//! fees. The K-1 faulty voters join every quorum, and report whatever helps the node.

use stateright::{Model, Property};

/// The balance covers the confirmed table and all signed fees.
pub const TABLE_IS_BACKED: &str = "the reserve backs the confirmed table";

/// The total of the allowances in each version of the table.
const TABLE_TOTALS: [u8; 4] = [4, 0, 2, 2];
const NEW_TOTAL: u8 = TABLE_TOTALS[2];
const INITIAL_BALANCE: u8 = 6;
const FEE_AMOUNTS: [u8; 4] = [1, 2, 3, 4];
/// The most fees of each watchtower. Only the second one's fee can be a share.
const MAX_FEE_COUNTS: [u8; 2] = [2, 1];

/// One instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// K.
    pub threshold: usize,
    /// N + W.
    pub voter_count: usize,
    /// Whether a watchtower pays a second fee once its first has confirmed.
    pub has_second_fee: bool,
    /// Whether each version has further confirmed allowances, which the balances exclude.
    pub has_other_allowances: bool,
    /// The total at which every lock counts, and up to which a close quorum suffices. At most 2.
    pub min_lock: u8,
    /// The rule that is weakened.
    pub mutation: Option<Mutation>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A voter adds up the locks that it has, instead of counting the largest for each watchtower.
    SumOwnLocks,
    /// A ledger view below a lock's height is used.
    IgnoreLockHeight,
    /// A fee without a share leaves the total of one certified table, not that of each voter.
    OneTableTotal,
    /// A close quorum suffices for a fee without a share.
    CloseQuorumOnly,
    /// The watchtower takes a share from other voters than those that stored its lock.
    ReadOtherQuorum,
    /// A fee without a share needs no second round.
    OneRound,
    /// The voters of the second round may lack the table that the first has shown.
    NoWriteBack,
    /// A restart loses a voter's locks.
    VolatileLocks,
    /// A confirmation may count locks below `min_lock`.
    ConfirmBelowMinLock,
    /// A fee without a share may count the other lock below `min_lock`.
    PayBelowMinLock,
    /// A fee within `min_lock` ignores the allowances that were released since the last confirmation.
    IgnoreReleasedShares,
    /// A fee within `min_lock` ignores the locks that the last confirmation counted.
    IgnoreConfirmedLocks,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Lock {
    /// It comes first, so that a watchtower's later lock compares as greater.
    height: u8,
    amount: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    table_version: u8,
    has_checked: bool,
    locks: [Lock; 2],
    /// Whether it has replied to the lock of each watchtower's current fee.
    has_replied: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Watchtower {
    /// Its amount is the current fee, or 0.
    lock: Lock,
    fee_count: u8,
    /// What the replies to `lock` have shown.
    max_total: u8,
    max_committed: u8,
    table_version: u8,
    other_lock: Lock,
    /// In the second round, the latest version of the table that the first has shown.
    sent_version: Option<u8>,
    is_signed: bool,
}

/// The honest voters, the watchtowers and the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    voters: Vec<Voter>,
    watchtowers: [Watchtower; 2],
    /// By height.
    balances: Vec<u8>,
    /// `max_locked_sat` of the confirmation.
    max_locked: u8,
}

/// One event. `height` is that of the acting process's ledger view, which may lag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    CheckConfirmation {
        voter: usize,
        height: u8,
    },
    StartFee {
        watchtower: usize,
        amount: u8,
    },
    StoreLock {
        watchtower: usize,
        voter: usize,
    },
    SignFee {
        watchtower: usize,
        height: u8,
    },
    /// The watchtower starts the second round of a fee without a share.
    StartSecondRound {
        watchtower: usize,
    },
    MineFee {
        watchtower: usize,
    },
    DeliverTable {
        voter: usize,
    },
    RestartVoter {
        voter: usize,
    },
}

impl Watchtower {
    fn get_signed_fee(&self) -> u8 {
        self.lock.amount * u8::from(self.is_signed)
    }
}

impl Config {
    fn is_mutated(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns the honest voters in an update quorum and in a close quorum.
    fn compute_honest_counts(&self) -> (usize, usize) {
        let count = self.voter_count - 2 * (self.threshold - 1);
        (count.max(self.threshold), count.min(self.threshold))
    }

    fn is_confirmed(&self, state: &State) -> bool {
        let voters = state.voters.iter().filter(|voter| voter.has_checked);
        voters.count() >= self.compute_honest_counts().0
    }

    /// Returns what a fee within `min_lock` leaves beside the locks, by `table_version`.
    fn compute_committed_total(&self, table_version: u8, max_locked: u8) -> u8 {
        match table_version {
            3 if self.is_mutated(Mutation::IgnoreConfirmedLocks) => NEW_TOTAL,
            3 => NEW_TOTAL + max_locked.saturating_sub(self.min_lock),
            1 | 2 if !self.is_mutated(Mutation::IgnoreReleasedShares) => {
                TABLE_TOTALS[0] + TABLE_TOTALS[usize::from(table_version)]
            }
            _ => TABLE_TOTALS[usize::from(table_version)],
        }
    }

    fn has_reached_locks(&self, locks: [Lock; 2], height: u8) -> bool {
        self.is_mutated(Mutation::IgnoreLockHeight)
            || locks.iter().all(|lock| lock.height <= height)
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let balance = INITIAL_BALANCE + self.min_lock;
        let min_locked = self.min_lock * u8::from(!self.is_mutated(Mutation::ConfirmBelowMinLock));
        Vec::from_iter(
            (min_locked..=(balance - NEW_TOTAL) / 2).map(|max_locked| State {
                voters: vec![Voter::default(); self.voter_count - (self.threshold - 1)],
                watchtowers: Default::default(),
                balances: vec![balance],
                max_locked,
            }),
        )
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let heights = 0..state.balances.len() as u8;
        for watchtower in 0..2 {
            actions.extend([
                Action::MineFee { watchtower },
                Action::StartSecondRound { watchtower },
            ]);
            actions.extend(FEE_AMOUNTS.map(|amount| Action::StartFee { watchtower, amount }));
            actions.extend(
                heights
                    .clone()
                    .map(|height| Action::SignFee { watchtower, height }),
            );
        }
        for voter in 0..state.voters.len() {
            actions.extend([
                Action::DeliverTable { voter },
                Action::RestartVoter { voter },
            ]);
            actions.extend(
                heights
                    .clone()
                    .map(|height| Action::CheckConfirmation { voter, height }),
            );
            actions.extend([0, 1].map(|watchtower| Action::StoreLock { watchtower, voter }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let is_enabled = match action {
            Action::CheckConfirmation { voter, height } => {
                let voter = &mut next.voters[voter];
                (voter.table_version, voter.has_checked) = (voter.table_version.max(2), true);
                let [first, second] = voter.locks.map(|lock| lock.amount);
                let balance = state.balances[usize::from(height)];
                self.has_reached_locks(voter.locks, height)
                    && match self.is_mutated(Mutation::SumOwnLocks) {
                        true => NEW_TOTAL + first + second <= balance,
                        false => {
                            first.max(second) <= state.max_locked
                                && NEW_TOTAL + 2 * state.max_locked <= balance
                        }
                    }
            }
            Action::StartFee {
                watchtower: index,
                amount,
            } => {
                let watchtower = &mut next.watchtowers[index];
                let max_count = if self.has_second_fee {
                    MAX_FEE_COUNTS[index]
                } else {
                    1
                };
                watchtower.fee_count += 1;
                std::mem::replace(&mut watchtower.lock.amount, amount) == 0
                    && watchtower.fee_count <= max_count
            }
            Action::StoreLock {
                watchtower: index,
                voter,
            } => {
                let (voter, watchtower) = (&mut next.voters[voter], &mut next.watchtowers[index]);
                voter.locks[index] = watchtower.lock;
                if watchtower.lock.amount > 0 && !watchtower.is_signed {
                    voter.has_replied[index] = true;
                    if !self.is_mutated(Mutation::NoWriteBack) {
                        voter.table_version = voter
                            .table_version
                            .max(watchtower.sent_version.unwrap_or(0));
                    }
                    if watchtower.sent_version.is_none() {
                        watchtower.table_version =
                            watchtower.table_version.max(voter.table_version);
                    }
                }
                if watchtower.lock.amount > 0
                    && !watchtower.is_signed
                    && (watchtower.sent_version.is_some() || self.is_mutated(Mutation::OneRound))
                {
                    if !self.is_mutated(Mutation::OneTableTotal) {
                        watchtower.max_total = watchtower
                            .max_total
                            .max(TABLE_TOTALS[usize::from(voter.table_version)]);
                    }
                    if watchtower.lock.amount <= self.min_lock {
                        let total =
                            self.compute_committed_total(voter.table_version, state.max_locked);
                        watchtower.max_committed = watchtower.max_committed.max(total);
                    }
                    watchtower.other_lock = watchtower.other_lock.max(voter.locks[1 - index]);
                }
                true
            }
            Action::SignFee {
                watchtower: index,
                height,
            } => {
                let Watchtower {
                    lock,
                    fee_count,
                    max_total,
                    max_committed,
                    table_version,
                    sent_version,
                    other_lock,
                    ..
                } = state.watchtowers[index];
                next.watchtowers[index] = Watchtower {
                    lock,
                    fee_count,
                    is_signed: true,
                    ..Watchtower::default()
                };
                let replies = next
                    .voters
                    .iter_mut()
                    .map(|voter| std::mem::take(&mut voter.has_replied[index]));
                let reply_count: usize = replies.map(usize::from).sum();
                let (update_count, close_count) = self.compute_honest_counts();
                let has_share = index == 1
                    && sent_version.is_none()
                    && (table_version == 0 || self.is_mutated(Mutation::ReadOtherQuorum));
                let needs_update_quorum = (max_total > 0 || self.has_other_allowances)
                    && !self.is_mutated(Mutation::CloseQuorumOnly);
                let has_quorum = reply_count >= update_count || !needs_update_quorum;
                let counts_min_lock =
                    needs_update_quorum && !self.is_mutated(Mutation::PayBelowMinLock);
                let min_other_amount = lock.amount.max(self.min_lock * u8::from(counts_min_lock));
                let total = if has_quorum { max_total } else { max_committed };
                let required = total + lock.amount + other_lock.amount.max(min_other_amount);
                let is_free = (has_quorum || lock.amount <= self.min_lock)
                    && self.has_reached_locks([lock, other_lock], height)
                    && (sent_version.is_some() || self.is_mutated(Mutation::OneRound))
                    && required <= state.balances[usize::from(height)];
                reply_count >= close_count && (has_share || is_free)
            }
            Action::DeliverTable { voter } => {
                next.voters[voter].table_version += 1;
                match state.voters[voter].table_version {
                    // Without `min_lock`, no rule tells the last two versions apart.
                    2 => self.min_lock > 0 && self.is_confirmed(state),
                    version => version == 0,
                }
            }
            Action::StartSecondRound { watchtower: index } => {
                let watchtower = &mut next.watchtowers[index];
                let replies = next
                    .voters
                    .iter_mut()
                    .map(|voter| std::mem::take(&mut voter.has_replied[index]));
                replies.map(usize::from).sum::<usize>() >= self.compute_honest_counts().1
                    && watchtower
                        .sent_version
                        .replace(std::mem::take(&mut watchtower.table_version))
                        .is_none()
            }
            Action::MineFee { watchtower } => {
                let watchtower = &mut next.watchtowers[watchtower];
                next.balances
                    .push(state.balances.last()?.checked_sub(watchtower.lock.amount)?);
                watchtower.lock = Lock {
                    height: state.balances.len() as u8,
                    amount: 0,
                };
                std::mem::take(&mut watchtower.is_signed)
            }
            Action::RestartVoter { voter } => {
                next.voters[voter].locks = Default::default();
                self.is_mutated(Mutation::VolatileLocks)
            }
        };
        // The voters are symmetric.
        next.voters.sort_unstable();
        (is_enabled && next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(TABLE_IS_BACKED, |config: &Self, state: &State| {
                let fees = state
                    .watchtowers
                    .iter()
                    .map(Watchtower::get_signed_fee)
                    .sum::<u8>();
                let is_confirmed = config.is_confirmed(state);
                !(is_confirmed || config.has_other_allowances)
                    || Some(&(NEW_TOTAL * u8::from(is_confirmed) + fees)) <= state.balances.last()
            }),
            Property::sometimes(
                "a table is confirmed beside two signed fees",
                |config: &Self, state: &State| {
                    config.is_confirmed(state)
                        && state
                            .watchtowers
                            .iter()
                            .all(|watchtower| watchtower.is_signed)
                },
            ),
        ]
    }
}
