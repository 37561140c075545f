//! Configurations and failures of bitcoind that a test selects.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// The `error` member of a response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallError {
    /// bitcoind's error code.
    pub code: i64,
    /// bitcoind's message.
    pub message: String,
}

impl CallError {
    /// Creates the error `code`.
    pub fn new(code: i64, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
        }
    }
}

/// The state of bitcoind's `txindex` or `txospenderindex`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionIndex {
    /// The index has every confirmed transaction.
    #[default]
    Synced,
    /// The index is being built, and has no block yet.
    Incomplete,
    /// bitcoind runs without the index.
    Disabled,
}

/// The state of bitcoind's `-privatebroadcast`, which affects only `sendrawtransaction`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrivateBroadcast {
    /// The call adds its transaction to the mempool.
    #[default]
    Disabled,
    /// The call only validates its transaction, and no peer relays that back.
    Enabled,
    /// The call fails, because neither Tor nor I2P is reachable.
    Unreachable,
}

/// How the ledger answers RPC calls. The default is a healthy, unpruned regtest node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Behavior {
    /// The error with which each of these methods fails.
    pub errors: BTreeMap<String, CallError>,
    /// Each of these methods takes effect, but its result is lost.
    pub lost_results: Vec<String>,
    /// The latency of one call of each of these methods.
    pub delays_ms: BTreeMap<String, u64>,
    /// The `chain` field of `getblockchaininfo`; `None` is `regtest`.
    pub chain: Option<String>,
    /// The `signet_challenge` field of `getblockchaininfo`.
    pub signet_challenge: Option<String>,
    /// The `initialblockdownload` field of `getblockchaininfo`.
    pub is_initial_download: bool,
    /// The height of the first block that `getblock` returns; `None` disables pruning.
    pub prune_height: Option<u32>,
    /// The state of `txindex`.
    pub transaction_index: TransactionIndex,
    /// The state of `txospenderindex`; `None` disables it.
    pub spender_index: Option<TransactionIndex>,
    /// The state of `-privatebroadcast`.
    pub private_broadcast: PrivateBroadcast,
    /// The `version` field of `getnetworkinfo`; `None` is that of the mempool policy.
    pub version: Option<u32>,
    /// `estimatesmartfee` reports insufficient data.
    pub lacks_estimate: bool,
    /// The lowest feerate that is mined and estimated. The mempool's minimum is unchanged.
    pub mining_sat_per_vb: u64,
    /// What `estimatesmartfee` reports for every target. With `None` it falls with the target.
    pub estimate_sat_per_vb: Option<u32>,
}

impl Behavior {
    /// Returns a ledger that mines `sat_per_vb` and estimates it for every target, so that a
    /// transaction without a near deadline confirms in the next block too.
    pub fn from_flat_feerate(sat_per_vb: u32) -> Self {
        Self {
            mining_sat_per_vb: sat_per_vb.into(),
            estimate_sat_per_vb: Some(sat_per_vb),
            ..Self::default()
        }
    }

    /// Makes every call of `method` fail with `code` and `message`.
    pub fn with_error(mut self, method: &str, code: i64, message: &str) -> Self {
        self.errors
            .insert(method.into(), CallError::new(code, message));
        self
    }

    /// Makes every call of `method` take `delay_ms`.
    pub fn with_delay(mut self, method: &str, delay_ms: u64) -> Self {
        self.delays_ms.insert(method.into(), delay_ms);
        self
    }
}
