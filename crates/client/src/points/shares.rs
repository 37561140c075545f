//! Fetching a batch of share points and their endorsements, in two rounds with 2K-1 devices.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_crypto::{DeviceSet, PointId, ShareBatch};
use lnquorum_protocol::{PointProposal, Request, Response, VoterIndex};
use tokio::time::Instant;

use super::SLOW_CHECK_INTERVAL;
use crate::Client;
use crate::exchange::Exchange;

/// How long only weighted terms are used after an invalid response. Share points cannot tell which
/// device lied, so they are tried again with the same devices.
const SUSPENSION_PERIOD: Duration = Duration::from_secs(60);

impl Client {
    /// Returns the points `ids` with Shamir sharings, or `None` once that takes a slow or absent
    /// device, or one has lied.
    pub(super) async fn fetch_share_points(&self, ids: &[PointId]) -> Option<Vec<PointProposal>> {
        let suspended_until = *self.shared.point_fetcher.shares_suspended_until.lock();
        if !self.shared.options.share_points
            || suspended_until.is_some_and(|until| Instant::now() < until)
        {
            return None;
        }
        let (threshold, ids) = (self.cluster().threshold(), Arc::new(ids.to_vec()));
        // An absent device's points must be interpolated, which costs more than its report.
        let request = Request::GetSharePoints(ids.clone());
        let parse_report = |response| match response {
            Response::SharePoints(report) => Some(report),
            _ => None,
        };
        let reports = self
            .collect_responses(request, threshold.n().into(), parse_report)
            .await?;
        let interpolation_count = ids.len() * (usize::from(threshold.n()) - reports.len());
        let batch = self.compute(2 * interpolation_count, move |_| {
            ShareBatch::from_reports(threshold, Arc::unwrap_or_clone(ids), reports)
        });
        let batch = Arc::new(self.suspend_shares_on_error(batch.await)?);

        let request = Request::EndorsePoints(batch.clone());
        let parse_shares = |response| match response {
            Response::Endorsements(shares) => Some(shares),
            _ => None,
        };
        let shares = self
            .collect_responses(request, threshold.honest_majority_count(), parse_shares)
            .await?;
        let proposals = self.compute(batch.ids.len() / 4, move |_| {
            PointProposal::from_share_batch(threshold, &batch, &shares)
        });
        self.suspend_shares_on_error(proposals.await)
    }

    /// Sends `request` to the devices that are not marked slow or down, and waits for up to
    /// `max_count` responses. Returns `None` as soon as fewer than 2K-1 are possible.
    async fn collect_responses<T>(
        &self,
        request: Request,
        max_count: usize,
        parse_response: impl Fn(Response) -> Option<T>,
    ) -> Option<Vec<(VoterIndex, T)>> {
        let min_count = self.cluster().threshold().honest_majority_count();
        let mut awaited = self.list_responsive_devices();
        if awaited.len() < min_count {
            return None;
        }
        let mut exchange = Exchange::start(self, awaited, request);
        let mut responses = Vec::new();
        while responses.len() < max_count && !awaited.is_empty() {
            let check_at = Instant::now() + SLOW_CHECK_INTERVAL;
            let received = tokio::time::timeout_at(check_at, exchange.receive_without_retry());
            match received.await {
                Ok((device, response)) => {
                    awaited.remove(device);
                    if let Some(response) = response {
                        let parsed = parse_response(response).ok_or_else(|| {
                            format!("device {device} refused or sent an invalid response")
                        });
                        responses.push((device, self.suspend_shares_on_error(parsed)?));
                    }
                }
                Err(_) => {
                    let responsive = self.list_responsive_devices();
                    awaited = DeviceSet(awaited.0 & responsive.0);
                }
            }
            if responses.len() + awaited.len() < min_count {
                return None;
            }
        }
        Some(responses)
    }

    fn suspend_shares_on_error<T>(&self, result: Result<T, impl Display>) -> Option<T> {
        let suspend_shares = |error| {
            let now = Instant::now();
            let mut suspended_until = self.shared.point_fetcher.shares_suspended_until.lock();
            if suspended_until.is_none_or(|until| until <= now) {
                *suspended_until = Some(now + SUSPENSION_PERIOD);
                tracing::warn!("using weighted terms for {SUSPENSION_PERIOD:?}: {error}");
            }
        };
        result.map_err(suspend_shares).ok()
    }
}
