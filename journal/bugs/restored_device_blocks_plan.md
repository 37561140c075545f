# One channel could stop a recovery's plan, or the payout of all others

**Found by** a model-run test of the operator's tools.

**Symptom.** A ballot had closed a channel, and one of the K devices was restored from its backup. `recover plan` exited with 1, and none of 40,499,056 sat was paid out.

**Cause.** The plan proposed the confirmed version to the restored device, and any refusal but a conflict failed the whole plan. A refused state did the same.
The payout also waited for every open channel that the plan omits, and its first failed transaction stopped the others.

**Fix.** With a lost device the plan names no commitment: claims on a confirmed one need no plan. Any refusal of a state or a version omits only that channel, with a warning.
While only omitted channels are open, `sweep` pays out the wallet and keeps the fee reserve for a later plan. Each payout fails alone.

**Cost.** One more payout for each late close.

**Tests.** The case `operator/restored_device_blocks_plan`, and `plan_omits_only_the_channel_whose_state_a_device_refuses`. A refused state of `--source` and a failed payout have no test.
