# A returning host funded a channel that its standby had denied

**Found by** the simulation, at seed 10326.

**Symptom.** The peer had failed the channel, so our funds and any push went into a channel that could only be force closed.

**Cause.** The first host had logged `HoldLocal(0)`, and no voter had it. The standby forgot the channel without a step, and told the peer that it was unknown. After a switch back, the first host finished its logged step.

**Fix.** A funder certifies an ownership step before it forgets a channel, so no other host's step can follow that state. It then sends `error` at once, because the peer's `channel_reestablish` may have arrived meanwhile.

**Test.** `node/switch_back_funds_forgotten_channel`.
