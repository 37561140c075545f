# A check of the certified receipts

**Found by** a model that did not write [the receipts](../receipts.md), by reading and on the real programs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After 762 payments of 1 sat on channels that then closed, every payment was refused, also after a restart. | A receipt stayed until 144 blocks after its parts' expiries, which the payer chooses. | It is removed once an update quorum has the preimage for all parts. Every reader already trusts those records alone. | `gateway/paid_receipts_fill_table`; `receipt_is_removed_only_once_an_update_quorum_has_the_records_that_replace_it` |
| If voters withheld a budget's statements, `SettlePayment` returned `UNAVAILABLE` at each prompt repetition, and the node held the parts for 60 s. | A check reports a budget's refusal once. The decision discarded that check's result, and the next check requested the budget again. | The decision keeps the result. | `payment_whose_budget_gets_no_statements_is_refused_by_its_first_call` |
| A payment that was too near its expiry only at the decision failed with `mpp_timeout`. | Only the arrival of a part chose a failure code. | The refusal chooses it too. | `node/late_block_misreports_near_expiry` |

**A wrong guess.** A watchtower that returns after a recovery has read the preimages seemed able to publish a receipt, and then claim only the part that the payer closes.
It published nothing: with merged steps, frozen devices refuse its certificate. By reading, they otherwise still vote on its closes.

## What held

Scripts interrupted payments of three parts at random times, at 3-of-5 with and without witnesses. They required one outcome for all parts, and no preimage on a voter's disk after a failure.

| Process | Payments | Faults | Violations |
|---|---|---|---|
| gateway | 596 | crashes, failovers, a replaced process that keeps running, cancelled calls, three paused voters, a restarted or wiped voter, a concurrent failure of one part | 0 |
| node | 303 | crashes with and without its data, a second crash during the start, three paused voters | 0 |

Of 1,100 invoices that were paid at once, the node settled 763 and failed the rest, as the table's limit requires.

## A race in a test

`htlc_that_is_settled_after_a_restart_closes_no_channel` waited for a pending revocation that was never proposed, in about 1 of 10 runs under load. It cut the links to three of five devices.
The gateway fetches a point again if a device has connected since the first fetch, as after a restart, and two devices cannot give one. With one link delayed past the restart, the test failed in 2 of 2 runs.
It now cuts one device and both witnesses, which leaves no update quorum either, and passed with that delay.

## Later fixes

The first row was seen, and the others were found by reading.

| Symptom | Fix | Test |
|---|---|---|
| While devices were frozen, each pass of a watchtower waited one request timeout for an unpublished receipt. | A write ends as soon as the frozen voters leave no quorum. | `watchtower_does_not_wait_for_frozen_devices_to_store_a_receipt` |
| A hostile node could fill the table with receipts that nobody can decrypt, and choose their expiries. | The limit counts only the current node key's receipts, and voters require that key in a new one. So replacing the key frees the table. | `replaced_key_takes_no_space_of_its_successor` |
| A part below 6,000 sat had no highest expiry, so on a closed channel it counted against `max_unbudgeted_sat` for as long as its payer chose. | It has the limit of a part with a budget. A restored HTLC far beyond that stops counting too. | `part_without_a_budget_is_refused_beyond_twice_the_expiry_distance` |
| If a node of format 5 crashed between its records on two channels, and none started after the upgrade, a watchtower claimed only the recorded parts. | A watchtower reads the old receipts until none is left, and completes each payment that has a record. A recovery does not. | `watchtower_completes_a_partly_recorded_payment_of_format_5` |

**Rejected for the full table:** letting a successor remove the receipts that it cannot decrypt. After a planned replacement of the key, a watchtower may be publishing one of them.
