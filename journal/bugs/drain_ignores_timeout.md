# The drain hung on a step of a closed channel

A model-run test of rotations found it. With `--timeout-s 10`, the drain still ran after 90 s, and kept the node stopped.

**Cause.** The timeout was checked between attempts, and one attempt retried a refused step without end. Only the node's own force close exempted a slot.

**Fix.** The timeout covers the whole drain, and an attempt on a step lasts three seconds. After one attempt, a slot is skipped if its funding is spent or its channel
is not ready; the seals decide whether that is safe. For any other slot the drain fails, and names it.

**Cost.** A skipped step adds up to three seconds to the pause.

**Tests.** `regressions/cases/rotation/drain_ignores_timeout.py`, which now requires a complete rotation; `drain_times_out_and_names_the_slot_of_an_unfinished_step`.
