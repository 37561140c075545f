//! Agreement on the version of our commitment that a force close signs.
//!
//! After a split vote on a merged step, some voters have revoked commitment n and no version of n+1
//! is certified. All versions share one nonce, so the voters agree on one, as in PBFT: an update
//! quorum enters a ballot, prepares a version, and commits it. Each commitment number is a separate
//! instance. `docs/protocol.md` has the argument.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, PublicIdentity, hash_tagged};

use crate::{
    AdminOperation, Approval, Attested, CertifiedState, Cluster, CommitmentId, InvalidRequest,
    LocalCommitment, MAX_STEP_BYTES, Operation, Refusal, Settings, Slot, SlotReport, SlotState,
    Statement, Step, Transition, Update, Vote, check_size,
};

/// The most commitment numbers with a lock. Once a quorum has entered a ballot, at most one
/// certified step is unknown to it, and a hold follows one of two states.
pub const MAX_LOCK_COUNT: usize = 3;

const MIN_BALLOT_TIMEOUT_S: u64 = 2;
const MAX_BALLOT_TIMEOUT_S: u64 = 30;

/// The position of a ballot among those of a slot, from 1. A voter that is in none has 0.
pub type BallotNumber = u32;

/// What a ballot decides.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClosingVersion {
    /// The commitment to sign.
    pub commitment: LocalCommitment,
    /// The preimages of our HTLCs that it fulfills, if no certified state has them. Two holds can
    /// give one transaction and fulfill different HTLCs, so the voters agree on these too.
    pub preimages: Vec<[u8; 32]>,
}

/// The operations of a merged step up to its `StoreLocalCommitment`, as a step of their own.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// The settings under which it is judged; `None` for those of the manifest. An amendment that
    /// has expired counts too, because one voter may be the only one that has recorded it.
    pub amendment: Option<Arc<Approval>>,
    /// `StoreLocalCommitment`, alone or after `StoreRemoteSecret`.
    pub operations: Vec<Operation>,
    /// The devices' statements that `StoreRemoteSecret` needs.
    pub offer_statements: Vec<Vote>,
}

/// What the owner of a ballot asks the voters to prepare.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum BallotProposal {
    /// A version that a quorum has prepared before.
    Locked(Arc<BallotLock>),
    /// The newest commitment of `certified`, or with `hold` the next one.
    Fresh {
        /// The latest certified state.
        certified: Arc<CertifiedState>,
        /// An uncertified hold on that state.
        hold: Option<Hold>,
    },
}

/// What a prepare vote is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BallotPrepare {
    /// The channel.
    pub slot: Slot,
    /// The ballot.
    pub ballot: BallotNumber,
    /// The commitment number.
    pub number: u64,
    /// The digest of the [`ClosingVersion`].
    pub version: Digest,
}

/// What a commit vote is on. The votes of an update quorum are a close certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BallotCommit {
    /// The ballot.
    pub ballot: BallotNumber,
    /// The commitment.
    pub commitment: CommitmentId,
}

/// A version with the prepare votes of an update quorum in one ballot.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BallotLock {
    /// The ballot.
    pub ballot: BallotNumber,
    /// The version.
    pub version: ClosingVersion,
    /// The votes, in voter order.
    pub votes: Vec<Vote>,
}

/// A voter's promise to vote on no step and in no earlier ballot, and what it has voted for.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BallotEntry {
    /// The channel.
    pub slot: Slot,
    /// The voter's ballot.
    pub ballot: BallotNumber,
    /// The rank of its certified state with its pending hold; see [`compute_rank`].
    pub rank: u64,
    /// Its highest lock on each commitment number.
    pub locks: Vec<BallotPrepare>,
}

impl Statement for BallotPrepare {
    const TAG: &'static str = "lnquorum/ballot-prepare/v1";
}

impl Statement for BallotCommit {
    const TAG: &'static str = "lnquorum/ballot-commit/v1";
}

impl Statement for BallotEntry {
    const TAG: &'static str = "lnquorum/ballot-entry/v1";
}

/// Orders what a close may start from: by the number of certified steps, and then by whether the
/// hold stores the peer's secret.
///
/// A proposal must not rank below any entry. So if a merged step is certified, the closing version
/// has the same updates of ours, and differs at most in new updates of the peer, on which nothing
/// relies before a later step.
pub fn compute_rank(step_count: u64, hold: Option<&[Operation]>) -> u64 {
    let stores_secret = hold.is_some_and(|operations| operations.len() > 1);
    step_count.saturating_mul(2) | u64::from(stores_secret)
}

/// Returns the operations up to `StoreLocalCommitment`, if `operations` start as those of a merged step must.
pub fn find_hold(operations: &[Operation]) -> Option<&[Operation]> {
    use Operation::{StoreLocalCommitment, StoreRemoteSecret};
    match operations {
        [StoreLocalCommitment { .. }, ..] => Some(&operations[..1]),
        [StoreRemoteSecret { .. }, StoreLocalCommitment { .. }, ..] => Some(&operations[..2]),
        _ => None,
    }
}

