# The draw of 20 fixed bugs

The generator was fixed at `cdc44303` before any of these entries was read. That commit's id is the draw's seed:

```python
names = sorted(name for name in entries if name.endswith(".md"))  # journal/bugs at 17c5a26e: 319 names
random.Random(0xCDC44303).shuffle(names)
```

The draw takes the first 20 entries that are fixed, and are not in tests, in messages' wording or in deleted code. Deleted code includes
the fee locks, the table's allowances, the reserve's splits and the receipts of format 5. No fix had been reverted when this list was committed.

| Position | Entry | Use |
|---|---|---|
| 1 | [forged_anchors_exceed_fee_limit](bugs/forged_anchors_exceed_fee_limit.md) | drawn |
| 2 | [conflicting_settings_remedy_is_refused](bugs/conflicting_settings_remedy_is_refused.md) | excluded: only a message |
| 3 | [paused_device_reveals_unused_preimage](bugs/paused_device_reveals_unused_preimage.md) | excluded: not fixed |
| 4 | [recovery_ignores_released_receipt](bugs/recovery_ignores_released_receipt.md) | excluded: deleted code |
| 5 | [moved-table-cannot-take-over](bugs/moved-table-cannot-take-over.md) | excluded: deleted code |
| 6 | [settled_breach_swaps_outcomes](bugs/settled_breach_swaps_outcomes.md) | drawn |
| 7 | [lagging_voter_stalls_forwards](bugs/lagging_voter_stalls_forwards.md) | excluded: deleted code |
| 8 | [interleaved_refusal_loses_part](bugs/interleaved_refusal_loses_part.md) | excluded: deleted code |
| 9 | [slow-claim-gets-no-sole-output](bugs/slow-claim-gets-no-sole-output.md) | excluded: deleted code |
| 10 | [status-reports-empty-reserve](bugs/status-reports-empty-reserve.md) | drawn |
| 11 | [hidden_conflict_blocks_htlc_batch](bugs/hidden_conflict_blocks_htlc_batch.md) | drawn |
| 12 | [closed_channel_is_logged_as_delayed](bugs/closed_channel_is_logged_as_delayed.md) | excluded: only a log message |
| 13 | [empty_history_range_exit_status](bugs/empty_history_range_exit_status.md) | drawn |
| 14 | [stale_voters_block_channel](bugs/stale_voters_block_channel.md) | drawn |
| 15 | [flat_fee_estimate](bugs/flat_fee_estimate.md) | excluded: in the tests' ledger |
| 16 | [node_adopts_minority_amendment](bugs/node_adopts_minority_amendment.md) | drawn |
| 17 | [paid_part_disables_later_refusal](bugs/paid_part_disables_later_refusal.md) | excluded: deleted code |
| 18 | [revoked_htlc_has_no_deadline](bugs/revoked_htlc_has_no_deadline.md) | drawn |
| 19 | [late_preimage_at_watchtower](bugs/late_preimage_at_watchtower.md) | drawn |
| 20 | [sweep_calls_funds_not_worth_their_fee](bugs/sweep_calls_funds_not_worth_their_fee.md) | drawn |
| 21 | [partial_history_test_race](bugs/partial_history_test_race.md) | excluded: in a test |
| 22 | [fail_back_needs_missing_block](bugs/fail_back_needs_missing_block.md) | drawn |
| 23 | [watchtower_ignores_forward_paid_before_close](bugs/watchtower_ignores_forward_paid_before_close.md) | drawn |
| 24 | [first_escalation_overpays](bugs/first_escalation_overpays.md) | drawn |
| 25 | [withdrawal_ignores_dialing_devices](bugs/withdrawal_ignores_dialing_devices.md) | drawn |
| 26 | [lagging_ledger_refuses_evidence](bugs/lagging_ledger_refuses_evidence.md) | drawn |
| 27 | [reestablish_is_never_answered](bugs/reestablish_is_never_answered.md) | drawn |
| 28 | [htlc_transaction_is_never_announced_again](bugs/htlc_transaction_is_never_announced_again.md) | drawn |
| 29 | [node_replaces_withdrawal_despite_reserve](bugs/node_replaces_withdrawal_despite_reserve.md) | drawn |
| 30 | [lagging_gateway_refuses_write_off](bugs/lagging_gateway_refuses_write_off.md) | drawn |
| 31 | [changed_destination_misses_small_payout](bugs/changed_destination_misses_small_payout.md) | drawn |

