# Admission control

## Problem

The node refused forwards once the mean step was slow (`cost-of-an-update.md`). By then thousands of
updates were queued, all traffic waited behind them, and `overload.toml` took 5 s to recover. BOLT 2 cannot
decline an HTLC, so a refusal costs two of a forward's four updates. Above twice the capacity a backlog is
therefore unavoidable; the choice is only where it waits, and who waits behind it.

## Options

| Option | Outcome |
|---|---|
| Refuse earlier, with one queue | Not built. Above twice the capacity it forwards nothing, and the traffic after the burst still waits. |
| Stop reading the peers' sockets | Not built. It also delays preimages and the revocations of admitted forwards. |
| Delay the failure, to merge it with a later update | Not built. By count it saves at most a third, and the sender retries later. |
| Newest first only | Not built. Refusals starve while the overload lasts. |
| Hold back a channel's first step, within a window on the steps in flight; with a backlog, the newest HTLCs get a share | chosen |

Only work that is new waits, so the window bounds the latency of the rest. The window is the step rate
times the shortest recent step, plus slack, so that a distant quorum is not mistaken for a queue.

## Measurement

`overload.toml` cut to 16 s, on an idle 32-vCPU machine without LTO, at `c00ef70`. That commit also has
cheaper updates, so the gain over the earlier p99 of 3,265 ms and 6,064 refusals is not this change's alone.

| Share of the newest HTLCs | Refused | Last refusal after the burst, ms | `recovery_ms` | p99 of forwarded, ms | p99 of all, ms |
|---|---|---|---|---|---|
| 1 of 4 (kept), two runs | 3,686, 3,769 | 202, 1 | 1,400, 1,200 | 452, 423 | about 2,900, 2,700 |
| 1 of 2, one run | 3,405 | 0 | 1,300 | 464 | about 3,400 |

The median latency was 23 ms before the burst, 200 to 270 in it, and 125, 70 and 27 in the three seconds
after it. The p99 of all arrivals is that of the refused forwards' incoming adds: a refusal still takes about
3 s. `slow_device.toml --witnesses 0`, cut to 10 s, refused nothing.

## Failures

- A fixed slack of 256 steps is half a second on a machine that manages 170 updates/s: forwarded arrivals
  had a median of 2.1 s. A smaller one would refuse work when a needed voter turns slow, before the window
  has followed. So the slack shrinks only once there is a backlog (median 1.2 s, on a loaded machine).
- That slack was first 25 ms. On separate machines with round trips of 20 ms it halved the throughput in an
  overload (780 a second, against 1,530 with a slack of 1,024 steps), because a typical step there is far
  slower than the shortest. It is now four times the shortest step, from 25 to 100 ms. The table above predates
  that. With it, two runs had a `recovery_ms` of 1,100 and 1,500 and a p99 of forwarded arrivals of 410 and
  554 ms, and the separate machines completed 1,264 a second in an overload with a power loss.
- With 100,000 channels hardly any HTLCs merge, so the backlog grows for as long as the overload lasts:
  after 20 s at 4,000 arrivals/s, refusals went on for about 35 s. It holds one commitment a channel.
