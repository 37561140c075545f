//! Reads the voters' records over their authenticated links, and summarizes them by channel.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::Transaction;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use lnquorum_channel::wire::ChannelId;
use lnquorum_client::{Client, ClientError};
use lnquorum_crypto::Digest;
use lnquorum_protocol::history::{
    HistoryRange, HistoryRequest, HistoryResponse, MAX_CHUNK_ENTRY_COUNT,
};
use lnquorum_protocol::{
    CertifiedState, Dormancy, Missing, REPORT_SLOT_COUNT, Refusal, ReportRequest, Request,
    Response, Slot, SlotReport, VoterIndex,
};
use rayon::prelude::*;

use super::ChannelRecord;
use lnquorum_testkit::peers::CommitmentSecrets;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_CONCURRENT_READ_COUNT: usize = 256;

/// Why the voters' records cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// The voter is unreachable; retry later.
    #[error("voter {0} is unreachable")]
    Unreachable(VoterIndex, #[source] ClientError),
    /// The voter refused, or sent something invalid.
    #[error("voter {0} did not return its records: {1}")]
    BadResponse(VoterIndex, String),
}

/// Reads records with an operator's key. It changes nothing on the voters.
pub struct RecordReader {
    client: Client,
}

/// What the checker knows about a channel from the other two records.
pub struct ChannelQuery<'a> {
    pub id: ChannelId,
    pub secrets: CommitmentSecrets,
    pub funding_spend: Option<&'a Transaction>,
}

/// How far one voter has caught up.
#[derive(Debug, Default, PartialEq)]
struct Progress {
    is_dormant: bool,
    is_voting: bool,
    step_count: u64,
    missing_secret_count: u64,
}

impl RecordReader {
    /// Wraps a client that has no log.
    pub fn new(client: Client) -> Self {
        client.disable_dormancy();
        Self { client }
    }

