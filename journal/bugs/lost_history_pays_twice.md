# A hash was paid twice by a node that lacked its history

**Found by** model-run readings of the failover, and of the fix for [new approvals](approved_retry_after_close.md).

**Symptom.** After a failover or the loss of `data/payments`, `pay` paid a hash again: at once with an approval, if the first payment had none, and otherwise once its charge or its entry
had expired. Where it did refuse a paid or possibly paid hash, it exited with 1.

**Cause.** Only one host's disk had the outcomes. A process whose clock was behind also reused its predecessor's unoffered tickets, so a paid part could match a failed one on the first disk.

**Fix.** Slot 0 has a record of each part from before its offer. A fulfillment adds the preimage, and a certified failure removes the record. A starting node copies the paid parts to its
disk, and certifies those that only its disk has. A repetition exits with 0 if the peer got the amount, and with 3 if anything is uncertain. The first ticket always depends on the start time.
A full table of approvals drops a paid one, whose record stays.

A new approval does not override an approved part with an unknown outcome. A channel keeps the evidence of that part's failure, so without it the part is almost certainly paid.

**Cost.** One more step on slot 0 for a paid approved part, and two for an unapproved part, which now needs that slot too. Slot 0 grows by 98 bytes a part, to 800 KB.

The voters keep 8,192 parts; [older ones](old_hash_is_paid_again.md) enter a filter.

**Tests.** The case `node/lost_history_pays_twice`; `hash_is_paid_once_under_the_daily_limit`, `process_with_an_earlier_clock_reuses_no_ticket` and
`full_table_drops_the_paid_approval_that_expires_first`.
