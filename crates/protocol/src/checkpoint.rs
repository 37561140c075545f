//! The header from which light voters verify the chain.

use std::fmt;

use bitcoin::Network;
use bitcoin::block::Header;
use bitcoin::constants::{DIFFCHANGE_INTERVAL, genesis_block};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::chain_sync::Consensus;

/// Every mainnet block since November 2019 exceeds it. Forks of an earlier header cost too little.
const MIN_MAINNET_DIFFICULTY: u128 = 10_000_000_000_000;

/// The first header of a difficulty period before key generation. No output of the cluster precedes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// A multiple of 2,016.
    pub height: u32,
    /// The header.
    pub header: Consensus<Header>,
}

impl Checkpoint {
    /// What the safety of the funds assumes while a voter is light.
    pub const ASSUMPTION: &str = "they are safe only if no holder of a watchtower's key discards the work of one block, so keep them well below one block reward";

    /// Returns the checkpoint at the genesis block of `network`.
    pub fn from_genesis_block(network: Network) -> Self {
        Self {
            height: 0,
            header: Consensus(genesis_block(network).header),
        }
    }

    /// Requires that a fork from this checkpoint on `network` costs work, except on regtest.
    pub fn check_network(&self, network: Network) -> Result<(), String> {
        let (header, height) = (&self.header.0, self.height);
        if !matches!(network, Network::Bitcoin | Network::Regtest) {
            return Err(format!(
                "expected network bitcoin for light voters, got {network}, whose blocks cost nothing to forge"
            ));
        }
        if height % DIFFCHANGE_INTERVAL != 0 || height >= bitcoin::absolute::LOCK_TIME_THRESHOLD {
            return Err(format!(
                "expected a checkpoint at the start of a difficulty period, got height {height}"
            ));
        }
        (header.validate_pow(header.target()))
            .map_err(|error| format!("checkpoint {self}: {error}"))?;
        let difficulty = header.difficulty(network);
        if network == Network::Bitcoin && difficulty < MIN_MAINNET_DIFFICULTY {
            return Err(format!(
                "expected a checkpoint with a difficulty of at least {MIN_MAINNET_DIFFICULTY}, got {difficulty}"
            ));
        }
        Ok(())
    }
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let hash = self.header.0.block_hash();
        write!(formatter, "block {} ({hash})", self.height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoint_with_cheap_forks_is_refused_outside_regtest() {
        let check = |network| Checkpoint::from_genesis_block(network).check_network(network);
        assert_eq!(check(Network::Regtest), Ok(()));
        assert!(check(Network::Bitcoin).unwrap_err().contains("difficulty"));
        assert!(check(Network::Signet).unwrap_err().contains("got signet"));
        let unaligned = Checkpoint {
            height: 1,
            ..Checkpoint::from_genesis_block(Network::Regtest)
        };
        assert!(unaligned.check_network(Network::Regtest).is_err());
    }
}
