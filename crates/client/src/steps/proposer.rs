//! Which rounds a step of one slot needs before its votes. No I/O, no lock and no clock.
//!
//! At most one process **owns** a sequence number, and only that one proposes without a decision. So
//! voters are locked on at most one undecided step, and promises can always be resolved.

use std::sync::Arc;

use lnquorum_protocol::{PromiseVote, ProposalEpoch, StepDecision, StepHeader};

/// What this process may propose at one sequence number of a slot. At any other it needs promises.
#[derive(Default)]
pub(crate) struct Proposer {
    sequence: u64,
    phase: Phase,
    /// The last sequence number at which the voters refused a step without a decision.
    refused_sequence: Option<u64>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Unprepared,
    Owner,
    Promised(Box<PromiseQuorum>, Option<Arc<StepDecision>>),
}

/// The promises of a quorum that list at most one step.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct PromiseQuorum {
    pub epoch: ProposalEpoch,
    /// In voter order.
    pub promises: Vec<PromiseVote>,
    /// The only step to propose with them: the one that they list, or else the first that was planned.
    pub header: Option<StepHeader>,
}

/// The next round for a step.
#[derive(Debug, PartialEq)]
pub(crate) enum Round {
    Promise,
    Accept(ProposalEpoch, Vec<PromiseVote>),
    Vote(Option<Arc<StepDecision>>),
}

impl Proposer {
    /// Tells whether an earlier process may have a step at `sequence` that this one does not know of.
    pub fn needs_promises(&self, sequence: u64) -> bool {
        self.sequence != sequence || matches!(self.phase, Phase::Unprepared)
    }

    /// Tells whether every step known so far at `sequence` can be abandoned.
    pub fn allows_any_step(&self, sequence: u64) -> bool {
        self.sequence == sequence
            && matches!(&self.phase, Phase::Promised(quorum, _) if quorum.header.is_none())
    }

    /// Returns the next round for `header`, or `None` if its sequence number is bound to another step.
    pub fn plan_round(&mut self, header: &StepHeader) -> Option<Round> {
        match &mut self.phase {
            _ if self.sequence != header.sequence => Some(Round::Promise),
            Phase::Unprepared => Some(Round::Promise),
            Phase::Owner => Some(Round::Vote(None)),
            Phase::Promised(quorum, decision) => (quorum.header.get_or_insert(*header) == header)
                .then(|| match decision {
                    Some(_) => Round::Vote(decision.clone()),
                    None => Round::Accept(quorum.epoch, quorum.promises.clone()),
                }),
        }
    }

    /// Records the result of [`Round::Promise`].
    pub fn record_promises(&mut self, sequence: u64, quorum: PromiseQuorum) {
        (self.sequence, self.phase) = (sequence, Phase::Promised(Box::new(quorum), None));
    }

    /// Records the result of [`Round::Accept`].
    pub fn record_decision(&mut self, decision: StepDecision) {
        if let Phase::Promised(_, recorded) = &mut self.phase {
            *recorded = Some(Arc::new(decision));
        }
    }

    /// Records that [`Round::Vote`] has reached its quorum. If a promise listed the step, an earlier
    /// process may have collected these votes too, and own the next sequence number.
    pub fn record_votes(&mut self) {
        let is_owner = match &self.phase {
            Phase::Unprepared => false,
            Phase::Owner => true,
            Phase::Promised(quorum, _) => quorum.promises.iter().all(|vote| !vote.lists_step),
        };
        self.sequence += 1;
        self.phase = if is_owner {
            Phase::Owner
        } else {
            Phase::Unprepared
        };
    }

    /// Records that K voters have refused a [`Round::Vote`] without a decision. Promises then tell
    /// whether its step can be abandoned.
    pub fn record_refusal(&mut self) {
        self.refused_sequence = Some(self.sequence);
        self.reset_phase();
    }

    /// Tells whether [`Self::record_refusal`] was last called at `sequence`.
    pub fn has_refusal(&self, sequence: u64) -> bool {
        self.refused_sequence == Some(sequence)
    }