    /// Waits until no voter but a dormant one is starting, lagging or missing secrets, or until none has made
    /// progress for `idle_timeout`. Returns whether all have caught up.
    pub async fn wait_for_catch_up(&self, idle_timeout: Duration) -> Result<bool, RecordError> {
        let (mut previous, mut changed_at) = (Vec::new(), Instant::now());
        while changed_at.elapsed() < idle_timeout {
            let progress =
                try_join_all(self.list_voters().map(|voter| self.read_progress(voter))).await?;
            let progress = Vec::from_iter(progress.into_iter().filter(|voter| !voter.is_dormant));
            if progress.iter().all(|voter| {
                voter.is_voting
                    && voter.step_count == progress[0].step_count
                    && voter.missing_secret_count == 0
            }) {
                return Ok(true);
            }
            if progress != previous {
                (previous, changed_at) = (progress, Instant::now());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        tracing::warn!(progress = ?previous, "some voters have not caught up");
        Ok(false)
    }

    /// Counts the channels whose certified state on `voter` has the peer's `channel_ready`. No
    /// channel may have had an update.
    pub async fn count_ready_channels(&self, voter: VoterIndex) -> Result<usize, RecordError> {
        let (mut first_slot, mut ready_count) = (Some(0), 0);
        while let Some(slot) = first_slot {
            let (reports, has_more) = read_slots(self.client.clone(), voter, slot).await?;
            ready_count += (reports.iter())
                .filter_map(|report| report.certified.as_ref()?.state.channel.as_ref())
                .filter(|channel| channel.remote_points.len() == 2)
                .count();
            first_slot = has_more.then_some(slot + REPORT_SLOT_COUNT);
        }
        Ok(ready_count)
    }

    /// Returns the record of each of `queries`.
    pub async fn read_records(
        &self,
        queries: &[ChannelQuery<'_>],
    ) -> Result<Vec<Option<ChannelRecord>>, RecordError> {
        let indexes: HashMap<ChannelId, usize> = queries
            .iter()
            .enumerate()
            .map(|(index, query)| (query.id, index))
            .collect();
        let mut records = vec![None; queries.len()];
        let mut first_slot = Some(0);
        while let Some(slot) = first_slot {
            let reads = self
                .list_voters()
                .map(|voter| tokio::spawn(read_slots(self.client.clone(), voter, slot)));
            let mut reports: HashMap<Slot, Vec<(VoterIndex, SlotReport)>> = HashMap::new();
            first_slot = None;
            for (voter, result) in self.list_voters().zip(join_all(reads).await) {
                let (slots, has_more) = result
                    .map_err(|error| RecordError::BadResponse(voter, error.to_string()))??;
                first_slot = first_slot.or(has_more.then_some(slot + REPORT_SLOT_COUNT));
                for report in slots {
                    reports
                        .entry(report.slot)
                        .or_default()
                        .push((voter, report));
                }
            }
            let summaries: Vec<_> = (reports.par_iter())
                .filter_map(|(slot, reports)| {
                    Some((*slot, self.summarize_reports(reports, &indexes, queries)?))
                })
                .collect();
            let mut checks = stream::iter(summaries)
                .map(|(slot, (index, mut record))| async move {
                    self.compare_secrets(slot, &queries[index].secrets, &mut record)
                        .await?;
                    Ok((index, record))
                })
                .buffer_unordered(MAX_CONCURRENT_READ_COUNT);
            while let Some(result) = checks.next().await {
                let (index, record) = result?;
                records[index] = Some(record);
            }
        }
        Ok(records)
    }

    fn list_voters(&self) -> std::ops::Range<VoterIndex> {
        0..self.client.cluster().voters().len() as VoterIndex
    }

    async fn read_progress(&self, voter: VoterIndex) -> Result<Progress, RecordError> {
        let status = call_voter(&self.client, voter, Request::GetStatus).await?;
        let request = Request::History(HistoryRequest::GetProgress);
        Ok(
            match (status, call_voter(&self.client, voter, request).await?) {
                (
                    Response::Status(status),
                    Response::History(HistoryResponse::Progress(history)),
                ) => Progress {
                    is_dormant: status.dormancy != Dormancy::Disabled,
                    is_voting: status.reporters.is_none(),
                    step_count: status.step_count,
                    missing_secret_count: history.missing_count,
                },
                _ => Progress::default(),
            },
        )
    }

    /// Returns the index of the slot's channel in `queries`, and its record without the secrets.
    fn summarize_reports(
        &self,
        reports: &[(VoterIndex, SlotReport)],
        indexes: &HashMap<ChannelId, usize>,
        queries: &[ChannelQuery],
    ) -> Option<(usize, ChannelRecord)> {
        let cluster = self.client.cluster();
        let mut states: Vec<&Arc<CertifiedState>> = reports
            .iter()
            .filter_map(|(_, report)| report.certified.as_ref())
            .collect();
        let get_key = |certified: &CertifiedState| -> (u64, Digest) {
            (
                certified.certificate.header.sequence,
                certified.certificate.header.state,
            )
        };
        states.sort_by_key(|certified| get_key(certified));
        states.dedup_by_key(|certified| get_key(certified));
        states.retain(|certified| certified.verify(cluster).is_ok());
        let latest = states.last()?;
        let channel = latest.state.channel.as_ref()?;
        let index = *indexes.get(&ChannelId::from_funding_outpoint(
            &channel.parameters().funding_outpoint,
        ))?;
        let header = &latest.certificate.header;
        let has_latest = |report: &SlotReport| {
            report
                .certified
                .as_ref()
                .is_some_and(|certified| certified.state == latest.state)
                || report
                    .pending
                    .iter()
                    .any(|signed| signed.step.header == *header)
        };
        let content = latest.state.get_newest_local_commitment()?.content;
        let record = ChannelRecord {
            revoked_count: latest.state.revoked_count,
            peer_secret_count: channel.history.count,
            node_balance_msat: content.local_balance_msat,
            htlc_count: content.htlcs.len(),
            device_count: reports
                .iter()
                .filter(|(voter, report)| cluster.is_device(*voter) && has_latest(report))
                .count(),
            has_conflict: states
                .windows(2)
                .any(|pair| get_key(pair[0]).0 == get_key(pair[1]).0),
            spent_commitment_number: (queries[index].funding_spend)
                .and_then(|spend| channel.setup.context.extract_commitment_number(spend)),
            secret_holder_count: 0,
            wrong_secret_count: 0,
        };
        Some((index, record))
    }

    /// Compares the newest chunk of stored secrets with the peer's, on voters until K have it.
    async fn compare_secrets(
        &self,
        slot: Slot,
        secrets: &CommitmentSecrets,
        record: &mut ChannelRecord,
    ) -> Result<(), RecordError> {
        let threshold = usize::from(self.client.cluster().threshold().k());
        let end = record.peer_secret_count;
        let start = end.saturating_sub(MAX_CHUNK_ENTRY_COUNT as u64);
        let voter_count = self.list_voters().len() as u32;
        // The first voter rotates, so that every voter's disk is read.
        for voter in (0..voter_count).map(|offset| ((slot + offset) % voter_count) as VoterIndex) {
            let (mut range, mut is_correct) = (HistoryRange { start, end }, true);
            while range.end > start {
                let request = Request::History(HistoryRequest::ReadRange { slot, range });
                let chunk = match call_voter(&self.client, voter, request).await? {
                    Response::History(HistoryResponse::Chunk(chunk))
                        if !chunk.entries.is_empty() && chunk.get_range().end == range.end =>
                    {
                        chunk
                    }
                    _ => break,
                };
                range.end = chunk.get_range().start;
                is_correct &= (range.end..)
                    .zip(&chunk.entries)
                    .all(|(number, entry)| entry.secret == secrets.derive_secret(number));
            }
            record.wrong_secret_count += usize::from(!is_correct);
            record.secret_holder_count += usize::from(is_correct && range.end <= start);
            if record.secret_holder_count == threshold {
                break;
            }
        }
        Ok(())
    }
}

/// Returns the voter's records of [`REPORT_SLOT_COUNT`] slots, and whether it has later ones.
async fn read_slots(
    client: Client,
    voter: VoterIndex,
    first_slot: Slot,
) -> Result<(Vec<SlotReport>, bool), RecordError> {
    let end_slot = first_slot + REPORT_SLOT_COUNT;
    let (mut slots, mut next_slot) = (Vec::new(), Some(first_slot));
    while let Some(first_slot) = next_slot.filter(|slot| *slot < end_slot) {
        let request = ReportRequest {
            challenge: rand::random(),
            settings_version: 0,
            first_slot,
            step_counts: Vec::new(),
            has_lost_state: false,
        };
        let report = match call_voter(&client, voter, Request::GetReport(request)).await? {
            Response::Report(report) => report,
            // The voter has lost its state.
            Response::Refused(Refusal::NotYet(Missing::Reports)) => return Ok((slots, false)),
            other => return Err(RecordError::BadResponse(voter, format!("{other:?}"))),
        };
        let report = &report.statement;
        if report.next_slot.is_some_and(|slot| slot <= first_slot) {
            return Err(RecordError::BadResponse(
                voter,
                "next_slot does not advance".into(),
            ));
        }
        slots.extend(
            report
                .slots
                .iter()
                .filter(|report| report.slot < end_slot)
                .cloned(),
        );
        let has_later_slot = report
            .slots
            .last()
            .is_some_and(|report| report.slot >= end_slot);
        next_slot = if has_later_slot {
            Some(end_slot)
        } else {
            report.next_slot
        };
    }
    Ok((slots, next_slot.is_some()))
}

async fn call_voter(
    client: &Client,
    voter: VoterIndex,
    request: Request,
) -> Result<Response, RecordError> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        match client.request(voter, request.clone()).await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => {
                tokio::time::sleep(POLL_INTERVAL).await
            }
            result => return result.map_err(|error| RecordError::Unreachable(voter, error)),
        }
    }
}
