//! Ledger access over bitcoind JSON-RPC.
//!
//! [`RpcClient`] makes the calls. [`ChainTracker`] tracks the best chain through reorganizations and
//! implements [`LedgerView`] for the outpoints that it is told to watch. A failed call delays only
//! the part of the view that depends on it. A light voter's chain tracker has no bitcoind, and verifies
//! the blocks that watchtowers deliver.

mod account_outputs;
mod adoption;
mod block_source;
mod broadcast;
mod chain_tracker;
mod entries;
mod error;
mod fees;
mod final_view;
mod http;
mod index;
mod light;
mod lookup;
mod mempool_index;
mod methods;
mod progress;
mod replay;
mod rescan;
mod rpc;
mod server_pool;
mod service;
mod snapshot;
mod spend_search;
mod stale_blocks;
mod state;
mod synchronizer;
mod wallet_scan;

pub use account_outputs::AccountOutput;
pub use chain_tracker::{ChainTracker, ChainTrackerConfig, LightConfig};
pub use error::SyncError;
pub use fees::FeeEstimate;
pub use final_view::FinalView;
pub use http::RpcConfig;
pub use light::{BodyError, HeaderError, HeaderTree, verify_body};
pub use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
pub use methods::{ChainTip, MempoolEntry, MempoolFees, UnspentOutput};
pub use progress::SyncProgress;
pub use rpc::{RpcClient, RpcError, RpcTransport, error_code};
pub use stale_blocks::Removal;
pub use state::SearchStage;
