# A node that repeats no curve work, and warm channels

## Problem

The node verified the peer's signatures, built the peer's commitment with its signing sessions, and summed each
point, all of which K devices do too. It saturated first. After a start, each channel's first update also waited
for the slowest device's term points, and for one round of a decision.

## Decisions

| Work | Now | Not chosen |
|---|---|---|
| the peer's signatures | checked after a failed step, on ready channels of the reference node | for the gateway and for openings too: the voters stay locked on the step, so the channel must close, and an unfunded one would fill their memory for free |
| our signatures | K equal templates, the sum of the shares, one batch verification | templates under a certificate: a device then signs from its latest state, so K devices can agree on a version that this process does not know |
| templates of large commitments | sent like any other, 194 bytes a job | a size limit, which needs the old preparation as a second path |
| a prefetched point | K equal sums, cached for the votes | for an urgent point too: it is one more round |
| nonces | the pool grows by the last 500 ms of demand | four times the fixed pool: an estimated 0.4 s of each device's CPU at every start |
| first points | two a channel in the background | four, which doubles time and memory; not waiting for the slowest device, which lets a wrong term in |
| the first step's decision | a `RaiseTicketFloor` that changes nothing, so no rule changes | an empty step, which records use for an abridged one; a vote with the acceptance (unsafe, see `step-decisions.md`) |

`step-decisions.md` rejected a background step for its cost. Warming is paced by the demand for points, so an
update rarely queues behind one. A reservation still takes the extra round, and so does a gateway's first step.

Promises that list a step with invalid signatures never form a quorum. A successor would retry for 10 s and hold one
of the permits for promises meanwhile, so it now fails that channel at once, if the current node key signed the step.

## Numbers

Single runs on a shared 32-core machine at a load average of 100 to 350, with a busy disk. The first five rows above
were built and measured together; no figure of each by itself exists.

| 8 s of load | Node, ms an arrival | Busiest device | p99, ms |
|---|---|---|---|
| `peak.toml` | 4.07, then 3.15 | 2.33, then 2.32 | 128, then 115 |
| 10,000 channels, 1,500/s; both overloaded, with 398 and 903 refusals | 3.36, then 2.19 | 1.85, then 2.27 | 818, then 1,072 |

In the second row the device's total rose by 6%, and fewer arrivals completed. A likely cause is that, with devices
on standby, those that sum a point are not always those that vote on it. That was not separated from the noise.

| `cold_channels.toml`, seconds 5 to 12, ms | Median of a channel's first arrival | Of later ones | p99 of later ones | p99 of all |
|---|---|---|---|---|
| `058acfe`, two runs | 136, 136 | 48, 48 | 67, 65 | 163, 159 |
| with decisions | 147 | 47 | 69 | 178 |
| warm points | 65 | 47 | 77 | 83 |
| and ownership, first attempt | 45 | 45 | 67 | 127 |
| **and ownership**, three runs | 44, 51, 52 | 45, 52, 54 | 65, 87, 88 | 64, 85, 92 |

Warming 2,000 channels ends about 2.5 s after the node's start. 100,000 take an estimated 75 s when idle and 10
minutes under high load, and 100 MB on the node. Until then a cold channel waits as before.

## What remains in the node

On `peak.toml`, 14% of its samples are secp256k1, mostly the batch verification, 3% are Ed25519 and 3% hashes and
ciphers. The kernel has 31%, and allocation and copying 18%. So votes, statements and vote locks were left alone.

One traced run of `slow_device.toml`, in ms. The slowest 1% of its arrivals were all on the eight busiest channels,
where an update queues behind a step. Two of 3,600 signatures built a commitment.

| Part of a step | Median | p99 |
|---|---|---|
| check | 0.05 | 0.8 |
| sync of the log | 3.5 | 11.5 |
| votes | 26.1 | 44.4 |
| open the secret, wait for the last signer | 0.4 | 16.5 |
| add the shares and verify | 0.2 | 3.4 |

The sync must precede the proposal. The node's other work is under 1 ms of a round.

## Wrong guesses

- **A step without an effect is free for the points.** It triggered the prefetch like any step. That counted as
  demand, and slowed warming to its lowest rate: the first attempt above.
- **Every forward behind an invalid signature fails back at depth.** The peer can broadcast its own commitment, and a
  forward in that one must expire. The first checker was wrong in such seeds.
- **Lying devices reach the new checks.** One caught lie stops a device from signing for 60 s, so 400 seeds have only
  11 forged shares or templates, even with runs in which a device lies nowhere else.
- **Sums can share the signers' rotation.** That changed who signs next, which a test noticed.
