# A preimage was revealed for a part of an invoice

This also covers `partial_invoice_after_outage` and `partial_invoice_after_switch_back`.

**Found by** a model-run test that followed the leads of other tests.

| How it showed | Cause |
|---|---|
| After an outage in which 490,000 of 500,000 sat timed out, the node fulfilled the rest. | It checked the parts once, and then retried without a bound. |
| A standby failed one part, and the first host returned and fulfilled the other. | A removed part counted as fulfilled. |
| A standby fulfilled 31 of 32 parts. | One voter had the records, and each channel decided from its own read. |

## Fix

The voters hold one decision for all parts; [the protocol](../../docs/protocol.md#receipts) describes it. The first process and every
later one run the same attempt, `try_decide_receipt`, which starts again from the ledger and the voters after any error.

## Options that were rejected

| Option | Why it fails |
|---|---|
| A preimage record that names all parts, written back by its reader | A standby can miss a minority's record and fail one part. A watchtower that finds it later claims another. So the receipt must be on a quorum before any watchtower can act. |
| A receipt without the preimage | A standby could then only cancel, also after a watchtower has read a minority's record. |
| Checking again after the records | The node cannot tell whether a watchtower has used them, and a delayed request can arrive after any check. So the voters enforce a timeout height. |
| Believing one voter's receipt or cancellation | A liar could make the node fail a released part, or hide a preimage. |
| A voter with the preimage refuses the cancellation | Without witnesses an update quorum is every voter, so the parts would never end. |

[A later fix](preimage_revealed_for_unpaid_invoice.md) has replaced this design.

**Cost.** Each received payment takes three more rounds to the voters, two of them with a sync, and two more polls of bitcoind's tip.
Voters store a new kind of record.

**Tests.** The three regression cases, `node::receipts`, and the client's tests of receipts.

`partial_invoice_after_partition` was a race that failed in 3 of 5 runs. It now pauses voters to fix both quorums. The first such version still
passed once in 3 runs on the unfixed release, probably because a watchtower's poll copied the record. With the watchtower paused too, it failed in 12 of 12.
