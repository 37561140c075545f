# Earlier votes restore older limits (open)

**Found by** a model-run test of [the check of current limits](older-settings.md), which caused it.

**How it shows.** `approval submit` succeeds with five of seven voters. A hostile node gets votes on a new step under the older version from K-1 liars and one honest voter that lacks the amendment. With these K votes, the other voters make the step's link checks under the older limits. Sign checks still use each device's current limits. It ends, for new steps, once every honest voter has the amendment.

**Cause.** K votes prove that an honest voter checked the step before it had the amendment, not before the others had it.

**No fix was tried.** A voter sees the same messages when K honest voters voted just before the amendment. That step cannot be withdrawn, so refusing it closes an honest channel. Telling the two apart needs a signed time in each vote, or a `submit` that waits for all voters.

**Test.** `one_honest_voter_without_an_amendment_restores_no_older_limit` in the client's `outdated_steps` is expected to fail.
