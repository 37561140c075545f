# Intact devices without a channel searched 1,000,000 slots

**Found by** a model-run test of the operator's tools.

**Symptom.** `recover sweep` took minutes to end, and warned of a lost state. Four regression cases avoided that with `--slot-count 100`.

**Cause.** Devices without any record may have been wiped under formats 1 to 3, but the listing that decided this omits the unused slots of the pool.

**Fix.** The devices' slot counts decide. With reserved slots but no channel, the first 16,384 slots are still searched, in case a node of those formats refilled its pool on wiped devices.

**Test.** `operator/running_sweep_blames_honest_devices` and three `operator/recovery_*` cases, without `--slot-count`.
