//! The one version of a commitment that a frozen device signs under a recovery plan.
//!
//! A quorum that certified a close includes one of any K devices, and that device refuses every
//! other version. A frozen device gives no close vote, so no such quorum forms later.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Context, VoteRecord, Voter};
use crate::{
    BallotProposal, ClosingVersion, LocalCommitment, MAX_LOCK_COUNT, Refusal, Response, SlotState,
};

/// A version that a recovery has chosen for good, because the plan names no certified one.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryVersion {
    /// The lock or the hold, with which the other frozen devices can validate it.
    pub proposal: Arc<BallotProposal>,
    /// The version.
    pub version: ClosingVersion,
}

impl VoteRecord {
    /// Returns the version of commitment `number` that this device may sign under a recovery plan.
    /// `state` is its certified state.
    pub fn find_recovery_commitment(
        &self,
        state: &SlotState,
        number: u64,
    ) -> Option<LocalCommitment> {
        let is_locked = self
            .get_ballots()
            .is_some_and(|ballots| ballots.find_lock(number).is_some());
        (self.find_bound_commitment(number).cloned())
            .or_else(|| state.get_local_commitment(number).filter(|_| !is_locked))
    }

    /// Returns the version of commitment `number` that this device has signed or a recovery has chosen.
    fn find_bound_commitment(&self, number: u64) -> Option<&LocalCommitment> {
        let signed = self
            .close_certificates
            .iter()
            .map(|signed| &signed.commitment);
        let chosen = (self
            .merged
            .iter()
            .flat_map(|merged| &merged.recovery_versions))
        .map(|chosen| &chosen.version.commitment);
        signed
            .chain(chosen)
            .find(|commitment| commitment.content.number == number)
    }

    /// Tells whether no vote of this device has helped to certify a close with another version.
    fn admits_version(&self, proposal: &BallotProposal, version: &ClosingVersion) -> bool {
        let number = version.get_number();
        let own_lock = self
            .get_ballots()
            .and_then(|ballots| ballots.find_lock(number));
        let own_vote = self.merged.as_ref().and_then(|merged| merged.close_vote);
        match (self.find_bound_commitment(number), proposal) {
            (Some(bound), _) => *bound == version.commitment,
            (None, BallotProposal::Locked(lock)) => {
                own_lock.is_none_or(|own| own.ballot < lock.ballot || own.version == *version)
            }
            (None, BallotProposal::Fresh { .. }) => {
                own_lock.is_none()
                    && own_vote.is_none_or(|id| {
                        id.number != number || id == version.commitment.compute_id()
                    })
            }
        }
    }
}

impl Voter {
    /// Binds a frozen device to the version of `proposal`, whatever state it installs later.
    pub(super) fn adopt_recovery_version(
        &self,
        proposal: &Arc<BallotProposal>,
        context: &Context,
    ) -> Result<Response, Refusal> {
        let freeze = self.records.lock().administration.freeze.clone();
        if freeze.is_none_or(|freeze| freeze.coordinator_key != context.sender) {
            return Err(Refusal::Unauthorized);
        }
        let version = self.validate_proposal(proposal)?;
        let mut records = self.records.lock();
        let step_count = records.count_steps(proposal.get_slot());
        let votes = &mut records.modify_votes(proposal.get_slot()).votes;
        let is_admitted = votes.admits_version(proposal, &version);
        let chosen = &mut votes.merged.get_or_insert_default().recovery_versions;
        if chosen.iter().any(|chosen| chosen.version == version) {
            return Ok(Response::Recorded);
        }
        // A certified sibling of the hold contradicts nothing in it, but the sibling's child can.
        let is_stale = matches!(&**proposal, BallotProposal::Fresh { certified, .. }
            if certified.state.sequence + 2 < step_count);
        if !is_admitted || is_stale || chosen.len() >= MAX_LOCK_COUNT {
            return Err(Refusal::Conflict);
        }
        let proposal = proposal.clone();
        chosen.push(RecoveryVersion { proposal, version });
        Ok(Response::Recorded)
    }
}
