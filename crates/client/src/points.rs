//! Our per-commitment points: collecting term points, and fetching them ahead.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::{DeviceSet, TermList};
use lnquorum_protocol::{
    Attested, Cluster, CommitmentPoint, Operation, Phase, PointProposal, Request, Response, Slot,
    TermStatement, VoterIndex,
};
use tokio::time::Instant;

use crate::Client;
use crate::error::{ClientError, Result};
use crate::exchange::Exchange;
use crate::latency::add_tolerance;
use crate::slots::SlotEntry;

/// A channel is busy while its revocations are closer together than this.
const BUSY_INTERVAL: Duration = Duration::from_millis(500);

/// A step on a busy channel fetches this many points if fewer are left.
const BUSY_POINT_COUNT: u64 = 6;

/// A step on another channel tops its points up to this many. An HTLC takes two updates, which
/// can both finish before the slowest device has reported, so two must be left afterward.
const ACTIVE_POINT_COUNT: u64 = 3;

/// How often a fetch checks whether the devices that it waits for have been marked slow.
const SLOW_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// While some device is known to lie, a fetch waits this long for slow devices too: one of them
/// may be the only honest member of a group.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(2);

/// A device that responds at its usual latency, up to this one, is awaited as the second reporter
/// of a group even if it is marked slow. The mark is relative, so a distant device can have it.
const MAX_SECOND_REPORTER_LATENCY: Duration = Duration::from_secs(1);

/// The points that were fetched ahead for one slot.
#[derive(Default)]
pub(crate) struct PointQueue {
    /// With consecutive numbers.
    proposals: VecDeque<PointProposal>,
    last_revoked_at: Option<Instant>,
    is_busy: bool,
}

impl PointQueue {
    pub fn record_revocation(&mut self) {
        let previous = self.last_revoked_at.replace(Instant::now());
        self.is_busy = previous.is_some_and(|previous| previous.elapsed() < BUSY_INTERVAL);
    }

    pub fn extend(&mut self, proposals: Vec<PointProposal>) {
        self.proposals.reserve_exact(proposals.len());
        self.proposals.extend(proposals);
    }

    fn find_proposal(&self, number: u64) -> Option<PointProposal> {
        self.proposals
            .iter()
            .find(|proposal| proposal.point.number == number)
            .cloned()
    }

    /// Drops the points below `next_number`, and returns the numbers to fetch, if any.
    fn plan_fetch(&mut self, next_number: u64) -> Option<Range<u64>> {
        self.proposals
            .retain(|proposal| proposal.point.number >= next_number);
        let first = self
            .proposals
            .back()
            .map_or(next_number, |last| last.point.number + 1);
        let (min_count, end) = if self.is_busy {
            (BUSY_POINT_COUNT, first + BUSY_POINT_COUNT)
        } else {
            (ACTIVE_POINT_COUNT, next_number + ACTIVE_POINT_COUNT)
        };
        (first < next_number + min_count).then_some(first..end)
    }
}

/// The statements of the devices on consecutive points of one slot.
struct TermCollector {
    slot: Slot,
    numbers: Range<u64>,
    reports: Vec<(VoterIndex, Vec<Attested<TermStatement>>)>,
}

impl TermCollector {
    /// Returns whether `statements` have the expected form. The link authenticates them, so their
    /// signatures matter only in a dispute.
    fn add_report(
        &mut self,
        cluster: &Cluster,
        device: VoterIndex,
        statements: Vec<Attested<TermStatement>>,
    ) -> bool {
        let is_valid = statements
            .iter()
            .map(|attested| attested.statement.number)
            .eq(self.numbers.clone())
            && statements.iter().all(|Attested { statement, vote }| {
                vote.voter == device
                    && statement.slot == self.slot
                    && statement.points.validate(cluster.threshold()).is_ok()
            });
        if is_valid {
            self.reports.push((device, statements));
        }
        is_valid
    }

    fn list_reporters(&self) -> DeviceSet {
        self.reports.iter().map(|(device, _)| *device).collect()
    }

