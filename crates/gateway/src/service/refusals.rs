//! Tells the voters why the gateway refuses forwards, so that `status` can show it.

use std::time::Duration;

use futures::future::join_all;
use lnquorum_client::{Client, HtlcRefusal, RefusalScope};
use lnquorum_protocol::Request;
use tokio::time::{sleep, timeout};

/// Well below the time for which a voter keeps a report.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Never returns. It sends nothing while there is no refusal.
pub(super) async fn report_refusals(client: &Client) {
    loop {
        sleep(REPORT_INTERVAL).await;
        let recent = (client.list_recent_refusals().into_iter())
            .filter(|refusal| refusal.get_scope() == RefusalScope::Limit);
        let current = [
            (client.check_allowance_slot().err()).map(|_| HtlcRefusal::UnreservedAllowanceSlot),
            (client.lacks_budget_statements()).then_some(HtlcRefusal::MissingStatements),
        ];
        let mask = (recent.chain(current.into_iter().flatten()))
            .fold(0, |mask, refusal| mask | refusal.get_mask());
        if mask != 0 {
            let voters = (0..).take(client.cluster().voters().len());
            let requests = voters.map(|voter| client.request(voter, Request::RecordRefusals(mask)));
            timeout(REPORT_INTERVAL, join_all(requests)).await.ok();
        }
    }
}
