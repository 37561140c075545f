# Two tests of an amendment during a step had races

**Found by** a model's reading of `scenario_14_*`. Neither race was seen in CI.

| Race | Fix |
|---|---|
| The test took any pending step for a vote on the fee update. A lagging voter can still have the previous step, so the amendment could precede the third vote. | It waits for the step with the fee update. |
| The node notices a partition after 750 ms. If it had not logged the step by then, no vote ever came. | The test restores the links, and intercepts the retransmitted commitment. It passes with an injected delay of 1.5 s. |

No assertion changed.

**Left.** The other voters need the step within the [grace period](earlier_votes_restore_older_limits.md) of 20 s, which uses their real clocks. It takes about a second.
`outdated_step_with_k_votes_is_certified` checks the same rule with simulated time.
