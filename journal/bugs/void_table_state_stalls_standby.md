# A void table state in a standby's log stalled all forwards

**Found by** a model-run test of rotation, once. The case repeats it.

**Symptom.** Without witnesses, a device was lost just after the node had certified a step of the allowance table. A standby rotated, and after a switch back no forward or payment completed, while `status` reported no problem.

**Cause.** The rotation voided that certificate, but the first node loaded the state from its log, and built every step of the table on it.

**Fix.** The client drops a logged state whose certificate a rotation has voided, and reads the voters'. That includes a reservation that no voter knew, which has no test.

**Cost.** After a rotation, a start verifies the certificates of such tables and of later reserved slots.

**Test.** `regressions/cases/rotation/void_table_state_stalls_standby.py`.
