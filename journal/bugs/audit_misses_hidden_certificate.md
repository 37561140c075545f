# The audit misses a conflict while a merged step's certificate is hidden

**Found by** a model-run reading of the audit.

**Symptom.** Devices log the terms of a merged step and then sign the commitment that it revokes. If no voter has the certificate, the audit passes.

**Cause.** `Output::Merged` does not name its step. An honest device has the same log if a sibling without a revocation was certified, which voids those terms. So a full signature takes K faulty voters, which must also keep true logs.

**Fix.** No rule on the output log alone is sound, so the audit also reads the device's pending steps. If a signer still has a merged step that revokes the signed commitment, the result is unknown, with exit status 3.
A certificate of a sibling has removed that step from an honest device.

**Rejected.**

- Unknown for any logged terms. A device logs them before it checks the peer's signatures, so one invalid signature would make every later audit unknown. The audit checks that step's signatures instead.
- Unknown only if the signer also logged terms. That was the first fix, and a test on real stores showed the gap: the node can collect a vote without terms.
- Unknown if any device has the step. An honest minority keeps it while a quorum without it closes.
- Counting the terms while the revoke watermark covers them. A restart can move that watermark on an honest device.

**Tests.** `signature_after_a_quorum_of_merged_votes_is_reported_without_their_certificate`, and `audit_reports_an_unknown_outcome_for_a_share_after_a_vote_whose_certificate_is_hidden`.
