//! Errors of transaction construction.

use crate::Side;

/// Why a key, script or transaction cannot be built. Every variant is permanent: the same input
/// always fails in the same way.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChannelError {
    #[error("key derivation gave an out-of-range scalar or the point at infinity")]
    InvalidDerivedKey,
    #[error("funding_sat {funding_sat} exceeds the bitcoin supply")]
    FundingTooLarge { funding_sat: u64 },
    #[error("to_self_delay is 0, which makes the delayed outputs unspendable")]
    ZeroToSelfDelay,
    #[error("commitment number {number} does not fit in 48 bits")]
    CommitmentNumberTooLarge { number: u64 },
    #[error("{offerer:?} offers {htlc_count} HTLCs, more than the commitment format allows")]
    TooManyHtlcs { offerer: Side, htlc_count: usize },
    #[error("balances, HTLCs or anchors add up to more than funding_sat {funding_sat}")]
    AmountsExceedFunding { funding_sat: u64 },
    #[error("the transaction has no output")]
    NoOutputs,
    #[error("closing fee_sat {fee_sat} exceeds the closer's balance of {balance_sat} sat")]
    ClosingFeeExceedsBalance { fee_sat: u64, balance_sat: u64 },
    #[error("the claim requires a per-commitment point")]
    MissingPerCommitmentPoint,
    #[error("the shared anchor has no key")]
    KeylessOutput,
    #[error("a revocation key requires the per-commitment secret")]
    MissingPerCommitmentSecret,
    #[error("the secrets do not match the signing key")]
    SecretMismatch,
    #[error("input {input_index} does not satisfy its claim: {reason}")]
    InvalidSpend {
        input_index: usize,
        reason: &'static str,
    },
}

impl From<lnquorum_crypto::CryptoError> for ChannelError {
    fn from(_: lnquorum_crypto::CryptoError) -> Self {
        Self::InvalidDerivedKey
    }
}
