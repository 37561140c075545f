# Probes had no expiry bound

**Found by** a model-run test of the policy, through the gateway.

**Symptom.** A hostile node and peer locked 2,000 sat in two probe outputs for 499,999,791 blocks.

**Cause.** The expiry bound was a sign check, and probes skip all of those.

**Fix.** Voters refuse a probe with an output that expires beyond `max_expiry_distance_blocks`. It is a vote rule: a node cannot replace a
probe that fails a sign check, and an upper bound stays satisfied as the height grows. The node's probes use at most half of the limit.

The first version gave a lagging voter a final refusal, which could close the channel. Voters now answer "not yet", and only the client names the violation.

**Cost.** A voter needs a ledger view to vote for such a probe.

**Test.** The regression case `probe_without_expiry_bound`, and `probe_at_the_expiry_limit_gets_no_final_refusal_from_a_lagging_voter`.
