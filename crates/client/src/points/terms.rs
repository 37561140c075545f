//! Fetching a batch of weighted terms, in one round with at least K devices.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::{DeviceSet, Point, PointId, TermList};
use lnquorum_protocol::{
    Attested, Cluster, PointProposal, Request, Response, TermStatement, VoterIndex,
};
use tokio::time::Instant;

use super::sums::TermSums;
use crate::Client;
use crate::error::{ClientError, Result};
use crate::links::exchange::Exchange;
use crate::links::latency::add_tolerance;

/// How often a fetch checks whether the devices that it waits for have been marked slow.
const SLOW_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// While some device is known to lie, a fetch waits this long for slow devices too: one of them
/// may be the only honest member of a group.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(2);

/// A device that responds at its usual latency, up to this one, is awaited as the second reporter
/// of a group even if it is marked slow. The mark is relative, so a distant device can have it.
const MAX_SECOND_REPORTER_LATENCY: Duration = Duration::from_secs(1);

/// The statements of the devices on a batch of points.
struct TermCollector {
    ids: Arc<Vec<PointId>>,
    reports: Vec<(VoterIndex, Vec<Attested<TermStatement>>)>,
    /// The first reporter of each term and its point, by the index in `ids` and then by group.
    first_points: Vec<Option<(VoterIndex, Point)>>,
    /// The pairs of devices that disagree on a term.
    disputes: Vec<(VoterIndex, VoterIndex)>,
}

