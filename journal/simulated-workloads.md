# Generated workloads in the simulation

[Testing](../docs/testing.md#workloads) says what they do. The target was to find 15 of 20 reverted fixes. **It is missed. The first generator found none, and the second found one of a fresh draw.**

## Design

- **A second suite.** New draws in the protocol's seeds would have weakened the searches for injected defects.
- **The model observes, and does not predict.** Under faults most calls have several valid answers. It derives each call's effect from the peers' messages and the blocks, and compares that with the answer.
- **HTLC values are unique,** so the model finds an output without the product's scripts.
- **Each seed omits a random part of the operations,** so that the others meet more often.
- **The gateway's caller is a router of its own,** written from the gateway's contract.

## The first draw

The [draw](simulated-workloads-draw.md) numbers them. One patch on `a74d677b` reverted 17, and logged where a switch changed the behaviour.
All 17 were on at once, so one could hide another. The other three are in code that the simulation does not link, and count as misses.

| Generator | Seeds | Found |
|---|---|---|
| `cdc44303`, fixed before the draw | 1,000 workloads and 1,000 protocol seeds | 0 of 20 |
| `a74d677b`, changed after reading the drawn entries | 600 workloads | 1 of 20: entry 27, in 10 seeds |

The second has calls while blocks pass, lagging views, low estimates, and checks of `channel_reestablish` and of a fail-back's status. The first of those checks finds entry 27.

| Misses of the second run | Entries |
|---|---|
| the behaviour changed, and no checker objected | 1, 14, 16, 18, 19, 22, 23, 24, 26, 28, 29 |
| the switch was never reached | 6, 11, 20, 30, 31 |
| in the commands | 10, 13, 25 |

Most of the first group cost a delay or a fee, or lose funds only if a second defender fails too. The model checks final outcomes.

The patch's switches 101 and 102 break the budgets: no rise to the cap, and no close from a budget. The fee market finds each at seed 4.

## The second generator

It was written from the titles of all entries, and from the first draw's entries in full. Each change is for a class of bugs:

| Class | Change |
|---|---|
| One resolver hides another's defect. | Outages leave the node, one watchtower without optional methods, or nobody until an HTLC is due. |
| A claim comes late. | The model records which blocks had a resolver, and bounds each timeout by them. |
| A transaction's life cycle | Full mempools, lost announcements, reorganizations with evictions, confirmations of replaced versions, one wallet output. The model sees each replacement. |
| State is lost at a crash. | A fault strikes within 6 ms of a message or a broadcast. |
| Something stays refused for good. | After each round, new calls of each kind must succeed. The old check of forwards ran in 5 of 48 seeds; now about one check runs in each. |
| A recovery's operator | A late plan, other devices, another destination, high feerates. The sweep's result must match the ledger. |

A seed costs about 4.3 CPU seconds, where it cost 2.6 to 3.1. The profile is flat: a quarter is secp256k1, and a crashed process's tasks keep polling, because tokio cannot abort tasks that the product spawns.

Of about 45 failing seeds in the first 3,000, four causes were in the product. The others were errors of the model or the router, or documented outcomes:

- a payment's outcome can be unknown after a lost host, and a rotation waits for a closed channel with an unfinished step;
- a peer can claim a small forward late, and nobody announces the child of a commitment that has confirmed alone;
- an evicted withdrawal can take the input of a later funding.

## The second draw

[The patch](simulated-workloads-reverts.patch) has a switch for each revert; the second draw's are its positions plus 200. `LNQUORUM_REVERT` selects one.
One run of seeds 5000 to 5399 without a revert recorded which switches each seed reaches. A seed that reaches none runs identically, so only the others were repeated, for one revert at a time.
Seed 5029 failed without a revert, and counts for none. Between the draw and this run only one wait changed, from 4 s to 7 s, against a false alarm.

| Draw | Found | Entries, with a failing seed |
|---|---|---|
| **second, unseen** | **1 of 20** | 17 (5136) |
| first, which the generator was tuned on | 7 of 20 | 10 (5003), 14 (5293), 18 (5389), 27 (5042), 28 (5026), 29 (5359), 31 (5056) |

| Miss | Seeds that reach it | Why |
|---|---|---|
| 1, 5 | no switch | The commands of a rotation and `status` are not simulated. |
| 10 | no switch | No recovery reads a `--source`. |
| 6 | 0 | No seed upgrades. |
| 9 | 0 | No estimate exceeds the cap of 500 sat/vB. |
| 12, 21 | 0 | The operator and the router pass no invalid argument. |
| 19, 20 | 0 | No amendment changes a channel's terms or a fee cap. |
| 14 | 0 | No reorganization removed a mutual close. |
| 4 | 11 | No such reorganization followed the `error`. |
| 2 | 22 | Nothing reads a watchtower's count of failing channels. |
| 7 | 81 | It also needs a withheld revocation and an invalid signature on that channel. |
| 11 | 30 | The model accepted "may be paid" for every unpaid payment. |
| 15, 18, 25 | 1 each | The race is rare, and that seed had no visible effect. |
| 16 | 31 | Every part had at least 19 blocks, and no rule bounds that. |
| 24 | 84 | A delayed payout of small outputs loses nothing once the feerate has fallen. |

The revert of 17 covers its three failing methods, and not the hanging ones. Entry 13 proved to be in deleted code, so 25 replaced it.
The first draw's misses, with the seeds that reach them, are 1 (7), 6 (0), 11 (1), 16 (183), 19 (142), 20 (0), 22 (61), 23 (0), 24 (140), 26 (14) and 30 (0); 13 and 25 are in the commands.
Its entry 10 is reverted only in the witness's report. The protocol's suite was not run with these switches.

**The wrong guess** was that a few general rules would cover most bugs. Half of a random draw needs an input that the generator does not have, and each of those is another input.
The commands' logic was not moved into the simulation: `status` alone has 1,400 lines that read sockets and files.

### Changes after the second draw

These were made for its misses, so their result is no estimate for other bugs: reorganizations of a close, parts near their expiry, fundings from a spent output,
a force close right after a message, a bound on a fail-back after a close, and a check of the watchtowers' passes. "May be paid" now needs an interrupted call.

Eight reverts ran again on seeds 5000 to 5399. They find entries 2 (seed 5014) and 18 (5215). They still miss 4, 11, 14, 15, 16 and 25, although 13 seeds now reach entry 14.

## New bugs

- [An early payout confirms to a superseded destination](bugs/changed_destination_misses_early_payout.md)
- [Four faults without a loss](bugs/workload_finds_without_loss.md)
- Open: a withdrawal of an output below `confirmation_depth` exits with 3 for good if a reorganization removes that output. It pays nothing, and the model excuses it.
- [A standby said "may be paid" for a payment whose failure was reported](bugs/rotation_voids_payment_failure.md)
- [A replaced node records a funding as a withdrawal](bugs/fenced_node_records_funding_as_withdrawal.md)
- [A refused step hides a peer's close](bugs/refused_step_hides_peer_close.md)
- [Lagging voters refuse a fail-back for good](bugs/lagging_voters_refuse_gateway_fail_back.md)
- A standby answered "unknown channel" for an opening that the first host then funded. `96872140` addresses it.
- An evicted funding cannot be signed again after a restart if its push approval has expired. Workloads avoid that with approvals that last a day.

The router tolerates two answers: `SignMutualClose` gets `INVALID_ARGUMENT` after a restart has lost the nonce, and `ForceClose` succeeds without a broadcast if nothing is at stake.

## The searches after the fee outputs

Budgets masked four injected defects, which 130 seeds then missed.

| Defect | Why | Change |
|---|---|---|
| `forward_backing` | an offer without a route has no budget | the scenario offers a routed forward with another hash |
| `no_fee_escalation` | a budget's schedule still raised the fee | the defect removes that schedule too |
| `tip_age`, `unbounded_fee_inputs` | probably the budget's admission, and its inputs | no search; each keeps its directed test |

The slowest others ended at seeds 124 (`one_term_sum`), 100 (`no_small_forward_limit`) and 80 (`no_invoice_receipts`, `lookup_error_stales_view`). All had ended by seed 53 before.

## 1,500 unused seeds

At `076c3c2f`, seeds 100000 to 101499 took 163 s on 32 cores, so 20,000 would take about 36 minutes. Two failed:

| Seed | Violation | What the log shows |
|---|---|---|
| 100949 | A channel is not usable at the end. | An error of the simulation. Peer 1 had left a fenced host for the other. Both hosts then crashed, only the first restarted, and the peer kept dialing the second. It now tries the other address; `RestartWithSplitPeers` is the directed run. Two first guesses were wrong: the fenced epoch was the lower one, and "the client is shut down" came from tasks of crashed processes, which outlive them only in the simulation. |
| 101167 | `BuildFunding` returned `InvalidArgument`: "slot 6 is not reserved". | The gateway had answered `NewChannel`, and crashed before a voter had the certificate. Its successor had the reservation only as a pending step, and refused before it had finished it. That is fixed for every call that reads a state without the lock of its slot. |

The patch of the reverted fixes applies to `13ad014c`, which is before the [renames](standard-names.md).

## 1,500 more seeds

At `5b6b8e40`, seeds 300000 to 301499 had two violations. [300663](bugs/seed_300663.md) was a stall of the product, and [300727](bugs/seed_300727.md) an error of the reference model. Both pass after their fixes; the others were not run again.

## 1,000 seeds after the renames

At `2fe4fcd7`, the protocol's seeds 400000 to 400999 passed. Three of the workloads 410000 to 410999 failed, and none is diagnosed:

| Seed | Violation |
|---|---|
| 410627 | A withdrawal was paid after its call had failed with "a later process with the node's key has taken over". A guess: the voters had already stored it, so that the successor broadcast it. |
| 410896, 410908 | A channel closed without a reason. |
