# Creating, counting and collecting fee outputs

## The problem

Each HTLC of 6,000 sat or more names its own outputs of the fee reserve. Somebody must create those outputs, choose their values, and take them back, while the
operator still sets one number, `fee_reserve_sat`. The node may be hostile, so it can only suggest; a watchtower signs and pays.

## What was built

| Part | Where | Rule |
|---|---|---|
| plan | `protocol/src/fee_outputs/plan.rs` | values of 8,000 * 2^k sat, counts that scale to the total and follow refused amounts |
| devices' rule | `protocol/src/spend/maintenance.rs` | only a watchtower, only to the reserve's scripts, at most a tenth of what moves |
| transaction | `onchain/src/maintenance/` | a planner without I/O, a daily limit, one unconfirmed transaction |

On the simulated ledger at 1 sat/vB, creating the default outputs, using some, collecting all and withdrawing cost 15,938 sat of an 11,000,000 sat deposit
(`regressions/cases/operator/whole_reserve_is_withdrawn.py`).

## Decisions, and what they replaced

**The default has 50 outputs of 8,000 sat, not 48.** The design's counts total 9,984,000 sat. One greedy rule, "add an output to the value that is furthest below its default
proportion", scales any total, and it fills the last 16,000 sat. Keeping 48 would have needed a special case.

**The plan's total is `fee_reserve_sat`, not the balance.** Scaling to the balance looks friendlier for a small deposit. But each maintenance fee lowers the balance, which
changes the plan, which retires an output, which costs a fee. Instead the missing outputs are created in an order whose every prefix keeps the proportions, and `status` asks for a deposit.

**A refusal adds outputs only once the earlier additions exist.** New outputs take four blocks, and refusals continue meanwhile. Doubling at each block would overshoot 16 times.

**Peak use is two counters for each value,** one for this period of 144 blocks and one for the last. A single counter with a timestamp forgets the second-highest peak when the highest expires.

**A first plan adopts the existing outputs.** Otherwise a moved `allowance_slot` would retire every adapted output, and a benchmark could not pay its own.

**The pool keeps a twentieth.** The design let the outputs take the whole deposit. An upgraded cluster has exactly `fee_reserve_sat`, so idle closes and small HTLCs would have
had only what the rounding left. With the default deposit, one output of 512,000 sat is not created.

**The daily limit is at least 10,000 sat, and uses the highest total of its window.** With 1% of the current balance alone, a withdrawal cannot finish: the last output of 8,000 sat
allows 80 sat, and its collection has 111 vB. The limit was first kept in memory, because only the operator restarts a watchtower. But a supervisor restarts one after any crash, so it now shares the file of the daily fees.

**Devices do not check that a collected output is retired.** The same key can spend any fee output on a claim, so the check would not reduce what a stolen watchtower key can waste,
and it would make signing depend on each device's copy of one slot.

**A voter needs no proof of a spend to end a budget.** The design had the client name the spend. The ledger index already records the spends of the accounts' outputs, and only of outputs that
existed, so it now keeps them for 16,384 blocks instead of 288. A voter that has rebuilt its index lacks older ones. It ends an admitted request 100 blocks after that rebuild; see [the check](fee-outputs-review.md).

## Wrong guesses

- **"An upgrade only needs the pool to keep the old allowances' total."** Unconfirmed change pays for no claim, so the planner leaves whole outputs unspent. With that rule alone, the format 2 fixture,
  whose reserve is one output, never got a fee output. A pool that has no other output is now split anyway, and a claim can replace that transaction.
- **"HTLCs in flight simply finish."** All ten tests that resume a stored cluster stalled. A commitment that was signed before the upgrade, and that the peer lacked, could not be signed again: the sign check
  asked for budgets, and no fee output exists for the first four blocks. A commitment that has passed the checks before now needs none.
- **"A stored ledger index can be rebuilt."** It was discarded when the tracked scripts changed, and a pruned bitcoind cannot supply an old close again. It is now kept, and only the scan is repeated.

## Not measured

The adaptation has unit tests, but no run in which the traffic's sizes change over hours. The mempool rules are those of the simulated ledger.
