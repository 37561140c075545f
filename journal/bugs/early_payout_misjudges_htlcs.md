# `--drain-early` misjudges which HTLCs need a fee input (open)

**Found by** a model-run test of `recover sweep`. No fix was tried. A sweep without the option is not affected.

| Expected failure in `operator/` | Symptom | Cause, in `recovery/sweep.rs` |
|---|---|---|
| `early_payout_precedes_preimage` | Both accounts are paid out, and 200,000 sat stay unclaimed. | `has_pending_htlcs` skips a channel with an abandoned stake, and one that the plan omits. |
| `early_payout_takes_wallet_from_known_preimage` | With an empty reserve, 200,000 sat stay unclaimed. | The wallet is paid out once the closes confirm. |
| `early_payout_keeps_reserve_of_pruned_close` | The reserve is withheld, without a message. c3619884 has caused this. | A channel that is being searched counts as pending. |
