# `status` hid devices with an abandoned amendment

**Found by** a model-run test of the amendments' fixes.

**Symptom.** During an outage, `suspend` reached two devices and expired, and a third device stopped. `status` said that the cluster could forward, but forwards failed with `rule suspended`.

**Cause.** Only a voter with other settings for the current version was marked, not one with a later version.

**Fix.** Both show `SETTINGS`. If new HTLCs depend on such a device, the problem is `conflicting_settings`.

**Test.** The case `operator/status_hides_abandoned_amendment`.
