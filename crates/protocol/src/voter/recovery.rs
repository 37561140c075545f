//! The one version of a commitment that a frozen device signs under a recovery plan.
//!
//! A quorum that certified a close includes one of any K devices, and that device refuses every
//! other version. A frozen device gives no close vote, so no such quorum forms later.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::records::Records;
use super::{Context, VoteRecord, Voter};
use crate::{
    BallotProposal, ClosingVersion, Cluster, LocalCommitment, MAX_LOCK_COUNT, Refusal, Request,
    Response, SlotState,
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

    /// Tells whether no vote of this device, whose records have `rank`, has helped to certify a close
    /// with another version, or a step that `proposal` contradicts.
    fn admits_version(
        &self,
        rank: u64,
        proposal: &BallotProposal,
        version: &ClosingVersion,
    ) -> bool {
        if let Some(bound) = self.find_bound_commitment(version.get_number()) {
            return *bound == version.commitment;
        }
        let prepare = version.build_prepare(0);
        proposal.is_justified_by(&prepare, &self.build_entry(prepare.slot, rank))
    }
}

impl Records {
    /// Where steps can be merged, a frozen device gives no close vote.
    pub(super) fn check_unfrozen(&self, cluster: &Cluster) -> Result<(), Refusal> {
        if cluster.quorums().allows_merged_steps && self.administration.freeze.is_some() {
            return Err(Refusal::Frozen);
        }
        Ok(())
    }
}

impl Voter {
    /// Where steps can be merged, a frozen device takes states only from its recovery. So a hidden
    /// certificate cannot reach one of the K devices after another is bound to a sibling of its step.
    pub(super) fn check_state_source(
        &self,
        request: &Request,
        context: &Context,
    ) -> Result<(), Refusal> {
        if !matches!(
            request,
            Request::Commit(_)
                | Request::Apply { .. }
                | Request::Adopt(_)
                | Request::DeliverReport(_)
                | Request::PrepareBallot { .. }
        ) {
            return Ok(());
        }
        let records = self.records.lock();
        match &records.administration.freeze {
            Some(freeze) if freeze.coordinator_key == context.sender => Ok(()),
            _ => records.check_unfrozen(&self.cluster),
        }
    }

    /// Requires that this device is frozen for the sender's key.
    pub(super) fn check_recovery_coordinator(&self, context: &Context) -> Result<(), Refusal> {
        match (self.records.lock().administration).is_recovery_coordinator(&context.sender) {
            true => Ok(()),
            false => Err(Refusal::Unauthorized),
        }
    }

    /// Binds a frozen device to the version of `proposal`, for good.
    pub(super) fn adopt_recovery_version(
        &self,
        proposal: &Arc<BallotProposal>,
        context: &Context,
    ) -> Result<Response, Refusal> {
        self.check_recovery_coordinator(context)?;
        let version = self.validate_proposal(proposal)?;
        let slot = proposal.get_slot();
        let holds = self.validate_pending_holds(slot);
        let mut records = self.records.lock();
        let rank = holds.compute_rank(&records);
        let votes = &mut records.modify_votes(slot).votes;
        let is_admitted = votes.admits_version(rank, proposal, &version);
        let chosen = &mut votes.merged.get_or_insert_default().recovery_versions;
        if chosen.iter().any(|chosen| chosen.version == version) {
            return Ok(Response::Recorded);
        }
        if !is_admitted || chosen.len() >= MAX_LOCK_COUNT {
            return Err(Refusal::Conflict);
        }
        let proposal = proposal.clone();
        chosen.push(RecoveryVersion { proposal, version });
        Ok(Response::Recorded)
    }
}
