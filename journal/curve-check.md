# A check of the batched and the vector curve arithmetic

The check covered `crypto/src/curve`, `crates/avx512` and the shorter point queues. It found no wrong result.

## Fixed

**Used nonces stayed in freed memory.** `SecretNonce` erased itself when dropped, but each move out of a vector or the pool left its bytes behind. A used nonce and its public signature share
give the key share. The scalars are now boxed, so they never move. The defect is older than the batches, and needs read access to a device's memory, which also has the group keys.

## Results

| Question | Method | Result |
|---|---|---|
| Do the batches compute what 13ad014c did? | One seeded program logged 7,536 results at 2-of-3, 3-of-5 and 3-of-7: terms, sums, shares, templates and signatures, with wrong terms, shares and nonces, and points at infinity. About 3,600 were errors, with their culprits. | The logs of 13ad014c, the default build and `avx512` are identical. |
| Does a batch equal its single operations? | `batched_points.rs`; these functions had no direct test. | Yes, also with one wrong term or tweak at each index. |
| Is the vector code right for points that a peer chooses? | `crafted.rs`: extreme limbs of x, y = 1 and -1, points related by small factors and the endomorphism, the largest GLV halves, 999 products, and an invalid encoding in each lane. The earlier tests had only multiples of the generator, whose coordinates look random. | It equals libsecp256k1. |
| Are the limb bounds and each `unsafe` sound? | Reading. The largest magnitude is 768, against a limit of 2,000. | Yes. |
| Is `secret * G` constant-time, and its stack erased? | The tests in `side_channels.rs`, also fully optimized without LTO. | Yes. |
| Do the published vectors pass? | BIPs 327, 340 and 445, with and without the feature. | Yes. |
| Does a CPU without IFMA work? | The curve and batch tests with the feature, under Valgrind. | Yes. |
| Do the shorter queues weaken a secret or P8? | Reading, and the client's tests with lying and slow voters. | No. K devices still compute each sum, and each device checks its own terms before it votes. The preference only orders devices that were already eligible. |

**The variable-time check of the peer's secret is acceptable.** Its one caller gets the value from the untrusted node, and the revocation key also needs our basepoint's secret.
The checks of our own secrets, and of a peer's claims about them, remain constant-time.

## Changed tests

- The two gateway cases of 52a7a9a8 fail with 13ad014c for their stated reasons, and pass now.
- The five cases with a new set-up in f662ab11 keep their final assertions and pass. Their triggers still occur: the logs show the conflict and the missing part, and the two channels close.
  They were not run against their original bugs.

## Lesser finds

- `unconfirmed_conflict_pays_withdrawal_twice` does not assert that its two withdrawals conflict. They do, but another coin selection could make it pass without a conflict.
- The side-channel tests compare two sets of secrets. The instruction trace covers chunks of eight secrets and of one, but none of two to four.
- Without IFMA the tests of `crates/avx512` print `SKIPPED` and pass, so CI checks that crate only on a suitable CPU.
- The default build leaves copies of scalars on the stack, as before.
- A refused `SumTerms` request now caches none of its sums. Its error names the first wrong term, even if an earlier list has an invalid point.

## Not checked

The release build with thin LTO for constant time and erasure; memory addresses and measured times; other architectures; and the latency of the shorter queues under load.
