//! A voter's part in the ballots of a force close. See [`crate::BallotEntry`].

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::records::Records;
use super::{Context, Reply, VoteRecord, Voter};
use crate::{
    AdminOperation, Attested, BallotEntry, BallotLock, BallotNumber, BallotPrepare, BallotProposal,
    CloseRequest, ClosingVersion, InvalidRequest, Missing, Refusal, Response, Slot, find_ballot,
    insert_lock,
};

/// What a voter has promised in the ballots of one slot.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BallotRecord {
    /// The voter's ballot. From 1 on it votes on no step, and gives no close vote outside a ballot.
    pub ballot: BallotNumber,
    /// Its prepare votes in that ballot, one for each commitment number.
    pub prepares: Vec<BallotPrepare>,
    /// Its highest lock on each commitment number, in the order of the numbers.
    pub locks: Vec<Arc<BallotLock>>,
    /// When this process first saw a quorum in `ballot`.
    #[borsh(skip)]
    established_at_s: Option<u64>,
}

impl BallotRecord {
    pub(super) fn enter_ballot(&mut self, ballot: BallotNumber) {
        if ballot > self.ballot {
            self.ballot = ballot;
            self.prepares.clear();
            self.established_at_s = None;
        }
    }

    /// Keeps the verified `lock`, whose prepare votes prove that a quorum has entered its ballot.
    pub(super) fn adopt_lock(&mut self, lock: &Arc<BallotLock>) {
        self.enter_ballot(lock.ballot);
        insert_lock(&mut self.locks, lock);
    }

    pub(super) fn find_lock(&self, number: u64) -> Option<&Arc<BallotLock>> {
        (self.locks.iter()).find(|lock| lock.version.get_number() == number)
    }

    /// A voter prepares one version of a commitment number in a ballot, and only in its own ballot.
    fn record_prepare(&mut self, prepare: BallotPrepare) -> Result<(), Refusal> {
        self.enter_ballot(prepare.ballot);
        let earlier = (self.prepares.iter()).find(|earlier| earlier.number == prepare.number);
        // After a restart from an old disk, only an adopted lock may show the earlier vote.
        let locked = self
            .find_lock(prepare.number)
            .filter(|lock| lock.ballot == prepare.ballot);
        if self.ballot != prepare.ballot
            || earlier.is_some_and(|earlier| *earlier != prepare)
            || locked.is_some_and(|lock| lock.build_prepare() != prepare)
        {
            return Err(Refusal::Conflict);
        }
        if earlier.is_none() {
            self.prepares.push(prepare);
        }
        Ok(())
    }

    /// A voter commits only in its own ballot, and only the version that it is then locked on.
    fn record_commit(&mut self, lock: &Arc<BallotLock>) -> Result<(), Refusal> {
        self.adopt_lock(lock);
        let own = self.find_lock(lock.version.get_number());
        if self.ballot != lock.ballot || own.is_none_or(|own| own.version != lock.version) {
            return Err(Refusal::Conflict);
        }
        Ok(())
    }
}

impl VoteRecord {
    pub(super) fn build_entry(&self, slot: Slot, rank: u64) -> BallotEntry {
        let locks = self
            .get_ballots()
            .into_iter()
            .flat_map(|record| &record.locks);
        BallotEntry {
            slot,
            ballot: self.get_ballot(),
            rank,
            locks: locks.map(|lock| lock.build_prepare()).collect(),
        }
    }
}

impl Records {
    /// Tells whether the state of `slot` is in memory and has a commitment to close with. A ballot on
    /// another slot would only stop its steps.
    pub(super) fn holds_commitment(&self, slot: Slot) -> bool {
        (self.slots.get(&slot))
            .and_then(|record| record.certified.as_ref())
            .is_some_and(|certified| certified.state.get_next_local_number() > 0)
    }
}