    fn iter_statements(
        &self,
        index: usize,
    ) -> impl Iterator<Item = &Attested<TermStatement>> + Clone {
        self.reports
            .iter()
            .map(move |(_, statements)| &statements[index])
    }

    /// Returns the pairs of devices that disagree on a term.
    fn list_disputes(&self, cluster: &Cluster) -> Vec<(VoterIndex, VoterIndex)> {
        let mut disputes = Vec::new();
        for index in 0..self.numbers.clone().count() {
            let mut first_points = vec![None; cluster.threshold().group_count()];
            for Attested { statement, vote } in self.iter_statements(index) {
                for (group_index, point) in statement
                    .points
                    .iter_points(cluster.threshold(), vote.voter)
                {
                    let (first_device, first_point) =
                        *first_points[group_index].get_or_insert((vote.voter, point));
                    if first_point != point {
                        disputes.push((first_device, vote.voter));
                    }
                }
            }
        }
        disputes
    }

    /// Removes the reports with an invalid signature, and returns their devices.
    fn remove_unsigned_reports(&mut self, cluster: &Cluster) -> DeviceSet {
        let unsigned = self.reports.extract_if(.., |(_, statements)| {
            statements
                .iter()
                .any(|attested| cluster.verify_attested(attested).is_err())
        });
        unsigned.map(|(device, _)| device).collect()
    }

    fn build_proposals(&self, cluster: &Cluster) -> Result<Vec<PointProposal>> {
        let build_proposal = |(index, number)| {
            let statements = self.iter_statements(index);
            let reports = statements
                .clone()
                .map(|attested| (attested.vote.voter, &attested.statement.points));
            let terms = TermList::from_reports(cluster.threshold(), reports)?;
            let point = terms.compute_point(self.slot, number)?;
            let is_disputed = terms.iter_disputed_groups().next().is_some();
            Ok(PointProposal {
                point: Arc::new(CommitmentPoint {
                    number,
                    terms,
                    point,
                }),
                disputes: statements.filter(|_| is_disputed).cloned().collect(),
            })
        };
        self.numbers
            .clone()
            .enumerate()
            .map(build_proposal)
            .collect()
    }
}

impl Client {
    /// Returns the `RevokeLocal` for the oldest unrevoked commitment in the certified state.
    pub async fn prepare_revocation(&self, slot: Slot) -> Result<Operation> {
        let number = self.require_state(slot)?.revoked_count;
        let entry = self.require_entry(slot)?;
        let find_operation = || {
            let next_point = entry.data.lock().points.find_proposal(number + 2)?;
            Some(Operation::RevokeLocal { number, next_point })
        };
        if let Some(operation) = find_operation() {
            return Ok(operation);
        }
        self.check_availability()?;
        let _point_guard = entry.point_lock.lock().await;
        if find_operation().is_none() {
            self.refill_points(&entry).await?;
        }
        find_operation().ok_or(ClientError::Superseded)
    }

    /// Fetches the next points of a ready channel in the background, if they are running out.
    pub(crate) fn prefetch_points(&self, slot: Slot) {
        if let Some(entry) = self.shared.slots.find_entry(slot)
            && plan_fetch(&entry).is_some()
            && let Ok(point_guard) = entry.point_lock.clone().try_lock_owned()
        {
            self.spawn(async move |client| {
                if let Err(error) = client.refill_points(&entry).await {
                    tracing::debug!(slot, "cannot fetch term points ahead: {error}");
                }
                drop(point_guard);
            });
        }
    }