/// Returns the `position`-th highest ballot among verified `entries`, from 1, or 0 if there are fewer.
pub fn find_ballot<'a>(
    entries: impl IntoIterator<Item = &'a Attested<BallotEntry>>,
    position: usize,
) -> BallotNumber {
    let mut ballots = Vec::from_iter(entries.into_iter().map(|entry| entry.statement.ballot));
    ballots.sort_unstable();
    (ballots.len().checked_sub(position)).map_or(0, |index| ballots[index])
}

impl Step {
    /// Returns the hold of a merged step, and the number of the commitment that the step revokes.
    pub fn find_merged_hold(&self) -> Option<(&[Operation], u64)> {
        let hold = find_hold(&self.operations)?;
        (self.operations.iter()).find_map(|operation| match operation {
            Operation::RevokeLocal { number, .. } => Some((hold, *number)),
            _ => None,
        })
    }
}

impl Hold {
    /// Makes every check that the held commitment depends on.
    pub fn validate(
        &self,
        cluster: &Cluster,
        parent: &CertifiedState,
    ) -> Result<ClosingVersion, Refusal> {
        if parent.state.get_channel()?.extension.has_no_merged_child {
            return Err(Refusal::Invalid(InvalidRequest::UncertifiedVersion));
        }
        let settings = match self
            .amendment
            .as_ref()
            .map(|approval| approval.verify_with_any_roster(cluster))
            .transpose()?
        {
            None => &cluster.manifest().settings,
            Some(AdminOperation::Amend(settings)) => settings,
            Some(_) => return Err(Refusal::Invalid(InvalidRequest::HoldApproval)),
        };
        check_size("hold", self, 2 * MAX_STEP_BYTES)?;
        let is_hold = find_hold(&self.operations).is_some_and(|hold| *hold == self.operations);
        let Some(Operation::StoreLocalCommitment { updates, .. }) =
            self.operations.last().filter(|_| is_hold)
        else {
            return Err(Refusal::Invalid(InvalidRequest::HoldOperations));
        };
        let (state, digest) = (&*parent.state, parent.certificate.header.state);
        let parent = Some((state, digest));
        let transition =
            Transition::compute(cluster, settings, state.slot, parent, &self.operations)?;
        if let Some(offer) = &transition.effects.checked_offer {
            offer.verify(cluster, &self.offer_statements)?;
        }
        transition.check_peer_signatures()?;
        let preimages = updates.iter().filter_map(|update| match update {
            Update::Fulfill { preimage, .. } => Some(*preimage),
            _ => None,
        });
        Ok(ClosingVersion {
            preimages: preimages.collect(),
            ..ClosingVersion::from_state(&transition.state)?
        })
    }
}

impl ClosingVersion {
    /// Returns the newest commitment that `state` holds.
    pub fn from_state(state: &SlotState) -> Result<Self, Refusal> {
        let commitment = (state.get_newest_local_commitment())
            .ok_or(Refusal::Invalid(InvalidRequest::NoLocalCommitment))?;
        Ok(Self {
            commitment,
            preimages: Vec::new(),
        })
    }

    /// Returns the commitment number.
    pub fn get_number(&self) -> u64 {
        self.commitment.content.number
    }

    /// Returns what a vote to prepare this version in `ballot` is on.
    pub fn build_prepare(&self, ballot: BallotNumber) -> BallotPrepare {
        BallotPrepare {
            slot: self.commitment.slot,
            ballot,
            number: self.get_number(),
            version: hash_tagged("lnquorum/closing-version/v1", self),
        }
    }
}

impl BallotLock {
    /// Returns what its votes are on.
    pub fn build_prepare(&self) -> BallotPrepare {
        self.version.build_prepare(self.ballot)
    }

    /// Returns what a vote to commit it is on.
    pub fn build_commit(&self) -> BallotCommit {
        BallotCommit {
            ballot: self.ballot,
            commitment: self.version.commitment.compute_id(),
        }
    }

    /// Checks that an update quorum prepared the version.
    pub fn verify(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let digest = cluster.hash_statement(&self.build_prepare());
        cluster.verify_quorum_of_any_roster(&digest, &self.votes, cluster.quorums().update)
    }
}

/// Keeps the verified `lock` in `locks` if it is the highest on its number, and tells whether it is new.
pub fn insert_lock(locks: &mut Vec<Arc<BallotLock>>, lock: &Arc<BallotLock>) -> bool {
    let number = lock.version.get_number();
    match locks.binary_search_by_key(&number, |known| known.version.get_number()) {
        Ok(index) if locks[index].ballot >= lock.ballot => return false,
        Ok(index) => locks[index] = lock.clone(),
        Err(index) => locks.insert(index, lock.clone()),
    }
    true
}

