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

## An overload that lasts

At twice the capacity the goodput still halved, and refusals went on for 28 s afterward. If every HTLC is answered
at once, the goodput is twice the capacity less the offered load: zero. So 80% for 120 s requires that the excess
waits, and that most refusals share their updates with other work.

The variants ran in a scratch event model, not in the product: BOLT 2 updates with merged steps, one CPU queue, a cost
for each HTLC in a commitment, rounds of 25 to 40 ms, 100,000 channels at Zipf 0.6, and 120 s at twice the capacity.

| Rule, each with those above it unless it says otherwise | Goodput (last 30 s) | Recovery, s | Longest wait, s |
|---|---|---|---|
| the earlier rules | 47% (46%) | 11 | 17 |
| new HTLCs get 7 of 8 admissions; an admitted channel's HTLCs are forwarded up to an age of 60 s | 81% (72%) | 42 | 93 |
| the background's base duration does not rise during a backlog | 81% (71%) | 1.3 | 91 |
| nor does the window's | 95% (91%) | 0 | 100 |
| **half the background's queue (kept)** | 95% (91%) | 0 | 100 |
| instead of the last: refuse the old HTLCs of a channel that is admitted for a new one | 85% (78%) | 0.6 | 94 |

The price is the wait. The backlog drains for 62 s after the overload, where it took 12.

- **The window followed its own queue.** In an overload even the shortest step has queued, so the window grew every two
  seconds. That, not the order of admissions, made the recovery slow. The base duration now rises only if the slack is at
  its minimum, or the window has been full for two seconds. A first version asked instead whether the mean step exceeded its
  target. That also happens when one admission releases many HTLCs: at 3.5 times the capacity it gave 69%, against 90%.
- **A forward ends the wait of its outgoing channel.** Those HTLCs are refused. Otherwise each forward would release more
  than one further forward, without any admission.
- **Backpressure on the sockets was not built.** With 4,000 peers, 120 s of excess are about 60 KB for each, less than a
  socket's buffers. No peer would notice, and its other channels' preimages would wait.
- **Disconnecting peers was not built.** It is the only free refusal, but a forward needs both of its peers. By count it gives 76%.
- The mean step covered 32 steps, which is 4 ms at 8,000 steps a second, so one slow sync refused forwards. It now covers 500 ms.

The product, with the node pinned to one core of a heavily loaded machine, on loopback: 6,000 channels, 250 arrivals/s,
and 1,800 for 20 s. One run. The node took 1.1 ms an arrival, so its capacity is about 900 a second.

| During the burst | Refused | Last refusal after it | Median latency in the seconds after it, ms | Before it |
|---|---|---|---|---|
| about 1,050 arrivals/s beside those of refused forwards | 1,790 | 1.3 s | 633, 386, 150, 117, 90, 82 | 25 to 45 |

So the latency does **not** recover within 2 s there. With few channels, each new HTLC brings several old ones along, and keeps the node
saturated.

After 8 s at 3,600 a second, `recovery_ms` was 700 with two cores, and 1,400 and 400 with four. A run with twice the queue delay
met a peak of other load, and says nothing about that delay. It showed that while all steps stay far slower than before the backlog,
only every eighth admission drains it.

The product has not run for 120 s, or with 100,000 channels, under these rules. Real peers disconnect after about a
minute without an answer, and the simulated ones do not.

## With 100,000 channels on separate machines

Two single runs with 120 s of overload, and 1,000 arrivals/s after it. They differ in more than the rules: by mistake, the first had its
20 ms between the node and the peers, and to only one device.

| Rules | Offered | Forwards in flight at the end | `recovery_ms` | Changes a second while only the backlog is left | Backlog answered after, s |
|---|---|---|---|---|---|
| forward up to an age of 60 s; a background of 2.5 times the shortest step | 7,000 | 82,000 | 21,800 | 500 to 760 | 197 |
| **up to 5 s; a background of half the capacity** | 6,000 | 50,000 | 100 | 1,800 to 2,100 | 67 |

- **Forwarding old HTLCs prolonged the overload.** Each new HTLC brought its channel's old ones along, and the cluster stayed saturated for 30 s.
  Their refusals share the new HTLC's updates. The goodput was then 86% of the capacity, and 78% in the last 30 s. The model had predicted 85% and 78%.
- **The shortest step is no measure of an idle cluster.** With 1.5 times its duration, an earlier run drained at about 900 changes a second. The first
  attempt, 2.5 times, gained nothing that could be seen. The size now follows from half the peak step rate and the mean duration.
- **The backlog cannot be answered in 2 s.** At twice the capacity and 80% goodput, 120 s leave refusals worth 48 s of the whole capacity, less those that merge.

`overload.toml` on a loaded machine, one run each before and after: 1,420 and 542 refusals, and a `recovery_ms` of 1,900 and 900.

## The resulting rules

The steps in flight are limited to what the cluster handles without queueing, plus 100 ms of steps or 256 if more.

- Once a channel has waited `max_mean_step_ms`, new HTLCs go first. The oldest get every eighth admission and the spare capacity, up to half of the total.
- A forward is refused after waiting 5 s, or a fifth of `max_mean_step_ms` if other work ends its wait.
- All new forwards and payments fail if steps average `max_mean_step_ms` with 32 in flight, or a quarter of it at twice the limit.

