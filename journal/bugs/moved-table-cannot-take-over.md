# A moved table stays full, or cannot take over (open)

**Found by** a model-run review. Both stop new forwards until the HTLCs in flight end, and lose nothing. No fix was built.

| Symptom | Why the obvious fix is unsafe, by reasoning | Expected failure in `fee_locks` of `crates/sim` |
|---|---|---|
| A takeover inherits a hostile node's oversized allowance of a live HTLC. | Only an allowance that both tables have keeps its shares until the confirmation. | `moved_table_takes_over_without_an_oversized_allowance` |
| A table that was left between its takeover and its confirmation accepts no entries after a move back to it. A move to an unused slot works. | Accepting entries then is the model's mutation `GrantAfterTakeover`. | `table_that_was_left_unconfirmed_takes_over_after_a_move_back` |
