# A rescan never ended while blocks arrived fast

**Found by** a flaky test.

**Symptom.** A restarted node never found a close.

**Cause.** A rescan reports at the view's tip, and read one block at a time, like the view.

**Fix.** Rescans and the wallet's replay read four blocks at a time, and one after an error. Reporting earlier was rejected: a spent output would appear unspent.

**Tests.** `searches_end_while_blocks_arrive_faster_than_sequential_reads`. The accounting test has lost its added wait, and the recovery's tests their fivefold timeout.