    /// Collects our points `numbers` of `slot`. It waits for every device that is not marked slow
    /// or down, because a wrong term is found only by another member of its group.
    pub(crate) async fn fetch_points(
        &self,
        slot: Slot,
        numbers: Range<u64>,
    ) -> Result<Vec<PointProposal>> {
        let (cluster, signer_count) = (self.cluster(), self.get_signer_count());
        let count = (numbers.end - numbers.start) as u8;
        let request = Request::GetTermPoints {
            slot,
            first_number: numbers.start,
            count,
        };
        let mut exchange = Exchange::start(self, self.list_devices(), request);
        let mut collector = TermCollector {
            slot,
            numbers,
            reports: Vec::new(),
        };
        let mut awaited = self.list_devices();
        let (started_at, deadline) = (Instant::now(), self.compute_deadline());
        loop {
            // Any K devices cover every group.
            let received = if collector.reports.len() < signer_count {
                Some(
                    exchange
                        .require_response(deadline, "term points of K devices")
                        .await?,
                )
            } else if self.is_awaiting_responsive_device(&exchange, awaited)
                || (started_at.elapsed() < SUSPICION_TIMEOUT
                    && (self.is_awaiting_second_reporter(awaited, &collector)
                        || self.is_awaiting_cross_check(&exchange, awaited, &collector)))
            {
                exchange.receive(Instant::now() + SLOW_CHECK_INTERVAL).await
            } else {
                let disputes = collector.list_disputes(cluster);
                let unsigned = if disputes.is_empty() {
                    DeviceSet::EMPTY
                } else {
                    collector.remove_unsigned_reports(cluster)
                };
                if unsigned.is_empty() {
                    disputes.into_iter().for_each(|(first, second)| {
                        self.report_dispute(first, second, "a term point")
                    });
                    return self
                        .compute(4 * usize::from(count), move |client| {
                            collector.build_proposals(client.cluster())
                        })
                        .await;
                }
                unsigned.iter().for_each(|device| {
                    self.report_fault(device, "invalid signature on term points")
                });
                None
            };
            if let Some((device, response)) = received {
                awaited.remove(device);
                if let Response::TermPoints(statements) = response
                    && !collector.add_report(cluster, device, statements)
                {
                    self.report_fault(device, "malformed term points");
                }
                if !collector.list_reporters().contains(device) {
                    exchange.schedule_retry(device);
                }
            }
        }
    }

    /// Tells whether one of `awaited` has the request, and is not marked slow or down.
    fn is_awaiting_responsive_device(&self, exchange: &Exchange, awaited: DeviceSet) -> bool {
        let responsive = self.rank_devices().list_responsive(self.get_signer_count());
        awaited
            .iter()
            .any(|device| responsive.contains(device) && !exchange.has_failed(device))
    }

    /// Tells whether two devices are absent, so that one liar can be the only reporter of a group,
    /// and one of `awaited` is about to report.
    fn is_awaiting_second_reporter(&self, awaited: DeviceSet, collector: &TermCollector) -> bool {
        let threshold = self.cluster().threshold();
        let is_about_to_report = |device| {
            let now = Instant::now();
            let link = self.lock_link(device);
            link.is_signing()
                && link.latency.estimate_latency(now) < MAX_SECOND_REPORTER_LATENCY
                && link.get_silence(now) <= add_tolerance(link.latency.get_average())
        };
        collector.reports.len() < usize::from((threshold.k() + 1).min(threshold.n() - 1))
            && awaited.iter().any(is_about_to_report)
    }

    /// Tells whether there is evidence of a liar, and one of `awaited` may still report.
    fn is_awaiting_cross_check(
        &self,
        exchange: &Exchange,
        awaited: DeviceSet,
        collector: &TermCollector,
    ) -> bool {
        awaited
            .iter()
            .any(|device| !exchange.has_failed(device) && self.is_responding(device))
            && (self.has_suspect_device() || !collector.list_disputes(self.cluster()).is_empty())
    }

    /// The caller holds the slot's point lock.
    async fn refill_points(&self, entry: &SlotEntry) -> Result<()> {
        if let Some((slot, numbers)) = plan_fetch(entry) {
            let proposals = self.fetch_points(slot, numbers).await?;
            entry.data.lock().points.extend(proposals);
        }
        Ok(())
    }
}

fn plan_fetch(entry: &SlotEntry) -> Option<(Slot, Range<u64>)> {
    let mut data = entry.data.lock();
    let state = &data.certified.as_ref()?.state;
    state
        .channel
        .as_ref()
        .filter(|channel| channel.phase == Phase::Ready)?;
    let (slot, next_number) = (state.slot, state.revoked_count + 2);
    Some((slot, data.points.plan_fetch(next_number)?))
}
