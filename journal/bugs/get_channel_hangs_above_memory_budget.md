# Above the memory budget, `GetChannel` hung on a closed channel

**Found by** a model-run test of the gateway.

**Cause.** A restarted gateway takes a slot's ownership with a step. Above their budget, the voters answered "not yet" to every step of a channel without unspent funding.

**Fix.** They admit a step that only raises the ticket floor or cancels tickets, within 2 KiB. `max_slot_count` bounds that memory, like the rest of a small state.

**Tests.** `gateway/get_channel_hangs_above_memory_budget` in `regressions/cases`, and `states_are_bounded_until_an_amendment_raises_the_budget`.
