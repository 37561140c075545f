# `--drain-early` misjudged which HTLCs need a fee input

**Found by** a model-run test of `recover sweep`. A sweep without the option was not affected.

| Test in `operator/` | Symptom | Cause, in `recovery/sweep.rs` |
|---|---|---|
| `early_payout_precedes_preimage` | Both accounts are paid out, and 200,000 sat stay unclaimed. | `has_pending_htlcs` skipped a channel with an abandoned stake, and one that the plan omits. |
| `early_payout_takes_wallet_from_known_preimage` | With an empty reserve, 200,000 sat stay unclaimed. | The wallet is paid out once the closes confirm. |
| `early_payout_keeps_reserve_of_pruned_close` | The reserve is withheld, without a message. c3619884 has caused this. | A channel that is being searched counted as pending. |

**Fix.** The option no longer guesses: it keeps the reserve, and says so. `--drain-reserve` pays that out too, except for the HTLCs' [budgets](../budget-claims.md#recovery).
