//! The table of operations. To add one, write its method and add a row.

use std::rc::Rc;

use futures::future::LocalBoxFuture;
use rand::seq::IndexedRandom;

use super::Workload;
use crate::Violation;
use crate::simulation::Simulation;

pub(super) struct Operation {
    pub name: &'static str,
    /// Its frequency, relative to the other operations of a run.
    weight: u32,
    pub timing: Timing,
    pub run: fn(Rc<Workload>) -> LocalBoxFuture<'static, Result<(), Violation>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Timing {
    /// It runs beside later operations, and every run has it.
    Traffic,
    /// It runs beside later operations.
    Concurrent,
    /// Like [`Self::Concurrent`], but only in a round. The first two also start while blocks pass.
    Fault,
    /// No other operation starts, and no other task restarts a node, until it returns.
    Exclusive,
}

macro_rules! define_operations {
    ($($method:ident: $weight:literal, $timing:ident;)*) => {
        pub(super) const OPERATIONS: &[Operation] = &[$(Operation {
            name: stringify!($method),
            weight: $weight,
            timing: Timing::$timing,
            run: |workload| Box::pin(async move { workload.$method().await }),
        }),*];
    };
}

define_operations! {
    send_forward: 12, Traffic;
    repeat_forward: 3, Concurrent;
    send_invalid_forward: 2, Concurrent;
    send_small_forwards: 2, Concurrent;
    send_many_forwards: 1, Concurrent;
    release_held_payment: 4, Concurrent;
    pay_new_invoice: 12, Concurrent;
    pay_old_invoice: 3, Concurrent;
    pay_peer: 10, Concurrent;
    repeat_earlier_request: 6, Concurrent;
    update_peer_feerate: 1, Concurrent;

    open_own_channel: 4, Concurrent;
    open_peer_channel: 2, Concurrent;
    request_close: 4, Concurrent;
    close_as_peer: 3, Concurrent;
    misbehave_as_peer: 1, Concurrent;
    withdraw_funds: 5, Concurrent;
    deposit_funds: 1, Concurrent;
    amend_settings: 4, Fault;
    abandon_amendment: 2, Fault;
    rotate_roster: 2, Exclusive;

    restart_node: 4, Exclusive;
    fail_over: 4, Exclusive;
    restart_watchtower: 1, Exclusive;
    disturb_voters: 5, Fault;
    cut_voter_power: 1, Fault;
    lose_quorum: 1, Fault;
    interrupt_at_event: 6, Fault;
    disturb_connection: 4, Fault;
    disturb_bitcoind: 6, Fault;
    reconfigure_bitcoinds: 2, Fault;
    mine_block_early: 4, Fault;
    reorganize_blocks: 2, Fault;
    evict_transaction: 3, Fault;
    change_feerate: 2, Fault;
    fill_mempool: 2, Fault;
    mine_earlier_transaction: 1, Fault;
}

pub(super) fn draw_operation<'a>(
    simulation: &Simulation,
    operations: &[&'a Operation],
) -> &'a Operation {
    (operations.choose_weighted(&mut simulation.get_rng(), |operation| operation.weight))
        .expect("every run has an operation with a weight")
}
