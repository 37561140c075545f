//! The pending merged steps of a surviving voter that is not frozen for this recovery.

use std::time::Duration;

use lnquorum_console::{REQUEST_TIMEOUT, compute_transfer_timeout};
use lnquorum_protocol::{
    PAGE_BYTES, REPORT_SLOT_COUNT, ReportRequest, Request, Response, SlotReport, VoterIndex,
    count_encoded_bytes,
};
use tokio::time::{Instant, timeout_at};

use super::Recovery;
use crate::{AdminError, Operator, build_response_error};

/// The time for the round trip that reads one record.
const RECORD_TIMEOUT: Duration = Duration::from_secs(1);

impl Recovery {
    /// Adds the valid holds of `voter` on the latest certified states to the plan's candidates.
    pub(super) async fn import_pending_holds(
        &mut self,
        source: &Operator,
        voter: VoterIndex,
    ) -> Result<(), AdminError> {
        let mut link = source.connect_voter(voter).await?;
        let find_parent = |report: &SlotReport| {
            let index = (self
                .records
                .binary_search_by_key(&report.slot, |record| record.slot))
            .ok()?;
            Some((index, self.records[index].certified.clone()?))
        };
        let (cluster, mut valid_reports) = (self.client.cluster(), Vec::new());
        let result = read_pending_holds(
            async |request| link.send_request(request).await,
            |report| {
                find_parent(report)
                    .is_some_and(|(_, parent)| !report.list_holds(&parent).is_empty())
            },
            |report| {
                let parent = find_parent(report).filter(|(_, parent)| {
                    (report.list_holds(parent).iter())
                        .any(|hold| hold.validate(cluster, parent).is_ok())
                });
                let is_valid = parent.is_some();
                valid_reports.extend(parent.map(|parent| (parent, report.clone())));
                is_valid
            },
        )
        .await;
        for ((index, parent), report) in valid_reports {
            self.records[index]
                .candidates
                .add_holds(cluster, &parent, &report);
        }
        result
    }
}

/// Passes the record of each reported slot that `has_hold` to `add_record`, which returns whether it
/// is valid. Only valid records extend the deadline, once a slot, so a voter cannot delay a recovery
/// with endless pages.
async fn read_pending_holds(
    mut send_request: impl AsyncFnMut(Request) -> Result<Response, AdminError>,
    has_hold: impl Fn(&SlotReport) -> bool,
    mut add_record: impl FnMut(&SlotReport) -> bool,
) -> Result<(), AdminError> {
    let mut send_until = async |deadline, request| {
        (timeout_at(deadline, send_request(request)).await)
            .map_err(|error| AdminError::NoResponse(error.to_string()))?
    };
    let mut deadline = Instant::now() + REQUEST_TIMEOUT + compute_transfer_timeout(PAGE_BYTES);
    let (mut next_slot, mut highest_slot) = (Some(0), None);
    while let Some(first_slot) = next_slot {
        // The highest counts and version leave out all certified states and amendments.
        let request = ReportRequest {
            first_slot,
            step_counts: vec![u64::MAX; REPORT_SLOT_COUNT as usize],
            ..ReportRequest::for_amendments(u32::MAX)
        };
        let Response::Report(report) = send_until(deadline, Request::GetReport(request)).await?
        else {
            return Err(build_response_error("Report"));
        };
        for listed in &report.statement.slots {
            if Some(listed.slot) <= highest_slot || !has_hold(listed) {
                continue;
            }
            highest_slot = Some(listed.slot);
            // Only the record of a single slot has all that a hold needs.
            let Response::Record(record) =
                send_until(deadline, Request::GetRecord(listed.slot)).await?
            else {
                return Err(build_response_error("Record"));
            };
            if record.slot == listed.slot && add_record(&record) {
                // The page and the record each have the pending step.
                deadline +=
                    RECORD_TIMEOUT + compute_transfer_timeout(2 * count_encoded_bytes(&record));
            }
        }
        next_slot = report.statement.next_slot.filter(|slot| *slot > first_slot);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lnquorum_crypto::IdentityKey;
    use lnquorum_protocol::{Attested, Report, Vote};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn endless_pages_of_a_source_voter_time_out() {
        let vote = Vote {
            voter: 3,
            attestation: IdentityKey::from_seed(&[1; 32]).attest(&[0; 32]),
        };
        let send_request = async |request| {
            let Request::GetReport(request) = request else {
                panic!("expected GetReport");
            };
            assert!(request.first_slot < 600, "the read has taken 600 s");
            tokio::time::sleep(Duration::from_secs(1)).await;
            let statement = Report {
                next_slot: Some(request.first_slot + 1),
                request,
                amendments: Vec::new(),
                epoch: None,
                has_lost_state: false,
                slots: Vec::new(),
            };
            let vote = vote.clone();
            Ok(Response::Report(Arc::new(Attested { statement, vote })))
        };
        let result = read_pending_holds(send_request, |_| true, |_| true).await;
        assert!(matches!(result, Err(AdminError::NoResponse(_))));
    }
}
