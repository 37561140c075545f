# A withdrawn step aborted its channel, or took effect

**Found by** a model-run test of [the withdrawal after an amendment](older-settings.md), which caused it.

**How it showed.** After a gateway's restart, a step that had got `FAILED_PRECONDITION` was certified under a relaxed limit. With a witness down, it failed its channel instead.

**Cause.** The client dropped the step from memory only. The log and two voters kept it.

**Fix.** A withdrawal ends the slot's ownership. The gateway so certifies a step without effect before it answers the next call, and the node once the channel is idle.

**Tests.** `gateway/withdrawn_step_aborts_channel` and `gateway/withdrawn_step_takes_effect` in `regressions/cases`.
