# `recover plan --source` planned a revoked commitment

**Found by** the audit in `a_plan_takes_later_states_from_other_voters_and_consoles_refuse_the_stale_one`, which failed in 3 of 34 runs on a busy machine.

**Symptom.** With one old disk among the K devices, a plan that had read all seven voters named a commitment for which the audit assembled the secret.

**Cause.** A merged step releases its secret with the votes of a quorum, before any voter has the certificate. `--source` read only certified states.

**Fix.** It also reads the other voters' pending merged steps, and the plan names their hold. The frozen devices validate it like any other.

**Cost.** One request for each pending merged step.

**Test.** `plan_takes_a_pending_merged_step_from_its_source`.
