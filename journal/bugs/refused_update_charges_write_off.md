# A refused gateway call left its write-off charged

**Found by** a model-run reading of the gateway, and then reproduced.

**Symptom.** `UpdateRoutes` returned FAILED_PRECONDITION, and a later write-off exceeded `daily_write_off_limit_sat`.

**Cause.** The dry run needs the charge, so the gateway obtained it before any check. No charge can be undone.

**Fix.** The dry run uses a copy of the table with all of the call's charges, which also checks their total. The real ones follow the last check.
A first version added those one by one, so two concurrent calls both passed the dry run, and the refused one kept some. They are now planned all or none, under one lock.

**Cost.** A call with a write-off holds its slot's lock during the table's step.

**Tests.** The cases `gateway/refused_update_charges_write_off` and `gateway/concurrent_refusals_charge_write_offs`. Both repeat a call on UNAVAILABLE, which a lagging ledger view caused in 7 of 72 runs of the second.
