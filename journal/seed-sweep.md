# 100,000 seeds on 0.4.0

Seeds 0 to 99,999 take about 1.1 CPU seconds each. At `e769ffe` more than 30 failed. **At `dd91ecf` one fails, seed 13528.**

| Seeds at `e769ffe` | Cause | Fix |
|---|---|---|
| about 17, such as 19211 and 71963 | Product. A rotation drains one log. The standby's log kept a step with a point of the old keys, the devices refused it, and the node closed the channel. | `9cae2fd` abandons that step. |
| 21598 | Product. The watchtower identified the peer's commitment, and only then read the pending step with its secret. It claimed our funds, but no penalty. | `dd91ecf` applies pending secrets on every pass. |
| about 10, such as 41053 | Simulation. The hostile node reserved a slot while a device was syncing, and got no response. | `9e92e19` waits for the sync. |
| 18923, 51339, 91262 | Checker. Its bound on a contested fee omitted routes and revoked balances, which the manual counts. | `1f078e8` and `0c53e43` count them, so that bound is looser. |

## Seed 13528

The cluster is 2-of-3, and device 2 lies. After a failover, the node fetches the next points of both channels just after a connection reset,
and only devices 1 and 2 respond. Device 2 is then the only reporter of one group, so its wrong term causes no dispute. Device 0 refuses
the steps with those points, and the node fails the channel. Queued points so extended a short interval with K faults indefinitely.

| Option | Verdict |
|---|---|
| Wait for 2K-1 reporters. | No. One crashed device would stop all updates. |
| Leave out the groups of an absent device. | No. A hostile node would leave out the only honest group. |
| Wait for a disconnected device as long as for a silent one, once for each outage. | Built and removed. It fixed the seed too, but covers only outages of about 100 ms, and can delay first updates. |
| Fetch unused points again when the device returns. | Chosen. The background does it within a second, at one batch in 25 ms, and a step does it if it comes first. |
| Also fetch them again when a slow mark ends. | No. Marks can alternate under overload, when the extra work costs most. |

A point that a step uses during the outage, or that was fetched without a slow device, can still be wrong. Both take K faults at once.

With that fix, at `2e9a791`, seeds 0 to 99,999 all pass, in 56 minutes on 32 shared cores. The fee checker is still loose: after any contest, a seed
may pay half the stake, so a premature escalation would pass.

## The cost of a seed

A profile of 16 seeds is flat. The two largest entries are libsecp256k1's field multiplication and squaring, at 9.5% and 4.3%, and no other
exceeds 3.3%. Much of it is the curve arithmetic under test, so nothing was changed.

## The sweep at `ec6c303`

31,000 seeds passed at `ec6c303`. That sweep was ended before it reached 100,000.

## Scenarios for rare injected defects

The search for `reserve_only_for_forwards` once ended at seed 30, and at `e96d8ab` only at seed 6,688, after 100 CPU minutes. Any change of the messages moves that seed.

With the mutation, the close for a received payment has no share and no deadline. An empty wallet does not make that a loss, because the free reserve pays the estimate.
But a fee without a deadline never escalates. In seed 6,688 the anchor spend paid once, from the free reserve, during a fee spike with failing ledger calls,
and the peer timed the HTLC out. So the loss needs all of these:

- the payer goes offline after the preimage is certified, and before the HTLC is removed;
- no other HTLC gives that close a deadline;
- the watchtower gets no estimate, and miners require more than its fallback of 20 sat/vB until the expiry;
- the peer's timeout outbids our claim;
- no penalty on another channel covers the shortfall.

| Option | Verdict |
|---|---|
| Start the search at the known seed. | Removed. It lasts until the next change of a message. |
| Raise the probability of each draw. | No. The product of so many stays small, and other losses need the opposite draws. |
| Put scenarios into the plan, each of which fixes one such combination. | Chosen. The plan is drawn before any message. A run without scenarios is unchanged, and the regression seeds run without them. |

No checker changed. 60% of the hostile seeds and 84% of the others have a scenario, so a sweep has fewer runs with independent draws only.

All 41 searches from seed 0 now end by seed 53. These were the rare ones, or became rare once other scenarios took their seeds:

| Mutation | First hit at `e96d8ab` | First hit now | Hits in 1,000 to 1,099 | Hits in 2,000 to 2,099 |
|---|---|---|---|---|
| `reserve_only_for_forwards` | 6,688 | 4 | 6 | 3 |
| `peer_secret` | 31 | 42 | 3 | 2 |
| `ignored_locks` | 6 | 7 | 0 | 1 |
| `unbound_merged_step` | 5 | 7 | 3 | 8 |
| `forward_amount` | 153 | 42 | 4 | 2 |
| `htlc_preimage` | 123 | 42 | 5 | 2 |
| `preimage_retention` | 115 | 42 | 4 | 1 |
| `funding_confirmed` | none in 30 s | 6 | 2 | 3 |
| `payment_approval` | none in 30 s | 42 | 3 | 1 |
| `daily_limit` | none in 30 s | 42 | 2 | 0 |
| `no_step_size_limit` | 219 | 52 | 2 | 3 |
| `lookup_error_stales_view` | 168 | 25 | 6 | 3 |
| `no_mempool_preimages` | 29 | 39 | 2 | 4 |
| `no_remote_anchor` | 219 | 2 | 10 | 3 |
| `no_route_deadline` | 661 | 3 | 3 | 7 |
| `tip_age` | none in 30 s | 10 | 2 | 2 |
| `no_older_anchor` | 455 | 13 | 4 | 5 |
| `unbounded_fee_inputs` | 393 | 5 | 3 | 2 |
| `no_small_forward_limit` | 76 | 53 | 1 | 1 |
| `one_template` | none in 30 s | 14 | 3 | 5 |

`reserve_only_for_forwards` also has 4 hits in seeds 0 to 99, and 2 in 3,000 to 3,099. The lowest rates are about 1%: `ignored_locks`, `daily_limit` and
`no_small_forward_limit`. After a change of the messages, they may need a few hundred seeds.

Wrong first versions:

- The hostile scripts added an HTLC before the balance checker had its floor, which it takes from a state without HTLCs. Seven mutations then had no hit in 100 seeds.
- The invoice scenario hit in one of its four seeds. Late updates gave the close a deadline, or miners dropped their feerate in the last block.
- A breach on the other channel hid the loss of a pinned forward.
- Scenarios that close channels left fewer seeds for ballots: `ignored_locks` had 2 hits in 400 seeds until it got its own scenario.

With the scenarios, seeds 0 to 27,999 passed at `74e96c8`. No longer sweep was run.
