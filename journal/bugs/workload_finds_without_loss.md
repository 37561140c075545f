# Four faults that the generated workloads found, without a loss

Each is checked by the [workloads](../simulated-workloads.md), in the stated share of seeds. None has a directed test.

| Symptom | Cause | Fix | Seeds |
|---|---|---|---|
| Miners that had missed an anchor spend never got it. | A commitment without a deadline, whose package paid the estimate, was announced again alone. | Our children follow it. | 1 of 360 |
| A new history listed a sweep as a `deposit`. | It verifies the funding of a channel that never had an HTLC by the close, and had no close from before its start. | It takes that close from the ledger view. | 3 of 800 |
| A peer's `channel_reestablish` got no answer. | The node withheld its own while a payment's fate was unknown, and a deadline then closed the channel. | That peer gets `error`. | 1 of 800 |
| During a reorganization, the gateway refused a valid fail-back for good. | Its view changed between the check that it is current and the second attempt. | A changed tip repeats the check. | 1 of 4,000 |

**A wrong guess.** The second seemed to be a race with the first look-up of the funding output. Watching it earlier changed nothing.
