//! What a coordinator has learned in the ballots of one slot, and what it should propose. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_protocol::{
    Attested, BallotEntry, BallotLock, BallotNumber, BallotProposal, CertifiedState,
    ClosingVersion, Cluster, Hold, SlotReport, VoterIndex, compute_rank, find_ballot, insert_lock,
};

/// The verified locks and holds that voters have reported for one slot.
#[derive(Clone, Debug, Default)]
pub struct VersionCandidates {
    /// The highest lock on each commitment number, in the order of the numbers.
    locks: Vec<Arc<BallotLock>>,
    /// The valid hold of the highest rank, with that rank and its version. It is boxed, like the next
    /// field, because a watchtower keeps a record of every slot.
    hold: Option<(u64, Box<(Hold, ClosingVersion)>)>,
    /// The highest version that a voter claims a recovery has chosen. Only a recovery, whose
    /// devices are honest, follows it.
    recovery_choice: Option<Box<(BallotProposal, ClosingVersion)>>,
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

    /// Adds what is valid in `report`: its locks, its holds on `parent`, and what a recovery has chosen.
    pub(crate) fn add_report(
        &mut self,
        cluster: &Cluster,
        parent: Option<&CertifiedState>,
        report: &SlotReport,
    ) {
        (report.list_valid_locks(cluster).iter().flatten()).for_each(|lock| self.add_lock(lock));
        if let Some(proposal) = &report.recovery_proposal
            && proposal.get_slot() == report.slot
            && let Ok(version) = proposal.validate(cluster)
            && (self.recovery_choice.as_deref())
                .is_none_or(|(_, known)| known.get_number() < version.get_number())
        {
            self.recovery_choice = Some(Box::new((BallotProposal::clone(proposal), version)));
        }
        if let Some(parent) = parent {
            self.add_holds(cluster, parent, report);
        }
    }

    /// Adds the valid holds of the pending merged steps on `parent` in `report`.
    pub fn add_holds(&mut self, cluster: &Cluster, parent: &CertifiedState, report: &SlotReport) {
        for hold in report.list_holds(parent) {
            let rank = compute_rank(parent.state.sequence + 1, Some(&hold.operations));
            if self.hold.as_ref().is_none_or(|(known, ..)| *known < rank)
                && let Ok(version) = hold.validate(cluster, parent)
            {
                self.hold = Some((rank, Box::new((hold, version))));
            }
        }
    }

    /// Tells whether a recovery has bound a device to a version.
    pub fn has_recovery_choice(&self) -> bool {
        self.recovery_choice.is_some()
    }

    /// Lists the versions that a ballot has prepared or a recovery has chosen.
    pub fn list_decided_versions(&self) -> impl Iterator<Item = &ClosingVersion> {
        let locked = self.locks.iter().map(|lock| &lock.version);
        locked.chain(self.recovery_choice.as_deref().map(|(_, version)| version))
    }

    /// Lists the locks, and the hold if it is on `certified`, each with its version.
    fn list_proposals(
        &self,
        certified: &Arc<CertifiedState>,
    ) -> Vec<(BallotProposal, ClosingVersion)> {
        let locks = (self.locks.iter())
            .map(|lock| (BallotProposal::Locked(lock.clone()), lock.version.clone()));
        let min_rank = compute_rank(certified.state.sequence + 1, None);
        let hold = self.hold.clone().filter(|(rank, ..)| *rank >= min_rank);
        let hold = hold.map(|(_, held)| {
            let (hold, version) = *held;
            let (certified, hold) = (certified.clone(), Some(hold));
            (BallotProposal::Fresh { certified, hold }, version)
        });
        locks.chain(hold).collect()
    }

    /// Lists the uncertified versions that a recovery plan may name, the preferred one of each number
    /// first: what a recovery has chosen before, then a lock, then the hold on `certified`.
    pub fn list_recovery_proposals(
        &self,
        certified: &Arc<CertifiedState>,
    ) -> Vec<(BallotProposal, ClosingVersion)> {
        let mut proposals = self.list_proposals(certified);
        if let Some(choice) = self.recovery_choice.as_deref() {
            proposals.insert(0, choice.clone());
        }
        proposals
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
