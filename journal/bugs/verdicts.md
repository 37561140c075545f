# Verdicts on suspected bugs

All checks were model-run, against the simulated ledger. A and M number the faults that the journal's files a to l and m to z admitted at 5aad9f0.
A later row overrides an earlier one, and the README's known issues override both. An entry without a row was not tried.

| Area | Entry | Subject | Verdict | Evidence |
|---|---|---|---|---|
| settings | README 2 | older feerate limits with keyed anchors | fixed | Voters check feerates under their current limits: `older_version_sets_no_feerate_outside_the_current_limits`. `max_slot_count` had the same fault: `older_version_reserves_no_slot_above_the_current_limit`. By reading, a ballot can still close with a peer's feerate below a raised minimum, since it must accept any pending hold. |
| settings | M3 | older limit for the peer's fee | fixed | An earlier fix; `fee_exposure_is_bounded_*` pass. |
| settings | M23 | older terms for a colluding peer's channel | fixed | An earlier fix: `channel_with_the_terms_of_an_older_version_is_neither_signed_nor_funded`. |
| settings | M23 | a forward signed before a suspension completes | no fix is possible | The peer has a valid signature on a commitment with that HTLC, and can publish it. |
| settings | A6 | a hostile node keeps the higher fee exposure | fixed | As M3. |
| settings | A6, M25 | no penalty recovers a revoked commitment's fee | no fix is possible | By reading. The fee goes to the miner, and the signature exists. If we fund, BOLT 3 makes it ours; it is now bounded by the current `max_feerate_per_kw`, and is 0 with the default format. The peer's is bounded by `max_dust_exposure_sat`, which may be 0. |
| settings | M18, A12 | a restart resets a device's fee count | fixed | `restart_of_the_devices_does_not_reset_the_daily_fee_limit` (36,000 sat under a limit of 24,000 before). A lost disk still resets it. |
| settings | A12 | a stolen watchtower key burns the reserve | not tried | It belongs to the reserve's locks. |
| settings | policy lead 8 | several days' signatures broadcast on one day | no fix is possible | By reading. A Bitcoin signature cannot expire. The total after d days is still d limits. |
| settings | M21 | no bound on small forwards without an estimate | fixed | `small_forwards_are_bounded_without_a_fee_estimate`. The bounded losses by dust and write-offs remain, and both limits may be 0. |
| settings | policy lead 4 | replaced HTLCs omitted from that bound | fixed | By reading: since 101b9869 it sums `list_routes`, which includes them. |
| settings | M20 | a lagging device signs an expired forward | fixed | `incoming_htlc_that_has_timed_out_in_a_burst_of_blocks_backs_no_forward` lost 4,000,000 sat before. It now takes K honest voters that lag or are stale. |
| settings | policy lead 7 | a push approval names no peer | no fix is possible | By reading. Only the node authenticates a peer, and no opening message is signed with the node id, so a hostile node could claim any id. The loss is at most the approved push; the console now shows that the node chooses the peer. |
| settings | policy lead 3 | forged anchors with different points | fixed | An earlier fix counts by output index, whatever the point: `each_forged_anchor_counts_against_the_daily_fee_limit`. The variant is by reading. |
| settings | policy lead 5 | unexpiring probe outputs | fixed | An earlier fix: case `probe_without_expiry_bound`. Nobody can claim a probe, so it needs no `suspended` or `funding_confirmed`. |
| settings | policy lead 6 | fee exposure relies on the peer's new updates | refuted | By reading. Those raise the peer's balance only by HTLCs whose preimage it has shown, which are its own in any version. The rule bounds a breach, which a ballot's close excludes. |
| settings | README, suspected | two probes exceed a dust limit below 2,000 sat | open | Confirmed: 1,998 sat with a limit of 0, in `probes_fit_a_dust_limit_below_two_minimal_htlcs`. No fix was built; the three options cost more than they save. |
| settings | README 13 | a lowered limit blocks a retransmission | fixed | Case `lowered_limit_refuses_signed_forward`, and `signed_commitment_is_signed_again_after_a_fee_rise_and_a_tightened_limit`. Suspension, expiry, funding, daily limits and the reserve are still checked, and lead to a replacement. |
| settings | README 15 | uncopied statements and a lost signer | open | Waiting for K copies adds a round trip to every offer (5 instead of 4 in `update_takes_three_rounds_*`), which breaks the promise of two rounds. The patch is beside the journal file. Test: `uncopied_statements_survive_the_loss_of_the_log_and_of_a_signer`. |
| settings | docs/security.md, M33 | a write-off in flight after a lower limit or a move | fixed | `write_off_in_flight_blocks_no_channel_after_a_lower_limit_or_a_move`, apart from the next row. |
| settings | new | an overtaken step with fewer than K votes, and a decision or no quorum without its voters | open | It closes its channel; a hostile node with K-1 liars can show the same evidence. Test: `outdated_step_with_one_vote_is_withdrawn_without_witnesses`. |
| settings | README 19 | `status` hides an expired `suspend` | fixed | Case `status_hides_abandoned_amendment`. |
| settings | README, suspected | an amendment that expires on fewer than K voters stops forwards | fixed | The node adopted it: `node_does_not_adopt_an_amendment_that_expires_on_one_voter`. Its voters keep it, as in A24. |
| settings | A24 | such a voter disagrees on a ballot's owner while K-1 others are silent | no fix is possible | By reading. That voter sees the same if the submission succeeded, K-1 are silent and K-1 lie, so dropping it would readmit a stolen key. Dropping it earlier, while all answer, was not built; `status` now marks the voter, and any amendment repairs it. |
| settings | M38 | `submit` exits with 1 after a lie | fixed | By reading, an earlier fix covers it: with K voters unreachable the status is 3 (`amendment_is_pending_once_one_voter_has_recorded_it`). |
| settings | M31 | a replaced key's close request hides the new one | fixed | `watchtower_reads_a_close_request_after_a_replaced_key_requested_an_older_commitment`. |
| settings | Own keys and limits 5 | a probe under an older expiry limit | refuted | By reading: it is a link check, and voters now make those under the current version. |
| settings | Own keys and limits 6 | a lagging voter refuses a probe for good | fixed | `probe_at_the_expiry_limit_gets_no_final_refusal_from_a_lagging_voter`. |
| settings | Own keys and limits 7 | one lock on a format 4 step and two voters down | no fix is possible | By reading. The two may be locked too, and then no other step can be certified; or the one lies, and nobody has checked the step. The slot resumes when one returns. |
| settings | Own keys and limits 8 | wiped devices lack the `EarlierFormat` mark | no fix is possible | By reading. They cannot know that a commitment predates the upgrade, and apply the stricter dust rule. They get the copied statements, and with those now skip that rule. |
| settings | Receipts, fee inputs and amendments (e31619f) | an abandoned version 1 below version 2 | fixed | `abandoned_amendment_is_replaced_after_a_later_version`. |
| settings | The operator's tools 6 | a console that reaches four voters cannot free a version | no fix is possible | By reading. Four answers with K-1 liars do not exclude a successful submission. Approving the same change again frees the way. |
| settings | operator lead 1 | a legacy step raises the policy alert | fixed | `step_that_an_upgrade_or_an_amendment_overtakes_is_no_policy_refusal`, which was not run without the fix. |
| settings | operator lead 2 | routes over channels below a raised depth | fixed | `channel_below_a_raised_confirmation_depth_gets_no_route`. |
| settings | operator lead 10, leads-area open lead 5 | a wiped voter accepts a replaced key | no fix is possible | By reading. With an empty disk it knows only the manifest's keys. It is `lost`, so it neither votes nor signs, and gives only public points and nonces; the reports that end that state carry the amendments. |
| settings | record lead 4 | an honest node logs "cannot update the allowance table" | not tried | By reading, an update queued under the older limit is rejected once, and the plan is rebuilt. Only the log line results. |
| reserve | README 1, M9 | too few reserve outputs | fixed | Five causes, each with a test in `hostile_node::reserve_shares` that failed before, first `one_reserve_output_pays_for_nine_forwards_near_the_feerate_cap`. Claims within about 12% of their shares still add no output; that now belongs to M11. The run with 2,000 channels was not repeated. |
| reserve | README 3 | a withdrawal's recipient pins the reserve | fixed | `zero_fee_claim_frees_an_input_that_the_recipient_of_a_withdrawal_pins`: the recipient has no output until a transfer to the wallet has confirmed. |
| reserve | README 3 | our own capped claim keeps an input after a fee rise | not tried | By reading, only a second payment of its fee would evict it. It is the last row of docs/security.md#pinning, and has no test. |
| reserve | README 10 | one stopped device blocks a close | fixed | `rotation/one_stopped_device_blocks_reserve_close`, and the minimum lock's tests in the model, `sim` and `client`. The close still waits if the balance is below what the last confirmation counted, with later allowances. |
| reserve | fee reserve lead 1 | replaced fees fill a lock | fixed | `lock_keeps_one_version_of_a_replaced_fee`. No run reached the size limit. |
| reserve | fee reserve lead 2 | a dead watchtower's lock | fixed | `lock_of_a_stopped_watchtower_ends_once_its_fee_is_at_depth`. `status` still shows no locks. |
| reserve | fee reserve lead 3 | a takeover inherits an oversized allowance | open | Reproduced by `moved_table_takes_over_without_an_oversized_allowance`. It is a stall; no fix was built. |
| reserve | fee reserve lead 4 | a move back to an unconfirmed table | open | Reproduced by `table_that_was_left_unconfirmed_takes_over_after_a_move_back`. It is a stall, which a move to an unused slot ends; no fix was built. |
| reserve | fee reserve lead 5 | no second route after a force close | refuted | By reading: after ledger evidence the incoming HTLC can only be failed (docs/policy.md#routes-and-tickets), so it needs no second assignment. |
| reserve | fee reserve lead 6 | no upgrade note for witnesses | fixed | By reading: step 5 of the changelog's upgrade has it. |
| reserve | fee reserve lead 7 | the README's "open fault" | fixed | By reading: the README no longer has it. |
| reserve | onchain lead 1 | a slow close gets no sole output | fixed | `onchain/distant_deadline_delays_close`, which fails on the earlier binaries. |
| reserve | README, suspected | a cap above 117,000 sat and below the estimate | fixed | `close_below_an_overstated_estimate_gets_the_only_output_at_a_replaceable_fee`. Such a claim pays at most 117,000 sat from a sole output, so it still fails if blocks need more. |
| reserve | A1 | spent decoy shares stay set aside | fixed | By the confirmations; `spent_share_backs_no_second_route` and both `later_shares_are_spent` tests pass. |
| reserve | A2 | reduced shares for allowances seen together | fixed | Shares no longer depend on an order. `allowances_above_the_balance_leave_the_share_of_an_earlier_forward` restarts the watchtower, and passes. |
| reserve | A9 (first part), M11 | a filled commitment costs more than the share | open | Reproduced by `forward_is_claimed_if_a_filled_commitment_costs_over_half_of_it`. No fix was built: the feerate can rise after any check, and a check at the present one would refuse forwards below 20,800 f sat. |
| reserve | A13 | fees of closes are not charged in the table | not tried | By reading, it is still true, and within limit L2; a charge would make closes depend on an update quorum. `anchor_fees_of_peer_funded_channels_are_bounded` passes. |
| reserve | M1 | fees in the mempool | fixed | `forward_that_is_signed_after_later_shares_are_spent_in_the_mempool_keeps_its_share` and `spent_share_backs_no_new_allowance_after_a_release` pass. |
| reserve | M2 | a stale table | fixed | `forward_that_is_signed_with_a_stale_table_after_later_shares_are_spent_keeps_its_share` passes. |
| reserve | M10 | a hidden certificate | fixed | `allowance_is_reserved_while_unconfirmed_and_has_shares_once_a_hidden_step_confirms_it` passes. |
| reserve | M17 | no close with both accounts empty | no fix is possible | By reading: a zero-fee commitment needs a child with other funds, because our outputs on it are timelocked. Any deposit ends the wait. |
| reserve | M19 | an anchor on a forged commitment | fixed | By reading, `check_commitment` requires the funding output; `only_a_watchtower_spends_an_anchor_and_only_on_a_commitment` passes. |
| reserve | M19 | devices cannot check a stake | no fix is possible | By reading: the stake depends on preimages and hidden steps that a signer may lack, so a refusal could lose a forward. Limit L4 bounds the loss. |
| reserve | M22 | a moved table takes a forward's share | fixed | `forward_keeps_its_shares_if_the_node_fills_a_moved_table` passes. The reset of the daily limits was not tried here. |
| payouts | Payments and older settings 1 | `pay` exits with 1 for a hash that may be paid | fixed | A paid hash gives 0 on any host. An unknown outcome or a stopped node gives 3. Cases `node/lost_history_pays_twice` and `node/claimed_approved_payment_is_sent_again`. |
| payouts | Payments and older settings 2 | ticket reuse after a failover and a switch back | fixed | By reading, reuse needed a clock behind the channel's tickets, and was then certain. `process_with_an_earlier_clock_reuses_no_ticket` fails without the fix. The voters' preimage also overrides a failure on disk. The whole sequence was not run. |
| payouts | Payments and older settings 3 | an expired entry with an unknown outcome is removed | fixed | Each part's record on slot 0 outlasts its entry. `node/lost_history_pays_twice` tests records without an entry; the expiry itself is by reading. |
| payouts | Payments and older settings 4 | a conflict hides why a withdrawal's other part was refused | not tried | By reading, the status 3 is right, and the message lacks the second cause. |
| payouts | record lead 2 | a peer claims a payment on chain and fails it off chain | fixed | Reproduced with and without an approval: 100,000 sat paid for 50,000. Cases `node/claimed_payment_is_sent_again` and `node/claimed_approved_payment_is_sent_again`. |
| payouts | M13 | a hash is paid again after a failover or a lost directory | open | Fixed for the last 8,192 parts, at any age: `node/lost_history_pays_twice`. An older hash is still paid again by a host that never saw its record, because a state is bounded: `every_paid_part_keeps_its_record` is expected to fail. An unbounded store on the voters was not tried. |
| payouts | A17 (payments) | a restored directory pays a hash again | open | As M13; a starting node imports the voters' paid parts. The invoices, the console and the fee budget of A17 were not tried here. |
| payouts | M37 | a clock that steps back reuses a ticket | fixed | `process_with_an_earlier_clock_reuses_no_ticket`. A collision now needs start times that match to some microseconds. |
| payouts | operator lead 3 | a repeated withdrawal or `pay` exits with 1 | fixed | `one_approval_pays_an_amount_from_2106_outputs_once` (earlier fix), and `hash_is_paid_once_under_the_daily_limit`. |
| payouts | A30 | a part on a closed channel needs a new approval | not tried | It still does, as documented, with exit status 1 and a message that says so. The retry works: `node/approved_retry_after_close`. Releasing the part would give the node a new power over an approval. |
| payouts | unknown approved part | it blocks its hash for good | fixed | A part that another host paid now gives 0 and its preimage: `hash_is_paid_once_under_the_daily_limit`, `new_approval_does_not_replace_one_whose_part_has_an_unknown_outcome`. One with neither a preimage nor a certified failure still blocks its hash, with 3, on purpose: in `node/claimed_approved_payment_is_sent_again` an override would pay twice. |
| payouts | The core 3 | the 1,025th approved payment is refused | fixed | `full_table_drops_the_paid_approval_that_expires_first`, a unit test. The new approval must expire after the dropped one. |
| payouts | node lead (payments.rs:272) | a new approval is ignored | fixed | Earlier fix; `operator/new_payment_approval_is_ignored` passes. |
| payouts | node lead (resolver.rs:625) | a 400 sat payment with an abandoned output stays in flight | refuted | By reading, 3 is right: the peer can claim until the output is spent, so a failure could pay twice. docs/node.md says so. |
| payouts | README 11 | an evicted withdrawal is reported as failed | fixed | `operator/evicted_withdrawal_reported_as_failed`. |
| payouts | README 17 | a withdrawal cannot use devices that dial out | fixed | `operator/withdrawal_ignores_dialing_devices`. A paused node or a running gateway still holds their address. |
| payouts | README 18 | a withdrawal double-spends an evicted funding | fixed | `onchain/withdrawal_double_spends_evicted_funding`. |
| payouts | operator lead 8 | `wallet withdraw` hangs on a paused node | fixed | `withdrawal_does_not_wait_for_a_paused_node`. |
| payouts | gateway lead 6 | a conflicting part gives OK with an empty txid | fixed | Earlier fix in the shared `withdraw`; `operator/withdrawal_reports_unpaid_part_as_done` and `gateway/equal_withdrawals_paid_once` pass. UNAVAILABLE is right until the conflict is final. |
| payouts | Claims and payouts 2 | a refused funding's lease blocks a withdrawal's bump | fixed | Reproduced: `onchain/funding_blocks_withdrawal_bump`. |
| payouts | Claims and payouts 3 | a conflict gives 1 although an evicted part can confirm | fixed | Earlier fix; `operator/conflicting_withdrawal_stays_pending` and `operator/unconfirmed_conflict_pays_withdrawal_twice` pass. |
| payouts | Closes and fundings 1 | `wallet withdraw` ignores a gateway's reservations | fixed | It reads them from the voters. `gateway/restart_releases_funding_inputs` tests the write, and `onchain/withdrawal_double_spends_evicted_funding` the read. |
| payouts | Closes and fundings 2 | `wallet outputs` and a proposal treat reserved inputs as free | not tried | They read only the ledger. Such a withdrawal now exits with 3, and spends nothing of the funding: `onchain/lost_log_forgets_funding`. |
| payouts | Closes and fundings 3 | `SignFunding` ignores reservations | fixed | `gateway/sign_funding_ignores_reservation`. It still reserves nothing, because its caller may never broadcast; the proto says so. |
| payouts | Closes and fundings 4 | a reorganization leaves a gateway's inputs free | fixed | By reading: the reservations are derived again at each height, and before `ListOutputs` and `Withdraw`, by the code that `gateway/restart_releases_funding_inputs` tests. No reorganization was run. |
| payouts | Receipts, fee inputs and amendments (9178359) | a pending withdrawal of 5aad9f0 counts as a funding | not tried | It concerns which wallet transaction an urgent claim may replace, only while a withdrawal from before the upgrade is unconfirmed. |
| payouts | onchain lead 3 | a bump leases the change of an evicted child funding | fixed | Earlier fix: a funding spends only confirmed outputs (`onchain/evicted_funding_chain`). Chained plans of format 4 were not run. |
| payouts | onchain lead 4 | a watchtower's fee double-spends an evicted funding | open | Reproduced with an empty reserve; no funds are lost. `onchain/watchtower_double_spends_evicted_funding` is expected to fail. No fix was attempted. |
| payouts | README, suspected | a restarted gateway or a standby double-spends an evicted funding | fixed | Both reproduced: `gateway/restart_releases_funding_inputs`, `onchain/lost_log_forgets_funding`. |
| payouts | A29 (first part) | a funding that only the old node has | fixed | `onchain/lost_log_forgets_funding`. The simulation's relaxed check is deleted. |
| payouts | The core 5 | a funding never confirms after the loss of `data/client` | fixed | `onchain/lost_log_forgets_funding`. Watchtowers alone still bump no funding; the lead's mutual closes were not tried here. |
| payouts | table_move_repeats_payment | a hash is paid twice after a move of the allowance table | fixed | The records stay on slot 0: `operator/table_move_repeats_payment`. |
| payouts | refusal_releases_unspent_funding_inputs | an unconfirmed input ends a funding's reservation | fixed | `gateway/refusal_releases_unspent_funding_inputs`. An input that is still unconfirmed 144 blocks after the opening ends it; the proto says so. |
| rotation | M15 | seals omit peer secrets, preimages, receipts and fee locks | fixed | `voter_without_the_peer_secrets_seals_only_after_it_has_copied_them`, `replacement_has_the_preimages_and_fee_locks_of_every_continuing_voter`. Receipts take the same path, without a test. |
| rotation | M5, with 3K-2 voters or more | a split vote leaves all sealed | fixed | `rotation::split_votes` (on the earlier programs, six and five voters stayed sealed), and the model `rotation_votes` with K-1 failed or lying voters. |
| rotation | M5, with fewer voters | the same | open | Agreement despite K-1 liars is impossible there. Letting sealed voters close was rejected by reasoning, because it breaks S19. Expected failure, in the model: `permanent_failure_of_one_voter_leaves_no_voter_sealed_without_witnesses`. |
| rotation | README 16, first | an opening step on fewer than K voters | fixed | `opening_step_on_fewer_than_k_voters_does_not_block_a_rotation`. |
| rotation | README 16, second | a hostile node's step on a ready, unfunded channel | open | Nothing was built; `first_update_blocks_rotation.md` has three options. Expected failure: `step_on_a_ready_channel_without_funding_does_not_block_a_rotation`. |
| rotation | Suspicion | without witnesses, a table's step blocks a rotation | fixed | Reproduced on the earlier programs. `device_that_is_lost_during_a_table_step_is_replaced_without_witnesses`, `hidden_table_step_neither_blocks_a_rotation_nor_counts_after_it`. Neither has a step with attached checks or an approval. |
| rotation | M27 | free disk blocks keep a void step's terms | no fix is possible | By reading: a process cannot erase what flash or a copy-on-write file system keeps, and those keep the old `keys.bin` too, which gives every term. Overwriting the store's freed blocks would help on other disks, and was not tried. |
| rotation | M35 | a slow relay extends the pause | fixed | `files_that_arrive_one_at_a_time_do_not_extend_the_pause`, a unit test. |
| rotation | M8 | the error omits the deletion of `node.drain` | fixed | Earlier. Every such error now names the deletion, by reading; `partly_sealed_remedy_fails.py` follows the errors. |
| rotation | M26 | K old identity seeds forge approvals and certificates | no fix is possible | By reading: they are beyond the threat model, and K old key files hold the wallet key and every carried secret. Earlier fixes ended the forgery of approvals (`rotated_out_key_approves.py`) and of step certificates on slots reserved since the last rotation (`hidden_reservation_neither_blocks_a_rotation_nor_counts_after_it`). |
| rotation | M7 | peers time out during the pause | refuted as a loss, with 6 channels | One run on the real programs: updates were suspended for 70 s, and all peers disconnected after 60 s and reconnected. Every signed forward was fulfilled, 11 unsigned offers were dropped, no channel closed, and all forwarded again. 2,000 channels were not run, and the pause is no shorter. |
| rotation | rotation lead 1 | a killed `switch` makes the voter exit | fixed | Earlier: `paused_voter_finishes_the_installation_of_a_killed_switch`. |
| rotation | rotation lead 2 | wrong advice for a ballot | fixed | Earlier, by reading: `convert_seal_error` names the abort. No test checks the text. |
| rotation | rotation lead 3 | misleading log after a stopped drain | fixed | It now says that the command ended without installing the manifest. No test checks the text. |
| rotation | rotation lead 4 | a step or ballot on an unfunded slot | fixed, except for README 16's second part | `opening_blocks_rotation.py`, and the tests of README 16. |
| rotation | rotation lead 5 | a differing `--replace` shows only in the pause | not tried | By reading: the error names `--replace`, and comes before any voter seals. It costs one failed pause. |
| rotation | rotation lead 6 | a killed `setup init --relay` cannot be repeated | fixed | Earlier: `killed_init_cannot_be_repeated.py`. |
| rotation | rotation lead 7 | a repeated `abort` fails on a replacement | fixed | Earlier: `withheld_signature_cannot_split_the_devices_between_the_rosters` repeats it. |
| rotation | rotation lead 8 | a repeated `drain --wait` restarts the node | fixed | Earlier, by reading: it requests no pause once the manifest exists. `repeated_drain_fails.py` has that path. |
| rotation | rotation lead 9 | a drain in a fenced node's directory | fixed | Reproduced. `drain_in_the_directory_of_a_replaced_node_does_not_fence_the_active_one`. |
| rotation | rotation lead 10 | `join` keeps an edited address | no fix is possible | By reading: the edit can be a tunnel that is still right, and no file tells that from a moved host. Step 6 now says to check such entries. |
| rotation | rotation lead 11 | a stolen key completes a proposal | fixed | Earlier: `rotated_out_key_approves.py`. |
| rotation | operator lead 7 | `setup init` killed before the store | fixed | Earlier: `killed_init_cannot_be_repeated.py`. |
| rotation | The gateway and rotation, last | a repeated `setup init` ignores other options | fixed | `repeated_initialization_refuses_other_options`, also for `setup enroll`. |
| rotation | The operator's tools 7 | `setup keygen` exits with 0 while it waits | fixed | It and the rotation's commands exit with 3. `encrypted_device_is_set_up_verified_backed_up_and_restored`, and `run_round` in every rotation test. |
| rotation | Own keys and limits 1 | "approve the same file again" for a recorded amendment | fixed | `console_gives_a_replacement_the_last_amendment_of_the_old_roster`. |
| rotation | Own keys and limits 3 | offer statements of any roster | refuted | By reading: signatures of two rosters never count together, so it takes K keys of one roster, which is beyond the threat model. |
| rotation | Own keys and limits 4 | a hold under an unrecorded amendment of an earlier roster | fixed | `ballot_accepts_an_amendment_of_an_earlier_roster_only_if_it_is_recorded`. By reading, `status` shows only a version that K voters report. |
| receipts | README 4 | a released receipt outlives a part | fixed | `node/released_receipt_outlives_part`. The preimage is disclosed only once a peer or a claim needs it, and never after the timeout. |
| receipts | README 4, remainder | an outage right after the first disclosure | no fix is possible | Some message is the first with the plain preimage, and every coordinator can stop after it until a part expires. The other parts are then claimed, because the payer may have the preimage. |
| receipts | README 5 | a voter leaks the preimage of a cancelled payment | fixed | `no_voter_learns_an_undisclosed_preimage`, `node/voter_leaks_unpaid_preimage`. |
| receipts | README 6 | a watchtower's read races with a cancellation | fixed | Cancellations no longer exist. `reader_completes_a_disclosure_that_reached_one_voter_for_one_part`, `watchtower_cannot_read_a_receipt_that_is_only_accepted`. |
| receipts | README 7 | a recovery uses a minority's release | fixed | `node/recovery_reveals_timed_out_receipt`, with `node/recovery_ignores_released_receipt` for the converse. K devices cannot see a claim that was broadcast and lost its race; if one also missed the record, the other parts return to the payer. |
| receipts | README 8 | late preimage at a watchtower | fixed | `watchtower_counts_the_stake_of_a_payment_that_was_received_during_an_outage`, `watchtower_counts_the_stake_of_a_forward_that_was_claimed_on_the_ledger_during_an_outage`. By reading, a preimage that only a state has still does not count if the node died within 10 s of learning it, unless its outgoing channel is open. |
| receipts | Invoices and statements 1 | a gateway's node is lost between two `RecordPreimage` calls | fixed | `record_preimage_for_all_parts` and `record_fulfillment_for_all_parts` in `interop/`. The gateway keeps the set of parts in memory, from `RequestAllowance` to the first of those calls. |
| receipts | README, suspected | K wiped, replaced or unreachable voters hide a receipt | fixed | `receipt_survives_restarts_and_rolling_wipes_and_two_lying_voters_cannot_alter_it`, `fulfilled_part_proves_the_disclosure_of_a_timed_out_receipt`. By reading, a replacement starts like a wiped voter, and K unreachable voters leave no quorum for the node's read. |
| receipts | record lead 5, storage lead 3 | restart reports omit preimages | fixed | `operator/rolling_wipes_lose_preimage`, `preimage_survives_rolling_wipes_without_a_reader`. |
| receipts | A3 | a removed part counts as settled | fixed | An earlier fix: `node/partial_invoice_after_switch_back`, rerun. |
| receipts | A4, M14, leads lead 3 | the node's disk is lost between two parts' records | fixed | `preimage_recorded_for_one_part_fulfills_all_parts`, `node/receipt_missed_after_lost_disk`. |
| receipts | M24 | a hostile node diverts payments to its invoices | no fix is possible | Whoever hands out invoices can name another recipient, and no signer sees that payment. Preimages made by the devices would not change that. |
| receipts | M39 | two identical incoming HTLCs are both claimed | fixed | `watchtower_claims_only_the_accepted_one_of_two_identical_outputs`. A record of format 3 stores no HTLC id, so nothing can narrow it. |
| receipts | leads lead 1 | `RequestAllowance` passes after `ForceClose` | fixed | Earlier fixes, rerun: `revocable_htlc_is_no_payment_part`, `allowance_for_a_received_payment_needs_a_funded_reserve`. |
| receipts | leads lead 2 | the fail-back of an absent forward waits for an identical output | open | Reproduced: `route_of_a_forward_that_our_commitment_lacks_is_removed_at_depth`, expected to fail. No fix was built: leaving out unacknowledged HTLCs is unsafe under a ballot's version, by reading. The incoming channel can close; no HTLC is lost. |
| receipts | leads lead 4 | a minority's record reaches a watchtower after the parts failed | fixed | As README 6; also `node/partial_invoice_after_partition` and `preimage_of_a_timed_out_receipt_needs_k_timely_records`. |
| receipts | leads lead 5 | a lost voter gives a replaced key points and nonces | refuted | By reading: it does, but they are public values. It neither votes nor signs for that key before its reports, which bring the amendment. |
| receipts | Invoices and statements 2 | a release while both peers are offline | fixed | README 4. |
| receipts | Invoices and statements 3 | no ownership step in `Shutdown` | fixed | An earlier fix, by reading and without a test: `take_ownership` is due for any unrouted HTLC. |
| receipts | Invoices and statements 4 | a standby leaves a paid invoice open | fixed | An earlier fix, by reading and without a test: `restore_receipts` marks an open invoice as settling, and stores the receipt. |
| receipts | Invoices and statements 5 | one refused HTLC drops valid ones at the probe limit | fixed | `node/probe_limit_drops_valid_forward`. |
| receipts | Clients and connectors 5 | a watchtower keeps a preimage only in memory | fixed | `watchtower_gives_the_voters_a_preimage_that_a_close_reveals`, with a confirmed claim. One in the mempool raises the same event. |
| receipts | Clients and connectors 8 | a stale verdict on the watchtowers settles invoices | refuted | By reading: the verdict is kept only without a height from K voters, and `accept_payment_part` then returns `Missing::Ledger` before it consults the verdict. |
| receipts | e013e54 | two cancellations and one release count as released | fixed | Cancellations and assumed releases no longer exist: `recovery_is_told_which_receipts_have_fewer_than_k_records`, and README 7. |
| recovery | README 9, A15 | disjoint recoveries share a nonce | fixed; a limit until the first step after an upgrade | A new roster with N ≥ 2K forbids merged steps: `new_cluster_with_two_disjoint_sets_of_k_devices_has_no_merged_steps`, `disjoint_recoveries_sign_at_most_one_version`. In an upgraded cluster that would strand a pending merged step (by reading); `disjoint_recoveries_before_the_first_step_after_an_upgrade_sign_at_most_one_version` is expected to fail. |
| recovery | A15, second part | a close under format 2's smaller quorum is unknown to K devices | not tried | |
| recovery | A16 | a plan binds devices before its approval | fixed | Earlier; `only_a_console_binds_its_device_to_a_version` passes, and covers the hostile tool. An unapproved plan binds nothing, so `--source` can replace it (by reading). |
| recovery | README 14 | a second set refuses the approved version | fixed in part; open | `second_recovery_signs_a_bound_version_whose_sibling_is_certified`, `second_recovery_binds_a_version_that_has_confirmed`. A lock or a later vote on the sibling still blocks an unconfirmed version: `second_recovery_binds_an_unconfirmed_version_despite_a_close_vote` is expected to fail. So do two consoles' approvals of different versions (by reading). |
| recovery | M28 | K pruning devices cannot punish | fixed | `one_of_any_k_devices_keeps_the_whole_history`. Pages that were pruned earlier need the upgrade step. |
| recovery | repeated_sweep_ends_before_depth | exit at one confirmation | fixed | The case of that name. |
| recovery | recovery_wait_omits_unconfirmed_opening | hidden unfunded opening | fixed | The case of that name. |
| recovery | operator2 lead 4 | intact devices search 1,000,000 slots | fixed | `running_sweep_blames_honest_devices`, without `--slot-count`. |
| recovery | operator2 lead 7 | a swept uncertified channel counts as unfunded | fixed | A new assertion in `recovery_misses_uncertified_channel`. It needs `txindex`. |
| recovery | The operator's tools 1 | `sweep` abandons channels above the feerate cap | fixed | The case `sweep_abandons_channel_above_feerate_cap`. |
| recovery | The operator's tools 2 | "cannot store the ledger index" | fixed | `concurrent_stores_of_a_new_index_all_succeed`. Two commands in one directory can still give the warning. |
| recovery | The operator's tools 3 | the audit finds both with two frozen colluders | no fix is possible | By reading; that run was not traced. Three other voters' votes on a merged step and two colluders unlock its secret. K devices that never saw the step cannot tell this from a plain loss, in which P7 makes them sign. |
| recovery | The operator's tools 8 | `audit` drops a duplicate directory | fixed | `the_audit_reads_running_and_stopped_voters_and_fails_on_a_released_secret`. |
| recovery | Recovery and slow links 4 | `read_pending_holds` has no deadline | fixed | `endless_pages_of_a_source_voter_time_out`. |
| recovery | Recovery and slow links 5 | silent devices count for the feerate | fixed | `device_feerate_omits_a_silent_device`. The stale `diverged_at` was not tried: by reading, it only skips a 5 s delay, so a claim pays the devices' last cap. |
| recovery | Recovery and slow links 6 | an unfunded opening needs `scantxoutset` | refuted | By reading: true, but no fault. Without `txindex`, only that scan tells an unfunded channel from a closed one, and the wallet needs the same call. |
| recovery | Recovery and slow links 7 | cases bypass the default key search | fixed | Four cases now run without `--slot-count`. `upgrade_hides_lost_state` keeps it: its empty devices must search all slots, which takes minutes, and that was not run to its end. |
| recovery | operator lead 4 | payout above the feerate cap | fixed | Earlier; `recovery_payout_above_feerate_cap` passes. |
| recovery | operator lead 5 | a frozen device missed an amendment | fixed | Earlier; `recovery_ignores_missed_amendment` passes. |
| recovery | operator lead 6 | an old `NotWorthFee` counts during a pass | fixed, without a test | By reading: that result no longer counts while a pass is due or running. The race was not reproduced. |
| recovery | operator lead 9 | a penalty needs one voter with all HTLC records | fixed | Earlier; `penalty_with_split_history` passes. |
| recovery | operator lead 11 | four areas that were not run | not tried | Only `audit` on a real violation was run (`the_audit_reads_running_and_stopped_voters_and_fails_on_a_released_secret`). |
| recovery | storage lead 1 | the scrubber repairs one page a pass | fixed | `scrubber_finds_every_damaged_page_of_a_slot`. |
| recovery | storage lead 2 | a missing `WATERMARK` hides a lost journal | fixed | `missing_or_empty_watermark_does_not_hide_a_lost_commit`. |
| recovery | storage lead 4 | an entry that all lack blocks earlier copies | no fix is possible | By reading: only the hash chain authenticates a copy, and that entry breaks it. It takes the loss of one entry on every voter; those with earlier entries keep and serve them. |
| recovery | A11 | a wiped voter catches up from colluders and lagging voters | no fix is possible | By reading: K-1 colluders and a lost disk are K faults. Excluding it takes five of six reports, which breaks S13's four, and the start of a wiped voter while two others are down. |
| recovery | A33 | the audit misses a hidden certificate's conflict | open | The log does not name a merged step, and judging by watermarks would blame honest devices (by reading); a new log entry was not built. `signature_after_a_quorum_of_merged_votes_is_reported_without_their_certificate` is expected to fail. |
| recovery | README, suspected | `--colluders all` takes a forged dispute for a real one | no fix is possible from stored data | By reading: states keep no evidence, so both look alike. Voters verify the evidence before they vote, so a certified forgery takes K faulty ones. Storing the evidence was not tried. |
| ledger | Issue 30, onchain lead 9 | one fee estimate for all targets | fixed | `the_estimate_falls_with_its_target_and_follows_a_lasting_rise`. No loss appeared. 14 process tests that need the next block for a transaction without a near deadline now set a flat estimate. A slow close can delay an urgent one by one block (`slow_close_without_a_deadline_delays_a_forwards_claim_by_one_block`). |
| ledger | A5 | one unpunished breach of 2,000 | fixed | `onchain/revocation_after_confirmation` shows the symptom with the earlier fix removed (399,885 sat), and passes with it (999,770). The original run's records are gone, so this confirms the mechanism and not that run. |
| ledger | A7 | no fee input while `scantxoutset` fails | fixed | `watchtower_without_an_index_claims_a_forward_while_the_wallet_scan_fails`. Voters name the reserve's outputs, and `gettxout` verifies them. Old wallet outputs still wait for the scan. |
| ledger | A8 | failing or hanging mempool calls | fixed | `pinned_preimage_is_read_while_the_spender_call_fails`, `rejected_claim_escalates_while_the_conflicts_fee_is_unreadable`, `hanging_mempool_and_fee_calls_delay_only_their_first_caller`. If `getrawtransaction` fails, no preimage can be read from the mempool. The seeds still combine no pin with failing calls. |
| ledger | A10 | K views lack a claim for a contest delay | open | Reproduced: `claimed_forward_is_not_failed_back_by_voters_that_lag_a_contest_delay`. The threat model excludes it. No fix was built; `check_unclaimed` could answer "not yet" on a tip older than 12 hours. |
| ledger | A14 | never run against a real bitcoind | not tried | None is available. |
| ledger | A26 | a peer's old outpoint causes a long search | open | No fix was built: slots can share an outpoint, so the stored index would need each one's script. It costs only reads. `foreign_funding_outpoint_causes_no_long_search`. |
| ledger | A27 | close at a deadline while the settling step is in flight | no fix is possible | By reading. A settlement is final only with the peer's revocation, which the peer can withhold. Any wait beyond O6's heights has the same race at its own end. |
| ledger | A32 | another signet | fixed | `ledger_on_a_custom_signet_is_refused`. It relies on `signet_challenge` in `getblockchaininfo`, as in Core's functional tests. |
| ledger | A37 | weakened `failed_calls_block_no_penalty` | fixed | It mines no block again. Its conflict depends on a race, so `hidden_conflict_delays_no_other_penalty_of_its_batch` shows the fix. |
| ledger | M12 | pins | no fix is possible | Only a replacement evicts the peer's version 2 spend, and that can pay more than our cap of half the HTLC. `forward_is_claimed_despite_a_pin_by_the_senders_timeout` is expected to fail. The swap of the peer's large commitment for ours was not tried. |
| ledger | M42 | a rescan never reports | fixed | `searches_end_while_blocks_arrive_faster_than_sequential_reads`. Both tests are restored. |
| ledger | onchain lead 2 | a rejected `ForgetPreimage` defers fail-backs | fixed | `rejected_cleanup_delays_no_failure_of_a_forward`, a unit test. |
| ledger | onchain lead 5 | one failed estimate replaces claims | fixed | `failed_estimate_replaces_no_sweep_until_it_has_lasted_a_block`. |
| ledger | onchain lead 6 | a bitcoind that restarts behind has our commitment signed | refuted | By reading; it happens, but loses nothing. `check_force_close` spares a mutual close. Otherwise it is our unrevoked commitment of a channel that takes no more updates, as a real reorganization requires. |
| ledger | onchain lead 7 | the peer's timeout is not replaced | fixed | `preimage_claim_replaces_the_peers_timeout_before_the_next_block`. |
| ledger | onchain lead 8 | reordered `gettxspendingprevout` | fixed | Earlier, in the one function that all callers use: `onchain/spender_index_order`. |
| ledger | record lead 1 | `channel close --force` exits with 3 after another broadcast | fixed | `force_close_succeeds_if_the_mempool_has_the_commitment_after_a_failed_broadcast`. Other delays still give 3 before the timeout; "got a closed channel" was not tried. |
| ledger | record lead 3 | a missing spend counts as unspent | refuted | By reading. The gateway sets `is_ledger_stale`, the spend rule uses `is_known_spent`, and the node waits for the outpoint's history. |
| ledger | record lead 6 | a payment in flight on a settled breach | fixed | Earlier: `record/settled_breach_after_restart`, for a forward. By reading, `report_offered_htlcs` sends the same event for a payment. |
| ledger | keys lead 1 | stale `ballot_versions` | fixed | Earlier: `list_local_versions` ignores revoked ones (by reading); `mirrored_commitment_is_swept_punished_and_reported_by_the_audit`. |
| ledger | keys lead 2 | a recovery misidentifies a mirrored commitment | fixed | Earlier, with the same test. By reading, the recovery takes its result from the same resolver. |
| ledger | keys lead 3 | mirroring with swapped balances | fixed | Earlier: `open_channel_with_copied_keys_gets_no_signature_and_no_secret`. By reading, the rule compares only keys. |
| ledger | keys lead 4 | two slots sign as the closee | fixed | Earlier: `open_channel_between_two_slots_closes_only_into_the_wallet`, `one_common_honest_voter_refuses_the_second_end`. |
| ledger | keys lead 5 | mirroring with keyed anchors or HTLCs | fixed | Earlier: `open_with_a_key_of_the_same_slot_is_refused`; by reading, the rule ignores the format. HTLC outputs of a commitment that was mirrored before the upgrade were not tried. |
| ledger | Clients lead 1 | hanging `estimatesmartfee` stalls passes | fixed | `hanging_mempool_and_fee_calls_delay_only_their_first_caller`, on the RPC client. The first call still takes 30 s. |
| ledger | Clients lead 3 | a lost relay is never repeated | fixed | `onchain/lost_relay_is_never_repeated`, for a sweep. The repetition of fundings has no test. |
| ledger | Clients lead 4 | `is_history_known` for an unwatched outpoint | refuted | By reading: it has since been changed to require a watched outpoint, so `check_unclaimed` answers "not yet". |
| ledger | Clients lead 6 | a lost reply refunds the fee budget | fixed | `broadcast_whose_result_is_lost_counts_toward_the_daily_limit`. |
| ledger | Clients lead 7 | fresh for 60 s in initial download | fixed | `view_is_stale_at_once_if_the_ledger_restarts_outdated`. |
| ledger | README suspicion | a forward from a channel that a watchtower is closing | refuted | It is signed, but nothing is lost: the commitment has the irrevocable HTLC. `forward_that_is_signed_after_the_incoming_channels_close_is_claimed`. |
| steps | README 12 | lagging voters stall a new forward | fixed | `lagging_voter_stalls_forwards` and `stale_voters_block_confirmation`, which also requires `stale_voters` in `status`. A forward that was routed before the lag showed still waits for the views. |
| steps | README, suspected | a fail-back needs a block that the voters lack | fixed | `fail_back_is_not_proposed_before_the_voters_have_its_block`, with the client and real voter state machines; not run as processes. |
| steps | Recovery and slow links 2 | `status` hides three stale voters | fixed | Earlier: `stale_voters_block_channel` prints the problem `stale_voters`. A small lag below a fee lock is shown now, and `stale_voters_block_confirmation` asserts it. |
| steps | 576953a lead | `RequestAllowance` holds the slot's lock | fixed | `unconfirmed_allowance_blocks_slot`. |
| steps | M29, A19 | an invalid step closes its channel | open | Fixed without a decision and with fewer than K votes: `refused_fail_back_is_withdrawn_each_time`. With K voters that have voted or are silent, a hidden certificate may exist, so no fix keeps P1. With a decision: `refused_fail_back_with_a_decision_is_withdrawn`; a promise never to vote was not tried. |
| steps | amendments | an outdated step with one vote, without witnesses | fixed | `outdated_step_with_one_vote_is_withdrawn_without_witnesses`; in the model `promise_quorum_with_fewer_witnesses` and `smaller_promise_quorum`. |
| steps | M16 | forwards queued for a locked channel | fixed | Reproduced for a route above our balance, which never failed back: `forward_queued_for_locked_channel`. Other routes still wait for the close; by reading, a watchtower pays for it by the route's expiry. |
| steps | M34, first part | steps of closed channels above the memory budget | fixed | `get_channel_hangs_above_memory_budget`. |
| steps | M34, rest | opening steps hold permits; a starting voter exceeds its budget | not tried | By reading, both still hold. A starting voter may have voted for any reported step, so it cannot skip one. |
| steps | A25 | a hostile node stalls the table, or leaves large steps | no fix is possible | By reading, for the stall: a hostile node can stop forwards by proposing nothing, and `amendment_moves_the_table_off_a_stalled_slot` covers the remedy. The slower closes were not tried. |
| steps | M30, A18 | a wrong term from a group's only reporter | open | Fixed for a device in any dispute: `wrong_point_during_outage_fails_channel`. An undisputed lie looks like K-1 crashes, in which P8 requires updates: `undisputed_wrong_term_is_not_used_during_an_outage_of_its_group`. |
| steps | A21, open channels | a route that only an unreachable voter holds | fixed | Earlier, by reading: the gateway takes ownership too (`uncertified_offer_closes_channel`). For the node, `pending_route_of_a_voter_that_returns_after_its_expiry_closes_no_channel` passes. |
| steps | A21, closing channels | the same, if the incoming channel closes | not tried | `successor_cancels_the_ticket_of_a_closing_channels_pending_route` passes, for a voter that returns in time. By reading, one that returns after the expiry is not covered, nor is the gateway. |
| steps | A28 | a replaced key's step from one liar | no fix is possible | By reading: the node takes it only if an update quorum of empty promises is 500 ms late. That looks like one honest voter's lock with K-1 voters silent, in which P8 requires finishing the step. |
| steps | A29, second part | a force close that reached no voter is lost with the disk | no fix is possible | By reading: only the lost disk has the request, and the command has not reported it as done. |
| steps | A31 | earlier formats' oversized steps, split votes and commitments without outputs | not tried | `split_vote_without_a_proposal_refuses_the_step` shows that such a channel closes. By reading, with K voters on each side either step may be certified in secret, so that case has no fix. |
| steps | M32 | format 3's table step on two voters, with a third down | no fix is possible | By reading: two votes may be liars', and with the third voter the step may be certified in secret. `allowance_table_continues_however_many_voters_have_a_pending_update_of_format_3` shows that it ends at that voter's return. |
| steps | A23 | patient peers take all allowances | not tried | By reading, it still holds. This is channel jamming: a held HTLC looks like an honest slow one, and a remedy would be a new feature. |
| steps | new | a withdrawn step aborts its channel | fixed | `withdrawn_step_aborts_channel`. |
| steps | new | a withdrawn step takes effect | fixed | `withdrawn_step_takes_effect`. |
| steps | new | a restart loses an overtaken step's votes | not tried | Reproduced; `restart_loses_earlier_votes` is expected to fail. It is a regression, and needs a durable mark on locks that the voter checked itself. |
| tests | Tests 1 | step count of the allowance table | fixed | `concurrent_forwards_share_the_steps_of_the_allowance_table` allows 6 steps for 30 concurrent forwards; without batching it counts 61. Sequential forwards take 4 steps each, because windows were removed. |
| tests | Tests 2 | a window's early release and amount | fixed | `window_of_format_4_is_not_released_with_an_unused_id_or_a_live_htlc`, `window_of_format_4_backs_no_new_forward_and_shares_only_its_amount`. Not run with an injected defect. |
| tests | Tests 3 | decoys without shares | fixed | The old tests require an untouched reserve. In `unsigned_forwards_that_spend_their_shares_leave_that_of_an_earlier_forward`, seven decoys spend over 3,000,000 sat. Not run with an injected defect. |
| tests | Tests 4 | `forward_twice` mutations remove two rules | fixed | All five attacks with two mutations also run with only the second, and are stopped without a loss. |
| tests | Tests 5 | `no_approval_order` expects a stall | fixed | `no_approval_order_pays_a_replaced_plan` shows the theft of 19,999,500 sat. |
| tests | Tests 6 | `drain_ignores_timeout` | fixed | It has 10 and 90 s again, and passed twice on a loaded machine. |
| tests | Tests 7 | `killed_init` | fixed | `killed_init_without_store` runs by default, without strace, and fails on 5aad9f0. |
| tests | Tests 8 | `node_without_estimate_cannot_claim` | fixed | The penalty must confirm in the block after the breach, with up to 45 s before that block. It fails on 5aad9f0. The finder's script was not found. |
| tests | Tests 9 | `RevokedShare` exemption | fixed | By reading, it is right: the finding is new, and a wiped device counts toward K-1. All such exemptions now start only when the disk is damaged or replaced; 4,000 seeds had no such finding. |
| tests | Tests 10 | console test accepts two errors | fixed | `an_amendment_is_shown_as_a_diff_and_reaches_a_voter_that_missed_the_last` requires status 3 and the pending text. |
| tests | Tests 11 | pinned seeds of 23af36c3 | fixed | `logged_revocation_from_before_a_rotation_closes_no_channel` is a directed run. With `unchecked_logged_step` it shows the original close. Seeds 13528, 18923, 51339 and 91262 are still pinned, and unchecked. |
| tests | M41 | fee bound | fixed | An HTLC is at stake only near its deadline, or in a run with failing ledger calls. `missed_blocks_far_from_the_deadline_raise_no_fee` catches `early_escalation`. |
| tests | M41 | penalty and fail-back checks | refuted | By reading, the old checks were wrong. No penalty is promised for a secret that no quorum stored, and the balance check still applies. A forward in the peer's commitment can be claimed, so it must not fail back early. |
| tests | A9, second part | small forwards and a fee rise | no fix is possible | `small_forwards_before_a_fee_rise_lose_at_most_the_dust_exposure` (expected to fail) loses 112,000 sat against 25,000. The rise can follow the admission, and each claim then costs more than its HTLC. A bound at the feerate cap would refuse all forwards from 25,000 to 281,000 sat. |
| tests | M45 | 8 s after a repair | not tried | Not repeated with 600 channels. With 2 channels, real processes forwarded 0.6 to 0.8 s after each of six restarts of all voters. Nothing justifies 8 s; the next check should use 5 s. The three slow arrivals were not examined. |
| tests | M45 | a pending close is lost | refuted | `pending_closes_that_no_voter_has_seen_happen_after_a_crash_of_the_node` (a kill, not a power loss). By reading, the six missing closes never reached a node, and status 3 promises only that a command can still take effect. |
| tests | A39 | mutants wait 6 s | fixed | By reading: `wait_for_watchtower` waits for reported passes in every run, and a timeout panics without the text of a loss. |
| tests | M44 | avoided interleavings | fixed | `forward_is_claimed_on_a_peer_commitment_that_replaces_ours_even_without_a_watchtower`, `htlc_right_after_a_start_*`, `htlc_right_after_a_block_is_forwarded`, `forward_that_a_tightened_limit_overtakes_*`, two `watchtower_pass_*` tests and `opening_step_on_fewer_than_three_voters_*`. None found a fault. |
| tests | M44 | thread pools above 4 | not tried | No test has them. One run with pools of 32 forwarded through six restarts of all voters. |
| tests | M43 | three workarounds | refuted | By reading, for the gateway: the event test mined only while the mempool had a transaction, so a late sweep never reached depth; the erased disk raced with tasks in the test's own process. The broken pipe was not examined. |
| tests | A38 | seeds miss five known losses | not tried | |
| tests | M46 | no recent sweep; no run with the node as only defender | open | A directed run has the node as only defender. Only seeds 0 to 3,999 ran, at 1b12b6c4; seed 3446 paid 18,051 sat against a bound of 17,600, also under the earlier bound. It has no expected-failure test, because a pinned seed would not last. |
| tests | A40 | unexplained benchmark runs | not tried | Not rerun. By reading, 9a4cd0f bounds the final check's waits, and the peers now ping (`half_open_connection_gets_a_ping_and_is_closed`). |
| settings retest | restart_loses_earlier_votes | restart loses earlier votes | fixed | `gateway/restart_loses_earlier_votes` failed before and passes. |
| settings retest | conflicting_settings_remedy_is_refused | consoles refuse the remedy | fixed | `operator/conflicting_settings_remedy_is_refused` follows the printed remedy, which now depends on the versions. |
| settings retest | one_peer_fills_connection_pool | one peer fills the pool | fixed | `node/one_peer_fills_connection_pool` failed before and passes. |
| settings retest | new_channel_peer_is_evicted | a new channel's peer is evicted | fixed | `node/new_channel_peer_is_evicted` failed before and passes. |
| settings retest | error_ignored_after_reorganized_close | `error` is ignored | fixed | `node/error_ignored_after_reorganized_close` failed before and passes. |
| settings retest | settings lead 1 | `earlier_votes` restores older limits | open | Reproduced in process: `one_honest_voter_without_an_amendment_restores_no_older_limit` is expected to fail. No fix was tried. |
| receipts retest | 1 | Watchtower forgets its own disclosure | fixed | `node/watchtower_forgets_own_disclosure` |
| receipts retest | 2 | Node fails a part after fulfilling another | fixed | `node/node_fails_part_after_fulfilling_other` |
| receipts retest | 3 | Undecryptable receipt is ignored | fixed | `node/undecryptable_receipt_is_ignored` |
| receipts retest | 4 | Node discloses but never closes | fixed | `node/node_discloses_but_never_closes` |
| receipts retest | 5 | Disclosure without a quorum | fixed | `node/disclosure_without_quorum` |
| receipts retest | 6 | Gateway restart forgets parts | fixed | `gateway/gateway_restart_forgets_parts`; parts that need no allowance are not restored |
| receipts retest | CI | Close for a timed-out receipt | fixed | Cause by reading: lagging voters' heights. `reader_does_not_disclose_a_timed_out_receipt_to_voters_with_lagging_views` |
| receipts retest | N5 | Release within 19 blocks after a restart | fixed | `unreleased_receipt_within_19_blocks_of_an_expiry_fails_all_parts` |
| receipts retest | lead 1 | Recovery counts a failed part as finished | not tried | |
| receipts retest | lead 2 | Unknown or lagging record height counts as timely | not tried | |
| receipts retest | lead 3 | Receipt refused by the memory budget waits | not tried | |
| receipts retest | lead 4 | No new ciphertext for an added watchtower | not tried | |
| receipts retest | lead 5 | Gateway ignores a failed `record_receipt` | not tried | |
| receipts retest | lead 6 | README and CHANGELOG outdated | not tried | |
| receipts retest | lead 7 | Comment of `fail_claimed_forward` | not tried | |
| payouts retest | payouts 1 | a restart funds an abandoned channel | fixed | `onchain/restart_funds_abandoned_channel` |
| payouts retest | payouts 2 | a standby misses a claim on the ledger | fixed | `operator/standby_misses_onchain_claim`. The variants with slow disks and a restart pass too. A timed-out part now ends as unpaid, and needs a new approval. |
| payouts retest | payouts 3 | a partial payment changes its status | fixed | `operator/partial_payment_changes_status`; both runs exit with 1. |
| payouts retest | payouts 4 | a standby refuses a failed payment | fixed | `operator/standby_refuses_failed_payment`, for the last 1,536 failed parts. |
| payouts retest | payouts 5 | a standby drops a closing channel's funding | fixed | `onchain/standby_drops_closing_funding`, once the step after the broadcast is certified. |
| payouts retest | payouts lead 1 | a first `pay` exits with 3 without a node | no fix is possible | By reading: the command has no state, and another host may have paid. 1 would promise that the payment never takes effect. |
| payouts retest | payouts lead 2 | a part on an unknown channel counts for any peer | refuted | By reading: the registry drops only channels without a commitment. Such a part now counts for no peer; no test covers that. |
| payouts retest | payouts lead 3 | `Withdraw`'s refusal looks like an outage | fixed | `gateway/withdrawal_refusal_lacks_rule`: the trailer names the rule. The code stays UNAVAILABLE, as an earlier transaction can confirm. |
| payouts retest | payouts lead 4 | a hostile node's terms delay withdrawals | not tried | By reading, it holds: the delay ends with a force close, or after 2,016 blocks. It has no test. |
| payouts retest | payouts lead 5 | full tables, reorganized fundings | not tried | Only unit tests fill the tables. |

## Later verdicts

"README n" is the number of a known issue at add46395.

| Area | Entry | Subject | Verdict | Evidence |
|---|---|---|---|---|
| fees | README 1 | a close's fee stops at 117,000 sat | fixed | `onchain/restart_limits_close_fee` and `close_below_an_overstated_estimate_pays_its_cap_by_its_deadline`. The limit depends on no memory and ends for the claim nearest its deadline, which can then block later claims. |
| fees | README 2 | the only output never splits | fixed | `onchain/overstated_estimate_prevents_split`: 10 of 16 unclaimed before, none now. |
| fees | suspected | our capped claim keeps an urgent claim's input | open | Reproduced. Fixed from Core 31 where the urgent claim's stake and source cover the holder's fee, up to about 500,000 sat: `urgent_close_adds_outputs_to_replace_a_fee_above_its_feerate_cap`. Beyond that, `forward_is_claimed_beside_a_capped_close_whose_fee_exceeds_half_of_it` is expected to fail. |
| fees | suspected | first escalation above twice the estimate | fixed | `close_that_paid_below_the_estimate_rises_to_at_most_twice_that`. Seed 3446 was not replayed at 1b12b6c4. |
| fees | README 3 | a filled commitment costs over half | no fix is possible | By reading; nothing was built. Without a balance of ours the forward is the whole stake, and O9, O12 and L2 cap its close at half. Any higher cap loses a smaller forward, and a bound at signing cannot see a later rise. The expected failure stays. |
| fees | README 4 | two probes exceed a dust limit below 2,000 sat | open | By reading, no simple rule: a replacement needs its probe, and a minimum for the limit leaves the same 1,998 sat at stake. `probes_fit_a_dust_limit_below_two_minimal_htlcs` is expected to fail. |
| fees | README 19 | a watchtower spends an evicted funding's input | fixed | `onchain/watchtower_double_spends_evicted_funding`. It still takes that input if no other output suffices. |
| fees | docs | "One case remains", "loses at least half" | fixed | docs/security.md lists four cases and drops that bound. |
| fees | tests | `the_node_forwards_only_what_the_reserve_backs` gained `--max-fee-sat 1000` | fixed | It runs with and without the option. The original bound on the reserve alone cannot hold by default: the payout's unused fee limit, at most 5,000 sat, stays in the wallet. The test bounds that and the total. |
| fees | tests | vacuous pin assertion in `pending_withdrawal` | fixed | It requires that the transfer pays only our accounts, and that the claim replaces it. |
| fees | Second tests: reserve | `status` advises raising `fee_reserve_sat` | fixed | `reserve_below_its_limit_needs_only_a_deposit_and_names_the_minimum_locks`. |
| fixture | record3 lead 1 | memory grows without bound under mixed load | refuted | Heap profiles and separate loads: blocks add nothing, payment records level off after their limit of 8,192, and the rest is capped caches and allocator arenas. No mixed run reached the limits. See memory_grows_under_mixed_load.md. |
| fixture | record3 lead 1, closed channels | a closed channel's memory is never released | not tried | Over 1,500 closes, each kept about 9 KB on a voter, 20 KB on a watchtower and 30 KB on the node. Only `max_slot_count` bounds it. No test shows it. |
| leads | docs/storage.md | an upgrade after a crash needs the old release first | refuted | Four kills of loaded clusters of 5aad9f0: every store opened, the peers accepted all signatures and secrets, and the balances matched. `steps_of_a_killed_voter_of_format_4_give_their_certified_states`. The caveat is deleted. |
| leads | gateway lead 1 | a repeated `ForceClose` returns another transaction | refuted as a loss; not reproduced | Eight closes that raced with an update, four with two paused voters, each gave the same bytes four times. The lead's rate was 3 in 554, so this does not exclude it. By reading, a close moves to the newest commitment if its stored certificate gets too few shares in 2 s; both are unrevoked. |
| leads | gateway lead 2 | calls succeed after `ForceClose` | fixed | Offers: `gateway/offer_is_signed_after_force_close`. `RequestAllowance` was refused already in a run. `ValidateHolderCommitment` still succeeds; the revocation gets `ABORTED`, and the close stayed the same. |
| leads | gateway lead 3 | a ticket gets `htlc_failed` and `htlc_fulfilled` | refuted | By reading, the second event is needed: once the ledger has the preimage, the voters refuse the first one's evidence. docs/gateway.md now says so. |
| leads | gateway lead 4 | `RequestAllowance` returns before the certificate | fixed | Earlier: `gateway/unconfirmed_allowance_blocks_slot` passes. In a run, the voters had the allowance after a kill right after the call. |
| leads | gateway lead 5 | a refused `UpdateChannel` leaves a write-off charged | fixed | By the payouts' work, `gateway/refused_update_charges_write_off`. |
| leads | gateway lead 7 | two brief refusals give `ABORTED` | fixed | `two_brief_refusals_on_one_state_do_not_fail_the_channel`, a unit test; not reproduced on the programs. Two refusals within 60 s still count as one. |
| leads | gateway lead 8 | a cancelled `SetupChannel` keeps its reservation | fixed | `gateway/cancelled_setup_keeps_reservation`. |
| leads | node lead (signing.rs:115) | refused forwards stall at the probe limit | fixed | Earlier: `node/third_probe_stall` and `node/probe_limit_drops_valid_forward` pass. By reading, the dust rule no longer refuses a probe. |
| leads | node lead (preimages.rs:57) | the gateway accepts a payment on a closed channel | refuted | On the programs, `RequestAllowance` got `FAILED_PRECONDITION` after our `ForceClose`, and after one block with the peer's commitment. |
| leads | node lead (channel/mod.rs:283) | a resumption reports no finished HTLC | fixed | Earlier: `node/lost_fail_back` passes. By reading, every resumption goes through the same `set_state`. |
| leads | node lead (closed.rs:21) | one timeout stops a closed channel's steps | fixed | Earlier: `node/lost_fail_back_without_quorum` passes, and `allows_next_step` ignores a timeout. |
| leads | node lead (accounting/mod.rs:102) | the history is wrong after a switch back | fixed | Earlier: `operator/history_wrong_after_switch_back` passes. |
| leads | node lead (blocks.rs:205) | a peer's deposit appears as our sweep | fixed | `node/peer_deposit_is_reported_as_sweep`. A peer's claim that pays our address directly is still a `sweep` with its fee. |
| leads | node lead (forwarding.rs:276) | a forward fails with 0x400f after a lost disk | fixed | `node/lost_log_fails_forward_permanently`. |
| leads | node lead (funding.rs:24) | a funding's change is unusable after a restart | refuted | On the programs, `channel open` exits with 1 with or without a restart, because a funding spends only confirmed outputs. That status is right, and the message names the missing amount. |
| leads | node lead (history.rs:46) | an empty range exits with 1 | fixed | `operator/empty_history_range_exit_status`. |
| leads | A22, M6 | peers time out under lasting overload | refuted as a loss | One run with 1,500 channels, three throttled voters and 25,949 forwards in 150 s. Peers disconnected 2,071 times after 60 s without a reply. Every forward ended within 13 s of the overload's end, no channel closed, and all balances matched. The waits remain: BOLT 2 cannot decline an HTLC, and refusing one takes steps too. |
| leads | M7 | peers time out during a rotation's pause | refuted as a loss | One run with 200 channels and a pause of over 75 s; peers disconnected 120 times after 60 s. All 425 signed forwards were fulfilled, 342 unsigned offers were dropped, and no channel closed. The pause is no shorter. |
| leads | A34 | a refused `SignFunding` leaves its charge | fixed | `gateway/refused_funding_keeps_charge`: that call now returns `UNAVAILABLE`. The charge stays, because no voter can tell that no device has signed. |
| leads | A35 | a repeated `UpdateChannel` is refused after a lost disk | fixed | Earlier: `gateway/update_replay_after_failover` passes. |
| leads | A36, first part | no event retracts a reorganized spend | refuted | By reading: the manual says that a reorganization can undo `output_spent`, events with failure evidence wait for `confirmation_depth`, and `GetChannel` shows the current close. |
| leads | A36, second part | a settled breach's events are lost at a restart | fixed | Earlier: `gateway/breach_events_lost` passes. |
| leads | M34, permits | deferred openings take all step permits | fixed | Reproduced on a gateway with 4,150 openings above the budget. `deferred_step_releases_its_permit_and_continues`; the long run is not in CI. |
| leads | M34, starting voter | reported steps exceed its budget | no fix is possible | By reading. After a rollback it may have voted for any reported step, and only one honest reporter need have it, so skipping one allows a second vote. It takes a hostile node and a lying voter. |
| leads | M36 | a link below 175 kbit/s counts as silent | fixed | `link_of_80_kbit_per_s_is_not_silent_during_a_large_frame`, with real TLS; no cluster ran at that rate. Dropping the peers without a quorum is promise B13. |
| leads | M40 | a delayed force close is logged for closed channels | fixed | `node/closed_channel_is_logged_as_delayed`. |
| leads | M40 | "Transaction not in mempool"; forwards that end on chain are not counted | refuted | By reading: a block between two calls of `bump_funding` gives that text, and the call is repeated. docs/monitoring.md defines the counter without those forwards. |
| leads | Second tests: record 3 | a close at a deadline sends no `error` | fixed | `node/deadline_close_sends_no_error`. |
| leads | The gateway and rotation 1 | a lagging bitcoind refuses valid evidence | fixed | `gateway/lagging_ledger_refuses_evidence`. |
| leads | The gateway and rotation 2 | `GetChannel` fails on a retired slot that the peer closed | refuted | On the programs, it returned the closing transaction at depth 3. |
| leads | The gateway and rotation 3 | an unoffered payment part cannot be removed | refuted | On the programs, `remove_part` is refused, which keeps a paid hash from being paid again. The sibling's `htlc_fulfilled` finishes the payment, and `remove_payment` succeeds. |
| leads | The gateway and rotation 4 | a standby accepts a replay that omits updates | no fix is possible | Reproduced. After the revocation, one commitment with two additions and two with one each can leave the same HTLCs, and only the lost note tells them apart. The signatures must fit the held commitment, and the call changes nothing. |
| leads | The operator's tools 8 | `audit` drops a duplicate directory | fixed | Earlier: `the_audit_reads_running_and_stopped_voters_and_fails_on_a_released_secret`. |
| leads | README, suspected | `--colluders all` takes a forged dispute for a real one | refuted | The audit reads only certified points, and with K-1 colluders no forged dispute is certified: `every_honest_device_refuses_each_forged_point` includes `FalseDisputes`. By reading, only K faulty voters can store one. |
| leads | record3 lead 2 | a mutual close becomes a force close after a restart and a reorganization | fixed | `node/reestablish_fails_shallow_mutual_close`: no `error` below `confirmation_depth`. |
| leads | record3 lead 3 | a forward clock step blocks payments for a day | not tried | By reading, it holds, and the node's clock alone suffices: `check_charge` raises `min_time_s` by it. That floor must not fall, or a hostile node could drop charges. Bounding the node's time by the K-th highest voter's would fix a step of the node's clock; it was not built. |
| ledger | connectors find | failing `sendrawtransaction` blocks packages | fixed | `onchain/failing_sendrawtransaction_blocks_packages`, and `*_method_blocks_no_claim_*` for 13 methods that fail or hang. |
| ledger | connectors find | a close below an unknown mempool minimum never rises | fixed | `onchain/claim_below_mempool_minimum_never_rises`; for keyed anchors, `keyed_anchor_commitment_below_an_unknown_minimum_gets_a_child`. |
| ledger | connectors find | HTLC transactions and a funding's child are not announced again | fixed | `onchain/htlc_transaction_is_never_announced_again` and `onchain/funding_child_is_never_announced_again`. |
| ledger | connectors find | one failed call reads the whole mempool | fixed | `onchain/one_failed_call_reads_whole_mempool` and `large_mempool_is_read_once_and_delays_no_caller`. |
| ledger | connectors lead | a rejected batch of HTLC transactions is not split | fixed | `hidden_conflict_delays_no_other_htlc_transaction_of_its_batch`. |
| ledger | connectors lead | a hanging `getrawtransaction` costs each pass 30 s | fixed | `hanging_transaction_read_delays_only_its_first_caller` and `hanging_method_blocks_no_claim_on_our_commitment`, which also showed it for `gettxout` and `sendrawtransaction`. |
| ledger | connectors lead | 4 MiB of amendments block the replacement of a key | fixed | `consoles_keep_the_last_mebibyte_of_amendments_for_the_replacement_of_keys`. The list stays finite: the reserve holds over 100 replacements. |
| payouts | README 11 | the advice after a spent transfer takes the amount twice | fixed | `operator/spent_transfer_drains_reserve_twice`. The message names the transferred amount; the conflict itself remains possible. |
| payouts | Second tests: reserve | the console hides the transfer | fixed | `console_shows_the_transfer_of_a_withdrawal_from_the_reserve`. |
| payouts | README 7 | a hash older than 8,192 parts is paid again | fixed | A filter of evicted hashes: `host_that_missed_an_evicted_record_does_not_pay_its_hash_again`. A hostile node can still remove a record, as before. |
| payouts | M8 | every refused withdrawal exits with 3 | fixed | 1 if all N devices deny a signature. Both tests expect 1 again; `refusal_is_pending_unless_every_device_denies_an_earlier_signature`. |
| payouts | M8 | a command that reaches no node says "accepted" | fixed | `command_that_reaches_no_node_says_that_it_sent_nothing`. `pay` still exits with 3, because an earlier run may have paid. |
| payouts | tests | the lost unknown-outcome assertion; the device helper that accepts 0 or 3 | fixed | `part_with_an_unknown_outcome_needs_an_approval`; `run_key_generation` requires 0 exactly if the manifest is installed, and otherwise 3. |
| payouts | payouts | a node lost between a funding's broadcast and its step | refuted | By reading: the inputs and the fee are certified before the broadcast, so a standby continues (`onchain/lost_log_forgets_funding` passes). The lost step only lets a force close cancel the funding, which loses nothing. |
| payouts | payouts | a gateway's funding after 2,016 blocks | fixed | `gateway/timed_out_funding_is_broadcast`. |
| payouts | payouts | a failed hash older than 1,536 failures | no fix is possible | By reading: the answer is 3, and an approval or a new hash pays. Failures are unbounded and a state is not; a filter of them would take a paid part for a failed one. A higher limit was not tried. |
| payouts | payouts | a hostile node's `SetFundingTerms` delays withdrawals | fixed | A force close now frees the inputs, and `withdraw` names the funding: `onchain/refused_funding_blocks_withdrawal`, `gateway/force_close_keeps_funding_inputs`. Both use honest terms. Until that close the delay remains. |
| payouts | Closes and fundings 1, 3 | `withdraw` without the node and `SignFunding` ignore reservations | fixed | Earlier: `onchain/withdrawal_double_spends_evicted_funding` and `gateway/sign_funding_ignores_reservation` pass. |
| payouts | Closes and fundings 4; Second tests: connectors | the gateway frees inputs at depth 1 | fixed | `gateway/reorganization_frees_funding_inputs`. |
| payouts | Closes and fundings 5 | `is_kept` stores no close request | refuted | By reading: docs/node.md says that `--force` keeps such a mutual close. The channel has no HTLC and no deadline, and a restarted node continues the close. |
| payouts | Second tests: connectors | `BroadcastFunding` on a retired slot | fixed, without a test | By reading: `Wallet::check_fundable` refuses it. |
| payouts | Second tests: record 1 | two fundings never confirmed | fixed | Earlier, for both suspected causes: `onchain/lost_log_forgets_funding`, `onchain/withdrawal_double_spends_evicted_funding`. The run was not repeated. |
| payouts | Second tests: record 2 | closed channels are listed as `closing` or `ready` | fixed | `node/closed_channel_is_listed_as_open`, for a search of up to 10 s. |
| payouts | Second tests: record 7 | `pay` waits for a part on a closed channel | refuted | By reading: the peer can claim until the output is spent, as docs/node.md says. |
| payouts | Second tests: record 8 | `submit` exits with 3; `pay` with 0 without a part | refuted | In the run's record, each `submit` had 2 to 4 of 5 confirmations. The printed preimage hashes to be4878a237dd, and only the second part was live. |
| payouts | Second tests: operator 1 | no lag and copy progress of a dialing voter | fixed | `operator/status_omits_dialing_voter`. A gateway does not relay them. |
| payouts | Second tests: operator 5 | a removed approval's hash is paid again | fixed | Earlier: the payment records; `node/lost_history_pays_twice` passes. |
| payouts | Claims and payouts | exit 1 although an evicted part can confirm | fixed | Earlier: `check_conflicts` counts an unspent part as pending; `operator/conflicting_withdrawal_stays_pending` passes. |
| payouts | README, suspected | `status` misses a stalled table | fixed | `operator/status_misses_stalled_table`, for refusals. The 10 s timeout has no test. |
| payouts | README, suspected | `status` misses a gateway's refusals | fixed | `gateway/status_misses_gateway_refusals`. |
| payouts | README, suspected; G10 | a refused call leaves a write-off charged | fixed | `gateway/refused_update_charges_write_off`. Concurrent calls on two slots with several write-offs can still get a part of their charges. |
| payouts | tests | payments in closed.rs | unit test only | `resumed_payment_fails_only_once_its_closed_channel_is_resolved`. A process test did not reach the branch, probably because the node certified `CancelTicket` first. |
| payouts | tests | `check_transaction`; announcing a funding again | fixed | `plan_must_have_the_inputs_and_the_fee_of_its_transaction`; `onchain/lost_funding_relay_is_never_repeated`, which fails on 5aad9f0. |
| payouts | Third tests: connectors | one ledger error abandons a funding | fixed | `onchain/one_ledger_error_abandons_funding`. |
| payouts | Third tests: connectors | `start_payment` ignores a failure marker for an unknown part | not tried | By reading it is true, and errs toward exit status 3. |
| payouts | Third tests: connectors | two parts on a closed channel count as fulfilled by hash | not tried | By reading it is true: `pay` exits with 0 once the peer reveals the preimage, although it may claim only one part. Nothing is paid twice. It has no test. |
| payouts | Third tests: connectors | one failed estimate bumps a funding to 20 sat/vB | not tried | By reading it is true, within `max_funding_fee_sat`. It has no test. |
| payouts | new | a fresh withdrawal is refused as dated one second ahead | fixed | A regression of f1f1f242. By reading, the coordinator's clock lags by its start-up time; only devices check now: `only_the_devices_refuse_a_withdrawal_before_the_time_of_its_proposal`. The race was not reproduced. |
| receipts | README 9 | lagging voters fail a claimed forward back | fixed | `claimed_forward_is_not_failed_back_by_voters_that_lag_a_contest_delay`, `fail_back_on_an_idle_ledger_waits_for_the_next_block`, `fail_back_is_not_proposed_while_the_tips_of_the_voters_are_too_old`. They run real voters in one process, not the programs. |
| receipts | README, suspected | a watchtower learns a preimage under two blocks before the expiry | fixed | Reproduced with a real watchtower for a forward that was paid before its channel closed: `watchtower_counts_the_stake_of_a_forward_that_was_paid_before_its_channel_closed`. By reading, what still does not count is a fulfillment whose confirmed commitment has an output of that amount, until the peer claims it, and an unrecorded preimage of a payment. |
| receipts | receipts retest, lead 1 | a recovery counts a failed part as finished | fixed | `node/recovery_claims_rest_of_failed_receipt`. |
| receipts | receipts retest, lead 1 | a recovery claims one block before an expiry | fixed | `node/recovery_claims_receipt_too_late`. |
| receipts | receipts retest, lead 2 | an unknown or lagging record height counts as timely | no fix is possible | By reading. A voter without a current view cannot date a record. Counting it as late fails parts whose preimage a claim has shown, and refusing it fails a watchtower's whole read. It needs an outage between `confirm_epoch` and the write; the same outage right after the write has the same result with true heights (README 4, remainder). |
| receipts | receipts retest, lead 3 | the memory budget refuses a receipt | fixed | `multi_part_receipt_is_admitted_above_the_budget_for_a_small_funded_channel`. A channel above 32 KiB still waits, as I2 says. |
| receipts | receipts retest, lead 4 | no ciphertext for an added watchtower | fixed | `node/added_watchtower_cannot_read_receipt`. |
| receipts | receipts retest, lead 5 | the gateway ignores a failed `record_receipt` | refuted | By reading, after the fix of lead 3. The receipt precedes the preimages on each link, and the call succeeds only once all parts are recorded. A split needs a channel above 32 KiB, an exceeded budget, and a crash between two requests that are sent together. |
| receipts | receipts retest, lead 7 | the outdated `fail_claimed_forward` | fixed | Its comment and name; no behaviour. |
| receipts | Second tests: operator 6 | nothing copies receipts to a wiped voter | refuted | Restart reports do: `receipt_survives_restarts_and_rolling_wipes_and_two_lying_voters_cannot_alter_it`, rerun. |
| receipts | Second tests: operator 6 | nothing copies offer statements to a wiped voter | fixed | `statements_survive_rolling_wipes_and_then_the_loss_of_the_log`. |
| receipts | Invoices and statements 4 | a standby's invoice stays open | fixed | An earlier fix, now tested: `invoice_that_is_paid_by_a_receipt_of_the_voters_refuses_a_second_payment`. By reading, a copy that predates a payment which has finished still accepts a second one. |
| receipts | Second tests: record 5 | a restart resets a part's 60 s | refuted | As a loss, by reading; the behaviour is real and unchanged. No process knows an earlier one's arrival times, no preimage leaves, and the part still fails 19 blocks before its expiry. |
| receipts | README, suspected | a restarted gateway forgets parts without an allowance | fixed | `gateway/gateway_restart_forgets_trimmed_part`. |
| receipts | connectors3 | a restarted gateway accepts an unrequested HTLC | fixed | `gateway/gateway_restart_accepts_unrequested_htlc`. |
| receipts | connectors3, lead | accepted parts keep an HTLC that is routed later | fixed | By reading and without a test: a routed HTLC is no part. |
| receipts | connectors3 | a new node key splits a receipt | fixed | `node/new_node_key_splits_receipt`, `reader_does_not_complete_a_disclosure_after_a_part_has_failed`. By reading, if fewer than K voters report the receipt, the node still fails its parts at once. |
| receipts | README 18 | an absent forward waits for an identical output | fixed | `route_of_a_forward_that_our_commitment_lacks_is_removed_at_depth`; `route_of_a_forward_that_only_the_version_of_a_ballot_has_stays` for the converse. |
| receipts | README 20 | a spent funding outpoint causes a long search | open | Fixed for peers: `gateway/spent_funding_outpoint_is_accepted`. A hostile node or a failed look-up still causes it: `foreign_funding_outpoint_causes_no_long_search` is expected to fail. |
| receipts | README, suspected | a timed-out receipt whose preimage a minority has | fixed | `node/undetermined_receipt_outlasts_expiry`. Each part fails one block before its expiry. |
| receipts | Second tests: receipts, table | `timed_out_receipt_is_released` with a live watchtower | fixed | The new case `node/live_watchtower_settles_interrupted_receipt`. |
| receipts | Second tests: receipts, table | `receipt_harness` | fixed | It now requires that no device has the preimage while both peers are offline. `node/disclosure_without_quorum` mines block by block. |
| receipts | Second tests: receipts, table | `node/receipts.rs` | fixed | 3052b820 restored the 19 blocks with a live watchtower. `released_receipt_within_19_blocks_of_an_expiry_fulfills_all_parts` is new. |
| receipts | CI | three flaky receipt tests | fixed | Two races in the tests, found by reading and not reproduced; 3052b820 fixed the third. All passed at a load average above 100 on 32 cores. |
| recovery | operator3 find | one restored device blocks the plan | fixed | The case `restored_device_blocks_plan`, which also requires the payout beside an omitted channel. The omission for a refused state, and a payout that fails alone, have no test. |
| recovery | operator3 find | `sweep` waits for an underpaying funding or withdrawal | fixed | The case `sweep_waits_for_underpaying_spend`. An underpaying withdrawal without change is still awaited, now with a warning (by reading): replacing it would leave its recipient unpaid. |
| recovery | operator3 find | a second recovery omits a claimed receipt | fixed | The case `second_recovery_omits_claimed_receipt`, and its `unconfirmed` variant. Only a recovery has that rule. |
| recovery | operator3 lead 1 | outputs above their fee are left behind | open | The fix stalled and overpaid replaced payouts, and was undone. The case `sweep_omits_small_outputs` is expected to fail. |
| recovery | operator3 lead 2 | one part is lost with records of format 4 | fixed | By reading: the resolver's rule for our own claims needs no receipt. That fuzz seed was not run again. |
| recovery | operator3 lead 3 | a restored device and lagging others lose HTLCs | no fix is possible | By reading: an HTLC's script needs the peer's point for that commitment. The resolver already tries each point and HTLC that a device has, and a later point cannot be derived. P7 needs K devices with their own disks. |
| recovery | operator3 lead 4 | a voter starts without `FORMAT` or `history/index.db` | refuted | Deleted each on a device after 15 forwards. Within 25 s the index had the same rows as before, byte for byte; the device without `FORMAT` kept its rows. |
| recovery | operator3 lead 5 | a released preimage is never withdrawn | fixed | The case `recovery_keeps_expired_receipt`. |
| recovery | operator3 lead 6 | an underpaying mutual close counts as abandoned | fixed | The case `sweep_abandons_underpaying_mutual_close`. |
| recovery | README 15 | two sets of devices are bound to different versions | open | Not built. The channel no longer delays the wallet's payout. A fix needs two new rules: accept a version on the first plan's K approvals, and release a binding under which no share was given. The first would let a replaced liar cause two sessions on one nonce. `second_recovery_binds_an_unconfirmed_version_despite_a_close_vote` is expected to fail. |
| recovery | The operator's tools 1 | `sweep` abandons channels above the feerate cap | fixed | Earlier; `sweep_abandons_channel_above_feerate_cap` passes. The same wrong answer beside a mutual close is operator3 lead 6. |
| recovery | Second tests: operator 4 | intact devices search 1,000,000 slots | fixed | Earlier; `running_sweep_blames_honest_devices` passes without `--slot-count`. |
| recovery | Second tests: operator 7 | a swept uncertified channel counts as unfunded | fixed | Earlier; `recovery_misses_uncertified_channel` passes. Without `txindex`, a later run still advises a repetition (by reading). |
| recovery | Recovery and slow links 4 | `read_pending_holds` has no deadline | fixed | Earlier; by reading, one deadline covers the read, and only valid holds are kept. Its test is `endless_pages_of_a_source_voter_time_out`. |
| recovery | missing test | a recovery's import of reserve outputs | fixed | The case `recovery_imports_reserve_outputs`. It fails with the import removed. |
| recovery | missing test | `upgrade_hides_lost_state` without `--slot-count` | fixed | It now searches all slots, with `max_slot_count = 17000` (two batches). With the default million it had not ended after 120 s in a debug build. |
| rotation | find | `abort` exits with 0 after a switch | fixed | `rotation/abort_succeeds_after_switch`. |
| rotation | find | a signed replacement restores a stale drain | fixed | `rotation/signed_replacement_restores_stale_drain`. |
| rotation | find | valid votes are reported as invalid | fixed | `rotation/valid_votes_reported_invalid`. |
| rotation | README 16 | a step or ballot on a ready, unfunded channel | fixed, except for the next row | `rotation::unfunded_channel` on real voters, and four tests in `scripted::rotation`. The model lacks this rule. |
| rotation | README 16, rest | a ballot after a close with a partly revoked commitment; a first commitment in flight, with witnesses but no update quorum | open | Retiring either could leave a later funding without a close. Expected failures: `close_of_a_partly_revoked_commitment_on_an_unfunded_channel_does_not_block_a_rotation`, `first_commitment_in_flight_does_not_block_two_replacements_with_one_witness`. |
| rotation | Suspicion | a switch back after a standby's rotation stalls forwards | fixed | Reproduced 2 of 2: the node loaded a table state whose certificate was void. `rotation/void_table_state_stalls_standby`. |
| rotation | Suspicion | two relay races of abort and switch with mixed results | fixed | The voters agreed. The script ran `abort` on a voter whose `switch` then completed, and got status 0: the first row. On the fixed programs the script stops at that `abort`, with status 1. |
| rotation | Second tests: rotation, 1 | a watchtower's write between two `switch` commands forces an abort | refuted as a stall | By reading: the refusal keeps the replacement from missing that record, and names a remedy. It now asks for an abort only if a voter that continues has signed. |
| rotation | Second tests: rotation, 2 | a sealed voter cannot republish `.records` | fixed | `rotation/lost_exchange_files_block_switch`. |
| rotation | Second tests: rotation, 3 | a partly copied `.vote` is not read again | fixed | The same case. |
| rotation | Second tests: rotation, 4 | `inherited.bin` is not deleted | fixed for an abort, without a test | By reading: after a completed rotation it stays, with mode 0600 beside the store that had the same records, and is adopted only by a voter that has lost its state. |
| rotation | Second tests: record 4 | `drain --wait` never exits, and the node stays paused | fixed | `rotation/failed_switch_keeps_node_paused`. The drain's new timeout of five minutes has no test. `join --wait` still waits: it pauses nothing, and serves the next attempt. |
| rotation | Second tests: settings | a replacement starts with a zero fee count | no fix is possible | By reading: the count matters when a device signs with K-1 liars, and then no other honest voter knows of the fee. A replacement that started at the limit would let K-1 silent devices block closes that the wallet pays for. docs/security.md has the bound. |
| rotation | The operator's tools 7 | `setup keygen` exits with 0 while it waits | fixed | Earlier: `encrypted_device_is_set_up_verified_backed_up_and_restored`. |
| rotation | The gateway and rotation, last | a repeated `setup init` ignores other options | fixed | Earlier: `repeated_initialization_refuses_other_options`. Checked on the program with another `--listen` and `--ledger-url`. |
| rotation | README 17, first | a moved table inherits an oversized allowance | open | Nothing was built; `moved-table-cannot-take-over.md` rejects four options. Expected failure: `moved_table_takes_over_without_an_oversized_allowance`. |
| rotation | README 17, second | a table that was left unconfirmed cannot take over | fixed | `table_that_was_left_unconfirmed_takes_over_after_a_move_back`, `table_that_was_left_unconfirmed_inherits_a_live_htlc_after_a_move_back`. |
| rotation | README 10, one fault | one failed voter leaves the others sealed without witnesses | fixed from K = 3 on | `four_sealed_devices_abort_and_replace_the_fifth_without_witnesses`, `three_commits_complete_no_manifest_without_witnesses`, and the model. |
| rotation | README 10, more faults | two faults at 3-of-5, or one at 2-of-3 | open | No rule for deciding survives more than (M-K)/2 silent voters; `rotation_split_vote.md` has the argument. Closes by sealed voters were not built. Expected failure: `permanent_failure_of_two_voters_leaves_no_voter_sealed_without_witnesses`. |
| rotation | Issue 29, item 3 | a kill at each write | refuted | `switch` with 0 and 2 witnesses, and `abort`, were killed at successive renames and syncs, 240 times in all, and repeated. Each rotation ended, and the node forwarded. Other commands were not run this way. |
| rotation | Tests | the model's cases (3, 9) and (4, 10) | fixed | `three_of_nine_has_one_decision_and_no_split_without_faults`, `four_of_ten_has_one_decision_and_no_split_without_faults`. With K-1 liars they were still checked. |
| rotation | Tests | final-vote assertions | fixed | Votes are no longer final, so `withheld_signature_cannot_split_the_devices_between_the_rosters` asserts that `abort` changes no vote and erases no key, and `abort_on_three_voters_and_commit_on_three_others_still_completes` that the three sign no commit before the decision. Neither assertion was seen to fail. |
| rotation | rotation lead 3 | the log after a stopped drain | fixed | `node_resumes_under_a_new_epoch_if_its_drain_is_killed` now checks the text. |
| steps | CI | `bench` reports that the voters have 3 HTLCs and the peer 4 | fixed | The checker was wrong: a fail-back followed its last snapshot of the peer. 14 of 31 runs on four busy cores failed before, and 0 of 32 after. Test: `update_after_the_settled_snapshot_is_in_the_final_snapshot`. |
| steps | README 6 | earlier votes restore older limits | fixed | They count only for 20 s after a voter records the amendment, and a `submit` that misses a voter waits that out: `one_honest_voter_without_an_amendment_restores_no_older_limit`, `grace_period_is_not_renewed_by_a_repetition_a_later_amendment_or_a_restart`. The library's `Client::submit_approval` does not wait. |
| steps | README 13 | a process's first step is refused after its decision | fixed | A step without effect takes the decision: `refused_fail_back_with_a_decision_is_withdrawn`. |
| steps | README 13 | an earlier process's step turns invalid between its check and its votes | open | By reasoning, withdrawing a decision lets a hostile node add up the votes of two decisions; no such rule was modelled. Expected failure: `resumed_fail_back_that_turns_invalid_after_its_check_is_withdrawn`. |
| steps | README 13 | an invalid step has K votes | no fix is possible | K-1 hidden votes may have certified it, so it cannot be withdrawn. After an amendment it can be finished, now only for 20 s; lists of pending steps in the submission would lift that limit, and were not built. Expected failure: `outdated_step_with_k_votes_blocks_no_slot_after_the_grace_period`. |
| steps | README 12 | a wrong term while K-1 devices are down | no fix is possible | By reading: only the liar has the group's key, P8 requires updates during K-1 crashes, and without that term K-1 devices know the secret. It takes K faults. |
| steps | README 14 | uncopied statements and a lost signer | open | By reading, 2K-1 voters need evidence before the offer leaves: from another round, or from their own sign checks, with which one stale view beside K-1 failures stops forwards. Nothing was built. Expected failure: `uncopied_statements_survive_the_loss_of_the_log_and_of_a_signer`. |
| steps | README 21 | the audit misses a hidden merged step | open | By reading, honest devices have the same logs after a step with invalid peer signatures, so a fix needs a new log entry and a replay of the step. Nothing was built. Expected failure: `signature_after_a_quorum_of_merged_votes_is_reported_without_their_certificate`. |
| steps | tests | two seed mutations also remove `expired_forward` | fixed | Their scenarios put every honest view back during the offer. `mutations::tip_age` and `mutations::no_route_deadline` each find their loss alone. |
| steps | tests | `certify_history` and 0095d272 have no test | fixed | Format 4's resumption requires the voters' record of the stored payment, and `returning_voter_receives_the_missed_steps_and_not_the_payment_records` is new. Both failed with the code removed. |
| steps | record, new | an avoided device and two paused ones stop updates | fixed | `lost_closing_nonce_avoids_its_device_only_for_closing_nonces`, `distrusted_device_signs_before_silent_ones`. The finder's timed script passes, and was not added. |
| steps | record, new | restarts after an amendment spread an overtaken step | fixed | `gateway/restart_spreads_overtaken_step`, `outdated_step_with_one_vote_is_withdrawn_after_restarts`. |
| steps | record, new | restarts before the amendment spread such a step | open | It needs promises that omit adopted locks, and a change of the ballot model; nothing was built. Expected failure: `step_that_restarts_have_spread_before_an_amendment_is_withdrawn`. |
| fees retest | fees3 1 | a capped close blocks a later, larger forward | fixed for a pending forward; open for one signed afterwards | `onchain/capped_close_blocks_later_forward`, `capped_closes_block_both_outputs` and `decoy_close_blocks_pending_forward` failed before. `decoy_close_blocks_subsequent_forward` is expected to fail. So is `overstated_estimate_limits_large_close`, which passed before: it is the fix's cost. |
| fees retest | fees3 2 | a limited close blocks small forwards | fixed | `onchain/limited_close_blocks_small_forwards` |
| fees retest | fees3 3 | closes split below an accurate estimate | fixed | `onchain/closes_split_below_accurate_estimate`. With a higher estimate, `capped_claims_outnumber_outputs` fails before and after, and is expected to. |
| fees retest | fees3 4 | no bump while `getrawtransaction` fails | fixed | `onchain/failing_getrawtransaction_blocks_bump` and `failing_getrawtransaction_hides_holder` |
| fees retest | fees3 5 | `suspend` refused from 3 MiB of amendments | fixed | `consoles_keep_the_last_mebibyte_of_amendments_for_the_replacement_of_keys`. The six-minute script was neither ported nor rerun. |
| fees retest | fees3 lead 1 | a fresh withdrawal approval is refused | fixed | By 132e2818: seen in four of six runs before it, and in none of about 60 after. |
| fees retest | fees3 leads 2 to 5 | stale priorities, last-block claims, overpayment, scenarios not run | not tried | Only two and three closes with near expiries were rerun, and passed. |
| fees retest | fees3 | a split of the reserve in advance | not tried | By reading: devices sign no such transaction. |
| payouts retest | find | an interrupted run pays a withdrawal that exited with 1 | fixed | `operator/stalled_run_pays_refused_withdrawal`. The devices' denial is deleted. |
| payouts retest | find | a lost reply reports a withdrawal as unsent | fixed | `operator/lost_reply_reports_withdrawal_as_unsent`. |
| payouts retest | find | a clock that is behind denies a signature | fixed | `operator/clock_behind_denies_signature`. |
| payouts retest | CI | five failures of `commands::withdrawal` under load | fixed | By reading, as the log has no messages: the check of the proposal's time, the 2 s timeout and the wait for seven voters are deleted. The module passed twice, at load averages above 130. |
| payouts retest | new | the same inference in the gateway: an expired withdrawal gives FAILED_PRECONDITION | fixed | By reading; it has no test. It gives UNAVAILABLE, as the command exits with 3. |
| payouts retest | new | the same inference in fundings: a lost reply gives FAILED_PRECONDITION | fixed | `gateway/lost_reply_reports_funding_as_refused`. |
| payouts retest | new | the same inference in `pay` | refuted | By reading: status 1 rests on certified failures, a concurrent run gives 3, and an older host is fenced. |
| payouts retest | find | an unclaimed part counts as paid | fixed | `operator/unclaimed_part_counts_as_paid`, also after a restart and on a standby. Parts with equal outputs by reading only. |
| payouts retest | new | a part without an output counts as paid after another's off-chain fulfillment on its channel | not tried | By reading; it has no test. A pending step's fulfillment is not matched to its ticket. |
| payouts retest | find | a partial eviction fails a paid payment | fixed | `operator/evicted_part_fails_paid_payment`. |
| payouts retest | lead | an evicted approved part with an unknown outcome is paid again | fixed | Reproduced: `operator/evicted_unknown_part_is_paid_again`. |
| payouts retest | lead | one failed estimate raises a funding's fee | fixed | Reproduced, also for a withdrawal: `onchain/failed_estimate_raises_fees`. A mutual close's replacement by reading. The commitment feerate and `is_viable_mutual_close` still use the fallback. |
| payouts retest | lead | concurrent refused gateway calls keep write-offs charged | fixed | Reproduced in 14 of 20 runs: `gateway/concurrent_refusals_charge_write_offs`. |
| payouts retest | lead | a concurrent run with another estimate exits with 1 | fixed | By reading: no refusal exits with 1 any more. |
| payouts retest | lead | `start_payment` ignores the voters' failure marker for an unknown part | not tried | It gives 3 until an approval overrides it. |
| payouts retest | lead | an imported pending part without a channel is never resumed | not tried | |
| payouts retest | lead | a table with only unchecked steps counts as stalled | not tried | |
| receipts retest | find | A rebuilt voter completes a failed receipt | fixed | `node/wiped_voter_completes_failed_receipt` and its `_on_ledger` variant fail before the fix and pass with it. |
| receipts retest | find | An undetermined receipt splits | fixed | `node/undetermined_receipt_splits`; `node/complete_record_outlives_part` covers a part that times out instead. |
| receipts retest | find | A failover revives a refused payment | fixed | `gateway/gateway_failover_revives_refused_payment`. |
| receipts retest | lead | `undetermined_receipt_outlasts_expiry` split under load | fixed | A finished part's bare record counted as a disclosure: `record_of_a_part_that_fails_during_the_read_is_no_disclosure`. The case then passed 10 of 10 runs. |
| receipts retest | lead | An accepted receipt replaces a released one | fixed | `accepted_receipt_does_not_replace_a_released_one`. |
| receipts retest | lead | A new key's node ignores a receipt with two reporters | not tried | |
| receipts retest | lead | A recovery claims the rest of a completely recorded receipt | fixed | `complete_record_is_withheld_after_a_part_has_failed` checks the recovery's listing; no whole recovery was run for it. |
| receipts retest | lead | A part that the second check refuses stays accepted | fixed | By reading: `refuse_payment` marks it. No test. |
| receipts retest | lead | `record_payment_part` outlasts a lost quorum | fixed | By reading: it runs in `run_while_available`. No test. |
| receipts retest | lead | No watchtower decrypts a replaced key's receipt | not tried | |
| receipts retest | lead | The simulator lost two false outpoints | fixed | `quick_seeds_keep_every_promise` now requires an opened channel on each of the five distinct outpoints. |
| receipts retest | lead | `interrupt_release` accepts extra holders | fixed | It requires the exact set; its 22 cases and their controls pass. Its sleeps and its 3 s `require_never` remain. |
| receipts retest | lead | `undetermined_receipt_outlasts_expiry` can pass vacuously | fixed | It waits for both failures instead of 2 s. |
| receipts retest | lead | `new_node_key_splits_receipt` omits the failed part's claim, and waits 6 s | not tried | `node/wiped_voter_completes_failed_receipt_on_ledger` covers that claim with an unchanged key. |
| receipts retest | lead | `stop_with_two_parts` no longer leaves certificates undelivered | not tried | |
| receipts retest | lead | The `misfunding.rs` helper resets the ledger's behavior | not tried | |
| rotation retest | find | second rotation forgets a close limit | fixed | `rotation/second_rotation_forgets_close_limit` and `three_rotations_and_recovery` fail on the earlier programs, and pass. |
| rotation retest | find | second rotation reactivates a retired slot, and drops step limits | fixed | `rotation/second_rotation_reactivates_retired_slot`. One run each outside CI showed a second rotation's step limit under roster 1, and a first one's kept. |
| rotation retest | find | rotated cluster rejects a close certificate | fixed | `rotation/rotated_cluster_rejects_close_certificate`. |
| rotation retest | task | a stripped manifest in recovery, audit, consoles, backups or coordinators | refuted | By reading, each loads a complete manifest. `ManifestFile` now has no Borsh encoding that could drop the lineage. |
| rotation retest | task | clusters that 5aad9f0 has rotated | refuted | No fault in three runs outside CI: one or two rotations and a backup by 5aad9f0, then a restore and two more rotations. In two runs 5aad9f0 wrote `parent.bin` and `plan.bin` of the first of those. |
| rotation retest | lead | no refusal for a stale `node.drain` | fixed | `rotation/stale_drain_is_not_refused`. |
| rotation retest | lead | no refusal for a wrong share | refuted | By reading, it is needed: the remedy, other `--carriers`, uses the same drain. The pause ends after five minutes. |
| rotation retest | lead | a `--replace` that changes one voter's carriers stalls all | fixed | `rotation/differing_replace_keeps_node_paused`. |
| rotation retest | lead | a crash or a stale view changes a published seal | fixed | `rotation/crash_changes_published_seal` covers the crash. A stale view takes the same code, by reading. |
| rotation retest | lead | `recover status` shows commitment 0 where the limit is commitment 1 | not tried | By reading, the field is the highest certified commitment, and `force_close` uses the limit's certificate. An HTLC in that commitment was not run. |
| rotation retest | lead | close limits with lagging bitcoinds; the move back of a table, a lost nonce, liars, the peer's broadcast of the dropped step | not tried | Nothing was run. |
| rotation retest | lead | the unconfirmed case of `unfinished_opening_step_on_which_funds_*` | fixed | `step_past_ready_with_an_unconfirmed_funding_leaves_only_a_close` asserts the limit, the refusal of the step after the funding confirms, and the close. |
| rotation retest | lead | outages end an amendment's 20 s period, and docs/policy.md omits that | not tried | It is not part of the rotation. |
| rotation retest | lead | outdated known issues in the README | not tried | The README is updated separately. |
| leads retest | find | A forbidden funding stays `UNAVAILABLE` | fixed | `gateway/refused_funding_stays_unavailable`, for the terms and for a lowered `daily_fee_limit_sat`. |
| leads retest | find | A lagging gateway records a refused offer | fixed | `gateway/lagging_gateway_records_refused_offer`. That part of the earlier fix is undone. |
| leads retest | find | `channel_reestablish` is never answered | fixed | `node/reestablish_is_never_answered`. |
| leads retest | find | `GetChannel` denies a stale view | fixed | `gateway/lagging_gateway_reports_current_view`. |
| leads retest | find | A clock step above 3 hours blocks payments | fixed | `node/clock_step_blocks_payments`. Only the client changed, and it drops charges no earlier than before. |
| leads retest | find | A clock step below 3 hours blocks payments for at most its length | open | `clock_step_below_the_maximum_tip_age_blocks_no_payment`. Lapsing only by the tip's time would lengthen every charge; it was not tried. |
| leads retest | lead | docs/node.md lacks the rules for `error` | fixed | Both are in the table of departures. No test. |
| leads retest | weak test | `closed_channel_is_logged_as_delayed` | fixed | It watches for 13 s, above the warning's delay of 10 s. |
| leads retest | weak test | `reestablish_fails_shallow_mutual_close` | fixed | It also reorganizes the close, and reads until the node disconnects. |
| leads retest | weak test | `refused_funding_keeps_charge` | fixed | It makes up to five attempts to reach the devices' refusal, and still passes if none does. |
| leads retest | weak test | `cancelled_setup_keeps_reservation` | fixed | Its timeouts grow from 0.3 s to 3 s. |
| leads retest | weak test | `deferred_step_releases_its_permit_and_continues` | open | A client test with 4,096 deferred reservations had not reached half of them after 40 s, and was dropped. The call sites have no test. |
| recovery retest | recovery3 find | a claim takes an unaccepted duplicate | fixed | The cases `claim_takes_unaccepted_duplicate` and `recovery_takes_unaccepted_duplicate`. |
| recovery retest | recovery3 find | a gateway's claim closes a duplicate's channel | fixed | The case `gateway_claim_closes_duplicate_channel`. |
| recovery retest | recovery3 find | a payout at its fee cap is never replaced | fixed | The case `payout_at_fee_cap_is_never_replaced`. The rule that caused it is undone, which reopens `sweep_omits_small_outputs`. |
| recovery retest | recovery3 find | a replaced payout overpays for small inputs | fixed | The case `payout_replacement_overpays_for_small_inputs`. |
| recovery retest | recovery3 find | the same for inputs worth twice their first fee | open | It predates the undone rule; no fix was tried. The case `payout_replacement_keeps_uneconomic_inputs` is expected to fail. |
| recovery retest | recovery3 find | a force close sends no `error` | fixed | The case `force_close_sends_no_error`. |
| recovery retest | recovery3 lead 2 | an unaccepted duplicate counts toward the stake | fixed | By reading: a gateway or watchtower no longer has that rule. |
| recovery retest | recovery3 leads 1, 3 to 6 | evicted claim, empty reserve, top-up, untested refusals, fuzz seed 512 | not tried | |
| gateway retest | t-followups | repeated refusal ends a later payment | fixed | `gateway/repeated_refusal_ends_later_payment`. By reading, a refusal that ended no payment is forgotten in a restart, so its first repetition then ends a payment; a fulfillment still records all parts. |
| gateway retest | t-followups | concurrent refusal keeps an accepted part | fixed | `gateway/concurrent_refusal_keeps_accepted_part`; it failed in 1 of 2 runs without the fix. |
| gateway retest | t-followups | settled breach fulfills failed parts | fixed | `gateway/settled_breach_fulfills_failed_parts`. `pay` shares the resolver, but was not run after a settled breach. |
| gateway retest | t-followups lead | an unrelated HTLC's refusal refuses the accepted parts | fixed | For the loss: `gateway/unrelated_refusal_loses_parts`. That refusal still ends the payment. |
| gateway retest | t-followups lead | control of `undetermined_receipt_splits` | fixed | The control omits the expiry and the pause, and requires two fulfillments. |
| gateway retest | t-followups lead | amendments test lost two cases | fixed | `consoles_keep_the_last_mebibyte_of_amendments_for_the_replacement_of_keys` checks a replaced key and an added operator without a suspension again. |
| receipts retest | unseen_claim_fails_paid_invoice | An unfinished ledger search counts as no claim | fixed | `node/unseen_claim_fails_paid_invoice` failed before the fix and passes with it; also the client's `no_part_of_a_complete_record_fails_during_a_ledger_search`. |
| receipts retest | unconfirmed_claim_loses_other_parts | A restart forgets a claim that never confirmed | fixed | `node/unconfirmed_claim_loses_other_parts` failed before the fix and passes with it. By reading, the loss remains if a rotation or lost disks also leave the record unknown; that has no test. |
| recovery retest | payout | a replacement keeps inputs that cost more than their value | fixed | `operator/payout_replacement_keeps_uneconomic_inputs` and `operator/small_inputs_are_paid_out_separately`. By reading, up to three inputs of a payout can still be overpaid, and more with `max_claim_fee_percent` above 50. |
| recovery retest | operator3 lead 1 | outputs above their fee are left behind | open | Separate payouts do not fix it: one of only those outputs exceeds the devices' cap. `operator/sweep_omits_small_outputs` is expected to fail. |

## Last verdicts

"README n" is the number of a known issue at 7e47e562.

| Area | Entry | Subject | Verdict | Evidence |
|---|---|---|---|---|
| tests | tests | the drain's timeout of five minutes | fixed | `rotation/drain_pauses_node_without_timeout`, with a clock 60 times as fast. It fails with the fix reverted. |
| tests | tests | erasure of `inherited.bin` at an abort | fixed | `rotation/aborted_replacement_keeps_preimages` fails without the removal, and without the overwrite. |
| tests | tests | a recovery's refused state | fixed | `plan_omits_only_the_channel_whose_state_a_device_refuses` fails if the refusal ends the plan, or if the plan keeps the channel. A refused state of `--source` has no test. |
| tests | tests | `BroadcastFunding` on a retired slot | fixed | `rotation/retired_slot_is_funded`. With the fix reverted, the funding is broadcast. |
| tests | tests | the gateway's expired `Withdraw` | fixed | `gateway/expired_withdrawal_is_reported_as_refused` fails with the fix reverted. |
| tests | weak test | `refused_funding_keeps_charge` | fixed | It now requires the devices' refusal, as `UNAVAILABLE`, and fails with the fix reverted. Its first attempt reached the devices in 20 of 20 runs under load; it makes up to 40. |
| tests | The gateway and rotation 4 | a standby accepts a replay that omits updates | open | "No fix is possible" holds only for today's state, by reading. A certified digest of the last commitment's updates would fix it, but changes every such step's digest, and was not tried. Expected failure: `gateway/standby_accepts_incomplete_replay`. |
| tests | record3 lead 1, closed channels | a closed channel's memory is never released | open | No fix was tried. Expected failure: `resolver_releases_the_state_of_an_irrevocably_closed_channel`, which covers no voter. |
| tests | tests | the Rust tests of f1f1f242 | fixed | The console's test and three tests of `setup keygen` fail with their code reverted. `command_that_reaches_no_node_says_that_it_sent_nothing` failed for `pay`, but hung for `channel close`; it now fails there too. ed358bf2 had removed the devices' denial with its tests. |
| tests | tests | the Rust tests of bea0391d | fixed | All four fail with their code reverted or broken. None noticed a coverage record that is not loaded; `coverage_survives_a_restart` does. |
| tests | tests | the Rust tests of 43b396e0 | fixed | Both unit tests fail with their checks removed. |
| tests | weak test | `PassObserver` | open | A second of look-ups no longer counts as settled: `watchtower_is_settled_two_periodic_passes_after_its_last_lookup` failed before. It still infers from timing, because a watchtower does not report pending look-ups; no test shows that. |
| tests | weak test | `scenario_14_limit_is_tightened_*` | fixed | Two races, found by reading, are removed. The grace period of 20 s on real clocks remains. |
| payments | README, suspected | a part without an output counts as paid after another's fulfillment | fixed | Reproduced: `node/trimmed_part_counts_as_paid`, `gateway/pending_fulfillment_pays_trimmed_sibling`. By reading, a ballot's version that fulfills one part and fails another still counts both. |
| payments | README, suspected | a gateway's restart makes a repeated refusal end a later payment | fixed | Reproduced: `gateway/restart_repeats_refusal_of_later_payment`. |
| payments | README, suspected | a gateway's crash within a refusal keeps the accepted sibling | fixed | Reproduced: `gateway/interrupted_refusal_keeps_accepted_part`. The record names at most 63 siblings. |
| payments | README, suspected | parts that differ only in expiry swap outcomes after a settled breach | fixed | Reproduced: `gateway/settled_breach_swaps_outcomes`. Keyed anchors were not run. |
| payments | README, suspected | a peer's claim to our address appears as our sweep | fixed | Reproduced: `node/peer_claim_is_reported_as_sweep`, on our commitment. By reading, it remains for a commitment without a recognizable balance output. |
| payments | README, suspected | K-1 liars hide a replaced key's receipt | open | Fixed while the other voters respond: `two_lying_voters_cannot_hide_the_receipt_of_a_replaced_key`. With another holder down, `two_lying_voters_and_a_stopped_one_cannot_hide_the_receipt_of_a_replaced_key` is expected to fail. Both show the hidden receipt in one process, not the split itself. |
| payments | README, suspected | lost disks hide an unconfirmed claim | open | Reproduced: `node/lost_disks_hide_unconfirmed_claim` is expected to fail. No fix was built: counting an unknown record as complete causes the opposite loss, so it needs a new durable mark. |
| payments | README, suspected | `pay` exits with 3 for a failure older than 1,536 | refuted | As a wrong answer. After 520 failed payments of three parts, the first host paid an evicted hash. A standby exited with 3, the documented status of an unknown outcome, and paid with an approval. Its message now says "may be paid". The run took 167 s, and is not in CI. |
| fees | README 1 | a close that cannot confirm holds the reserve's only output | fixed for a split reserve; open otherwise | `onchain/decoy_close_blocks_subsequent_forward`, `decoy_closes_occupy_each_output` and `hostile_node::reserve_split`. Expected failures: `onchain/decoy_close_blocks_small_reserve`, `understated_estimate_admits_decoy_closes` and `forward_is_claimed_beside_a_capped_close_if_allowances_prevent_the_split`. |
| fees | README 2 | many capped closes, or a limited large one, with few outputs | fixed for a split reserve; open otherwise | `onchain/capped_claims_outnumber_outputs` and `overstated_estimate_limits_large_close`. Expected failures: `onchain/unsplit_reserve_delays_capped_claims` and `unsplit_reserve_limits_large_close`. |
| fees | split lead | confirmations count a capped claim's whole input | not tried | By reading, it misses a forward whose allowance came first, and one such claim would stop all forwards and all fees above a share. |
| fees | split review 1 | a recovery pays for a pending split once for each output | fixed | `operator/payout_overpays_for_pending_split`: 1,322,500 sat before, and 120,789 after. |
| fees | split review 2 | a split replaces a pending withdrawal to the reserve | fixed | `split_does_not_replace_a_withdrawal_to_the_reserve`. |
| fees | split review 3 | a deposit of exactly `fee_reserve_sat` raises a permanent alert | fixed | The alert fires below 95%; `deploy/alerts.test.yml`. |
| fees | split review 4 | `withdraw`, the history or `status` misreport a split | refuted | `split_of_the_reserve_is_reported_by_withdraw_and_in_the_history`. By reading, `propose --all` omits the input of a pending split, as that of any pending transaction. |
| fees | split review 5 | eviction or reorganization of a split | refuted | `split_returns_after_an_eviction_and_a_reorganization`. |
| fees | split review 6 | devices of `5aad9f0` cannot decode a split | refuted | By reading: the frame version differs, so all hosts upgrade together. |
| fees | split review 7 | a stolen watchtower key repeats splits | refuted | By reading: a split spends and pays only the reserve, which L4 already counts as lost. An honest watchtower charges it to the daily limit of O11. |
| recovery | changed_destination_misses_small_payout | a small payout confirms to a superseded destination | fixed | `operator/changed_destination_misses_small_payout`. By reading, a payout within 1 sat/vB of its cap still cannot be redirected, because a replacement adds no inputs; `sweep` warns and reports the old address. |
| recovery | the same, `--stall` | `sweep` waits after a rise of 5% | fixed | `operator/sweep_waits_for_irreplaceable_payout`. It ends and names the unconfirmed payout, which no fee within the cap can confirm. |
| recovery | overpay | three merged inputs cost 82,650 sat | fixed | `operator/payout_replacement_overpays_for_merged_inputs`; the payout equals the control's. |
| recovery | overpay_percent | a cap of 90% costs 175,000 sat | fixed | `operator/payout_replacement_overpays_at_high_cap`; the payout equals the control's. |
| recovery | large_stall | merged inputs make a large payout irreplaceable | fixed | `operator/merged_inputs_make_payout_irreplaceable`. |
| recovery | rise_between | a rise between the payouts leaves 1,000,000 sat | fixed | `operator/small_payout_misses_low_feerate`. |
| recovery | README 7 | `sweep` leaves marginal outputs | open | O12 allows them in a payout of large inputs, so a fix is possible at a constant feerate. By calculation, many of them lose far more after a rise, because a replacement pays the first fee even without them. No new attempt; `operator/sweep_omits_small_outputs` is expected to fail. |
| recovery | README 6 | nonce reuse in upgraded clusters with N ≥ 2K | [fixed](disjoint-recoveries-share-a-nonce.md); a limit until the first step after an upgrade | Until then K devices cannot tell a disjoint recovery from lost voters, so refusing an uncertified version breaks P7, and signing the certified one risks a revoked commitment. `disjoint_recoveries_before_the_first_step_after_an_upgrade_sign_at_most_one_version` is expected to fail. |
| recovery | lead | `--drain-early` with an unresolved channel and a deposit in each block | fixed | Reproduced; `operator/deposits_postpone_small_payout`. As its help says, the option can leave a close without a fee input: `sweep` then asks for a deposit. A payout now omits an input that a claim has spent since the listing. |
| recovery | lead | a recovery's start with thousands of channels with incoming HTLCs | refuted | One run with 2,000 channels, each with a held incoming and outgoing HTLC of 2,400 sat: `sweep` reported after 4 s, and all were closed after 20 s. They had no receipts or preimages, and the run stopped after the closes. |
| receipts | find | watchtower claims after a failed part | fixed | `node/watchtower_claims_after_failed_part` and `part_is_listed_as_expiring_only_if_no_reader_can_disclose` fail without the fix. |
| receipts | find | gateway's claim loses a sibling | fixed | `gateway/gateway_claim_loses_sibling_part`. By reading, a window of one retry interval remains. |
| receipts | find | stale refusal in a recovery | fixed | `receipt_outranks_the_refusal_on_a_voter_that_missed_it` and `gateway/stale_refusal_overrides_receipt`. |
| receipts | find | late refusal claims refused HTLCs | fixed | `gateway/late_refusal_claims_refused_htlc`. |
| receipts | find | interleaved refusal loses a part | fixed | `gateway/interleaved_refusal_loses_part`. If only the later part is fulfilled, the calls equal a retry, and the earlier part stays refused. |
| receipts | find | early close reveals an unpaid preimage | open | `node/early_close_reveals_unpaid_preimage`. By reading, the ledger is the same after a replaced claim. A mark on the voters before each claim could decide it, and was not attempted. |
| receipts | receipts lead 1 | verdicts from cached states | not tried | By reading, the node fails a possibly complete receipt only where the ledger alone withholds it. No further stale verdict was run. |
| receipts | receipts lead 2 | a close without the part's output counts | open | By reading, it is another trigger of `node/early_close_reveals_unpaid_preimage`; it has no test of its own. |
| receipts | receipts lead 3 | a part passes between two refusals | no fix is possible | By reading, the calls equal those of `gateway/repeated_refusal_ends_later_payment`, where the part must stay accepted. |
| receipts | receipts lead 4 | recoveries with a close height, reorganized closes, settled channels | not tried | Only the existing recovery cases ran. |
| receipts | test | `gateway/concurrent_refusal_keeps_accepted_part` missed its bug | fixed | A third part always lacks a verdict at the refusal. The case failed in 6 of 6 runs before its bug's fix. |
| leads | recovery3 lead 1 | a recovery forgets a preimage that its evicted claim has revealed | open | Reproduced in 3 of 3 runs: `recover wait` never claims the other part, of 490,000 sat. See `recovery_forgets_evicted_claim.md` and `.py`. It passes if the claim stays in the mempool. |
| leads | A21, closing channels | a route that one voter has closes the outgoing channel | open | Reproduced in 3 of 3 runs, with a lost log, the sender's force close, and that voter's return after the expiry while two others are down. See `pending_route_closes_outgoing.md` and `.py`. The gateway was not run. |
| leads | Third tests: connectors | two parts on a closed channel count as fulfilled by hash | fixed | `operator/unclaimed_part_counts_as_paid`, rerun. |
| leads | payouts retest, new | a part without an output counts as paid after another's fulfillment | fixed | `node/trimmed_part_counts_as_paid`, rerun. |
| leads | Third tests: connectors | one failed estimate bumps a funding to 20 sat/vB | fixed | `onchain/failed_estimate_raises_fees`, rerun. |
| leads | record3 lead 3 | a forward clock step blocks payments for a day | fixed | `node/clock_step_blocks_payments`, rerun. A step below 3 hours stays open, in its own row. |
| leads | Third tests: connectors; payouts retest, lead | `start_payment` ignores a failure marker for an unknown part | refuted | As a wrong answer. A held part failed under a standby, which then made six more payments; after a switch back, `pay` paid the hash with status 0. By reading, `certify_outcome` applies the marker, so only a part stored as unknown before its marker existed gives 3, the status of an unknown outcome. |
| leads | payouts retest, lead | an imported pending part without a channel is never resumed | refuted | A watchtower closed and resolved a channel with a held part. Over 300 blocks later an empty standby paid that hash over a new channel, with status 0. By reading, the registry drops only channels without a first commitment, which have no parts. A rotation in between was not run. |
| leads | payouts retest, lead | a table with only unchecked steps counts as stalled | refuted | For `pay`: `status` showed no problem during 30 s with 16 concurrent payers and links of 50 ms, or 45 s with 48 and 100 ms. All 191 payments succeeded. By reading, the flag is only reported, and refuses nothing. |
| leads | rotation retest, lead | `recover status` shows commitment 0 where the limit is commitment 1 | refuted | As a loss. With an incoming HTLC in commitment 1, recoveries on devices 2, 3, 4 and on 0, 3, 4 paid out 398,535 of the 400,000 sat. `status` showed the certified commitment, with 0 HTLCs, and the plan named commitment 1. |
| leads | fees3 lead 3 | a third large close with the same expiry misses its last block | refuted | For a reserve that may split. One run with forwards of 800,000, 700,000 and 600,000 sat, each beside 20 HTLCs, blocks at 110 sat/vB and an estimate of 350: all claims confirmed 10 blocks before the expiry. An unsplit reserve stays open, as `onchain/unsplit_reserve_delays_capped_claims`. |
| leads | receipts retest, lead | a new key's node ignores a receipt with two reporters | open | By reading, it is the row "K-1 liars hide a replaced key's receipt": `has_disputed_receipt` now waits for voters that can give it K reporters. With another holder down, `two_lying_voters_and_a_stopped_one_cannot_hide_the_receipt_of_a_replaced_key` is expected to fail. |
| leads | receipts retest, lead | no watchtower decrypts a replaced key's receipt | refuted | As a loss; by reading, the behaviour is real. Without a record no preimage has left, and both parts fail: the control of `node/new_node_key_splits_receipt`. With one record both are fulfilled: that case. Both were rerun. |
| leads | Closes and fundings 2 | `wallet outputs` and a proposal treat reserved inputs as free | refuted | As a loss: in `onchain/lost_log_forgets_funding`, rerun, the withdrawal exits with 3 and the funding confirms. The listing still marks no reservation. |
| leads | Receipts, fee inputs and amendments (9178359) | a pending withdrawal of 5aad9f0 counts as a funding | refuted | As a loss, by reading: `read_holder` spares lock time 0 only in the wallet, so the reserve, which backs the forwards, is unaffected. That withdrawal's inputs pay no claim until it confirms. |
| leads | recovery3 leads 3 and 4 | `sweep` pays out a later deposit, or an underpaying top-up of the reserve | refuted | As a loss, by reading: both go to the approved destination. A later plan can need another deposit. |
| leads | A12 | a stolen watchtower key burns the reserve | refuted | As a broken promise, by reading: docs/security.md#losses lists the reserve's balance as that key's cost. No tighter bound was tried. |
| leads | A30 | a part on a closed channel needs a new approval | refuted | As a wrong answer: the status is 1, the message asks for a new approval, and the retry pays. `node/approved_retry_after_close`, rerun. |
| connectors | operator find | failover after the upgrade pays again | fixed | `operator/failover_after_upgrade_pays_again`: its paused-node form fails without the fix; with `--upgrade` (not in CI), 0 of 24 hashes were paid twice in one run. The fix makes the upgrade's step 6 wait for the upload; a host lost during it still takes the rest with it. |
| connectors | operator find | `join` reactivates a superseded node | fixed | `rotation/join_reactivates_superseded_node`. |
| connectors | connectors find | lagging gateway refuses a write-off | fixed | `gateway/lagging_gateway_refuses_write_off`, also with `--failing`. |
| connectors | connectors find | refused broadcast keeps its charge | fixed | `gateway/refused_broadcast_keeps_charge` and `gateway/rejected_broadcast_promises_no_change`. A rejection by the ledger keeps the charge, and is `UNAVAILABLE`. |
| connectors | connectors lead 1 | expiry checked only at the own height | fixed | `node/lagging_node_offers_expired_forward` and `gateway/lagging_gateway_offers_expired_forward`. |
| connectors | connectors lead 2 | failing bitcoind: an offer above the daily limit is recorded | not tried | |
| connectors | connectors lead 3 | `OUT_OF_RANGE` above 4 MiB is unlisted | not tried | |
| connectors | connectors lead 4 | a fundee stores an unsigned `push_approval` | not tried | |
| connectors | connectors lead 5 | `BroadcastFunding` refused after a reorganization, later OK | not tried | By reading, that rejection by the ledger is now `UNAVAILABLE`. |
| connectors | connectors lead 6 | a lagging gateway's `open_height` | fixed | `gateway/lagging_gateway_records_old_open_height`. The node and the gateway use the greater of their own height and the voters'. |
| connectors | connectors lead 7 | a clock step raises `min_time_s` without a ledger view | not tried | |
| connectors | operator lead 1 | forwards fail until the watchtowers' first pass after the upgrade | not tried | |
| connectors | operator lead 2 | a pending force close of the old release is forgotten | not tried | |
| connectors | operator lead 3 | `status` blames the voters for a replaced key or an old manifest | not tried | |
| connectors | operator lead 4 | `error` sent after a force close of an idle channel | not tried | |
| connectors | operator lead 5 | `drain --wait` keeps waiting after an earlier refusal | not tried | |
| connectors | operator lead 6 | repeated `rotation keygen` and `roster` exit with 1 | not tried | |
| connectors | operator lead 7 | `drain` without witnesses after a kill under load | not tried | |
| connectors | operator lead 8 | 48 concurrent payments stall on `5aad9f0` | not tried | |
| receipts | README | early close reveals an unpaid preimage | fixed | For the node and watchtowers, by the use mark: `node/early_close_reveals_unpaid_preimage`. |
| receipts | README | the same in a recovery | open | A recovery's claims leave no mark, so the close still decides. `recovery_withholds_an_unused_preimage_after_an_expiry_despite_a_timely_close` is expected to fail; one run of a first `recover sweep` did not show it. |
| receipts | README | lost disks hide an unconfirmed claim | fixed | `node/lost_disks_hide_unconfirmed_claim`, `use_mark_survives_restarts_and_rolling_wipes`. A rotation with a mark was not run. |
| receipts | find | a recovery ignores an unconfirmed claim | fixed | Reproduced: `node/recovery_ignores_unconfirmed_claim`. By reading, it remains if only an earlier recovery has claimed. |
| receipts | README, suspected | the gateway dies between a claim and its next record | fixed | `claim_is_signed_only_after_the_preimage_of_its_sibling_was_sent` fails without the fix. It was not reproduced on the real programs. |
| receipts | README, suspected | a live paid part protects a refused attempt | fixed | Reproduced: `gateway/paid_part_disables_later_refusal`, `gateway/repeated_paid_part_disables_later_refusal`, `gateway/restart_merges_paid_and_later_payment`. |
| receipts | find | a deposit from a peer's HTLC change is a sweep | fixed | `node/peer_change_is_reported_as_sweep`. |
| receipts | find | an interleaved refusal loses the first part | open | `gateway/interleaved_refusal_loses_first_part` is expected to fail. By reading, the calls equal a refused attempt and its retry, whose earlier part must not be claimed. |
| receipts | receipts leads | disputed accepted receipts delay a watchtower's read; a repeated paid part and refusal record a refused HTLC | not tried | The first is by reading; the second comes from one unminimized run before the fix of the live paid part. |
| recovery and routes | recovery_forgets_evicted_claim | a recovery's evicted claim | fixed | `node/recovery_forgets_evicted_claim`, and its `restarted_` and `second_` variants. `sweep` uses the same backend, by reading. |
| recovery and routes | pending_route_closes_outgoing | a pending route after the peer's close | fixed | `node/pending_route_closes_outgoing` and `gateway/pending_route_closes_outgoing`. |
| recovery and routes | pending route, lead | a pending route after our own force close | open | No step can follow that close. Ignoring such routes was rejected by reading, and no fix was built. `node/pending_route_outlives_force_close` is expected to fail. |
| history | N16 | a deposit from the change of a peer's HTLC transaction is our sweep | fixed | `node/peer_change_is_reported_as_sweep` fails before and passes after, on both formats. The same rule at the history's start has no test of a peer's change. |
| history | N16 | a peer's claim on a commitment without a recognizable balance is our sweep | fixed | `node/revoked_balance_is_reported_as_sweep`, on both formats; it also requires the penalties' entries. |
| history | N16 | the same for a close that format 4 has scanned, or a peer with our keys | open | By reading; no fix was tried. `output_of_format_4_has_one_claiming_party` shows only that such a stored output counts either party's spend as ours. |
| recovery | payout find 1 | a pending split stalls the payout, and pays a superseded destination | fixed | `operator/pending_split_stalls_payout` fails without the fix. |
| recovery | payout find 2 | `--drain-early` takes the fee inputs of closes and HTLCs | fixed | `operator/early_payout_takes_fee_inputs` fails without the fix. |
| recovery | payout find 3 | exit status 0 with a pending payout | fixed | `operator/sweep_reports_pending_payout_as_done` fails without the fix. |
| recovery | 16f545ea | a payout replaces a concurrent spend | fixed | `operator/payout_replaces_concurrent_spend` fails with that commit's filter disabled. |
| recovery | payout lead 1 | a claim between the mempool check and the lease | not tried | By reading, the window remains, but an early payout now waits for the closes. |
| recovery | payout lead 2 | `--drain-early` with an incoming HTLC whose preimage is known | not tried | By reading, the reserve now stays for it. Only a held forward was run. |
| recovery | payout lead 3 | reorganizations; a split with `--drain-early` | not tried | |
| fees | split 1 | allowances prevent the split | fixed | The close's share pays for it: `forward_is_claimed_beside_a_capped_close_if_allowances_prevent_the_split`. |
| fees | split 2 | a reserve below 2,000,000 sat is never split | fixed from 200,000 sat and about 12,200 f sat; open below | `onchain/decoy_close_blocks_small_reserve`. Expected failure: `onchain/decoy_close_blocks_reserve_below_split_fee`. |
| fees | split 3 | an understated estimate admits decoys | open | Two attempts failed (split_before_close.md). Expected failure: `onchain/understated_estimate_admits_decoy_closes`. |
| fees | split 4 | no split confirms | open | No further fix was built; the argument is in split_before_close.md. Expected failures: `onchain/unsplit_reserve_*`. |
| fees | split test 1 | a pending split blocks a force close | fixed | `onchain/pending_split_blocks_force_close`. |
| fees | split test 2 | a pending split blocks a recovery | fixed | `operator/pending_split_blocks_recovery`. |
| fees | split test 3 | a stalled split blocks a small forward | fixed | `onchain/pending_split_loses_small_forward`. |
| fees | split test 4 | stuck closes starve a capped claim | fixed under 1,000 vB; open above | `onchain/stuck_closes_starve_capped_claim`. Expected failure: `onchain/stuck_closes_starve_heavy_close`. |
| fees | split test 5 | 32 capped claims get half of the reserve | open | The limit no longer applies to them, but forwards expired in 1 of 5 runs (3 of 5 before). The outcome varies, so CI has no case. |
| fees | split test lead | `propose withdrawal --all` omits the input of a pending split | not tried | |
| receipts | split_after_partial_mark | the node fails a part after a watchtower's claim | fixed | `node/split_after_partial_mark` failed 4 of 4 runs before, and now fulfills the part. By reading, a race between the last read and the failure remains. |
| receipts | split_without_witnesses | the same without witnesses | fixed | `node/split_without_witnesses`, likewise. |
| receipts | recovery_reveals_marked_preimage | a recovery claims after a timeout | open | A revert was rejected by reading, because it restores a worse loss. `node/recovery_reveals_marked_preimage` is expected to fail. |
| receipts | paused_device_reveals_unused_preimage | four reports cannot show that no mark exists | open | No fix tried. `node/paused_device_reveals_unused_preimage` is expected to fail. |
| receipts | interleaved_refusal_after_paid_part | an unrelated refusal loses the earlier part | open | No fix tried. `gateway/interleaved_refusal_after_paid_part` is expected to fail. |
| connectors | find | a confirming funding is refused | fixed | `gateway/funding_confirms_during_input_check`. |
| fees | find | a close waits for a split past its deadline | open | One fix was undone. Expected failure: `onchain/split_delays_close_past_deadline`. |
| fees | find | a pending split loses a small forward in a recovery | open | No fix was tried. Expected failure: `operator/pending_split_loses_forward_in_recovery`. |
| recovery | find | `--drain-early` misjudges HTLCs | open | No fix was tried. Three expected failures; see early_payout_misjudges_htlcs.md. |
| receipts | find | a recovery marks a claim that bitcoind rejects | open | No fix was tried. Expected failure: `node/rejected_claim_reveals_unpaid_preimage`. |
| receipts | find | the node's second read reveals a preimage | open | No fix was tried; see second_read_reveals_preimage.md. |
| rotation | seed 305741 | a rotation voids a payment's record | fixed | Seen only in the simulation. Test: `rotation_keeps_the_record_of_an_offered_part`. |
| fees | README 1 and 2 | closes hold the reserve's outputs, or outnumber them | fixed up to each budget's cap | [Budgets](../budget-claims.md). `onchain/decoy_*`, `understated_estimate_admits_decoy_closes`, `stuck_closes_*`, `unsplit_reserve_*` and `hostile_node::budget_claims`. |
| fees | README 8 | a split delays a close, or a recovery's claim | fixed | No claim with a budget waits for a maintenance: `onchain/split_delays_close_past_deadline` and `operator/pending_split_loses_forward_in_recovery`. |
| fees | README, seen | some of 32 forwards that are due together expire | fixed up to each budget's cap | `onchain/unsplit_reserve_delays_capped_claims`, at 85 sat/vB. At the original 150, the claims cost 90% of the forwards and exceed their budgets: `capped_claims_outnumber_outputs` passes with 8 outputs in the pool, and loses 17 of 28 with one. |
| fees | README, suspected | closes under 1,000 vB hold every output; shares exceed the balance after a restart | fixed | The first is `onchain/stuck_closes_starve_capped_claim`. The second concerned shares and splits, which no longer exist. |
| recovery | README 9 and 27 | `--drain-early` misjudges HTLCs | fixed | See early_payout_misjudges_htlcs.md. |
