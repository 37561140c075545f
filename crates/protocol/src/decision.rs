//! Agreement on the step of a sequence number at which an earlier node process may have proposed.
//!
//! A promise quorum justifies a proposal, and an update quorum accepts it.
//! Those acceptances are a decision: no other
//! step can get a certificate, so a voter may drop its lock on one.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Cluster, CoordinatorSignature, Epoch, InvalidRequest, Refusal, Settings, Slot, Statement, Step,
    StepHeader, Vote, hash_operations,
};

/// Orders the node's processes across node keys, so that no epoch of a replaced key blocks its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ProposalEpoch {
    /// The settings version that introduced the process's key.
    pub key_version: u32,
    /// The process's epoch under that key.
    pub epoch: Epoch,
}

/// A voter's promise to accept no proposal of a lower epoch, and to vote only with a decision.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StepPromise {
    /// The slot.
    pub slot: Slot,
    /// The sequence number.
    pub sequence: u64,
    /// The promised epoch.
    pub epoch: ProposalEpoch,
    /// The header of the stored proposal, or else those of the pending steps.
    pub headers: Vec<StepHeader>,
}

/// The signature on a [`StepPromise`] that lists no step other than the proposed one.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PromiseVote {
    /// Whether the promise lists the proposed step. Otherwise it is empty.
    pub lists_step: bool,
    /// The signature.
    pub vote: Vote,
}

/// What the node signs in a proposal, and a voter when it accepts one.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StepAcceptance {
    /// The proposal's epoch.
    pub epoch: ProposalEpoch,
    /// The proposed step.
    pub header: StepHeader,
}

/// A step with the promises of an update quorum that allow it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StepProposal {
    /// The epoch of the promises.
    pub epoch: ProposalEpoch,
    /// The step.
    pub step: Step,
    /// The promises, in voter order.
    pub promises: Vec<PromiseVote>,
    /// The node's signature on [`Self::build_acceptance`]. It is not valid on the header alone, so no
    /// starting voter can be made to lock on a step that is only proposed.
    pub signature: CoordinatorSignature,
}

/// The acceptances of an update quorum in one epoch.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StepDecision {
    /// The epoch.
    pub epoch: ProposalEpoch,
    /// The signatures on the [`StepAcceptance`], in voter order.
    pub votes: Vec<Vote>,
}

impl Statement for StepPromise {
    const TAG: &'static str = "lnquorum/step-promise/v1";
}

impl Statement for StepAcceptance {
    const TAG: &'static str = "lnquorum/step-acceptance/v1";
}

/// Returns the version since which the node key of the last of `versions` has been the node's.
pub fn find_node_key_version(versions: &[Arc<Settings>]) -> u32 {
    let replacement = (versions.windows(2)).rfind(|pair| pair[0].node_key != pair[1].node_key);
    replacement.map_or(0, |pair| pair[1].version)
}

impl StepProposal {
    /// Returns what a voter signs to accept the proposal.
    pub fn build_acceptance(&self) -> StepAcceptance {
        let (epoch, header) = (self.epoch, self.step.header);
        StepAcceptance { epoch, header }
    }

    /// Checks the size, the promises and the node's signature. `settings` are those of the epoch's
    /// `key_version`. It does not apply the step.
    pub fn verify(&self, cluster: &Cluster, settings: &Settings) -> Result<(), Refusal> {
        let (header, promises) = (self.step.header, &self.promises);
        if self.signature.key != settings.node_key {
            return Err(Refusal::Unauthorized);
        }
        self.step.check_size()?;
        if header.operations != hash_operations(&self.step.operations) {
            return Err(InvalidRequest::Header.into());
        }
        let (quorum, vote_count) = (cluster.quorums().promise, promises.len());
        if vote_count < quorum
            || !promises.is_sorted_by(|left, right| left.vote.voter < right.vote.voter)
        {
            return Err(InvalidRequest::Quorum { quorum, vote_count }.into());
        }
        for PromiseVote { lists_step, vote } in promises {
            let promise = StepPromise {
                slot: header.slot,
                sequence: header.sequence,
                epoch: self.epoch,
                headers: Vec::from_iter(lists_step.then_some(header)),
            };
            cluster.verify_vote(&cluster.hash_statement(&promise), vote)?;
        }
        self.signature.verify(cluster, &self.build_acceptance())
    }
}

impl StepDecision {
    /// Checks that an update quorum has accepted `header`. A decision of an earlier roster is invalid,
    /// because no current voter is bound by its promises.
    pub fn verify(&self, cluster: &Cluster, header: StepHeader) -> Result<(), Refusal> {
        let epoch = self.epoch;
        let digest = cluster.hash_statement(&StepAcceptance { epoch, header });
        cluster.verify_quorum(&digest, &self.votes, cluster.quorums().update)
    }
}
