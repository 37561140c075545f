//! Reports, and the catch-up of a voter that cannot know whether its disk is old.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lnquorum_crypto::hash_tagged;
use rand::CryptoRng;
use rayon::prelude::*;

use super::reported_votes::{ReportedVotes, SlotVotes};
use super::slot_record::{VoterSlot, omit_oversized_operations};
use super::{Context, InheritedRecords, Reply, Voter};
use crate::{
    AdminOperation, Approval, Attested, Cluster, InvalidRequest, PAGE_BYTES, REPORT_SLOT_COUNT,
    Refusal, Report, ReportRequest, Response, SignedStep, Slot, SlotReport, StepHeader, VoterIndex,
    count_encoded_bytes,
};

/// Reported slots that are worth a task of their own.
const SLOTS_PER_TASK: usize = 64;
/// Likewise for states that may have to be read from the disk.
const READS_PER_TASK: usize = 16;

/// The progress of the catch-up since the voter's start.
pub(super) struct Restart {
    pub challenge: [u8; 32],
    /// For each reporter, the start of its next page, or `None` after its last.
    next_slots: BTreeMap<VoterIndex, Option<Slot>>,
    votes: ReportedVotes,
    /// The slots that have or will get an entry in `votes`. Their states are not evicted.
    pub reported_slots: BTreeSet<Slot>,
    /// The latest page of each reporter that had an amendment which this voter could not apply.
    amendment_reports: BTreeMap<VoterIndex, Arc<Attested<Report>>>,
    /// Whether such a page had votes, which may be valid only under that amendment.
    has_unjudged_votes: bool,
    /// See [`Voter::inherit_records`].
    pub inherited: Arc<[InheritedRecords]>,
}

impl Restart {
    pub fn new(rng: &mut impl CryptoRng) -> Self {
        let mut challenge = [0; 32];
        rng.fill_bytes(&mut challenge);
        Self::from_challenge(challenge)
    }

    fn from_challenge(challenge: [u8; 32]) -> Self {
        Self {
            challenge,
            next_slots: BTreeMap::new(),
            votes: ReportedVotes::new(),
            reported_slots: BTreeSet::new(),
            amendment_reports: BTreeMap::new(),
            has_unjudged_votes: false,
            inherited: Arc::default(),
        }
    }

    /// After an amendment, asks for all reports again if one had votes that may depend on it.
    pub fn repeat_if_votes_are_unjudged(&mut self, cluster: &Cluster) {
        if self.has_unjudged_votes && self.is_starting(cluster) {
            *self = Self {
                inherited: self.inherited.clone(),
                ..Self::from_challenge(hash_tagged("lnquorum/next-challenge/v1", &self.challenge))
            };
        }
    }

    /// With this voter, the reporters must form a close quorum.
    pub fn is_starting(&self, cluster: &Cluster) -> bool {
        self.next_slots
            .values()
            .filter(|next_slot| next_slot.is_none())
            .count()
            + 1
            < cluster.quorums().close
    }

    pub fn list_reporters(&self) -> Vec<VoterIndex> {
        self.next_slots
            .iter()
            .filter(|(_, next_slot)| next_slot.is_none())
            .map(|(reporter, _)| *reporter)
            .collect()
    }

    fn get_next_slot(&self, reporter: VoterIndex) -> Option<Slot> {
        self.next_slots.get(&reporter).copied().unwrap_or(Some(0))
    }
}

impl SlotReport {
    fn has_votes(&self) -> bool {
        !self.pending.is_empty()
            || self.proposal.is_some()
            || self.close_request.is_some()
            || self.locks.is_some()
    }
}

impl VoterSlot {
    /// [`SlotReport::has_votes`], without building the report.
    fn has_reportable_votes(&self) -> bool {
        !self.votes.pending.is_empty()
            || self.get_proposal().is_some()
            || self.votes.close_request.is_some()
            || self.votes.get_ballot() > 0
    }

    fn build_report(&self, slot: Slot, known_step_count: u64) -> SlotReport {
        SlotReport {
            slot,
            certified: self
                .certified
                .clone()
                .filter(|_| self.count_steps() > known_step_count),
            pending: self.votes.pending.clone(),
            proposal: self.get_proposal().cloned(),
            close_request: self.votes.close_request.clone(),
            offer_statements: (self.votes.merged.iter())
                .flat_map(|merged| merged.offer_statements.clone())
                .collect(),
            locks: (self.votes.get_ballots())
                .filter(|ballots| ballots.ballot > 0)
                .map(|ballots| ballots.locks.clone()),
            ..SlotReport::default()
        }
    }
}

