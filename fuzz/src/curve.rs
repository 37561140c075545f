//! Compares `lnquorum-avx512` with libsecp256k1 and `k256`. The first byte selects the function,
//! and the rest is its batch. It needs a CPU with AVX-512 IFMA.

#![no_main]
#![cfg(target_arch = "x86_64")]

#[path = "../../crates/avx512/tests/avx512/reference.rs"]
mod reference;

use k256::elliptic_curve::ops::Reduce;
use k256::{Scalar, U256};
use libfuzzer_sys::fuzz_target;
use lnquorum_avx512::Engine;

fuzz_target!(|input: &[u8]| {
    let engine = Engine::detect().expect("this CPU has no AVX-512 IFMA");
    let [selector, bytes @ ..] = input else {
        return;
    };
    let scalars = Vec::from_iter(bytes.as_chunks().0.iter().map(parse_scalar));
    let pairs = Vec::from_iter(scalars.as_chunks().0.iter().map(|&[a, b]| (a, b)));
    match selector % 16 {
        0 => reference::check_generator(engine, &scalars),
        1 => reference::check_tweaks(engine, &pairs),
        2 => reference::check_decompression(engine, bytes.as_chunks().0),
        variant => {
            // The first pair of each sum is its addend, as a product that a later one can cancel.
            let sums = (pairs.chunks(usize::from(variant - 2)))
                .map(|chunk| (chunk[0].0 * chunk[0].1, chunk[1..].to_vec()));
            reference::check_sums(engine, &Vec::from_iter(sums));
        }
    }
});

/// The first byte selects the sign, so that one mutation turns an equal point into the opposite one.
fn parse_scalar([sign, bytes @ ..]: &[u8; 33]) -> Scalar {
    let scalar = Scalar::reduce(&U256::from_be_slice(bytes));
    if sign % 2 == 0 { scalar } else { -scalar }
}
