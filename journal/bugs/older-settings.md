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
| total of allowances | A [confirmation](fee-reserve-theft.md) checks the current limit, and unconfirmed allowances have no shares. |

Refusing every step under an older version would be simpler, but each amendment would then split the votes of all steps in flight.

**Cost.** An honest `Open` or write-off in flight that breaks the new limit is refused, and its channel may have to close. A pending step of format 4 that would now record a fee needs K of its votes after the upgrade.

**The feerate limits are not fixed.** The same vote check passed its test, but failed `scenario_14_limit_is_tightened_while_a_step_has_three_votes`: it closed an honest channel.
`older_version_sets_no_feerate_outside_the_current_limits` is expected to fail.
Two options are untried. Voters could accept such a step with K earlier votes, which leaves the case of fewer. Or an honest node could make a step without effect on each
channel after an amendment, as it does after a start, because a slot's version never falls; `Open` would then have to name a version with the current feerate limits.

**What remains.** A fee that formats 3 and 4 did not record is unknown. Unconfirmed allowances up to the older limit still keep a watchtower from paying above a share.

**Tests.** `fee_exposure_is_bounded_*` in `hostile_node::older_rules`, and `older_version_*` in `crates/sim`.
