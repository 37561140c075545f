# The audit misses a conflict while a merged step's certificate is hidden

**Found by** a model-run reading of the audit.

**Symptom.** Devices log the terms of a merged step and then sign the commitment that it revokes. If no voter has the certificate, the audit passes.

**Cause.** `Output::Merged` does not name its step. An honest device has the same log if a sibling without a revocation was certified, which voids those terms. So a full signature takes K faulty voters, which must also keep true logs.

**Open.** Counting the terms while the device's revoke watermark covers them was considered: a restart can move that watermark on an honest device, so it would blame honest ones.
By reading, no rule on today's logs is sound. A device logs its terms before it checks the peer's signatures, so after a step with invalid ones, five honest devices have the logs of the test below.
A fix needs the step's digest in the log, the witnesses' pending steps, and a replay of the step under its settings. It was not built.

**Test.** `signature_after_a_quorum_of_merged_votes_is_reported_without_their_certificate`, which is expected to fail.
