# Review of decisions, forwards, allowances and invoices

A model-run review of the changes since 058acfe, without on-chain fees and spends. It found no theft by a
hostile node, and four ways in which an accident cost an honest one.

## Reproduced and fixed

| Fault | Cost | Fix | Test |
|---|---|---|---|
| A node without the invoice failed a part whose preimage the payer and the voters had. It never read the recorded preimages. | 100,000 of 200,000 sat | A restored channel fulfills such parts. | `node_without_the_invoice_settles_the_part_whose_preimage_is_recorded` |
| That preimage reached the voters only 500 ms after another channel had revealed it. | the same | It is recorded first if the parts are on several channels. | the same, which now kills the node at once |
| A route that only a stopped voter had made the watchtower close the idle outgoing channel when that voter returned. | one channel | A restored channel with an unrouted HTLC certifies a step without an effect. Reading pending steps cannot find one that no reachable voter reports. | `pending_route_of_a_voter_that_returns_after_its_expiry_closes_no_channel` |
| A logged or locked write-off got no vote once its charge had expired. | a stalled channel, unless the caller charged it again | The client renews the charge while it collects votes. | `pending_write_off_is_finished_after_its_charge_has_expired` |

The first version of the third test saw no close, because its fixture reported passes without running a watchtower.

## Wrong suspicions

These were settled by reading.

| Suspicion | Why it is wrong |
|---|---|
| A decision drops a lock that a ledger release or a watchtower relies on. | Both rely only on steps with a quorum of votes, and those have no decided sibling. |
| Restart reports lack promises. | An intact disk has its promise, and a rolled-back voter counts as faulty. |
| `count_candidate_outputs` stops before the HTLC's own output. | An honest voter of the quorum has voted on the latest offer, and a signed commitment of ours is never revoked, so its state has every candidate. |
| An old statement serves a new route. | It names the ticket and the source, and a listed release uses the ticket up. |
| Replacing a commitment undoes a failure whose allowance is released. | A replacement only drops new offers. |
| A write-off under older settings escapes the limit. | A slot's version never falls, and devices sign no forward from a version with a higher limit. |
| `RequestAllowance` returns before its entry is certified. | No claim needs an entry, and a starting client grants one for each settled HTLC. |
| One part counts twice toward an invoice. | A channel dispatches each HTLC once. |

## Left open, not reproduced

- A step that all voters refuse stays in the log, and after a decision at the voters too. On slot 0 that takes an
  `UnroutePayment` whose preimage confirms between the node's check and the votes. Forwards then stop until the table
  is moved, and approved payments for good. A [later review](late-changes-review.md) reproduced this, and fixed the undecided case.
- If the incoming channel is closing, or behind the gateway, an unreported route can still close its outgoing channel.
- A restored receipt counts a removed part as settled. If the node stops between the receipt and the record, another
  host fails only some parts, and the first returns, it releases the preimage for the rest. A node that is lost while
  only some parts have their record has the same result.
- An old `data/payments` accepts a paid invoice again. That costs the payer, and no error names the directory.

## The four rewritten client tests

| Test | Change |
|---|---|
| `third_process…` | Stricter: the same step must be finished without the two missing voters. |
| `unreported_step…` | It no longer expects a first submission to fail, because the background finishes the step. The final state is still asserted. |
| `lock_of_connected…` | A minority's step need not be finished any more. It asserts an update with both locked voters in the quorum. |
| `conflicts_that…` | Claimed conflicts now refuse nothing. `split_vote_without_a_proposal_refuses_the_step` asserts the refusal. |
