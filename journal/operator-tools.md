# Approvals, the audit and recovery

## An offline console must show a diff

An amendment signs the whole new settings. Showing only those hides one changed limit among
eighteen, and asking the voters for the old ones needs a network. The proposal file therefore
carries all earlier amendments, each with K signatures, and the console derives the base from them.
The same list lets `submit` bring a voter that missed a version up to date.

Two amendments with one version would split the voters, so a console logs the one that it approved.
Expiry alone cannot free the version, because voters accept an approved amendment at any time. The
console frees it only after a close quorum has answered and no answering voter has the version.
This does not stop somebody who kept an expired, fully approved file; an expiry at the voters would,
but a voter that was down could then never catch up.

## Reading the output log

| Option | Result |
|---|---|
| Open the store of a running voter | SQLite runs in exclusive locking mode. |
| Copy its files | Not atomic across a checkpoint. |
| A request for any console or watchtower key | Breaks P1: the log has terms that left locked and were never opened. |
| A request for the voter's own key only | Chosen. That key's holder has the group keys anyway. |

The first log format did not tell locked terms from clear ones. In the race where two devices vote
to revoke n and the other five voters close with n, those terms and two colluders' keys give the
secret, although four masks cannot open them: a false alarm in a legal run. Treating all terms as
locked would miss a device that releases too early. The log now records which form left, and locked
terms count only if a quorum can have voted.

Both watermarks can cover one commitment on an honest voter, because a restart adopts other voters'
pending revocations and close requests. So "signed n, and the revoke watermark is at n" is not a
violation, and such a voter does not count as having voted to revoke.

## Audit time at 100,000 channels

Seven running voters, all colluder sets, release build, 32 cores at a load average of about 115:

| Version | Wall time | CPU time |
|---|---|---|
| All voters' pages decoded in one task | 50.5 s | 70 s |
| One task for each voter | 25.3 s, 22.6 s | 60 s, 64 s |

The colluder sets were expected to dominate, but without them the first version used 43 s of CPU
instead of 63 s, and the same wall time. An idle machine was not measured.

## Recovery keeps no progress file

The resolver derives its work from the records and the ledger, and frozen records do not change, so
resuming is running the command again. Two things had to be added.

- Waiting for `is_resolved` never ends if a peer does not time out an incoming HTLC whose preimage
  we lack. Once every offered HTLC is resolved no preimage can arrive, so the payout ignores those.
- Paying out early empties the wallet, which pays for HTLC transactions. A preimage can move from
  one channel to another between two status reads, so a channel with a pass due does not count as
  finished, and two equal readings are required.

An operator cannot check a commitment's digest. `plan` therefore gives all K devices the highest
states first, and each console compares the plan with its own device's records.
