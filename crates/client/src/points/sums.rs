//! The weighted sums of points that no update waits for. K devices compute them, and cache them for
//! their votes, so the node computes none.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use lnquorum_crypto::{DeviceSet, Point, PointId, TermList};
use lnquorum_protocol::{PointProposal, Request, Response, VoterIndex};
use tokio::time::timeout;

use crate::Client;
use crate::signing::signer_selection::compute_hedge_timeout;

/// The answers of K devices, or none if one was late.
#[derive(Default)]
pub(super) struct TermSums(Vec<(VoterIndex, Option<Vec<Point>>)>);

impl TermSums {
    /// Returns the sums if all K devices have sent the same. One of them is honest.
    pub fn find_unanimous(&self) -> Option<&[Point]> {
        let ((_, first), others) = self.0.split_first()?;
        first
            .as_deref()
            .filter(|_| others.iter().all(|(_, other)| other == first))
    }

    /// Lists the devices whose sums are not those of the `expected` points.
    pub fn list_culprits(&self, expected: &[PointProposal]) -> DeviceSet {
        let expected = expected.iter().map(|proposal| &proposal.point.point);
        let is_wrong = |sums: &Vec<Point>| sums.iter().ne(expected.clone());
        (self.0.iter())
            .filter_map(|(device, sums)| sums.as_ref().is_some_and(is_wrong).then_some(*device))
            .collect()
    }
}

impl Client {
    /// Asks K of `reporters` for the sums of `lists`.
    pub(super) async fn fetch_term_sums(
        &self,
        lists: &Arc<Vec<(PointId, TermList)>>,
        reporters: DeviceSet,
    ) -> TermSums {
        let excluded = self.list_devices().difference(reporters);
        let ranking = self.rank_devices();
        let rotation = (self.shared.point_fetcher.sum_rotation).fetch_add(1, Ordering::Relaxed);
        let Some(devices) = ranking.select_signers(self.get_signer_count(), excluded, rotation)
        else {
            return TermSums::default();
        };
        for (id, _) in lists.iter() {
            if let Some(entry) = self.shared.slots.find_entry(id.slot) {
                (entry.data.lock().points).set_summing_devices(id.number, devices);
            }
        }
        let hedge_timeout = compute_hedge_timeout(ranking.get_latency(devices), lists.len());
        let calls = devices.iter().map(async |device| {
            match self.call(device, Request::SumTerms(lists.clone())).await {
                Some(Response::TermSums(sums)) => (device, Some(sums)),
                _ => (device, None),
            }
        });
        TermSums((timeout(hedge_timeout, join_all(calls)).await).unwrap_or_default())
    }
}
