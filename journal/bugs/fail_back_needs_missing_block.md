# A fail-back stalled its channel if the voters lacked its block

**Found by** a model-run review of [an earlier fix](stale_voters_block_channel.md).

**How it showed.** A write-off at the node's height got no answer for 600 s from voters one block behind, and the channel took no other step.

**Cause.** The client checked evidence from the ledger only against its own view and a stale one.

**Fix.** It also checks a step against its view up to the height that an update quorum reports, and rejects it as "not yet". The node defers that item.
The gateway first waits up to 5 s for the voters, so a call right after a block does not fail.

**Cost.** While the voters lag, each step's link checks run twice. Such a fail-back can come a second later.

**Test.** `fail_back_is_not_proposed_before_the_voters_have_its_block`.