## The second draw

The first draw had been read before the generator of `5cfd12b0` was written, so it is only a tuning set for that generator. Of the other entries, its author had read the titles.
That commit's id, from before a rebase, seeds a second draw from the 288 entries that the table above does not list:

```python
random.Random(0x5CFD12B0).shuffle(remaining_names)
```

The rules are the same. To apply them, only each entry's symptom was read before this list was committed. If a fix proves to be in deleted code, the next eligible entry replaces it.
Each fix is reverted alone, with the same seeds for all. A seed counts only if it passes without the revert.

| Position | Entry | Use |
|---|---|---|
| 1 | [refused_attempt_keeps_node_paused](bugs/refused_attempt_keeps_node_paused.md) | drawn |
| 2 | [cancelled_funding_fails_forever](bugs/cancelled_funding_fails_forever.md) | drawn |
| 3 | [pending_split_blocks_claims](bugs/pending_split_blocks_claims.md) | excluded: partly open, deleted code |
| 4 | [reestablish_fails_shallow_mutual_close](bugs/reestablish_fails_shallow_mutual_close.md) | drawn |
| 5 | [status-hides-sealed-voters](bugs/status-hides-sealed-voters.md) | drawn |
| 6 | [upgrade_dust_limit](bugs/upgrade_dust_limit.md) | drawn |
| 7 | [forward_queued_for_locked_channel](bugs/forward_queued_for_locked_channel.md) | drawn |
| 8 | [concurrent_refusal_keeps_accepted_part](bugs/concurrent_refusal_keeps_accepted_part.md) | excluded: deleted code |
| 9 | [sweep_abandons_channel_above_feerate_cap](bugs/sweep_abandons_channel_above_feerate_cap.md) | drawn |
| 10 | [recovery-source-ignores-pending-steps](bugs/recovery-source-ignores-pending-steps.md) | drawn |
| 11 | [standby_refuses_failed_payment](bugs/standby_refuses_failed_payment.md) | drawn |
| 12 | [unreserved_allowance_slot_stalls_forwards](bugs/unreserved_allowance_slot_stalls_forwards.md) | drawn |
| 13 | [withdrawn_step_survives](bugs/withdrawn_step_survives.md) | drawn, and then found to be in deleted code |
| 14 | [reorganized_mutual_close_stalls](bugs/reorganized_mutual_close_stalls.md) | drawn |
| 15 | [lost_fail_back](bugs/lost_fail_back.md) | drawn |
| 16 | [invoice_with_expired_htlc](bugs/invoice_with_expired_htlc.md) | drawn |
| 17 | [failing_method_blocks_claims](bugs/failing_method_blocks_claims.md) | drawn |
| 18 | [funding_replaces_withdrawal](bugs/funding_replaces_withdrawal.md) | drawn |
| 19 | [refused_funding_stays_unavailable](bugs/refused_funding_stays_unavailable.md) | drawn |
| 20 | [recovery-ignores-missed-amendment](bugs/recovery-ignores-missed-amendment.md) | drawn |
| 21 | [route_to_unknown_slot](bugs/route_to_unknown_slot.md) | drawn |
| 22 | [fee-reserve-theft](bugs/fee-reserve-theft.md) | excluded: deleted code |
| 23 | [added_watchtower_cannot_read_receipt](bugs/added_watchtower_cannot_read_receipt.md) | excluded: deleted code |
| 24 | [small_payout_waits_and_stalls](bugs/small_payout_waits_and_stalls.md) | drawn |
| 25 | [confirming_funding_is_refused](bugs/confirming_funding_is_refused.md) | replaces 13 |
