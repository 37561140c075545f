//! The fee reserve under a hostile node, with two watchtowers. Each quorum operation is atomic;
//! [`crate::fee_locks`] checks that assumption with individual voters.
//!
//! A leg is one HTLC in one channel. HTLC 0 has legs 0 (incoming), 1 and 2 (two successive routes).
//! HTLC 1 has legs 3 (incoming) and 4. Each leg has its own channel, and its share and its fee are 1.
//!
//! The honest signer may have any earlier table, and checks no balance. The node may hide the table's
//! last certificate. A watchtower may have any earlier state of a channel, and sees no mempool.
//! A signature enables no other action, so a forward counts as signed as soon as a device would sign it.

mod tables;

use stateright::{Model, Property};

pub use self::tables::LegSet;
use self::tables::{
    HTLC_LEGS, INCOMING_LEGS, LEG_COUNT, Stage, Tables, compute_total, count_legs, is_well_formed,
};

/// Each unpaid leg of a signed forward has a share, and the reserve covers them after all signed fees.
pub const FORWARDS_ARE_BACKED: &str = "the reserve backs every signed forward";
const WATCHTOWER_COUNT: i8 = 2;

/// One instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The reserve's balance before any fee.
    pub initial_balance: i8,
    /// `fee_reserve_sat`.
    pub limit: i8,
    /// The legs with a share before a move of the table or an upgrade. Their forwards are signed.
    pub former_legs: LegSet,
    /// The rule that is weakened.
    pub mutation: Option<Mutation>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The outgoing share follows the HTLC's current route.
    NoAssignments,
    /// A confirmation does not check the balance.
    NoBalanceCheck,
    /// A confirmation ignores the fee locks.
    NoFeeLocks,
    /// A watchtower pays a share that it read before its lock.
    ReadBeforeLock,
    /// A fee without a share leaves only the confirmed allowances.
    IgnoreUnconfirmedTotal,
    /// A device signs with unconfirmed entries.
    SignUnconfirmed,
    /// A watchtower gives shares to unconfirmed entries.
    PayUnconfirmed,
    /// A watchtower ignores a confirmation whose certificate it lacks.
    IgnorePendingConfirmation,
    /// A takeover does not require the entries of the forwards in flight.
    IncompleteTakeover,
    /// Entries are added between a takeover and its confirmation.
    GrantAfterTakeover,
    /// A new table is confirmed without a takeover.
    NoTakeover,
}

/// The cluster and the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// For each HTLC, its routed leg, or 0 once it is finished, expired or resolved.
    routes: [LegSet; 2],
    certified: Tables,
    /// What every close quorum reports: `certified`, or its parent and the pending confirmation.
    visible: Tables,
    /// Whether the node has the checks for a confirmation of `certified`.
    has_checks: bool,
    /// The outgoing legs that a device with some earlier table signs.
    signable: LegSet,
    /// For each watchtower, its locked and signed fees that can still confirm.
    fees: [LegSet; 2],
    /// The legs whose outputs are spent at depth.
    resolved: LegSet,
    balance: i8,
}

/// One atomic event. `is_hidden` means that the node hides the step's certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    /// An update quorum signs the check of a confirmation.
    CheckConfirmation,
    /// A step of the table, which first confirms its parent's entries if `is_confirming`.
    UpdateTable {
        entries: LegSet,
        is_confirming: bool,
        is_hidden: bool,
    },
    TakeOverTable {
        is_hidden: bool,
    },
    RerouteHtlc,
    EndHtlc {
        htlc: usize,
    },
    /// A watchtower locks a fee, reads the tables and signs the fee.
    PayFee {
        watchtower: usize,
        leg: u8,
    },
    /// Without `is_fee_confirmed`, a transaction of the peer resolves the leg.
    ResolveLeg {
        leg: u8,
        is_fee_confirmed: bool,
    },
}

impl State {
    /// Returns the incoming and the routed leg of each HTLC that has not ended.
    fn list_live_legs(&self) -> LegSet {
        self.select_forwards(LegSet::MAX)
    }

