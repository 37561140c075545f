//! The benchmark: workload files, the load generator, runs on real processes, and the history check.

pub mod checker;
pub mod load;
pub mod preload;
pub mod run;
pub mod workload;