impl SlotReport {
    /// Lists the holds of the pending merged steps on `parent`. They are not validated.
    pub fn list_holds(&self, parent: &CertifiedState) -> Vec<Hold> {
        let build_hold = |step: &Step| {
            let is_named = |approval: &&Arc<Approval>| matches!(&approval.proposal.admin_operation, AdminOperation::Amend(settings) if settings.version == step.header.settings_version);
            Some(Hold {
                amendment: self.amendments.iter().find(is_named).cloned(),
                operations: step.find_merged_hold()?.0.to_vec(),
                offer_statements: self.offer_statements.clone(),
            })
        };
        let steps = self.pending.iter().take(2).map(|signed| &signed.step);
        (steps.filter(|step| step.header.parent_state == parent.certificate.header.state))
            .filter_map(build_hold)
            .collect()
    }

    /// Returns the locks that verify, if the reporter claims to be in a ballot and `cluster` has ballots.
    pub fn list_valid_locks(&self, cluster: &Cluster) -> Option<Vec<Arc<BallotLock>>> {
        let locks = self
            .locks
            .as_ref()
            .filter(|_| cluster.quorums().allows_merged_steps)?;
        let valid = (locks.iter().take(MAX_LOCK_COUNT)).filter(|lock| {
            lock.version.commitment.slot == self.slot && lock.verify(cluster).is_ok()
        });
        Some(valid.cloned().collect())
    }
}

impl BallotProposal {
    /// Verifies the lock, or the certificate and the hold, and returns the version.
    pub fn validate(&self, cluster: &Cluster) -> Result<ClosingVersion, Refusal> {
        match self {
            Self::Locked(lock) => lock.verify(cluster).map(|()| lock.version.clone()),
            Self::Fresh { certified, hold } => {
                certified.verify(cluster)?;
                match hold {
                    Some(hold) => hold.validate(cluster, certified),
                    None => ClosingVersion::from_state(&certified.state),
                }
            }
        }
    }

    /// Returns the channel.
    pub fn get_slot(&self) -> Slot {
        match self {
            Self::Locked(lock) => lock.version.commitment.slot,
            Self::Fresh { certified, .. } => certified.state.slot,
        }
    }

    /// Tells whether `entry` counts toward the quorum that justifies `prepare`, which is this
    /// proposal's version in some ballot.
    pub fn is_justified_by(&self, prepare: &BallotPrepare, entry: &BallotEntry) -> bool {
        let mut locks = (entry.locks.iter()).filter(|lock| lock.number == prepare.number);
        let is_compatible = match self {
            Self::Locked(proposed) => locks.all(|lock| {
                lock.ballot < proposed.ballot
                    || (lock.ballot, lock.version) == (proposed.ballot, prepare.version)
            }),
            Self::Fresh { certified, hold } => {
                let operations = hold.as_ref().map(|hold| &hold.operations[..]);
                locks.next().is_none()
                    && entry.rank <= compute_rank(certified.state.sequence + 1, operations)
            }
        };
        entry.slot == prepare.slot && entry.ballot >= prepare.ballot && is_compatible
    }
}

impl Cluster {
    /// Checks that `entries` are of distinct voters, in index order, and about `slot`.
    pub fn verify_entries(
        &self,
        slot: Slot,
        entries: &[Attested<BallotEntry>],
    ) -> Result<(), Refusal> {
        let is_well_formed = entries.is_sorted_by(|left, right| left.vote.voter < right.vote.voter)
            && (entries.iter().map(|entry| &entry.statement))
                .all(|entry| entry.slot == slot && entry.locks.len() <= MAX_LOCK_COUNT);
        if !is_well_formed {
            return Err(Refusal::Invalid(InvalidRequest::BallotEntries { slot }));
        }
        entries
            .iter()
            .try_for_each(|entry| self.verify_attested(entry))
    }
}

impl Settings {
    /// Returns the coordinator that may propose in `ballot`: the node, and then each watchtower.
    pub fn get_ballot_owner(&self, ballot: BallotNumber) -> PublicIdentity {
        let turn = ballot.saturating_sub(1) as usize % self.count_coordinators();
        (turn.checked_sub(1)).map_or(self.node_key, |index| self.watchtower_keys[index])
    }

    /// Returns how long a voter stays in `ballot` once it has seen a quorum there. It grows with
    /// each turn of all coordinators, so that it comes to exceed any stable delay.
    pub fn get_ballot_timeout_s(&self, ballot: BallotNumber) -> u64 {
        let turn_count = u64::from(ballot.saturating_sub(1)) / self.count_coordinators() as u64;
        (MIN_BALLOT_TIMEOUT_S + turn_count).min(MAX_BALLOT_TIMEOUT_S)
    }

    /// Returns the number of keys that own ballots.
    pub fn count_coordinators(&self) -> usize {
        1 + self.watchtower_keys.len()
    }
}
