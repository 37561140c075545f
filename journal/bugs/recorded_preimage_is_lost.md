# Preimages were lost by rolling wipes, or with a watchtower's memory

**Found by** model-run readings of the storage and of the watchtower. A model-run test of the operator's tools reproduced the first.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After each voter was wiped and rebuilt in turn, none had a recorded preimage or a receipt. | Only a coordinator's read copied them. | A voter that has lost its state gets them in its reports, and answers no read of receipts until then. | `operator/rolling_wipes_lose_preimage`, `preimage_survives_rolling_wipes_without_a_reader`, `receipt_survives_restarts_and_rolling_wipes_and_two_lying_voters_cannot_alter_it` |
| A preimage that only a watchtower saw in a close ended with that process. | It ignored its resolver's events. | It records the preimage at the voters, as the node does. | `watchtower_gives_the_voters_a_preimage_that_a_close_reveals` |

Intact voters adopt no preimages: a restart of all voters would turn a minority's record into K records.

**Cost.** A request for a report has one more field.
