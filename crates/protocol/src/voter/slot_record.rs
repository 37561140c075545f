//! What a voter has promised and output on one slot. The watermark rules are here.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, SignatureShare, Terms};

use super::{BallotRecord, PromiseRecord, RecoveryVersion};
use crate::{
    BallotNumber, CertifiedState, ChannelSummary, CloseCertificate, CloseRequest, Refusal,
    SignedStep, StepHeader, Transition, Vote,
};

/// Releases that the output log keeps. An earlier one precedes them, and is of a lower number.
const LOGGED_RELEASE_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct VoterSlot {
    /// `None` before the first certificate, and while the state is archived.
    pub certified: Option<Arc<CertifiedState>>,
    pub archived: Option<Box<ArchivedState>>,
    /// Repeats the state's, because each report reads it for every slot.
    step_count: u64,
    pub votes: VoteRecord,
    /// For the next sequence number.
    pub promise: Option<Box<PromiseRecord>>,
    /// The result of the pending step, if this process has validated it.
    pub validated: Option<Arc<Transition>>,
}

/// What stays in memory of a state that is on disk only.
pub(super) struct ArchivedState {
    pub revoked_count: u64,
    /// `None` if the channel is resolved.
    pub idle: Option<IdleChannel>,
}

/// What stays in memory of an [evicted](super::eviction) state.
pub(super) struct IdleChannel {
    pub summary: ChannelSummary,
    pub history_count: u64,
}

/// The part of a slot's record that only this voter can vouch for.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct VoteRecord {
    /// The step that the voter is locked on. With two, it votes for neither.
    pub pending: Vec<Arc<SignedStep>>,
    /// The revoke watermark plus one: no commitment below this number is ever signed. A pending
    /// merged step does not raise it, but has the same effect while it can be certified.
    pub revoked_count: u64,
    /// The sign watermark: no commitment from this number on is ever revoked.
    pub sign_watermark: Option<u64>,
    /// The close request with the lowest number.
    pub close_request: Option<Arc<CloseRequest>>,
    /// The one session that each base nonce pair may sign.
    pub base_sessions: [Option<Digest>; 2],
    /// The certificates under which the device signed, at most one for each base nonce pair.
    pub close_certificates: Vec<Arc<CloseCertificate>>,
    /// Every share of our commitments' signatures and the latest terms, in the order of output.
    pub outputs: Vec<Output>,
    /// What merged steps add, if anything.
    pub merged: Option<Box<MergedVotes>>,
}

/// The part of a [`VoteRecord`] that a close after a merged step needs.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct MergedVotes {
    /// The devices' statements that the hold of a pending merged step needs.
    pub offer_statements: Vec<Vote>,
    /// The ballots, once one has started.
    pub ballots: Option<BallotRecord>,
    /// On a frozen device, the version that the recovery has chosen for each commitment number.
    pub recovery_versions: Vec<RecoveryVersion>,
}

/// Something that left a device, for the audit.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Output {
    /// Terms of a secret.
    Released {
        /// The commitment number.
        number: u64,
        /// The terms.
        terms: Terms,
    },
    /// A share of the signature on our commitment.
    Signed {
        /// The commitment number.
        number: u64,
        /// The share.
        share: SignatureShare,
    },
    /// Terms of a secret that left with a vote, readable only with the votes of an update quorum.
    Locked {
        /// The commitment number.
        number: u64,
        /// The terms.
        terms: Terms,
    },
    /// Like [`Self::Locked`], with a vote on a merged step. If that step can get no certificate, the
    /// device may still sign the commitment.
    Merged {
        /// The commitment number.
        number: u64,
        /// The terms.
        terms: Terms,
    },
}

impl VoterSlot {
    /// Returns the number of certified steps, which is the sequence number of the next one.
    pub fn count_steps(&self) -> u64 {
        self.step_count
    }

    /// Returns `None` unless the state is evicted.
    pub fn get_idle_channel(&self) -> Option<&IdleChannel> {
        self.archived.as_ref()?.idle.as_ref()
    }

    /// Tells whether the state is archived because its channel is resolved.
    pub fn is_resolved(&self) -> bool {
        (self.archived.as_ref()).is_some_and(|archived| archived.idle.is_none())
    }

    /// Makes `certified` the state in memory.
    pub fn set_certified(&mut self, certified: Arc<CertifiedState>) {
        self.step_count = certified.state.sequence + 1;
        self.certified = Some(certified);
        self.reconcile_votes();
    }

