# Where the time goes

**The main job waits for the network, and is within 1.5 times its limit. At 100,000 channels the machine computes, and misses the target by a factor of four.**

These are the first runs. The tables after the speed work are in [the rest of a step's overhead](step-overhead.md), for the main job, and in [separate machines](separate-machines.md#where-a-steps-time-goes), for the scale target.

Both runs are of `929d59f9`, with the whole cluster on one idle machine with 32 AMD EPYC vCPUs, so a "machine" below is a process. Each is one run that passed its history check.
Stages and CPU use cover seconds 8 to 28 of the load, and include the cost of logging them.

```sh
scripts/profile-workload target/release/lnquorum workloads/backed_forwards.toml target/main-job 8 20
scripts/profile-workload target/release/lnquorum workloads/scale_target.toml target/scale 8 20
```

| | Main job: 2,000 channels, 400 arrivals/s, a slow device | Scale target: 100,000 channels, 4,000 arrivals/s offered |
|---|---|---|
| **Result** | nothing refused | goodput of 1,059/s; 16,163 of 87,442 arrivals refused |
| an arrival: p50, p99 | 83, 140 ms | 322 ms, 29 s |
| a whole forward: p50, p99 | 256, 360 ms | 950 ms, 5.5 s |
| **Limit** | 64, 96 ms for an arrival | about 10,000 arrivals/s |
| how it is counted | The fifth vote takes 32 ms: a round trip of 31 ms and a sync of 1 ms. The typical arrival needs two steps, and the slowest 1% three. | 32 vCPUs over five devices' required curve work of 0.62 ms each. That is an estimate for an idle core, and omits all other processes. |
| measured over the limit | 1.29, 1.45 | about 10 |
| **Phases of a step:** p50, p90, p99 in ms | | |
| the node checks it | 0.1, 0.2, 1.5 | 0.1, 1.7, 14.6 |
| the node syncs its log | 2.5, 4.1, 5.8 | 25.5, 46.4, 79.7 |
| five voters vote | 36.3, 39.1, 42.6 | 84.9, 126.3, 172.9 |
| the whole step | 39.1, 42.3, 46.0 | 114.0, 159.0, 202.1 |
| **When voters answer:** each one's median, ms | | |
| half of them | 20.6 | 53.5 |
| all but the last | 21.1 | 55.3 |
| the last | 35.6 | 55.5; the last vote of a step comes at 84.9 |
| the long tail | 14.5 | about 30 |
| **A mean step, on its critical path** | 39.3 ms | 117.1 ms |
| computing | 0.9 (2%) | 2.5 (2%) |
| on disk, with the wait for a group commit | 5.0 (13%) | 34.7 (30%) |
| sending: a round trip less the voter's own time | 32.2 (82%) | 18.6 (16%), on loopback, so it is queueing too |
| waiting for a voter's worker | 0.6 (2%) | 31.3 (27%) |
| waiting for the slowest of the five, and for the node's task | 0.6 (2%) | 30.0 (26%) |
| **The machine,** of 32 vCPUs | | |
| user; kernel; waiting for the disk; idle | 4.4; 1.4; 0.1; 25.8 | 24.4; 3.1; 0.7; 3.6 |
| each voting device; witness; the node; watchtower | 0.9; 0.3; 1.1; 0.1 | 3.5; 1.0; 3.3; 0.7 |
| a voter writes; all processes send, MB/s | 8.6; 43 | 45; 143 |
| **Why the last was last** | Distance. Device 3, in another city, completed every quorum, because device 0 is slow and the phone is farther. | More work than CPU time. Each device completed 16 to 17% of the quorums, so the last is whichever has the longest queue. |

At scale the critical path uses the mean of the five devices. Five to seven voters are too few for a 90th percentile, so the table gives all but the last.

## What stands in the way

**Main job.** Four fifths of a step is one round trip that no local change removes. The rest of the gap is the node's log, which is synced before the round instead of during it (2.6 ms a step), and device 3's sync and queue (3.0 ms).
The p99 is three steps on a busy channel, so those are about 17 of its 44 ms above the limit. The busiest channel's own p99 is 160 ms, and that of the others 133.

**Scale.** The cluster committed about 2,000 changes a second, of which half belonged to complete forwards; the others were mostly refused forwards, which cost steps too.
The five devices took 8.8 ms of CPU for a change, 2.8 times their required curve work. So each must get less to do, and an overload must refuse more cheaply.
The 29 s are a backlog before admission: no step of the interval took more than 0.3 s.

## Before the speed work

The same two runs at `13ad014c`, which adds failover and light voters, have the same shape.

| | Main job | Scale target |
|---|---|---|
| an arrival: p50, p99; a forward's p99 | 82, 135; 351 ms | 339 ms, 30 s; 5.3 s |
| goodput; refused | 386/s; 0 | 1,019/s; 16,521 of 86,726 |
| a step: p50, p90, p99 in ms | 38.9, 42.0, 45.4 | 117, 163, 212 |
| its mean: check, log, votes | 0.1, 2.6, 36.4 | 1.1, 27.2, 92.1 |
| the last voter's mean: queue, computing, sync | 0.5, 0.8, 2.3 (device 3) | 35, 1.7, 6.7 (any device) |
| vCPUs: user; kernel; disk; idle | 4.4; 1.4; 0.1; 25.8 | 24.4; 3.0; 0.7; 3.5 |

One run of `capacity.toml` each completed 1,352/s at `17c5a26e` and 1,757/s at `13ad014c`. So the capacity is back, and offering 4,000/s instead of 2,500/s loses 42% of it.

## What the first run found

The same run at `717b94fd`, with budgets on, had a goodput of **187/s,** and its set-up took 402 s instead of 241. The machine was half idle, and a device used two vCPUs, while a vote waited 160 ms for a worker.
Each signed forward summed all 78,000 held forwards without a budget, under the lock of the voter's records. A running total (`60e59e84`) ended that. No run with 2,000 channels had shown it.

## Not measured

- Separate machines. One machine cannot tell whether a device with eight cores of its own is limited by its CPU or by its queues.
- Budgets at scale: the 1,000 sat HTLCs of `scale_target.toml` need none.
