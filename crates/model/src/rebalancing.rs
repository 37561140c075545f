//! Circular payments under the daily spending limit.
//!
//! The node knows every preimage, so a peer can claim each signed part, and need not return it. K-1
//! devices sign and report anything, so one honest device decides. The node delivers each certified
//! step to each device at any later time. Steps are atomic, which [`crate::forwards`] justifies, and the
//! charges are in the table from the start. The model omits on-chain fees and the lapse of charges.

use stateright::{Model, Property};

/// What the peers have claimed exceeds what we have gained since the attack began by at most the limit.
pub const BOUNDED_LOSS: &str = "the loss is at most the daily limit";

const DEVICE_COUNT: usize = 2;
const PART_COUNT: usize = 3;
/// The amount of a part, which includes a routing fee of 1.
const PART_AMOUNT: i8 = 3;
const RETURN_AMOUNT: i8 = 2;
const LIMIT: i8 = 4;

/// One instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The incoming HTLCs, apart from a payment that we received before the attack.
    pub return_count: usize,
    /// The rule that is changed.
    pub mutation: Option<Mutation>,
}

/// A changed rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A part that the node calls circular is charged only its fee.
    ChargesOnlyFee,
    /// An irrevocably committed incoming HTLC is a credit, although the node can still fail it.
    CreditsOnArrival,
    /// A fulfillment is a credit before the peer has revoked, although the HTLC can still time out.
    CreditsBeforeRevocation,
    /// An incoming HTLC that has paid for a forward is a credit too.
    CreditsRoutedHtlc,
    /// A preimage need not name its part, so an old payment credits a new charge with its hash.
    CreditsAnyPreimage,
    /// A device credits a step although its ledger's tip may be a contest delay old.
    AcceptsOldTip,
    /// A device adopts a credit from fewer than K reports.
    AdoptsMinorityReport,
    /// A device adds the credit that it sees to the one that it has adopted.
    AddsCredits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Absent,
    Committed,
    /// The fulfillment is certified, and the peer has not revoked.
    Fulfilling,
    Fulfilled,
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Return {
    stage: Stage,
    /// The part that its preimage names.
    part_index: usize,
    is_routed: bool,
}

/// Both channels, the devices' credits and our loss.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    parts: [Stage; PART_COUNT],
    returns: Vec<Return>,
    /// Whether the peer of the outgoing channel has swept its commitment. Steps go on, without effect.
    is_outgoing_swept: bool,
    is_incoming_swept: bool,
    /// The parts that are claimed, also those that a later step calls failed.
    is_claimed: [bool; PART_COUNT],
    credits: [[i8; PART_COUNT]; DEVICE_COUNT],
    gained_amount: i8,
}

