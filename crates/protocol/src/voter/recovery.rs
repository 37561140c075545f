//! The one version of a commitment that a frozen device signs under a recovery plan.
//!
//! A quorum that certified a close includes one of any K devices, and that device refuses every
//! other version. A frozen device gives no close vote, so no such quorum forms later.
//!
//! The recovery tool only proposes an uncertified version. A console binds its device to it before
//! it signs the plan, so all K devices are bound before any of them signs the commitment.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::pending_holds::PendingHolds;
use super::records::Records;
use super::{Context, VoteRecord, Voter};
use crate::{
    BallotProposal, ClosingVersion, Cluster, CommitmentId, InvalidRequest, LocalCommitment,
    MAX_LOCK_COUNT, Missing, Refusal, Request, Response, SlotState, StateSource, compute_rank,
};

/// Precedes an unbound [`RecoveryVersion`]. A bound one starts with the tag of its proposal.
const UNBOUND_MARKER: u8 = u8::MAX;

/// A version that a recovery has proposed, because the plan names no certified one.
#[derive(Clone, Debug, PartialEq)]
pub struct RecoveryVersion {
    /// The lock or the hold, with which the other frozen devices can validate it.
    pub proposal: Arc<BallotProposal>,
    /// The version.
    pub version: ClosingVersion,
    /// Whether the console has bound the device to it, which is permanent. Until then the device
    /// does not sign it, and the next proposal replaces it.
    pub is_bound: bool,
}

impl BorshSerialize for RecoveryVersion {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.is_bound {
            UNBOUND_MARKER.serialize(writer)?;
        }
        (&self.proposal, &self.version).serialize(writer)
    }
}

impl BorshDeserialize for RecoveryVersion {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let tag = [u8::deserialize_reader(reader)?];
        let is_bound = tag != [UNBOUND_MARKER];
        let prefix: &[u8] = if is_bound { &tag } else { &[] };
        let (proposal, version) = BorshDeserialize::deserialize_reader(&mut prefix.chain(reader))?;
        Ok(Self {
            proposal,
            version,
            is_bound,
        })
    }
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

    /// Returns the version `id` if a recovery has proposed it to this device.
    pub fn find_recovery_version(&self, id: CommitmentId) -> Option<&RecoveryVersion> {
        (self.merged.as_ref()?.recovery_versions.iter())
            .find(|proposed| proposed.version.commitment.compute_id() == id)
    }

    pub(super) fn iter_bound_versions(&self) -> impl Iterator<Item = &RecoveryVersion> {
        (self.merged.iter())
            .flat_map(|merged| &merged.recovery_versions)
            .filter(|proposed| proposed.is_bound)
    }

    /// Tells whether `state` results from a merged step, this device has voted on nothing since, and
    /// `proposal` has a hold on the same parent of no lower rank. The device would admit `proposal`
    /// if the node had withheld the certificate of `state`.
    fn admits_sibling(&self, state: &SlotState, proposal: &BallotProposal) -> bool {
        let BallotProposal::Fresh {
            certified,
            hold: Some(hold),
        } = proposal
        else {
            return false;
        };
        let parent = &certified.state;
        let count_secrets = |state: &SlotState| Some(state.channel.as_ref()?.history.count);
        let stores_secret = compute_rank(0, Some(&hold.operations)) > 0;
        self.pending.is_empty()
            && self.sign_watermark.is_none()
            && self.get_ballots().is_none()
            && state.sequence == parent.sequence + 1
            && state.revoked_count == parent.get_next_local_number()
            && state.get_next_local_number() == parent.get_next_local_number() + 1
            && (stores_secret || count_secrets(state) == count_secrets(parent))
    }

    /// Returns the version of commitment `number` that this device has signed or is bound to.
    fn find_bound_commitment(&self, number: u64) -> Option<&LocalCommitment> {
        let signed = self
            .close_certificates
            .iter()
            .map(|signed| &signed.commitment);
        let chosen = (self.iter_bound_versions()).map(|chosen| &chosen.version.commitment);
        signed
            .chain(chosen)
            .find(|commitment| commitment.content.number == number)
    }
}

