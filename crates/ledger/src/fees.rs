//! Fee estimates, which a server may lack: it has seen too few blocks, or its estimator is disabled.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bitcoin::{Amount, FeeRate, amount::serde::as_btc};
use lnquorum_protocol::ledger::FALLBACK_FEERATE;
use serde::Deserialize;
use serde_json::json;

use crate::state::Shared;
use crate::{RpcClient, RpcError};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The `CLIENT_VERSION` of Core 32. From it on, `estimatesmartfee` by default returns the lower of the
/// estimates from past blocks and from the mempool, and none while the latter is unavailable.
const MEMPOOL_ESTIMATOR_VERSION: u32 = 320_000;

/// What the server knows about fees. Both feerates are at least 1 sat/vB.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeeEstimate {
    /// The feerate for confirmation within the requested number of blocks.
    pub estimate: Option<FeeRate>,
    /// The lowest feerate that the mempool accepts.
    pub minimum: FeeRate,
}

impl Default for FeeEstimate {
    fn default() -> Self {
        Self {
            estimate: None,
            minimum: FeeRate::BROADCAST_MIN,
        }
    }
}

impl FeeEstimate {
    /// Returns the feerate to pay: the estimate or else 20 sat/vB, and at least the minimum.
    pub fn get_feerate(&self) -> FeeRate {
        self.estimate.unwrap_or(FALLBACK_FEERATE).max(self.minimum)
    }

    /// Returns the feerate below which a transaction is known to pay too little.
    pub fn get_lower_bound(&self) -> FeeRate {
        self.estimate.unwrap_or(self.minimum).max(self.minimum)
    }
}

impl RpcClient {
    /// Returns the estimate for `block_count` blocks (`estimatesmartfee` and `getmempoolinfo`).
    /// Fails only if the server answers neither call.
    pub async fn get_fee_estimate(&self, block_count: u32) -> Result<FeeEstimate, RpcError> {
        #[derive(Deserialize)]
        struct Estimate {
            #[serde(default, with = "as_btc::opt")]
            feerate: Option<Amount>,
        }
        let block_count = block_count.clamp(1, 1008);
        let params = match self.server_version.load(Ordering::Relaxed) {
            ..MEMPOOL_ESTIMATOR_VERSION => json!([block_count]),
            _ => json!([block_count, "economical", {"fee_rate_estimator": "block_policy"}]),
        };
        let results = futures::join!(
            self.call_optional::<Estimate>("estimatesmartfee", params),
            self.get_min_feerate(),
        );
        match results {
            (Err(error), Err(_)) => Err(error),
            (estimate, minimum) => Ok(FeeEstimate {
                estimate: estimate
                    .ok()
                    .and_then(|estimate| estimate.feerate)
                    .map(convert_feerate),
                minimum: minimum.unwrap_or(FeeRate::BROADCAST_MIN),
            }),
        }
    }

    /// Returns the lowest feerate that the mempool accepts (`getmempoolinfo`).
    pub async fn get_min_feerate(&self) -> Result<FeeRate, RpcError> {
        #[derive(Deserialize)]
        struct Mempool {
            #[serde(with = "as_btc")]
            mempoolminfee: Amount,
        }
        let mempool: Mempool = self.call_optional("getmempoolinfo", json!([])).await?;
        Ok(convert_feerate(mempool.mempoolminfee))
    }

    /// Returns [`FeeEstimate::get_feerate`] for `block_count` blocks.
    pub async fn estimate_feerate(&self, block_count: u32) -> Result<FeeRate, RpcError> {
        Ok(self.get_fee_estimate(block_count).await?.get_feerate())
    }
}

/// Core 31 reports feerates down to 0.1 sat/vB, which older nodes do not relay.
fn convert_feerate(per_kvb: Amount) -> FeeRate {
    FeeRate::from_sat_per_kwu(per_kvb.to_sat().div_ceil(4)).max(FeeRate::BROADCAST_MIN)
}

/// Keeps a chain tracker's estimate for the next block current until the future is dropped.
pub(crate) async fn run(shared: &Shared) {
    loop {
        if let Ok(estimate) = shared.rpc.get_fee_estimate(1).await {
            shared.state.write().fee_estimate = estimate;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
