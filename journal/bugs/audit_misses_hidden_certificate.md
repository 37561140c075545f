# The audit misses a conflict while a merged step's certificate is hidden

**Found by** a model-run reading of the audit.

**Symptom.** Devices log the terms of a merged step and then sign the commitment that it revokes. If no voter has the certificate, the audit passes.

**Cause.** `Output::Merged` does not name its step. An honest device has the same log if a sibling without a revocation was certified, which voids those terms. So a full signature takes K faulty voters, which must also keep true logs.

**Open.** Counting the terms while the device's revoke watermark covers them was considered: a restart can move that watermark on an honest device, so it would blame honest ones.
A fix needs the step's digest in the log and the witnesses' votes in the evidence, and was not built.

**Test.** `signature_after_a_quorum_of_merged_votes_is_reported_without_their_certificate`, which is expected to fail.
