# Tests that were changed after they failed

**Found by** model-run readings of the history. A model that had not written the changes checked each. No restored check found a new fault in the product.

| Change | Finding | Test now |
|---|---|---|
| 129 steps of the allowance table for 32 forwards, instead of 6 | Six needed windows, which allowed a theft. But sequential forwards test no batching. | `concurrent_forwards_share_the_steps_of_the_allowance_table`: at most 6 steps for 30 concurrent forwards |
| No checks of a window's release and amount | Upgraded tables still have windows. | `window_of_format_4_*` |
| Decoys without shares | Voters now refuse those shares, so the test lost the case of decoys that spend. | It requires an untouched reserve. `unsigned_forwards_that_spend_their_shares_leave_that_of_an_earlier_forward` is new. |
| Mutations that remove two defenses | Nothing showed that the first suffices. | Each such attack also runs with only the second removed, and must fail without a loss. |
| `no_approval_order` expects a stall | Right for the seeds, whose sweep is honest. | `no_approval_order_pays_a_replaced_plan` shows the loss. |
| `drain_ignores_timeout` with 30 and 120 s | Not needed. | 10 and 90 s |
| One trigger of `killed_init_cannot_be_repeated` was optional | CI never ran it. | `killed_init_without_store`, without strace |
| `node_without_estimate_cannot_claim` mined slowly | The result depended on the block rate. | The penalty must confirm in the next block. |
| `RevokedShare` is exempt for wiped devices | Such a device counts as compromised. But all these exemptions applied even if its disk was intact. | They start when the disk is damaged. |
| `approval submit` without voters matched two errors | One text is a prefix of the other. | It requires status 3 and the longer text. |
| Six pinned seeds of a rotation | They no longer reached their interleaving. | A directed run, `logged_revocation_from_before_a_rotation_closes_no_channel` |
| Half the stake as the fee after any contest | Routes and revoked balances are at stake, but a premature escalation passed. | An HTLC counts only near its deadline, or after failing ledger calls. The mutation `early_escalation` needs a directed run: 150 seeds had no hit. |

The interleavings that [the process tests avoid](../test-races.md) now have tests: `crates/sim/tests/sim/directed.rs`, `watchtower_pass_*` and `node::amendment_race`.
Thread pools above 4 have none. Four other seeds are still pinned, and nothing shows that they reach their cases.

Of seeds 0 to 3,999 with these checkers, on the product of `1b12b6c4`, seed 3446 failed: a fee of 18,051 sat against a bound of 17,600. It has no contest, so the
earlier bound is the same. An anchor spend paid a distant target's estimate and missed blocks, and its first escalation then quadrupled its fee. See [the fix](first_escalation_overpays.md).
