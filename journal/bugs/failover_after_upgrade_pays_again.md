# A failover right after the upgrade paid old hashes again

**Found by** a model-run test of the operator's tools.

**Symptom.** `status` was healthy, as the upgrade requires, before the voters had the 8,000 payments of the old release. The node died then, and the standby paid 24 of 24 hashes again.

**Cause.** The node uploads the payments in the background, and reported neither the upload nor its end. `status` also took the voters' word for a node that was still starting.

**Fix.** `status` reports `uncertified_payments` while the voters lack a paid part, and `unresponsive_node` while the node does not answer. The node binds its control port right after it opens its log, so a starting node is not mistaken for a gateway.

**Limits.** The upgrade is not complete before that: a host that is lost during the upload takes the rest of its payments with it, as on the old release. By reading, `status` can be healthy for 5 s after a crash of the node, because the voters still report it; its details then show the refused connection.

**Tests.** The case `operator/failover_after_upgrade_pays_again`, and `node_is_unhealthy_until_it_has_uploaded_its_payments`. CI runs the case with a paused node. The real upgrade needs `--upgrade` and the old binaries; it is a race, and passed in one run.
