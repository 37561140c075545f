# Reducing the curve work of an update

[less-cryptography.md](less-cryptography.md) later removed both tables and the second and third libsecp256k1.

## Problem

A device that validates and signs spent 1.4 to 1.5 ms on the cryptography of an update with three HTLCs
in each commitment, and about 15 vote verifications on top at low rates. The goal was half of that,
with identical results, no `unsafe`, portable builds and no curve algorithm of our own. **The result is
0.81 ms, 58%: a miss.** Share points account for 0.19 ms of the gain, the changes below for 0.40.

All figures are microseconds on one core of a **loaded** AMD EPYC virtual machine, from release builds
without LTO. They are minima over alternating runs of `examples/update_cost.rs` in `lnquorum-channel`.
Minima drift by about 5% between series, and a run with a busy sibling thread takes 1.7 times as long.

## Each change by itself

| Commit | Operation | Before | After | One update |
|---|---|---|---|---|
| Multiply the generator with libsecp256k1's signed-digit comb | `secret * G` | 18.5 | 15.4 | -50 |
| Add public tweaks with a precomputed table of the generator | build a commitment | 283 | 185 | -220 |
| | verification nonce | 48 | 27 | |
| Verify a commitment's signatures as one batch | the peer's signatures, 1 HTLC | 160 | 159 | |
| | 3 HTLCs | 227 | 187 | -40 |
| | 32 HTLCs | 1,242 | 730 | |
| | combine shares, 3 HTLCs | 353 | 294 | |
| | combine shares, 32 HTLCs | 2,411 | 1,629 | |
| Verify votes with a table for each frequent signer | a new batch of votes | 50 | 34 | not in the sum |
| Compute a device's share coefficients once | derive a share | 3.3 | 1.7 | -7 |
| Hash an attestation's cache key without an allocation | a cached vote | 1.1 | 0.9 | not in the sum |
| Prefetch the table entries of each tweak | build a commitment | 189 | 155 | -80 |
| | verification nonce | 28 | 20 | |

## `P + t * G` with a public tweak

An update has 21: nine in each commitment, two nonce offsets and the signer's HTLC key.

| Option | One tweak, warm cache | Build a commitment |
|---|---|---|
| libsecp256k1's `add_exp_tweak`, which does 128 doublings | 21 to 23 | 295 |
| `ark-ec`'s table over `ark-secp256k1`, 8 / 11 bits, in a batch of 8 | 16 / 14 | not built |
| libsecp256k1's constant-time comb, then an addition | 17 | 233 |
| `ark-ec`'s table over `k256` points, 7 bits | not timed | 231 |
| `ark-ec`'s table over `crrl` points, 7 / 8 bits | not timed / 8.5 | 193 / 186 |
| **the last with prefetching** | | 155 |

A point addition takes 0.38 in `ark-secp256k1`, 0.26 in `k256` and 0.15 in `crrl`. No library was found
that has both a fast field and a large fixed-base table, so an adapter joins two.

The price is 768 KiB, 200 lines of trait implementations, and two more library families. `crrl`'s
author calls it a research library, and its last release is 0.9.0. It sees no secret, libsecp256k1
checks that each of its results is on the curve, and a test compares every table entry with
libsecp256k1. To drop it, compute `add_generator_multiples` with `multiply_generator` and `sum_points`:
that is the third row, and costs about 180 an update.

## Wrong guesses

- **arkworks alone gives 5 to 7.** Its generic Montgomery field is the slowest of the four libraries.
  Its Pippenger takes 17 a point at 128 points, as much as `k256`'s Straus method at 10.
- **A table over `k256` wins.** It was built, and only tied with the comb, which needs no memory. A mixed
  addition is no faster than a projective one there. Without prefetching, an 8-bit window was slower than
  a 7-bit one.
- **Timing one operation in a loop predicts its cost.** The verification nonce took 15 in a loop and 28
  between other operations. The difference was cache misses, and led to the prefetch.
- **C compiler options matter.** `-O2`, `-fno-tree-vectorize`, `USE_ASM_X86_64`, higher inlining limits and
  `-mbmi2` changed libsecp256k1 by less than the noise. The largest comb that it ships (43 blocks of 6
  teeth) gains at most 1 of 15.5, and would need `CFLAGS` for every C dependency.
- **Batch verification wins severalfold.** It gives 19 a signature instead of 31 to 35. The square root of
  each nonce takes 4 of that, and `k256`'s additions are slower than libsecp256k1's. Two BIP 340
  signatures alone are estimated to break even, so `find_invalid` batches from three.
- **The nested session can do one multiplication instead of two.** BIP 327 hashes the nested nonce to get
  the factor of the second.
- **Hashing is worth optimizing.** SHA-256 already uses the SHA instructions, and is under 3% of a build.

## Not chosen

- **`p256k1`**, which exposes libsecp256k1's multi-scalar multiplication: 7.2.2 does not compile without
  `bindgen`, which needs libclang on every build machine.
- **`curve25519-dalek`'s AVX-512 backend.** It verifies a vote in 22 where the tables take about 30, and is
  selected at run time. But it needs `--cfg curve25519_dalek_backend="avx512"` in `rustflags`, which
  `cargo install` does not read from the repository, and it does nothing on other CPUs.
  `VartimeEdwardsPrecomputation` gains nothing, because the doublings remain. `crrl` takes 33.
- **`codegen-units = 1`** for `k256` and `lnquorum-crypto`: 7% of an update without LTO, 1.5% with the
  release profile's thin LTO.
- **Passing the HTLC key from the commitment to the signer**: one tweak, 1% of an update, for a job that
  would carry an unchecked key.
- **Uncompressed term lists.** Their square roots matter only while too few devices respond for share points.

## What remains

| Part of 809 | Calls | Total | Bound by |
|---|---|---|---|
| `a * P`: two revocation keys, five for signing, one for verifying | 10 | 250 | libsecp256k1 |
| `secret * G`: eight for nonces, a share point, the peer's secret | 10 | 150 | libsecp256k1 |
| `P + t * G` | 22 | about 160 | `crrl`'s additions |
| the batch's multi-scalar multiplication and square roots | 1 | about 130 | `k256` |
| hashing, scripts, sums of points, the endorsement | | about 120 | |

The rest needs fewer operations, that is other constructions, or a library with vectorized field arithmetic.

## One update, by phase

`update_cost` in microseconds: the best of several runs at 3-of-5, with keyed anchors and no LTO, on one core of a busy AMD EPYC.

| HTLCs in each commitment | 3 | 32 |
|---|---|---|
| Build both commitments | 273 | 893 |
| Term points and terms | 99 | 99 |
| Check the term list and its point | 123 | 125 |
| Check the peer's secret | 21 | 21 |
| Verification nonce | 17 | 18 |
| Verify the peer's signatures | 162 | 575 |
| Nonces and signature shares | 274 | 2,028 |
| **One update** (602 with no HTLC) | **964** | **3,768** |
| Not included: verify one batch of a voter's votes (39 without AVX-512 IFMA, which needs a build from a checkout) | 24 | 31 |
| Coordinator: the weighted point | 186 | 186 |
| Coordinator: combine and verify the shares | 255 | 1,362 |
