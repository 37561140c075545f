# Two faults with an earlier roster's amendments

**Found by** a model-run test of the approvals after a rotation.

**Symptom.** A ballot accepted a hold under an amendment that no voter had recorded, which a replaced key can complete. `approval submit` of the last recorded amendment told a replacement's operator to approve it again.

**Cause.** A hold accepted the signatures of any roster. The console sent the voters' reports only for earlier or expired amendments.

**Fix.** A voter accepts such a hold only if it has those settings, as every voter has after a rotation. The console also sends the reports if the signatures are of an earlier roster.

**Tests.** `ballot_accepts_an_amendment_of_an_earlier_roster_only_if_it_is_recorded`, `console_gives_a_replacement_the_last_amendment_of_the_old_roster`.
