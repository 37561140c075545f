# A repeated update was refused after a failover

## How it showed

A model-run test of the gateway repeated a certified `UpdateChannel` on a standby, and got `FAILED_PRECONDITION`. A repeated call with
`dropped_tickets` got the same.

## Cause

The standby has no note. The revocation in the same call erases which of the peer's updates were new, and a replacement was never recognized from the
state.

## Fix

Without a note of that kind, a commitment is a replay if the held one shows the effect of each update and the signatures verify for it. A replacement
is one if the dropped tickets are in a replaced version of that commitment, and the newest version has the updates. Signatures alone were rejected as
the test, because they would accept any updates.

## Cost

Without a note, a repetition that omits some of its updates passes too. It changes nothing.

No check of today's state can refuse it: commitments that add A and then B and C leave the same state as those that add A and B and then C.
A fix is possible, but was not tried: each channel's certified state would need a digest of the last commitment's updates, which changes the digest of every such step.
The case `gateway/standby_accepts_incomplete_replay` is expected to fail.

## Tests

The report's case in `regressions/`, `whole_update_is_one_merged_step` and `offer_that_only_the_devices_refuse_is_replaced_by_the_same_call`.
