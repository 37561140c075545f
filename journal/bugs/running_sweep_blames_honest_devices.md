# A recovery's payout tried to replace the wrong transactions

**Found by** a model-run test of the [fix](recovery_reports_wrong_destination.md) that caused it.

**Symptom.** A payout replaced a pending withdrawal of `5aad9f0`. A sweep whose plan had been replaced logged honest devices as faulty.

**Cause.** One output and lock time 0 were taken for a payout. A request for a payout did not name its destination, so the devices signed another transaction than the sweep had built.

**Fix.** Payouts have their own lock time, and devices refuse a request for another destination.

**Tests.** The case `operator/running_sweep_blames_honest_devices`. The first symptom's script needs the binaries of `5aad9f0`, so CI checks only the lock time, in the simulation's `approvals`.
