# Dust reached twice its limit

This also covers `dust_in_replaced_version`.

**Found by** a model-run test of the policy, through the gateway.

**Symptom.** One close lost 49,950 sat to trimmed HTLCs, with `max_dust_exposure_sat` at 25,000.

**Cause.** Offered and routed HTLCs each had their own total. Both totals, and that of the forwards that are not worth claiming,
left out the HTLCs that only a replaced, unrevoked commitment has.

**Fix.** `check_dust_exposure` has one total, which also counts replaced versions and fulfilled incoming payments. The node and the gateway
run the same transition before they propose, so they fail the HTLC instead.

- The first draft kept probes under the rule. A channel at its limit could then not replace a refused commitment, because the dropped HTLC still counts.
  The total now reserves two probes, and the rule refuses none. With a limit below two trimmed probes (under 2,000 sat by default), a close can lose those two.
- A link check would have let certified steps replay, but stalled a step that was pending at the upgrade. `RuleSet::Format4` reuses the path of format 2 for both.
- A device whose state of the incoming channel lacked the forward's route summed too few unclaimable forwards. It now asks for the newer state.

**Cost.** A channel with trimmed HTLCs in both directions carries half as many at once.

**Tests.** Both regression cases, and `dust_exposure` in `crates/sim/tests/sim`.
