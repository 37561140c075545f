//! The pending merged steps of a surviving voter that is not frozen for this recovery.

use lnquorum_protocol::{
    REPORT_SLOT_COUNT, ReportRequest, Request, Response, SlotReport, VoterIndex,
};

use crate::{AdminError, Operator, build_response_error};

/// Returns the unverified records of `voter` that have a pending merged step.
pub(super) async fn read_pending_holds(
    source: &Operator,
    voter: VoterIndex,
) -> Result<Vec<SlotReport>, AdminError> {
    let mut link = source.connect_voter(voter).await?;
    let (mut records, mut next_slot) = (Vec::new(), Some(0));
    while let Some(first_slot) = next_slot {
        // The highest counts and version leave out all certified states and amendments.
        let request = ReportRequest {
            first_slot,
            step_counts: vec![u64::MAX; REPORT_SLOT_COUNT as usize],
            ..ReportRequest::for_amendments(u32::MAX)
        };
        let Response::Report(report) = link.send_request(Request::GetReport(request)).await? else {
            return Err(build_response_error("Report"));
        };
        for SlotReport { slot, pending, .. } in &report.statement.slots {
            // Only the record of a single slot has all that a hold needs.
            if pending
                .iter()
                .any(|signed| signed.step.find_merged_hold().is_some())
            {
                match link.send_request(Request::GetRecord(*slot)).await? {
                    Response::Record(record) => records.push(*record),
                    _ => return Err(build_response_error("Record")),
                }
            }
        }
        next_slot = report.statement.next_slot.filter(|slot| *slot > first_slot);
    }
    Ok(records)
}
