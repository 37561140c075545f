//! The checkers. They read no voter's memory: only its responses, and its disk as they leave.

mod balance;
mod budgets;
mod funds;
mod outputs;
mod urgency;
mod void_steps;

use std::collections::BTreeMap;
use std::sync::Arc;

use lnquorum_crypto::{Digest, Point};
use lnquorum_protocol::{
    CommitmentId, LocalCommitment, Operation, PromiseRecord, RecordKey, Request, Response,
    Settings, SignedStep, Slot, SlotState, StepHeader, StepPromise, StepVote, StoredRecord,
    Transition, Update, VoterIndex,
};

pub(super) use self::balance::BalanceChecker;
pub(super) use self::funds::Funds;
use self::outputs::CapturedOutput;
use self::urgency::UrgentHeights;
use self::void_steps::TableUses;
use super::plan::{Mode, Plan};
use super::{Property, Violation};
use lnquorum_testkit::script::{ClusterKeys, Colluder, Disk};

pub(super) struct Checker {
    pub keys: ClusterKeys,
    /// The manifest's settings, and those of each amendment that has been approved.
    pub settings_versions: Vec<Settings>,
    /// The ledger's height at the last response.
    pub height: u32,
    byzantine_voters: Vec<Arc<Colluder>>,
    /// Whether the byzantine voters' votes exist for every step, without crossing the wire.
    are_byzantine_voters_colluding: bool,
    /// The voters whose disks have been rolled back, wiped or replaced so far.
    pub unreliable_voters: Vec<VoterIndex>,
    pub urgent_heights: UrgentHeights,
    /// The votes on each step, by the digest that they sign.
    ballots: BTreeMap<Digest, BTreeMap<VoterIndex, StepVote>>,
    /// The step that each voter voted for at each slot and sequence number.
    locks: BTreeMap<(VoterIndex, Slot, u64), StepHeader>,
    /// The lowest sequence number on which each voter that is in a ballot of a slot cannot have voted.
    ballot_sequences: BTreeMap<(VoterIndex, Slot), u64>,
    /// The decided step of each slot and sequence number.
    decisions: BTreeMap<(Slot, u64), StepHeader>,
    slots: BTreeMap<Slot, SlotHistory>,
    table_uses: TableUses,
    /// The preimages of the HTLCs that a certified step, a committed ballot or a recovery fulfills.
    pub fulfilled_preimages: Vec<[u8; 32]>,
    /// The preimages that an honest voter has stored with a lock.
    pub ballot_preimages: Vec<[u8; 32]>,
}

/// What has crossed the wire for one slot.
#[derive(Default)]
struct SlotHistory {
    /// Every step that has a quorum of votes, whether or not anybody has seen them, with its state.
    certified: Vec<(StepHeader, Arc<SlotState>)>,
    /// The peer's points by commitment number, from those steps.
    peer_points: Vec<Point>,
    /// By commitment number, the ledger's height when the peer's secret got its quorum.
    secret_heights: BTreeMap<u64, u32>,
    /// The commitment that each base nonce pair has signed.
    base_sessions: [Option<CommitmentId>; 2],
    /// Those commitments, which a ballot may have chosen from uncertified steps.
    signed_commitments: Vec<LocalCommitment>,
    outputs: BTreeMap<VoterIndex, Vec<CapturedOutput>>,
}

impl Checker {
    pub fn new(plan: &Plan, keys: &ClusterKeys) -> Result<Self, Violation> {
        let byzantine_voters = plan
            .byzantine_voters
            .iter()
            .map(|&voter| keys.create_colluder(voter).map(Arc::new));
        Ok(Self {
            keys: keys.clone(),
            settings_versions: vec![keys.cluster.manifest().settings.clone()],
            height: 0,
            byzantine_voters: byzantine_voters.collect::<Result<_, _>>()?,
            are_byzantine_voters_colluding: plan.mode == Mode::Hostile,
            unreliable_voters: Vec::new(),
            urgent_heights: UrgentHeights::default(),
            ballots: BTreeMap::new(),
            locks: BTreeMap::new(),
            ballot_sequences: BTreeMap::new(),
            decisions: BTreeMap::new(),
            slots: BTreeMap::new(),
            table_uses: TableUses::default(),
            fulfilled_preimages: Vec::new(),
            ballot_preimages: Vec::new(),
        })
    }

