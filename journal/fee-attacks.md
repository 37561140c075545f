# Simulating attacks on each rule of the budgets

**Problem.** The simulation had to find a violation of the [budgets' invariant](../docs/security.md#forwards-and-fees) when any one rule is removed. Two rules had been tried.
The workloads' fee market starts its hostile node only after an honest one has admitted every budget, so it cannot reach the rules of admission.
The protocol's hostile runs have a funded pool, which pays for whatever a budget fails to.

**Decision.** A third suite, `simulate --fee-attacks`, in `crates/sim/src/hostile/fee_attacks`. A seed selects one of 35 scripted attacks, and draws the amounts, formats, mempool policy, estimate, voters and pins.
A model that had not written the product wrote it.

| Alternative | Why not |
|---|---|
| more random actions in the hostile runs | Most rules need five to ten particular steps. The workloads' random search [found 1 of 20](simulated-workloads.md#the-second-draw) reverted fixes. |
| a fixed seed for each rule | Any change of the messages gives a seed another run. A seed's attack does not change, so each test searches that attack's seeds from the first. |

The checker knows only what the node has obtained, and the ledger. It reports an output with **two owners**, a **foreign spend** of an output that an unresolved HTLC needs, and an **HTLC lost** at its guaranteed feerate.

## Results

All 50 removed rules are found, and each of those seeds passes on the unchanged product. The searches take about 90 s of one core together.
On the unchanged product, 340 seeds had no violation, with 460 guaranteed claims, 1,581 pins and 68 reorganizations.

| Rule | What is removed | Mutation | Attack | Seeds tried | Violation |
|---|---|---|---|---|---|
| A1 | the id covers its step | `budget_id_without_step` | `replay_statements` | 1 | two owners |
| A1 | a second route needs a new outgoing budget | `budget_of_any_route` | `reuse_budget_for_second_route` | 2 | HTLC lost |
| A1 | one output for each 500,000 sat | `budget_with_many_outputs` | `name_many_outputs` | 1 | HTLC lost |
| A2 | no other request names the output | `budget_without_exclusion` | `request_bound_output` | 1 | two owners |
| A2 | nor a pending one | `budget_ignores_pending_requests` | `request_output_concurrently` | 1 | two owners |
| A2 | nor an archived one | `budget_ignores_archived_requests` | `request_archived_output` | 1 | two owners |
| A2 | the output exists | `budget_without_ledger_check` | `name_false_output` | 1 | HTLC lost |
| A2 | it has the account's script | `budget_with_any_script` | `name_false_output` | 1 | HTLC lost |
| A2 | it has the named value | `budget_with_any_value` | `name_false_output` | 2 | HTLC lost |
| A2 | it is at depth | `budget_with_shallow_output` | `name_shallow_output` | 1 | HTLC lost |
| A2 | the outputs are distinct | `budget_with_repeated_output` | `name_output_twice` | 1 | two owners |
| A2 | the view is current | `budget_with_old_tip` | `reuse_spent_output` | 3 | foreign spend |
| A2 | the expiry is near | `budget_without_terms` | `retire_needed_output` | 4 | two owners |
| A3 | an update quorum's statements | `budget_with_k_statements` | `request_output_concurrently` | 1 | two owners |
| A3 | a forward needs both admissions | `budget_without_admission` | `skip_admission` | 1 | HTLC lost |
| A3 | each covers the share | `budget_below_share` | `name_small_output` | 1 | HTLC lost |
| A3 | so does every outgoing one | `any_outgoing_budget_suffices` | `admit_second_budget_on_one_device` | 1 | HTLC lost |
| A4 | no admission after a close | `budget_use_after_close` | `admit_after_close` | 4 | HTLC lost |
| A5 | only an obsolete budget ends | `budget_end_while_live` | `end_live_budget` | 1 | HTLC lost |
| A5 | by a certified state | `budget_end_on_pending_state` | `reuse_output_of_unconfirmed_close` | 8 | foreign spend |
| A5 | and without a recorded close | `budget_end_after_close` | `reuse_output_of_unconfirmed_close` | 1 | foreign spend |
| A5 | an update quorum's end statements | `budget_end_with_k_statements` | `reuse_output_of_unconfirmed_close` | 4 | foreign spend |
| A5 | a spend has 100 confirmations | `budget_end_after_one_block` | `reuse_spent_output` | 1 | foreign spend |
| A5 | an absent output is not spent | `budget_end_of_absent_output` | `end_future_output` | 1 | HTLC lost |
| A7 | a device's limit on small forwards | `no_unbudgeted_limit` | `exceed_unbudgeted_limit` | 1 | total exceeded |
| P1 | the watchtower records the close | `no_close_record` | `reuse_output_of_unconfirmed_close` | 2 | foreign spend |
| P1 | the voter stores that | `budget_read_without_close` | `reuse_output_of_unconfirmed_close` | 2 | foreign spend |
| P1 | a close quorum is read | `budget_read_below_quorum` | `hide_source_from_fast_voters` | 1 | HTLC lost |
| P1 | a pending admission counts | `no_pending_admission` | `hide_admission` | 1 | HTLC lost |
| P1 | only with valid statements | `unverified_admission` | `spend_unadmitted_request` | 1 | foreign spend |
| P1 | no unadmitted request pays | `unadmitted_budget_pays` | `spend_unadmitted_request` | 1 | foreign spend |
| P1 | no obsolete budget pays | `obsolete_budget_pays` | `reuse_output_of_unconfirmed_close` | 3 | foreign spend |
| P1 | no resolved budget pays | `resolved_budget_pays` | `retire_resolved_budget` | 1 | foreign spend |
| P1 | also if our commitment lacks the HTLC | `closing_commitment_only` | `broadcast_previous_commitment` | 1 | HTLC lost |
| P2 | the largest budgets first | `smallest_pays` | `fill_channel_with_decoys` | 1 | HTLC lost |
| P2 | at most 9 outputs | `no_input_limit` | `fill_channel_with_victims` | 2 | HTLC lost |
| P2 | the cap against a pin | `no_pin_size` | `pin_at_guaranteed_feerate` | 2 | HTLC lost |
| P2 | each keeps its HTLC transaction's part | `no_remainder` | `overstate_estimate` | 1 | HTLC lost |
| P3 | the change has its own account | `change_is_fee_output` | `send_one_forward` | 1 | HTLC lost |
| P4 | the rise to the cap by height | `no_cap_schedule` | `raise_pin_in_each_block` | 1 | HTLC lost |
| P4 | the channel's first deadline | `close_at_last_deadline` | `mix_deadlines` | 1 | HTLC lost |
| P4 | worth claiming at any estimate | `estimate_abandons_budget` | `overstate_estimate` | 1 | HTLC lost |
| P4 | no feerate cap on the devices | `budget_feerate_cap` | `pin_at_guaranteed_feerate` | 8 | HTLC lost |
| P4 | the node may not request a claim | `node_spends_fee_outputs` | `spend_output_as_node` | 1 | foreign spend |
| P5 | the budget pays first | `pool_first` | `overstate_estimate` | 1 | HTLC lost |
| M1 | the node may not request a maintenance | `node_requests_maintenance` | `spend_output_as_node` | 5 | foreign spend |
| M1 | needed change is not collected | `early_change_collection` | `close_early` | 1 | HTLC lost |
| M2 | only an admitted retirement is collected | `unadmitted_retirement` | `retire_needed_output` | 1 | foreign spend |
| M2 | a needed output is not retired | `budget_retired_while_needed` | `retire_needed_output` | 1 | two owners |
| M3 | a rotation voids statements | `budget_with_earlier_roster` | `replay_statements_after_rotation` | 1 | two owners |

Two finds say less than they seem. Without the change's own account, the watchtower no longer finds the change, so no second budget is involved. `pool_first` loses the HTLC because the pool cannot pay, not because the node evicts a claim.
Distinct outputs are implied by the exclusion, because a repeated output conflicts with itself, so that mutation removes both checks.
A watchtower also takes a source's later states from its regular reads. That hides a first read from too few voters, so `budget_read_below_quorum` removes both.
It also makes up for an offer after a close, which the attack `offer_after_close` tries, so only A4's rule on admissions is shown to be necessary.

## Rules that this suite does not remove

| Rule | Why | Its test |
|---|---|---|
| A2: a funded channel, no suspension | They bound how long a hostile node binds outputs. The invariant holds without them. | `statement_needs_a_near_expiry_no_suspension_and_a_funded_channel` |
| A2: no statement before its sync | It shares the votes' mechanism. | the search `vote_before_sync` |
| A3: a preimage waits for the admitted state; A6; A7 in the client; M1's plan; M2's choice of outputs | These are the honest node's, and this node is hostile. | `crates/client/tests/client/budgets`, without mutations |
| P1: the ticket is certified | A budget contains its route, so no line of code can be removed. | the model `budgets` |
| M1: the total, the daily limit, one transaction at a time, no replacement of others | They bound costs. | four mutations in `hostile_node::maintenance` |
| M3: a recovery keeps the budgets | The suite has no recovery. | `operator/recovery_pays_from_budgets`, without a mutation |

The peers never claim an HTLC here, and keyed anchors are not pinned. The workloads' fee market has the first, and the guarantee excludes the second.

## What hid a defect

About ten of the 50 were missed at first:

- Five were found by the older check of the certified states, whose message the search did not accept.
- A pin that was meant to pay 0.3 sat/vB less than blocks require paid more at 297 sat/vB, because its size was an estimate. It confirmed the close for us.
- Devices refuse a forward while the estimate is prohibitive, so an attack that had raised the feerate ended early.
- The pool paid for the HTLC transaction with the change that a maintenance had wrongly collected. The suite now sets a daily limit below any claim's fee.
- A watchtower that starts relays reports to the liars, which then knew the hidden source.
- The rise after a missed block made up for the missing schedule, until a peer replaced its pin in every block, so that none ever missed one.

## On real processes

No attempt lost an HTLC. Each has a paid forward whose sender is offline, held forwards, blocks at 50 sat/vB, and nothing but the budgets to pay. Each ran with both commitment formats.

| Case | Event |
|---|---|
| `rotation/budgets_survive_failover_and_rotation` | The node loses its disk, two devices are replaced, and two other voters stop. Each close and each claim is reorganized out once. |
| `operator/recovery_pays_from_budgets` | Three devices recover, and pay the reserve out at once. |
| `operator/upgrade_keeps_paid_and_held_forwards` | The cluster starts with the programs of `17c5a26e`. |

The client's allocator, quotas and retirements were only read, and so was the removal of a paid receipt. That removal follows the records of an update quorum, and a successor reads those only after it has fenced its predecessor.
**A standby must not reuse a read from before its claim of the epoch.** No gateway was attacked on real processes.
