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
