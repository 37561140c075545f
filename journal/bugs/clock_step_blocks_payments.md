# A forward step of most voters' clocks blocked payments for a day

**Found by** a model-run test of recent fixes.

**Symptom.** The clocks were 25 hours ahead during one `channel open`. After their return, the devices refused every charge for 24 hours and 15 minutes.

**Cause.** The client dropped the charges that had lapsed by that clock, which raises the table's `min_time_s` for good.

**Fix.** While the ledger's tip is more than 3 hours old, the client lapses charges by the tip's time. The voters' checks are unchanged, so the daily limits hold as before against a hostile node. On a ledger without blocks, a charge counts until the next block.

**Test.** The case `node/clock_step_blocks_payments`, and `clock_step_above_the_maximum_tip_age_blocks_no_payment`.

**Open.** A step of less than 3 hours looks like a slow block. If a charge lapses within it, new charges are refused for at most the step's length: `clock_step_below_the_maximum_tip_age_blocks_no_payment` is expected to fail. A client without a ledger view still follows the clock. Lapsing only by the tip's time would end the first, but would lengthen every charge; a lower `min_time_s` would let a hostile node exceed the limits.
