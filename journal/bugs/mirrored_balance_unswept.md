# Half of a mirrored commitment stayed unswept

**Found by** a model-run test of the fix for [mirrored commitments](mirrored_commitment.md).

**Symptom.** Format 4 had opened a channel whose peer copied our keys, and revoked our commitment 0. The peer broadcast its identical, unrevoked one. Only 499,885 of 1,000,000 sat were swept.

**Cause.** The resolver identified the peer's commitment, on which it never claims `to_local`.

**Fix.** On a channel with copied keys, it sweeps that output after the contest delay if the script is also that of our delayed output. Other channels pay nothing for this.

**Test.** `mirrored_commitment_that_only_we_revoked_is_swept_after_the_contest_delay`. The finder's script needs the binaries of format 4, so it is no regression case.
