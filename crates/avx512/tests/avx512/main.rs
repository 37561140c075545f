//! The public functions of the crate. Without AVX-512 IFMA each test prints `SKIPPED` and passes.

#![cfg(target_arch = "x86_64")]
#![allow(clippy::unwrap_used)]

mod crafted;
mod differential;
mod reference;
mod side_channels;

use lnquorum_avx512::Engine;

fn detect_engine() -> Option<Engine> {
    let engine = Engine::detect();
    if engine.is_none() {
        println!("SKIPPED: this CPU has no AVX-512 IFMA");
    }
    engine
}
