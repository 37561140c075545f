//! The client against real voter state machines, over in-memory links on a paused clock.
#![allow(clippy::unwrap_used)]

mod amendments;
mod budgets;
mod byzantine_voters;
mod catch_up;
mod channel;
mod charges;
mod closing;
mod cluster;
mod deferred_check;
mod drain;
mod failover;
mod faults;
mod fencing;
mod history;
mod inbound_payments;
mod ledger_views;
mod measurements;
mod outdated_steps;
mod overlapped_log;
mod points;
mod preimages;
mod records;
mod recovery;
mod slow_links;
mod standby;
mod statements;
mod updates;
mod vote_lock;
mod warm_start;
