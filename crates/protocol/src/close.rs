//! The force close, which is outside a channel's sequence so that a split vote cannot block it.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::Commitment;
use lnquorum_crypto::CommitmentSession;

use crate::{
    BallotCommit, BallotNumber, CommitmentId, CoordinatorSignature, LocalCommitment, Refusal, Rule,
    SlotState, Statement, ValidationContext, Vote,
};

impl Statement for CommitmentId {
    const TAG: &'static str = "lnquorum/close-vote/v1";
}

/// A coordinator's request to close with one commitment.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CloseRequest {
    /// The commitment to broadcast.
    pub commitment: CommitmentId,
    /// The signature of the node or a watchtower on `commitment`.
    pub signature: CoordinatorSignature,
}

/// The authorization to sign one of our commitments, its HTLC transactions and its anchor spend.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CloseCertificate {
    /// The commitment.
    pub commitment: LocalCommitment,
    /// Who authorized it.
    pub authority: CloseAuthority,
}

/// Who authorized a force close.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum CloseAuthority {
    /// A close quorum, in voter order.
    Votes(Vec<Vote>),
    /// The device's recovery plan.
    Recovery,
    /// An update quorum in one ballot.
    Ballot {
        /// The ballot.
        ballot: BallotNumber,
        /// The commit votes, in voter order.
        votes: Vec<Vote>,
    },
}

impl CloseCertificate {
    /// Checks the authority. It does not look at a watermark, and accepts the smaller close quorum
    /// that formats 1 and 2 stored, under which a device signs only HTLC and anchor spends.
    pub fn verify(&self, validation_context: &ValidationContext) -> Result<(), Refusal> {
        let id = self.commitment.compute_id();
        let cluster = validation_context.cluster;
        match &self.authority {
            CloseAuthority::Votes(votes) => cluster.verify_quorum_of_any_roster(
                &cluster.hash_statement(&id),
                votes,
                cluster.quorums().close,
            ),
            CloseAuthority::Recovery => {
                let commitments = validation_context
                    .recovery_plan
                    .map_or(&[][..], |plan| &plan.commitments);
                let index = commitments.binary_search_by_key(&id.slot, |planned| planned.slot);
                let is_planned = index.is_ok_and(|index| commitments[index] == id);
                Ok(Rule::ConsoleApproval.require(
                    is_planned,
                    "a commitment of the recovery plan",
                    format_args!("commitment {}", id.number),
                )?)
            }
            &CloseAuthority::Ballot { ballot, ref votes } => {
                let commit = BallotCommit {
                    ballot,
                    commitment: id,
                };
                cluster.verify_quorum_of_any_roster(
                    &cluster.hash_statement(&commit),
                    votes,
                    cluster.quorums().update,
                )
            }
        }
    }
}

impl LocalCommitment {
    /// Builds the transaction and its MuSig2 session. `state` is any state of the open channel.
    pub fn build_session(
        &self,
        state: &SlotState,
    ) -> Result<(Commitment, CommitmentSession), Refusal> {
        let setup = &state.get_channel()?.setup;
        let commitment = setup.context.build_commitment(&self.content)?;
        let session = CommitmentSession::new(
            &state.keys.to_public_keys(),
            &state.nonce_salt,
            self.content.number,
            &setup.musig,
            self.signatures.nonce,
            commitment.funding_sighash,
        )?;
        Ok((commitment, session))
    }
}
