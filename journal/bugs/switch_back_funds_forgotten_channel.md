# A returning host funded a channel that its standby had denied

**Found by** the simulation, at seed 10326.

**Symptom.** The peer had failed the channel, so our funds and any push went into a channel that could only be force closed.

**Cause.** The first host had logged `HoldLocal(0)`, and no voter had it. The standby forgot the channel without a step, and told the peer that it was unknown. After a switch back, the first host finished its logged step.

**Fix.** A funder certifies an ownership step before it forgets a channel, so no other host's step can follow that state. It then sends `error` at once, because the peer's `channel_reestablish` may have arrived meanwhile.

**Test.** `node/switch_back_funds_forgotten_channel`.

**A race in that test** failed one CI run, and 3 of 8 runs on a busy machine. The voters were killed before they had stored the opening's certificate, so the standby listed no channel while it finished that step.
The test took the empty list for the denial, and killed the standby before it had told the peer anything. It now waits for the `error` that answers `channel_reestablish`, and passed 12 of 12 runs.
