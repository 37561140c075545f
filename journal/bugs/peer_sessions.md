# Lost last messages, missing timeouts and one failure code

**Found by** model-run tests after other implementations' public bugs.

| Symptom | Cause | Fix |
|---|---|---|
| A revocation before an orderly disconnect was dropped, and its channel closed at the expiry. | The task dropped a closed session with its queue. It also tested for the close after it had read the mailbox, so it could miss a last message. A failed write ended the reader. | A closed session stays until its commitments, revocations and closing signatures are processed. It signs no commitment. A failed write ends only the output. |
| No forward failed back while only the node's bitcoind was down. | The client's precheck needed its own tip to show that no claim exists. | It presumes that, and has an update quorum check the step before it is logged. After a refusal the slot uses its own view for 10 s, so dry runs isolate that fail-back and other updates proceed. |
| The reply timeout never fired on an opening channel. | It covered only ready ones, because a peer may forget the others. | A reply is owed in every phase, except before the funding confirms and after a close is broadcast. |
| One empty channel failed forwards as `temporary_node_failure`. | That was the default for every refusal. | Each cause has its BOLT 4 code. Only outages and overload blame the node. |

**Rejected.**

- Processing only revocations after a close. One can be queued behind a commitment, and a dropped commitment leaves a fulfilled HTLC in ours, which also forces a close.
- Skipping the precheck without asking the voters. A logged step cannot be withdrawn, so their refusal would close the incoming channel.
- A timeout on `channel_ready` at our own depth. The peer's `minimum_depth` is not stored, and each disconnect interrupts its other channels. It is due at 144 confirmations.

**The rest of that kind** was fixed later. Write-offs, probes and the cancellation of tickets use the higher of the node's and K voters' heights, and a lagging node polls the preimages that watchtowers record.
A channel with one of our payments in flight no longer waits for our view before its reestablishment: since [a later fix](claimed_payment_is_sent_again.md), the voters decide whether a payment has failed.
Only a forward that times out on chain, and is too large to write off, still waits, because only the resolver finds its evidence. It costs the incoming channel after an outage of about 30 blocks.
Tests: `node/lagging_node_misses_forward_outcomes`, `gateway/lagging_gateway_refuses_write_off` and `client_without_a_ledger_view_writes_off_a_forward_and_sends_a_probe`.

**Tests.** The cases `node/{revocation,commitment,closing_sig}_before_disconnect_is_discarded`, `node_ledger_outage_blocks_fail_back`, `gateway/ledger_outage_blocks_fail_back`, `opening_channel_awaits_reestablish_forever` and `exhausted_channel_fails_as_node`.
