# Less cryptography on a device, and its price in CPU time

## Problem

A device linked six secp256k1 implementations (three of libsecp256k1, `k256`, `crrl`, arkworks), an
Ed25519 verification written by us, and share points, whose endorsement has no proof and which stop
helping once a device is slow. All were there for speed. **5090ac4 is the last release commit with that
code.** Now there are two implementations, `bitcoin`'s libsecp256k1 and `k256`.

The second goal was to win the CPU time back with library calls only. **That is a miss on the device:**
an update took 842 us, 1,467 after the removals, and takes 1,334 now. While a device is slow it took 1,043.

## Each change by itself

Microseconds from `update_cost` with 3 HTLCs, release builds, one binary for each commit. Each figure is
the minimum of five alternating runs on a 32-core AMD EPYC virtual machine with a load average of 50 to
60. Rows that a commit does not touch agree within 1% (votes: 4%). The machine has no instruction counters.

| Commit | Operation | Before | After | Device, one update |
|---|---|---|---|---|
| 5090ac4's code | | | | 842 |
| Delete the generator table | build a commitment | 147 | 286 | 1,180 (+337) |
| Verify Ed25519 only with `ed25519-dalek` | a new batch of votes | 31 | 42 | not in the sum |
| Link one copy of libsecp256k1 | `secret * G` | 17.1 | 20.7 | 1,240 (+56) |
| Fix new points only with weighted terms | a point on a device | 38 | 261 | 1,467 (+227) |
| | on the node (12 is from weighted-terms.md) | 12 | 240 | |
| Share one field inversion among the tweaks | build a commitment | 295 | 249 | 1,370 (-97) |
| Put the generator into a batch's multiplication | verify the peer's signatures | 187 | 179 | 1,362 (-8) |
| | node: combine the shares | 325 | 314 | |
| Sign with the HTLC key that the commitment has derived | nonces and shares | 361 | 335 | 1,335 (-27) |
| | node: combine the shares | 314 | 291 | |
| Sum the reported term points before they are compressed | node: a point | 241 | 202 | |
| Parse each voter's Ed25519 key once | a new batch of votes | 42 | 38 | not in the sum |
| Verify a vote batch once | a new batch of votes, one thread | 38 | 39 | not in the sum |

With 32 HTLCs the three totals are 3,838, 5,675 and 5,192; with none, 456, 841 and 806.

**One verification for each batch.** The node verified a batch 2.5 times, because its votes wake tasks on
several threads, which all missed the cache. Now one thread verifies and the others sleep on a `OnceLock`.
A throwaway program released T threads from a barrier onto the same 10,000 batches. CPU microseconds a
batch, the barrier included, best and worst of three:

| Threads | Before | After |
|---|---|---|
| 1 | 43 (52) | 44 (58) |
| 4 | 163 (238) | 133 (148) |
| 8 | 430 (459) | 274 (340) |

The barrier and the wake-ups cost far more than expected, so the saving is less than the count of
verifications suggests. It was not measured in a running node. Verifying in each link's reader would need
no waiting, but would also verify the late votes that nobody uses.

**`curve25519-dalek`'s AVX-512 backend** verifies a batch in 24 instead of 39, faster than the deleted
table, and is selected at run time. It needs `--cfg curve25519_dalek_backend="avx512"` in `rustflags`.

## One libsecp256k1

`bitcoin` 0.32 requires `secp256k1` 0.29, so that is the copy. It lacks the signed-digit comb (the 56 us)
and MuSig2. The product used the latter only for key aggregation, which `lnquorum-crypto` also has.
`k256` stays, because libsecp256k1's API has no scalar field and no multi-scalar multiplication.

## A share point in a pending step

The plan was to delete the endorsement entirely. **Its check had to stay.** At 3-of-5, one device and two
witnesses can be locked on a step of format 2. No other step can then be certified, and the other devices
have not checked the point.

| Option | Result |
|---|---|
| Refuse every share point | that channel stalls for good |
| Accept it if the device's own share point fits | K-1 liars fit a known secret through one honest share point |
| Accept it on the votes of K devices | fewer than K may have voted |
| Let locked voters vote for a replacement | the first step may have a hidden certificate: two for one sequence number |
| Accept it unchecked and replace the point later | a hostile node sends the forged point to the peer first |
| **Check the endorsement, and never issue one** | 20 lines; a new one needs a PRF value under the key that colluders lack |

Nothing in a step or a state tells format 2 from a hostile imitation, so the check cannot be limited to
the first step after the upgrade. A node that kept endorsements from before the upgrade can still use
them; their points are as safe as they were then.

## Forged points in the simulation

The checker verified only share points, so a forged weighted point would have passed. It now requires the
weighted sum, and the true term of a group without a colluder. The attack has four forms: replaced terms,
false disputes, a replaced sum, and a new share point. With the mutation `commitment_point` the search
reports a forged point in its first seeds.

## Points for merged steps

A channel can now revoke in every round trip. A test in simulated time does so at 2 and 20 ms, and makes
one device 300 ms slow. It failed twice at 2 ms:

- Step 6 of a burst waited 2 ms, because its point was in the 25 ms batch. A queue is now filled at once if
  one of its next three points is not requested.
- At the onset a step waited 65 ms: 32 points last 64 ms, and a device is marked slow after about 125 ms.
  64 passed the onset; the bound is 80. Only a channel with that many recent revocations reaches it.

## Not built, and wrong guesses

- **Weighted terms have little slack.** The device already summed its own six terms as scalars. Fewer
  reporters for each group would let two liars in one group go undisputed while its honest member is up.
- **Confirming other devices' terms by the weighted sum** instead of six multiplications would save an
  estimated 80 us, but adds a round, and a mismatch names no group.
- **Little else is repeated.** Call counts under callgrind show one build of each commitment, one session for
  each job and one check of each point on each participant. The node computes each verification nonce
  twice (42 us), to send it and to check the peer's signatures.
- `k256`'s `mul_by_generator` copies its table in the source, but the compiler removes that. A third of the
  example's samples are `k256`'s point addition, and 27% libsecp256k1's field multiplication.
- Batching `secret * G` in `k256` gains nothing: 20.1 before normalization, against 21.1.

What remains of 1,334: 20 public tweaks at about 19, 16 secret multiplications of the generator at 21, ten
`a * P` at 28, and two multi-scalar multiplications of about 240 together. The old table's 8.5 us a tweak
needs a library with a larger generator table.
