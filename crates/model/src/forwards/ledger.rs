//! Closes, spends, and the deadlines that the watchtower meets.
//!
//! With the default limits and a forward that expires at height e, time 0 ends at e-10, time 1 at
//! e+8, time 2 at e+21 and time 3 at e+34.

use super::state::{Forward, INCOMING, IncomingHtlc};
use super::{Action, Config, Mutation, Output, State};

/// The largest lag of a view in which a device signs a new HTLC.
pub(super) const MAX_TIP_AGE: u8 = 1;
const OUTGOING_EXPIRY: u8 = 1;
/// The watchtower resolves every forward that it knows of before this time ends.
const TIMEOUT_DEADLINE: u8 = 2;
const INCOMING_EXPIRY: u8 = 4;

impl Config {
    pub(super) fn list_ledger_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let list_spends = |expiry| {
            let timeout = (state.time >= expiry).then_some(Output::TimedOut);
            timeout.into_iter().chain([Output::Claimed])
        };
        match state.incoming_output {
            None => actions.push(Action::CloseIncoming(state.get_open_incoming_output())),
            Some(Output::Unspent) => {
                actions.extend(list_spends(INCOMING_EXPIRY).map(Action::SpendIncoming))
            }
            Some(_) => {}
        }
        if let Some(outputs) = state.outgoing_outputs {
            for offer_id in (0..2).filter(|&offer_id| outputs[offer_id] == Output::Unspent) {
                actions.extend(
                    list_spends(OUTGOING_EXPIRY)
                        .map(|result| Action::SpendOutgoing { offer_id, result }),
                );
            }
        } else if self.has_timeouts {
            for &first in state.list_live_outputs(0) {
                let seconds = state.list_live_outputs(1).iter();
                actions.extend(seconds.map(|&second| Action::CloseOutgoing([first, second])));
            }
        }
        // An HTLC can outlast a contest delay, so this takes none of the model's time.
        if !state.is_claim_final && (0..2).any(|offer_id| state.is_claim_kept(offer_id)) {
            let masks = (0..1u32 << self.honest_voter_count)
                .filter(|mask| mask.count_ones() as usize == self.stalled_voter_count);
            actions.extend(masks.map(|stalled_voters| Action::PassContestDelay { stalled_voters }));
        }
        let is_watchtower_due = (state.time >= TIMEOUT_DEADLINE
            && self.has_unresolved_forward(state))
            || (state.time + 1 == INCOMING_EXPIRY && state.has_unclaimed_incoming());
        if self.has_timeouts && state.time < INCOMING_EXPIRY && !is_watchtower_due {
            actions.push(Action::AdvanceTime);
        }
    }

    /// The watchtower's quorum has each certified step, but perhaps only as a pending one.
    fn has_unresolved_forward(&self, state: &State) -> bool {
        if state.outgoing_outputs.is_some() {
            return state.has_outgoing(Output::Unspent);
        }
        let mut state_indexes = Vec::from_iter(
            state
                .voters
                .iter()
                .map(|voter| voter.state_indexes[INCOMING]),
        );
        state_indexes.sort_unstable();
        let incoming = match self.has_mutation(Mutation::NoPendingCircuits) {
            true => {
                state.incoming_history[state_indexes[self.honest_voter_count - self.honest_quorum]]
            }
            false => state.get_incoming(),
        };
        (0..)
            .zip(state.get_forwards())
            .any(|(offer_id, forward)| match forward {
                Forward::Unused => {
                    incoming == IncomingHtlc::Routed { offer_id }
                        && !self.has_mutation(Mutation::NoCircuitDeadline)
                }
                Forward::Offered | Forward::Acknowledged | Forward::Failing => true,
                _ => false,
            })
    }
}

impl State {
    pub(super) fn pass_contest_delay(&mut self, stalled_voters: u32) {
        self.is_claim_final = true;
        for (index, voter) in self.voters.iter_mut().enumerate() {
            if stalled_voters & 1 << index == 0 {
                (voter.has_seen_close, voter.has_seen_claim) = (true, true);
            }
        }
    }

    fn get_open_incoming_output(&self) -> Output {
        match self.get_incoming() {
            IncomingHtlc::Failed => Output::Absent,
            IncomingHtlc::Fulfilled => Output::Settled,
            _ => Output::Unspent,
        }
    }

    /// Lists what the signed, unrevoked commitments have of the forward of `offer_id`.
    fn list_live_outputs(&self, offer_id: usize) -> &'static [Output] {
        match self.get_forwards()[offer_id] {
            Forward::Offered | Forward::Acknowledged | Forward::Failing
                if self.is_signed[offer_id] =>
            {
                &[Output::Absent, Output::Unspent]
            }
            Forward::Fulfilled | Forward::PreimageForgotten => &[Output::Unspent, Output::Settled],
            _ => &[Output::Absent],
        }
    }

    /// Tells whether the watchtower can take an incoming HTLC that can still time out: with the
    /// preimage, or with a penalty, because its removal has revoked the confirmed commitment.
    fn has_unclaimed_incoming(&self) -> bool {
        self.incoming_output
            .unwrap_or(self.get_open_incoming_output())
            == Output::Unspent
            && (self.get_forwards().contains(&Forward::Fulfilled)
                || self.has_outgoing(Output::Claimed)
                || self.get_incoming().is_removed())
    }
}
