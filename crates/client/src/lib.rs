//! The coordinator library: proposes steps, collects votes and combines shares.
//!
//! A [`Client`] holds no key share and trusts no response. It runs over abstract links
//! ([`VoterLink`]) and an abstract [`StepLog`]; [`Client::open`] supplies TLS and a disk.
//!
//! | Task | Start at |
//! |---|---|
//! | start | [`Client::open`], [`Client::connect`], [`Client::start`] |
//! | open and update a channel | [`Client::reserve_slot`], [`Client::submit`] |
//! | reconnect to a peer | [`Client::resume_slot`], [`Client::check_secret`] |
//! | receive a payment | [`PaymentReceiver`] |
//! | close and sweep | [`Client::sign_closing`], [`Client::force_close`], [`Client::sign_spend`] |
//! | watch and operate | [`Client::list_records`], [`Client::get_health`] |

mod approvals;
mod backoff;
mod budgets;
mod catch_up;
mod charges;
mod claims;
mod client;
mod clock;
mod closing;
mod decaying_count;
mod drain;
mod error;
mod history;
mod hosts;
mod htlc_refusal;
mod inbound_payments;
mod ledger_relay;
mod ledger_views;
mod links;
mod log;
mod metrics;
mod options;
pub mod peer_rules;
mod points;
mod preimage_tally;
mod preimages;
mod records;
mod refusals;
mod releases;
mod roster;
mod signing;
mod slot_pool;
mod slots;
mod steps;
mod vote_collector;
mod watchtowers;

pub use charges::SpendingAllowance;
pub use client::Client;
pub use closing::ballot_tally::VersionCandidates;
pub use closing::force_close::SignedClose;
pub use closing::mutual_close::{ClosingNonce, ClosingSignature};
pub use error::{Action, ClientError, ErrorPolicy, Origin};
pub use hosts::link::{HostLink, StreamKind};
pub use hosts::message::{receive_stream_message, reencode_step_message, send_stream_message};
pub use hosts::step_follower::{StepFollower, WarmStart};
pub use htlc_refusal::{HtlcRefusal, RefusalScope};
pub use inbound_payments::{PaymentHost, PaymentReceiver, PaymentVerdict};
pub use links::health::{Health, VoterHealth, VoterState};
pub use links::link::{RequestReceiver, ResponseSender, VoterLink};
pub use log::step_log::{LogError, LogKey, LogWrite, MemoryLog, StepLog};
pub use log::store_log::StoreLog;
pub use options::ClientOptions;
pub use preimages::{PreimageListing, RecordedPreimages};
pub use records::{ClosedRecords, SlotRecord};
pub use releases::find_ledger_release;
pub use signing::outputs::{CommitmentSignatures, PendingOutput, RevocationSecret};
pub use steps::request::StepRequest;
pub use steps::submission::{CertifiedStep, ResumedSlot, StepMetadata};
