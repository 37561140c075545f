# A refused step hides a peer's close from the gateway's caller

**Found by** the generated workloads, in 1 of 300 seeds.

**Symptom.** `GetChannel` returns `ABORTED` for ever, and so never reports `closing_transaction`.

**Cause.** It first finishes the slot's pending step, unless we have requested a close. The voters refuse a step with an expired forward for good, and the peer had closed the channel.

**Fix.** If the step fails and the funding output is spent, it describes the last certified state, as it does after a close request.

**Tests.** No dedicated test: the workloads' router calls `GetChannel` for every channel.
