# Review of the voter side

A language model that wrote none of the code read `protocol`, `voter`, and their use in `client` and
`console`, against a hostile node, hostile peers and K-1 faulty voters. It is no human review or audit. It left
out ballots, the merged step and the resolver's fee bumping. Each fault below was found by reading.

## Faults

| Fault | Reproduced | Fix |
|---|---|---|
| A fee bump needed no charge, and a slot can name any transaction as its funding transaction. A new slot for each bump burned the wallet at 50,000 sat a time. | 500,000 sat mined under a `daily_fee_limit_sat` of 120,000 | A bump has its own charge, for its input. |
| Devices signed our anchor on "the peer's commitment" for any transaction that spends the slot's outpoint. With the attackers' own outpoint, both its weight and our balance are invented. | a fee of 2,400,000 sat signed for a channel that does not exist | The node's key needs the confirmed funding output. |
| A returned payment was credited without the rule `fee_exposure`. The peer returns it on a channel whose revoked commitment pays its balance as fee, so the daily limit could be spent until those channels were empty. | a second 1,000,000 sat signed under a limit of 1,000,000 | The credit needs the same check as a route. |
| Stored steps were replayed under the new fee rules. A step of format 2 that signs a commitment with more than 25,000 sat of the peer's fees then gives another digest, and the voter does not start. All voters store the same steps. | every voter failed to load; a stored pending step got no vote | A certified or already stored step falls back to the rules of format 2. |
| Nothing bounded pending steps and states over all slots: up to 512 KiB and about 700 KiB on each of a million. | 197 steps of 506,000 bytes, and 499 full channels, all accepted | a memory budget |
| A recovery plan named every channel that was never funded. 382,000 of them exceed a frame. | by arithmetic only | Above 131,072, a plan takes only funded channels. |

Voters cannot simply accept the rules of format 2 for a pending step: a hostile node would then never record a peak.
The first fix let only voters that had stored the step vote for it. The node then retried for good one that too few
had, and three or four of seven blocked the channel. Now K votes show the others that an honest voter stored it, and
with fewer the node drops it. A test covers every count from 0 to 7.

**Why the checks missed them.** The first two trust a field of `Open`, which the node writes: every test of a bump
or an anchor used a real channel. The third lies between two rules that were written at the same time, each with
its own tests. The stored fixture has low feerates, and the claim that states keep their digests was not extended
to the steps that produce them.

A bump could instead have carried its parent, to prove that it funds the channel. A mutual close that pays another
slot's funding script would pass that test. The price of a charge is that a bump waits while the limit is used up.

## The memory budget

| Option | Verdict |
|---|---|
| Refuse padding | A valid step with 966 HTLCs has a third of the limit, and needs no funding output. |
| Count in certified state | Every step that grows would need a step of the allowance book, and pending steps are not certified. |
| Large steps only on funded channels | One confirmed output of 43 vB buys a megabyte. Small pending steps on a million slots still put gigabytes into each poll. |
| A budget for each voter, with no exception | Peers could stall every channel with HTLCs, and stalled slots would stop the cluster for good. |
| **A budget for each voter, above which funded channels of ordinary size go on** | Chosen. |

The answer above the budget is "not yet", before the lock, so honest voters differ only in time. More than
half of the honest voters vote for each certificate, so certified states stay below twice the budget. The
budget follows `max_slot_count`, which needs no new encoding of the limits.

A starting voter still takes over every valid reported step, because it may have voted for it. Capping a reporter
would also refuse an honest one that had itself started from a liar's report.

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| An offer statement leaves with a vote, unlocked and before the certificate. | It names the content and the backings that passed the checks, which is all that a signature would show. |
| One step stores two secrets, and only the last statement is checked. | The parent fixes the one number that a step may store. |
| A device with an old book misses later charges or allowances. | Of any two, the later entry's book has the earlier one, unless a height or a time excludes it. |
| A charge is dropped and added again, to change the order. | Dropping needs `min_time_s` a day past its validity, and no device signs before that time. |
| Two devices credit one return to different charges. | Each total is summed on one device, with only its credits. |
| A funding charge is reused for another transaction. | The slot's outpoint fixes the txid, and signatures commit to the input values. |
| A route, and then a higher fee, escapes `fee_exposure`. | A later commitment has the HTLC as an output, and `SignRemote` checks again while it does not. |
| `Shutdown` releases an allowance while an HTLC can still be added. | After it, only the peer's `update_fee` is accepted. No voter's rule reads `BeginShutdown`. |
| Parts of a withdrawal are replayed or recombined. | Each has exactly its approved inputs and account. |
| The operator key, or an epoch, blocks a close. | That key changes only approved acts. Epochs bind only connections that claimed one, and only the node's key can. |
| `RecordPreimages` erases a preimage. | It drops only those whose HTLC has left the certified state. |
| A vote or an epoch is padded through its Merkle path. | Verification bounds the path. |
| A liar's expired amendment restarts a voter's catch-up forever. | That happens once for each amendment that the voter adopts. |
| A withheld plan or freeze is submitted after its replacement. | It expires earlier. Only one with the same second of expiry is accepted. |

## Left

- A watchtower's key is not held to the funding output for an anchor on the peer's commitment, so that its claims
  need no device's ledger view. The resolver has to make that check.
- `docs/security.md` now also lists diverted invoices, the fee of a revoked commitment, a moved book, and steps
  under older settings.
