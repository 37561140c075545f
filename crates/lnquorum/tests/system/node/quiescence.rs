//! Waits for the steps that a node makes on idle channels.

use lnquorum_client::Client;
use lnquorum_protocol::{Request, Response, Slot};

use super::fixture::wait_until;

/// Returns the slot of a channel on which `voter` is locked on a step.
pub async fn find_pending_slot(watchtower: &Client, voter: u8) -> Option<Slot> {
    for record in watchtower.list_records().await.ok()? {
        // The node also runs background steps, on slots without a channel.
        if (record.certified.as_ref()).is_none_or(|certified| certified.state.channel.is_none()) {
            continue;
        }
        let response = watchtower
            .request(voter, Request::GetRecord(record.slot))
            .await;
        if matches!(response, Ok(Response::Record(report)) if !report.pending.is_empty()) {
            return Some(record.slot);
        }
    }
    None
}

/// Waits until no channel has a budget, and every voter has started and reports no pending step of a
/// channel. A step ends the budgets of a forward about 500 ms after its channels have become idle, and a
/// starting voter adopts the pending steps of the others.
pub async fn wait_for_last_steps(watchtower: &Client) {
    wait_until("the last certificates", async || {
        let records = watchtower.list_records().await.ok()?;
        let states = Vec::from_iter(
            (records.iter())
                .filter_map(|record| Some(&record.certified.as_ref()?.state))
                .filter(|state| state.channel.is_some()),
        );
        (states.iter().all(|state| state.budgets.is_empty())).then_some(())?;
        for voter in 0..watchtower.cluster().voters().len() as u8 {
            let response = watchtower.request(voter, Request::GetStatus).await;
            matches!(response, Ok(Response::Status(status)) if status.reporters.is_none())
                .then_some(())?;
            for state in &states {
                let response = (watchtower.request(voter, Request::GetRecord(state.slot))).await;
                matches!(response, Ok(Response::Record(report)) if report.pending.is_empty())
                    .then_some(())?;
            }
        }
        Some(())
    })
    .await;
}
