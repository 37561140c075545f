# The last checks of format 5

All were model-run at 41032157, against the simulated ledger. The product has since changed only by [one undone line](split_delays_close_past_deadline.md).

- **Seeds 400,000 to 419,999:** all pass but 404106. It reported two decided steps on slot 0, as did 305741 and 308841 at 678e139c; see [the checker's error](checker_counts_void_table_step.md).
- **The upgrade** from `5aad9f0` [under load](../load-check.md), with 16 channels: 56 of 56 checks hold.
- **The 79 original scripts of the bugs at `5aad9f0`:** 77 pass. `spender_index_order` funds from unconfirmed change, and `spent_outpoint_blocks_wallet_calls` opens a channel on a spent output. Both are now refused,
  and their cases in `regressions/` replace them. With `--control`, 77 pass: `spender_index_order` fails as above, and in `passphrase-change-during-rotation` a `switch` exited with 3.
