//! What a coordinator has learned in the ballots of one slot, and what it should propose. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_protocol::{
    Attested, BallotEntry, BallotLock, BallotNumber, BallotProposal, CertifiedState,
    ClosingVersion, Hold, VoterIndex, compute_rank, find_ballot, insert_lock,
};

/// The verified locks and holds that voters have reported for one slot.
#[derive(Clone, Debug, Default)]
pub struct VersionCandidates {
    /// The highest lock on each commitment number, in the order of the numbers.
    locks: Vec<Arc<BallotLock>>,
    /// The valid hold of the highest rank, with that rank and its version.
    hold: Option<(u64, Hold, ClosingVersion)>,
}

/// The voters' latest verified entries, and the versions that they have reported.
#[derive(Default)]
pub(crate) struct BallotTally {
    pub candidates: VersionCandidates,
    entries: BTreeMap<VoterIndex, Attested<BallotEntry>>,
}

/// What a coordinator can do in one ballot.
#[derive(Debug)]
pub(crate) enum BallotAction {
    /// Any coordinator may collect the commit votes on a version that is prepared in this ballot.
    Commit(Arc<BallotLock>),
    /// The ballot's owner collects prepare votes first.
    Prepare {
        proposal: Arc<BallotProposal>,
        version: ClosingVersion,
        entries: Vec<Attested<BallotEntry>>,
    },
}

impl VersionCandidates {
    pub(crate) fn add_lock(&mut self, lock: &Arc<BallotLock>) {
        insert_lock(&mut self.locks, lock);
    }

    /// Keeps `hold` on `parent` if it ranks higher than the known one, and `validate` accepts it.
    pub(crate) fn add_hold(
        &mut self,
        parent: &CertifiedState,
        hold: Hold,
        validate: impl FnOnce(&Hold) -> Option<ClosingVersion>,
    ) {
        let rank = compute_rank(parent.state.sequence + 1, Some(&hold.operations));
        if self.hold.as_ref().is_none_or(|(known, ..)| *known < rank)
            && let Some(version) = validate(&hold)
        {
            self.hold = Some((rank, hold, version));
        }
    }

    /// Lists the locked versions.
    pub fn list_locked_versions(&self) -> impl Iterator<Item = &ClosingVersion> {
        self.locks.iter().map(|lock| &lock.version)
    }

    /// Lists the locks, and the hold if it is on `certified`, each with its version.
    pub fn list_proposals(
        &self,
        certified: &Arc<CertifiedState>,
    ) -> Vec<(BallotProposal, ClosingVersion)> {
        let locks = (self.locks.iter())
            .map(|lock| (BallotProposal::Locked(lock.clone()), lock.version.clone()));
        let min_rank = compute_rank(certified.state.sequence + 1, None);
        let hold = self.hold.clone().filter(|(rank, ..)| *rank >= min_rank);
        let hold = hold.map(|(_, hold, version)| {
            let (certified, hold) = (certified.clone(), Some(hold));
            (BallotProposal::Fresh { certified, hold }, version)
        });
        locks.chain(hold).collect()
    }

    /// Returns the version to close with, given the latest `certified` state: that of the highest
    /// number, because some voter may have revoked the others, and for that number a locked one.
    pub fn select_version(
        &self,
        certified: &Arc<CertifiedState>,
    ) -> Option<(BallotProposal, ClosingVersion)> {
        let newest = ClosingVersion::from_state(&certified.state).ok()?;
        let mut proposals = self.list_proposals(certified);
        let (certified, hold) = (certified.clone(), None);
        proposals.push((BallotProposal::Fresh { certified, hold }, newest));
        (proposals.into_iter()).max_by_key(|(proposal, version)| {
            (
                version.get_number(),
                matches!(proposal, BallotProposal::Locked(_)),
            )
        })
    }
}

impl BallotTally {
    pub fn add_entry(&mut self, entry: Attested<BallotEntry>) {
        self.entries.insert(entry.vote.voter, entry);
    }

    pub fn list_entries(&self) -> Vec<Attested<BallotEntry>> {
        self.entries.values().cloned().collect()
    }

    /// Returns the highest ballot that `voter_count` voters have entered, or 0.
    pub fn find_ballot(&self, voter_count: usize) -> BallotNumber {
        find_ballot(self.entries.values(), voter_count)
    }

    /// Returns what can be done in `ballot`. An entry that claims more than its voter has shown
    /// justifies nothing, so it is left out; the honest voters alone form a `quorum`.
    pub fn plan_action(
        &self,
        ballot: BallotNumber,
        certified: &Arc<CertifiedState>,
        quorum: usize,
    ) -> Option<BallotAction> {
        let (proposal, version) = self.candidates.select_version(certified)?;
        if let BallotProposal::Locked(lock) = &proposal
            && lock.ballot >= ballot
        {
            return Some(BallotAction::Commit(lock.clone()));
        }
        let prepare = version.build_prepare(ballot);
        let mut entries = self.list_entries();
        entries.retain(|entry| proposal.is_justified_by(&prepare, &entry.statement));
        (entries.len() >= quorum).then_some(BallotAction::Prepare {
            proposal: Arc::new(proposal),
            version,
            entries,
        })
    }
}
