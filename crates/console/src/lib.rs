//! What an operator does on a voter's host. None of it needs the node or a coordinator's client.
//!
//! | Task | Start at |
//! |---|---|
//! | decode a proposal for a console | [`describe_proposal`] |
//! | read the settings, submit an approved admin operation | [`Operator`] |
//! | choose the inputs of a withdrawal | [`plan_withdrawal`] |
//! | compare a recovery plan with a device's records | [`review_plan`] |
//! | check the devices' outputs | [`audit`] |
//! | exchange the files of a set-up or a rotation | [`relay`] |

pub mod audit;
mod description;
mod error;
mod link;
mod operator;
mod own_records;
pub mod relay;
mod review;
mod wallet;
mod withdrawal;

pub use description::{describe_proposal, format_address, format_devices, parse_devices};
pub use error::AdminError;
pub use link::{REQUEST_TIMEOUT, VoterConnection, build_response_error, compute_transfer_timeout};
pub use operator::{Operator, Submission};
pub use own_records::OwnRecordReader;
pub use review::{PlanReview, has_unspent_output, review_plan};
pub use wallet::follow_wallet;
pub use withdrawal::{WithdrawalOrder, WithdrawalPlanError, plan_withdrawal};