    /// Audits the old roster's outputs. Its votes then count no more, but its certified steps and
    /// its base nonce sessions still do. Returns the result of [`Self::void_table_steps`] for `disks`.
    pub fn start_next_roster(
        &mut self,
        keys: &ClusterKeys,
        disks: &[(VoterIndex, Disk)],
    ) -> Result<u64, Violation> {
        self.audit_outputs().1?;
        let void_count = self.void_table_steps(&keys.cluster, disks)?;
        self.keys = keys.clone();
        for voter in &mut self.byzantine_voters {
            *voter = Arc::new(keys.create_colluder(voter.index)?);
        }
        (self.slots.values_mut()).for_each(|history| history.outputs.clear());
        let certified = self.slots.values().flat_map(|history| &history.certified);
        let digests =
            Vec::from_iter(certified.map(|(header, _)| keys.cluster.hash_statement(header)));
        self.ballots.retain(|digest, _| digests.contains(digest));
        self.locks.clear();
        Ok(void_count)
    }

    /// Counts the votes on the steps that have no update quorum.
    pub fn count_uncertified_votes(&self) -> usize {
        let quorum = self.keys.cluster.quorums().update;
        self.ballots
            .values()
            .map(BTreeMap::len)
            .filter(|count| *count < quorum)
            .sum()
    }

    pub fn list_byzantine_voters(&self) -> Vec<Arc<Colluder>> {
        self.byzantine_voters.clone()
    }

    pub fn find_byzantine_voter(&self, voter: VoterIndex) -> Option<&Colluder> {
        self.byzantine_voters
            .iter()
            .map(Arc::as_ref)
            .find(|byzantine_voter| byzantine_voter.index == voter)
    }

    fn list_colluders(&self) -> &[Arc<Colluder>] {
        if self.are_byzantine_voters_colluding {
            &self.byzantine_voters
        } else {
            &[]
        }
    }

    /// Returns the latest state of `slot` that has a quorum of votes.
    pub fn get_state(&self, slot: Slot) -> Result<Arc<SlotState>, Violation> {
        let latest = self
            .slots
            .get(&slot)
            .and_then(|history| history.certified.last());
        let (_, state) = latest.ok_or_else(|| {
            Property::P3.build_violation(format_args!("slot {slot} has no certified step"))
        })?;
        Ok(state.clone())
    }

    /// Returns the slot of the channel that `funding_outpoint` funds.
    pub fn find_slot(&self, funding_outpoint: bitcoin::OutPoint) -> Option<Slot> {
        self.slots.keys().copied().find(|&slot| {
            let channel = self
                .get_state(slot)
                .ok()
                .and_then(|state| state.channel.clone());
            channel.is_some_and(|channel| channel.parameters().funding_outpoint == funding_outpoint)
        })
    }

    /// Returns the ledger's height when the peer's secret `number` of `slot` got its quorum.
    pub fn find_secret_height(&self, slot: Slot, number: u64) -> Option<u32> {
        self.slots.get(&slot)?.secret_heights.get(&number).copied()
    }

    /// Lists our commitments of `slot` of which a device has given a signature share.
    pub fn list_signed_commitments(&self, slot: Slot) -> &[LocalCommitment] {
        (self.slots.get(&slot)).map_or(&[], |history| &history.signed_commitments)
    }

    pub fn check_response(
        &mut self,
        voter: VoterIndex,
        request: &Request,
        response: &Response,
        disk: &Disk,
    ) -> Result<(), Violation> {
        self.capture_output(voter, request, response)?;
        self.table_uses.record_response(voter, request, response);
        match (request, response) {
            (Request::Propose { step, decision, .. }, Response::StepVote(vote)) => {
                if decision.is_some() {
                    self.record_decision(step.step.header)?;
                }
                check_durability(voter, step, disk)?;
                self.count_vote(voter, step, vote)
            }
            (_, Response::Promise(report)) => {
                let StepPromise {
                    slot,
                    sequence,
                    epoch,
                    ..
                } = report.promise.statement;
                check_promise_durability(voter, (slot, sequence), disk, |stored| {
                    stored.promised_epoch >= epoch
                })
            }
            (Request::AcceptStep(proposal), Response::Acceptance(_)) => {
                let StepHeader { slot, sequence, .. } = proposal.step.header;
                check_promise_durability(voter, (slot, sequence), disk, |stored| {
                    (stored.proposal.as_ref()).is_some_and(|stored| stored.epoch >= proposal.epoch)
                })
            }
            (Request::AdoptRecoveryVersion(proposal), Response::Recorded) => {
                let version = proposal.validate(&self.keys.cluster)?;
                self.fulfilled_preimages.extend(version.preimages);
                Ok(())
            }
            (_, Response::BallotEntry { entry, .. }) => {
                // Behind a network, the vote on the pending step can leave after the entry.
                let step_count = entry.statement.rank / 2;
                let sequence = step_count + u64::from(!self.are_byzantine_voters_colluding);
                let key = (voter, entry.statement.slot);
                self.ballot_sequences.entry(key).or_insert(sequence);
                Ok(())
            }
            (Request::CommitBallot(lock), Response::CloseVote(_)) => {
                let slot = lock.version.commitment.slot;
                self.ballot_preimages.extend(&lock.version.preimages);
                self.fulfilled_preimages.extend(&lock.version.preimages);
                let locks = read_votes(slot, disk)
                    .and_then(|votes| Some(votes.get_ballots()?.locks.clone()));
                Property::P3.require(
                    (locks.iter().flatten()).any(|stored| {
                        stored.version.get_number() == lock.version.get_number()
                            && stored.ballot >= lock.ballot
                    }),
                    format_args!(
                        "voter {voter} committed in a ballot of slot {slot} before its sync"
                    ),
                )
            }
            (Request::VoteClose(request), Response::CloseVote(_)) => {
                let CommitmentId { slot, number, .. } = request.commitment;
                let is_durable = matches!(read_votes(slot, disk), Some(votes) if votes.sign_watermark.is_some_and(|watermark| watermark <= number));
                Property::P3.require(
                    is_durable,
                    format_args!("voter {voter} voted to close slot {slot} before its sync"),
                )
            }
            _ => Ok(()),
        }
    }

