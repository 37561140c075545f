//! The adversary's actions, and how it draws them.

use std::ops::RangeInclusive;

use lnquorum_protocol::Slot;
use rand::seq::IndexedRandom;

use super::{ActionResult, Adversary, CHANNEL_SLOTS};
use crate::Violation;

/// What a series of actions aims at. It is the index into each action's weights.
#[derive(Clone, Copy)]
pub(super) enum Focus {
    /// Split votes and closes end a channel's updates, so this has few of them.
    Policy,
    Watermarks,
    Ledger,
}

pub(super) type ActionFunction = fn(&mut Adversary, Slot) -> ActionResult;

/// An action's name, its weight under each [`Focus`], and what it does on a slot.
pub(super) type Action = (&'static str, [u32; 3], ActionFunction);

/// No series leaves out an action of this weight.
const ESSENTIAL_WEIGHT: u32 = 6;

#[rustfmt::skip]
const ACTIONS: &[Action] = &[
    ("next step of an exchange", [6, 8, 1], Adversary::advance_exchange),
    ("whole exchange", [6, 2, 1], Adversary::settle_exchange),
    ("incoming HTLC", [2, 2, 1], Adversary::add_incoming),
    ("many small incoming HTLCs", [0, 0, 2], Adversary::add_small_htlcs),
    ("forward", [6, 1, 6], Adversary::forward_htlc),
    ("peer settles or fails an HTLC", [8, 1, 4], Adversary::resolve_outgoing),
    ("fail back", [8, 1, 3], Adversary::fail_back),
    ("fulfil back", [3, 0, 1], Adversary::fulfill_back),
    ("forget a preimage or a release", [3, 0, 2], Adversary::forget_offer_ids),
    ("replaced commitment", [3, 1, 1], Adversary::replace_commitment),
    ("postponed step", [2, 0, 2], Adversary::resume_postponed_steps),
    ("payment", [2, 0, 0], Adversary::send_payment),
    ("fee output in two requests", [2, 0, 1], Adversary::request_output_twice),
    ("end of any budget", [1, 0, 1], Adversary::end_any_budget),
    ("forged point", [1, 2, 0], Adversary::forge_next_point),
    ("fee update", [1, 1, 1], Adversary::update_fee),
    ("conflicting steps", [0, 4, 0], Adversary::propose_conflicting_steps),
    ("step on an old certificate", [2, 2, 1], Adversary::fork_from_old_state),
    ("replayed requests", [2, 4, 1], Adversary::replay_requests),
    ("close that races a revocation", [0, 6, 1], Adversary::race_close_with_revocation),
    ("close with any commitment ever held", [0, 3, 1], Adversary::close_with_any_commitment),
    ("voter crash, rollback or wipe", [3, 5, 1], Adversary::crash_voter),
    ("split merged step", [1, 6, 1], Adversary::split_merged_step),
    ("ballot", [0, 3, 0], Adversary::run_ballot),
    ("voter restart", [0, 2, 0], Adversary::restart_voters),
    ("commitment in a block", [2, 1, 6], Adversary::confirm_commitment),
    ("commitment in the mempool", [0, 1, 6], Adversary::broadcast_commitment),
    ("pin of a commitment", [0, 0, 2], Adversary::pin_commitment),
    ("claim of the node", [0, 0, 4], Adversary::request_spend),
    ("small deposits", [0, 0, 3], Adversary::deposit_small_outputs),
    ("feerate change", [0, 0, 1], Adversary::change_feerate),
    ("wait for blocks", [1, 0, 3], Adversary::wait_for_blocks),
    ("stalled or resumed ledger view", [1, 0, 2], Adversary::toggle_ledger_view),
    ("watchtower crash", [0, 0, 1], Adversary::crash_watchtower),
];

impl Adversary {
    /// Runs a series of actions, and mines the blocks that they wait for.
    pub(super) async fn run_actions(
        &mut self,
        focus: Focus,
        counts: RangeInclusive<u32>,
    ) -> Result<(), Violation> {
        let simulation = self.simulation.clone();
        // Each series leaves out some actions, so that the others go deeper.
        let is_kept = |(_, weights, _): &&Action| {
            weights[focus as usize] >= ESSENTIAL_WEIGHT || simulation.draw_bool(0.7)
        };
        self.actions = ACTIONS.iter().filter(is_kept).copied().collect();
        for _ in
            (0..simulation.draw_range(counts)).take_while(|_| !simulation.stopped.is_cancelled())
        {
            (self.due_block_count, self.follow_up) = (0, None);
            self.run_action(focus);
            let follow_up = self.follow_up;
            self.pass_blocks(self.due_block_count).await?;
            if let Some((action, slot)) = follow_up {
                self.try_action(action, slot);
            }
        }
        Ok(())
    }

    /// Runs one of the actions of the last series.
    pub(super) fn run_action(&mut self, focus: Focus) {
        let get_weight = |(_, weights, _): &Action| weights[focus as usize];
        let chosen = (self.actions).choose_weighted(&mut self.simulation.get_rng(), get_weight);
        let &(name, _, action) = chosen.expect("an essential action has a weight under each focus");
        let slot = self.simulation.choose(&CHANNEL_SLOTS);
        if self.list_crashed_voters().next().is_some() && self.simulation.draw_bool(0.7) {
            self.restart_voters(slot).ok();
        }
        self.simulation.count_event(&format!("attacks/{name}"));
        self.try_action(action, slot);
    }

    pub(super) fn try_action(&mut self, action: ActionFunction, slot: Slot) {
        match action(self, slot) {
            Ok(()) => tracing::debug!(slot, "the action succeeded"),
            Err(error) => tracing::debug!(slot, "{error}"),
        }
        self.record_closes();
    }
}
