//! Exhaustive checks of merged steps, decisions, close ballots and recovery, and counterexamples for
//! each weakened rule. Run with `--nocapture` to print state counts and traces.

mod budgets;
mod counterexamples;
mod decisions;
mod early_offer;
mod exhaustive;
mod forwards;
mod inbound_payments;
mod instances;
mod large;
mod rebalancing;
mod rotation;
mod rotation_votes;
mod standby;
mod timeouts;

use std::fmt::Debug;
use std::hash::Hash;
use std::time::Instant;

use lnquorum_model::ballots::{BallotModel, Config};
use stateright::{Checker, HasDiscoveries, Model};

fn check_config(config: Config) {
    check_exhaustively(BallotModel::new(config), config);
}

/// Explores all states of `model`, or up to a violation, and asserts every property.
fn check_exhaustively<M>(model: M, config: impl Debug)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    let started_at = Instant::now();
    let builder = model.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.threads(thread_count).spawn_dfs().join();
    let (state_count, duration) = (checker.unique_state_count(), started_at.elapsed());
    println!("{state_count} states in {duration:.1?}: {config:?}");
    checker.assert_properties();
}

/// Returns a short trace that violates `property`, and panics if there is none.
fn find_violation<M>(model: M, property: &'static str) -> Vec<M::Action>
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let builder = (model.checker()).finish_when(HasDiscoveries::AnyOf([property].into()));
    let checker = builder.spawn_bfs().join();
    let trace = checker.assert_any_discovery(property).into_actions();
    let lines = Vec::from_iter(
        trace
            .iter()
            .map(|action| checker.model().format_action(action)),
    );
    let (action_count, state_count) = (trace.len(), checker.unique_state_count());
    println!(
        "violates '{property}' in {action_count} actions ({state_count} states):\n  {}",
        lines.join("\n  ")
    );
    trace
}
