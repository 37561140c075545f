# A split vote left all voters sealed

**Found by** a model-run review of rotation, and the model of its votes.

**Symptom.** Two voters committed, four requested an abort, and the seventh failed or lied. All stayed sealed, so no channel could be updated or closed (P2).

**Cause.** Votes were final. No fixed number of rounds reaches agreement despite a failure.

**Fix.** Rounds of one signed vote each, which decide a commit if odd and an abort if even (`setup/src/rotation/agreement.rs`). Each vote includes the certificate that justifies it,
so a liar gains nothing by showing its signature or vote to one voter. A voter that has a decision publishes it before it erases a key.
It signs only one manifest, and restores a deleted `node.drain`, because an abort can now end as a commit.

| Rejected, by reasoning | Why |
|---|---|
| Sealed voters vote on closes with their old keys. | Two stolen devices and three honest voters certify a close. One later compromise among the three lets the next roster revoke it. |
| Ballots with an owner, as for a close. | Three rounds of files for each ballot, and the operator would have to detect a failed owner. |
| Keep the rule that three commits release a voter's request to abort. | Two of them can be liars', beside a quorum of aborts. |

**Cost.** One more file for each voter, in the existing round. An abort after a split takes up to four rounds. The release that began a rotation must finish it.

**Tests.** `rotation::split_votes`, and `rotation_votes` in the model: with K-1 faults and four asynchronous rounds, the others decide by round 8.
A liar that also controls when files arrive can add rounds for as long as it does; no deterministic protocol prevents that.

## Below 3K-2 voters

An abort needed an update quorum, so without witnesses one failed voter left the others sealed. The two quorums must only add up to M+K, so they are now as equal as possible:
four and four at 3-of-5. A voter then signs its `.commit` only after the decision, which keeps the manifest's proof at a close quorum.

**Cost.** There, one more round of files, and a commit no longer completes with two voters failed after their signatures. Clusters with the default witnesses are unchanged.

**Tests.** `four_sealed_devices_abort_and_replace_the_fifth_without_witnesses`, `three_commits_complete_no_manifest_without_witnesses`, and `permanent_failure_of_one_voter_leaves_no_voter_sealed_without_witnesses` in the model.

**No rule for deciding survives more.** To decide despite F silent voters, any M-F must suffice, and each outcome must be reachable. Two such sets share M-2F voters. If those are at most K-1, they can all lie,
and show one set a commit and the other an abort; each then erases the keys that the other needs. So F is at most (M-K)/2, which the quorums reach: 1 at 3-of-5, and 0 at 2-of-3.
`permanent_failure_of_two_voters_leaves_no_voter_sealed_without_witnesses` is expected to fail. A recovery still closes.
Not tried: sealed voters could vote on closes if the next roster revoked nothing before every voter had reported to every other.