    /// Checks a step that the client reports as done: a quorum with K devices has voted for it.
    pub fn check_done(&self, state: &SlotState) -> Result<(), Violation> {
        let (slot, sequence) = (state.slot, state.sequence);
        let certified = self
            .slots
            .get(&slot)
            .and_then(|history| history.certified.get(sequence as usize));
        let threshold = self.keys.cluster.threshold();
        let device_count = certified
            .filter(|(_, certified)| **certified == *state)
            .map_or(0, |(header, _)| {
                let ballot = &self.ballots[&self.keys.cluster.hash_statement(header)];
                ballot.range(..threshold.n()).count()
            });
        Property::P3.require(
            device_count >= threshold.k().into(),
            format_args!(
                "step {sequence} of slot {slot} is done without a quorum that has K devices"
            ),
        )
    }

    /// No sibling of a decided step is decided or certified.
    fn record_decision(&mut self, header: StepHeader) -> Result<(), Violation> {
        let StepHeader { slot, sequence, .. } = header;
        let decided = *self.decisions.entry((slot, sequence)).or_insert(header);
        let certified =
            (self.slots.get(&slot)).and_then(|history| history.certified.get(sequence as usize));
        Property::Agreement.require(
            decided == header && certified.is_none_or(|(certified, _)| *certified == header),
            format_args!("two steps {sequence} of slot {slot} are decided or certified"),
        )
    }

    fn count_vote(
        &mut self,
        voter: VoterIndex,
        signed: &SignedStep,
        vote: &StepVote,
    ) -> Result<(), Violation> {
        let header = signed.step.header;
        let StepHeader { slot, sequence, .. } = header;
        Property::Agreement.require(
            self.decisions.get(&(slot, sequence)) == Some(&header)
                || *self.locks.entry((voter, slot, sequence)).or_insert(header) == header
                || self.unreliable_voters.contains(&voter),
            format_args!("voter {voter} voted for two steps {sequence} of slot {slot}"),
        )?;
        let first_refused = self.ballot_sequences.get(&(voter, slot));
        Property::Agreement.require(
            first_refused.is_none_or(|first| sequence < *first)
                || self.unreliable_voters.contains(&voter),
            format_args!("voter {voter} voted for step {sequence} of slot {slot} in a ballot"),
        )?;
        let limits = &self.keys.cluster.manifest().settings.limits;
        self.urgent_heights
            .record_operations(&signed.step.operations, limits);
        let colluder_count = self.list_colluders().len();
        let ballot = self
            .ballots
            .entry(self.keys.cluster.hash_statement(&header))
            .or_default();
        if ballot.insert(voter, vote.clone()).is_none()
            && ballot.len() + colluder_count == self.keys.cluster.quorums().update
        {
            self.record_certificate(signed)?;
        }
        Ok(())
    }

