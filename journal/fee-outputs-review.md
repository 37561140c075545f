# A check of the fee outputs

A model that had not written [the fee outputs](fee-outputs.md) read their code against each rule of the design, and compared the changed tests with those of `17c5a26e`.
It had about half an hour. Most verdicts come from reading, and say so. This is no audit.

## Losses

### A forward could be signed with a budget that the watchtower never reads (fixed)

Votes on an offer require an admitted outgoing budget of any value, and a device signed if any admitted one covered the share. Only the first kind is known to an update quorum.

1. The node admits an outgoing budget of 3,000 sat for a forward of 1,000,000 sat. The offer is certified, and the devices refuse to sign.
2. It requests the close of the outgoing channel. The watchtower reads the budgets, once.
3. It admits a sufficient budget. That step is on the incoming channel, which has no recorded close. The devices now sign.

On real processes, with an empty wallet and pool and blocks at 50 sat/vB, the watchtower paid 1,429 sat. The channel was still open at the incoming expiry, and the peer held a commitment with the forward.
By reading, the node could instead show the second admission to one slow device only. The models have no values, and a test of the voter asserted that a second budget helps.

Now every admitted outgoing budget of the route must cover the share. If the signer's state is the later one, it has the voters' budget. If it is the earlier one, the voters have the signer's.
An incoming budget needs no such rule, because its channel's close stops admissions, and a watchtower reads that channel's pending steps.

| Rejected | Why |
|---|---|
| check the value before the vote | The share depends on `max_bump_feerate_per_kw`, so an amendment could split the vote. |
| read the sources again in each pass | It misses the admission that one device has. |

The price: if an amendment raises the share between a forward's admission and its signature, that forward fails. No test runs this with the real client.

### A pool with one output loses forwards that format 5 claimed (fixed)

Of 28 paid forwards of 100,000 sat that are due together at 150 sat/vB, with an empty wallet, most expire. Their budgets buy about 90 sat/vB, so the invariant holds.
But format 5 split the reserve in advance and claimed all of them, and one deposit leaves a pool with one output.
[Splitting the pool](pool-splits.md) fixed that later, and restored the three cases below that had been weakened for it.

## Rules

All by reading, unless the verdict names a test.

| Rule | Attack | Verdict |
|---|---|---|
| A1 | reuse the id of an incoming HTLC, so that a budget has another's expiry | The peer's ids never repeat in a state. |
| A2 | a late statement, an archived state, a restart, a step that a decision releases | The index keeps archived and pending requests. A released step cannot be certified. |
| A3 | budgets of different values | The loss above. |
| A4, P1 | a close request with a false number; a pending admission too large for a report; a voter that lacks the channel | Any request stops offers and ends. Only formats 1 and 2 had such steps. The watchtower supplies the state. |
| A5 | end while a close is recorded | The voter reads the state before the close, so one of the two sees the other. |
| A7 | reroute, or finish the incoming HTLC after a paid forward | The count stays until a certified state shows the HTLC as finished. |
| P2, P3 | decoy budgets, equal HTLCs, a forged change output | Budgets are sorted by their feerate and keyed by id or ticket. Only our signature spends a fee output. |
| P4 | the peer's commitment confirms after the timeout's usual deadline, at a false estimate | The sweep then lost its guarantee. Its author fixed that meanwhile; `forward_is_timed_out_on_a_late_commitment_of_the_peer_at_any_estimate` passes, and was not run without the fix. |
| P4, P5 | the node requests a claim from a budget, or a maintenance | Devices refuse its key. |
| M1 | collect change that an HTLC transaction needs, after a restart | It waits for the history of each paid channel. |
| M2 | retire a needed output, through a pending step, a distant expiry or a void table step | A void step can only be the admission, so the request still conflicts. |

Lesser finds, which were reproduced and fixed later:

| Find | Fix |
|---|---|
| A watchtower counted M1's limit in memory, so a restart reset it. | The file of the daily fees has it. Each fee is now written before its broadcast, and a failed write stops the pool, the wallet and maintenance, but no budget. Paying anyway would exceed the limit after a restart; reserving fees in advance would charge each restart for them. |
| A sweep took the least slack of all forwards with its payment hash, so a hostile node could end its guarantee at the usual deadline. | Each forward counts until its own deadline. |
| A watchtower read a closing channel's budgets once, and missed an outgoing budget that was admitted later, as after an upgrade. | It also takes its sources' later certified states. No such budget can end off chain either, because that needs voters without the close. |
| A process that rebuilt its ledger index forgot the spends of fee outputs, so their requests never ended. | An unknown output of an admitted request counts as spent at the rebuild. An unadmitted one may be a future output, so its request still stays, among at most 2,048 in a state. |

## Changed tests

| Test | Verdict |
|---|---|
| the 20 mutations of the voter's rules | **Their patches had been deleted** with the shares, and their test stayed. They are restored. |
| `capped_claims_outnumber_outputs`, `closes_split_below_accurate_estimate` | **Weaker:** eight pool outputs instead of one. The first one's original is the expected failure above. |
| `unsplit_reserve_delays_capped_claims` | **Weaker:** 85 sat/vB instead of 150. It shows the invariant, not that its original scenario is fixed. |
| `unsplit_reserve_limits_large_close` | Another scenario: no pool, and 280 sat/vB instead of 330. `overstated_estimate_limits_large_close` keeps the original. |
| `forward_from_nonexistent_funding_output` | **Weaker:** it ends at the statement, before the sign check of the source's funding. `forward_is_not_signed_if_its_source_closes_after_the_admission` now tests that. |
| `forward_is_signed_only_if_both_budgets_cover_the_share` | It asserted the loss above, and now asserts the refusal. |
| `scripted::split_close`, with ten times the amount; the recoveries and force closes that mine in steps | They avoid the cap that a claim near its deadline now pays. |
| `admin::recovery::check_destination` | As strict: it excludes only the payout of the fee outputs, and the balance is still exact. |
| the lower bound of `jamming_peers_*` | Looser by half, as quotas count outputs. The upper bound, which is the protection, is unchanged. |
| `forward_with_distant_expiry`, `node::fee_reserve::*`, the balances in `anchor_attacks`, the benchmark's fault tests | As strict or stricter. |
| `stored_formats::resumption` | A stored forward without a route now fails back, as the migration specifies. The HTLCs in flight still finish. |
| `early_payout_keeps_reserve_of_pruned_close` | It tests the new option `--drain-reserve`, so the original bug is removed with its feature. |
| fee locks, allowances, shares, splits, withdrawn steps | By their names, they test deleted rules. Their replacements were not compared line by line. |

## Not checked

[A later check](fee-attacks.md) covers most of these.

- No attack ran on a rotation, a recovery, keyed anchors or the migration. They were only read, and the recovery's payout not even that.
- The client's allocator, quotas and plan (A6, and M1's adaptation) were not read, nor the planner's model.
- The cases about preemption no longer reach it, because their forwards have budgets. Only three tests in `budget_claims::pool_claims` replace them, and were not compared.
- 2,000 closes in one block were not run.