    /// Returns the leg of a route that can still be made. Its ticket is not released.
    fn list_future_legs(&self) -> LegSet {
        self.routes[0] << 1 & HTLC_LEGS[0]
    }

    fn list_signed_legs(&self) -> LegSet {
        self.select_forwards(self.signable)
    }

    fn select_forwards(&self, outgoing_legs: LegSet) -> LegSet {
        let forwards = self.routes.into_iter().zip(HTLC_LEGS);
        let selected = forwards.filter(|(route, _)| route & outgoing_legs != 0);
        selected
            .map(|(route, legs)| route | legs & INCOMING_LEGS)
            .sum()
    }

    /// Lists what a watchtower can read. A lying voter can report a checked step without any vote.
    fn list_views(&self) -> impl Iterator<Item = Tables> {
        let pending = self.has_checks.then(|| self.certified.confirm_entries());
        [self.visible, self.certified].into_iter().chain(pending)
    }
}

impl Config {
    fn is_mutated(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn list_shares(&self, state: &State, view: Tables) -> LegSet {
        let mut shares = view.list_shares();
        if self.is_mutated(Mutation::PayUnconfirmed) {
            shares |= view.entries;
        }
        for (route, legs) in state.routes.into_iter().zip(HTLC_LEGS) {
            if self.is_mutated(Mutation::NoAssignments) && shares & legs != 0 {
                shares |= route;
            }
        }
        shares
    }

    fn can_confirm(&self, state: &State) -> bool {
        let locked = match self.is_mutated(Mutation::NoFeeLocks) {
            true => 0,
            false => count_legs(state.fees[0]).max(count_legs(state.fees[1])),
        };
        let required = compute_total(state.certified.entries) + WATCHTOWER_COUNT * locked;
        (state.certified.stage != Stage::New || self.is_mutated(Mutation::NoTakeover))
            && (required <= state.balance || self.is_mutated(Mutation::NoBalanceCheck))
    }

    fn has_share(&self, state: &State, leg: u8) -> bool {
        let stale = LegSet::from(self.is_mutated(Mutation::ReadBeforeLock)) * state.signable;
        (state.list_views()).any(|view| (stale | self.list_shares(state, view)) >> leg & 1 == 1)
    }

    /// The voters of an update quorum report their own totals, so no hidden certificate lowers it.
    fn can_pay_without_share(&self, state: &State, watchtower: usize, leg: u8) -> bool {
        let own = count_legs(state.fees[watchtower] | 1 << leg);
        let locked = own + own.max(count_legs(state.fees[1 - watchtower]));
        let view = state.visible;
        let entries = match self.is_mutated(Mutation::IgnoreUnconfirmedTotal) {
            true => 0,
            false => view.entries,
        };
        compute_total(entries | view.list_shares()) + locked <= state.balance
    }

    fn update_table(&self, state: &mut State, entries: LegSet, is_confirming: bool) -> Option<()> {
        let parent = match is_confirming {
            true => state
                .has_checks
                .then(|| state.certified.confirm_entries())?,
            false => state.certified,
        };
        let may_add =
            parent.stage != Stage::TakenOver || self.is_mutated(Mutation::GrantAfterTakeover);
        let is_valid = compute_total(entries) <= self.limit
            && parent.entries & !entries & (state.list_live_legs() | state.list_future_legs()) == 0
            && (may_add || entries & !parent.entries == 0);
        state.visible = match self.is_mutated(Mutation::IgnorePendingConfirmation) {
            true => state.certified,
            false => parent,
        };
        state.certified = Tables {
            entries,
            confirmed: parent.confirmed & entries,
            ..parent
        };
        state.has_checks = false;
        state.signable |= !INCOMING_LEGS
            & match self.is_mutated(Mutation::SignUnconfirmed) {
                true => entries,
                false => state.certified.confirmed,
            };
        is_valid.then_some(())
    }

    fn are_forwards_backed(&self, state: &State) -> bool {
        let fees = state.fees[0] | state.fees[1];
        let unpaid = state.list_signed_legs() & !fees & !state.resolved;
        (unpaid == 0 || count_legs(unpaid | fees) <= state.balance)
            && (state.list_views()).all(|view| unpaid & !self.list_shares(state, view) == 0)
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let tables = Tables {
            former: self.former_legs,
            stage: if self.former_legs == 0 {
                Stage::Confirmed
            } else {
                Stage::New
            },
            ..Tables::default()
        };
        vec![State {
            routes: [0b00010, 0b10000],
            certified: tables,
            visible: tables,
            has_checks: false,
            signable: self.former_legs & !INCOMING_LEGS,
            fees: [0; 2],
            resolved: 0,
            balance: self.initial_balance,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::CheckConfirmation, Action::RerouteHtlc]);
        for is_hidden in [false, true] {
            actions.push(Action::TakeOverTable { is_hidden });
            for entries in (0..1 << LEG_COUNT).filter(|entries| is_well_formed(*entries)) {
                actions.extend([false, true].map(|is_confirming| Action::UpdateTable {
                    entries,
                    is_confirming,
                    is_hidden,
                }));
            }
        }
        actions.extend([0, 1].map(|htlc| Action::EndHtlc { htlc }));
        for leg in 0..LEG_COUNT {
            actions.extend([0, 1].map(|watchtower| Action::PayFee { watchtower, leg }));
            actions.extend([false, true].map(|is_fee_confirmed| Action::ResolveLeg {
                leg,
                is_fee_confirmed,
            }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        let is_enabled = match action {
            Action::CheckConfirmation => {
                // The voters that check have the parent's certificate.
                (next.has_checks, next.visible) = (true, state.certified);
                self.can_confirm(state)
            }
            Action::UpdateTable {
                entries,
                is_confirming,
                is_hidden,
            } => {
                self.update_table(&mut next, entries, is_confirming)?;
                if !is_hidden {
                    next.visible = next.certified;
                }
                true
            }
            Action::TakeOverTable { is_hidden } => {
                next.certified.stage = Stage::TakenOver;
                next.visible = if is_hidden {
                    state.certified
                } else {
                    next.certified
                };
                let missing =
                    state.certified.former & state.list_live_legs() & !state.certified.entries;
                state.certified.stage == Stage::New
                    && (missing == 0 || self.is_mutated(Mutation::IncompleteTakeover))
            }
            Action::RerouteHtlc => std::mem::replace(&mut next.routes[0], 0b00100) == 0b00010,
            Action::EndHtlc { htlc } => {
                next.routes[htlc] = 0;
                true
            }
            Action::PayFee { watchtower, leg } => {
                next.fees[watchtower] |= 1 << leg;
                // A second watchtower's fee for the same leg would only raise its lock.
                (state.resolved | state.fees[1 - watchtower]) >> leg & 1 == 0
                    && (self.has_share(state, leg)
                        || self.can_pay_without_share(state, watchtower, leg))
            }
            Action::ResolveLeg {
                leg,
                is_fee_confirmed,
            } => {
                next.resolved |= 1 << leg;
                next.fees = state.fees.map(|fees| fees & !next.resolved);
                next.balance -= i8::from(is_fee_confirmed);
                // The peer's close of a leg without a fee only removes an obligation.
                next.fees != state.fees
            }
        };
        if !self.is_mutated(Mutation::ReadBeforeLock) {
            let ended = (next.routes.iter().zip(HTLC_LEGS)).filter(|(route, _)| **route == 0);
            next.signable &= !ended.map(|(_, legs)| legs).sum::<LegSet>();
        }
        // The watchtowers are symmetric.
        next.fees.sort_unstable();
        (is_enabled && next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FORWARDS_ARE_BACKED, Self::are_forwards_backed),
            Property::sometimes("a second route is signed", |_, state: &State| {
                state.list_signed_legs() & 0b100 != 0
            }),
            Property::sometimes(
                "a fee without an allowance is paid",
                |config: &Self, state: &State| {
                    state.list_views().all(|view| view.list_shares() == 0)
                        && config.can_pay_without_share(state, 0, 0)
                },
            ),
            Property::sometimes(
                "the table is emptied beside an unspent output",
                |_, state: &State| {
                    state.routes == [0; 2] && state.fees[1] != 0 && state.certified.entries == 0
                },
            ),
        ]
    }
}
