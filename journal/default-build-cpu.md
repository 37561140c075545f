# A device's CPU time without curve code of our own

## Problem

A device took 2.4 ms an arrival in `capacity.toml` at `17c5a26e`, and the target was 0.85 times that. `13ad014c` already had 2.03 ms in one run.
**The changes below gain about 7% more, with 10,000 channels. They were not measured with 100,000.** The default build remains bound by its libraries.

## Profile

Microseconds an arrival of an average device at `13ad014c`, from `perf` with call graphs: 16,000 channels, 900 arrivals/s, 16 cores of a loaded Intel Xeon.

| Of 1,446 | | Avoidable |
|---|---|---|
| the peer's signatures, with our commitment | 241 | no |
| signature shares, with the peer's commitment | 210 | no |
| term points | 191 | a third: 9 multiplications for one point's 6 |
| Ed25519 verification, 141 of it in certificates | 162 | with fewer commits |
| sums of terms | 114 | the 47 that were computed during a vote, mostly on devices that had not summed the point |
| commits of the store, and the retirement of its segments | 116 | with fewer commits |
| nonces | 88 | no: they match the signatures |
| transitions, 23 of it the check of the peer's secret | 55 | half of that check |

A witness took 556, of which Ed25519 was 180. A watchtower took 228, of which Ed25519 was 87.

## Each change by itself

One binary with a switch for each, on an idle machine with 32 AMD EPYC vCPUs: `capacity.toml` with 10,000 channels and 2,000 arrivals/s for 10 s. Two runs each, and all passed their history check.
**The two runs without a change differ by 6%, so only the last row is outside that range in both runs.**

| Change | Device, us | Witness, us | p50, ms |
|---|---|---|---|
| none | 1,870, 1,766 | 508, 472 | 302, 141 |
| a queue of points grows only from the third recent revocation on | 1,781, 1,756 | 502, 494 | 229, 203 |
| a step prefers the devices that summed its point | 1,794, 1,715 | 491, 475 | 207, 99 |
| commits up to 5 ms apart from 1,500 steps/s on, instead of 2 ms from 2,000 | 1,772, 1,811 | 463, 478 | 158, 214 |
| the same with 10 ms (not kept) | 1,768, 1,786 | 452, 472 | 163, 217 |
| **the three that were kept** | 1,713, 1,658 | 476, 452 | 146, 74 |

The first saves work only the first time that a channel is used after a start, because a longer queue's points are used later. That is most arrivals of a 30 s run with 100,000 channels, and few of a long one.
The commits' spacing starts above 1,000 steps/s because `slow_device.toml` is near that rate, and any spacing disables early commits.

These were not measured by themselves. The rows above include the first three.

- A peer's revealed secret is checked with the generator's table: about 10 us instead of 20, by the table below, on every voter.
- A voter cached only the first of its own signatures in a commit, and verified the others when they came back.
- A request's nonces take one `getrandom` call instead of one each.
- The index of fee outputs removed and inserted all of a slot's entries at each vote and certificate, which took 25 us an arrival in `backed_forwards.toml`. It now changes only the entries that differ.
- The default limit on workers is 16 instead of 8. No run reached the 5,500 arrivals/s at which that should matter.

## Libraries

Microseconds, best of 40 rounds on the loaded Xeon.

| Operation | libsecp256k1 of `bitcoin` 0.32 | libsecp256k1 0.8, through `secp256k1` 0.33 | `k256` |
|---|---|---|---|
| `secret * G` | 19.6 | 43.3 | 20.2, before normalization |
| `a * P` | 28.3 | 26.5 | 39.2 |
| two, three, four products | 59, 88, 117 (computed) | | 57, 75, 93, before normalization |
| a tweak's 33 table entries | 9.7 | 9.4 | 7.2, and 4.3 to normalize |
| a BIP 340 signature | 32.2 | 31.0 | |

So `curve/portable.rs` uses `k256` from three products on, and for verification, which needs no normalization.

## Wrong guesses, and what was not built

- **The newer libsecp256k1 wins, with its comb.** Its Rust wrapper randomizes the context after each `secret * G`, which doubles the time. The other operations gain 3 to 7%, too little for a second copy.
- **A shared inversion makes tweaks cheaper.** `k256`'s normalization takes twice libsecp256k1's, so the two or three tweaks of one level gain almost nothing.
- **A wider table.** With 11 bits a tweak takes 7.5 with a warm cache, but the table grows from 0.5 to 3 MB in every process. That is at most 2% of a device.
- **One reporter for each group.** It saves four multiplications of the generator (78 us), but all five devices must then sum each point (about 50 us more on average). It also needs a second round to name a liar.
- **Batch verification of Ed25519.** `ed25519-dalek`'s batch can accept a signature that its strict check refuses, so a lying voter could make honest voters disagree on a certificate.
- **Watchtowers.** Their cost is mostly the certificates of the changed states, and the tests poll every second. They were left as they are.

## Fee budgets

With 30,000 sat HTLCs instead of 1,000, one pair of loaded runs of `backed_forwards.toml` showed the same total on a signing device, within the noise, and 200 us more on a witness.
On the device, Ed25519 verification rose by 65 us, commits by 43, and the index by 25. Only the index was changed.

The comparison with VLS is in [its README](../benchmarks/vls/README.md).
