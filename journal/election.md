# Electing the active host

## The problem

A person had to start the standby. A frozen node cost 24 s even if that happened at once, a node with a slow disk refused 733 of 873 forwards, and one without its bitcoind refused all after 60 s.
The voters already [fence](failover.md) a replaced process, so an election needs no safety of its own. It must replace a failed process in about a second, and a working one never.

## Options

| Option | Result |
|---|---|
| Certified steps as progress | Replaces an idle node. |
| The transport's heartbeats | Keeps a node that has no quorum, or whose main runtime is deadlocked. |
| Heartbeats between the two hosts | A cut link between them replaces a working process. |
| Leases at the voters | Needs their clocks, and a phone's steps. |
| etcd or PostgreSQL | A second quorum, which tolerates no liar. |
| **Voters count the highest epoch's requests** | No clock and no storage at the voters, and two quorums share an honest one. |

These were argued, and only the last was built. A host without `[failover]` sends no heartbeats: its status polls count as progress, so a standby leaves it alone, and the simulation's seeds keep their messages.
Such a host also stays idle once it is fenced. Making it a standby would have changed what the documented manual failover does, and any stall in CI would have made its tests take turns.

A replaced process starts a new run on a new runtime, as after a rotation, because the node's tasks have no other common owner. That takes 0.2 s, or 1 s with syncs of 300 ms.

## What the simulation refuted

The rules were first written as prose. `crates/failover/src/election/simulation` runs the real state machine with modelled links. Each row gives the failing seeds with that one correction removed.

| The first rule | Failure | Seeds | Correction |
|---|---|---|---|
| A standby claims once. | It is cut off during its claim, and replaces a working process when the partition heals. | 200 of 200 | The claim expires after 3 s. It needs an update quorum, because liars and one voter form a smaller one. |
| A voter counts after 3 s without a gap. | A voter restarts within 750 ms, and the active process redials 2 s later than the standby. | 3 of 400 soaks | A count that falls also restarts the 3 s. Without the 3 s, 33 of 200 fail. |
| An epoch below 10 s doubles the timeout. | Once the timeout exceeds 10 s, no epoch is short, so a start that stalls for 12 to 28 s never succeeds. | 72 of 200 | An epoch is short until 10 s plus its timeout. |
| Each host counts the short epochs. | A stalled host sees its successor late, takes its own epoch for long, and resets the count. | 30 of 40 | The count is in the low bits of the signed epoch. |
| A sync of 1 s degrades a host. | A pause or a clock step during a probe makes a healthy host yield. | 41 of 200 | One observation adds at most 250 ms. |
| The active process tells the standby to claim. | The message arrives after a partition, when the process has resumed. | 200 of 200 | Messages echo the receiver's timestamp, and expire after 1 s. |
| The same, with the echo. | The last request is still fresh just after the process has resumed. | 33 of 1,000 | Requests stop 1 s before that. |
| It yields to a healthy standby. | With the link cut in one direction, it yields in vain, and stops for 2 s each time. | 41 of 200 | The echo proves both directions. After a failed attempt it works for 30 s. |

The benchmark found one more. A host that was paused for 12 s saw each epoch begin late, so faults 20 s apart doubled the timeout (200 of 200 seeds, once simulated). The active process now reports its epoch's age.
The first version of that reported the time since the claim, which includes a stall, and broke the backoff again in 6 of 10 seeds.

Wrong guesses:

- We expected a pause of all voters, or a step of the standby's clock, to look like 750 ms without progress. The rule therefore counts only from an answer to the sending of a later poll, and at most 250 ms for each.
  No seed needs either: the limit on gaps hides both, unless heartbeats are also late. They stay for that case, with a unit test.
- The model first applied the rules once a tick, and so missed the delayed request, which the product handles message by message. Removing each correction in turn showed that, and that the backoff's test stalled only whole processes.

## Measurements

On the virtual clock, with 1,000 seeds of 2-of-N and 3-of-N and round trips of 2 to 80 ms, from the fault until an update quorum has accepted the claim:

| Fault | Median, ms | Maximum, ms |
|---|---|---|
| crash or pause, with K-1 liars that report progress | 1,030 | 1,160 |
| one-way partition | 1,080 | 1,860 |
| syncs of 0.3 to 5 s | 1,190 | 1,340 |
| no ledger | 10,190 | 10,340 |
| `handover` | 90 | 170 |

The soak had no claim in 167 hours, in which the active process lost its quorum about 24,000 times. Nor had 1,000 runs in which its only quorum included all liars, and the standby suffered every fault.

With real processes, one run each of `node_faults.toml` and `handover.toml`, on release build `77a9cfb5` and an idle machine with 32 EPYC vCPUs:

| Fault | Longest time without a completed forward, ms | Refused forwards |
|---|---|---|
| crash | 1,131 | 107 |
| pause | 1,114 | 39 |
| partition | 1,134 | 53 |
| slow disk | 872 | 58 |
| one-way partition | 1,953 | 77 |
| `handover` | 312 | 28 |

No HTLC or channel failed, and no update was lost. In one run of `large_takeover.toml`, all 100,000 channels were usable after 6,520 ms, which meets the target of 10,000.
The busiest 1,000 took 6,518 ms and **missed** their target of 3,000, because all channels start at once.

## Several bitcoinds

Sending each call to the first server that answers would mix two chains in one look-up, and let a lagging server undo a confirmed spend. A vote among servers needs three.
So all calls go to one server, and move only to one that is at least as high as the last tip served. The follower then sees what it sees after a restart of bitcoind.
A failed call is not repeated on the next server: a broadcast whose reply was lost could then look refused.

## What remains

- A claim that reaches fewer voters than a quorum takes those from the active process until the next takeover. Voters could accept a claim only while their count is unchanged, but a process that recovers at that moment would then split them more often.
- The simulation models the client and the voters' fencing. Only process tests run `Host`, and they leave one host without a timeout.
- Nothing probes a host's links to its peers.
