# An honest node caused refusals after an amendment or an upgrade

**Found by** a model-run test of the operator's tools.

**Symptoms.** After `confirmation_depth` was raised, each forward over a younger channel was retried for 3 s, and one device logged 1,100 refusals.
After an upgrade, a pending step of format 3 counted for the alert that calls the node compromised.

**Causes.** The node checked the depth only when a channel became ready. It asks all voters for such a step, and those without it refuse.

**Fixes.** The node fails such a forward before it routes it. Voters count that refusal, and those of a step that an amendment has overtaken, with the sign checks, whose alert needs K voters.

**Tests.** `channel_below_a_raised_confirmation_depth_gets_no_route` and `step_that_an_upgrade_or_an_amendment_overtakes_is_no_policy_refusal`.
