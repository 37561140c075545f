//! Mutual closes and force closes.

pub(crate) mod ballot_tally;
pub(crate) mod ballots;
pub(crate) mod force_close;
pub(crate) mod mutual_close;
