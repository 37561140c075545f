# A check of the late fixes of format 6

A model that wrote none of the code read these fixes, and tested the finds.

## Finds

| Find | Result | Tests |
|---|---|---|
| A voter counted an admitted request's unknown output as spent if its scan was 100 blocks old and its tip at most 3 hours old. Such a tip can precede the output. Views that had gone backward so ended a live budget or a retirement, and the outputs could back a second forward. | Fixed. No budget is admitted from 100 blocks after its incoming expiry, and an unknown output counts only from 200 blocks after it. | `views_that_precede_an_output_do_not_end_its_live_budget`, `views_that_precede_an_output_do_not_end_its_retirement`, `budget_is_not_admitted_100_blocks_after_its_expiry` |
| An unadmitted budget whose spend the voters had forgotten never ended. | Fixed by the same rule, which needs no admission. | `unadmitted_request_with_a_forgotten_spend_ends_200_blocks_after_its_expiry` |
| A retirement has no expiry, so that rule does not cover it. | Open. It stays in the state if K voters have forgotten its spend, now also after an admission. A height in the request, which no admitted output may follow, would fix it. | `retirement_ends_after_the_voters_have_forgotten_its_spend` (expected failure) |
| A restart, or `wallet withdraw` beside a gateway, forgot an evicted withdrawal. | Fixed with one file for each transaction. | `operator/restart_cancels_evicted_withdrawal`, `gateway/command_withdrawal_frees_its_input` |
| The first version of that fix tracked a stored withdrawal without announcing it, so a repeated command announced nothing. | Fixed before it was used. | `onchain/withdrawal_is_never_announced_again` |
| A failover also forgets an evicted withdrawal. | Open. The data log could hold the inputs, but the gateway has none, and one withdrawal can exceed its size. | `operator/failover_cancels_evicted_withdrawal` (expected failure) |
| A recovery claimed only the recorded parts of a format 5 payment. | Fixed. It reads the old receipts from its K devices, and writes nothing. | `recovery_gets_each_part_of_a_partly_recorded_payment_of_format_5` tests the client's read. No test runs `recover sweep` on such a payment. |
| A node whose bitcoind lags does not fail back a larger forward that has timed out on chain. | [Fixed](lagging_coordinator_misses_onchain_outcome.md) later. | `node/lagging_node_misses_onchain_timeout` |

## Changed tests

- `spent_budget_ends_100_blocks_after_the_voters_have_rebuilt_their_views` now rebuilds the views 200 blocks after the expiry. Before that height the end was unsafe.
- Five cases restarted the node to make it forget a withdrawal. They now also delete `data/withdrawals`, and their assertions are unchanged: `operator/conflicting_withdrawal_stays_pending`,
  `operator/unconfirmed_conflict_pays_withdrawal_twice`, `onchain/double_spent_funding_reopens`, `onchain/double_spent_funding_stays_opening` and `onchain/funding_blocks_withdrawal_bump`.

## Results of the reading

| Fix | Result of the reading |
|---|---|
| forwards during a ledger outage, and receipts | The last two finds above. Also, only the node polls the recorded preimages while its bitcoind lags; the gateway reads them at its start. The watchtower still claims upstream. The changes to the gateway's routes were not read whole. |
| a part's budget in the step that holds it | No find. Anyone with an open invoice's hash can hold a budget for the long stall timeout, within the peer's quota. |
| the short key search | No new miss. Any K devices include a voter of each opening. A miss needs that one to lie or to be restored without catching up, and 16,384 slots beyond the others' last record without an unspent close. |
| force closes in a drain | No find. The seals' check reports a failed relay. |
| the replacement of a superseded payout | No find. After a successful pass it looks again only at the next block, so it misses an old payout that arrives in between and confirms in that block. |
| pool splits | No find in the devices' rules. The 16 extra outputs raise a claim's cap by their weight, also for a hostile watchtower. The planner was not read. |
| claims in the tracker | Its guard on the tip's age did not suffice for the first find. No other find. |
| disjoint recoveries before the first step after an upgrade | Rightly a limit. Each set of K devices must sign its version, and cannot learn of the other. Two signatures do not reveal the key. |

