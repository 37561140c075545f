# An upgrade stalled a channel full of dust, and doubled another limit

**Found by** a model-run test of the fix for [lost statements](clean_stop_loses_offer_statements.md), which had caused both.

**Symptom.** With 25,000 sat of dust in each direction, a commitment that was pending at the upgrade was refused: "at most 50000, got 50002".
Another was signed with 48,000 sat of forwards that are not worth claiming, against a limit of 25,000.

**Cause.** To stand for format 4's two totals, devices doubled `max_dust_exposure_sat`. The new total also counts two probes, and the limit has other readers.

**Fix.** `check_dust_of_format` computes the old totals, against the unchanged limit.

**Tests.** `pending_commitment_of_format_4_keeps_the_dust_limit_for_each_direction`, and `pending_commitment_keeps_the_sign_checks_of_its_format`, whose limit is now 1 sat below its forward.
