//! The voter daemon: the sockets, threads, clock and disk around [`lnquorum_protocol::Voter`].
//!
//! A request passes three threads. The network thread decodes it (`session`). A worker serves it,
//! in order with its sender's other requests on its slot (`scheduler`, `worker`). The commit thread syncs
//! the writes of all finished requests at once, and only then signs and sends their responses
//! (`reply_schedule`, `committer`).

mod amendments;
mod clock;
mod committer;
mod daemon;
mod erasure;
mod error;
mod fair_queue;
mod frame_order;
mod history;
mod interceptor;
mod metrics;
mod network;
mod records;
mod reply_queue;
mod reply_schedule;
mod rotation;
mod scheduler;
mod service;
mod session;
mod timing;
mod worker;

pub use daemon::run_voter;
pub use error::VoterError;
pub use history::IRREVOCABLE_DEPTH;
pub use interceptor::{Interceptor, PassThrough};
pub use records::{RECORD_TABLE, STORE_DIRECTORY, create_store, open_records, open_store};
pub use reply_schedule::{CommitNumber, ReplyBatch, ReplySchedule, Urgency};
pub use rotation::StoppedVoter;
