//! Simulated ledger, peers, links and faults, with the load generator and checkers.
