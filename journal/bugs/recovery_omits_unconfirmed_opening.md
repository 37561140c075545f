# A recovery did not mention an uncertified opening whose funding was unconfirmed

**Found by** a model-run test of the fix for uncertified channels. `5aad9f0` has it too.

**Symptom.** `recover sweep` printed only "Recovery is complete". The funding then confirmed with 900,000 sat of ours.

**Cause.** The warning about unfunded channels counted only certified ones, and the search only openings with a confirmed output.

**Fix.** The search also counts pending openings with neither a funding output nor a found close, and `sweep` says to run it again if one confirms.

**Test.** The case `operator/recovery_omits_unconfirmed_opening`.
