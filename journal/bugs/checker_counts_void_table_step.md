# The simulation's checker counted a void table step

**Found by** a sweep of seeds: 305741 reported "two steps 3 of slot 0 are decided or certified".

**Cause.** For this seed the checker was wrong. Without witnesses, all five voters voted for a table step, none got its certificate, and a rotation [voided it](table_step_blocks_rotation.md). The checker kept the step.

**Attempt to refute the rule**, by reading.

- A voter's checks read only certified states, and no reply leaves before the sync of the states that it read.
- A signature or an offer takes K devices, and a certificate or attached checks take an update quorum. With K-1 faulty voters, including the replaced ones, each has an honest continuing voter. If that used the state, its seal has it, so the seals differ or the state is carried.
- A void release leaves an entry in place, which only refuses more. A void preimage leaves the part's record, so `pay` answers that the hash may be paid.
- No voter checks a payment's record. An approved part's record is in the step of its route, and with the default `allowance_slot` any other precedes its charge on the same slot.
- With another `allowance_slot`, that argument fails for the record of an unapproved part: [a bug, since fixed](rotation_voids_payment_record.md), which the checker reports.

**Fix.** At a rotation the checker drops the decisions and certificates beyond the new step limits. It first requires that the slot has no channel, that no continuing voter's disk has such a state,
and that no certified approved part, and no honest device's signature on an offer or a funding, needs an entry that only such a state has. Only the check of the disks covers write-offs and received payments.

**Tests.** `next_roster_replaces_a_hidden_table_step` (fails without the fix), `void_step_that_a_continuing_voter_holds_is_a_violation`, `void_charge_of_an_honest_signature_is_a_violation`.
Seeds 305741 to 306341 pass. Only the first has a void certificate.
