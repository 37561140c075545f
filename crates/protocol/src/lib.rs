//! Steps, votes, certificates, policy and the voter state machine, without I/O.
//!
//! | Topic | Start at |
//! |---|---|
//! | who votes, and how many | [`Cluster`], [`Quorums`] |
//! | what is certified | [`SlotState`], [`Step`], [`Operation`] |
//! | the rules of a step | [`Transition`], [`Rule`] |
//! | what devices sign | [`SigningTarget`], [`spend::SpendRequest`], [`CloseCertificate`], [`run_sign_checks`] |
//! | a close after a split vote | [`BallotEntry`], [`BallotProposal`] |
//! | which outputs pay for a claim | [`Budget`], [`AdmissionStatement`], [`EndStatement`] |
//! | a received payment | [`InboundPayment`], [`PartHolds`], [`Settlement`] |
//! | a change of the roster | [`Seal`], [`Lineage`] |
//! | the wire protocol | [`Request`], [`Response`], [`Refusal`] |
//! | locks, watermarks and catch-up | [`Voter`], [`VoteRecord`] |

mod approval;
mod ballot;
mod budget;
pub mod chain_sync;
mod checkpoint;
mod close;
mod cluster;
mod decision;
mod epoch;
pub mod fee_outputs;
mod funding_height;
pub mod history;
mod inbound_payment;
mod invalid_request;
pub mod ledger;
mod legacy;
mod manifest;
mod memory_budget;
mod message;
mod offer;
mod overview;
mod own_keys;
mod point;
mod preimage_record;
mod quorum;
mod refusal;
mod rotation;
mod rule;
mod settings;
mod settings_version;
mod sign_checks;
mod size;
pub mod spend;
mod state;
mod step;
mod step_check;
mod subject;
mod transition;
mod validation_context;
mod voter;
mod watchtower_pass;

pub use approval::*;
pub use ballot::*;
pub use budget::*;
pub use checkpoint::Checkpoint;
pub use close::*;
pub use cluster::*;
pub use decision::*;
pub use epoch::{Epoch, Liveness, LivenessCounter, SignedEpoch};
pub use inbound_payment::*;
pub use invalid_request::InvalidRequest;
pub use legacy::allowance::Allowance;
pub use legacy::fee_lock::{FeeLock, LockedFee, SignedFeeLock};
pub use legacy::inbound_payment::{
    LegacyInboundPayment, LegacyInboundPaymentHeader, LegacyInboundPaymentStage,
};
pub use legacy::share_assignment::ShareAssignment;
pub use legacy::table_backing::TableBacking;
pub use manifest::*;
pub use message::*;
pub use offer::*;
pub use overview::*;
pub use point::*;
pub use preimage_record::*;
pub use quorum::*;
pub use refusal::*;
pub use rotation::*;
pub use rule::*;
pub use settings::*;
pub use settings_version::check_funded_terms;
pub use sign_checks::*;
pub use size::*;
pub use state::*;
pub use step::*;
pub use step_check::*;
pub use subject::*;
pub use transition::*;
pub use validation_context::*;
pub use voter::*;
pub use watchtower_pass::*;
