# A rotation can void the record of a paid part

**Found by** a model-run attempt to refute [the rule that voids a table's step](table_step_blocks_rotation.md).

**Symptom.** In the simulation, `pay` pays a hash twice. It takes all of these:

- no witnesses, an `allowance_slot` other than 0, and a payment without an approval;
- no continuing voter gets the certificate of the part's record on slot 0, while the part is charged, offered and fulfilled on other slots;
- the node's host is lost, and a rotation that replaces a device drains the standby's log;
- the operator repeats the payment after its charge has lapsed, a day later. Until then `pay` answers that it may be paid.

**Cause.** The node offers a part once it has the record's certificate. No voter checks the record, so no seal shows its use. With `allowance_slot` 0, the charge follows the record on one slot and protects it.

**Not shown** on the real programs. The simulation drops single messages. A real link is ordered, and by reading it resends a lost certificate within about 50 ms of a reconnection.

**Fix.** The node offers a part only after an update quorum has stored the certificate of its record, and cancels the part if that times out. It costs each part one round.

**Test.** `rotation_keeps_the_record_of_an_offered_part`. Without the fix, the checker stops it at the rotation. Without that check, each of 8 seeds went on to the second payment.