The model of budgets assumes that a view never goes backward, and was not changed.

## Attempts on the real programs

A second model, which wrote none of the code, ran variants that the fixes' own tests lack. Each ran once, and only the two finds are cases in the repository.

| Find | Result | Test |
|---|---|---|
| A gateway whose bitcoind lags writes off a forward that the next peer has claimed on chain, and signs the incoming HTLC's failure. It sends no `htlc_fulfilled`, although `GetChannel` shows the recorded preimage. | Open, and a loss within `daily_write_off_limit_sat`. A write-off now uses the voters' height, but the events still need the gateway's own view. It could refuse a write-off whose preimage is recorded, and poll the preimages as the node does. | `gateway/lagging_gateway_writes_off_claimed_forward` (expected failure) |
| `BroadcastFunding` takes the input of an evicted withdrawal that followed `BuildFunding`. The withdrawal never pays. | Open. Only the node's input selection, `ListOutputs` and other withdrawals read `list_withdrawal_inputs`. | `gateway/funding_takes_evicted_withdrawal_input` (expected failure) |

| Fix | Variant | Result |
|---|---|---|
| forwards during a ledger outage | The node is killed, and restarts while its bitcoind answers every call with error -28. One forward is claimed on chain meanwhile, and a trimmed one expires. | It fulfills the first and fails the second. |
| the same, through a lagging gateway | The same forwards. The caller writes off only the trimmed one, 1 block before and 2 blocks after its expiry. | Only the second call succeeds. A watchtower claims the other forward upstream in time. |
| a part's budget | The peer of the second part withholds its revocation for 36 s. | Both parts fail, and all fee outputs are free afterward. |
| the same | The node is killed between the step that holds the second part and that revocation. | Both parts are fulfilled. |
| the short key search | K devices have old disks, and catch up with four current voters. | It searches 16,387 of 17,000 slots, and sweeps both channels. |
| the same | Only those K devices run. | It searches all slots, and sweeps both channels. |
| force closes in a drain | A device and a witness are down during the force close of an unfunded channel. The gateway is then killed, in a second run with the loss of its data. | Both rotations complete. The runs do not show whether the relay or the voters' catch-up delivered the close. |
| superseded payouts | The old payouts are evicted, the estimate rises to 40 sat/vB, and they return after the new sweep's first pass. | They stay for the 12 s before the next block, as the reading predicted. After an empty block they are replaced, and the old address gets nothing. |
| evicted withdrawals | A bumped withdrawal is evicted while the node is down, and `wallet withdraw` sends another. Later a reorganization removes the first after a restart, and the mempool refuses it. | The second exits with 3 both times. The first pays once, and its file is deleted. |
| pool splits | One pool output pays for 28 equal forwards, or for 12 with different amounts and expiries. Blocks take 150 sat/vB, and both watchtowers are killed at every block. | Each forward is claimed by its expiry. |
| claims in the tracker | The only watchtower is killed after it has submitted the close, and again after the HTLC transaction. Blocks take only what its next process announces. | The claim confirms 9 blocks before the expiry. |

These were not tried: the four gaps in receipts, a key search that must find a slot beyond its margin, a drain with funded channels, a pool split under a reorganization or a pin, keyed anchors, and `SignFunding` with an evicted withdrawal's input.
No variant ran on programs without its fix, so a pass does not show that the variant needs the fix.

## Fixes of the two finds in the gateway

- A write-off first reads the slot's recorded preimages, and is refused if one fits. The gateway still sends no `htlc_fulfilled` while its bitcoind lags.
- `BroadcastFunding` and `SignFunding` refuse an input of a tracked withdrawal. Only the first has a case.

Both cases failed before the fixes, and pass with them. Nobody independent has checked these fixes.
