# A forward step of most voters' clocks blocked payments for a day

**Found by** a model-run test of recent fixes.

**Symptom.** The clocks were 25 hours ahead during one `channel open`. After their return, the devices refused every charge for 24 hours and 15 minutes.

**Cause.** The client dropped the charges that had lapsed by that clock, which raises the table's `min_time_s` for good.

**Fix.** The client lapses charges by the lesser of the clock and the tip's time, and not at all without a ledger view. The voters' checks are unchanged, so the daily limits hold as before against a hostile node.
A charge lasts about one block longer.

**Wrong first fix.** It used the tip's time only while that was over 3 hours old. A shorter step looked like a slow block, and a client without a view still followed the clock.

**Rejected.** A `min_time_s` that can fall would let a hostile node exceed the limits.

**Tests.** The case `node/clock_step_blocks_payments`, and `clock_step_{above,below}_the_maximum_tip_age_blocks_no_payment`.
