//! Simple taproot channel keys, scripts, transactions and BOLT 2 messages.
//!
//! [`ChannelContext`] holds what is constant for a channel and builds its [`Commitment`] and
//! [`ClosingTransaction`] values. A [`Claim`] describes how the local party spends one output on
//! chain. The crate has no I/O and no threshold code, so single-key nodes can use it too.
//!
//! [`Side::Local`] always means the party that holds the context. The party that can broadcast a
//! commitment is its *owner*; BOLT 3's `to_local` output pays the owner.

pub mod borsh_adapter;
mod claim;
mod classify;
mod closing;
mod commitment;
mod context;
mod error;
mod fee;
mod format;
pub mod invoice;
mod keys;
mod parameters;
mod scripts;
#[cfg(feature = "single-signer")]
pub mod single_signer;
mod spend;
mod taproot;
#[cfg(feature = "wire")]
pub mod wire;

pub use claim::Claim;
pub use classify::{OutputKind, extract_preimage};
pub use closing::{ClosingProposal, ClosingTransaction, ClosingVariant, is_valid_shutdown_script};
pub use commitment::{
    Commitment, CommitmentContent, CommitmentHtlc, HTLCS_PER_TASK, Htlc, MAX_COMMITMENT_NUMBER,
    MAX_HTLC_COUNT, compute_payment_hash,
};
pub use context::{ChannelContext, FundingKey, attach_funding_signature};
pub use error::ChannelError;
pub use fee::{compute_commitment_fee_sat, compute_commitment_weight, is_htlc_trimmed};
pub use format::{ANCHOR_SAT, CommitmentFormat, MAX_SHARED_ANCHOR_SAT, get_shared_anchor_script};
pub use keys::{
    Basepoint, CommitmentKeys, DerivedKey, HtlcKeys, KeyDerivation, KeyPathTweak, SigningKey,
};
pub use parameters::{ChannelParameters, PartyConfig, PartyKeys, Side};
pub use spend::{INPUT_BASE_WEIGHT, LockTimeRule, SpendPlan};
