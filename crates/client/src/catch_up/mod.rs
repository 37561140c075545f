//! Keeps each connected voter up to date.

pub(crate) mod state_transfer;
pub(crate) mod supervisor;
pub(crate) mod table_transfer;