impl Records {
    /// Requires that no vote of this device has helped to certify a close with another version, or a
    /// step that `proposal` contradicts. The version of its own lock, or else of its certified state,
    /// passes under any proposal: an earlier recovery may have known only an older one. So does a
    /// version that `is_confirmed`, because no other can close the channel any more.
    fn check_recovery_version(
        &self,
        cluster: &Cluster,
        holds: &PendingHolds,
        proposal: &BallotProposal,
        version: &ClosingVersion,
        is_confirmed: bool,
    ) -> Result<(), Refusal> {
        let (slot, number) = (proposal.get_slot(), version.get_number());
        let record = self.slots.get(&slot).ok_or(Missing::State(slot))?;
        let votes = &record.votes;
        let own = match votes
            .get_ballots()
            .and_then(|ballots| ballots.find_lock(number))
        {
            Some(lock) => Some(lock.version.commitment.clone()),
            None => (record.certified.as_ref())
                .and_then(|certified| certified.state.get_local_commitment(number)),
        };
        let entry = votes.build_entry(slot, holds.compute_rank(self));
        // With 2K devices, those outside this set can complete an earlier plan's certified version.
        let is_sibling = !cluster.threshold().has_disjoint_signer_sets()
            && (record.certified.as_ref())
                .is_some_and(|certified| votes.admits_sibling(&certified.state, proposal));
        let is_admitted = match votes.find_bound_commitment(number) {
            Some(bound) => *bound == version.commitment,
            None if votes.iter_bound_versions().count() >= MAX_LOCK_COUNT => false,
            None => {
                own.as_ref() == Some(&version.commitment)
                    || is_confirmed
                    || is_sibling
                    || proposal.is_justified_by(&version.build_prepare(0), &entry)
            }
        };
        is_admitted.then_some(()).ok_or(Refusal::Conflict)
    }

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

    /// Tells whether `local` has spent the funding output at `confirmation_depth`. A forged block can
    /// have any commitment, but no signature that K devices have not made.
    fn is_commitment_confirmed(&self, local: &LocalCommitment, context: &Context) -> bool {
        let certified = self.get_certified(local.slot);
        let Some(channel) = (certified.as_ref()).and_then(|own| own.state.channel.as_ref()) else {
            return false;
        };
        let spend = (context.ledger)
            .get_spend(&channel.parameters().funding_outpoint)
            .into_found();
        spend.is_some_and(|spend| {
            spend.depth >= self.get_settings().limits.confirmation_depth
                && (channel.setup.context).is_signed_commitment(&local.content, &spend.transaction)
        })
    }

    /// Stores the version of `proposal` for the console's review, in place of an earlier unbound one.
    pub(super) fn adopt_recovery_version(
        &self,
        proposal: &Arc<BallotProposal>,
        context: &Context,
    ) -> Result<Response, Refusal> {
        self.check_recovery_coordinator(context)?;
        // Without merged steps, the newest certified commitment is unrevoked and has only one version.
        if !self.cluster.quorums().allows_merged_steps {
            return Err(Refusal::Invalid(InvalidRequest::UncertifiedVersion));
        }
        let version = self.validate_proposal(proposal)?;
        let slot = proposal.get_slot();
        let holds = self.validate_pending_holds(slot);
        let is_confirmed = self.is_commitment_confirmed(&version.commitment, context);
        let mut records = self.records.lock();
        records.check_recovery_version(&self.cluster, &holds, proposal, &version, is_confirmed)?;
        let votes = &mut records.modify_votes(slot).votes;
        let versions = &mut votes.merged.get_or_insert_default().recovery_versions;
        versions.retain(|stored| stored.is_bound);
        if (versions.iter()).all(|bound| bound.version.commitment != version.commitment) {
            versions.push(RecoveryVersion {
                proposal: proposal.clone(),
                version,
                is_bound: false,
            });
        }
        Ok(Response::Recorded)
    }

    /// Permanently binds this device to the proposed version `id`. Only its own console may.
    pub(super) fn bind_recovery_version(
        &self,
        id: CommitmentId,
        context: &Context,
    ) -> Result<Response, Refusal> {
        if self.cluster.find_voter(&context.sender) != Some(self.index) {
            return Err(Refusal::Unauthorized);
        }
        let holds = self.validate_pending_holds(id.slot);
        let RecoveryVersion {
            proposal, version, ..
        } = (self.records.lock().slots.get(&id.slot))
            .and_then(|record| record.votes.find_recovery_version(id).cloned())
            .ok_or(Missing::State(id.slot))?;
        let is_confirmed = self.is_commitment_confirmed(&version.commitment, context);
        let mut records = self.records.lock();
        // The device may have signed, or adopted a state or a lock, since the proposal.
        records.check_recovery_version(&self.cluster, &holds, &proposal, &version, is_confirmed)?;
        // Another proposal may have replaced it while the records were unlocked.
        (records.slots[&id.slot].votes.find_recovery_version(id)).ok_or(Missing::State(id.slot))?;
        let votes = &mut records.modify_votes(id.slot).votes;
        for stored in &mut votes.merged.get_or_insert_default().recovery_versions {
            stored.is_bound |= stored.version.commitment.compute_id() == id;
        }
        Ok(Response::Recorded)
    }
}