impl Voter {
    pub(super) fn read_record(&self, slot: Slot) -> Result<SlotReport, Refusal> {
        let (records, unknown) = (self.records.lock(), VoterSlot::default());
        let record = records.find_slot(slot).unwrap_or(&unknown);
        let is_archived = record.archived.is_some();
        let mut report = SlotReport {
            close_certificates: record.votes.close_certificates.clone(),
            amendments: (record.votes.pending.iter())
                .filter(|signed| signed.step.find_merged_hold().is_some())
                .filter_map(|signed| signed.step.header.settings_version.checked_sub(1))
                .filter_map(|version| {
                    records
                        .administration
                        .list_amendments(version)
                        .into_iter()
                        .next()
                })
                .collect(),
            recovery_proposal: (record.votes.iter_bound_versions())
                .max_by_key(|chosen| chosen.version.get_number())
                .map(|chosen| chosen.proposal.clone()),
            ..record.build_report(slot, 0)
        };
        drop(records);
        omit_oversized_operations(&mut report.pending);
        if is_archived {
            report.certified = Some(self.read_stored_state(slot)?);
        }
        Ok(report)
    }

    pub(super) fn read_pending_step(&self, header: &StepHeader) -> Option<Arc<SignedStep>> {
        let records = self.records.lock();
        let record = records.slots.get(&header.slot)?;
        record.votes.find_pending_step(header).cloned()
    }

