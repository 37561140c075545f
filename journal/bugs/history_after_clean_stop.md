# A channel's history did not add up to its balance

Also reported as `history_after_pending_step` and `history_wrong_after_switch_back`.

## How it showed

A model-run test of the node found two cases:

- The node stopped cleanly within a second of a settlement, and moved with only `data/payments`. The entry was missing for good.
- It was killed during a settlement's last step, and the peer closed meanwhile. The closed channel kept a balance of 50,000 sat.

## Cause

Entries are committed once a second, and the stop did not commit the queue. The block scanner took `channel_close` from the state before the pending step,
and the channel's task then added that step's entry. In both cases, nothing tied the entries to a certified state.

## Fix

A stop commits the queue. The history also stores, with each channel's entries, the certified state that they add up to. For each later state:

- a settlement that the stored state includes is skipped, so entries can be derived from the states without the node's log;
- any other difference becomes a `correction`, as after a lost log, or a failover and a switch back;
- an existing `channel_close` gets the new balance.

Waiting for the slot's resumption before the close entry was rejected: a step can be certified later still.

A channel of format 4 starts from its state at the upgrade, so an earlier difference stays. Finding it would take a scan of the whole history at that start.

## Cost

One small write for each step that changes a balance, in the history's existing commit.

## Tests

`history_after_clean_stop`, `history_after_pending_step`, `history_wrong_after_switch_back` and `history_after_lost_entries` in `regressions/`.
