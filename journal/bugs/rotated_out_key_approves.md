# A replaced device's key completed an approval

This also covers `approval_across_rotation`.

**Found by** model-run tests of the rotation commands.

**Symptom.** Two consoles approved a withdrawal, and a rotation replaced a third device. Its old directory added the last signature, and 15,000,000 sat were paid.
If a continuing console approved instead, the file had signatures of two rosters, and no command accepted it again.

**Cause.** `Approval::verify` accepted K signatures of any one roster, and a signature has no date.

**Fix.** `verify` requires the current roster. An earlier roster counts only for what voters have recorded: an amendment that K voters report, as after its expiry,
and a payment or a push in a certified state. A console shows earlier signatures as invalid, and drops them when it approves.

Keeping the old signatures of continuing devices was considered. The manifest does not say which devices were replaced, and a rotation after a leaked backup replaces none.

**Cost.** A proposal that was approved but not recorded before a rotation must be approved again. That includes a withdrawal's unsigned transactions and fee bumps.

**Tests.** Both regression cases, and `approval_of_an_earlier_roster_counts_only_for_a_recorded_act`.