    /// Drops the promises and the decision, which the next roster does not accept. The ownership stays.
    pub fn discard_promises(&mut self) {
        if matches!(self.phase, Phase::Promised(..)) {
            self.reset_phase();
        }
    }

    /// Gives up the ownership, or promises for which no round has been planned.
    pub fn reset_phase(&mut self) {
        self.phase = Phase::Unprepared;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::steps::fixture::{EPOCH, HEADER, SIBLING, sign_vote};

    const NEXT: StepHeader = StepHeader {
        sequence: HEADER.sequence + 1,
        ..HEADER
    };

    /// Returns a proposer with promises for the sequence number of `HEADER`, which list `header`.
    fn build_proposer(header: Option<StepHeader>) -> Proposer {
        let promises = (0..5).map(|voter| PromiseVote {
            lists_step: voter == 3 && header.is_some(),
            vote: sign_vote(voter, [0; 32]),
        });
        let mut proposer = Proposer::default();
        let quorum = PromiseQuorum {
            epoch: EPOCH,
            promises: promises.collect(),
            header,
        };
        proposer.record_promises(HEADER.sequence, quorum);
        proposer
    }

    fn certify_with_decision(proposer: &mut Proposer) {
        assert!(matches!(
            proposer.plan_round(&HEADER),
            Some(Round::Accept(EPOCH, _))
        ));
        let decision = StepDecision {
            epoch: EPOCH,
            votes: Vec::new(),
        };
        proposer.record_decision(decision.clone());
        let expected = Round::Vote(Some(Arc::new(decision)));
        assert_eq!(proposer.plan_round(&HEADER), Some(expected));
        assert_eq!(proposer.plan_round(&SIBLING), None);
        proposer.record_votes();
    }

    #[test]
    fn new_process_owns_no_sequence_number() {
        for sequence in [0, 7] {
            let header = StepHeader { sequence, ..HEADER };
            assert!(Proposer::default().needs_promises(sequence));
            assert_eq!(
                Proposer::default().plan_round(&header),
                Some(Round::Promise)
            );
        }
    }

    #[test]
    fn empty_promises_allow_one_step_and_lead_to_ownership() {
        let mut proposer = build_proposer(None);
        assert!(proposer.allows_any_step(HEADER.sequence));
        proposer.plan_round(&HEADER);
        assert!(!proposer.allows_any_step(HEADER.sequence));
        assert_eq!(proposer.plan_round(&SIBLING), None);
        certify_with_decision(&mut proposer);
        assert_eq!(proposer.plan_round(&NEXT), Some(Round::Vote(None)));
        proposer.record_votes();
        assert!(!proposer.needs_promises(NEXT.sequence + 1));
    }

    #[test]
    fn rotation_ends_promises_but_not_ownership() {
        let mut proposer = build_proposer(None);
        proposer.discard_promises();
        assert_eq!(proposer.plan_round(&HEADER), Some(Round::Promise));
        let mut proposer = build_proposer(None);
        certify_with_decision(&mut proposer);
        proposer.discard_promises();
        assert_eq!(proposer.plan_round(&NEXT), Some(Round::Vote(None)));
    }

    #[test]
    fn listed_step_is_the_only_one_and_gives_no_ownership() {
        let mut proposer = build_proposer(Some(HEADER));
        assert_eq!(proposer.plan_round(&SIBLING), None);
        certify_with_decision(&mut proposer);
        assert_eq!(proposer.plan_round(&NEXT), Some(Round::Promise));
    }

    #[test]
    fn ownership_ends_with_a_conflict_or_with_the_certificate_of_another_process() {
        let mut proposer = build_proposer(None);
        certify_with_decision(&mut proposer);
        assert!(proposer.needs_promises(NEXT.sequence + 1));
        proposer.reset_phase();
        assert_eq!(proposer.plan_round(&NEXT), Some(Round::Promise));
    }
}
