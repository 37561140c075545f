//! The `lnquorum` command.

fn main() {}