impl Voter {
    /// Enters the ballot that `entries` and the voter's own timer allow, and states its entry.
    ///
    /// K entries include an honest one, so the voter follows them. It leaves a ballot by itself only
    /// a timeout after it has seen a quorum there. By then the ballot's owner can see K honest
    /// entries, so no other coordinator can cut its turn short.
    pub(super) fn enter_ballot(
        &self,
        request: Arc<CloseRequest>,
        entries: &[Attested<BallotEntry>],
        context: &Context,
    ) -> Result<Reply, Refusal> {
        let slot = request.commitment.slot;
        self.verify_coordinator_signature(&request.signature, &request.commitment)?;
        self.cluster.verify_entries(slot, entries)?;
        let followed = find_ballot(entries, self.cluster.threshold().k().into());
        let established = find_ballot(entries, self.cluster.quorums().update);
        let settings = self.get_settings();

        let mut records = self.lock_for_ballot(slot)?;
        let votes = &mut records.slots.entry(slot).or_default().votes;
        let before = (votes.get_ballot(), votes.sign_watermark);
        votes.record_close_request(request);
        let record = votes.modify_ballots();
        record.enter_ballot(followed.max(1));
        if established >= record.ballot {
            let started_at_s = record.established_at_s.get_or_insert(context.now_s);
            // After a step back of the clock, the timer starts again.
            *started_at_s = context.now_s.min(*started_at_s);
            if context.now_s - *started_at_s > settings.get_ballot_timeout_s(record.ballot) {
                record.enter_ballot(record.ballot.saturating_add(1));
            }
        }
        if before != (votes.get_ballot(), votes.sign_watermark) {
            records.modify_votes(slot);
        }
        drop(records);

        // The voter has stopped voting on steps, so the rank covers every vote that it will cast.
        let holds = self.validate_pending_holds(slot);
        let records = self.records.lock();
        let entry = records.slots[&slot]
            .votes
            .build_entry(slot, holds.compute_rank(&records));
        drop(records);
        let report = Box::new(self.read_record(slot)?);
        let digest = self.cluster.hash_statement(&entry);
        Ok(Reply::from_vote(digest, |vote| Response::BallotEntry {
            entry: Attested {
                statement: entry,
                vote,
            },
            report,
        }))
    }

    /// Votes to prepare `proposal`, if the ballot's owner sends it and a quorum of entries justifies it.
    pub(super) fn prepare_ballot(
        &self,
        ballot: BallotNumber,
        proposal: &BallotProposal,
        entries: &[Attested<BallotEntry>],
        context: &Context,
    ) -> Result<Reply, Refusal> {
        let slot = proposal.get_slot();
        if ballot == 0 || self.get_settings().get_ballot_owner(ballot) != context.sender {
            return Err(Refusal::Unauthorized);
        }
        self.cluster.verify_entries(slot, entries)?;
        let prepare = self.validate_proposal(proposal)?.build_prepare(ballot);
        let justifying = entries
            .iter()
            .filter(|entry| proposal.is_justified_by(&prepare, &entry.statement));
        if justifying.count() < self.cluster.quorums().update {
            return Err(Refusal::Invalid(InvalidRequest::UnjustifiedProposal));
        }
        let mut records = self.lock_for_ballot(slot)?;
        (records.modify_votes(slot).votes.modify_ballots()).record_prepare(prepare)?;
        let digest = self.cluster.hash_statement(&prepare);
        Ok(Reply::from_vote(digest, Response::CloseVote))
    }

    /// Locks on a prepared version and votes to close with it, unless this voter has revoked it.
    pub(super) fn commit_ballot(&self, lock: &Arc<BallotLock>) -> Result<Reply, Refusal> {
        lock.verify(&self.cluster)?;
        let (slot, number) = (lock.version.commitment.slot, lock.version.get_number());
        let holds = self.validate_pending_holds(slot);
        let mut records = self.lock_for_ballot(slot)?;
        records.check_signable(slot, number, &holds)?;
        let votes = &mut records.modify_votes(slot).votes;
        votes.modify_ballots().record_commit(lock)?;
        votes.lower_sign_watermark(number);
        let digest = self.cluster.hash_statement(&lock.build_commit());
        Ok(Reply::from_vote(digest, Response::CloseVote))
    }

    /// Returns the version of `proposal`, and takes over the certified state in it.
    pub(super) fn validate_proposal(
        &self,
        proposal: &BallotProposal,
    ) -> Result<ClosingVersion, Refusal> {
        let version = proposal.validate(&self.cluster)?;
        if let BallotProposal::Fresh { certified, hold } = proposal {
            // Every voter has what an earlier roster recorded, and a replaced key can complete any other.
            if let Some(approval) = hold.as_ref().and_then(|hold| hold.amendment.as_ref())
                && let AdminOperation::Amend(settings) = &approval.proposal.admin_operation
                && !(self
                    .records
                    .lock()
                    .administration
                    .get_settings(settings.version))
                .is_ok_and(|recorded| *recorded == *settings)
                && !approval.has_current_signatures(&self.cluster)
            {
                return Err(Refusal::Invalid(InvalidRequest::HoldApproval));
            }
            self.records.lock().install_state(certified.clone());
        }
        Ok(version)
    }

    /// A frozen device takes no part in ballots, so that a recovery sees every lock.
    fn lock_for_ballot(&self, slot: Slot) -> Result<parking_lot::MutexGuard<'_, Records>, Refusal> {
        if !self.cluster.quorums().allows_merged_steps {
            return Err(Refusal::Invalid(InvalidRequest::NoBallots));
        }
        let records = self.lock_for_update()?;
        if !records.holds_commitment(slot) {
            return Err(Missing::State(slot).into());
        }
        Ok(records)
    }
}
