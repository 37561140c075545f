//! Every way in which a channel ends on the ledger, with the wallet's final balance checked to the
//! satoshi.

mod balance;
mod breach;
mod bulk;
mod closed_channels;
pub mod fee_mutations;
mod force_close;
mod hidden_step;
pub mod ledger_account;
mod ledger_faults;
pub mod misfunding;
mod old_breaches;
mod partial_history;
mod pinning;
pub mod preimages;
mod pruned_ledger;
pub mod scenario;
mod spend_policy;
mod switched_voters;
mod wallet;
mod watchtower;
