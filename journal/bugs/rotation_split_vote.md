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

## Open

Below 3K-2 voters, agreement despite K-1 liars is impossible, and an abort needs an update quorum. Without witnesses one failed voter can so leave the others sealed:
`permanent_failure_of_one_voter_leaves_no_voter_sealed_without_witnesses` is expected to fail. A recovery still closes.
Not tried: there, sealed voters could vote on closes if the next roster revoked nothing before every voter had reported to every other.
