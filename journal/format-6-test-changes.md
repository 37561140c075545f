# Tests that changed with format 6

Each author's own list of changed and deleted tests, with their replacements. [A check of the fee outputs](fee-outputs-review.md) judged most deleted tests by name only. The [verdicts](#verdicts) at the end come from the diffs.

## The voters' rules

Known issue 16 (attached checks replace earlier votes, the grace period and withdrawal), crates/client/tests/client:
- outdated_step_with_k_votes_is_certified -> step_that_an_update_quorum_has_checked_is_certified
- the three outdated_step_*_is_withdrawn* -> step_that_an_amendment_overtakes_before_its_checks_locks_no_voter
- one_honest_voter_without_an_amendment_restores_no_older_limit, restarted_voter_repeats_its_own_vote_but_trusts_no_reported_lock, grace_period_is_not_renewed_* -> two_honest_voters_without_an_amendment_restore_no_older_limit
- outdated_step_with_k_votes_blocks_no_slot_after_the_grace_period (xfail), step_that_restarts_have_spread_* (xfail), outdated_step_with_one_vote_is_withdrawn_after_restarts, outdated_step_is_adopted_by_a_wiped_voter_or_from_k_reports, regressions/cases/gateway/restart_loses_earlier_votes.py (its proxy cannot let the check round pass and stall the votes) -> step_in_flight_survives_an_amendment_restarts_and_a_failover
- write_off_in_flight_*: the step survives with 5 checks instead of 3 votes
- ledger_views: refused_fail_back_is_withdrawn_each_time -> refused_fail_back_blocks_no_later_step; *_with_a_decision_is_withdrawn -> refused_fail_back_gets_no_decision (both now expect Unavailable); resumed_fail_back_*_is_withdrawn (xfail) -> *_is_finished
- failover::pending_write_off_*: the voters drop proposals, not all requests, so that the step gets its checks and is logged
- system admin::console::an_amendment_is_shown_*: no longer asserts the 20 s wait
- regressions gateway/{withdrawn_step_*,restart_spreads_overtaken_step}.py are unchanged, but the amendment now overtakes the check round, not the votes
- sim settings_version::probes_fit_a_dust_limit_* (xfail) now passes, for three limits
Cut-over:
- node::faults::scenario_14_* and node::failover::channel_whose_opening_step_*: four voters defer their votes (LieBehavior::DeferVotes) before the partition, because a partition now stops the check round. Same assertions.
- sim fee_locks.rs (8 tests of locks, confirmations, takeovers, assignments; one xfail = known issue 20), settings_version::older_version_confirms_no_allowances_*, model reserve/fee_locks/reserve_outputs: rules deleted -> sim budgets::*, model budgets.
- hostile_node::allowance_attacks: reserve_backs_its_own_amount_*, allowance_is_not_released_*, allowance_of_an_unrouted_htlc_* -> budgets::ending::budget_of_a_live_htlc_does_not_end, only_a_certified_state_*, retirement::budget_is_retired_once_*; allowances_follow_a_balance_*, limit_of_zero_* -> statement_needs_distinct_unspent_fee_outputs_at_depth; htlc_counts_no_more_*, forwards_in_flight_total_* -> share_is_at_most_the_largest_fee_*; allowance_for_several_ids_* -> table_takes_no_new_allowance; forward_and_payment_need_an_entry_*, allowances_are_not_dropped_early_* -> payment_needs_a_charge_that_was_not_dropped_early + attack forward_without_budgets; amendment_moves_the_table_* -> stalled_table_stops_no_forward_*.
- hostile_node::allowance_tables (6; shares through a move of the table): budgets are in the channel's state -> retirement_on_a_former_allowance_slot_still_conflicts, system node::moved_table. lagging_allowances -> two_voters_that_lack_a_close_admit_no_budget.
- attacks: forward_after_reserve_is_spent -> forward_without_budgets; forward_with_distant_expiry uses 8,000 blocks, not 100,000 (beyond 8,064 the budget is refused first); forward_from_nonexistent_funding_output is refused at the statement; the two late-forward attacks mine to expiry+4, not +20 (at +20 a close pays its cap at once, by P4); reserve_pays_for_the_close_* -> budget_pays_for_the_close_* (fee bound 1/4 of the amount, was 1/5: the cap is 206,016 sat).
- scripted::split_close AMOUNT_MSAT 50,000 -> 500,000 sat, and the recovery tests wait for both closes before mining (P4's cap near a deadline exceeded the old fee bound). stale_record funds two large fee outputs. lagging_ledger::old_tip_* routes before the tip ages.
- rotation/records.rs: the fee-lock part is removed with the rule. older_rules: the table set-up is removed; table_takes_no_new_allowance added. The format-5 fixture test checks the table's assignments only. allowance_attacks.rs is now daily_limits.rs. stored_formats: format_6::* added.
- sim lagging_ledger: the timed-out attacks route (and get budgets) before the close; the second forward is 5,999 sat, so that it needs no budget. Otherwise budgets stopped them before the mutated rule. mutations::forward_htlc_with_timestamp_expiry removes htlc_limits and expiry_margin (either stops it). no_route_stake now expects "the outgoing budget is not spent" (the pool pays the mutant's close).

## The client

| Old | New | Why |
|---|---|---|
| sim directed::rotation_keeps_the_record_of_an_offered_part (expected failure) | same, must pass | known issue 13 fixed |
| system node::fee_reserve::*_returns_its_allowance (2) | *_frees_its_outputs | counts budgets (2, then 0) instead of allowances; reserve 80,000 instead of 50,000, which is again a quota of one forward |
| node::fee_reserve::closed_channel_returns_its_allowance_before_the_expiry | closed_channel_returns_its_quota_before_the_expiry | mines blocks while it waits, because the watchtower must replace the outputs |
| node::fee_reserve::node_moves_the_allowances_in_flight_to_an_amended_slot | budgets_in_flight_stay_bound_after_a_move_of_the_table | same body |
| node::fee_reserve::forward_needs_at_most_four_steps_of_the_allowance_table | consecutive_forwards_at_the_quota_need_no_step_of_the_table | stricter: no step for a forward |
| node::fee_reserve::received_payment_is_claimed_with_default_limits | same | the exact balance now includes maintenance fees; the bound on the claims' fees excludes transactions that create fee outputs |
| node::fee_reserve::the_node_forwards_only_what_the_reserve_backs | same | a real watchtower splits the deposit, which is twice the total |
| gateway::contract::allowance_for_a_received_payment_needs_a_funded_reserve | same | 6,000 sat instead of 5,000, which needs no budget |
| bench::jamming_peers_get_half_of_the_allowances_and_cause_no_refusal | ..._half_of_the_reserve_... | same upper bound; the lower is 2,500,000 instead of 4,950,000, because quotas count outputs, not amounts (measured 4,066,751) |
| mutation no_table_batching (and its pattern) | client budgets::forwards::budgets_add_no_round_and_no_step_to_a_forward | forwards have no table steps to batch |
| client allowances::* (size of the table) | charges::*, same bodies | 7,000 charges instead of 16,000 allowances, about the same bytes |
| client allowances::expired_allowance_is_dropped_only_at_a_height_that_an_update_quorum_has | none | the client drops no allowance |
| unit allowances::quotas::* | budgets::quotas::* | the limit on entries became the limit on the number of outputs |
| regressions harness leave_pending_route | same | stalls the step that holds the HTLC, which now routes it |
| regressions operator/status_misses_stalled_table | same | the code is missing_statements |
| client fee_locks::table_that_was_left_unconfirmed_inherits_a_live_htlc_after_a_move_back | node::fee_reserve::budgets_in_flight_stay_bound_after_a_move_of_the_table | takeovers are deleted |
| bench only_large_workloads_change_limits | workload_changes_only_the_limits_that_it_needs | exact lists for five workloads |
| bench::{slow_and_crashed,lost_quorum,wiped_and_rolled_back,lying_voters}* | same | 30,000 sat forwards instead of 1,000, so they use budgets |

## Claims

New tests are in `hostile_node/budget_claims/` (BC) and `crates/onchain/src/budgets/planner/tests.rs`.

| Deleted | Replacement |
|---|---|
| reserve_shares: `unsigned_forwards_*`, `allowances_above_the_balance_*`, `paid_forward_gets_its_whole_share_*`, `forward_that_is_{routed,signed}_*` | BC concurrent_closes `unsigned_forwards_*`. The order of allowances no longer exists. |
| reserve_shares: `forward_is_claimed_{on_a_commitment,before,once}_*`, `forward_is_timed_out_*`, `reserve_pays_for_both_closes_*`, `several_outputs_*`, `over_four_outputs_*`, `devices_bound_*` | BC feerates and concurrent_closes, with the same or similar names |
| reserve_shares: `one_reserve_output_pays_for_nine_*`, `*_split*`, `closes_that_add_no_output_*`, `close_with_extra_outputs_*`, `urgent_close_adds_outputs_*` | BC `nine_forwards_*`, `smallest_budgets_*`, `only_output_of_the_pool_is_split_*` |
| reserve_shares: `close_below_an_overstated_estimate_*`, `close_that_paid_below_*` | BC `close_below_an_overstated_estimate_pays_its_cap_at_once`, `claims_rise_*` |
| reserve_shares: `forward_is_claimed_beside_a_capped_close_*` | BC `forward_is_claimed_in_its_last_blocks_beside_*` |
| reserve_shares: `forward_is_claimed_if_a_filled_commitment_costs_over_half_of_it` (expected failure, issue 3) | BC `close_above_its_budget_stays_at_the_cap_*`; a documented limit |
| reserve_races (12 tests of shares, windows and locks), client `fee_locks` | The mechanisms are gone. BC selection has P1's races. |
| reserve_split (4) | `hostile_node::maintenance` |
| two of `onchain::pinning::preemption`'s cases with forwards | BC pool_claims, without budgets |

- `onchain/capped_claims_outnumber_outputs` and `closes_split_below_accurate_estimate`: the pool has 8 outputs instead of 1 that a watchtower split. With 1, 17 of 28 forwards are lost at 150 sat/vB (claims cost 90% of the forward).
- `onchain/unsplit_reserve_delays_capped_claims` (issue 2): 85 sat/vB with 32 forwards and NO pool, instead of 150 with 28 and one output. As written it still fails.
- `onchain/unsplit_reserve_limits_large_close`: it passed as written, but had become a copy of `overstated_estimate_limits_large_close`. Now: no pool, 280 sat/vB.
- The decoy cases and those with over 20 forwards double the fee outputs, because the default ones do not back their amounts. The decoy cases raise `max_unbudgeted_sat`.
- The cases about preemption (`fee_rise_locks_reserve`, `preemption_evicts_*`, `watchtowers_occupy_*`, `pending_withdrawal_locks_reserve`, `estimate_above_cap_*`) are unchanged, but their forwards now have budgets, so they no longer reach the preemption.
- `operator/sweep_omits_small_outputs` (issue 7) asserts the report and a later sweep. `early_payout_keeps_reserve_of_pruned_close` uses `--drain-reserve`.

- `pending_split_*` and `payout_overpays_for_pending_split` use a pending maintenance. The latter's bound covers 205 outputs.
- Balances in `anchor_attacks`, `pinning_attacks` and `onchain::` include the fee outputs.
- `*_cannot_block_a_close_*`, `closes_of_peers_after_the_plan_*` and `peers_close_and_a_breach_*` wait for each timeout before they mine on, with the same fee bounds. `forwards_that_are_not_worth_claiming_*` checks at three heights, and no longer lowers the feerate.

## Maintenance and migration

| Old | Replacement |
|---|---|
| hostile_node::reserve_split::* (4; deleted by the author of the claims) | hostile_node::maintenance::{devices_sign_only_a_watchtowers_maintenance_within_the_caps, either_watchtower_bumps_and_restores_the_only_maintenance, maintenance_does_not_replace_a_withdrawal_to_the_reserve} |
| commands::withdrawal::split_of_the_reserve_is_reported_... | maintenance_is_reported_by_withdraw_and_in_the_history; `--all` now leaves the fee outputs, and regressions operator/whole_reserve_is_withdrawn withdraws those |
| status::tests::reserve_below_its_limit_..._minimum_locks | reserve_without_free_outputs_has_the_remedy_for_its_cause |
| status::tests::limits_that_stop_forwards_are_reported, monitoring::empty_fee_reserve_... | verdict `limited` instead of `no`: forwards below 6,000 sat need no reserve |
| stored_formats::resumption (10) | the stored forward that had no route yet is now refused (no fee output exists), not fulfilled; the test then waits for fee outputs and budgets |
| admin::recovery::check_destination | the payout of the fee outputs no longer counts toward "fees below the smallest HTLC"; the exact balance is still checked |
| hostile_node::pending_withdrawal (4) | a received payment without a budget instead of a forward, which no longer touches the pool |
| regressions operator/{old_disks_hide_later_channel, recovery_ignores_missed_amendment, recovery_misses_uncertified_channel, second_recovery_set_cannot_plan, upgrade_hides_lost_state, restored_device_blocks_plan, sweep_abandons_underpaying_mutual_close}, rotation/three_rotations_and_recovery | the expected total now includes the 10,000,000 sat of fee outputs (without that they passed vacuously); fee bounds of 10,000 rose by 10,000 for the payout of 154 more inputs |
| rotation/three_rotations_and_recovery | waits until no step is in flight before it stops a device; the end of a budget now follows a forward |
| operator/{repeated_sweep_ends_before_depth, running_sweep_blames_honest_devices}, sweep_harness and 4 payout cases | no fee outputs (`fee_reserve_sat = 0`, `is_funded=False`), so their set-up is as before |
| rotation/rotated_cluster_rejects_close_certificate | the split vote comes from three voters that defer their votes, because a step with attached checks now survives an amendment; the precondition "a slot is retired" is unchanged |

## Receipts

- client `preimages.rs`: about 35 tests of the deleted stages, use mark and part records, and `claim_is_signed_only_after_the_preimage_of_its_sibling_was_sent`, are replaced by `client/tests/client/receipts.rs` (18 tests, with the former should_panic of issue 11).
- system `node/receipts.rs`: ported to certified receipts. `scripted/memory_budget.rs`: the test of the voters' receipt store is replaced by one of the table. `gateway/events.rs`: has `is_uncertain`.
- **Now expect the claim** (the design's narrowed promise), in regressions/cases/node: complete_record_outlives_part, early_close_reveals_unpaid_preimage, paused_device_reveals_unused_preimage, recovery_reveals_marked_preimage, rejected_claim_reveals_unpaid_preimage (these 3 were expected failures), recovery_claims_receipt_too_late, recovery_claims_rest_of_failed_receipt, recovery_keeps_expired_receipt, recovery_reveals_timed_out_receipt, timed_out_receipt_is_released, undecryptable_receipt_is_ignored, undetermined_receipt_splits, wiped_voter_completes_failed_receipt, and its _on_ledger.
- **Set-up adapted** to a watchtower that publishes at once, and to the hold of each part: added_watchtower_cannot_read_receipt, disclosure_without_quorum, released_receipt_outlives_part, new_node_key_splits_receipt, node_discloses_but_never_closes, undetermined_receipt_outlasts_expiry, watchtower_forgets_own_disclosure. Docstrings only: split_*. Harness: receipt_harness (pauses watchtowers), mark_harness, gateway_harness.settle_payment.
- **Unchanged:** voter_leaks_unpaid_preimage, partial_invoice_after_*.
- **Ported to SettlePayment,** in regressions/cases/gateway: interleaved_refusal_* (2 were expected failures), unrelated_refusal_loses_parts, concurrent_refusal_*, gateway_claim_loses_sibling_part, gateway_failover_revives_*, gateway_restart_*, interrupted_refusal_*, late_refusal_*, paid_part_*, repeated_paid_*, repeated_refusal_*, restart_merges_*, restart_repeats_*.
- interop: record_preimage_for_all_parts ported; record_fulfillment_for_all_parts is now refuse_failure_of_settled_part.
- New: node/restart_withholds_recorded_preimage, gateway/pending_failure_counts_as_paid, interop refuse_payment_with_failing_part and refuse_part_near_its_expiry, model `receipts::`.

## The tracker

- onchain/refused_funding_blocks_withdrawal, double_spent_funding_reopens, double_spent_funding_stays_opening: restart the node after `simevict`, because a running node now restores the evicted transaction. Assertions unchanged.
- system `open_misfunded_channel` and sim `open_misfunded_channel`: got a spent outpoint accepted through a failing `gettxout` (the deleted rule of issue 21). Now `getrawtransaction` reports the transaction as unconfirmed. Assertions unchanged.
- gateway/spent_outpoint_blocks_wallet_calls: for the same reason, sets the channel up as its funder. Assertions unchanged.
- New expected failure: node/concurrent_opens_need_separate_outputs (README 29); it requires the true error.
- About 35 recovery tests and the simulation pass `--slot-count 0` (`Some(0)`): the default now searches all slots, and 0 searches only pending openings, as the old default did for intact devices. Four channel-less cases thereby lose the deleted rule "search 16,384 slots"; its replacement is operator/old_disks_hide_later_channel. Any NEW recovery test needs the flag or a small `max_slot_count`.
- `foreign_funding_outpoint_causes_no_long_search` stays an expected failure, now of a limit in docs/security.md.

- old_disks_hide_later_channel, recovery_misses_uncertified_channel, second_recovery_set_cannot_plan, recovery_ignores_missed_amendment, three_rotations_and_recovery: with fee outputs their initial balance omitted about 10,000,000 sat, so they passed whatever was missing. They now use `sum_accounts_sat`. Two of them allow 20,000 instead of 10,000 sat of fees (the fee outputs' payout costs about 9,000).
- Restored the expected failure of known issue 6 (hostile tool; no votes needed), with its README line.
- New: recovery_repeats_key_search, switch_back_funds_forgotten_channel, evicted_push_funding_stays_absent (expected failure, README 30); the abandon test also sweeps the peer's close.
- upgrade_hides_lost_state was vacuous in the same way; fixed. funding_blocks_withdrawal_bump restarts the node after `simevict`, because `channel open` now restores the withdrawal first. Assertions unchanged.
- New: funding_cancels_evicted_withdrawal, gateway/evicted_withdrawal_frees_its_input, follower::import_during_the_wallet_scan_*.
- `--slot-count=0` had weakened recovery_ledger's "a later run needs no UTXO set"; recovery_repeats_key_search checks that with the default.
- The health waits are not weaker: they never waited for peers, and `no_routing_fees` does not change `can_forward`.

## The node and the commands

- `ballots::disjoint_recoveries_of_an_upgraded_cluster_sign_at_most_one_version` (should_panic) -> `upgraded_cluster_with_disjoint_sets_of_k_devices_takes_only_stored_merged_steps`.
  NOT as strict: the old test also bound devices to versions that none had voted on (a hostile recovery tool). That still works; docs/security.md says so.
- `blocks::tests::output_of_format_4_has_one_claiming_party` (should_panic, unit) -> system `node::accounting::close_that_format_4_stored_gets_its_owner_from_the_ledger` (+ existing case peer_claim_is_reported_as_sweep for identified owners).
- `audit_checker::signature_after_a_quorum_of_merged_votes_...`: expects "unknown" (as the issue prescribes) instead of a finding.
- `clock_step_below_the_maximum_tip_age_blocks_no_payment`: mark removed only.
- `scripted::rotation::{close_of_a_partly_revoked...,first_commitment_in_flight...}`: marks removed; they pass with `--abandon` consent and are refused without.
- case `gateway/standby_accepts_incomplete_replay`: expects OK and an unchanged channel (promise deleted, as the issue prescribes).
- case `node/lost_log_fails_forward_permanently --control`: expects unknown_next_peer.
- Harness `wait_until_healthy` / `wait_healthy`: also accept a status whose only problems are no_usable_channel / no_routing_fees.

## The simulation

- `run_seeds` takes a `Suite`. The simulation deposits the default fee outputs and a 2,000,000 sat pool.
- checker/funds.rs: an urgent claim from a budget may pay its cap.
- Two hostile actions on budgets; PolicyViolations offers a routed forward with another hash.
- Mutation no_fee_escalation also removes the budget's schedule. Seed searches for tip_age and unbounded_fee_inputs are deleted (directed tests remain).
- directed::next_roster_replaces_a_hidden_table_step uses a payment. directed::concurrent_forwards_share_the_steps_of_the_allowance_table is deleted.
- client ledger_views::fail_back_is_not_proposed_before_the_voters_have_its_block checks wait_for_voter_views' result.

## Verdicts

A model that had changed none of these tests compared them with `17c5a26e`: the 20 files that lost most lines, and each changed fee bound. It read the diffs line by line, except where a row says otherwise.

### Strictness that was lost, and is restored

| Test | What was lost | Now |
|---|---|---|
| five cases and three tests of preemption | Their forwards have budgets. The pool's replacements had no second watchtower, no holder with a deadline, and no estimate above the cap. | `pool_rules::urgent_claim_frees_an_output_*` has those three, and fails without preemption. `hostile_node::pending_withdrawal` already had the fourth case. The fifth is below. |
| `reserve_shares`: nine large forwards from one output, also beside small deposits | The replacement had 5,000 sat at 2 sat/vB, where every cap is far away. At 400 and 480 sat/vB payments were lost, until a claim split the pool again. | `pool_rules::one_output_pays_for_nine_payments_*` and `outputs_below_the_fee_*` |
| `reserve_shares`: `several_outputs_*`, `close_that_paid_below_*` | The pool still has both rules. Only the budgets' were tested. | `pool_rules`, with the same bounds |
| the seed search `tip_age` | Its scenario's forward needs a budget, which no current voter admits. | The scenario forwards 500 sat, and the search finds the defect again. |

### Weaker, because the product changed

| Test | Verdict |
|---|---|
| `close_below_an_overstated_estimate_gets_the_only_output_at_a_replaceable_fee` | The rule is deleted, and that has a price: the same close pays about 500,000 sat instead of 117,000. |
| `over_four_outputs_*`, `urgent_close_adds_outputs_*`, `closes_that_add_no_output_*` | Their rules applied only to shares. A pool of many small outputs no longer pays for a large close. |
| `preemption_evicts_more_urgent_claim` | Not restored. A port without budgets also passed without the priorities, so it was dropped. Only the unit test of `may_replace` has this case. |
| `checker/funds.rs` | An urgent claim from a budget may pay its cap without a contest, as P4 requires. Claims that are not urgent keep the old bound. |
| the seed search `unbounded_fee_inputs` | Not restored: only a payment without a budget reaches the defect, and the hostile runs' balance checker counts none. A directed test with the same mutation fails every time. |
| `ledger_views::refused_fail_back_*` | The caller now gets a retryable error where it got a final refusal. The slot must still take later steps. |
| `step_that_an_update_quorum_has_checked_*`, `write_off_in_flight_*` | They need five checks where three votes sufficed. `step_that_an_amendment_overtakes_*` covers the counts below. |
| `preimages.rs` | Compared by names and comments, not bodies. The tests of withheld preimages went with that promise. Those of lying voters, wipes and replaced keys have successors. |

### As strict

| Test | Verdict |
|---|---|
| the bound of `payout_overpays_for_pending_split`, 200,000 to 750,000 sat | It was 1.63 times the honest fee at 50 sat/vB, and is 1.11 times. |
| three bounds of 10,000 to 20,000 sat | The payout of the fee outputs costs about 9,000, and the channels have 900,000 or more. |
| `check_final_balance`, `check_destination`, `claim_received_payment` | The bounds exclude only transactions that spend or create fee outputs. The balances stay exact. |
| `scripted::split_close`, with ten times the amount | It asserts no fee, and still requires each HTLC's full amount. |
| the three last changes of waits | Two pinning tests now also require the timeout within a block. The test of the maintenance's limit keeps both bounds, with up to 20 rounds instead of 3. The signal to each thread changes no assertion. |
| `reserve_races`, `fee_locks` (two files), `reserve_split`, `allowance_tables`, `lagging_allowances`, the models | Compared by their comments and assertions. They test deleted mechanisms, and [the fee attacks](fee-attacks.md) have the same races against budgets. |
| the rest of `reserve_shares`, `daily_limits`, `older_rules`, `charges`, `settings_version`, `lagging_ledger`, `rotation::records`, `node::{fee_reserve, faults, receipts}`, `memory_budget`, `resumption`, `anchor_attacks`, `pending_withdrawal` | The same assertions or stricter ones, apart from the deleted rules that the lists above name. |

The other changed regression cases were not compared, except for their fee bounds.

## Verdicts on the later changes

A second model, which had changed none of these tests, read the diffs of the existing tests from `2af2bd3a` to `ca8e02dc`. Those are the changes for failover, light voters, the pool's splits and the shared Python harness.

| Test | Verdict |
|---|---|
| `quick_workloads_match_the_reference_model` | **Weaker, and restored.** It stopped after 40 seeds if each event had occurred. It checks 60 again, and more only for a missing event. |
| `start_without_quorum_hangs` | Weaker: one of three calls must answer within 5 s. A gateway that hangs still fails all three, and one stall no longer does. |
| `status_ignores_refused_funding`, `upgrade_keeps_accepted_part` | They poll for the expected state, where they read it once. They would miss a state that is wrong only at first, which neither case is about. |
| about 20 timeouts of 5 to 20 s, now 30 s, and six approval lifetimes, now 20 s | As strict. Each waits for an event that must occur, and none was the case's subject. Each lifetime still expires before its check. |
| 175 cases in the merge of the harnesses | As strict. A script compared each file's comparisons, checks and numbers before and after. No file lost a check, and no expected failure changed. Nine of the 33 files with any difference were read. |
| sleeps that became `wait_until_idle`, `wait_for_close` or a poll | As strict, with the same final assertions. |
| `payment_failed_on_closed_channel` | Weaker, because the rule is deleted: a node without a ledger view now updates a spent channel. The case requires what that rule protected, a single payment of the hash. |
| `withdrawal_cancels_evicted_withdrawal` | It was an expected failure that required both withdrawals to confirm. The first must still confirm; the second must be reported as pending. |
| `channel_with_an_expired_push_approval_is_not_funded` | Weaker, because the rule moved from the funding to commitment 0. Both sides of the new limit are tested, at 59 and 60 s. |
| `disjoint_recoveries_of_an_upgraded_cluster_*` | Stricter: it passes after one step. The state before that step is still an expected failure. |
| `status_ignores_missing_routing_fees` | A standby now has the fees. `node::data_log` has the report, with the restart and `fees set`. |
| `empty_fee_reserve_shows_*` | It skips the metrics `lnquorum_failover_*`. The election's tests read `active`, `standby_ready` and `degraded` from a real exporter. |
| `claim_after_outage` | As strict: the close and the claim still get one block each. |
| `node::payments`, `evicted_part_fails_paid_payment`, `late_block_misreports_near_expiry`, `cut_links_at_receipt`, both cases of a conflicting withdrawal, the three that call `restart_without_withdrawals`, `memory_budget` | Only the set-up changed. |
| `spent_budget_ends_100_blocks_after_the_voters_have_rebuilt_their_views` | Weaker, because the rule is narrower: it now starts 200 blocks after the expiry. A new test requires that an earlier end is withheld. |
| `follower`, and the test views that return `Lookup` | As strict. `into_found` joins an absent and an unknown fact, as `Option` did. |
| `lagging_gateway_refuses_write_off`, `switch_back_funds_forgotten_channel`, `recovery_reports_wrong_destination`, `node_that_keeps_retiring_*`, the four restored cases of the pool, two exemptions of the load check | Stricter. |

The changes inside the simulation's workloads, and the unit tests in `src`, were only skimmed. Two exemptions are new there: a withdrawal whose input a reorganization has removed may stay pending, and a recovery may leave outputs below 600 sat.

### Races in the new tests

About 200 runs of some 50 tests of real processes had one process at a time paused at random, for up to 2 to 5 s. Two runs failed, both before these fixes:

| Test | Cause |
|---|---|
| `history_equals_the_records_*` | A successor offered a probe, for which the test had no entry. |
| `disk_that_has_missed_trimmed_records_*` | One `status` had to report the missing fees, although it can miss the node's answer. |

Reading found the others: calls to a restarted node whose channels had not resumed, blocks mined before a restarted watchtower's first close, `takeover` on a host that had not noticed its replacement,
HAProxy's threads, and a standby in the benchmark that needs 5 s without a slow sync. The cases that sleep after each block first wait for a watchtower's pass, so they stayed. So did the approvals that must be used within 20 s.

## Verdicts on the last changes

A third model, which had changed none of these tests, read their diffs. It ran the six Python cases once, and they passed. It did not run the three Rust tests.

| Test | Verdict |
|---|---|
| `conflicting_withdrawal_stays_pending`, `unconfirmed_conflict_pays_withdrawal_twice`, `double_spent_funding_reopens`, `double_spent_funding_stays_opening`, `funding_blocks_withdrawal_bump` | As strict. Deleting `data/withdrawals` restores the state that the restart gave before, and fails if that directory is missing. No assertion changed. `restart_cancels_evicted_withdrawal` covers a restart with the files. |
| `spent_budget_ends_100_blocks_after_the_voters_have_rebuilt_their_views` | Weaker, because the rule is narrower, as above. It keeps its three assertions, with both sides of the 100 blocks. `unadmitted_request_with_a_forgotten_spend_*` has both sides of the 200 blocks, but only for an unadmitted budget. |
| `pending_split_stalls_payout` | As strict. The second log line only ends a wait, and also follows a replacement. The case still requires exit status 0, and nothing for the superseded destination. |
| the copies in `accidents::damaged_files` | The same assertions on fewer states. A copy is repeated until no store has a commit above its watermark, so no damage is combined with such a commit. That occurred only by chance, and the old expectation was wrong for it. The store has its own test, `torn_commit_is_discarded_whole`. |
| `a_chain_of_our_change_leaves_its_first_transaction_replaceable` | As strict. Its set-up mines two blocks instead of one. It still requires one first claim, three timeouts within 3 blocks of the expiry, and the same balance. |