## Refusals after an overload, and a bound on the backlog

**New forwards were refused for 49 s after an overload** because of the order of the backlog. A new HTLC that found the window full for 100 ms went behind all of it, and was too old at its turn.
Spare capacity now goes first to channels whose newest HTLC can still be forwarded. `burst.last_refusal_ms` fell from 48,707 to 6, in single runs on different hosts.

**Two attempts at the backlog gained nothing,** on separate machines with 100,000 channels, 5,500 arrivals/s offered and a capacity of about 2,700. Each is one run.

| Rule | Goodput | Refusals a second | Longest wait, s | Median while the backlog drains, ms |
|---|---|---|---|---|
| kept: the oldest channel gets 1 of 8 admissions; 120 s | 2,250 to 2,680 | 240 to 580 | 140 | 145 |
| refuse earlier: it gets 1 of 2; 80 s | falls to 1,610 | 530 to 680 | 82 | 172 to 186, and not drained after 40 s |
| drain up to 85% of the capacity, not 50% | | 670 to 940 after the overload, against 470 to 500 | | 166 and 227, above twice the normal 77 |

In `9cf88fc` the backlog took 88 s, and an arrival waited up to 181 s. The target of 2 s is **missed**, and cannot be met beside the goodput.

**The floor.** A peer's signed HTLC must be committed and then failed: two signatures and two revocations of ours, half of a forward. With capacity C, load 2C and goodput G, the backlog grows by C - G/2 less the spare C - G, which is G/2 each second.
At G = 0.8 C that is 48 s of the whole cluster after 120 s, less what merges. Only G = 0 has no backlog.

**Backpressure on the sockets was again not built.** An HTLC that waits in a socket is signed all the same, and its peer retransmits it after a disconnection. It would move the backlog without shortening it.
Only a peer that offers no HTLC makes a refusal free. That needs gossip with disabled channels, which neither the reference node nor the simulated peers have.

## Refusals wait before each step

These rules replace those of [the section above](#the-resulting-rules).

Only a refusal's first step waited. Its other two or three competed with the forwards, and a busy channel never became idle enough to wait again. An outgoing HTLC also released its channel's waiting ones without any limit.

- A channel waits before **each** step that would advance only new or refused HTLCs.
- A queue is a backlog once a channel has waited `max_mean_step_ms` behind more than 512 HTLCs and 2 s of capacity, or for 10 s. Until then it is first in, first out, so a short stall refuses nothing.
- With a backlog, an HTLC is accepted or refused in the step that holds it. It is accepted while the active channels and the forwards about to start are below 1.5 windows.
- An HTLC that has waited longer than `max_mean_step_ms` gets that limit only while arrivals exceed the capacity. Its incoming half is paid for, so it is then the cheapest to forward. Afterwards it would prolong the overload, and gets only spare capacity, up to an age of 5 s.
- The oldest channel no longer gets every eighth admission. It precedes all others once its HTLC is 20 s old.

One run each, alternating, on an idle machine with 32 AMD EPYC vCPUs. The second figure of each pair also has the [CPU savings](node-bottlenecks.md#locks-and-wakeups). All passed their history checks.
The capacity was not measured separately; the CPU time of an arrival suggests 2,200 to 2,400 a second.

| Burst | Goodput in it, before and after | `recovery_ms` | Longest wait, s | Median of forwarded arrivals, ms | Refused |
|---|---|---|---|---|---|
| 7,500/s for 10 s, 2,000 channels | 2,143; 2,230 | 3,700; 1,500 | 11.7; 13.0 | 459; 392 | 11,063; 11,715 |
| 25,000/s for 5 s, 2,000 channels, budgets | 1,445; 1,934 | 13,900; **7,600** | 18.6; 13.8 | 2,796; 426 | 16,021; **24,739** |
| 6,500/s for 10 s, 25,000 channels, budgets | 1,878; 1,906 | 3,000; 1,600 | 21.0; 20.0 | 308; 304 | 9,974; 10,171 |

**At 10 times the capacity the target of 3 s is missed, and more forwards are refused.** The earlier rules forwarded most of the burst late, in large batches, and kept every new forward waiting for 3 s meanwhile.
Now the burst is refused. A new forward still has to hold the waiting HTLCs of both its channels, and on 2,000 channels nearly all have some. From two runs on a loaded machine, a refusal in a batch costs a device about 0.9 ms, a sixth of a forward.
So 5 s at 10 times the capacity leave about 7 s of work. The generator also releases the forwards that waited for a full channel after the burst.

**Not shown:** a gain in goodput with many channels, and any run with 100,000 channels or an overload of minutes. There the deadline must lower the goodput, by the floor above.
`completed_per_s` of a whole run falls when a backlog drains in the background, because it covers the drain. `burst.completed_per_s` does not, but it includes the second in which the first forwards complete.

**Not built:** preferring the forwards whose outgoing channel has no waiting HTLCs. It would confine a burst to a few channels with large batches, but needs each onion peeled before its refusal.

`LNQUORUM_LOG=info,admission=trace` logs the window, the backlog and the step rate four times a second.
