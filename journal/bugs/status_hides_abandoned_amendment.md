# `status` hides devices with an abandoned amendment (open)

**Found by** a model-run test of the amendments' fixes. The previous release has it too.

**How it shows.** During an outage, `suspend` reaches two devices and expires. No later amendment takes its version, and a third device stops. `status` says that the cluster can forward,
but the next forward fails with `rule suspended`.

**Cause.** `has_conflicting_settings` requires an equal version, and `check_settings_version` covers only a node that is ahead. Nothing marks a voter that is ahead.

**Fix.** None was attempted, for lack of time. `status` should mark such voters, not count suspended ones as signers, and name a new amendment as the remedy.

**Test.** `regressions/cases/operator/status_hides_abandoned_amendment.py`, expected to fail.
