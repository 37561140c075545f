# Sending a step while the log syncs it

## Problem

The node synced each step to its log, and only then sent it. That took 2.6 ms of a step of 39.1 ms, and the p99 of an update is three steps.
[An earlier attempt](round-latency.md#rejected) was rejected, because a restarted node could propose a second step to voters that were locked on the first.
[Decisions](step-decisions.md) have since removed that: a new process asks for promises, and finds the step that its log lacks.

## Design

A crash can now leave the log one step behind the voters. That is exactly what an attached standby may lack, so the rules of [the standby](standby-data.md) carry over.

| Concern | Rule |
|---|---|
| outputs | The driver builds the certificate only after the sync. So no peer message, event, checkpoint or step of another slot can precede it, and no call site needs a check. |
| a second crash | A step whose parent's note is missing waits for its own sync, as it waits for the standby. The log is never two steps behind. |
| the history | An entry is in the note of the fulfilling step, which is durable before the removing step is sent. If that note is lost, the state still has the fulfilled HTLC. |
| the standby's stream | Unchanged: a write was already streamed before its sync. |
| offer statements | Each signer stores its own, so a successor reads them from the voters. |
| the data log, receipts, tables, openings, our own payments and the gateway | They still sync first. None is on a forward's path, and the gateway's note makes a repeated call idempotent. |

**The cost** is that a crash loses the onions of the steps in the current and the next commit, a few milliseconds of traffic. Those forwards fail back, where they used to continue.

**Signatures.** The log's writer signed each commit's steps together, after the commit. It now signs before the commit, so the batches keep their size. Below 1,500 steps a second and 128 active steps,
a step signs itself, because the wait for the next commit was 1.8 of the 2.6 ms.

## Result

Three alternating runs of `slow_device.toml` on an idle machine with 32 AMD EPYC vCPUs, with the `timing` log. Each passed its history check.
The second column also has [proposals before certificates](step-overhead.md#built), which gains 0.1 ms a step, and ten temporary log lines a step in the node.

| | `dfd84a57` | `67ec6195` |
|---|---|---|
| a step's wait for the log, mean ms | 2.7, 2.8, 2.7 | 0.1, 0.1, 0.1 |
| a step, mean ms | 39.4, 40.0, 39.7 | 36.9, 37.3, 37.5 |
| an update's p50, ms | 82.7, 84.9, 83.9 | 77.9, 79.5, 79.2 |
| its p99 | 140.0, 144.2, 141.1 | **128.7, 131.2, 133.1** |
| a whole forward's p99 | 361, 374, 369 | **336, 343, 345** |
| a device's CPU for an arrival, ms | 2.24, 2.42, 2.40 | 2.36, 2.53, 2.44 |
| the node's | 2.59, 2.75, 2.77 | 2.74, 2.96, 2.83 |
| the node's writes for an arrival, KB | 14.2, 14.2, 14.1 | 15.1, 15.0, 14.9 |

**The targets of 115 and 301 ms are missed.** A device's CPU rose by about 4%, probably because fewer steps share a frame and a signature. The effect above 1,500 steps a second was not measured.

## Tests

`CrashesBeforeLogSync` stalls a lone node's log under load, crashes it ten times, and compares the history with what the peers saw. A quarter of all generated seeds now have a sync of 20 ms, which outlasts a round.

Of 500 protocol seeds and 500 workloads, two workloads with that slow sync failed. Both were false alarms:

| Seed | Alarm | Cause | The check now |
|---|---|---|---|
| 200059 | A breach is not punished in time. | A gateway had logged the peer's secret and crashed before it sent the step. It restarted after the contest delay, and only then certified the secret. | skips a breach whose secret got its quorum too late for any penalty, and not only one whose secret never did |
| 200023 | A payment stays pending. | A failover without a link lost the outcome of one part, and another part was known to be paid. | accepts that answer under the condition of "may be paid" |
