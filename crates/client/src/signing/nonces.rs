//! The devices' public nonces, fetched ahead.

use futures::future::join_all;
use lnquorum_protocol::{Request, Response, VoterIndex};
use tokio::time::Instant;

use crate::Client;
use crate::signing::nonce_pool::{CHUNK_NONCE_COUNT, Nonces};

impl Client {
    /// Takes `count` nonces of `device` from its pool, or else fetches them.
    pub(crate) async fn acquire_nonces(&self, device: VoterIndex, count: usize) -> Option<Nonces> {
        if let Some(nonces) = self.take_pooled_nonces(device, count) {
            return Some(nonces);
        }
        let chunk_counts = (0..count)
            .step_by(CHUNK_NONCE_COUNT)
            .map(|first| CHUNK_NONCE_COUNT.min(count - first));
        let chunks = join_all(chunk_counts.map(|count| self.fetch_nonces(device, count))).await;
        Some(chunks.into_iter().collect::<Option<Vec<_>>>()?.concat())
    }

    /// Takes `count` nonces of `device` if its pool has them.
    pub(crate) fn take_pooled_nonces(&self, device: VoterIndex, count: usize) -> Option<Nonces> {
        let nonces = self
            .lock_link(device)
            .nonces
            .take_nonces(count, Instant::now());
        self.refill_nonces(device);
        nonces
    }

    /// Refills the node's pool for `voter` in the background.
    pub(crate) fn refill_nonces(&self, voter: VoterIndex) {
        if self.shared.log.is_none() || !self.cluster().is_device(voter) {
            return;
        }
        let start_refill = || {
            let mut link = self.lock_link(voter);
            link.is_signing()
                && link
                    .nonces
                    .start_refill(self.shared.options.nonce_pool_size, Instant::now())
        };
        while start_refill() {
            self.spawn(async move |client| {
                let nonces = client.fetch_nonces(voter, CHUNK_NONCE_COUNT).await;
                let has_succeeded = nonces.is_some();
                (client.lock_link(voter).nonces)
                    .finish_refill(nonces.unwrap_or_default(), Instant::now());
                // After a failure, the next status poll tries again.
                if has_succeeded {
                    client.refill_nonces(voter);
                }
            });
        }
    }

    async fn fetch_nonces(&self, device: VoterIndex, count: usize) -> Option<Nonces> {
        match self
            .call(
                device,
                Request::GetNonces {
                    count: count as u32,
                },
            )
            .await?
        {
            Response::Nonces { first_id, nonces } if nonces.len() == count => Some(
                (0..)
                    .map(|offset| first_id.wrapping_add(offset))
                    .zip(nonces)
                    .collect(),
            ),
            Response::Refused(_) => None,
            _ => {
                self.report_fault(device, "malformed nonces");
                None
            }
        }
    }
}
