//! The recovery as the only source of its light devices' blocks.

use std::time::Duration;

use futures::future::join_all;
use lnquorum_client::Client;
use lnquorum_ledger::{ChainTracker, LedgerView};
use lnquorum_protocol::chain_sync::{Consensus, LedgerRequest, LedgerResponse};
use lnquorum_protocol::{Request, Response, VoterIndex};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{CONNECT_POLL_INTERVAL, Recovery, read_status};

/// A device keeps its progress, so the next command continues a longer catch-up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) fn start_supply(client: Client, chain_tracker: ChainTracker) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        match client.supply_ledger_views(&chain_tracker).await {}
    }))
}

impl Recovery {
    /// Waits until each light device has the confirmed closes. Its console reviews the plan after this
    /// process has ended, and accepts a revoked commitment only if the device has its block.
    pub(super) async fn wait_for_light_devices(&self) {
        let wait_for_device = async |device| {
            if timeout(CATCH_UP_TIMEOUT, self.wait_for_closes(device))
                .await
                .is_err()
            {
                tracing::warn!(
                    device,
                    "a light device still reads blocks; if its console refuses the plan, plan again"
                );
            }
        };
        let is_light = |device: &VoterIndex| self.client.get_ledger_needs(*device).is_light;
        join_all(self.devices.iter().filter(is_light).map(wait_for_device)).await;
    }

    async fn wait_for_closes(&self, device: VoterIndex) {
        let height = self.chain_tracker.get_height();
        let channels =
            (self.iter_certified()).filter_map(|certified| certified.state.channel.as_ref());
        let mut outpoints =
            Vec::from_iter(channels.map(|channel| channel.parameters().funding_outpoint));
        outpoints.retain(|outpoint| self.chain_tracker.get_spend(outpoint).is_found());
        if outpoints.is_empty() {
            return;
        }
        while (read_status(&self.client, device).await)
            .is_none_or(|status| status.ledger_height < height)
        {
            sleep(CONNECT_POLL_INTERVAL).await;
        }
        for outpoint in outpoints {
            let request = Request::Ledger(LedgerRequest::GetSpend(Consensus(outpoint)));
            while !matches!(
                self.client.request(device, request.clone()).await,
                Ok(Response::Ledger(LedgerResponse::Spend(Some(_))))
            ) {
                sleep(CONNECT_POLL_INTERVAL).await;
            }
        }
    }
}
