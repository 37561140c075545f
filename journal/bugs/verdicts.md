# Verdicts on suspected bugs

All checks were model-run, against the simulated ledger. A and M number the faults that the journal's files a to l and m to z admitted at 5aad9f0.
A later row overrides an earlier one, and the README's known issues override both. An entry without a row was not tried: A22, A34 to A36, M6, M36, M40, and most gateway and node leads.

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
| recovery | README 9, A15 | disjoint recoveries share a nonce | fixed for new clusters; open for upgraded ones | A new roster with N ≥ 2K forbids merged steps: `new_cluster_with_two_disjoint_sets_of_k_devices_has_no_merged_steps`, `disjoint_recoveries_sign_at_most_one_version`. In an upgraded cluster that would strand a pending merged step (by reading); `disjoint_recoveries_of_an_upgraded_cluster_sign_at_most_one_version` is expected to fail. |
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