    /// Drops the steps that the certified state makes obsolete, and takes over its revocations.
    pub fn reconcile_votes(&mut self) {
        let step_count = self.count_steps();
        self.votes
            .pending
            .retain(|signed| signed.step.header.sequence >= step_count);
        if self.votes.pending.is_empty() {
            self.votes.pending = Vec::new();
            self.validated = None;
            self.votes.merged.take_if(|merged| {
                merged.offer_statements.clear();
                **merged == MergedVotes::default()
            });
        }
        if let Some(certified) = &self.certified {
            self.votes
                .raise_revoke_watermark(certified.state.revoked_count);
        }
        if let Some(archived) = &self.archived {
            self.votes.raise_revoke_watermark(archived.revoked_count);
        }
    }
}

/// Makes `steps` fit in a page. It reads every operation, so the caller must not hold the records.
pub(super) fn omit_oversized_operations(steps: &mut [Arc<SignedStep>]) {
    for signed in steps {
        *signed = signed.abridge_if_oversized();
    }
}

impl VoteRecord {
    /// Returns the record of the slot's ballots, if it has one.
    pub fn get_ballots(&self) -> Option<&BallotRecord> {
        self.merged.as_ref()?.ballots.as_ref()
    }

    /// Returns `revoked_count`, raised by the pending merged steps.
    pub fn count_revoked(&self) -> u64 {
        let holds = (self.pending.iter()).filter_map(|signed| signed.step.find_merged_hold());
        holds.fold(self.revoked_count, |count, (_, number)| {
            count.max(number + 1)
        })
    }

    pub(super) fn modify_ballots(&mut self) -> &mut BallotRecord {
        (self.merged.get_or_insert_default().ballots).get_or_insert_default()
    }

    pub(super) fn get_ballot(&self) -> BallotNumber {
        self.get_ballots().map_or(0, |ballots| ballots.ballot)
    }

    /// Returns the pending step with `header`.
    pub(super) fn find_pending_step(&self, header: &StepHeader) -> Option<&Arc<SignedStep>> {
        self.pending
            .iter()
            .find(|signed| signed.step.header == *header)
    }

    /// Tells whether the step with `header` is pending.
    pub(super) fn is_locked_on(&self, header: &StepHeader) -> bool {
        self.find_pending_step(header).is_some()
    }

    /// A voter votes for at most one step a sequence number, and for none once it is in a ballot.
    pub(super) fn check_lock(&self, signed: &SignedStep) -> Result<(), Refusal> {
        if self.get_ballot() > 0 {
            let sign_watermark = self.sign_watermark.unwrap_or(self.revoked_count);
            return Err(Refusal::Closing { sign_watermark });
        }
        if self
            .pending
            .iter()
            .any(|locked| locked.step.header != signed.step.header)
        {
            return Err(Refusal::Conflict);
        }
        Ok(())
    }

    /// Neither a vote to revoke `number` nor a term of it, once it or an earlier one may be signed.
    pub(super) fn check_revocable(&self, number: u64) -> Result<(), Refusal> {
        match self.sign_watermark {
            Some(sign_watermark) if sign_watermark <= number => {
                Err(Refusal::Closing { sign_watermark })
            }
            _ => Ok(()),
        }
    }

    /// Neither a vote to close with `number` nor a share of its signature, once it may be revoked.
    pub(super) fn is_signable(&self, number: u64) -> bool {
        number >= self.revoked_count
    }

    pub(super) fn raise_revoke_watermark(&mut self, revoked_count: u64) {
        self.revoked_count = self.revoked_count.max(revoked_count);
    }

    pub(super) fn lower_sign_watermark(&mut self, number: u64) {
        self.sign_watermark = Some(
            self.sign_watermark
                .map_or(number, |watermark| watermark.min(number)),
        );
    }

    pub(super) fn record_close_request(&mut self, request: Arc<CloseRequest>) {
        let number = request.commitment.number;
        self.lower_sign_watermark(number);
        if self
            .close_request
            .as_ref()
            .is_none_or(|recorded| number < recorded.commitment.number)
        {
            self.close_request = Some(request);
        }
    }

    /// Binds a base nonce pair to `session` for good. More sessions would reveal the funding key.
    pub(super) fn bind_base_nonce(&mut self, index: u8, session: Digest) -> Result<(), Refusal> {
        if *self.base_sessions[usize::from(index)].get_or_insert(session) != session {
            return Err(Refusal::Conflict);
        }
        Ok(())
    }

    /// Appends `output` to the log unless it is a repetition, and tells whether it did.
    pub(super) fn log_output(&mut self, output: Output) -> bool {
        if self.outputs.contains(&output) {
            return false;
        }
        self.outputs.reserve_exact(1);
        self.outputs.push(output);
        let mut releases = self
            .outputs
            .iter()
            .enumerate()
            .filter(|(_, output)| !matches!(output, Output::Signed { .. }));
        if let Some((oldest_index, _)) = releases.nth_back(LOGGED_RELEASE_COUNT) {
            self.outputs.remove(oldest_index);
        }
        true
    }
}
