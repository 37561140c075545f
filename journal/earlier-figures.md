# Figures that the manual no longer has

`docs/performance.md` had these until the overlapped log, the value log and onions. The method is the same. The ten that are marked **worse** have not been measured again.

### 2,000 channels

Every voter had a bitcoind, so remove the `light` keys to repeat these runs. No arrival was refused.

| Workload | Figure | `17c5a26e` | `749ecaa1` |
|---|---|---|---|
| `slow_device` | p50, ms | 90 (89-92) | 84 (84-117) |
| | p99, ms | 576 (576-599) | 141 (139-230) |
| | p99 of a whole forward, ms | 1,432 (1,381-1,455) | 366 (363-610) |
| `backed_forwards`, one run | p50, ms | 88 | 85 |
| | p99, ms | 562 | 148 |
| | p99 of a whole forward, ms | 1,344 | 381 |

The three maxima of `749ecaa1` are from one run on a contended host: over that run and the next two, the vCPUs waited 272 s for it, against at most 10 s in the other groups of runs.
One run of `backed_forwards` at `77a9cfb5`, also on a contended host, had a p99 of 152 ms, and of 394 ms for a whole forward.

The costs of an arrival in `backed_forwards` were last measured at an earlier commit:

| Figure | `17c5a26e` | `929d59f9` |
|---|---|---|
| busiest device's CPU, ms | 2.2 (2.2-2.3) | 2.6 (2.5-2.6) |
| node's CPU, ms | 2.4 (2.3-2.5) | 3.1 (3.1-3.2) |
| voter's writes, KB | 12.8 (12.7-12.9) | 20.3 (20.1-20.6) |

The HTLCs of `slow_device` are too small to need a fee budget. Those of `backed_forwards` need two each, which costs CPU time and writes, but no round.
With the default reserve, one run of `mixed_amounts` at `749ecaa1` refused none of 23,444 arrivals, with a p99 of 81 ms.

Receiving a payment takes 13 ms with 1 part, and 20 ms with 16, at `749ecaa1`, against 16 and 29 ms at `17c5a26e`. Each is the median of one run of
`python interop/time_receipts.py target/release --part-sat 10000 --payment-count 8`, on loopback. Each part needs a budget.

One run of `scale_target`, which offers 4,000 arrivals/s to 100,000 channels, completed 1,059/s at `929d59f9`. [Where the time goes](where-the-time-goes.md) has its profile.

### 2,000 channels in earlier releases

**All figures below are from earlier releases,** which had no fee budgets.

The benchmark of `058acfe` runs no watchtower. Arrivals were refused only in the two workloads that restart the node.

| Workload | Figure | `058acfe` | `386e0c8` | Target | Result |
|---|---|---|---|---|---|
| `slow_device` | p50, ms | 82 (81-83) | 83 (83-84) | | |
| | p99, ms | 137 (136-142) | 136 (135-140) | 0.92 times | **miss**: 0.99 |
| | p99 of a whole forward, ms | 357 (356-366) | 361 (354-371) | | |
| `peak` | p50, ms | 49 (48-54) | 48 (48-51) | | |
| | p99, ms | 83 (81-93) | 82 (81-85) | 0.85 times | **miss**: 0.99 |
| | node's CPU an arrival, ms | 4.4 (4.3-5.2) | 2.5 (2.4-2.7) | 0.5 times | **miss**: 0.57 |
| | busiest device's CPU an arrival, ms | 2.9 (2.8-3.3) | 2.4 (2.4-2.6) | 0.75 times | **miss**: 0.85 |
| | voter's writes an arrival, KB | 15.3 (15.0-15.6) | 15.4 (15.3-15.6) | 10 | **miss** |
| | node's writes an arrival, KB | 13.2 (12.6-13.3) | 9.7 (9.6-9.7) | 10 | met |
| | device's peak memory, MiB | 66 (65-69) | 84 (84-86) | | **worse** |
| `cold_channels` | p99 from second 5 on (`arrivals.csv`), ms | 148 (148-151) | 58 (54-58) | 0.5 times | met: 0.39 |

In four alternating runs of `reconnect_storm`, `reconnect_ms` was 592 (582-624) at `86117aa` and 944 (917-997) at `058acfe`.
That is 0.63 times, which meets the target of 0.65.

The latencies of `slow_device` and `peak` differ by less than their ranges. The benchmark
runs voters from `lnquorum`, whose allocator takes more memory than that of `lnquorum-device`.

With every voter pinned to one vCPU of its own (`taskset -a` when the load starts), 15 s of `slow_device` had a p99 of
208 ms (198-218) at `486d3e3`. The target of 200 ms is **missed**.

### 100,000 channels

One run of `capacity.toml`, which offers 2,500 arrivals/s, at `386e0c8`. `fee_reserve_sat` was 232,908,000 and `max_reservations_per_hour` 200,000.

| Figure | Measured | Target | Result |
|---|---|---|---|
| p50; p99, ms | 268; 19,355 | p99 of 100 | **miss** |
| refused | 5,086 | 0 | **miss** |
| goodput | 1,507/s | | |
| CPU an arrival of the node; of the busiest device, ms | 1.9; 2.2 | 1.5; 1.5 | **miss** |
| device's peak memory, MiB | 1,068 | 1,024 | **miss** |

That rate saturates the machine: all processes together take 11 to 13 ms of CPU an arrival, measured with 20,000 channels.
The first 20 s of `large_recovery.toml` offer 1,200/s, and had a p50 of 34 ms and a p99 of 79 ms (one run, from `arrivals.csv`).

### Separate machines

