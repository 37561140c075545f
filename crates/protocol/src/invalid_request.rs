//! The causes of [`crate::Refusal::Invalid`].

use borsh::{BorshDeserialize, BorshSerialize};

use crate::history::{MAX_BATCH_GAP_COUNT, MAX_BATCH_ITEM_COUNT};
use crate::spend::MAX_SPEND_INPUT_COUNT;
use crate::{MAX_CLAIM_COUNT, MAX_NONCE_COUNT, Slot, VoterIndex};

/// Why a request is malformed. The message of each variant describes it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum InvalidRequest {
    #[error("commitment {number} is revoked or not held")]
    CommitmentNotHeld { number: u64 },
    #[error("voter {voter} is not in the roster")]
    UnknownVoter { voter: VoterIndex },
    #[error("a closing nonce is required exactly if the peer is the closer")]
    ClosingNonce,
    #[error("no commitment has been revoked")]
    NoRevocation,
    #[error("the state lacks the revoked point")]
    NoRevokedPoint,
    #[error("the peer has no commitment to sign")]
    NoRemoteCommitment,
    #[error("the voter sent an invalid response")]
    UnexpectedResponse,
    #[error("the note has {length} bytes, above the limit of {limit_bytes}")]
    StepMetadataLength { length: usize, limit_bytes: usize },
    #[error("expected the amendment to settings version {version}")]
    AmendmentOrder { version: u32 },
    #[error("the hold's approval is no amendment")]
    HoldApproval,
    #[error("expected StoreLocalCommitment, alone or after StoreRemoteSecret")]
    HoldOperations,
    #[error("the slot holds no commitment of ours")]
    NoLocalCommitment,
    #[error("expected ballot entries for slot {slot} of distinct voters in index order")]
    BallotEntries { slot: Slot },
    #[error("the signature of voter {0} does not verify")]
    VoterSignature(VoterIndex),
    #[error("expected votes of {quorum} distinct voters in index order, got {vote_count} votes")]
    Quorum { quorum: usize, vote_count: usize },
    #[error("expected statements of distinct voters in index order")]
    StatementOrder,
    #[error("expected only the approved amendments after settings version {version}")]
    AmendmentReport { version: u32 },
    #[error("a penalty needs the peer's secret")]
    PenaltyWithoutSecret,
    #[error("inputs of {input_sat} sat do not fit outputs and fee of {spent_sat} sat")]
    InsufficientInputs { input_sat: u128, spent_sat: u128 },
    #[error("expected 1 to {MAX_SPEND_INPUT_COUNT} inputs, got {input_count}")]
    InputCount { input_count: usize },
    #[error("the withdrawal has no transaction")]
    EmptyWithdrawal,
    #[error("the state is not the one that the certificate names")]
    UncertifiedState,
    #[error("the coordinator's signature does not verify")]
    CoordinatorSignature,
    #[error("the header does not follow from the parent and the operations")]
    Header,
    #[error("this approval belongs in the step or the transaction that it allows")]
    ApprovalWithoutStep,
    #[error("the entries of an update quorum do not justify the proposal")]
    UnjustifiedProposal,
    #[error("the cluster has too few voters for ballots")]
    NoBallots,
    #[error("the version is not the certified one")]
    UncertifiedVersion,
    #[error("the close certificate has fewer votes than an update quorum")]
    CloseVoteCount,
    #[error("history requests are served from disk")]
    HistoryRequest,
    #[error("a witness holds no key share")]
    NoKeyShare,
    #[error("nonce count {count} exceeds {MAX_NONCE_COUNT}")]
    NonceCount { count: u32 },
    #[error("claim count {count} exceeds {MAX_CLAIM_COUNT}")]
    ClaimCount { count: usize },
    #[error("the request has {count} {name}, above the limit of {max_count}")]
    ItemCount {
        name: String,
        count: usize,
        max_count: usize,
    },
    #[error("the report does not answer this voter's request")]
    UnrequestedReport,
    #[error("the plan does not have one nonce for each of {job_count} jobs")]
    PlanNonceCount { job_count: usize },
    #[error(
        "expected at most {MAX_BATCH_GAP_COUNT} chunks and {MAX_BATCH_ITEM_COUNT} items, got {chunk_count} and {item_count}"
    )]
    HistoryBatch {
        chunk_count: usize,
        item_count: usize,
    },
    #[error("the response exceeds {limit_bytes} bytes")]
    ResponseSize { limit_bytes: usize },
    /// The text of a [`lnquorum_channel::ChannelError`] or a sighash error, which have no encoding.
    #[error("{0}")]
    Transaction(String),
    /// The text of a [`lnquorum_crypto::CryptoError`].
    #[error("{0}")]
    Cryptography(String),
    /// The text of the error from [`crate::Cluster::new`].
    #[error("{0}")]
    Manifest(String),
    /// Why a ledger view refuses a header, a block or an index entry.
    #[error("{0}")]
    LedgerData(String),
}
