# The node's serial bottlenecks

Apart from its curve work, the node was limited by tasks through which every step passes, and by its start.
All figures are single runs of 6 to 12 s on a 32-core machine with a load average of 60 to 350, so only CPU time and bytes are reliable.

## CPU and bytes on `peak.toml`

| Change | Its own effect | Kept |
|---|---|---|
| mimalloc | 4.35 to 3.82 ms an arrival; a voter run from the same binary grows from 99 to 159 MiB | yes, but not in `lnquorum-device` |
| Links and log writer on their own runtime | 3.82 to 3.72 ms, and 3.74 with one thread. A prototype's p99 near saturation fell from 493 to 322 ms. | yes |
| Commits 2 ms apart from the standby rate, not from 1,100 steps/s | 11.8 to 10.3 KB; the same median latency | yes |
| No outdated statements in a step's record | not measured alone; 7.8 to 8.4 KB with the row above and other work | yes |
| A step wakes at its third and fifth vote only | **no gain visible**: the kernel's share stayed at 36% | yes: it also replaces a channel for each exchange |
| An index of outpoints and expiries for the resolver | not measured; the two scans took 135 ms a block with 100,000 channels | yes |
| The event stream is written without yielding | not measured again | yes |

A commit writes about 7 KB besides its data, so the bytes follow the number of commits. With 6,000 channels at Zipf 0.6 the node still
writes 14 to 15 KB, because most forwards there cause two checkpoints.

What remains is flat. At 400 arrivals/s the kernel has a third, for 25 context switches an arrival. At 3,000/s copies have 5%, the allocator 8%,
and no function of the client more than about 1%. The guess that large futures cause the copies was wrong: they have 7 KB.

**Rejected: sending a step without logging it.** Half of a forward's steps add no HTLC, route or statement, and a restart without them is the
path of a failover. It would save their syncs. But "durable before it is sent" is a safety rule, so it was not built.

## Cores

6,000 channels on loopback, offered more than the capacity. Arrivals a second, without those of refused forwards:

| Node's cores | 1 | 2 | 4 |
|---|---|---|---|
| Goodput | 1,050 | 2,050 | 2,600 and 2,150 |

With four cores the node used at most 2.7 of them, on a machine that the devices and other work had filled.

## A restart

`reconnect_storm.toml` took 878 and 882 ms at `058acfe`, and 926 with the promises. It now takes 666 and 683: 0.76 times, so the target
of 0.65 is **missed**. Milliseconds from the launch, from profiles:

| Until | Before | Now | Change |
|---|---|---|---|
| the log is loaded | 390 | 255 | the journal is read once, not three times; the generator table, which had added 45 ms, takes four threads |
| the channels are rebuilt | 540 | 390 | the voters are dialed during the loading |
| most channels are reestablished | 800 | 500 | the peers' handshakes overlap the recovery; 2,048 promises at a time, not 512 |
| the last one is usable | 926 | 683 | a missed secret is fetched while the claim is checked |

The last channels are probably those with a pending step, which need up to seven rounds of 35 ms. SQLite's recovery and the loading
read the journal in pages of 1 KiB, for 200 ms. A smaller segment would shorten that, and write more. Both segments now load in parallel,
which this short run does not exercise.

## Large commitments

The busiest channel of `full_channel.toml` had a median of 279 ms, against 422 at `058acfe` in the run before it, and 392 in another
run. That of `full_channel_isolated.toml` had 122.

## Locks and wakeups

A profile with budgets at 1,200 arrivals/s on 16 shared cores was still flat: the kernel 26%, Ed25519 verification 7%, the check of our signatures 6%, allocation and copies 9%. The changes below gain **6% together,** so the goal of 1.2 ms an arrival is missed.
None was timed alone; the shares are from that profile.

| Change | Share that it addresses |
|---|---|
| Responses and wakeups are delivered after a link's lock is released | 2.3% in contention for that lock |
| An output that came with the votes is computed without a task | two of a step's three spawns |
| Disputes on term points are found once for each report | 1.1% |
| Slots are found by hash | 0.8% with 2,000 channels, and more in a deeper tree |
| The allocator binds only changed outputs, counts the free ones by value, and skips slots without budgets | 3.3% under the index's lock |
| A fulfilled forward's two budgets share one query for their ends, unless outputs are scarce | one round of all voters |

One run each with 2,000 channels at 1,600 arrivals/s, on an idle machine with 32 AMD EPYC vCPUs. CPU in microseconds an arrival, before and after:

| | Node | A device | A witness |
|---|---|---|---|
| without budgets | 2,137; 2,018 | 1,853; 1,829 | 496; 477 |
| with budgets | 2,474; 2,332 | 1,776; 1,676 | 660; 604 |

The links now get a thread for every three cores, up to four. That was not measured at a rate that needs it.
With 25,000 channels and budgets, an overload cost the node 2.9 ms for each completed arrival, refusals included. No cost that grows with the channel count showed there.

**What did not help.** Large pages and a later purge in mimalloc changed nothing (2,065 against 2,038). Four worker threads in the node and the peers took 1,598, but tripled the median latency on 16 cores. Whether the node alone gains from fewer is open.