100,000 channels, an 8-core virtual machine for each voter and the node, three for the peers, 4-core ones for two watchtowers, and round trips of 20 ms to the voters.
`fee_reserve_sat` was 300,000,000 and `max_reservations_per_hour` 200,000. This is one run of `9cf88fc` on a [deployed cluster](../docs/benchmark.md#a-deployed-cluster), with the stages as bursts of
`capacity.toml`. The hosts are shared, and their speeds vary by up to two times. The network takes one of the node's cores, and in this run other guests took 0.4 to 1.2 more.

| Offered arrivals/s | Figure | Measured | Target | Result |
|---|---|---|---|---|
| 1,000 for 10 s | p50; p99, ms | 134; 238 | | |
| 2,000 for 80 s, while a device loses power for 10 s | p99 of each 10 s, ms | 244 to 422 | 250 at 3,000/s | **miss** |
| | from its restart until it votes, s | 15 | | |
| 2,500 for 60 s | p50; p99, ms | 286; 593 | 250 at 4,000/s | **miss** |
| | CPU an arrival of the node; of a device, ms | 1.7; 2.0 | 1.5; 1.5 | **miss** |
| 3,000 for 60 s | refused | 8,145 | 0 | **miss** |
| 6,000 for 120 s, then 1,000 | goodput; in the last 30 s | 2,080/s; 1,970/s | 80% of the capacity | met on average: 83%; 79% |
| | `burst.recovery_ms` | 100 | 2,000 | met |
| | `burst.last_refusal_ms` | 6 | 2,000 | met |
| | until the backlog is answered, s | 88 | 2 | **miss** |

The capacity was about 2,500/s, and nothing was refused up to that rate. In the overload an arrival waited up to 181 s.
Real peers disconnect after about a minute without an answer, and the simulated ones do not.

Shorter stages in two runs of an earlier build, without a history check and while other guests took at most 0.4 of the node's cores, had a p99 of 239 to 305 ms and of 311 to 675 ms at 2,500/s.
It is **not shown** that the hosts alone explain the difference.

At `41bb156`, with a block every 1.5 s, a watchtower's last pass was at most one block old, and it used 1.3 cores. In the run above, with a block every 4.3 s, it used 0.7.

At `9a4cd0f`, with 20,000 channels and 4,000 arrivals/s offered, the goodput was 1,260, 2,410 and 2,230 a second with the node on 2, 4 and 8 cores. Those runs had no history check.
Growth up to 8 cores is **missed**: steps then queue at the devices. [capacity.md](capacity.md) has the other runs.

### Large channels and recovery

The target is to be no worse than the earlier release `5090ac4`. `419a734` is an earlier commit of this release. Times are in ms.

| Workload | Figure | `5090ac4` | `419a734` | Result |
|---|---|---|---|---|
| `slow_device` | p50 | 117 (117-122) | 84 (82-84) | met |
| | p99 | 202 (202-211) | 139 (137-142) | met |
| `full_channel_isolated` | busiest channel's p50 | 141 (133-147) | 106 (106-110) | met |
| | its maximum | 336 (324-341) | 259 (257-262) | met |
| `full_channel` | busiest channel's p50 | 327 (318-350) | 287 (286-346) | ranges overlap |
| | its p99 | 521 (500-538) | 529 (465-624) | ranges overlap |
| | other channels' p99 | 49 (49-54) | 58 (57-94) | **worse** |
| `small_recovery` | `catch_up_ms` | 137 (126-146) | 156 (141-160) | **worse**, but ranges overlap |
| | `history_copy_ms` | 1,160 (1,151-1,172) | 1,182 (1,161-1,186) | ranges overlap |
| | `force_close_ms` | 66 (58-77) | 169 (164-218) | **worse** |

Most of the difference in `force_close_ms` comes with zero-fee commitments, whose closes also need an anchor spend. At `74e96c8` it was 213 (108-214), and
76 (73-146) with `busiest_pending_htlcs = 230`, which selects keyed anchors.

`large_recovery.toml` has 100,000 channels. Each column is one run, and the two did not alternate.
At `386e0c8`, `fee_reserve_sat` was 231,933,000 and `max_reservations_per_hour` 200,000.

| Figure | `5090ac4` | `386e0c8` | Result |
|---|---|---|---|
| set-up, s | 149 | 212 | **worse** |
| 200 force closes, ms | 95 | 237 | **worse** |
| a wiped device votes again, s | 6.0 | 13.6 | **worse** |
| it has every peer secret, s | 13.6 | 19.9 | **worse** |
| audit, s | 5.9 | 11.2 | **worse** |
| from the node's restart until all channels are usable, s | | 6.9 | |

### Gateway

An update takes two steps through the Rust library or `UpdateChannel`, and four through single calls.

```sh
cargo run --release --example gateway_overhead -- target/release/lnquorum   # 32 channels, 20 ms to every voter
cargo run --release --example gateway_overhead -- target/release/lnquorum --channels 1 --updates 500 --round-trip-ms 0
```

Times are in ms. These runs did not alternate.

| Interface | 20 ms, `419a734`: p50 | p99 | Loopback, p50: `5090ac4` | `386e0c8` | Result |
|---|---|---|---|---|---|
| library | 60 (59-60) | 70 (67-70) | 9.7 (9.2-10.0) | 7.8 (7.5-8.2) | met |
| `UpdateChannel` | 61 (61-64) | 97 (95-100) | did not exist | 8.8 (8.6-8.9) | below four calls at `5090ac4` |
| four calls | 119 (116-122) | 130 (127-133) | 10.6 (10.3-11.8) | 15.6 (15.6-16.1) | **worse** |

### Failover

In ten failovers of an earlier release on separate machines, with 2,000 channels at 400 arrivals/s, all channels were usable 0.80 to 1.19 s
after the node's launch. `workloads/failover.toml` runs the same on one machine.
