# The figures of 0.4.0, and those that they replace

The manual's figures were measured again at `386e0c8`, on an idle machine with 32 AMD EPYC vCPUs. `docs/performance.md` has the medians.

## The reconnect storm regressed

`reconnect_storm.toml` took 1,167, 1,100 and 1,092 ms, against 939, 936 and 926 at `058acfe`. At `93e430c` it had taken 649 against 927.
[reconnect-storm.md](reconnect-storm.md) has the cause and the fix. The restart in `cold_channels.toml` did not regress against `058acfe`: 527, 521 and 513 ms, against 727, 660 and 661.

## Other results of those runs

- In `cold_channels.toml`, at 100 arrivals/s with a restart, an arrival costs a device more than at `058acfe`: medians of 4.9 ms against 4.1, and 27.6 KB against 23.5.
- `capacity.toml` took 217 s to set up and 8.3 s to audit. Its vCPUs, with those of the smaller workloads in the same run, waited 58 s for the host in 588 s.
  Peak memory was 2,158 MiB for the node, 1,000 for a witness and 1,720 for a watchtower.
- `large_recovery.toml` refused 650 arrivals; it restarts the node and closes 200 channels. Its slower recovery was not profiled.
- In `stolen_phone.toml`, 100 force closes took 191, 179 and 184 ms with the new keys, and 100 penalties 192, 198 and 202.

## Superseded: 2,000 channels at `93e430c`

Medians and ranges of three alternating runs.

| Workload | Figure | `058acfe` | `93e430c` | Target | Result |
|---|---|---|---|---|---|
| `slow_device` | p50, ms | 87 (86-89) | 86 (82-87) | | |
| | p99, ms | 152 (146-152) | 149 (137-151) | 0.92 times | **miss**: 0.98 |
| | p99 of a whole forward, ms | 396 (387-397) | 388 (355-389) | | |
| `peak` | p50, ms | 54 (52-55) | 52 (49-55) | | |
| | p99, ms | 95 (94-97) | 93 (83-103) | 0.85 times | **miss**: 0.97 |
| | node's CPU an arrival, ms | 4.8 (4.7-5.0) | 2.8 (2.6-2.9) | 0.5 times | **miss**: 0.59 |
| | busiest device's CPU an arrival, ms | 3.1 (3.0-3.2) | 2.7 (2.6-2.8) | 0.75 times | **miss**: 0.90 |
| | voter's writes an arrival, KB | 14.9 (14.8-15.4) | 15.2 (15.0-15.3) | 10 | **miss** |
| | node's writes an arrival, KB | 12.2 (12.0-12.6) | 9.1 (8.9-9.6) | 10 | met |
| | device's peak memory, MiB | 66 (65-68) | 100 (100-103) | | **worse** |
| `cold_channels` | p99 from second 5 on, ms | 151 (148-153) | 61 (59-63) | 0.5 times | met: 0.40 |
| `reconnect_storm` | `reconnect_ms` | 927 (873-1,033) | 649 (626-709) | 0.65 times | **miss**: 0.70 |

## Superseded: 100,000 channels at `486d3e3`

`capacity.toml` at 1,000 arrivals/s for 20 s, in two alternating runs of each commit. At `486d3e3` the same run went on at
2,500/s for 20 s. Each stage's latency is from `arrivals.csv`. `fee_reserve_sat` was 232,908,000 and `max_reservations_per_hour` 200,000.

| Stage | Figure | `5090ac4` | `486d3e3` | Target | Result |
|---|---|---|---|---|---|
| set-up | duration, s | 155, 169 | 218, 215 | | **worse** |
| 1,000/s | p50, ms | 37, 46 | 31, 28 | | |
| | p99, ms | 55, 69 | 71, 56 | no higher | **not shown**: 2% higher, within the noise |
| | refused | 0, 0 | 0, 0 | 0 | met |
| 2,500/s | p50, ms | | 276, 271 | | |
| | p99, ms | | 15,024, 13,704 | 100 | **miss** |
| | refused, during or after it | | 647, 574 | 0 | **miss** |
| whole run | node's CPU an arrival, ms | | 2.2, 2.0 | 1.5 | **miss** |
| | busiest device's CPU an arrival, ms | | 2.2, 2.1 | 1.5 | **miss** |
| | device's peak memory, MiB | 798, 797 | 1,096, 1,095 | 1,024 | **miss** |

## Superseded: gateway and rotation

With 20 ms to every voter, on a loaded machine, the gateway example's medians were 78 ms (library), 68 (`UpdateChannel`) and 141 (four calls).
At `7aca376`, `rotation_ms` was 2,948 and 3,145 with 2,000 channels, with 9 refusals each.

## An earlier build of format 6

Medians and ranges of three alternating runs with 32 EPYC vCPUs, in ms:

| Workload | Figure | `17c5a26e` | `929d59f9` |
|---|---|---|---|
| `slow_device` | p50 | 91 (91-92) | 83 (82-84) |
| | p99 | 597 (591-600) | 139 (137-141) |
| | p99 of a whole forward | 1,434 (1,411-1,435) | 358 (355-366) |
| `backed_forwards` | p50 | 90 (90-91) | 84 (84-85) |
| | p99 | 575 (557-582) | 140 (140-142) |
| | p99 of a whole forward | 1,367 (1,338-1,436) | 369 (366-373) |