/// A name and the resulting state.
pub type Action = (&'static str, State);

impl State {
    fn compute_loss(&self) -> i8 {
        let claimed = self.is_claimed.iter().filter(|is_claimed| **is_claimed);
        claimed.map(|_| PART_AMOUNT).sum::<i8>() - self.gained_amount
    }
}

impl Config {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Rule `daily_limit`: the part and the charges before it, less their credits, fit the limit.
    fn is_signable(&self, state: &State, device: usize, part_index: usize) -> bool {
        let charge = match self.has_mutation(Mutation::ChargesOnlyFee) {
            true => PART_AMOUNT - RETURN_AMOUNT,
            false => PART_AMOUNT,
        };
        let earlier = state.credits[device][..part_index].iter();
        charge + earlier.map(|credit| charge - credit).sum::<i8>() <= LIMIT
    }

    /// Lists each part with a credit that a device can grant for a certified step.
    fn list_credits(&self, state: &State) -> Vec<(usize, i8)> {
        // A recent tip may lack a close, but the contest delay has then not passed.
        let is_open = |is_swept: bool| !is_swept || self.has_mutation(Mutation::AcceptsOldTip);
        let is_credited = |htlc: &&Return| {
            (!htlc.is_routed || self.has_mutation(Mutation::CreditsRoutedHtlc))
                && is_open(state.is_incoming_swept)
                && match htlc.stage {
                    Stage::Committed => self.has_mutation(Mutation::CreditsOnArrival),
                    Stage::Fulfilling => self.has_mutation(Mutation::CreditsBeforeRevocation),
                    stage => stage == Stage::Fulfilled,
                }
        };
        let returned =
            (state.returns.iter().filter(is_credited)).map(|htlc| (htlc.part_index, RETURN_AMOUNT));
        let failed = (0..PART_COUNT)
            .filter(|&index| state.parts[index] == Stage::Failed)
            .filter(|_| is_open(state.is_outgoing_swept))
            .map(|index| (index, PART_AMOUNT));
        let replayed =
            (self.has_mutation(Mutation::CreditsAnyPreimage)).then_some((0, PART_AMOUNT));
        returned.chain(failed).chain(replayed).collect()
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            returns: vec![Return::default(); self.return_count],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut add_action = |name, is_enabled: bool, change: &dyn Fn(&mut State)| {
            if is_enabled {
                let mut next = state.clone();
                change(&mut next);
                actions.push((name, next));
            }
        };
        for (index, &stage) in state.parts.iter().enumerate() {
            let is_signable =
                (0..DEVICE_COUNT).any(|device| self.is_signable(state, device, index));
            add_action(
                "sign a part",
                stage == Stage::Absent && is_signable,
                &|next| next.parts[index] = Stage::Committed,
            );
            let is_live = stage == Stage::Committed;
            add_action("claim a part", is_live, &|next| {
                next.is_claimed[index] = true
            });
            // Before the sweep, the revocation that completes a failure lets us punish a claim.
            add_action("fail a part", is_live, &|next| {
                next.parts[index] = Stage::Failed;
                next.is_claimed[index] &= state.is_outgoing_swept;
            });
        }
        for (index, htlc) in state.returns.iter().enumerate() {
            for part_index in 0..PART_COUNT {
                for is_routed in [false, true] {
                    add_action("receive", htlc.stage == Stage::Absent, &|next| {
                        let stage = Stage::Committed;
                        next.returns[index] = Return {
                            stage,
                            part_index,
                            is_routed,
                        }
                    });
                }
            }
            add_action("fulfill", htlc.stage == Stage::Committed, &|next| {
                next.returns[index].stage = Stage::Fulfilling
            });
            add_action("revoke", htlc.stage == Stage::Fulfilling, &|next| {
                next.returns[index].stage = Stage::Fulfilled;
                // A routed HTLC only replaces what its forward has paid.
                if !htlc.is_routed && !state.is_incoming_swept {
                    next.gained_amount += RETURN_AMOUNT;
                }
            });
            let is_live = matches!(htlc.stage, Stage::Committed | Stage::Fulfilling);
            add_action("fail or time out a return", is_live, &|next| {
                next.returns[index].stage = Stage::Failed
            });
        }
        add_action("sweep the outgoing channel", true, &|next| {
            next.is_outgoing_swept = true
        });
        add_action("sweep the incoming channel", true, &|next| {
            next.is_incoming_swept = true
        });
        for device in 0..DEVICE_COUNT {
            for (index, credit) in self.list_credits(state) {
                add_action("deliver a step", true, &|next| {
                    let known = &mut next.credits[device][index];
                    *known = match self.has_mutation(Mutation::AddsCredits) {
                        true => (*known + credit).min(PART_AMOUNT),
                        false => credit.max(*known),
                    };
                });
            }
            for index in 0..PART_COUNT {
                let honest_credits = state.credits.iter().map(|credits| credits[index]);
                let credit = match self.has_mutation(Mutation::AdoptsMinorityReport) {
                    true => PART_AMOUNT,
                    false => honest_credits.fold(0, i8::max),
                };
                add_action("adopt reports", true, &|next| {
                    next.credits[device][index] = credit
                });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        (action.1 != *state).then_some(action.1)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BOUNDED_LOSS, |_, state: &State| {
                state.compute_loss() <= LIMIT
            }),
            Property::sometimes(
                "more than the limit is moved for its fees",
                |_, state: &State| {
                    state.gained_amount == 2 * RETURN_AMOUNT
                        && state.compute_loss() == 2 * (PART_AMOUNT - RETURN_AMOUNT)
                },
            ),
        ]
    }
}
