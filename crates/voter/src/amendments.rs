//! Fetching amendments from the other voters.
//!
//! Coordinators relay amendments, but a voter that has missed the replacement of their keys refuses
//! all of them. The roster's keys never change, so the other voters still accept this one.

use std::sync::Arc;
use std::time::Duration;

use lnquorum_protocol::{Attested, Report, ReportRequest, Request, Response};
use lnquorum_transport::PeerKey;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::network::Network;
use crate::service::Service;

const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// Anyone can fail a handshake, so this bounds the connections that a stranger can cause.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(10);

/// Asks `voters`, each a key and an address, for their amendments after this voter has refused a
/// connection while it is starting or has none. It never returns.
pub(crate) async fn run_amendment_fetcher(
    service: Arc<Service>,
    network: Arc<Network>,
    voters: Vec<(PeerKey, String)>,
) {
    loop {
        network.connection_refused.notified().await;
        let is_starting = (service.voter.get_status(&service.ledger).reporters).is_some();
        if is_starting || service.metrics.connections.get() == 0 {
            fetch_amendments(&service, &voters).await;
            sleep(MIN_FETCH_INTERVAL).await;
        }
    }
}

/// Adopts the amendments that K of `voters` report. The next commit stores them.
async fn fetch_amendments(service: &Arc<Service>, voters: &[(PeerKey, String)]) {
    let mut fetches = JoinSet::new();
    for (key, address) in voters.iter().cloned() {
        fetches.spawn(timeout(
            FETCH_TIMEOUT,
            fetch_report(service.clone(), key, address),
        ));
    }
    let mut reports = Vec::new();
    while let Some(result) = fetches.join_next().await {
        if let Ok(Ok(Some(report))) = result {
            reports.push(report);
            (service.voter).adopt_amendments(&reports, service.read_time_s());
            service.update_allowed_keys();
        }
    }
}

async fn fetch_report(
    service: Arc<Service>,
    key: PeerKey,
    address: String,
) -> Option<Arc<Attested<Report>>> {
    let mut connection = (service.endpoint.connect(address.as_str(), key).await)
        .inspect_err(|error| tracing::debug!(address, %error, "cannot fetch amendments"))
        .ok()?;
    let request = Request::GetReport(ReportRequest::for_amendments(0));
    let frame = borsh::to_vec(&vec![(0u64, request)]).ok()?;
    connection.sender.send(&frame).await.ok()?;
    let frame = connection.receiver.receive().await.ok()?;
    let mut responses: Vec<(u64, Response)> = borsh::from_slice(&frame).ok()?;
    let (_, Response::Report(report)) = responses.pop()? else {
        return None;
    };
    (service.voter.cluster().verify_amendment_report(&report, 0)).ok()?;
    Some(report)
}
