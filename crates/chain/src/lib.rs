//! Ledger access over bitcoind JSON-RPC.
//!
//! [`RpcClient`] makes the calls. [`Follower`] tracks the best chain through reorganizations and
//! implements [`LedgerView`] for the outpoints that it is told to watch. bitcoind must run with
//! `txindex=1`.

mod follower;
mod http;
mod index;
mod methods;
mod rescan;
mod rpc;
mod synchronizer;

pub use follower::{Follower, FollowerConfig};
pub use http::RpcConfig;
pub use lnquorum_protocol::ledger::{ConfirmedOutput, ConfirmedSpend, LedgerView};
pub use methods::{ChainTip, MempoolEntry, MempoolFees, UnspentOutput};
pub use rpc::{RpcClient, RpcError, RpcTransport, error_code};
