//! The roster and the manifest, which every participant holds.

use std::sync::Arc;

use bitcoin::Network;
use bitcoin::constants::ChainHash;
use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_crypto::{Digest, PublicIdentity, SharedKey, Threshold, hash_tagged};

use crate::{Checkpoint, Lineage, Settings};

/// The voters of a cluster.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Roster {
    /// The ledger's BOLT 0 `chain_hash`.
    pub chain_hash: [u8; 32],
    /// K and N.
    pub threshold: Threshold,
    /// The N devices, then the witnesses.
    pub voters: Vec<PublicIdentity>,
    /// Whether steps are not merged, however many voters there are. Set-up sets it for N ≥ 2K, where
    /// disjoint recoveries could otherwise sign two uncertified versions of a commitment with one nonce.
    /// The group keys depend on it through the roster's fingerprint, and so does the cluster id.
    #[borsh(skip)]
    pub forbids_merged_steps: bool,
    /// Present if voters may be light. The cluster id depends on it as on `forbids_merged_steps`.
    #[borsh(skip)]
    pub checkpoint: Option<Checkpoint>,
}

impl Roster {
    /// Returns the network of `chain_hash`, if it is a known one.
    pub fn get_network(&self) -> Option<Network> {
        Network::from_chain_hash(ChainHash::from(self.chain_hash))
    }
}

/// The result of key generation. Amendments replace its settings, and a rotation its voters and keys.
#[derive(Clone, Debug, PartialEq, BorshSerialize)]
pub struct Manifest {
    /// The voters.
    pub roster: Roster,
    /// A commitment to each group key, in canonical group order.
    pub group_commitments: Vec<Digest>,
    /// The internal key of the wallet's BIP 86 output.
    pub wallet_key: SharedKey,
    /// Settings version 0.
    pub settings: Settings,
    /// `None` before the first rotation. The encoding of a first manifest gives the cluster id.
    #[borsh(skip)]
    pub lineage: Option<Arc<Lineage>>,
}

impl Manifest {
    /// Returns the cluster id, which every signed statement names.
    pub fn compute_cluster_id(&self) -> Digest {
        match &self.lineage {
            Some(lineage) => lineage.cluster_id,
            None => hash_tagged("lnquorum/manifest/v1", self),
        }
    }
}
