//! The rules of BOLT 2 that a peer enforces and the voters do not. Breaking one costs the channel,
//! but no funds. Every coordinator that updates channels applies them from here.

mod closing;
mod fee_budget;
mod htlc_ids;
mod replacement;

pub use closing::{build_closing_proposal, check_shutdown, check_update_after_shutdown};
pub use fee_budget::{
    FeeBudget, check_new_offers, compute_affordable_feerate, compute_spendable_msat,
};
pub use htlc_ids::iter_added_htlcs;
pub use replacement::{
    check_replaceable, is_at_padding_htlc_limit, iter_droppable_htlcs, needs_padding_htlc,
};
