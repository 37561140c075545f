# Review of the thin node and the other throughput changes

A model-run review, not an audit. It read the deferred check of a peer's signatures, signature templates, delegated sums of
terms, warming, the generator table, standby, frame pacing, the resolver's index, admission and the loading of records. It also
read the shares of the fee reserve and the rebroadcast of mutual closes.

## Reproduced and fixed

| Fault | Fix | Test |
|---|---|---|
| One `commitment_signed` with an invalid signature left a pending step on all voters, which blocked every rotation until the channel was resolved. | A seal omits such a step, because it can have no certificate. | `invalid_signature_does_not_block_a_rotation` |
| After a coordinator's key was replaced, no watchtower learned of a close that the old key had requested too. Voters kept the old request, which coordinators ignore, and a close with a stored certificate sent no request. | A current key's equivalent request replaces it, and such a close sends one. | `watchtower_reads_a_close_request_that_repeats_that_of_a_replaced_key` |
| Until the first fee of a height, a watchtower divided the reserve's confirmed balance, including what unconfirmed transactions had spent. The test shows shares of 800 sat for 600 sat, not a lost forward. | It subtracts the mempool's fees. | `new_shares_exclude_the_fees_of_unconfirmed_transactions` |

## Wrong suspicions

Only the first was tested; the others rest on reading.

- **An invalid step stalls while devices stand by and two voters are silent.** The first refusal makes the node ask all devices.
- **A lying voter blames the peer with a forged pending step.** The node's signature covers the digest of the operations, and a
  step on another parent fails another rule first.
- **K-1 signers choose a template or a sum.** All K must agree, and a device's cache binds the point's id, the list and the sum.
- **A secret scalar reaches the generator table.** Its callers pass key tweaks and nonce offsets, all of which the node knows.
- **The index misses a spend or an expiry.** A spend that precedes the record is checked at the insertion, and a pending step
  counts as expiry 0.
- **New HTLCs starve the backlog.** One admission in eight goes to the oldest channel, and a channel with a removal never waits.
- **The step that takes a channel's ownership fails idle channels.** A freeze and the memory budget give refusals that are retried.
- **A rejected mutual close makes its task spin.** A recorded rejection implies a stored transaction, whose broadcast renews the time.

## Left open

None of these was reproduced.

- Forwards that were queued for a channel with an invalid step fail back only once its close is at depth. The node's resolver has
  no routes, so only a watchtower gives that close a deadline.
- Voters keep a replaced key's request for commitment n if the current key requests n+1 and n is unrevoked. A watchtower then
  closes the channel only at an HTLC's deadline.
- Devices sign against the reserve's confirmed balance. While its unconfirmed spends are large, a new forward gets a smaller share.
