# The rest of a step's overhead

This follows [the overlapped log](overlapped-log.md). The floor of `slow_device.toml` is a step of 32 ms, and a p99 of three steps.

## Where a cycle of a busy channel went

Temporary log lines in the node gave these medians for the three busiest channels, before that change and on a loaded machine.

| Stage | ms |
|---|---|
| plan and check the step | 0.16 |
| sync the log | 2.49 |
| round trip to device 3: 31 of network, 0.3 in its queue, 2.2 to compute and sync, 0.9 of proxy and wakeups | 34.39 |
| verify the last votes, and install the state | 0.35 |
| complete the signatures, and send | 0.38 |
| the peer verifies, revokes and signs | 1.71 |

Apart from the log, the product has no stage above 0.4 ms except the voter's commit.

## Built

**Proposals before certificates.** A certificate waits for the next frame, so nearly every proposal arrived behind one of another slot, and one worker served both in order. A voter now queues a short frame's certificates last,
unless another request of the frame needs their slot.

## Not built

The estimates come from a scratch discrete-event model of BOLT 2, with the peer's turnaround and an exponential delay on each step.

| Option | Gain in p99 | Why not |
|---|---|---|
| Overlap a voter's syncs | about 3 ms if the disk serves flushes in parallel, and half of that if not (estimates) | A prototype gained 0.6 ms a step in one of two runs, at 33% more CPU on a witness. Most of it would come from overlapping the benchmark's simulated delay. Retirement would have to wait for unsynced rows, and each sync needs its own descriptor, because Linux reports a write error once for each. |
| Vote on an uncertified parent, always | 111 to 114 ms, so a loss | Commitments cross more often. |
| The same, only while no commitment is outstanding, or only for a peer's message | none | BOLT 2 serializes the busiest channel's signatures in any case: the next one needs the nonce in the peer's revocation. |
| Delay a step for an offer or a preimage that another channel's step is about to yield | up to 4 ms of delay: 1 ms, and 7 ms for a whole forward; 12 ms: none; 18 ms: a loss of 3 ms | It moves the wait to the updates that are in the step, also with a limit on their age. |
| Start a second signing session with the late vote, instead of after it | under 2 ms (estimate), and 35 ms of the worst update | It concerns about 30 arrivals at a fault's onset. A device would return two locked outputs for one step, and a mix-up would blame an honest one. |
| Commit the node's log every 10 ms | none; a third of the node's writes | A crash would fail five times as many forwards back. |

**The wrong guess** was that the third step could be scheduled away. In the model, 0.6 to 1% of the arrivals take even a fourth, because the peer signs during our signing step.
So the p99 is at the very end of the third step, and each further slow arrival moves it into the fourth.
