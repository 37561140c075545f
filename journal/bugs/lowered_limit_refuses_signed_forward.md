# A past amendment blocks the retransmission of a signed forward (open)

**Found by** a model-run test of the fix for older settings versions, which caused it.

**Symptom.** `max_dust_exposure_sat` was once lowered. After a forward is signed, the incoming peer adds 50 trimmed HTLCs and a large one. The devices then refuse to sign the same outgoing commitment again, by rule `settings_version`.

**Cause.** `check_settings_versions` checks the incoming channel's present fee exposure if any earlier version had a higher limit, even if the route was certified under the current one.

**Fix.** Not attempted. The check could become a link check of `RouteHtlc`, or exempt an offer that has statements. The earlier fix stays, because it stops a loss of funds.

**Test.** The case `policy/lowered_limit_refuses_signed_forward`, expected to fail.
