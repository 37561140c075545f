# Generated workloads in the simulation

[Testing](../docs/testing.md#workloads) says what they do. The target was to find 15 of 20 reverted fixes. **They found none, and one after a change made for it.**

## Design

- **A second suite.** New draws in the protocol's seeds would have weakened the searches for injected defects.
- **The model observes, and does not predict.** Under faults most calls have several valid answers. It derives each call's effect from the peers' messages and the blocks, and compares that with the answer.
- **HTLC values are unique,** so the model finds an output without the product's scripts.
- **Each seed omits a random part of the operations,** so that the others meet more often.
- **The gateway's caller is a router of its own,** written from the gateway's contract.

## The reverted fixes

The [draw](simulated-workloads-draw.md) numbers them. [One patch](simulated-workloads-reverts.patch) on `a74d677b` reverts 17 with `LNQUORUM_REVERT=1,6,...`, and logs where a switch changes the behaviour.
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
Bounds on delays, and runs with a single defender, are the likely next step.

The patch's switches 101 and 102 break the budgets: no rise to the cap, and no close from a budget. The fee market finds each at seed 4.

## New bugs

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
