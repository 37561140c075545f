# Nothing closed the channel of a retired slot

This file also covers `retired_slot_reported_as_fine`. A model-run test of the gateway found both. The fix for `first_update_blocks_rotation` caused them.

**How it showed.** Without witnesses, a device was lost during a channel's `Ready` step, and was replaced. The node then disconnected that peer every second,
which stopped its other channels too. The gateway answered `ActivateChannel` and `GetChannel` with `FAILED_PRECONDITION`, so its caller never closed the channel.

**Cause.** A retired slot refused each step with an ordinary policy violation, for which the client's decision is to drop the update and keep the channel.
The gateway's ownership step, which precedes a read, was refused in the same way.

**Fix.** The client returns `RetiredSlot`, which fails the channel, and plans no ownership step on such a slot. The node checks for it before any other work on a channel,
so it closes also if the peer stays offline. `SignFunding` was refused only through the ownership step, and now has its own check. The rotation's commands print the retired slots.

**Cost.** The node pays for the force close without asking the operator.

**Tests.** `retired_slot_disconnects_peer.py` and `retired_slot_reported_as_fine.py` in `regressions/cases/rotation`.