    fn record_certificate(&mut self, signed: &SignedStep) -> Result<(), Violation> {
        let (header, operations) = (signed.step.header, &signed.step.operations);
        let StepHeader { slot, sequence, .. } = header;
        let history = self.slots.entry(slot).or_default();
        Property::Agreement.require(
            sequence == history.certified.len() as u64,
            format_args!(
                "step {sequence} of slot {slot} is certified after {} steps",
                history.certified.len()
            ),
        )?;
        for operation in operations {
            match operation {
                Operation::SignRemote { updates, .. } => {
                    self.fulfilled_preimages.extend(list_preimages(updates));
                }
                Operation::StoreLocalCommitment { updates, .. } => {
                    self.fulfilled_preimages.extend(list_preimages(updates));
                }
                Operation::Open(opening) => history.peer_points.push(opening.remote_point),
                Operation::Ready { remote_point } => history.peer_points.push(*remote_point),
                Operation::StoreRemoteSecret {
                    number,
                    secret,
                    next_point,
                    ..
                } => {
                    Property::P5.require(
                        Point::from_secret(&secret.0).ok().as_ref()
                            == history.peer_points.get(*number as usize),
                        format_args!("a wrong peer secret {number} of slot {slot} is certified"),
                    )?;
                    history.peer_points.push(*next_point);
                    history.secret_heights.insert(*number, self.height);
                }
                _ => {}
            }
        }
        // The header's digest authenticates the state, so this computation need not be trusted.
        let cluster = &self.keys.cluster;
        let parent = history
            .certified
            .last()
            .map(|(parent, state)| (&**state, parent.state));
        let transition = Transition::compute(
            cluster,
            &self.settings_versions[header.settings_version as usize],
            slot,
            parent,
            operations,
        )?;
        Property::Agreement.require(
            transition.header == header,
            format_args!("step {sequence} of slot {slot} has another parent"),
        )?;
        // Recorded first, or the final audit would report this step's revocation as uncertified.
        history.certified.push((header, transition.state.clone()));
        if (operations.iter()).any(|operation| matches!(operation, Operation::AdmitBudgets(_))) {
            self.check_budgets()?;
        }
        let has_new_point = sequence == 0 || transition.effects.revoked_number.is_some();
        (transition.state.points.last().filter(|_| has_new_point))
            .map_or(Ok(()), |point| self.check_point(slot, point))
    }
}

fn list_preimages<F>(updates: &[Update<F>]) -> impl Iterator<Item = [u8; 32]> {
    updates.iter().filter_map(|update| match update {
        Update::Fulfill { preimage, .. } => Some(*preimage),
        _ => None,
    })
}

fn read_record(key: RecordKey, disk: &Disk) -> Option<StoredRecord> {
    StoredRecord::decode(disk.records.get(&borsh::to_vec(&key).ok()?)?).ok()
}

fn read_votes(slot: Slot, disk: &Disk) -> Option<lnquorum_protocol::VoteRecord> {
    let mut keys = [RecordKey::Votes(slot), RecordKey::Certified(slot)].into_iter();
    keys.find_map(|key| read_record(key, disk)?.into_slot_parts().1)
}

/// A promise or an acceptance leaves only once a record that `is_sufficient`, or the certificate of
/// `sequence`, is on disk.
fn check_promise_durability(
    voter: VoterIndex,
    (slot, sequence): (Slot, u64),
    disk: &Disk,
    is_sufficient: impl Fn(&PromiseRecord) -> bool,
) -> Result<(), Violation> {
    let is_durable = match read_record(RecordKey::Promise(slot), disk) {
        Some(StoredRecord::Promise(_, stored)) if stored.sequence == sequence => {
            is_sufficient(&stored)
        }
        _ => {
            read_record(RecordKey::Step(slot, sequence.to_be_bytes()), disk).is_some()
                || has_stored_state(slot, sequence, disk)
        }
    };
    Property::P3.require(
        is_durable,
        format_args!(
            "voter {voter} promised or accepted at step {sequence} of slot {slot} before its sync"
        ),
    )
}

/// Tells whether `disk` has a state of `slot` at or after `sequence`.
fn has_stored_state(slot: Slot, sequence: u64, disk: &Disk) -> bool {
    read_record(RecordKey::Certified(slot), disk)
        .and_then(|record| record.into_slot_parts().0)
        .is_some_and(|certified| certified.state.sequence >= sequence)
}

/// A vote leaves only once its step, or a state that supersedes it, and the peer's secret are on disk.
fn check_durability(voter: VoterIndex, signed: &SignedStep, disk: &Disk) -> Result<(), Violation> {
    let header = signed.step.header;
    let StepHeader { slot, sequence, .. } = header;
    // Parsing the points of a record would cost more than the vote, so the bytes are searched.
    let encoded_header = borsh::to_vec(&header).unwrap_or_default();
    let has_step = |value: &Vec<u8>| {
        value
            .windows(encoded_header.len())
            .any(|window| window[0] == encoded_header[0] && window == encoded_header)
    };
    Property::P3.require(
        disk.records.values().rev().any(has_step) || has_stored_state(slot, sequence, disk),
        format_args!("voter {voter} voted for step {sequence} of slot {slot} before its sync"),
    )?;
    for operation in &signed.step.operations {
        if let Operation::StoreRemoteSecret { number, secret, .. } = operation {
            Property::P5.require(
                disk.history
                    .get(&(slot, *number))
                    .is_some_and(|entry| entry.secret == secret.0),
                format_args!(
                    "voter {voter} voted before peer secret {number} of slot {slot} was durable"
                ),
            )?;
        }
    }
    Ok(())
}
