# A refused gateway call left its write-off charged

**Found by** a model-run reading of the gateway, and then reproduced.

**Symptom.** `UpdateRoutes` returned FAILED_PRECONDITION, and a later write-off exceeded `daily_write_off_limit_sat`.

**Cause.** The dry run needs the charge, so the gateway obtained it before any check. No charge can be undone.

**Fix.** The dry run uses a copy of the table with all of the call's charges, which also checks their total. The real ones follow the last check.

**Cost.** A call with a write-off holds its slot's lock during the table's step. Two concurrent calls on different slots can still pass the dry run, and one of them get only some of its charges.

**Test.** The case `gateway/refused_update_charges_write_off`.
