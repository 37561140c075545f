# Another process double-spent or forgot an evicted funding

**Found by** model-run tests of the fix of [evicted_funding_inputs_reused](evicted_funding_inputs_reused.md), and of the core.

**Symptom.** `channel open` exited with 0, or `BroadcastFunding` returned OK, and the channel was never funded. `wallet withdraw` without the node, a restarted gateway
or a node without `data/client` spent its input. That node also never broadcast or bumped it again.

**Cause.** Only the node's log, or the gateway's memory, had the funding's inputs and fee.

**Fix.** `SetFundingTerms` puts them into the channel's state until it is ready. The node certifies them with commitment 0, and the gateway before its first successful `BroadcastFunding` returns.
Every process with the node's key reserves those inputs, and `SignFunding` refuses another funding's. A reservation no longer blocks the fee bump of a withdrawal that the mempool has.
The simulation again requires that a channel is funded after the loss of the log.

**Cost.** 44 bytes an input in an opening channel's state, and one step for each funding of a gateway. Without the node, `wallet withdraw` reads all states from K voters.

**Not covered.** A funding from before the upgrade has no terms.

**Watchtowers.** If the reserve could not pay an urgent claim, a watchtower took an evicted funding's input although the wallet had another. It now selects those inputs last.
A lease would be wrong, because that input may be the claim's only one. The case is `onchain/watchtower_double_spends_evicted_funding`.

**Tests.** The cases `onchain/withdrawal_double_spends_evicted_funding`, `onchain/lost_log_forgets_funding`, `gateway/restart_releases_funding_inputs`,
`gateway/sign_funding_ignores_reservation` and `onchain/funding_blocks_withdrawal_bump`.
