# The pace of warming

## Problem

After a restart with 20,000 channels on 4 shared cores, forwards were slow for 59 s. [Warming](thin-node.md) started up to 1,333 channels a second, and slowed only with the demand for points.
At 400 arrivals/s it still did more work than the load.

One profile of a debug build, with 2,000 channels and almost no traffic, from `/proc` and `perf`:

| Phase | Node, CPU s | Seven voters, CPU s |
|---|---|---|
| start and reestablishment, about 1 s | 1.8 | 2.4 |
| warming, the next 2 s | 3.4 | 15 |

The phases overlap, so the split is approximate. Warming costs about 9 ms a channel, spread over curve arithmetic, signatures and copying; no function has a tenth. So the work cannot get much cheaper, and must wait.

## Decision

A step that only takes a slot's ownership shares every queue with the updates, and all such steps are alike. `WarmingPace` halves the rate when their median exceeds its minimum by half, within 3 to 25 ms, and otherwise raises it by a quarter.
The rate stays between 40 and 1,280 channels a second, and at most one second's worth of steps is in progress.

| Option | Why not |
|---|---|
| no warming; ownership and points at first use | A first update takes 136 ms instead of 48 with a phone, and an earlier process's step would survive on an idle channel without a bound. |
| a fixed low rate | It gives that up on machines that have the capacity. |
| a window of channels in progress | A window of one still keeps one core busy. A channel that makes no step, such as a closed one, never leaves it. |
| the latency of all steps as the signal | A step that signs is slower than an empty one, so the mix would look like a queue. |

Only the decision was built; the other rows are argued.

## Numbers

Debug builds, 3,000 channels and 60 arrivals/s, each on 8 cores of a machine at a load average of 75. One pair of concurrent runs. The median latency of arrivals, in ms, was 15 to 26 before the restart, apart from one second of 64.

| Second after the launch | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| paced by the demand | 605 | 151 | 256 | 220 | 173 | 205 | 254 | 34 | 32 |
| **paced by the delay** | 60 | 26 | 34 | 29 | 29 | 22 | 51 | 44 | 38 |

The slowest forward took 1,141 and 345 ms. `workloads/restart.toml` has the full size, which this comparison did not run.
In one run of it, on release build `77a9cfb5` and an idle machine with 32 EPYC vCPUs, forwards were slow for 2.5 s. The 59 s above were on 4 shared cores, so the two are not comparable.

The cost is that warming takes longer under load: at the lowest rate, 8 minutes for 20,000 channels.

## Wrong guesses

- **A minimum that only falls is enough.** In a model of one queue that starts 2 s long, the falling durations looked like free capacity. The rate reached its maximum, and waits of 0.84 s followed. The rate now stays while the minimum falls, and the longest wait is 0.22 s.
- **Waits stay below 0.2 s.** With room for only 60 channels a second they reach 0.23 s, because the first sign of a queue comes two periods late.
- **The end of the last slow window measures the recovery.** On a shared machine, one late window made both runs 22.5 s. The benchmark reports the total too.
