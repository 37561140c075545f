# Weighted terms or share points (VPSS1) for per-commitment points

[less-cryptography.md](less-cryptography.md) later removed share points.

## Problem

The point for state n+2 is fixed during an update, and updates must continue while K-1 devices are
down. So K reporters must suffice, and K-1 of those may lie. A lying reporter must not be able to
choose a point whose secret it knows.

## Options

1. **Plain sum of term points.** With K devices online, some group has one reporter. It reports
   `x * G` minus the other points, and knows the secret `x`. No honest device can notice, as none
   is in that group. `cancellation_succeeds_on_an_unweighted_sum_and_fails_on_the_weighted_one`
   reproduces this at 2-of-3, 3-of-5 and 3-of-7.
2. **Weighted terms.** Each weight hashes the whole list. The same test solves for the current
   weights, three times in a row; each solution changes the list, and so the weights.
3. **Share points.** Each device converts its terms to one Shamir share and reports one point. 2K-1
   points on one polynomial include K honest ones, which fix it. At N = 2K-1 that takes every
   device, and one wrong point stops it without naming the liar, so it cannot be the only way.

The first release had weighted terms only. "Use share points while 2K-1 devices respond" added the
third option as the usual path, with the second as its fallback.

## What a voting device needs to see

K-1 liars can fit a polynomial with a known secret through the share point of the one honest device
in a quorum (`liar_can_fit_a_known_secret_through_one_honest_share_point_but_gets_no_endorsement`).
So that device needs evidence from 2K-1 devices, and it must reach the same verdict after losing its
disk. Only the last option was built; the figures of the others are computed for 3-of-5.

| Evidence in the step | Why not, or why |
|---|---|
| Five signed share points | Four verifications cost 180 us, nearly the whole gain, unless batches are large. With batches the Merkle paths make it 1.9 KB a point, in each step and in the queue of each idle channel. |
| Five share points with pairwise MACs | The node cannot check a MAC. A liar spoils those for the honest devices, witnesses lock on the step, and the channel stalls for good. |
| None: devices remember checked points | A restart loses them, and the pending step can no longer be validated. |
| One receipt per device, from a second round | A device that was absent has none, and cannot vote when another one fails. |
| **An endorsement under the group keys, from a second round** | 100 bytes, and 3 us to verify. The node can check it, because its shares lie on a polynomial too. A spoiled MAC shows in the second round, before anything is logged. Devices keep no state. |

The price is the second round. It is hidden by longer queues, and by never letting an update wait
for it: a point that is needed now is fetched as weighted terms.

## Numbers

Microseconds for one state, from `examples/costs.rs` on one core of a loaded AMD EPYC machine, best
of 3 runs; the worst took up to twice as long. A device reports, checks and releases. Share points
are timed in a batch of one, with their MACs and endorsement.

| Policy | Device: terms | Device: share points | Node: terms | Node: share points | More if only 2K-1 report |
|---|---|---|---|---|---|
| 2-of-3 | 97 | 26 | 95 | 6 | |
| 3-of-5 | 237 | 35 | 243 | 12 | |
| 3-of-7 | 451 | 46 | 497 | 15 | 50 |
| 5-of-10 | 3,976 | 224 | 4,955 | 56 | 63 |

A state holds three points, so at 3-of-5 it is 810 bytes smaller with share points.

The whole cluster, on an otherwise idle 32-core AMD EPYC virtual machine, at "Sum the cost of an update
with share points" without LTO. `share_points` was off and on in alternate runs, three of each. Each
cell is terms, then **share points**: the median, and for latency also the worst run. Every run passed
its history check and refused nothing.

| Workload | Busiest device, ms an update | Node, ms an update | Device MiB | Node MiB | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| `peak.toml`, 10 s | 3.18, **2.66** | 5.13, **4.39** | 66, **67** | 218, **193** | 78, **71** | 143 (145), **131 (132)** |
| `slow_device.toml`, 11 s | 3.20, **2.93** | 5.09, **4.84** | 68, **63** | 212, **183** | 120, **118** | 219 (223), **214 (221)** |
| `capacity.toml` with 5,000 channels and 800/s, 8 s | 2.57, **2.26** | 4.54, **4.02** | 98, **90** | 304, **273** | 42, **37** | 75 (80), **77 (82)** |
| `three_of_seven.toml`, 7 s | 2.79, **2.16** | 4.77, **4.07** | 60, **52** | 182, **139** | 32, **27** | 67 (74), **51 (53)** |

