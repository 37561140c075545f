//! The operator's tools. None of them needs the node.
//!
//! | Task | Start at |
//! |---|---|
//! | decode a proposal for a console | [`describe_proposal`] |
//! | read the settings, submit an approved act | [`Operator`] |
//! | check the devices' outputs | [`audit`] |
//! | get all funds out with K devices | [`recovery`] |

pub mod audit;
mod description;
mod error;
mod link;
mod operator;
mod own_records;
pub mod recovery;
mod wallet;
mod withdrawal;

pub use description::{describe_proposal, format_address, format_devices, parse_devices};
pub use error::AdminError;
pub use link::VoterLink;
pub use operator::{Operator, Submission};
pub use own_records::OwnRecordReader;
pub use wallet::follow_wallet;
pub use withdrawal::{WithdrawalOrder, WithdrawalPlanError, plan_withdrawal};
