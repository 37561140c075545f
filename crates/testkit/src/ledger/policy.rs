//! The Bitcoin Core releases whose default mempool policy the ledger can follow.

use bitcoin::FeeRate;
use serde::{Deserialize, Serialize, de::IntoDeserializer};

use super::consensus::Candidate;

/// The rules for admission, replacement and block assembly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MempoolPolicy {
    /// Bitcoin Core 29.0: ancestor and descendant limits with carve-outs, and 1 sat/vB.
    Core29,
    /// Bitcoin Core 31: cluster limits, feerate diagrams, and 0.1 sat/vB.
    #[default]
    Core31,
}

impl MempoolPolicy {
    /// Returns the release's `CLIENT_VERSION`.
    pub(super) fn get_version(self) -> u32 {
        match self {
            Self::Core29 => 290_000,
            Self::Core31 => 310_000,
        }
    }

    /// Returns the default of both `minrelaytxfee` and `incrementalrelayfee`.
    pub(super) fn get_relay_feerate(self) -> FeeRate {
        FeeRate::from_sat_per_kwu(match self {
            Self::Core29 => 250,
            Self::Core31 => 25,
        })
    }

    /// Returns the size of `candidate` in the unit of a feerate diagram.
    pub(super) fn get_diagram_size(self, candidate: &Candidate) -> u64 {
        match self {
            Self::Core29 => candidate.weight.to_vbytes_ceil(),
            Self::Core31 => candidate.weight.to_wu(),
        }
    }
}

impl std::str::FromStr for MempoolPolicy {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}
