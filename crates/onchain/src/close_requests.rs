//! Detects the force closes of other coordinators before they confirm.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use lnquorum_client::Client;

use crate::OnChain;
use crate::mempool::find_spenders;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_READ_COUNT: usize = 16;

impl OnChain {
    /// Has the resolver continue each close that another coordinator has requested, until `client`
    /// is fenced. Voters announce no request, so each new mempool spend of a funding output causes a
    /// read of that channel's record.
    pub async fn follow_close_requests(&self, client: &Client) {
        let mut checked_spends = BTreeSet::new();
        while (tokio::time::timeout(POLL_INTERVAL, client.wait_until_fenced()).await).is_err() {
            let (slots, outpoints): (Vec<_>, Vec<_>) =
                self.scheduler.list_open_channels().into_iter().unzip();
            let spenders = find_spenders(self.scheduler.chain_tracker.get_rpc(), &outpoints).await;
            let spends = BTreeSet::from_iter(
                (slots.iter().zip(spenders)).filter_map(|(&slot, txid)| Some((slot, txid?))),
            );
            checked_spends.retain(|spend| spends.contains(spend));
            let mut reads = stream::iter(&spends - &checked_spends)
                .map(|(slot, txid)| async move {
                    client.read_record(slot).await.ok().map(|_| (slot, txid))
                })
                .buffer_unordered(MAX_CONCURRENT_READ_COUNT);
            // After a failed read, the next poll repeats the remaining ones.
            while let Some(Some(spend)) = reads.next().await {
                checked_spends.insert(spend);
            }
            for slot in slots {
                if client.has_close_request(slot)
                    && !client.is_fenced()
                    && let Some(state) = client.get_state(slot)
                {
                    self.continue_close(state);
                }
            }
        }
    }
}
