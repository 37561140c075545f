# A moved table stays full, or cannot take over

**Found by** a model-run review. Both stop new forwards until the HTLCs in flight end, and lose nothing.

## A table that was left unconfirmed (fixed)

A table that was left between its takeover and its confirmation accepted no entries after a move back, and a confirmation needed a new takeover, which needed those entries.

**Fix.** Such a table may get the confirmation of its earlier takeover, in a step of its own. That is the state that it would have had if it had been confirmed before it was left:
the later table keeps all shares, and no device signs with an entry from before the move. Accepting entries without it was rejected; that is the model's mutation `GrantAfterTakeover`.

**Tests.** `table_that_was_left_unconfirmed_takes_over_after_a_move_back` in `sim`, and `table_that_was_left_unconfirmed_inherits_a_live_htlc_after_a_move_back` in `client`. The model has one move only.

## An oversized allowance (open)

A takeover inherits a hostile node's oversized allowance of a live HTLC. `moved_table_takes_over_without_an_oversized_allowance` is expected to fail. Nothing was built; these were rejected by reasoning:

| Option | Objection |
|---|---|
| Accept a smaller allowance. | Only one that both tables have keeps its shares until the confirmation, which the node can withhold. |
| Back each smaller allowance of that HTLC. | A watchtower adds up their shares, so several exceed what the reserve backs. |
| Back only one of them. | The node adds another with a smaller amount or an earlier expiry, and a watchtower cannot tell from the tables which covers the HTLC. |
| Refuse the grant. | A grant can precede its HTLC. |
