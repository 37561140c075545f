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
//! | close and sweep | [`Client::sign_closing`], [`Client::force_close`], [`Client::sign_spend`] |
//! | watch and operate | [`Client::list_records`], [`Client::get_health`] |

mod allowances;
mod approvals;
mod backoff;
mod ballot_tally;
mod ballots;
mod catch_up;
mod certification;
mod claims;
mod client;
mod error;
mod exchange;
mod fencing;
mod force_close;
mod health;
mod history;
mod latency;
mod link;
mod log;
mod mutual_close;
mod nonce_pool;
mod nonces;
mod options;
mod outputs;
mod points;
mod precheck;
mod preimages;
mod records;
mod refusals;
mod signer_selection;
mod signing;
mod slot_pool;
mod slots;
mod standby;
mod statements;
mod step;
mod step_log;
mod step_rate;
mod step_request;
mod step_tally;
mod store_log;
mod supervisor;
mod takeover;
mod tls;
mod vote_collector;
mod vote_lock;

pub use ballot_tally::VersionCandidates;
pub use client::Client;
pub use error::{Action, ClientError, ErrorPolicy, Origin};
pub use force_close::SignedClose;
pub use health::{Health, VoterHealth, VoterState};
pub use link::{RequestReceiver, ResponseSender, VoterLink};
pub use mutual_close::{ClosingNonce, ClosingSignature};
pub use options::ClientOptions;
pub use outputs::{CommitmentSignatures, PendingOutput, RevocationSecret};
pub use preimages::RecordedPreimages;
pub use records::SlotRecord;
pub use step::{CertifiedStep, Note, ResumedSlot};
pub use step_log::{LogError, LogKey, LogWrite, MemoryLog, StepLog};
pub use step_request::StepRequest;
pub use store_log::StoreLog;
