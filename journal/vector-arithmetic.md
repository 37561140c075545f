# Curve arithmetic in AVX-512 lanes

## Problem

secp256k1 arithmetic was half of a device's samples in a small copy of `capacity.toml`, and [no library](less-cryptography.md) does it faster.
A prototype with AVX-512 IFMA computed eight nonces, term points or sums at once. The plan was to extend that to `a * P`, tweaks and verification by batching the steps of a worker.

A step has only one to five operations of a kind at a time, with hashes between them, and a worker takes one step at a time. Below saturation there is no second step to wait for.

## Decision

**The lanes work within one operation,** so a single step gains at any load, and the voter does not change.

| Operation | What the lanes hold |
|---|---|
| `secret * G` and tweaks | With eight scalars, one each. Fewer scalars each take 2, 4 or 8 lanes for different windows, which a tree of additions then joins. |
| the table of `P`, and the additions of `a * P` | The 32 multiples, and then the 22 windows of the two GLV halves. |
| the 126 doublings of a sum | Up to four sums: the four independent products of one doubling, for two sums at a time. From five on: one sum each. |

The complete formulas of Renes, Costello and Batina take about a tenth more multiplier instructions than Jacobian ones for a mixed addition, and a quarter more for a doubling (counted, not built),
because each output is a sum of two products with one reduction. They need no case for infinity or equal points, and their doubling has two dependent multiplications instead of three.

## Each operation

Microseconds for a whole batch, the best of 2,000 calls on one core of a loaded Intel Xeon virtual machine, without LTO.

| Batch size | 1 | 2 | 4 | 8 | 64 | libsecp256k1, for one |
|---|---|---|---|---|---|---|
| `secret * G`, with erasure | 9.8 | 10.5 | 16.0 | 17.7 | 98 | 19.4 |
| `P + t * G` | 7.2 | 8.1 | 10.6 | 15.5 | 101 | about 10, from a table |
| `a * P` | 20.7 | 24.7 | 45.6 | 57.2 | 436 | 27.0 |
| a sum of two products | 25.3 | 32.9 | 61.6 | 89.0 | 690 | about 57 |
| a sum of four products | 33.3 | 48.7 | 93.3 | 152 | 1,200 | about 111 |
| decompression | 8.5 | 8.5 | 8.5 | 8.5 | 68 | 4.5 |

Each call includes one inversion by `crypto-bigint`: 4.5 in constant time, and 2.1 otherwise. A single decompression stays with libsecp256k1.

`update_cost` on that machine, which makes its four nonces singly:

| HTLCs in each commitment | 0 | 3 | 32 |
|---|---|---|---|
| default build | 723 | 1,166 | 4,625 |
| with `avx512` | 370 | 546 | 1,910 |

A commitment then took up to six calls for its tweaks. It now takes two, which by the first table saves about 17 us a commitment; that change was not timed by itself.

## Wrong guesses

- **`std::array::from_fn` is free.** It lacks the target features of its closure, so the compiler did not inline the closure. Everything took two to four times as long, until `build_limbs` replaced it.
- **A difference between two instruction traces is a leak.** The constant-time test failed twice inside the C library: first in `malloc`, and then, with `malloc` excluded, at an address that varied
  between runs, probably in `memcpy`. It now gives each trace the same heap addresses, and compares all 270,000 instructions.
- **Valgrind can check constant time.** It has no AVX-512. That makes it a CPU without IFMA, on which the tests of the fallback passed.

## Not built

With the feature, 3,000 channels and 600 arrivals/s, the new crate is 18% of a device's samples, its inversions 4%, and the other secp256k1 code 5%. Ed25519 takes 16%.
On the node, all secp256k1 work is 13%.

| Option | Gain on a device (estimated) | Why not |
|---|---|---|
| batches across steps | at most 10%, and only with eight steps queued for each worker: the doubling chains fall from 6% to 2%, the inversions to 1%, and fewer lanes idle | A step's validation would have to be suspended at each of about eight dependent curve calls. |
| 256-bit vectors for a single sum's doublings | 2% | It needs the field arithmetic in two widths. |
| our own inversion | 1.5% | It is more unaudited code. |
| shifts instead of the compiler's multiplications by 21 | under 1% | The compiler turns them back, unless the shift counts are hidden from it. |

## Checks

- Each limb has a bound that depends only on the sequence of operations. Debug builds assert it, so one run covers all inputs.
- The published vectors of BIPs 327, 340, 341 and 445 and of the taproot BOLT pass with the feature, as did 60 unused workload seeds and 100 of the protocol's.
- Three workload seeds give identical reports with and without the feature. The fuzzer ran 533,000 inputs in ten minutes without a failure.
- No test compares the addresses that the code reads. The binary has no gather instruction, and the source indexes memory only with loop counters.
