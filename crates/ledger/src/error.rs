//! Why a chain tracker lacks a part of its view.

use bitcoin::BlockHash;

use crate::RpcError;

/// Why the view, or a part of it, is not up to date. The chain tracker retries after every error.
#[derive(Clone, Debug, thiserror::Error)]
pub enum SyncError {
    /// A call failed.
    #[error(transparent)]
    Rpc(#[from] RpcError),
    /// The server knows that it is far behind the network.
    #[error("the ledger's initial block download is in progress")]
    InitialDownload,
    /// The server names another network than the manifest.
    #[error("the ledger is on network {actual:?}, expected {expected:?}")]
    WrongNetwork {
        /// bitcoind's name of the manifest's network.
        expected: &'static str,
        /// The server's network.
        actual: String,
    },
    /// The server's first block is not that of the manifest's `chain_hash`.
    #[error("the ledger is on the network with genesis block {actual}, expected {expected}")]
    WrongGenesisBlock {
        /// The manifest's genesis block.
        expected: BlockHash,
        /// The server's genesis block.
        actual: BlockHash,
    },
    /// The server is on a signet with this challenge. All signets have the same genesis block.
    #[error("the ledger is on a custom signet with challenge {0:?}, expected the default signet")]
    CustomSignet(String),
    /// The server, whose `CLIENT_VERSION` this is, cannot relay a zero-fee commitment.
    #[error(
        "the ledger is Bitcoin Core {}.{}, which does not relay the ephemeral dust of a commitment's anchor; use version 29 or later",
        .0 / 10_000,
        .0 / 100 % 100
    )]
    UnsupportedVersion(u32),
    /// The server has deleted a block that a search needs.
    #[error(
        "the ledger has pruned the blocks below {prune_height}, but block {height} is needed; use a bitcoind without pruning"
    )]
    Pruned {
        /// The block that is needed.
        height: u32,
        /// The server's lowest block.
        prune_height: u32,
    },
    /// The blocks that a search has read are not on the view's chain.
    #[error("the chain was reorganized during a search")]
    Reorganized,
}

impl SyncError {
    /// Tells whether only another ledger, or another configuration, ends the error.
    pub fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::WrongNetwork { .. }
                | Self::WrongGenesisBlock { .. }
                | Self::CustomSignet(_)
                | Self::UnsupportedVersion(_)
                | Self::Pruned { .. }
                | Self::Rpc(RpcError::InvalidConfig(_))
        )
    }
}
