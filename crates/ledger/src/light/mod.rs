//! The block source of a light voter. It has no bitcoind, and verifies the headers and the whole
//! blocks that watchtowers deliver.

mod body;
mod chain;
mod headers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Block, BlockHash, block::Header, consensus::deserialize};
use futures::future::BoxFuture;
use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::VoterIndex;
use lnquorum_protocol::chain_sync::{BlockDelivery, BlockDemand};
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::body::{BodyError, verify_body};
pub(crate) use self::chain::Chain;
pub use self::headers::{HeaderError, HeaderTree};
use crate::{RpcClient, RpcError, RpcTransport};

/// Half of the age at which a view is stale.
const MAX_MATCH_AGE: Duration = Duration::from_secs(30);
const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct LightSource {
    pub chain: Mutex<Chain>,
    pub height_check: Mutex<HeightCheck>,
    /// Notified after each verified block.
    arrivals: watch::Sender<()>,
}

/// A voter that has just started cannot know how old its chain is, and so asks the others.
#[derive(Debug)]
pub(crate) struct HeightCheck {
    /// `None` once the check has passed.
    pub challenge: Option<[u8; 32]>,
    /// The lowest height that each other voter has signed under `challenge`.
    pub heights: BTreeMap<VoterIndex, u32>,
    /// How many of those must be at most the voter's own.
    pub reporter_count: usize,
}

/// The transport of a light voter's [`RpcClient`], which then serves only as a clock.
#[derive(Debug)]
pub(crate) struct NoServer;

impl RpcTransport for NoServer {
    fn exchange(&self, _: Vec<u8>) -> BoxFuture<'_, Result<Vec<u8>, RpcError>> {
        let error = RpcError::InvalidConfig("a light voter has no bitcoind".into());
        Box::pin(std::future::ready(Err(error)))
    }
}

impl HeightCheck {
    /// Passes the check if enough voters have signed at most `height`, and tells whether it has passed.
    pub fn pass_at(&mut self, height: u32) -> bool {
        let lower_heights = self.heights.values().filter(|other| **other <= height);
        if lower_heights.count() >= self.reporter_count {
            self.challenge = None;
        }
        self.challenge.is_none()
    }
}

impl LightSource {
    pub fn new(chain: Chain, challenge: [u8; 32], reporter_count: usize) -> Self {
        Self {
            chain: Mutex::new(chain),
            height_check: Mutex::new(HeightCheck {
                challenge: Some(challenge),
                heights: BTreeMap::new(),
                reporter_count,
            }),
            arrivals: watch::Sender::new(()),
        }
    }

    /// Tells whether a task waits for a block, or no source's tip has matched for a while.
    pub fn needs_blocks(&self, now: Duration) -> bool {
        let chain = self.chain.lock();
        !chain.awaited_blocks.is_empty()
            || (chain.matched_at).is_none_or(|time| now.abs_diff(time) > MAX_MATCH_AGE)
    }

    /// Adds the valid part of `delivery`. `now_s` is the Unix time, and `now` that of the view's clock.
    pub fn receive_blocks(
        &self,
        source: PublicIdentity,
        delivery: &BlockDelivery,
        now_s: u64,
        now: Duration,
    ) -> Result<BlockDemand, String> {
        (self.chain.lock())
            .insert_headers(source, &delivery.headers, now_s)
            .map_err(|error| error.to_string())?;
        for bytes in &delivery.blocks {
            self.receive_block(bytes)
                .map_err(|error| error.to_string())?;
        }
        Ok(self.chain.lock().build_demand(source, delivery.tip.0, now))
    }

    /// Decodes only a block whose header has the required work, and outside the lock.
    fn receive_block(&self, bytes: &[u8]) -> Result<(), BodyError> {
        let header = bytes.get(..Header::SIZE).map(deserialize::<Header>);
        let hash = (header.and_then(Result::ok).ok_or(BodyError::Encoding)?).block_hash();
        let (height, network) = {
            let chain = self.chain.lock();
            (chain.find_insertion_height(hash), chain.network)
        };
        if let Some(height) = height {
            let fee_sat = verify_body(bytes, height, network)?;
            self.chain.lock().insert_block(hash, bytes, fee_sat);
            self.arrivals.send_replace(());
        }
        Ok(())
    }

    /// Returns the complete block `hash`, which a watchtower delivers again if it is not cached.
    pub async fn get_block(&self, hash: BlockHash, rpc: &RpcClient) -> Result<Block, RpcError> {
        let bytes = tokio::time::timeout(BLOCK_TIMEOUT, self.wait_for_block(hash))
            .await
            .map_err(|_| {
                RpcError::Unreachable(format!("no watchtower has delivered block {hash}"))
            })?;
        rpc.run_blocking(move || deserialize(&bytes).map_err(RpcError::from_malformed))
            .await
    }

    async fn wait_for_block(&self, hash: BlockHash) -> Arc<[u8]> {
        let mut arrivals = self.arrivals.subscribe();
        self.chain.lock().awaited_blocks.push(hash);
        scopeguard::defer! {
            let awaited_blocks = &mut self.chain.lock().awaited_blocks;
            if let Some(index) = awaited_blocks.iter().position(|awaited| *awaited == hash) {
                awaited_blocks.remove(index);
            }
        }
        loop {
            if let Some(bytes) = self.chain.lock().get_cached_block(hash) {
                return bytes;
            }
            // `self` owns the sender, so the wait cannot fail.
            let _ = arrivals.changed().await;
        }
    }
}