- The CPU ranges of the two do not overlap in any row. Device memory in the first row, and the p99 in
  the second and third, are within the noise.
- In `slow_device.toml` the first 5 s are healthy, and they account for the gain. The slowest request,
  at the onset, took 264 to 327 ms with terms and 258 to 267 ms with share points.
- The saving on a device, 0.3 to 0.5 ms at 3-of-5, exceeds the 0.2 ms of curve work. The likely causes are
  the smaller states and slower cores in a busy machine; they were not separated.
- A witness in the third row costs 0.04 ms more with share points (0.84, 0.88). It was not investigated.
- Opening the 5,000 channels took 5.4 and 4.2 s.

## Fetching

Before, each channel sent its own request to all devices, and fetched six points at once after any
two revocations within 500 ms. Every HTLC has two such revocations, so idle channels got the queue
of a busy one. Now:

- One request carries the points of all channels of the last 25 ms.
- A queue holds 4 points plus an exponentially decayed count of recent revocations.
  `weighted_terms_replace_share_points_without_a_wait_while_a_device_is_faulty` runs updates back to
  back through seven faults, and no revocation waits for its point.
- A slow device gets no request unless fewer than K+1 others will report, or a liar is suspected
  ("Ask slow devices for term points only on demand"). Its reports used to be computed and dropped.

In the simulated-time measurement of `signer-selection.md`, the onset of a slow device is unchanged:
p50 93 ms, max 174 ms. The gain of batching by itself was not measured: both columns above have it.

Work is still dropped in two cases: a batch of share points that a device abandons, and a point that
is fetched in both forms because its queue ran empty.

**The rule on reporters cannot be met with less work at N = 2K-1.** A group has K members, so each
must report each of its terms for an honest one to be among them. Members could confirm another's
points by one random linear combination, but that moves the cost to the node and adds a round. With
N > 2K-1, any 2K-1 reporters would do, but terms then run only with a liar or for an urgent point.

## Decision

Both, chosen per point: share points are cheaper in every workload, and no slower in any. `ClientOptions::share_points` turns share points off. The fallback costs what
weighted terms always cost, so **a cluster must still be sized for them**: at 3-of-5 one slow device
brings back the whole cost on the other devices and on the node, and so can one liar, unnamed.

## Not built: weighted share points

The weights of option 2 could be applied to a polynomial: the point is a hash-weighted sum of K share
points, and each voting device checks that its own lies on their polynomial. That appears to need no
evidence and no second round, and to work with any K reporters, at an estimated 60 us. It would keep
the saving while a device is slow. It is a new construction that nobody has analysed, on the one
secret whose leak loses a channel, so it was left as an idea.

## Wrong guesses and limits

- The estimate was that VPSS1 costs a tenth. At 3-of-5 it costs a device a seventh, because a device
  sums its own terms as scalars (`TermList::check_and_compute_point`, 216 to 132 us), and the node a
  twentieth.
- The first decision rejected share points as a fast path, because they save nothing in the case that
  sets the latency target. That is true, but the CPU target is set with all devices healthy.
- A system test of the audit planted weighted terms in a log and expected a full secret. It then
  passed or failed with the sharing that the point happened to get. It now plants both kinds.
- The simulation's new attack shifted its random draws, and the first violating seed under the
  `quorum_of_k` defect then broke another property than the test named. The search now goes on until
  the named one breaks. With the check of endorsements removed, it reports the forged point.
- Naming is optimistic: single terms are checked only if the sum is wrong, so a wrong term that was
  not used goes unnoticed. A named device disagrees with the list, which is not proof of a lie: an
  honest device that was absent when a wrong point entered the list is named too.
- A test of the analogous path for signature shares flipped one bit in two shares and expected a
  failure. It got a valid signature: the Lagrange coefficients of devices 0, 1 and 2 are 3, -3 and
  1, so equal errors cancel. The result is right, since the combined value is always verified. The
  test now uses random wrong shares.
