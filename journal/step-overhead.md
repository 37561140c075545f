# The rest of a step's overhead

This follows [the overlapped log](overlapped-log.md). The floor of `slow_device.toml` is a step of 32 ms, and a p99 of three steps.

## Where a cycle of a busy channel goes

Temporary log lines in the node gave these times for the two busiest channels, in the middle one of [three runs](overlapped-log.md#result) of `67ec6195` on an idle machine.

| Stage, ms | p50 | p90 |
|---|---|---|
| plan, check and sign the step | 0.3 | 1.0 |
| round trip to device 3 | 36.2 | 39.3 |
| of which the network's delay, as configured | 31.0 | |
| of which the device's queue; its computation; the rest of its commit (all channels) | 0.3; 0.8; 2.3 | 1.6; 1.7; 4.0 |
| verify the last votes, and install the state | 0.5 | 1.8 |
| complete the signatures, and send | 0.5 | 1.0 |
| the peer verifies, revokes and signs | 2.5 | 4.9 |

The p90 of a row with several stages is the sum of theirs. Of the 8 ms above the floor, the peer has 2.5, the device 2.4 beyond its simulated sync, the proxy and the wakeups 1.5, and the node 1.3.
The busiest channel has about half of the slowest 1% of the arrivals. Without the arrivals around the fault's onset, the p99 is 1 to 2 ms lower.

## Built

**Proposals before certificates.** A certificate waits for the next frame, so nearly every proposal arrived behind one of another slot, and one worker served both in order. A voter now queues a short frame's certificates last,
unless another request of the frame needs their slot. A vote's median wait for a worker fell from 0.4 or 0.5 ms to 0.3 ms. Its p90 is unchanged, so the gain does not show in an update's p99.

## Not built

Unless a row says otherwise, its figures come from a scratch discrete-event model of BOLT 2, with the peer's turnaround and an exponential delay on each step. The model has shorter steps than were measured.

| Option | Gain in p99 | Why not |
|---|---|---|
| Overlap a voter's syncs | about 3 ms if the disk serves flushes in parallel, and half of that if not (estimated by hand) | A prototype gained 0.6 ms a step in one of two runs, at 33% more CPU on a witness. Most of it would come from overlapping the benchmark's simulated delay. Retirement would have to wait for unsynced rows, and each sync needs its own descriptor, because Linux reports a write error once for each. |
| Correct the benchmark's timers: spin for the last 0.2 ms of each link's delay and of each simulated sync | measured: 128.7, 131.2, 133.1 to 127.9, 130.0, 130.4 ms; 0.2 to 0.6 ms a step | It is no gain of the product, and every older commit in a comparison would need the same patch. |
| Vote on an uncertified parent, always | 111 to 114 ms, so a loss | Commitments cross more often. |
| The same, only while no commitment is outstanding, or only for a peer's message | none | BOLT 2 serializes the busiest channel's signatures in any case: the next one needs the nonce in the peer's revocation. |
| Delay a step for an offer or a preimage that another channel's step is about to yield | up to 4 ms of delay: 1 ms, and 7 ms for a whole forward; 12 ms: none; 18 ms: a loss of 3 ms | It moves the wait to the updates that are in the step, also with a limit on their age. |
| Start a second signing session with the late vote, instead of after it | at most the onset's 1 to 2 ms, and an estimated 35 ms of the worst update | It concerns about 20 arrivals at a fault's onset. A device would return two locked outputs for one step, and a mix-up would blame an honest one. |
| Commit the node's log every 10 ms | none; a third of the node's writes | A crash would fail five times as many forwards back. |

**The wrong guess** was that the third step could be scheduled away. In the model, 0.6 to 1% of the arrivals take even a fourth, because the peer signs during our signing step.
So the p99 is at the very end of the third step, and each further slow arrival moves it into the fourth.
