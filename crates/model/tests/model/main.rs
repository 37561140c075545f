//! Exhaustive checks of the design, and counterexamples for each weakened rule.
//! Run with `--nocapture` to print state counts and traces.

mod counterexamples;
mod exhaustive;
