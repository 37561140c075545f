//! Ledger access over bitcoind JSON-RPC.
//!
//! [`RpcClient`] makes the calls. [`Follower`] tracks the best chain through reorganizations and
//! implements [`LedgerView`] for the outpoints that it is told to watch. A failed call delays only
//! the part of the view that depends on it.

mod account_outputs;
mod broadcast;
mod error;
mod fees;
mod final_view;
mod follower;
mod http;
mod index;
mod lookup;
mod mempool_index;
mod methods;
mod progress;
mod replay;
mod rescan;
mod rpc;
mod snapshot;
mod spend_search;
mod state;
mod synchronizer;
mod wallet_scan;

pub use account_outputs::AccountOutput;
pub use error::SyncError;
pub use fees::FeeEstimate;
pub use final_view::FinalView;
pub use follower::{Follower, FollowerConfig};
pub use http::RpcConfig;
pub use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView, Lookup};
pub use methods::{ChainTip, MempoolEntry, MempoolFees, UnspentOutput};
pub use progress::SyncProgress;
pub use rpc::{RpcClient, RpcError, RpcTransport, error_code};
pub use state::SearchStage;
