//! The reserve's outputs, while more closes are due than it has outputs.
//!
//! Each backed channel needs an anchor spend and, in a later block, an HTLC transaction. Each of those
//! takes one confirmed output, and its share pays for one extra output. The node chooses their order. It
//! also has any number of decoys, which take an output, add none, and have precedence until a backed
//! transaction's last block. The model omits the outputs' values and feerates.

use stateright::{Model, Property};

/// No backed transaction waits after the last block.
pub const CLAIMS_CONFIRM_IN_TIME: &str = "every backed claim confirms by its deadline";

/// The blocks that the test for a backlog does not count on.
const MARGIN_BLOCKS: u16 = 2;

/// One instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Every number of channels up to this one is checked.
    pub max_channel_count: u16,
    /// The initial outputs that can pay a fee.
    pub output_count: u16,
    /// The outputs that are too small for a fee.
    pub small_output_count: u16,
    /// The blocks from the closes to the HTLCs' deadline.
    pub block_count: u16,
    /// The rule that is weakened.
    pub mutation: Option<Mutation>,
}

/// A weakened rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The feerate cap omits the weight of extra outputs, so a fee near it pays for none.
    CapOmitsExtraOutputs,
    /// Outputs that pay no waiting fee count as present.
    CountSmallOutputs,
    /// Decoys take outputs during a backlog.
    IgnoreBacklog,
}

/// The reserve and the backed transactions, between two blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    remaining_blocks: u16,
    output_count: u16,
    /// The outputs that backed transactions in the mempool spend, and those that they add.
    spent_count: u16,
    added_count: u16,
    waiting_close_count: u16,
    broadcast_close_count: u16,
    waiting_claim_count: u16,
}

/// One event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    BroadcastClose,
    BroadcastClaim,
    /// Decoys take the free outputs, and a block confirms the mempool.
    MineBlock,
}

impl Config {
    fn count_outputs(&self, state: &State) -> u16 {
        let counts_small = self.mutation == Some(Mutation::CountSmallOutputs);
        state.output_count + self.small_output_count * u16::from(counts_small)
    }

    fn has_backlog(&self, state: &State) -> bool {
        let output_count = self.count_outputs(state);
        let waiting_count = state.waiting_close_count + state.waiting_claim_count;
        let exceeds_outputs = |count: u16, block_count: u16| {
            count > 1 && 2 * count > output_count * block_count.saturating_sub(MARGIN_BLOCKS).max(1)
        };
        self.mutation != Some(Mutation::IgnoreBacklog)
            && (exceeds_outputs(state.waiting_close_count, state.remaining_blocks - 1)
                || exceeds_outputs(waiting_count, state.remaining_blocks))
    }
}

impl Model for Config {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        Vec::from_iter((1..=self.max_channel_count).map(|count| State {
            remaining_blocks: self.block_count,
            output_count: self.output_count,
            waiting_close_count: count,
            ..State::default()
        }))
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.remaining_blocks > 0 {
            actions.extend([
                Action::BroadcastClose,
                Action::BroadcastClaim,
                Action::MineBlock,
            ]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let has_free_output = state.spent_count < state.output_count;
        let mut next = state.clone();
        let count = match action {
            Action::BroadcastClose => &mut next.waiting_close_count,
            // A close in its last block replaces a claim.
            Action::BroadcastClaim
                if state.remaining_blocks == 2 && state.waiting_close_count > 0 =>
            {
                return None;
            }
            Action::BroadcastClaim => &mut next.waiting_claim_count,
            Action::MineBlock => {
                let has_precedence = self.has_backlog(state)
                    || state.remaining_blocks == 2 && state.waiting_close_count > 0
                    || state.remaining_blocks == 1 && state.waiting_claim_count > 0;
                return (!has_free_output || !has_precedence).then(|| State {
                    remaining_blocks: state.remaining_blocks - 1,
                    output_count: state.output_count + state.added_count,
                    waiting_close_count: state.waiting_close_count,
                    waiting_claim_count: state.waiting_claim_count + state.broadcast_close_count,
                    ..State::default()
                });
            }
        };
        *count = count.checked_sub(1)?;
        let waiting_count = next.waiting_close_count + next.waiting_claim_count;
        next.spent_count += 1;
        next.broadcast_close_count += u16::from(action == Action::BroadcastClose);
        next.added_count += u16::from(
            self.mutation != Some(Mutation::CapOmitsExtraOutputs)
                && waiting_count > self.count_outputs(state) + state.added_count,
        );
        has_free_output.then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(
            CLAIMS_CONFIRM_IN_TIME,
            |_, state: &State| {
                state.remaining_blocks > 0
                    || state.waiting_close_count + state.waiting_claim_count == 0
            },
        )]
    }
}
