# Lagging voters stall the allowance table

**Found by** a model-run test with faulty bitcoinds.

**How it showed.** With three voters seven blocks behind, the expiry of one allowance stopped new forwards on all channels.

**Cause.** The node raised the table's `min_height` by its own ledger view. Lagging voters answered "not yet", and a step with votes cannot be withdrawn.

**Fix.** The node drops an expired or resolved allowance only at a height that an update quorum reports. If a confirmation fails while that quorum lags, as it does
below a fee lock's height, the node refuses new forwards instead of letting their channels wait. No test has that second case.

**Cost.** Such an allowance counts until the voters catch up. Voters that lie about their height count as lagging.

**A wrong guess.** The case passed once allowances for several ids were deleted, but only because it had lost its trigger. It now lets the allowance of a closed channel expire.

**Tests.** `regressions/cases/node/stale_voters_block_allowance_table.py`, and `expired_allowance_is_dropped_only_at_a_height_that_an_update_quorum_has`.
