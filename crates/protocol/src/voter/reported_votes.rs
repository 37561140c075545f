//! The steps, proposals and close requests that a starting voter takes over from the other voters' reports.
//!
//! They are applied only after the last report, because only then does the voter know which
//! coordinator keys are current.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Voter;
use super::records::Records;
use crate::{
    BallotLock, CloseRequest, Cluster, Refusal, SignedStep, Slot, SlotReport, StateSource,
    StepProposal, Transition, Vote, VoterIndex,
};

/// The valid items of each slot, by reporter.
pub(super) type ReportedVotes = BTreeMap<Slot, BTreeMap<VoterIndex, SlotVotes>>;

/// What one reporter has voted for on one slot.
pub(super) struct SlotVotes {
    steps: Vec<(Arc<SignedStep>, Transition)>,
    offer_statements: Vec<Vote>,
    proposal: Option<Arc<StepProposal>>,
    close_request: Option<Arc<CloseRequest>>,
    /// The valid locks, if the reporter claims to be in a ballot.
    locks: Option<Vec<Arc<BallotLock>>>,
}

impl Voter {
    /// Returns the valid items of `report`, if it has any.
    pub(super) fn validate_reported_votes(&self, report: &SlotReport) -> Option<SlotVotes> {
        // An honest witness may be locked on a step that devices refuse, so that is no lie.
        let steps: Vec<_> = (report.pending.iter().take(2))
            .filter(|signed| signed.step.header.slot == report.slot)
            .filter_map(|signed| {
                Some((
                    signed.clone(),
                    self.validate_step(signed, &report.offer_statements).ok()?,
                ))
            })
            .collect();
        let proposal = report.proposal.clone().filter(|proposal| {
            proposal.step.header.slot == report.slot && self.verify_step_proposal(proposal).is_ok()
        });
        let close_request = report.close_request.clone().filter(|request| {
            request.commitment.slot == report.slot
                && (self.verify_coordinator_signature(&request.signature, &request.commitment))
                    .is_ok()
        });
        // What no signature or channel backs is not kept, or a byzantine voter could fill the memory with it.
        let locks = (report.list_valid_locks(&self.cluster))
            .filter(|locks| !locks.is_empty() || self.records.lock().holds_commitment(report.slot));
        let needs_statements = steps.iter().any(|(_, transition)| {
            transition.effects.is_merged && transition.effects.checked_offer.is_some()
        });
        let has_votes =
            !steps.is_empty() || proposal.is_some() || close_request.is_some() || locks.is_some();
        has_votes.then(|| SlotVotes {
            steps,
            proposal,
            offer_statements: match needs_statements {
                true => report.offer_statements.clone(),
                false => Vec::new(),
            },
            close_request,
            locks,
        })
    }

    /// The checks that span slots can only say "not yet", so they are left for the vote. So are the
    /// devices' offer `statements`, except for a merged step, whose hold a ballot may need.
    fn validate_step(
        &self,
        signed: &SignedStep,
        statements: &[Vote],
    ) -> Result<Transition, Refusal> {
        let header = &signed.step.header;
        self.verify_coordinator_signature(&signed.signature, header)?;
        signed.step.check_size()?;
        let transition =
            self.compute_transition(&signed.step, self.get_certified(header.slot).as_deref())?;
        transition.check_size()?;
        self.check_own_evidence(&transition)?;
        if signed.step.find_merged_hold().is_some() {
            (transition.effects.checked_offer.iter())
                .try_for_each(|offer| offer.verify(&self.cluster, statements))?;
            // A witness too, or an invalid step could take the place of a valid one.
            transition.check_peer_signatures()?;
        } else {
            self.check_peer_signatures(&transition)?;
        }
        Ok(transition)
    }
}

impl Records {
    /// Assumes that this voter cast every vote that a reporter did for a current coordinator key.
    ///
    /// A replaced key can still sign anything, and a lying reporter can claim a vote for it. Such
    /// an item needs K reporters, which include an honest one, or all if there are fewer. If this
    /// voter did vote for an item that fewer report, it has the vote on its disk, or it counts as
    /// one of the K-1 faulty voters.
    pub fn adopt_reported_votes(&mut self, cluster: &Cluster, reported: ReportedVotes) {
        let required_count = usize::from(cluster.threshold().k()).min(cluster.quorums().close - 1);
        let key_version = self.administration.get_node_key_version();
        for (slot, reports) in reported {
            let steps = (reports.values()).flat_map(|votes| {
                votes
                    .steps
                    .iter()
                    .map(|step| (step, &votes.offer_statements))
            });
            for ((signed, transition), statements) in steps {
                let has_step = |votes: &&SlotVotes| {
                    (votes.steps.iter()).any(|(_, other)| other.header == transition.header)
                };
                if self.count_steps(slot) == transition.header.sequence
                    && !self.is_locked_on(&transition.header)
                    && (self.administration.is_coordinator(&signed.signature.key)
                        || reports.values().filter(has_step).count() >= required_count)
                {
                    self.lock_on_step(signed.clone(), transition, statements);
                }
            }
            let list_proposals = || reports.values().flat_map(|votes| &votes.proposal);
            for proposal in list_proposals() {
                let header = proposal.step.header;
                let equal = list_proposals().filter(|other| other.step.header == header);
                if self.count_steps(slot) == header.sequence
                    && (proposal.epoch.key_version == key_version
                        || equal.count() >= required_count)
                {
                    self.store_proposal(proposal.clone());
                }
            }
            let list_requests = || reports.values().flat_map(|votes| &votes.close_request);
            for request in list_requests() {
                // A request for a lower number excludes every revocation that this one does.
                let reporter_count = list_requests()
                    .filter(|other| other.commitment.number <= request.commitment.number)
                    .count();
                if self.administration.is_coordinator(&request.signature.key)
                    || reporter_count >= required_count
                {
                    (self.modify_votes(slot).votes).record_close_request(request.clone());
                }
            }
            for locks in reports.values().flat_map(|votes| &votes.locks) {
                self.adopt_reported_locks(slot, locks);
            }
        }
    }

    /// A lock proves itself. The mere claim to be in a ballot counts only on a slot that is closing.
    fn adopt_reported_locks(&mut self, slot: Slot, locks: &[Arc<BallotLock>]) {
        let is_closing =
            (self.slots.get(&slot)).is_some_and(|record| record.votes.close_request.is_some());
        if is_closing || !locks.is_empty() {
            let ballots = self.modify_votes(slot).votes.modify_ballots();
            ballots.enter_ballot(1);
            locks.iter().for_each(|lock| ballots.adopt_lock(lock));
        }
    }
}
