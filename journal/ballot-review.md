# Review of merged steps and close ballots

The review is model-run, by an agent that wrote none of this code. It read the voter, the client, the
recovery tool, the console, the audit and the resolver against the threat model, twice.

## Faults

No fault was in the agreement itself. All were in what the [model](ballot-model.md) leaves out.

| # | Fault | Fix | Test | Why the checks missed it |
|---|---|---|---|---|
| 1 | **A signature and a secret.** The node hides the certificate of a merged step, and a hostile tool plans the revoked commitment. The one frozen device that voted would refuse to sign, but its console only warned. Another device's share and K-1 stolen keys make the signature. | The console refuses. A voter leaves invalid merged steps out of its own records, so these block nothing. | `console_refuses_a_commitment_that_a_pending_merged_step_revokes` | The argument was that all K devices must sign. With colluders one is enough, so the real barrier is that all K must approve. |
| 2 | The same, if a console reviews the plan before its device is frozen. | The console requires the freeze. | `console_refuses_a_plan_before_its_device_is_frozen` | The honest tool cannot plan before the freeze. |
| 3 | **A blocked recovery,** of all channels. After a split close the plan must name the confirmed commitment, and the console of a device that voted to revoke it refused. | It accepts one that has an unspent output on its own ledger. The tool omits one that has none. | `confirmed_commitment_that_a_device_has_revoked_blocks_no_recovery` | No test combined a split close with a recovery. |
| 4 | **A blocked close.** Requests on a slot ran in arrival order. The node kept 4,000 queued, each of which verifies a hold of 200 HTLCs, and the watchtower did not close in 90 s. | Order is kept for each sender and slot, and senders take turns. | `watchtower_closes_after_a_split_vote_while_the_node_fills_the_queues` | The share of each key bounded memory, not delay. The simulation has no queues of that size. |
| 5 | A watchtower's key could enter a ballot on the payment slot, directly or through a lying reporter, and stop payments for good. | Ballots need a commitment. | `slot_without_a_commitment_has_no_ballots` | The model has one channel. |
| 6 | One lying voter could report an empty list of locks for any number of slots. Coordinators and starting voters kept each, with any padding. | Only what verifies is kept. | none: only memory use differs | Earlier items all needed a signature. |

Each listed test failed before its fix. The tests for 1 and 2 stop at the console's verdict, and do not assemble the signature.
Two faults were found by others at the same time: the resolver did not identify a ballot's version, which two of the new
tests reproduced, and the audit reported the terms of a void step as unrecorded.

For fault 4, a fair queue inside each slot was rejected: a hostile request that waits for another slot
holds its own. Requests of two senders on one slot now run in parallel. Each rule is checked and recorded in one
critical section, and reports and approvals have always run beside them.

## Measurements

Debug build, on a shared machine with a load of 100 to 180. Two devices collude and answer only the node. The node
proposes two versions in each of its ballots, and shows its lock only after that ballot.

| Case | From the close request to the mempool |
|---|---|
| one channel | 3.3 s |
| the same with full queues | 3.4 s |
| 300 channels, each with a pending hold of 200 HTLCs and an idle node, from the watchtower's start | about 40 s |

A voter verifies the pending hold again for each ballot request. A cache should shorten the last case, and was not built.

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| `[HoldLocal, StoreRemoteSecret, RevokeLocal]` has the low rank, and a sibling that stores first closes. | The sibling has only more of our updates, each with its offer statement and still live in the state. |
| A sibling replaces the peer's commitment, and releases a ticket that the closing version offers. | The release needs a second stored secret, and so a child step, which raises the rank. |
| Two holds give one transaction and fulfill different HTLCs. | The lock has the preimages, and a quorum that fails back includes a locked voter. |
| A witness's vote on an invalid step opens terms. | Witnesses and colluders are at most 2K-2 voters. |
| More than three numbers have locks, so that an honest entry is refused. | The rank confines proposals to two states. |
| A lying reporter replaces the offer statements of a pending hold. | They are verified, and all steps on one parent need the same statement. |
| A hold, an entry or a lock outgrows a frame. | A hold has at most 1 MiB, and the lists are bounded. |
| A lying voter answers the recovery tool in place of a frozen device. | The tool has only the K addresses. |
| Two plans sign the certified and a locked version. | A device that has signed takes no other version, and all K must take it. |
| A stored step of format 1 or 2 counts as merged. | Those formats refused it. |
| An archived slot loses its locks. | Votes stay in memory. |
| An allowance is released for an HTLC that the closing version has. | As for a forgotten preimage, the rank keeps our updates. |

## What remains

`docs/security.md` lists the hostile recovery tool, disjoint recoveries and the owners of ballots, and `docs/audit.md`
the audit's miss. These were argued and not reproduced:

- With 2K or more devices, a close that format 2 signed under its smaller quorum can be unknown to K frozen devices.
- `recover plan` binds before any approval. If all K disks are old and the later state still has that
  number, a second plan with `--source` keeps the bound version. That is beyond the fault bound.

## Changes that authors made to their own tests

| Change | Verdict |
|---|---|
| `failed_calls_block_no_penalty` mined until each output was spent, and ignored the result of the close. | Weaker, and the close also for the six tests that share its helper. In the run that was inspected the peer's commitment confirmed, so the node's close was not tested. Now one block is mined, the close must succeed, and the peers do not close. |
| 20,000 sat of fees without an estimate | As strict. The balance is still exact, and fees were 15,400 to 15,600 sat, so the limit hid no HTLC of 11,000. With our own commitment and its anchor spend they are 23,574, and the limit is 25,000. The recovery pays 9,140 and has no HTLC. |
| Simulated funders broadcast after `funding_signed`. | Right by BOLT 2. A peer that broadcasts early risks only its own funds. |
| Only a funding peer is the closer. | Weaker: no peer paid for the close of a channel that the node funded. It does again, if its balance covers the fee. |
| Scenario 13 partitions before the peer's revocation arrives. | As strict: the assertions are unchanged, and the split step is now the merged one. It no longer splits a plain revocation, which `split_close` does without a forward in that step. |
