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

## A profile with onions

The goal was 1.4 ms an arrival, for 4,000 a second on 8 vCPUs. It is **missed: no change below gained anything, and none was kept.**
The workload had 5,000 channels and 1,000 arrivals/s, on 16 cores of a loaded machine, without LTO. The node took 1.7 to 2.5 ms, depending on the other load. The shares are `cpu-clock` samples of one saturated run each.

| Share of the node's CPU, % | `htlc_sat = 30000` | Without it |
|---|---|---|
| secp256k1 | 16.6 | 24.3 |
| kernel; 18 in a run that was not saturated | 15.5 | 13.2 |
| allocation | 10.6 | 9.7 |
| Tokio, locks and polling | 8.1 | 7.6 |
| copies | 7.8 | 6.8 |
| B-trees | 6.7 | 5.0 |
| Ed25519 | 3.8 | 3.3 |
| Borsh | 3.4 | 3.4 |
| hashes | 1.6 | 1.5 |
| the rest, in functions below 1% | 25.9 | 25.2 |

Call graphs with budgets (3,030 samples) give the largest pieces:

| Work | % | Why it stays |
|---|---|---|
| verifying our completed signatures | 8.6 | It is a check. A batch across channels would share its doublings, but makes steps wait for each other. |
| verifying votes | 4.9 | It is a check, and already runs once for each batch. |
| encoding requests | 4.2 | Each of seven links encodes the same step and certificate. Sharing the bytes needs a request type that carries them, and gains at most 3.6. |
| opening locked outputs; the transition | 3.6; 3.5 | protocol |
| the log's commits; the next point; the secret's check; the budgets' index | 2.7 to 2.9 each | protocol |
| peeling; the verification nonce; parsing the peer's nonces | 1.8; 1.7; 1.4 | Each value is used once. |

So reaching 1.4 ms from 2.0 takes 30%, while no single piece has more than 9%. That needs fewer steps or requests for a forward, or fewer allocations throughout.

**No gain:** boxing the requests in a link's table of calls, together with reusing its frame buffer. Old and new ran at the same time.

| Before and after | `htlc_sat = 30000` | Without it |
|---|---|---|
| copies and allocation on the links' threads, % | 6.3; 6.2 | 5.8; 5.5 |
| the node's CPU over a device's | 1.33; 1.36 | 1.24; 1.24 |

### The onions' writes

A temporary build counted the notes' content in `backed_forwards.toml`, and a second run beside it logged its notes without onions. The node wrote 10.8 and 8.6 KB an arrival.

Each step logs its whole note, so a 1,366-byte packet is written about 4.4 times: 2.4 times in the incoming channel until it is offered, and twice in the outgoing one until the peer acknowledges it.
With the keys and tags that is about 1.8 KB an arrival. The rest of the 2.3 KB is presumably the store's frames and the table's copy of each last note.

That explains **half** of the 4.4 KB rise on an idle machine. The other half was not reproduced here, and its cause is unknown.
A record of its own for each packet would save about 1.2 KB, and needs a new kind of record in the log and in the standby's stream.
