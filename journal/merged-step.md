# Hold and revoke in one step

## Problem

With a device 300 ms slow the p99 was 201 ms, because a change on a busy channel took five quorum
rounds. BOLT 2 is stop-and-wait, and our `revoke_and_ack` came two rounds after the peer's
`commitment_signed`: one to hold n+1, one to revoke n. With both in one step a busy channel takes
three rounds and an idle one two. [The latency entry](merged-step-latency.md) has the measurements.

The price is a split vote. Voters that voted for different versions of n+1 have each revoked n, and
all versions share one nonce, so a close needs Byzantine agreement on one. The starting design had
seven rules for that. Five changed. The product code and [the model](ballot-model.md) were written side
by side, not one after the other as planned, and the model's findings were repaired before the release.

## The revocation of a pending merged step

| Option | Result |
|---|---|
| The vote raises the stored revoke watermark (the starting design) | One honest voter votes for a merged step, and a sibling without a hold is certified. That voter refuses n, no version of n+1 follows from the certified state, and with K-1 silent voters nothing closes. |
| The same, and a ballot may close with the old hold | Steps after the sibling can release a ticket whose HTLC the old hold still has. The forward is lost. |
| The revocation is derived from the pending step (chosen) | A certified sibling voids it, and so do invalid signatures of the peer. The terms that left with the vote never open. |

The last option also lets a device go on checking the peer's signatures during its sync, as it does for
every other step. The starting design had moved that check in front of the sync.

The cost is in P1's wording: a device can now sign n after its vote-locked terms of n have left, if that
step can get no certificate. The log has a separate kind of entry for those terms. The first attempt
instead told the audit to trust no locked terms in a cluster with merged steps. Two of the audit's own
tests failed, rightly, because that also hid violations on plain revocations.

## Which certified facts are final

The version that closes can differ from one that was certified in secret. The starting design called a
merged step's commitment final only once a child step is certified, and had routes, releases, preimages
and the mutual close wait for that. Going through each fact showed that only one depends on the version:
a removal of ours that the step's own `StoreRemoteSecret` has acknowledged. A sibling without that
operation still has the HTLC, whose preimage and fee allowance may be gone.

| Option | Result |
|---|---|
| A flag in the state until the next step | That is how every forward ends on an idle channel, so each would strand an allowance, or cost a fifth step. |
| A voter in a ballot refuses the state as evidence | Safe, but the check can turn false, and would stall the allowance book of the whole cluster until the channel resolves. |
| A hold with `StoreRemoteSecret` outranks one without (chosen) | One bit in each ballot entry. Every certified fact is final, and no other rule changes. |

## What a ballot agrees on

The first draft agreed on the commitment alone. Two holds can give the same transaction and fulfill
different HTLCs of equal amount. A hostile node could fail one back while the voters are locked on the
first hold, move the lock to the second, and fail the other back. So the version includes its preimages.
Agreeing on the whole resulting state would do too, but three locks of that size do not fit in a report.

Each commitment number is its own instance. With one instance for the slot, a lock on n blocks a close
with n+1, which an honest voter that has revoked n needs.

## Turns

| Option | Result |
|---|---|
| Ballots are slots of wall-clock time | No messages, but a phone whose clock is days off is lost for every close. |
| A voter's timer starts when it enters a ballot | A hostile node enters one honest voter early, and moves it on just as the quorum forms. |
| The timer starts when the voter has seen a quorum in its ballot (chosen) | By then the owner can see K honest entries, and bring everyone else. |

In 1,000 seeds the watchtower closed 267 channels through ballots, 265 of them within 5 s and all within
10 s of virtual time. The hostile node kept interfering wherever it had started ballots itself.

## Recovery

The first version let the recovery tool give each frozen device any valid hold, and replace it. The model
found a deadlock, two sessions on one nonce, and then a lost forward in the repair. A device is now bound
once, under the same rule as a ballot's prepare vote. The model's repair stored each slot's rank at the
freeze. The product instead refuses states from everyone but the recovery, which keeps the rank constant
without a write for each of 100,000 slots. A frozen device also gives no close vote any more.

## Wrong guesses

- A close quorum of 2K-1 seemed enough for a plain close where it is smaller than the update quorum, as at
  2-of-5. It is for ballots, but the K devices of a recovery can all lie outside it.
- The resolver seemed to need only the preimages and HTLCs of a ballot's version. It also identifies our
  own commitment from the certified state, and so left the whole balance unswept in 4 of 3,000 seeds. A
  review found that by reading at the same time.
- A hold was first judged under a settings version by number. If only one voter has recorded that
  amendment and it has expired, nobody else can validate the one version that this voter accepts.
