# An invoice was settled over a channel that had closed long ago

**Found by** two model-run tests, of the node and of its record of requests.

**How it showed.** A node started without its disk, or after a downtime, and searched old blocks for a channel's close. Meanwhile
the former peer reestablished that channel and got the preimage of a 900,000 sat invoice.

**Cause.** `accept_payment_part` took "no spend is known" for "unspent".

**Fix.** It calls `check_funding`, as forwards do, and requires an irrevocable HTLC. While the look-up runs, a part waits and the
gateway answers `UNAVAILABLE`. The node marks a funded channel as closing once bitcoind shows its output as spent.

**Cost.** After a start, parts wait for the look-up, for at most 60 s.

**Tests.** Both regression cases `invoice_on_closed_channel`, `payment_part_needs_an_unspent_funding_output_at_the_height_of_k_voters`,
`revocable_htlc_is_no_payment_part`, `channel_is_closing_while_its_closing_transaction_is_searched` and
`spent_outpoint_is_known_spent_before_its_spend_is_found`.

## The other readers of a missing spend

| Reader | Result |
|---|---|
| `check_unclaimed`, before a fail-back | It waits for `is_history_known`, which was true for an outpoint that the voter did not watch yet. It is now false. |
| the open channels in `status`; the voters' check of the node's anchor spend; the broadcast of a closing channel's funding | They counted a searched spend as none, and now use `is_known_spent`. They cannot require an unspent output: a close must work while look-ups fail, and before the funding confirms. |
| the resolver | It waits during the search, and closes only if the output is unspent or its look-up failed. A claim of a spent output is merely rejected. |
| the recovery, the funding timeout, `find_viable_close`, the gateway's `GetChannel` and `BroadcastFunding` | They check the search, wait for it, or report a stale view. |
| evidence on the ledger, allowances, the deletion of histories, the scheduler | They act only on a spend that is present. |

Not changed: before the first look-up answers, a peer can still reestablish a closed channel. By reading, it can then fail a payment
under the daily limit that it has claimed on the ledger, which the node reports as failed. Withholding `channel_reestablish` until
then would stop every fulfillment while bitcoind is down.