impl TermCollector {
    fn new(ids: Arc<Vec<PointId>>) -> Self {
        Self {
            ids,
            reports: Vec::new(),
            first_points: Vec::new(),
            disputes: Vec::new(),
        }
    }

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
            .map(|attested| attested.statement.get_id())
            .eq(self.ids.iter().copied())
            && statements.iter().all(|Attested { statement, vote }| {
                vote.voter == device && statement.points.validate(cluster.threshold()).is_ok()
            });
        if is_valid {
            self.insert_report(cluster, device, statements);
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

    /// Adds the well-formed `statements` of `device`, and its disputes with the earlier reporters.
    fn insert_report(
        &mut self,
        cluster: &Cluster,
        device: VoterIndex,
        statements: Vec<Attested<TermStatement>>,
    ) {
        let group_count = cluster.threshold().group_count();
        self.first_points.resize(self.ids.len() * group_count, None);
        for (attested, first_points) in statements
            .iter()
            .zip(self.first_points.chunks_mut(group_count))
        {
            let points = (attested.statement.points).iter_points(cluster.threshold(), device);
            for (group_index, point) in points {
                match first_points[group_index] {
                    None => first_points[group_index] = Some((device, point)),
                    Some((first_device, first_point)) if first_point != point => {
                        self.disputes.push((first_device, device))
                    }
                    Some(_) => {}
                }
            }
        }
        self.reports.push((device, statements));
    }

    /// Removes the reports with an invalid signature, and returns their devices.
    fn remove_unsigned_reports(&mut self, cluster: &Cluster) -> DeviceSet {
        let mut unsigned = DeviceSet::EMPTY;
        for (device, statements) in mem::replace(self, Self::new(self.ids.clone())).reports {
            if (statements.iter()).all(|attested| cluster.verify_attested(attested).is_ok()) {
                self.insert_report(cluster, device, statements);
            } else {
                unsigned.insert(device);
            }
        }
        unsigned
    }

    fn build_lists(&self, cluster: &Cluster) -> Result<Vec<(PointId, TermList)>> {
        let build_list = |(index, id): (usize, &PointId)| {
            let reports = (self.iter_statements(index))
                .map(|attested| (attested.vote.voter, &attested.statement.points));
            Ok((*id, TermList::from_reports(cluster.threshold(), reports)?))
        };
        self.ids.iter().enumerate().map(build_list).collect()
    }

    fn build_proposals(&self, cluster: &Cluster) -> Result<Vec<PointProposal>> {
        let build_proposal = |(index, id): (usize, &PointId)| {
            let statements = self.iter_statements(index);
            Ok(PointProposal::from_term_statements(
                cluster.threshold(),
                *id,
                statements,
            )?)
        };
        self.ids.iter().enumerate().map(build_proposal).collect()
    }
}

impl Client {
    /// Collects our points `ids`. It waits for every device that is not marked slow
    /// or down, because a wrong term is found only by another member of its group. Also returns the
    /// absent devices that could dispute a term.
    pub(super) async fn fetch_term_points(
        &self,
        ids: Arc<Vec<PointId>>,
        is_urgent: bool,
    ) -> Result<(Vec<PointProposal>, DeviceSet)> {
        let (cluster, signer_count) = (self.cluster(), self.get_signer_count());
        let request = Request::GetTermPoints(ids.clone());
        let responsive = self.list_responsive_devices();
        let mut exchange = Exchange::start(self, responsive, request);
        // The report of a slow device is normally too late to be used, so it is asked only on demand.
        let mut unasked = self.list_devices().difference(responsive);
        let mut collector = TermCollector::new(ids);
        let (mut awaited, mut absent) = (self.list_devices(), DeviceSet::EMPTY);
        let (started_at, deadline) = (Instant::now(), self.compute_deadline());
        loop {
            self.add_absent_devices(&mut absent);
            if !unasked.is_empty()
                && self.needs_slow_devices(&exchange, awaited.difference(unasked), &collector)
            {
                mem::take(&mut unasked)
                    .iter()
                    .for_each(|device| exchange.send(device));
            }
            // Any K devices cover every group.
            let is_covered =
                collector.reports.len() >= signer_count && self.has_agreeing_reporters(&collector);
            if !is_covered && Instant::now() >= deadline {
                return Err(ClientError::from_unavailable(
                    "timed out waiting for term points of K devices that agree",
                ));
            }
            let received = if !is_covered
                || self.is_awaiting_responsive_device(&exchange, awaited.difference(unasked))
                || (started_at.elapsed() < SUSPICION_TIMEOUT
                    && (self.is_awaiting_second_reporter(awaited, &collector)
                        || self.is_awaiting_cross_check(&exchange, awaited, &collector)))
            {
                exchange.receive(Instant::now() + SLOW_CHECK_INTERVAL).await
            } else {
                let disputes = collector.disputes.clone();
                let unsigned = if disputes.is_empty() {
                    DeviceSet::EMPTY
                } else {
                    collector.remove_unsigned_reports(cluster)
                };
                if unsigned.is_empty() {
                    let is_delegated = !is_urgent && disputes.is_empty();
                    disputes.into_iter().for_each(|(first, second)| {
                        self.report_dispute(first, second, "a term point")
                    });
                    let absent = self.list_missing_reporters(collector.list_reporters(), absent);
                    return Ok((self.sum_terms(collector, is_delegated).await?, absent));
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

    /// Tells whether K reporters have no dispute with each other, in this batch or earlier, as any K
    /// honest ones. Otherwise a byzantine device can be the only reporter of a group.
    fn has_agreeing_reporters(&self, collector: &TermCollector) -> bool {
        let reporters = collector.list_reporters();
        let mut disputes = BTreeSet::from_iter(collector.disputes.iter().copied());
        for device in reporters.iter() {
            let disputed_by = self.lock_link(device).faults.disputed_by;
            disputes.extend(disputed_by.iter().map(|other| (device, other)));
        }
        has_undisputed_subset(reporters, self.get_signer_count(), &disputes)
    }

    /// Sums the reported terms. If `is_delegated`, the node does so only if K devices give no
    /// unanimous answer.
    async fn sum_terms(
        &self,
        collector: TermCollector,
        is_delegated: bool,
    ) -> Result<Vec<PointProposal>> {
        let mut answers = TermSums::default();
        if is_delegated {
            let lists = Arc::new(collector.build_lists(self.cluster())?);
            answers = self
                .fetch_term_sums(&lists, collector.list_reporters())
                .await;
            if let Some(sums) = answers.find_unanimous() {
                let proposals =
                    (Arc::unwrap_or_clone(lists).into_iter().zip(sums)).map(|((id, list), sum)| {
                        PointProposal::new_weighted(id.number, list, *sum, Vec::new())
                    });
                return Ok(proposals.collect());
            }
        }
        let proposals = self.compute(4 * collector.ids.len(), move |client| {
            collector.build_proposals(client.cluster())
        });
        let proposals = proposals.await?;
        for device in answers.list_culprits(&proposals).iter() {
            self.report_fault(device, "a wrong sum of term points");
        }
        Ok(proposals)
    }

    /// Returns the devices that are not marked slow or down.
    pub(super) fn list_responsive_devices(&self) -> DeviceSet {
        self.rank_devices().list_responsive(self.get_signer_count())
    }

    /// Tells whether one of `awaited` has the request, and is not marked slow or down.
    fn is_awaiting_responsive_device(&self, exchange: &Exchange, awaited: DeviceSet) -> bool {
        self.count_expected_reports(exchange, awaited) > 0
    }

    fn count_expected_reports(&self, exchange: &Exchange, awaited: DeviceSet) -> usize {
        let responsive = self.list_responsive_devices();
        let is_expected =
            |device: &u8| responsive.contains(*device) && !exchange.has_failed(*device);
        awaited.iter().filter(is_expected).count()
    }

    /// Tells whether the responsive devices may leave a byzantine voter as the only reporter of a group.
    fn needs_slow_devices(
        &self,
        exchange: &Exchange,
        awaited: DeviceSet,
        collector: &TermCollector,
    ) -> bool {
        collector.reports.len() + self.count_expected_reports(exchange, awaited)
            < self.get_preferred_reporter_count()
            || self.is_byzantine_voter_suspected(collector)
    }

    /// Returns K+1, with which each group has two reporters, unless that takes all N devices.
    fn get_preferred_reporter_count(&self) -> usize {
        let threshold = self.cluster().threshold();
        (threshold.k() + 1).min(threshold.n() - 1).into()
    }

    fn is_byzantine_voter_suspected(&self, collector: &TermCollector) -> bool {
        self.has_suspect_device() || !collector.disputes.is_empty()
    }

    /// Tells whether two devices are absent, so that one byzantine voter can be the only reporter of a group,
    /// and one of `awaited` is about to report.
    fn is_awaiting_second_reporter(&self, awaited: DeviceSet, collector: &TermCollector) -> bool {
        let is_about_to_report = |device| {
            let now = Instant::now();
            let link = self.lock_link(device);
            link.is_signing()
                && link.latency.estimate_latency(now) < MAX_SECOND_REPORTER_LATENCY
                && link.get_silence(now) <= add_tolerance(link.latency.get_average())
        };
        collector.reports.len() < self.get_preferred_reporter_count()
            && awaited.iter().any(is_about_to_report)
    }

    /// Tells whether there is evidence of a byzantine voter, and one of `awaited` may still report.
    fn is_awaiting_cross_check(
        &self,
        exchange: &Exchange,
        awaited: DeviceSet,
        collector: &TermCollector,
    ) -> bool {
        awaited
            .iter()
            .any(|device| !exchange.has_failed(device) && self.is_responding(device))
            && self.is_byzantine_voter_suspected(collector)
    }
}

/// Tells whether `device_count` of `devices` include no pair of `disputes`.
fn has_undisputed_subset(
    devices: DeviceSet,
    device_count: usize,
    disputes: &BTreeSet<(VoterIndex, VoterIndex)>,
) -> bool {
    let dispute = (disputes.iter())
        .find(|(first, second)| devices.contains(*first) && devices.contains(*second));
    devices.len() >= device_count
        && dispute.is_none_or(|&(first, second)| {
            [first, second].into_iter().any(|excluded| {
                let others = devices.difference(DeviceSet::from_iter([excluded]));
                has_undisputed_subset(others, device_count, disputes)
            })
        })
}
