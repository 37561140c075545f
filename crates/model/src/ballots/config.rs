//! Cluster size, the steps and ballots to explore, faults and injected rule violations.

use super::channel::Operation;
use crate::Rollback;

pub(super) const MAX_BALLOT_COUNT: usize = 3;
/// Commitment numbers are below this.
pub(super) const NUMBER_COUNT: usize = 4;

/// One model instance.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// K.
    pub threshold: usize,
    /// N, including Byzantine devices.
    pub device_count: usize,
    /// W, including Byzantine witnesses.
    pub witness_count: usize,
    /// Devices that vote for everything and contribute every share.
    pub byzantine_device_count: usize,
    /// Witnesses that vote for everything.
    pub byzantine_witness_count: usize,
    /// The steps that the node may propose on each state on which their operations are in order.
    pub steps: &'static [&'static [Operation]],
    /// The length of the longest sequence of steps. A ballot may add a hold to it.
    pub step_count: u8,
    /// Whether the channel starts with an update of ours that is signed and not yet acknowledged.
    pub has_our_update: bool,
    /// The highest ballot, at most 3.
    pub ballot_count: u8,
    /// The commitment numbers whose versions may be prepared. Each is a separate agreement instance.
    pub ballot_numbers: &'static [u8],
    /// The highest epoch of promises and proposals, at most 3. With 0, no step is decided.
    pub epoch_count: u8,
    /// Whether voters restart with intact disks, and adopt any valid step that a byzantine voter reports.
    pub has_restarts: bool,
    /// Distinct honest voters that may lose their disks, each any number of times.
    pub rollback_voter_count: usize,
    /// When those voters may lose their disks.
    pub rollback: Rollback,
    /// Whether K honest devices may be frozen for a recovery.
    pub has_recovery: bool,
    /// Whether the recovery tool pins and plans any version. An honest one may only be interrupted.
    pub is_tool_hostile: bool,
    /// The rule violation to inject, if any.
    pub mutation: Option<Mutation>,
}

/// A rule violation that the checker must detect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A vote on a merged step raises the stored revoke watermark.
    StoredWatermark,
    /// A merged step revokes nothing until the voter sees its certificate.
    NoPendingRevocation,
    /// A merged step with invalid signatures of the peer binds its voters.
    InvalidStepBinds,
    /// A merged step may store the secret that acknowledges its own `SignRemote`.
    SecretAfterSigning,
    /// The honest coordinator has only the plain close.
    NoBallots,
    /// A voter in a ballot votes on steps.
    StepVoteInBallot,
    /// A voter in a ballot votes on decided steps.
    DecidedVoteInBallot,
    /// A weakened rule for promises or acceptances.
    Decision(crate::decisions::Mutation),
    /// A voter in a ballot gives plain close votes.
    PlainCloseInBallot,
    /// A plain close needs `close_quorum` votes.
    SmallPlainCloseQuorum,
    /// Entries, prepares and commits need `close_quorum` votes.
    SmallBallotQuorum,
    /// The rank leaves out the certified step count.
    NoStepCountInRank,
    /// The rank leaves out whether the hold stores the peer's secret.
    NoSecretInRank,
    /// An entry with a lock justifies a fresh proposal.
    FreshProposalIgnoresLocks,
    /// An entry with a higher lock justifies a locked proposal.
    LockedProposalIgnoresLocks,
    /// A voter prepares two versions of a commitment number in one ballot.
    RepeatedPrepare,
    /// A voter that has lost its prepare vote prepares again, although it has a lock of that ballot.
    PrepareDespiteLock,
    /// A voter commits in a ballot that it has left.
    CommitInEarlierBallot,
    /// A voter commits a commitment that it has revoked.
    CommitOfRevokedNumber,
    /// A voter ignores the preimages in its locks when it votes on a fail-back.
    NoPreimagesInLocks,
    /// A starting voter adopts no lock.
    NoLockAdoption,
    /// A starting voter adopts no pending step.
    NoStepAdoption,
    /// A recovery plan names only certified versions.
    CertifiedRecoveryOnly,
    /// A frozen device goes on giving plain close votes and commit votes.
    FrozenDeviceVotes,
    /// A frozen device pins a version although it has a lock on another.
    PinIgnoresLocks,
    /// A frozen device stores no rank. It pins any hold whose parent is at most one step behind its
    /// state, unless it has a lock or has given a plain close vote.
    PinIgnoresRank,
    /// A frozen device compares a pin with its current rank instead of the stored one.
    PinUsesCurrentRank,
    /// A frozen device pins nothing and adopts reported locks. It approves and signs what it has
    /// signed, else its current lock, else its current certified version, else any valid hold.
    UnpinnedRecovery,
}

impl Config {
    /// A cluster with 3K-2 voters, K-1 Byzantine devices, two steps in sequence and one ballot.
    pub fn new(threshold: usize, steps: &'static [&'static [Operation]]) -> Self {
        Self {
            threshold,
            device_count: 2 * threshold - 1,
            witness_count: threshold - 1,
            byzantine_device_count: threshold - 1,
            byzantine_witness_count: 0,
            steps,
            step_count: 2,
            has_our_update: true,
            ballot_count: 1,
            ballot_numbers: &[0, 1, 2, 3],
            epoch_count: 0,
            has_restarts: false,
            rollback_voter_count: 0,
            rollback: Rollback::Unrestricted,
            has_recovery: false,
            is_tool_hostile: true,
            mutation: None,
        }
    }

    pub(super) fn count_voters(&self) -> usize {
        self.device_count + self.witness_count
    }

    pub(super) fn count_byzantine_voters(&self) -> usize {
        self.byzantine_device_count + self.byzantine_witness_count
    }

    pub(super) fn get_update_quorum(&self) -> usize {
        (2 * self.threshold - 1).max(self.count_voters() - self.threshold + 1)
    }

    pub(super) fn get_close_quorum(&self) -> usize {
        (2 * self.threshold - 1).min(self.count_voters() - self.threshold + 1)
    }

    /// Returns the votes that a certificate of `ballot` needs. Ballot 0 is the plain close.
    pub(super) fn get_ballot_quorum(&self, ballot: u8) -> usize {
        match (self.mutation, ballot) {
            (Some(Mutation::SmallPlainCloseQuorum), 0)
            | (Some(Mutation::SmallBallotQuorum), 1..) => self.get_close_quorum(),
            (_, 0) => self.count_voters() - self.threshold + 1,
            _ => self.get_update_quorum(),
        }
    }
}