    pub(super) fn build_report(&self, mut request: ReportRequest) -> Result<Reply, Refusal> {
        request.step_counts.truncate(REPORT_SLOT_COUNT as usize);
        let records = self.records.lock();
        let amendments = records
            .administration
            .list_amendments(request.settings_version);
        let (epoch, has_lost_state) = (records.epoch.clone(), records.has_lost_state);
        let (mut candidates, mut next_slot) = (Vec::new(), None);
        for (&slot, record) in records.slots.range(request.first_slot..) {
            let index = slot - request.first_slot;
            if index >= REPORT_SLOT_COUNT {
                next_slot = Some(slot);
                break;
            }
            let known_count = request
                .step_counts
                .get(index as usize)
                .map_or(0, |count| *count);
            let is_later = record.count_steps() > known_count;
            let (preimages, inbound_payments) = match request.has_lost_state {
                true => (
                    records.list_live_preimages(slot),
                    records.list_inbound_payments(slot),
                ),
                false => Default::default(),
            };
            if is_later
                || record.has_reportable_votes()
                || !(preimages.is_empty() && inbound_payments.is_empty())
            {
                let report = SlotReport {
                    preimages,
                    inbound_payments,
                    ..record.build_report(slot, known_count)
                };
                candidates.push((report, is_later));
            }
        }
        drop(records);

        let (mut slots, mut size_bytes) = (Vec::new(), 0);
        let complete_report = |(report, is_later): &mut (SlotReport, bool)| {
            if *is_later && report.certified.is_none() {
                report.certified = self.read_state_for_page(report.slot)?;
            }
            omit_oversized_operations(&mut report.pending);
            Ok((count_encoded_bytes(report), std::mem::take(report)))
        };
        'chunks: for chunk in candidates.chunks_mut(SLOTS_PER_TASK) {
            let reports = chunk
                .par_iter_mut()
                .with_min_len(READS_PER_TASK)
                .map(complete_report);
            for (report_bytes, report) in reports.collect::<Result<Vec<_>, Refusal>>()? {
                if size_bytes > PAGE_BYTES {
                    next_slot = Some(report.slot);
                    break 'chunks;
                }
                size_bytes += report_bytes;
                slots.push(report);
            }
        }
        let report = Report {
            request,
            amendments,
            epoch,
            has_lost_state,
            slots,
            next_slot,
        };
        Ok(Reply::from_vote(
            self.cluster.hash_statement(&report),
            |vote| {
                Response::Report(Arc::new(Attested {
                    statement: report,
                    vote,
                }))
            },
        ))
    }

    pub(super) fn build_report_request(&self, reporter: VoterIndex) -> Option<ReportRequest> {
        let records = self.records.lock();
        let restart = &records.restart;
        let first_slot = restart
            .get_next_slot(reporter)
            .filter(|_| restart.is_starting(&self.cluster) && reporter != self.index)?;
        let settings_version = records.administration.get_current_settings().version;
        Some(ReportRequest {
            challenge: restart.challenge,
            settings_version,
            first_slot,
            step_counts: records.list_step_counts(first_slot),
            has_lost_state: records.has_lost_state,
        })
    }

    pub(super) fn adopt_report(
        &self,
        attested: &Arc<Attested<Report>>,
        context: &Context,
    ) -> Result<Response, Refusal> {
        let (report, reporter) = (&attested.statement, attested.vote.voter);
        if !self.is_report_due(&report.request, reporter)? || report.has_lost_state {
            return Ok(Response::Recorded);
        }
        self.cluster.verify_attested(attested)?;
        self.adopt_reported_amendments(attested, context.now_s);
        if let Some(claim) = &report.epoch {
            self.adopt_epoch(claim)?;
        }
        let version = self.get_settings().version;
        let reported_version =
            u64::from(report.request.settings_version) + report.amendments.len() as u64;
        let has_unjudged_votes =
            reported_version > version.into() && report.slots.iter().any(SlotReport::has_votes);
        let votes: Vec<_> = report
            .slots
            .par_iter()
            .with_min_len(SLOTS_PER_TASK)
            .filter_map(|slot_report| self.adopt_slot_report(slot_report).transpose())
            .collect::<Result<_, _>>()?;
        if report.next_slot.is_none() {
            self.adopt_inherited_records()?;
        }

        let mut records = self.records.lock();
        let is_amended = records.administration.get_current_settings().version != version;
        let restart = &mut records.restart;
        if restart.challenge == report.request.challenge
            && !(has_unjudged_votes && is_amended)
            && restart.is_starting(&self.cluster)
            && restart.get_next_slot(reporter) == Some(report.request.first_slot)
        {
            restart.next_slots.insert(reporter, report.next_slot);
            restart.has_unjudged_votes |= has_unjudged_votes;
            for (slot, votes) in votes {
                restart
                    .votes
                    .entry(slot)
                    .or_default()
                    .insert(reporter, votes);
            }
            if !restart.is_starting(&self.cluster) {
                restart.amendment_reports.clear();
                restart.reported_slots.clear();
                let votes = std::mem::take(&mut restart.votes);
                records.adopt_reported_votes(&self.cluster, votes);
                records.clear_lost_state();
            }
        }
        Ok(Response::Recorded)
    }

    /// Applies the unexpired amendments of a report, and expired ones that K reporters have. An
    /// honest reporter can have one that never spread, so the rest of its report still counts.
    fn adopt_reported_amendments(&self, attested: &Arc<Attested<Report>>, now_s: u64) {
        let apply_amendment = |approval: &Arc<Approval>| {
            matches!(approval.proposal.admin_operation, AdminOperation::Amend(_))
                && self.apply_approval(approval, now_s).is_ok()
        };
        let amendments = &attested.statement.amendments;
        if amendments.iter().all(apply_amendment) {
            return;
        }
        let reports = {
            let reports = &mut self.records.lock().restart.amendment_reports;
            reports.insert(attested.vote.voter, attested.clone());
            Vec::from_iter(reports.values().cloned())
        };
        self.adopt_amendments(&reports, now_s);
        // Unexpired amendments can follow the adopted ones.
        amendments.iter().all(apply_amendment);
    }

    /// Tells whether `request` is for the reporter's next page. The coordinator could have changed
    /// it, so it must not claim a state that this voter lacks.
    fn is_report_due(
        &self,
        request: &ReportRequest,
        reporter: VoterIndex,
    ) -> Result<bool, Refusal> {
        let records = self.records.lock();
        let is_truthful = request.challenge == records.restart.challenge
            && reporter != self.index
            && (request.has_lost_state || !records.has_lost_state)
            && request.settings_version <= records.administration.get_current_settings().version
            && (request.first_slot..=Slot::MAX)
                .zip(&request.step_counts)
                .all(|(slot, &count)| count <= records.count_steps(slot));
        if !is_truthful {
            return Err(Refusal::Invalid(InvalidRequest::UnrequestedReport));
        }
        Ok(records.restart.is_starting(&self.cluster)
            && records.restart.get_next_slot(reporter) == Some(request.first_slot))
    }

    /// Adopts the certified state of `report`, and returns its valid votes.
    fn adopt_slot_report(&self, report: &SlotReport) -> Result<Option<(Slot, SlotVotes)>, Refusal> {
        if let Some(certified) = &report.certified
            && self.check_table_unsealed(&certified.state).is_ok()
        {
            self.adopt_state(certified.clone())?;
        }
        let has_items = report.has_votes()
            || !report.preimages.is_empty()
            || !report.inbound_payments.is_empty();
        let _held_state = has_items
            .then(|| self.restore_idle_state(report.slot))
            .transpose()?;
        self.records.lock().adopt_reported_preimages(report);
        let votes = self.validate_reported_votes(report);
        if votes.is_some() {
            (self.records.lock().restart.reported_slots).insert(report.slot);
        }
        Ok(votes.map(|votes| (report.slot, votes)))
    }
}
