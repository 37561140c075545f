//! The devices' public nonces, fetched ahead.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use lnquorum_crypto::PublicNonce;
use lnquorum_protocol::{NONCE_LIFETIME_S, Request, Response, VoterIndex};
use tokio::time::Instant;

use crate::Client;

/// From this many jobs on, a subject leaves [`RESERVED_NONCE_COUNT`] nonces to smaller ones.
pub(crate) const LARGE_JOB_COUNT: usize = 64;
const RESERVED_NONCE_COUNT: usize = 256;

/// Nonces in one request, which takes a device about 2 ms.
const CHUNK_NONCE_COUNT: usize = 64;

/// Refill requests in flight to one device.
const MAX_REFILL_COUNT: usize = 8;

const MAX_NONCE_AGE: Duration = Duration::from_secs(NONCE_LIFETIME_S / 2);

/// One device's nonces, each with its id.
pub(crate) type Nonces = Vec<(u64, PublicNonce)>;

/// One device's unused nonces.
#[derive(Default)]
pub(crate) struct NoncePool {
    /// Oldest first, each with its time of arrival.
    nonces: VecDeque<(Instant, (u64, PublicNonce))>,
    refill_count: usize,
}

impl NoncePool {
    pub fn clear(&mut self) {
        self.nonces.clear();
    }

    /// Removes `count` nonces, or none.
    pub fn take_nonces(&mut self, count: usize) -> Option<Nonces> {
        let reserved_count = if count >= LARGE_JOB_COUNT {
            RESERVED_NONCE_COUNT
        } else {
            0
        };
        (self.nonces.len() >= count + reserved_count)
            .then(|| self.nonces.drain(..count).map(|(_, nonce)| nonce).collect())
    }

    /// Drops old nonces, and returns whether to send one more refill request.
    fn start_refill(&mut self, target_count: usize) -> bool {
        while self
            .nonces
            .pop_front_if(|(time, _)| time.elapsed() > MAX_NONCE_AGE)
            .is_some()
        {}
        let expected_count = self.nonces.len() + (self.refill_count + 1) * CHUNK_NONCE_COUNT;
        let is_needed = self.refill_count < MAX_REFILL_COUNT && expected_count <= target_count;
        self.refill_count += usize::from(is_needed);
        is_needed
    }
}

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
        let nonces = self.lock_link(device).nonces.take_nonces(count);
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
                    .start_refill(self.shared.options.nonce_pool_size)
        };
        while start_refill() {
            self.spawn(async move |client| {
                let nonces = client.fetch_nonces(voter, CHUNK_NONCE_COUNT).await;
                let mut link = client.lock_link(voter);
                link.nonces.refill_count -= 1;
                // After a failure, the next status poll tries again.
                if let Some(nonces) = nonces {
                    let now = Instant::now();
                    link.nonces
                        .nonces
                        .extend(nonces.into_iter().map(|nonce| (now, nonce)));
                    drop(link);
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
