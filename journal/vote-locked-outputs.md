# Vote-locked outputs, and the rounds of a busy channel

## Problem

Under a certificate, each output needs a round of its own, so an update takes five dependent rounds.
With the nearest device slow, a round is 31 ms. The `baseline` commit had a p99 of 471 ms on
`slow_device.toml` (target 200) and 1,132 ms on `crashed_devices.toml` (target 600), on 32 idle cores.

## Decision

A proposal asks every device for its terms and the K chosen signers for their shares. They return
them with the vote, encrypted under a key that the masks of an update quorum open.

- The jobs are built and the nonces taken during the sync of the node's log, not after it.
- Terms never wait: a quorum has K devices, and any K cover all groups.
- A signer may be outside the quorum. The step returns at the certificate, and only the signature
  waits for that vote, until the session is late.
- Every failure has one remedy, a request under the certificate: a missing or late vote, a wrong
  mask, an output that does not open, too few pooled nonces. A wrong mask is not worth waiting for a
  sixth vote, which could be the slow device's.
- A step that is resumed after a restart asks for no outputs. The peer sends a new nonce anyway.

## Measurements

**Simulated time**, without CPU or disk costs, one update at a time per channel:
`cargo test -p lnquorum-client measure_latency -- --ignored --nocapture`.

| Path | Healthy | Device 0 slow | Worst update at the onset |
|---|---|---|---|
| certificate | 65 ms | 155 ms | 234 ms |
| vote-locked | 39 ms | 93 ms | 174 ms |

**Whole cluster**, `lnquorum bench`, release build, all processes on one 8-core EPYC virtual machine.
That machine saturates at about 280 updates/s, so the workloads were scaled down: the same links,
disks and faults, but 600 channels, 120 arrivals/s and Zipf exponent 1.4. The busiest channel keeps
about its rate (42/s) but has three times its share of the arrivals. **These are not the reference
workloads.** Each cell is p50 / p99 in ms of one run unless it says otherwise. Runs in one column were
on several machines, and equal runs differed by up to 35% between them. Every history check passed.

| Change, cumulative | `peak` | `slow_device` | `crashed_devices` |
|---|---|---|---|
| certificate path | 150 / 352 | 186 / 419 | 185 / 1,120 |
| vote-locked outputs | 78 / 181 | 120 / 274 | 123 / 704 |
| points two ahead (`signer-selection.md`) | 72 / 165 | 129 / 296 | 122 / 723 |
| revocation and commitment in one write; median of 6 to 9 runs | 70 / 137 | 127 / 240 | 124 / 556 |
| waiting for a commitment that would cross; median of 6 to 9 runs | 70 / 131 | 125 / 229 | 122 / 533 |
| range of p99 in the last row | 121 to 139 | 215 to 279 | 522 to 548 |

With everything else in place, turning off only the locks gave 102 / 200, 244 / 511 and 294 / 1,110,
the last two on machines that were slow at the time. With 0 witnesses, `slow_device` had a p99 of
1,711 and 1,903 ms, about eight times as much.

## Three rounds were not enough

The first runs with locks had a minimum of 3 rounds, as expected, but the busiest channel reached 7.3
(757 ms at 103 ms a round). The count of rounds in `step-merging.md` allows 5. Splitting
`arrivals.csv` by channel rank and time showed two causes, both in the node's message timing.

1. **Two writes.** A step that revokes and signs sent `revoke_and_ack` as soon as the secret was
   there, and `commitment_signed` a fraction of a millisecond later. In between, the peer signed, without
   our updates, and could not sign again until our next revocation. Sending early had looked like the
   obvious way to be fast. One write removed two rounds from the tail. The price is that a revocation
   waits for a late signer of the same step.
2. **Crossing commitments.** After a revocation alone, both sides had queued updates and signed at the
   same instant. Crossing takes five rounds for our updates, after the one in flight. The node now waits up
   to `merge_timeout_ms` if the peer has sent updates that it has not signed. The gain is about 4% of
   p99, and 17 of 21 alternating pairs of runs were better. It needs a peer within that timeout; with a
   distant one it only costs up to 5 ms.

## What remains

A busy channel takes up to five rounds, and crossing commitments by chance can still make it six.
Five rounds of 31 ms are 155 ms, so the 200 ms target leaves 9 ms a round for the log's sync, the
voters' queues and all curve work. On the machine above a round cost about 36 ms, and the scaled
workload **missed** the targets for `slow_device` (200) and `peak` (100); it met the one for
`crashed_devices`. Fewer rounds would need hold and revoke in one step, which is unsafe.
