//! Asks the voters whether their ledger views show the failure of a forward.

use futures::future::join_all;
use lnquorum_protocol::{Evidence, IncomingHtlcId, PaymentCircuit, Request, Response, SlotState};

use crate::Client;
use crate::links::exchange::Exchange;

/// Returns evidence with which an update quorum would unroute `incoming_htlc_id`, whose forward has `circuit`.
/// It serves a client whose own ledger view lacks the close of the outgoing channel.
pub async fn find_ledger_release(
    client: &Client,
    incoming_htlc_id: IncomingHtlcId,
    circuit: PaymentCircuit,
) -> Option<Evidence> {
    let candidates = list_candidate_evidence(&*client.get_state(circuit.slot)?);
    let checks = candidates.into_iter().map(|evidence| async move {
        let request = Request::CheckRelease {
            incoming_htlc_id,
            evidence,
        };
        has_update_quorum(client, request).await.then_some(evidence)
    });
    join_all(checks).await.into_iter().flatten().next()
}

/// Lists the evidence for each unrevoked commitment in `state`. After any other close each point
/// serves, once all outputs with the HTLC's amount are spent.
fn list_candidate_evidence(state: &SlotState) -> Vec<Evidence> {
    let local_points = (state.revoked_count..state.get_next_local_number())
        .filter_map(|number| Some(state.get_point(number)?.point));
    let remote_points = (state.channel.iter()).flat_map(|channel| channel.remote_points.clone());
    (local_points.chain(remote_points))
        .map(|per_commitment_point| Evidence::Ledger {
            per_commitment_point,
        })
        .collect()
}

/// Sends `request` once to each voter, and tells whether an update quorum accepts it.
async fn has_update_quorum(client: &Client, request: Request) -> bool {
    let mut exchange = Exchange::start(client, client.list_voters(), request);
    let mut missing_count = client.cluster().quorums().update;
    let mut pending_count = client.list_voters().len();
    while (1..=pending_count).contains(&missing_count) {
        let (_, response) = exchange.receive_without_retry().await;
        missing_count -= usize::from(response == Some(Response::Recorded));
        pending_count -= 1;
    }
    missing_count == 0
}
