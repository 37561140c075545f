//! The path of a step, from its submission to its certificate.

pub(crate) mod certification;
pub(crate) mod precheck;
pub(crate) mod rate;
pub(crate) mod request;
pub(crate) mod standby;
pub(crate) mod submission;
pub(crate) mod takeover;
pub(crate) mod tally;
