# The allowance table at scale, and under peers that never resolve

It continues `allowances.md`.

## Problems

- Every step cloned and hashed the whole table. At 100,000 channels and 1,000 arrivals/s the p99 was 539 ms,
  against 154 without allowances, and 59% of the forwards took a second signing round.
- One HTLC of 12,499,500 sat, whose peer withheld its revocation, stopped all forwards until it expired.
- One satoshi below `fee_reserve_sat` stopped them too, and a limit of 0 turned the rule off.
- A node whose clock was two days ahead left a `min_time_s` that blocked payments after the correction.

## The cost of a step

| Option | Result |
|---|---|
| Buckets of 128 slots with cached digests (the prototype) | Each step still visits all 780 buckets, and hashes up to 500 KB of charges. |
| A Merkle treap | Not built: a hostile node can grind priorities for depth. |
| A sum of entry hashes | Not built: it needs a new cryptographic assumption. |
| **A radix trie of fixed depth with cached digests and totals, for allowances and for charges** | Chosen. |

A step with 20 grants and 20 releases (clone, update, digest), in one run without optimization:

| Allowances | `BTreeSet`, hashed whole | Trie |
|---|---|---|
| 1,000 | 0.43 ms | 0.25 ms |
| 10,000 | 3.8 ms | 0.38 ms |
| 77,000 | 26 ms | 0.65 ms |

| Further change | Its own gain |
|---|---|
| The client's plan is updated in place, and an HTLC's end queues its release | No scan for a step or a refusal. Not measured alone. |
| A lagging voter gets the missed steps, while they are smaller than the table | A voter that missed 10 steps of a 416 KB table got 867 KB, and now less than 208. |
| A store writes the table once in as many steps as it has KiB | At most about 1 KiB a step. A voter wrote it every 64 steps, and the node every second. |
| A channel's step waits up to 200 ms for a queued allowance | On 400 uniform channels, overloaded: 56 of 1,824 steps with offers took a second round, and then 0 of 1,297. At 100 arrivals/s, 16 of 1,551 waited, for 29 ms on average. |

A voter that restarts under load still gets the table once from the node, and once in each report. A release
build and 100,000 channels were not measured here.

## Stalled HTLCs

A clock, or "no route yet", is unsound evidence: a voter's state may be old. So the client certifies a bar, and voters release
on that. The client makes the step itself, because a gateway's caller would not. It bars only once stalled HTLCs hold 1% of the
total, so a short disconnection fails no ordinary forward and costs no step.

It bars an irrevocable HTLC only on the caller's word, since the caller may have released a preimage for it.

## Quotas

| Option | Why not |
|---|---|
| A peer is established after some HTLCs | One tiny HTLC then earns a whole quarter, and a higher threshold locks out the rarely used channels. |
| A new peer gets a fraction of what is free | 100 peers still exhaust it, unless the fraction refuses ordinary first payments. |
| Count failed HTLCs in the record | The attackers' own refusals would earn them credit. |
| Keep the records in the table | About 20 MB on every voter at 100,000 channels (estimated). |
| **A credit that grows with promptly settled HTLCs; the rest shares half** | Chosen. |

With `jamming.toml` at 300 channels and 100 arrivals/s, 101 peers offered 39,921,186 sat and held 6,249,989, and
none of 3,020 arrivals was refused. A record costs nothing while the node charges no fee, so four patient peers can
still take everything. A peer can also hold the forwards that others send to it, which uses up their quotas.

## Clocks

| Option | Why not |
|---|---|
| Voters answer "not yet" to a `min_time_s` in their future | The node's logged step would stall the table, and all forwards, for two days. |
| Let `min_time_s` fall again | A hostile node could drop charges and reuse the limit. |
| **Coordinators use the median of the voters' clocks** | Chosen. It also covers the expiry floor of approved payments. |

## Wrong guesses

- The first release rule kept the allowance of a barred HTLC that is later settled. That can turn false, and so
  could have stalled the table.
- Windows were first limited to a fifth of a peer's credit, which would have denied a busy channel its first ones.
- Runs at 400 arrivals/s without optimization were overloaded: `jamming.toml` had a median latency of 0.9 s, and 367
  refusals. They say nothing about the quotas.
