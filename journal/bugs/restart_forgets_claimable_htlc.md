# A restart forgot what an HTLC is worth

A model-run test of the on-chain programs found this.

## How it showed

The node and both watchtowers were down until one block before the expiry of a paid forward of 800,000 sat. Nothing was broadcast, and
`channel close --force` answered "a close rescues 0 sat".

## Cause

An incoming HTLC counted toward a close's stake only if a closing pass of this process had seen its preimage two blocks before the expiry.
That rule keeps a hostile node from wasting a watchtower's fees with late preimages. Its memory began with the close, and ended with the process.

## Fix

- The node and the gateway count every preimage, as a recovery did. The rule never protected them.
- A watchtower records timely preimages on every channel after each read, and stores the HTLCs in `data/claimable-htlcs.db` before it reports the pass.
- Without that record, it still counts a forward that is fulfilled in an outgoing channel which its ledger shows as open. That covers a lost disk, an upgrade, and
  an outage that began before the settlement.

Two simpler rules were rejected by reasoning. Counting all preimages found at a start lets a hostile node prepare late ones and wait for a restart.
Counting every routed HTLC fails because a route can name any amount and any slot.

## Cost

A watchtower visits every channel's HTLCs after each read, and writes one small file when they have changed.

[A later fix](late_preimage_at_watchtower.md) covers preimages that a watchtower first learns after that height.

If only a certified state had the preimage, a lost file still made it late. So a watchtower also records each preimage at the voters that it has at two polls
(`watchtower_keeps_the_stake_of_a_timely_preimage_without_its_file`).

## Tests

`regressions/cases/onchain/restart_forgets_claimable_htlc.py`; in `hostile_node::anchor_attacks`, `watchtower_keeps_the_stake_of_a_timely_preimage_across_an_outage` and
`watchtower_counts_the_stake_of_a_forward_that_was_paid_during_an_outage`; `node_counts_the_stake_of_a_paid_forward_after_an_outage`.
