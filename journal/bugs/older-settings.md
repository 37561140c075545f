# A hostile node keeps a limit that was tightened

**Found by** a model-run review; see [the race](../reserve-race.md#review-of-those-fixes).

**How it showed.** After `max_dust_exposure_sat` was raised and lowered again, the node named the older version, and a breach cost 841,075 sat. The same held for
the commitment feerate, the total of allowances, the removal of routes and the terms of a colluding peer's channel.

**Cause.** A step is judged under the version that it names, so that an amendment splits no vote. Sign checks covered only some of the limits.

## Fix

| Limit | Now |
|---|---|
| the peer's fee | Every fee above the anchors is recorded, whatever the limit. A device checks it against the current limit before it signs a forward. |
| removal of routes | Voters make all checks of other slots and of the ledger under the current version. |
| terms of `Open` | They are among those checks. A sign check would not do: a colluding peer asks for no signature. |
| feerates, `max_slot_count` | They are among those checks too. |
| total of allowances | A [confirmation](fee-reserve-theft.md) checks the current limit, and unconfirmed allowances have no shares. |

Refusing every step under an older version would be simpler, but each amendment would then split the votes of all steps in flight.

The first check of the feerate closed an honest channel in `scenario_14_limit_is_tightened_while_a_step_has_three_votes`, and a write-off in flight stalled its channel after a lower limit or a move of the table.
So a step that an amendment overtakes now has two ways out, after one second:

- With K votes, the node shows them to the other voters, who then accept the limits that the step names. One of the K is honest, and had no later amendment.
- With fewer, it collects promises. If an update quorum has not voted, it withdraws the step.

**Rejected.** Trusting a voter's own lock: a restarting voter adopts locks from a liar's report. A step without effect after each amendment: a hostile node does not make it.

**Cost.** Four bytes in each proposal. A pending step of format 4 that would now record a fee needs K of its votes after the upgrade.

**What remains.**

- An invalid step with fewer than K votes still closes its channel if it has a decision, or if fewer than [M-K+1 voters](refused_step_closes_channel.md) are without a vote on it. A hostile node and K-1 liars can present the same.
- A ballot can close with a peer's feerate below the current minimum, because it must accept any pending hold. An anchor spend pays the difference.
- A fee that formats 3 and 4 did not record is unknown. Unconfirmed allowances up to the older limit still keep a watchtower from paying above a share.

**Tests.** `fee_exposure_is_bounded_*` in `hostile_node::older_rules`, `older_version_*` in `crates/sim`, and the client's `outdated_steps`.
