# A takeover with 100,000 channels

**The busiest 1,000 channels are usable after 3.9 s, and all after 7.6 s. The target of 3 s for the busiest is missed.** An earlier release took 6.5 s for both.

Each is one run of `large_takeover.toml` on an idle machine with 32 AMD EPYC vCPUs. The later one was cut to 36 s, and also has onions, so not all of the difference is this change's.

## Decision

All channel tasks started at once. Each needs promises and a check of the peer's secret, so they shared every queue and ended together.
Tasks now start in the order of their HTLC count and step count, with 2,048 being resumed at a time. If none is resumed for 1 s, all others start, because their closes need no update quorum.

| Option | Why not |
|---|---|
| Create each task only at its turn | Creating it restores the replay tags, the funding's inputs and the resolver's record. Those must precede the first peer. |
| A head start of 1 s for the first 4,096 | The node cannot tell the busiest 1,000 from the next 30,000 here, so only a continuous order helps. |
| Start a channel when its peer sends a message | Each peer reestablishes all its channels at once. |

Only the decision was built.

## What remains

| From the crash, s | Until |
|---|---|
| about 0.9 | the standby claims |
| 1.2 | its client has loaded the streamed records, on one thread |
| 1.9 | a close quorum has reported, and the channels are registered |
| 3.9 | the tasks are created on one thread, 4,000 peers are dialed, and the last of the busiest 1,000 is reestablished |

The workload runs for only 20 s before the crash. The 1,000th channel has a forward once a minute, so many of the busiest look like any of the 30,000 channels with held HTLCs.
A node with a longer history can rank them better. Loading the records and creating the tasks in parallel were not tried.
