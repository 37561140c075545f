//! The rules of an honest voter.

use super::ledger::MAX_TIP_AGE;
use super::state::{Forward, INCOMING, IncomingHtlc, OUTGOING, Voter};
use super::{Action, Config, Evidence, Mutation, Output, State, Step};

const EVIDENCE_KINDS: [Evidence; 2] = [Evidence::Certified, Evidence::Ledger];

impl Config {
    pub(super) fn list_voter_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut steps = self.list_incoming_steps(state);
        steps.extend(
            (0..self.offer_id_count).flat_map(|offer_id| list_outgoing_steps(state, offer_id)),
        );
        steps.retain(|step| {
            state.proposals[step.get_channel()].is_none_or(|proposal| proposal == *step)
        });
        for (voter, record) in state.voters.iter().enumerate() {
            actions.extend(
                steps
                    .iter()
                    .map(|&step| match self.needs_checks(state, step) {
                        true => Action::Check { voter, step },
                        false => Action::Vote { voter, step },
                    }),
            );
            let offer_ids =
                (0..self.offer_id_count).filter(|&offer_id| self.may_sign(state, record, offer_id));
            actions.extend(offer_ids.map(|offer_id| Action::Sign { voter, offer_id }));
        }
        // Of the votes on a step that is never certified, only a statement has any use.
        if matches!(state.proposals[OUTGOING], Some(Step::Offer { offer_id }) if state.is_signed[offer_id])
        {
            actions.push(Action::SupersedeOffer);
        }
    }

    fn list_incoming_steps(&self, state: &State) -> Vec<Step> {
        let mut steps = match state.get_incoming() {
            IncomingHtlc::Routable { next_offer_id } if next_offer_id < self.offer_id_count => {
                vec![
                    Step::PaymentCircuit {
                        offer_id: next_offer_id,
                    },
                    Step::FailBack,
                ]
            }
            IncomingHtlc::Routable { .. } | IncomingHtlc::Barred => vec![Step::FailBack],
            IncomingHtlc::Routed { offer_id } => EVIDENCE_KINDS
                .map(|evidence| {
                    [false, true].map(|bars_circuits| Step::Unroute {
                        offer_id,
                        evidence,
                        bars_circuits,
                    })
                })
                .concat(),
            IncomingHtlc::Failed | IncomingHtlc::Fulfilled => return Vec::new(),
        };
        steps.push(Step::FulfillBack);
        steps
    }

    /// The sign checks. The expiry margin holds only in a view at time 0, whose age is `state.time`.
    fn may_sign(&self, state: &State, voter: &Voter, offer_id: usize) -> bool {
        let is_pending = state.proposals[OUTGOING] == Some(Step::Offer { offer_id })
            && state.has_voted(voter, OUTGOING);
        (is_pending || state.get_forwards()[offer_id] == Forward::Offered)
            && !voter.has_seen_close
            && (state.time <= MAX_TIP_AGE || self.has_mutation(Mutation::NoTipAge))
    }

    fn needs_checks(&self, state: &State, step: Step) -> bool {
        self.has_attached_checks
            && matches!(step, Step::Unroute { .. } | Step::ForgetPreimage { .. })
            && !state.is_checked[step.get_channel()]
    }

    /// Returns voter `index` with the step's parent, and with the oldest state of the other channel with
    /// which it accepts the step. Returns `None` if it refuses with each.
    fn find_accepting_voter(&self, state: &State, index: usize, step: Step) -> Option<Voter> {
        let (channel, mut before) = (step.get_channel(), state.voters[index]);
        before.has_pending_step[channel] = state.has_voted(&before, channel);
        before.state_indexes[channel] = state.get_last_index(channel);
        if state.is_checked[channel] {
            return Some(before);
        }
        let other = 1 - channel;
        let adopt_state = |state_index| {
            let mut voter = before;
            voter.has_pending_step[other] &= state_index == voter.state_indexes[other];
            voter.state_indexes[other] = state_index;
            voter
        };
        let mut voter = (before.state_indexes[other]..=state.get_last_index(other))
            .map(adopt_state)
            .find(|voter| self.check_links(state, voter, step))?;
        if let Step::Unroute { evidence, .. } | Step::ForgetPreimage { evidence, .. } = step {
            voter.has_seen_close |= evidence == Evidence::Ledger;
        }
        Some(voter)
    }

    /// The checks of a step that is never certified leave no record, so the model has none.
    pub(super) fn record_check(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        let channel = step.get_channel();
        state.voters[index] = self.find_accepting_voter(state, index, step)?;
        state.voters[index].has_checked[channel] = true;
        state.proposals[channel] = Some(step);
        let checks = state
            .voters
            .iter()
            .filter(|voter| voter.has_checked[channel]);
        if checks.count() == self.honest_quorum {
            state.is_checked[channel] = true;
            (state.voters.iter_mut()).for_each(|voter| voter.has_checked[channel] = false);
        }
        Some(())
    }

    pub(super) fn record_vote(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        let channel = step.get_channel();
        state.voters[index] = self.find_accepting_voter(state, index, step)?;
        state.voters[index].has_pending_step[channel] = true;
        state.proposals[channel] = Some(step);
        let votes = state
            .voters
            .iter()
            .filter(|voter| state.has_voted(voter, channel));
        if votes.count() == self.honest_quorum {
            state.certify_step(step);
        }
        Some(())
    }

    /// Tells whether `step` passes the rules that read the other channel.
    fn check_links(&self, state: &State, voter: &Voter, step: Step) -> bool {
        let incoming = state.incoming_history[voter.state_indexes[INCOMING]];
        let forwards = state.outgoing_history[voter.state_indexes[OUTGOING]];
        match step {
            Step::Offer { offer_id } => incoming == IncomingHtlc::Routed { offer_id },
            Step::Unroute {
                offer_id,
                evidence,
                bars_circuits,
            } => {
                self.check_release(state, voter, offer_id, evidence)
                    && (bars_circuits
                        || forwards[offer_id] == Forward::Released
                        || self.has_mutation(Mutation::RerouteWithoutRelease))
            }
            Step::ForgetPreimage {
                evidence: Evidence::Certified,
                ..
            } => incoming.is_removed() || self.has_mutation(Mutation::NoPreimageRetention),
            Step::ForgetPreimage {
                evidence: Evidence::Ledger,
                ..
            } => state
                .incoming_output
                .is_some_and(|output| output != Output::Unspent),
            _ => true,
        }
    }

    fn check_release(
        &self,
        state: &State,
        voter: &Voter,
        offer_id: usize,
        evidence: Evidence,
    ) -> bool {
        let state_index = voter.state_indexes[OUTGOING];
        let forward = state.outgoing_history[state_index][offer_id];
        if evidence == Evidence::Certified {
            return matches!(
                forward,
                Forward::Released | Forward::ReleaseForgotten | Forward::PreimageForgotten
            ) && (!voter.has_seen_claim || self.has_mutation(Mutation::IgnoredLedgerClaim));
        }
        let has_pending_fulfillment = voter.has_pending_step[OUTGOING]
            && match state.outgoing_history.get(state_index + 1) {
                Some(_) if self.has_mutation(Mutation::SplitSlotSnapshot) => false,
                Some(hidden) => hidden[offer_id] == Forward::Fulfilled,
                None => state.proposals[OUTGOING] == Some(Step::Fulfill { offer_id }),
            };
        let output = state.outgoing_outputs.map(|outputs| outputs[offer_id]);
        forward != Forward::Fulfilled
            && !has_pending_fulfillment
            && matches!(
                output,
                Some(Output::Absent | Output::Settled | Output::TimedOut)
            )
    }
}

fn list_outgoing_steps(state: &State, offer_id: usize) -> Vec<Step> {
    // An offer id that is used up before its circuit exists only takes choices from the adversary.
    if !state
        .incoming_history
        .contains(&IncomingHtlc::Routed { offer_id })
    {
        return Vec::new();
    }
    match state.get_forwards()[offer_id] {
        Forward::Unused => vec![
            Step::Offer { offer_id },
            Step::Release { offer_id },
            Step::ForgetOfferId { offer_id },
        ],
        Forward::Offered if state.is_signed[offer_id] => {
            vec![Step::Acknowledge { offer_id }, Step::Fail { offer_id }]
        }
        Forward::Offered => vec![Step::Fail { offer_id }],
        Forward::Acknowledged => vec![Step::Fulfill { offer_id }, Step::Fail { offer_id }],
        Forward::Failing => vec![Step::Release { offer_id }],
        Forward::Released => vec![Step::ForgetOfferId { offer_id }],
        Forward::Fulfilled => EVIDENCE_KINDS
            .map(|evidence| Step::ForgetPreimage { offer_id, evidence })
            .into(),
        Forward::ReleaseForgotten | Forward::PreimageForgotten => Vec::new(),
    }
}
