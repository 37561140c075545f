//! The steps and close requests that a starting voter takes over from the other voters' reports.
//!
//! They are applied only after the last report, because only then does the voter know which
//! coordinator keys are current.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Voter;
use super::records::Records;
use crate::{
    CloseRequest, Cluster, Refusal, SignedStep, Slot, SlotReport, StateSource, Transition,
    VoterIndex,
};

/// The valid items of each slot, by reporter.
pub(super) type ReportedVotes = BTreeMap<Slot, BTreeMap<VoterIndex, SlotVotes>>;

/// What one reporter has voted for on one slot.
pub(super) struct SlotVotes {
    steps: Vec<(Arc<SignedStep>, Transition)>,
    close_request: Option<Arc<CloseRequest>>,
}

impl Voter {
    /// Returns the valid steps and the valid close request of `report`, if it has any.
    pub(super) fn validate_reported_votes(&self, report: &SlotReport) -> Option<SlotVotes> {
        // An honest witness may be locked on a step that devices refuse, so that is no lie.
        let steps: Vec<_> = (report.pending.iter().take(2))
            .filter(|signed| signed.step.header.slot == report.slot)
            .filter_map(|signed| Some((signed.clone(), self.validate_step(signed).ok()?)))
            .collect();
        let close_request = report.close_request.clone().filter(|request| {
            request.commitment.slot == report.slot
                && (self.verify_coordinator_signature(&request.signature, &request.commitment))
                    .is_ok()
        });
        (!steps.is_empty() || close_request.is_some()).then_some(SlotVotes {
            steps,
            close_request,
        })
    }

    /// The checks that span slots can only say "not yet", and reports lack the devices' offer
    /// statements, so both are left for the vote.
    fn validate_step(&self, signed: &SignedStep) -> Result<Transition, Refusal> {
        let header = &signed.step.header;
        self.verify_coordinator_signature(&signed.signature, header)?;
        signed.step.check_size()?;
        let transition =
            self.compute_transition(&signed.step, self.get_certified(header.slot).as_deref())?;
        transition.check_size()?;
        self.check_own_evidence(&transition)?;
        self.check_peer_signatures(&transition)?;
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
        for (slot, reports) in reported {
            let list_steps = || reports.values().flat_map(|votes| &votes.steps);
            for (signed, transition) in list_steps() {
                let has_step = |votes: &&SlotVotes| {
                    (votes.steps.iter()).any(|(_, other)| other.header == transition.header)
                };
                if self.count_steps(slot) == transition.header.sequence
                    && !self.is_locked_on(&transition.header)
                    && (self.administration.is_coordinator(&signed.signature.key)
                        || reports.values().filter(has_step).count() >= required_count)
                {
                    self.lock_on_step(signed.clone(), transition);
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
        }
    }
}
